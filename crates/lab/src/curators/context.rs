//! What all the endpoints share, and who may call them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use api::Problem;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderMap, header};
use directory::DirectoryClient;
use library::Digest;
use parking_lot::Mutex;

use super::bare_numbers::BareNumbers;
use super::block_spread::SpreadWatch;
use super::parsers::Parsers;
use super::shared_scans::SharedScans;
use super::upload_places::UploadPlaces;
use super::upload_progress::UploadProgress;
use crate::access::AccessStore;
use crate::driver::Driver;
use crate::live_hashes::LiveHashes;
use crate::machine::{DepositName, Refusal};
use crate::search_log::SearchLog;

/// For so long a request waits for a node that has just started to read its deposits' names.
const WAIT_FOR_NAMES: Duration = Duration::from_secs(5);

/// The hashes of the curators' tokens.
pub struct Curators(Vec<blake3::Hash>);

impl Curators {
    pub fn from_hex(hashes: &[String]) -> anyhow::Result<Curators> {
        let hashes = hashes.iter().map(blake3::Hash::from_hex).collect::<Result<_, _>>();
        hashes.map(Curators).context("each of `curator_token_hashes` must be 64 hexadecimal digits")
    }
}

pub struct CuratorApi {
    pub(super) lab: String,
    pub(super) driver: Arc<Driver>,
    pub(super) access: Arc<AccessStore>,
    pub(super) searches: Arc<SearchLog>,
    pub(super) uploads: UploadPlaces,
    pub(super) parsers: Parsers,
    pub(super) spread: SpreadWatch,
    pub(super) directory: DirectoryClient,
    pub(super) progress: UploadProgress,
    pub(super) bare_numbers: BareNumbers,
    pub(super) shared_scans: Arc<Mutex<SharedScans>>,
    pub(super) live_hashes: Arc<LiveHashes>,
    curators: Curators,
}

impl CuratorApi {
    pub fn new(
        lab: String,
        curators: Curators,
        driver: Arc<Driver>,
        access: Arc<AccessStore>,
        searches: Arc<SearchLog>,
        directory: DirectoryClient,
        live_hashes: Arc<LiveHashes>,
    ) -> Arc<CuratorApi> {
        let bare_numbers = BareNumbers::new(directory.clone());
        let spread = SpreadWatch::new(directory.clone(), access.watch_guard());
        let uploads = UploadPlaces::new();
        let parsers = Parsers::new(driver.storage().memory.budget().large_parsers());
        Arc::new(CuratorApi {
            lab,
            driver,
            access,
            searches,
            uploads,
            parsers,
            spread,
            directory,
            shared_scans: Arc::default(),
            progress: UploadProgress::default(),
            bare_numbers,
            live_hashes,
            curators,
        })
    }

    pub(super) async fn await_names(&self) -> Result<(), Refusal> {
        let named = tokio::time::timeout(WAIT_FOR_NAMES, self.driver.until(|it| it.has_names));
        named.await.map_err(|_| Refusal::Unnamed)
    }

    /// Names a curator by the hash of their token.
    pub fn curator_of(&self, headers: &HeaderMap) -> Option<Arc<str>> {
        let hash = blake3::Hash::from(directory::token_hash(net::http::bearer_token(headers)?));
        // Comparing hashes of the token takes a time that tells nothing about the token.
        self.curators.0.contains(&hash).then(|| hash.to_hex().as_str().into())
    }

    /// Returns the curator.
    pub(super) fn authorize(&self, headers: &HeaderMap) -> Result<Arc<str>, Problem> {
        if net::http::bearer_token(headers).is_none() {
            return Err(Problem::unauthorized(
                "send a curator's token: Authorization: Bearer TOKEN",
            ));
        }
        self.curator_of(headers).ok_or_else(|| {
            let lab = &self.lab;
            Problem::unauthorized(format!(
                "this is not a curator's token for {lab}; ask its operator"
            ))
        })
    }
}

pub fn parameters<T>(query: Result<Query<T>, QueryRejection>) -> Result<T, Problem> {
    query.map(|query| query.0).map_err(|rejection| Problem::bad_request(rejection.body_text()))
}

/// By the number in a path, and by `If-Match`.
pub(super) async fn deposit_named(
    api: &CuratorApi,
    number: &str,
    headers: &HeaderMap,
) -> Result<DepositName, Problem> {
    let wrong = |_| Problem::bad_request("name the deposit by its number, as in /v1/deposits/3");
    let name =
        DepositName { number: number.parse().map_err(wrong)?, digest: expected_digest(headers)? };
    api.bare_numbers.check(name, &api.driver).await?;
    Ok(name)
}

/// The digest that `If-Match` names, with or without its quotes.
fn expected_digest(headers: &HeaderMap) -> Result<Option<Digest>, Problem> {
    let Some(value) = headers.get(header::IF_MATCH).filter(|value| *value != "*") else {
        return Ok(None);
    };
    let digits = value.to_str().unwrap_or_default().trim_matches('"');
    let wrong =
        |_| Problem::bad_request("If-Match takes one digest of 64 digits, as a receipt has it");
    Ok(Some(blake3::Hash::from_hex(digits).map_err(wrong)?.into()))
}
