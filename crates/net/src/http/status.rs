//! What the HTTP servers of all nodes share: `/healthz`, `/metrics`, and reading a token.

use std::sync::Arc;

use api::Problem;
use axum::Router;
use axum::http::{HeaderMap, header};
use axum::routing::get;

use super::HttpListener;
use crate::{Endpoint, Metrics};

/// A node that reports its health and its metrics.
pub trait Monitored: Send + Sync + 'static {
    /// What keeps the node from doing its job, if anything.
    fn problem(&self) -> Option<String>;
    /// What its operator should know although the node does its job. A restart would not help, so
    /// `/healthz` still answers 200.
    fn warning(&self) -> Option<String> {
        None
    }
    /// Adds the metrics of its role to those that every node has.
    fn measure(&self, metrics: &mut Metrics);
}

/// Serves `/healthz` and `/metrics`.
pub fn status_router(endpoint: Endpoint, status: Arc<impl Monitored>) -> Router {
    let checked = status.clone();
    let health = async move || match (checked.problem(), checked.warning()) {
        (Some(problem), _) => Err(Problem::unavailable(problem)),
        (None, Some(warning)) => Ok(format!("ok, but {warning}\n")),
        (None, None) => Ok("ok\n".to_owned()),
    };
    let metrics = async move || {
        let mut metrics = endpoint.metrics();
        status.measure(&mut metrics);
        metrics
    };
    Router::new().route("/healthz", get(health)).route("/metrics", get(metrics))
}

/// For nodes that have no other HTTP port.
pub async fn serve_status(
    address: Option<&str>,
    endpoint: &Endpoint,
    status: Arc<impl Monitored>,
) -> anyhow::Result<()> {
    if let Some(address) = address {
        let listener = HttpListener::bind(address, endpoint).await?;
        tokio::spawn(listener.serve(status_router(endpoint.clone(), status)));
    }
    Ok(())
}

/// The token in an `Authorization: Bearer` header.
pub fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
