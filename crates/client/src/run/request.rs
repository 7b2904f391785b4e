//! One attempt at one batch: the bytes to send, and what to make of the reply.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, QuerySpectrum, SearchAnswer, SearchRequest, SightingsAnswer};
use flate2::Compression;
use flate2::write::GzEncoder;
use spectra::Spectrum;

use super::Batch;
use crate::retries::{Attempt, AttemptError, Reply};

/// A body of this size leaves with a connection's first packets, so gzip would save no time.
const SMALL_BODY_BYTES: usize = 8 << 10;
/// The lowest level that fits its codes to the text, which is mostly digits.
const GZIP_LEVEL: u32 = 2;

/// A POST of JSON. Its methods need no run, so any thread may call them.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) attempt: Attempt,
    pub(crate) batch: Arc<Batch>,
    /// Without spectra.
    pub(crate) options: SearchRequest,
}

pub struct Body {
    pub bytes: Vec<u8>,
    /// Whether it needs the header `Content-Encoding: gzip`.
    pub is_gzip: bool,
}

impl Request {
    pub fn url(&self) -> String {
        let endpoint = if self.options.is_for_sightings() { "sightings" } else { "search" };
        format!("{}/v1/{endpoint}", self.attempt.url)
    }

    /// Whether it needs the header [`api::NAMED_ONLY`].
    pub fn is_named_only(&self) -> bool {
        self.options.is_named_only
    }

    /// After this long, the outcome is [`AttemptError::TimedOut`].
    pub fn timeout(&self) -> Duration {
        self.attempt.timeout(self.options.deadline())
    }

    /// What the gateway is asked.
    pub fn content(&self) -> SearchRequest {
        let shortened = self.attempt.shortened_ms(self.options.deadline());
        SearchRequest {
            spectra: self.batch.queries().cloned().map(trim).collect(),
            deadline_ms: shortened.or(self.options.deadline_ms),
            ..self.options.clone()
        }
    }

    pub fn body(&self) -> Body {
        let json = serde_json::to_vec(&self.content()).expect("a request is valid JSON");
        if json.len() <= SMALL_BODY_BYTES {
            return Body { bytes: json, is_gzip: false };
        }
        let mut packer = GzEncoder::new(Vec::new(), Compression::new(GZIP_LEVEL));
        let packed = packer.write_all(&json).and_then(|()| packer.finish());
        Body { bytes: packed.expect("it is written to memory"), is_gzip: true }
    }

    pub fn answer_in(&self, reply: &Reply) -> Result<SearchAnswer, AttemptError> {
        let (url, deadline) = (&self.attempt.url, self.options.deadline());
        let answer: SearchAnswer = match self.options.is_for_sightings() {
            true if lacks_endpoint(reply) => {
                let detail = format!(
                    "the gateway at {url} knows no sightings, which need release 0.5; ask the \
                     mesh's administrator to upgrade it, or name another with --url"
                );
                return Err(AttemptError::Final(Problem::not_found(detail).into()));
            }
            true => reply.read_by::<SightingsAnswer>(url, deadline)?.into(),
            false => reply.read_by(url, deadline)?,
        };
        if answer.results.len() != self.batch.queries().count() {
            let reason = "it did not return one result for each spectrum".to_owned();
            return Err(AttemptError::Unintelligible(reason));
        }
        Ok(answer)
    }
}

/// Whether a gateway has said so itself. Any other server's 404 means a wrong address.
fn lacks_endpoint(reply: &Reply) -> bool {
    let is_of_path = |it: Problem| it.detail.starts_with("there is no such path");
    reply.status == 404 && serde_json::from_slice(&reply.body).is_ok_and(is_of_path)
}

/// Leaves only what the score reads. A faulty spectrum stays whole, for the gateway to explain.
pub(super) fn trim(query: QuerySpectrum) -> QuerySpectrum {
    let QuerySpectrum { id, precursor_mz, charge, mz, intensity } = query;
    let raw = Spectrum { precursor_mz, charge: None, mz, intensity };
    let Spectrum { mz, intensity, .. } = if raw.validate().is_ok() { raw.trimmed() } else { raw };
    QuerySpectrum { id, precursor_mz, charge, mz, intensity }
}
