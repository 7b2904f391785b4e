//! `/healthz` and `/metrics`, which every node serves.

use std::sync::Arc;

use api::Problem;
use axum::Router;
use axum::routing::get;
use net::http::HttpListener;
use net::{Endpoint, Metrics};

pub trait Status: Send + Sync + 'static {
    /// What keeps the node from doing its job, if anything.
    fn problem(&self) -> Option<String>;
    /// What its operator should know although the node does its job. A restart would not help, so
    /// `/healthz` still answers 200.
    fn warning(&self) -> Option<String> {
        None
    }
    fn measure(&self, metrics: &mut Metrics);
}

pub fn router(endpoint: Endpoint, status: Arc<impl Status>) -> Router {
    let checked = status.clone();
    let health = async move || match (checked.problem(), checked.warning()) {
        (Some(trouble), _) => Err(Problem::unavailable(trouble)),
        (None, Some(warning)) => Ok(format!("ok, but {warning}\n")),
        (None, None) => Ok("ok\n".to_owned()),
    };
    let metrics = async move || {
        let mut metrics = endpoint.metrics();
        status.measure(&mut metrics);
        metrics.into_text()
    };
    Router::new().route("/healthz", get(health)).route("/metrics", get(metrics))
}

/// For nodes that have no other HTTP port.
pub async fn serve_apart(
    address: Option<&str>,
    endpoint: &Endpoint,
    status: Arc<impl Status>,
) -> anyhow::Result<()> {
    if let Some(address) = address {
        let listener = HttpListener::bind(address, endpoint).await?;
        tokio::spawn(listener.serve(router(endpoint.clone(), status)));
    }
    Ok(())
}
