//! Searching through any of a mesh's gateways.

use std::sync::Arc;
use std::time::Duration;

use api::{SearchAnswer, SearchRequest};
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;

use crate::failover::{Failover, Setback, exchange};
use crate::{Access, Error};

/// Added to the deadline for the way there and back. It doubles after each attempt that ran out
/// of time, so a paused gateway is left quickly and a slow line still gets through.
const TRAVEL_TIME: Duration = Duration::from_millis(500);

/// A researcher's connection to the mesh. Clones share their connections.
#[derive(Clone)]
pub struct Gateways {
    failover: Arc<Failover>,
}

impl Gateways {
    pub fn new(access: Access) -> Result<Self, Error> {
        Ok(Self { failover: Arc::new(Failover::new(access)?) })
    }

    pub(crate) fn tell(&self, why_again: &str) {
        (self.failover.access.on_retry)(why_again);
    }

    /// Searches one batch. The answer may be partial: see its coverage.
    pub async fn search(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let body = &Bytes::from(serde_json::to_vec(request).expect("a request is valid JSON"));
        let attempt = self.failover.call(|attempt| async move {
            let url = attempt.url;
            let post = (self.failover.http.post(format!("{url}/v1/search")))
                .header(CONTENT_TYPE, "application/json")
                .timeout(request.deadline() + TRAVEL_TIME * (1 << attempt.timeouts.min(7)))
                .body(body.clone());
            let answer: SearchAnswer = exchange(&url, post).await?;
            if answer.results.len() != request.spectra.len() {
                let reason = "it did not return one result for each spectrum".to_owned();
                return Err(Setback::Final(Error::Unintelligible { url, reason }));
            }
            Ok(answer)
        });
        attempt.await
    }
}
