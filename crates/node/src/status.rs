//! `/healthz` and `/metrics`, which every node serves.

use std::fmt::Write;
use std::sync::Arc;

use api::Problem;
use axum::Router;
use axum::routing::get;
use net::Endpoint;
use net::http::HttpListener;

pub trait Status: Send + Sync + 'static {
    /// What keeps the node from doing its job, if anything.
    fn trouble(&self) -> Option<String>;
    fn measure(&self, metrics: &mut Metrics);
}

/// Prometheus's text format.
pub struct Metrics(String);

impl Metrics {
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(&format!("{name}_total"), "counter", help, value);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, "gauge", help, value);
    }

    fn add(&mut self, name: &str, kind: &str, help: &str, value: u64) {
        let name = format!("spectramesh_{name}");
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}");
    }
}

pub fn router(endpoint: Endpoint, status: Arc<impl Status>) -> Router {
    let checked = status.clone();
    let health = async move || checked.trouble().map(Problem::unavailable).map_or(Ok("ok\n"), Err);
    let metrics = async move || {
        let mut metrics = Metrics(endpoint.metrics());
        status.measure(&mut metrics);
        metrics.0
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
