//! Stopping a server so that every request which has reached it gets a status.

use std::time::Duration;

use api::Problem;
use axum::response::{IntoResponse, Response};
use tokio_util::sync::CancellationToken;

use super::countdown::Countdown;

/// If no connection comes for this long, none is waiting to be accepted.
pub(super) const BACKLOG_IS_EMPTY: Duration = Duration::from_millis(10);
/// New connections must not keep the port open.
pub(super) const TIME_TO_ACCEPT: Duration = Duration::from_secs(1);
/// A connection that seems idle may hold a request, or have only just ended its handshake.
pub(super) const TIME_TO_READ: Duration = Duration::from_millis(300);
/// With the others, less than the 15 s after which `deploy/` has a node killed.
const TIME_TO_FINISH: Duration = Duration::from_secs(10);
const TIME_TO_REFUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(super) struct Shutdown {
    /// Each connection ends after its present request.
    pub begun: CancellationToken,
    overdue: CancellationToken,
}

impl Shutdown {
    /// One for each connection, so that requests share no lock.
    pub fn child(&self) -> Shutdown {
        Shutdown { begun: self.begun.child_token(), overdue: self.overdue.child_token() }
    }

    /// Waits for `all_closed`, and refuses the requests that take too long.
    pub async fn finish(&self, all_closed: impl Future<Output = ()>) {
        let mut all_closed = std::pin::pin!(all_closed);
        if Countdown::new(TIME_TO_FINISH).limit(&mut all_closed).await.is_none() {
            self.overdue.cancel();
            Countdown::new(TIME_TO_REFUSE).limit(all_closed).await;
        }
    }

    pub async fn response_or_refusal<E>(
        &self,
        response: impl Future<Output = Result<Response, E>>,
    ) -> Result<Response, E> {
        let refusal = || Problem::unavailable("this node is stopping; try again, or another node");
        let response = self.overdue.run_until_cancelled(response).await;
        response.unwrap_or_else(|| Ok(refusal().into_response()))
    }
}
