//! Trying a request at one node after another, until one serves it or patience runs out.

use std::io::Read;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use flate2::read::GzDecoder;
use reqwest::RequestBuilder;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING, RETRY_AFTER};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::retries::{Attempt, AttemptError, Nodes, Reply};
use crate::{Credentials, Error};

/// Larger than 200 results of 100 hits and the coverage of 2,000 labs, many times over.
const MAX_ANSWER_BYTES: usize = 256 << 20;

pub(crate) struct Failover {
    pub(crate) credentials: Credentials,
    pub(crate) http: reqwest::Client,
    /// What the moments in `nodes` count from.
    pub(crate) start: Instant,
    nodes: Mutex<Nodes>,
}

impl Failover {
    pub fn new(credentials: Credentials) -> Result<Self, Error> {
        let http = credentials.http_client()?;
        let nodes = Mutex::new(Nodes::new(&credentials.urls, credentials.time_limit));
        Ok(Self { credentials, http, start: Instant::now(), nodes })
    }

    /// The same nodes, each of which is tried once.
    pub fn without_retries(&self) -> Self {
        let mut nodes = self.nodes().clone();
        nodes.time_limit = Duration::ZERO;
        Self {
            credentials: Credentials { time_limit: Duration::ZERO, ..self.credentials.clone() },
            http: self.http.clone(),
            start: self.start,
            nodes: Mutex::new(nodes),
        }
    }

    pub async fn call<T, F>(&self, attempt: impl Fn(Attempt) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let mut tries = self.nodes().begin();
        loop {
            let next = self.nodes().attempt(&tries);
            let (outcome, now) = (attempt(next).await, self.start.elapsed());
            let (pause, why) = match outcome {
                Ok(value) => {
                    self.nodes().note_success(&tries, now);
                    return Ok(value);
                }
                Err(failure) => self.nodes().note_failure(&mut tries, failure, now)?,
            };
            (self.credentials.on_retry)(&why);
            tokio::time::sleep(pause).await;
        }
    }

    /// Tries each node once, without waiting for a silent one. Each has a `head_start` on the next.
    pub async fn race<T, F>(
        &self,
        head_start: Duration,
        attempt: impl Fn(Attempt) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let (all, attempt) = (self.nodes().begin_at_each(), &attempt);
        let racers = (0..).zip(all).map(|(place, tries)| {
            Box::pin(async move {
                tokio::time::sleep(head_start * place).await;
                let next = self.nodes().attempt(&tries);
                attempt(next).await.map(|value| (value, tries))
            })
        });
        let ((value, tries), _) = futures::future::select_ok(racers).await.ok()?;
        self.nodes().note_success(&tries, self.start.elapsed());
        Some(value)
    }

    pub fn nodes(&self) -> MutexGuard<'_, Nodes> {
        self.nodes.lock().expect("keeping notes does not panic")
    }
}

/// Sends a request and reads its JSON answer.
pub(crate) async fn exchange<T: DeserializeOwned>(
    url: &str,
    request: RequestBuilder,
) -> Result<T, AttemptError> {
    send(request).await?.read(url)
}

pub(crate) async fn send(request: RequestBuilder) -> Result<Reply, AttemptError> {
    let sent = Instant::now();
    let request = request.header(ACCEPT_ENCODING, "gzip");
    let mut response = match request.send().await {
        Ok(response) => response,
        Err(error) => return Err(lost(error).await),
    };
    let mut body = Vec::new();
    let broken = |error: reqwest::Error| match error.is_timeout() {
        true => AttemptError::TimedOut,
        false => AttemptError::CutShort,
    };
    while let Some(chunk) = response.chunk().await.map_err(broken)? {
        check_length(body.len() + chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    let (took, headers) = (sent.elapsed(), response.headers());
    if headers.get(CONTENT_ENCODING).is_some_and(|coding| coding == "gzip") {
        body = inflate(&body)?;
    }
    let retry_after = headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
    let is_cut_off = headers.contains_key(api::CUT_OFF);
    Ok(Reply { status: response.status(), retry_after, is_cut_off, body, took })
}

fn inflate(packed: &[u8]) -> Result<Vec<u8>, AttemptError> {
    let mut body = Vec::new();
    let mut decoder = GzDecoder::new(packed).take(MAX_ANSWER_BYTES as u64 + 1);
    check_length(decoder.read_to_end(&mut body).map_err(|_| AttemptError::CutShort)?)?;
    Ok(body)
}

fn check_length(bytes: usize) -> Result<(), AttemptError> {
    match bytes {
        ..=MAX_ANSWER_BYTES => Ok(()),
        _ => Err(AttemptError::Unintelligible("its answer is too long".to_owned())),
    }
}

async fn lost(error: reqwest::Error) -> AttemptError {
    if error.is_timeout() {
        return AttemptError::TimedOut;
    }
    // The TLS error arrives inside an `io::Error`, which hides its type.
    let reason = root_cause(&error);
    if reason.starts_with("invalid peer certificate") {
        return AttemptError::Untrusted(reason);
    }
    if let Some(node) = error.url().filter(|_| error.is_connect())
        && let Some(fault) = crate::proxied::fault_on_the_way_to(node).await
    {
        return fault;
    }
    AttemptError::Unreachable(reason)
}

pub(crate) fn root_cause(mut cause: &dyn std::error::Error) -> String {
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    cause.to_string()
}
