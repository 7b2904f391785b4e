//! Searching through any of a mesh's gateways.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{
    Coverage, LookupAnswer, LookupRequest, QuerySpectrum, SearchAnswer, SearchRequest,
    SequencesAnswer, SequencesRequest,
};
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;

use crate::failover::{AttemptError, Failover, exchange};
use crate::retired::FetchedLists;
use crate::{Credentials, Error};

/// How long after the deadline a reply is still read, so that a refusal's reason is heard and the
/// connection can be used again. It doubles after each attempt that ran out of time.
const TRAVEL_TIME: Duration = Duration::from_millis(500);

/// A researcher's connection to the mesh. Clones share their connections.
#[derive(Clone)]
pub struct Gateways {
    pub(crate) failover: Arc<Failover>,
    pub(crate) fetched_lists: Arc<FetchedLists>,
}

impl Gateways {
    pub fn new(credentials: Credentials) -> Result<Self, Error> {
        Ok(Self { failover: Arc::new(Failover::new(credentials)?), fetched_lists: Arc::default() })
    }

    pub(crate) fn tell(&self, why_again: &str) {
        (self.failover.credentials.on_retry)(why_again);
    }

    /// Searches one batch. The answer may be partial: see its coverage.
    ///
    /// An answer that comes after the deadline, by this machine's clock, is dropped, and the batch
    /// is sent again.
    pub async fn search(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let first_body = &to_json(request);
        let attempt = self.failover.call(|attempt| async move {
            let url = attempt.url;
            let body = match attempt.late_answers {
                0 => first_body.clone(),
                late_answers => to_json(&leaving_time_to_travel(request, late_answers)),
            };
            let post = (self.failover.http.post(format!("{url}/v1/search")))
                .header(CONTENT_TYPE, "application/json")
                .timeout(request.deadline() + TRAVEL_TIME * (1 << attempt.timeouts.min(7)))
                .body(body);
            let sent = Instant::now();
            let answer: SearchAnswer = exchange(&url, post).await?;
            if sent.elapsed() > request.deadline() {
                return Err(AttemptError::Late);
            }
            if answer.results.len() != request.spectra.len() {
                let reason = "it did not return one result for each spectrum".to_owned();
                return Err(AttemptError::Unintelligible(reason));
            }
            Ok(answer)
        });
        attempt.await
    }

    /// The members, and the deposits that they have retired. It costs no budget, because no lab is
    /// asked about a spectrum without peaks.
    pub async fn current_coverage(&self, deadline_ms: Option<i64>) -> Result<Coverage, Error> {
        let spectra = vec![QuerySpectrum { precursor_mz: 500.0, ..QuerySpectrum::default() }];
        let request = SearchRequest { spectra, deadline_ms, ..SearchRequest::default() };
        Ok(self.search(&request).await?.coverage)
    }

    /// Asks which labs hold a peptide. Coverage and the deadline are as for a search.
    pub async fn lookup(&self, request: &LookupRequest) -> Result<LookupAnswer, Error> {
        let deadline = request.deadline()?;
        let attempt = self.failover.call(|attempt| async move {
            let deadline_ms = Some(shortened_ms(deadline, attempt.late_answers));
            let get = (self.failover.http.get(format!("{}/v1/peptides", attempt.url)))
                .query(&LookupRequest { deadline_ms, ..request.clone() })
                .timeout(deadline + TRAVEL_TIME * (1 << attempt.timeouts.min(7)));
            let sent = Instant::now();
            let answer = exchange(&attempt.url, get).await?;
            if sent.elapsed() > deadline { Err(AttemptError::Late) } else { Ok(answer) }
        });
        attempt.await
    }

    /// Asks which labs hold any form of one batch of sequences.
    pub async fn lookup_sequences(
        &self,
        request: &SequencesRequest,
    ) -> Result<SequencesAnswer, Error> {
        let deadline = request.options()?.deadline();
        let attempt = self.failover.call(|attempt| async move {
            let deadline_ms = Some(shortened_ms(deadline, attempt.late_answers));
            let post = (self.failover.http.post(format!("{}/v1/peptides", attempt.url)))
                .header(CONTENT_TYPE, "application/json")
                .body(to_json(&SequencesRequest { deadline_ms, ..request.clone() }))
                .timeout(deadline + TRAVEL_TIME * (1 << attempt.timeouts.min(7)));
            let sent = Instant::now();
            let answer: SequencesAnswer = exchange(&attempt.url, post).await?;
            if sent.elapsed() > deadline {
                return Err(AttemptError::Late);
            }
            if answer.results.len() != request.sequences.len() {
                let reason = "it did not return one result for each sequence".to_owned();
                return Err(AttemptError::Unintelligible(reason));
            }
            Ok(answer)
        });
        attempt.await
    }
}

fn to_json(request: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(request).expect("a request is valid JSON").into()
}

/// The gateway's deadline does not count the way there and back, which may be why answers are late.
/// So each late answer takes an eighth off the deadline that the gateway is given, down to half.
fn leaving_time_to_travel(request: &SearchRequest, late_answers: u32) -> SearchRequest {
    let deadline_ms = Some(shortened_ms(request.deadline(), late_answers));
    SearchRequest { deadline_ms, ..request.clone() }
}

fn shortened_ms(deadline: Duration, late_answers: u32) -> i64 {
    (deadline * (8 - late_answers.min(4)) / 8).as_millis().max(1) as i64
}
