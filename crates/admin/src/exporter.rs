//! `spectramesh admin metrics`: all that `status` knows, as one page for Prometheus.
//!
//! The page names labs, which a node's own open `/metrics` must not. So it needs a token.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use api::Problem;
use axum::Router;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::get;
use net::Metrics;
use net::http::{HttpListener, TlsFiles, bearer_token};
use tokio::sync::Mutex;

use crate::files::{is_present, read_text};
use crate::{AdminFolder, Overview, Token, https, mesh_metrics};

const TOKEN_FILE: &str = "metrics.token";
const SHORTEST_TOKEN: usize = 32;

pub struct Exporter {
    folder: AdminFolder,
    pub token_file: PathBuf,
    token_hash: blake3::Hash,
    /// With the time at which it was ready.
    latest: Mutex<Option<(Instant, Overview)>>,
}

impl Exporter {
    /// Makes the token, unless the folder has one.
    pub fn new(folder: AdminFolder) -> anyhow::Result<Exporter> {
        let token_file = folder.path.join(TOKEN_FILE);
        if !is_present(&token_file)? {
            folder.write(&token_file, &format!("{}\n", Token::generate().secret), 0o600)?;
        }
        let token = Token::of(read_text(&token_file)?.trim().to_owned());
        ensure!(
            token.secret.len() >= SHORTEST_TOKEN,
            "{} holds no token of at least {SHORTEST_TOKEN} characters; delete it to get a new one",
            token_file.display()
        );
        Ok(Exporter { folder, token_file, token_hash: token.hash.into(), latest: Mutex::default() })
    }

    pub async fn listen(
        &self,
        address: &str,
        tls: Option<TlsFiles>,
    ) -> anyhow::Result<HttpListener> {
        https::listen(address, &self.folder.endpoint()?, tls, "--certificate and --key").await
    }

    pub async fn serve(self, listener: HttpListener, stop: impl Future<Output = ()>) {
        let own = Arc::new(self);
        let router = Router::new().route("/metrics", get(page)).with_state(own.clone());
        let router = router.fallback(async || Problem::not_found("only /metrics is served here"));
        let scraper = move |headers: &_| own.admits(headers).then(|| "Prometheus".into());
        listener.with_clients(scraper).serve_until(router, stop).await;
    }

    fn admits(&self, headers: &HeaderMap) -> bool {
        bearer_token(headers).is_some_and(|token| self.token_hash == directory::token_hash(token))
    }
}

async fn page(State(own): State<Arc<Exporter>>, headers: HeaderMap) -> Result<Metrics, Problem> {
    if !own.admits(&headers) {
        let advice = format!("send `Authorization: Bearer TOKEN`, with the token in {TOKEN_FILE}");
        return Err(Problem::unauthorized(advice));
    }
    // Those who ask while a roll call is under way share it.
    let (asked, mut latest) = (Instant::now(), own.latest.lock().await);
    let fresh = match latest.take().filter(|(ready, _)| *ready > asked) {
        Some(shared) => shared,
        None => match own.folder.overview().await {
            Ok(overview) => (Instant::now(), overview),
            Err(error) => return Err(Problem::unavailable(format!("{error:#}"))),
        },
    };
    Ok(mesh_metrics::of(&latest.insert(fresh).1))
}
