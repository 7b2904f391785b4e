//! What the HTTP servers of all nodes share: `/healthz`, `/metrics`, and reading a token.

use std::sync::Arc;

use api::Problem;
use axum::http::{HeaderMap, header};
use axum::routing::get;
use axum::{Extension, Router};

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

/// Whether a request comes from the node's own machine.
#[derive(Clone, Copy)]
pub(super) struct IsLocal(pub bool);

/// `/healthz` needs no token, and a reason can hold a peer's address or a disk's error.
fn health(node: &impl Monitored, IsLocal(is_local): IsLocal) -> Result<String, Problem> {
    const WITHHELD: &str = "something is wrong; `spectramesh status` says what, and so does /healthz on the node's own machine";
    let shown = |reason| if is_local { reason } else { WITHHELD.to_owned() };
    match (node.problem(), node.warning()) {
        (Some(problem), _) => Err(Problem::unavailable(shown(problem))),
        (None, Some(warning)) => Ok(format!("ok, but {}\n", shown(warning))),
        (None, None) => Ok("ok\n".to_owned()),
    }
}

/// Serves `/healthz` and `/metrics`.
pub fn status_router(endpoint: Endpoint, status: Arc<impl Monitored>) -> Router {
    let checked = status.clone();
    let health = async move |Extension(is_local)| health(&*checked, is_local);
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

#[cfg(test)]
mod tests {
    use super::*;

    struct Ailing {
        is_broken: bool,
    }

    impl Monitored for Ailing {
        fn problem(&self) -> Option<String> {
            self.warning().filter(|_| self.is_broken)
        }

        fn warning(&self) -> Option<String> {
            Some("the peer at 192.0.2.7 is silent".into())
        }

        fn measure(&self, _: &mut Metrics) {}
    }

    #[test]
    fn only_the_nodes_own_machine_is_told_a_reason() {
        for (is_broken, is_local) in [(true, true), (true, false), (false, true), (false, false)] {
            let said = health(&Ailing { is_broken }, IsLocal(is_local));
            assert_eq!(said.is_err(), is_broken);
            assert_eq!(said.unwrap_or_else(|it| it.detail).contains("192.0.2.7"), is_local);
        }
    }
}
