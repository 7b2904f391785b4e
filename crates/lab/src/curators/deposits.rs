//! Depositing, listing and withdrawing, and leaving the mesh.

use std::sync::Arc;
use std::time::Duration;

use api::{
    Departure, DepositList, DepositReceipt, DepositRecord, FileWithdrawal, Problem, Withdrawal,
};
use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use directory::MAX_DEPOSIT_NAME;
use library::{Damage, Digest};
use serde::Deserialize;

use super::context::{CuratorApi, parameters};
use super::error::DepositError;
use super::parse::{self, DepositRequest, ParseReport};
use super::upload;
use crate::machine::{DepositName, Event, ListedDeposit, Refusal, Request, Response};

/// For so long a list waits for a node that has just started to read its deposits' names.
const WAIT_FOR_NAMES: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    name: Option<String>,
    // What `deposit --skip-invalid` sends. That flag says what it gains and why it is off.
    #[serde(default)]
    skip_invalid: bool,
}

pub async fn deposit(
    State(api): State<Arc<CuratorApi>>,
    query: Result<Query<Parameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<DepositReceipt>), Problem> {
    upload::check_length(body.size_hint().lower())?;
    let curator = api.authorize(&headers)?;
    let Parameters { name, skip_invalid } = parameters(query)?;
    let name = name.unwrap_or_else(|| "unnamed".to_owned());
    if name.is_empty() || name.len() > MAX_DEPOSIT_NAME || name.contains(char::is_control) {
        let detail = format!("a name has 1 to {MAX_DEPOSIT_NAME} bytes and no control character");
        return Err(Problem::bad_request(detail));
    }
    let storage = api.driver.storage().clone();
    storage.watch.check()?;
    let place = api.uploads.take(curator)?;
    let under_way = api.driver.begin_upload();
    api.driver.request(Request::Admit).await?;
    let upload = upload::receive(&storage, &mut body.into_data_stream()).await?;
    let bytes = upload.file.written();
    // In a task of its own, so that a client which hangs up cannot stop it between two steps.
    let saving = tokio::spawn(async move {
        let saved = save(&api, DepositRequest { name, skip_invalid, upload }).await;
        drop((place, under_way));
        saved.inspect_err(|refusal| {
            tracing::warn!(reason = refusal.for_the_log(), "refused a deposit")
        })
    });
    let stopping = |_| Problem::unavailable("the lab is stopping; try again");
    let (receipt, is_new) = storage.unless_hung(bytes, saving).await?.map_err(stopping)??;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(receipt)))
}

/// Says too whether this node had not known these bytes by their number.
async fn save(
    api: &CuratorApi,
    request: DepositRequest,
) -> Result<(DepositReceipt, bool), DepositError> {
    let (driver, digest) = (&api.driver, request.upload.digest);
    let known = driver.query(|machine| machine.check_deposit(&digest))?;
    let is_new = known.is_none();

    let turn = api.parsers.acquire().await;
    let staged =
        driver.storage().blocking(|disk| parse::stage(&disk.library, request, known)).await;
    drop(turn);
    driver.note_file(digest);
    let (manifest, ParseReport { decoys, skipped, problems, warnings }) = staged?;

    let (spectra, provenance) = (manifest.spectra, manifest.provenance);
    let described = driver.storage().describe(digest, manifest);
    let Response::Saved(deposit) = driver.request(Request::Deposit(described)).await? else {
        unreachable!("a deposit is answered with its number")
    };
    // This node may not have known of the record. Sent again, the file is read by that record's rules.
    if driver.query(|machine| {
        machine.record_of(&digest).is_some_and(|it| it.reading.provenance != provenance)
    }) {
        return Err(library::Error::from(Damage::OtherReading).into());
    }
    tracing::info!(deposit, spectra, is_new, "saved a deposit");
    let (lab, digest) = (api.lab.clone(), library::hex(&digest));
    Ok((
        DepositReceipt { lab, deposit, digest, spectra, decoys, skipped, problems, warnings },
        is_new,
    ))
}

pub async fn withdraw(
    State(api): State<Arc<CuratorApi>>,
    Path(number): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Withdrawal>, Problem> {
    api.authorize(&headers)?;
    let wrong = |_| Problem::bad_request("name the deposit by its number, as in /v1/deposits/3");
    let deposit = number.parse().map_err(wrong)?;
    let name = DepositName { number: deposit, digest: expected_digest(&headers)? };
    api.driver.storage().unless_hung(0, api.driver.request(Request::Withdraw(name))).await??;
    Ok(Json(Withdrawal { lab: api.lab.clone(), deposit }))
}

pub async fn withdraw_file(
    State(api): State<Arc<CuratorApi>>,
    Path(digits): Path<String>,
    headers: HeaderMap,
) -> Result<Json<FileWithdrawal>, Problem> {
    api.authorize(&headers)?;
    let wrong = |_| Problem::bad_request("name the file by all 64 digits of its digest");
    let digest = blake3::Hash::from_hex(digits).map_err(wrong)?.into();
    let withdrawing = api.driver.request(Request::WithdrawFile(digest));
    api.driver.storage().unless_hung(0, withdrawing).await??;
    Ok(Json(FileWithdrawal { lab: api.lab.clone(), digest: library::hex(&digest) }))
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

pub async fn leave(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<Departure>, Problem> {
    api.authorize(&headers)?;
    api.driver.storage().unless_hung(0, api.driver.request(Request::Leave)).await??;
    Ok(Json(Departure { lab: api.lab.clone() }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListParameters {
    /// Without it, a node that is cut off lists what it last knew.
    #[serde(default)]
    confirmed: bool,
}

pub async fn list(
    State(api): State<Arc<CuratorApi>>,
    query: Result<Query<ListParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<axum::response::Response, Problem> {
    api.authorize(&headers)?;
    let unsettled = if parameters(query)?.confirmed {
        let caught_up = api.driver.request(Request::CatchUp).await?;
        matches!(caught_up, Response::CaughtUp { is_unsettled: true })
    } else {
        // So that the next list shows a retirement, even at a lab that nobody searches.
        api.driver.send(Event::SyncRequested);
        false
    };
    // Whatever else stands in the way is said at once.
    api.driver.query(|machine| machine.begin_list())?;
    let mut has_names = api.driver.has_names().subscribe();
    let named = tokio::time::timeout(WAIT_FOR_NAMES, has_names.wait_for(|has_names| *has_names));
    named.await.map(drop).map_err(|_| Refusal::Unnamed)?;
    // A year's list takes seconds to write, and this thread also serves the searches.
    let own = api.clone();
    let writing = move |_: &_| {
        whole_list(&own).map(|list| Json(DepositList { unsettled, ..list }).into_response())
    };
    Ok(api.driver.storage().blocking(writing).await?)
}

fn whole_list(api: &CuratorApi) -> Result<DepositList, Refusal> {
    let storage = api.driver.storage();
    let describe = |ListedDeposit { record, is_retired, is_withdrawn, is_lost }| {
        let name = storage.names.open(&record).or_else(|| storage.library.name_of(&record.digest));
        DepositRecord {
            deposit: record.number,
            name: name.filter(|_| !is_withdrawn).unwrap_or_default(),
            spectra: record.reading.spectra(),
            digest: library::hex(&record.digest),
            retired: is_retired,
            withdrawn: is_withdrawn,
            restore: is_lost.then(|| storage.library.damage_of(&record.digest).to_string()),
        }
    };
    let mut listing = api.driver.query(|machine| machine.begin_list())?;
    let files = api.driver.query(|machine| machine.list_withdrawn_files(&listing));
    let withdrawn_files = files.iter().map(|file| library::hex(file)).collect();
    let (era, renumbered) = api.driver.query(|machine| machine.numbering());
    let (lab, era) = (api.lab.clone(), format!("{:x}", era.number()));
    let mut list = DepositList { lab, era, renumbered, withdrawn_files, ..DepositList::default() };
    loop {
        let page = api.driver.query(|machine| machine.list_page(&mut listing))?;
        if page.is_empty() {
            return Ok(list);
        }
        let is_unchecked = |row: &&ListedDeposit| storage.library.is_unchecked(&row.record.digest);
        list.unchecked += page.iter().filter(is_unchecked).count() as u32;
        list.deposits.extend(page.into_iter().map(describe));
    }
}
