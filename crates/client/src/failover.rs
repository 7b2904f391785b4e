//! Trying a request at one node after another, until one serves it or patience runs out.
//!
//! Every request that goes through here is safe to repeat: searches change nothing, and a
//! deposit of the same bytes gets the same number.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use api::Problem;
use reqwest::RequestBuilder;
use reqwest::header::RETRY_AFTER;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::{Credentials, Error};

/// Larger than 200 results of 100 hits and the coverage of 2,000 labs, many times over.
const MAX_ANSWER_BYTES: usize = 256 << 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(crate) struct Failover {
    pub(crate) credentials: Credentials,
    pub(crate) http: reqwest::Client,
    last_success: Mutex<Success>,
}

#[derive(Clone, Copy)]
struct Success {
    node: usize,
    at: Instant,
}

pub(crate) struct Attempt {
    /// The node's address, without a final slash.
    pub url: String,
    /// How often this request has already run out of time.
    pub timeouts: u32,
    /// How many of its answers have come late, or were cut short.
    pub late_answers: u32,
}

/// Why one attempt failed.
pub(crate) enum AttemptError {
    Refused(Problem),
    Unreachable(String),
    /// Its certificate is not valid, so nothing was sent.
    Untrusted(String),
    /// It claimed success, but what came is no answer to the request. A proxy's own page is such.
    Unintelligible(String),
    TimedOut,
    /// An answer came, but after the deadline.
    Late,
    /// An answer was begun and not finished, which is what a gateway does in place of a late one.
    CutShort,
    /// No other node and no later time would do better.
    Final(Error),
}

impl Failover {
    pub fn new(credentials: Credentials) -> Result<Self, Error> {
        let http = credentials.http_client()?;
        Ok(Self {
            credentials,
            http,
            last_success: Mutex::new(Success { node: 0, at: Instant::now() }),
        })
    }

    /// The same nodes, each of which is tried once.
    pub fn without_retries(&self) -> Self {
        Self {
            credentials: Credentials { time_limit: Duration::ZERO, ..self.credentials.clone() },
            http: self.http.clone(),
            last_success: Mutex::new(self.last_success()),
        }
    }

    pub async fn call<T, F>(&self, attempt: impl Fn(Attempt) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let nodes = self.credentials.urls.len();
        let mut node = self.last_success().node;
        let (mut first_failure, mut unfit) = (None, BTreeSet::new());
        let (mut failures, mut timeouts, mut late_answers) = (0, 0, 0);
        let mut retry_after = Duration::ZERO;
        loop {
            let url = self.credentials.urls[node].trim_end_matches('/');
            let failure =
                match attempt(Attempt { url: url.to_owned(), timeouts, late_answers }).await {
                    Ok(value) => {
                        *self.last_success.lock().unwrap() = Success { node, at: Instant::now() };
                        return Ok(value);
                    }
                    Err(failure) => failure,
                };
            failures += 1;
            let mut pauses = failures % nodes == 0;
            let mut next = (node + 1) % nodes;
            // Waiting does not help such a node, but another may serve.
            let mut rule_out = |error: Error| {
                unfit.insert(node);
                if unfit.len() == nodes { Err(error) } else { Ok(error.to_string()) }
            };
            let last = match failure {
                AttemptError::Final(error) => return Err(error),
                AttemptError::Unreachable(reason) => {
                    format!("{url} could not be reached: {reason}")
                }
                AttemptError::Untrusted(reason) => {
                    rule_out(Error::Untrusted { url: url.to_owned(), reason })?
                }
                AttemptError::Unintelligible(reason) => {
                    rule_out(Error::Unintelligible { url: url.to_owned(), reason })?
                }
                AttemptError::TimedOut => {
                    timeouts += 1;
                    format!("{url} did not answer in time")
                }
                AttemptError::Late => {
                    late_answers += 1;
                    format!(
                        "{url} answered after the deadline; a slow line needs a higher --deadline-ms"
                    )
                }
                AttemptError::CutShort => {
                    late_answers += 1;
                    format!("{url} cut its answer short; a slow line needs a higher --deadline-ms")
                }
                AttemptError::Refused(problem) => {
                    let asked = Duration::from_secs(problem.retry_after.unwrap_or(0).into());
                    retry_after = retry_after.max(asked);
                    if problem.status == 429 {
                        // The limit is on us, not on the node: going elsewhere would dodge it.
                        (pauses, next) = (true, node);
                    }
                    format!("{url} refused: {problem}")
                }
            };

            // While other requests get through, this one is only queueing behind them.
            let first_failure = *first_failure.get_or_insert_with(Instant::now);
            let waited = first_failure.max(self.last_success().at).elapsed();
            if pauses && waited >= self.credentials.time_limit {
                return Err(Error::GaveUp { waited, last });
            }
            (self.credentials.on_retry)(&last);
            if pauses {
                let pause = back_off(failures / nodes, std::mem::take(&mut retry_after));
                tokio::time::sleep(pause.mul_f64(rand::random_range(1.0..1.5))).await;
            }
            node = next;
        }
    }

    fn last_success(&self) -> Success {
        *self.last_success.lock().unwrap()
    }
}

/// Doubles with each round of all nodes up to 3.2 s, and is never less than a node asked for.
fn back_off(rounds: usize, retry_after: Duration) -> Duration {
    Duration::from_millis(50 << rounds.min(6)).max(retry_after).min(LONGEST_PAUSE)
}

/// Sends a request and reads its JSON answer.
pub(crate) async fn exchange<T: DeserializeOwned>(
    url: &str,
    request: RequestBuilder,
) -> Result<T, AttemptError> {
    let mut response = request.send().await.map_err(|error| lost(&error))?;
    let mut body = Vec::new();
    let broken = |error: reqwest::Error| match error.is_timeout() {
        true => AttemptError::TimedOut,
        false => AttemptError::CutShort,
    };
    while let Some(chunk) = response.chunk().await.map_err(broken)? {
        if body.len() + chunk.len() > MAX_ANSWER_BYTES {
            return Err(AttemptError::Unintelligible("its answer is too long".to_owned()));
        }
        body.extend_from_slice(&chunk);
    }
    if response.status().is_success() {
        return serde_json::from_slice(&body)
            .map_err(|error| AttemptError::Unintelligible(error.to_string()));
    }

    // A proxy in front of the node may answer without a problem body.
    let mut problem = serde_json::from_slice(&body).unwrap_or_else(|_| {
        Problem::new(response.status(), format!("{url} gave no reason; check the address in --url"))
    });
    let header = response.headers().get(RETRY_AFTER);
    problem.retry_after = header.and_then(|seconds| seconds.to_str().ok()?.parse().ok());
    Err(if problem.is_transient() {
        AttemptError::Refused(problem)
    } else {
        AttemptError::Final(problem.into())
    })
}

fn lost(error: &reqwest::Error) -> AttemptError {
    if error.is_timeout() {
        return AttemptError::TimedOut;
    }
    let mut cause: &dyn std::error::Error = error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    // The TLS error arrives inside an `io::Error`, which hides its type.
    let reason = cause.to_string();
    if reason.starts_with("invalid peer certificate") {
        return AttemptError::Untrusted(reason);
    }
    AttemptError::Unreachable(reason)
}
