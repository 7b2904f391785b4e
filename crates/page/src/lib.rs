//! The readers and the run client of the command, for the web page.
//!
//! `scripts/build-page` makes `web/engine.wasm.gz` of this crate, and `web/engine.js` is the other side.
//! Each message is a head of JSON and a body of bytes. An order causes any number of events, and
//! the last is `done` or `failed`.

#[cfg(target_family = "wasm")]
mod browser;
mod decisions;
mod looking_up;
mod reading;
mod searching;
mod variants;

use std::io::Read;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::decisions::Question;
use crate::looking_up::{Lookup, Reply};
use crate::reading::Outline;
use crate::searching::{Outcome, Search, Settings};

/// The page. Reading from it gives the body of the current order.
pub trait Host: Read + Copy + Send {
    fn emit(self, head: &[u8], body: &[u8]);
    /// From any fixed start.
    fn now(self) -> Duration;
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    /// The body is a file of this name.
    Read(String),
    Gunzip,
    Start(Settings),
    /// As `Start`, for the variants of the peptides in the body, which is a FASTA file.
    StartVariants(Settings),
    /// Asks for the variants that were found in the file of this name.
    ReportVariants(String),
    /// A batch. The body has its peaks.
    Add(Vec<Outline>),
    /// How a request ended. The body is that of its reply.
    Note(Outcome),
    /// Asks for the requests that are due, and the answers that are finished.
    Turn,
    Decide(Box<Question>),
    /// Begins a look-up of sequences.
    LookUp(api::SequencesRequest),
    /// The reply to its last request.
    Found(Box<Reply>),
}

#[derive(Serialize)]
struct Failure {
    message: String,
    /// That of a gateway's refusal.
    status: Option<u16>,
}

impl<E: std::fmt::Display> From<E> for Failure {
    fn from(error: E) -> Self {
        Failure { message: error.to_string(), status: None }
    }
}

impl Failure {
    fn of_client(error: client::Error) -> Failure {
        match error {
            client::Error::Rejected(it) => Failure { message: it.detail, status: Some(it.status) },
            error => error.into(),
        }
    }
}

#[derive(Default)]
pub struct Engine {
    search: Option<Search>,
    lookup: Option<Lookup>,
}

impl Engine {
    pub fn obey(&mut self, host: impl Host, order: &[u8]) {
        match self.outcome_of(host, order) {
            Ok(outcome) => tell(host, "done", &outcome, &[]),
            Err(failure) => tell(host, "failed", &failure, &[]),
        }
    }

    fn outcome_of(&mut self, host: impl Host, order: &[u8]) -> Result<Value, Failure> {
        match (serde_json::from_slice(order)?, &mut self.search) {
            (Order::Decide(question), _) => return question.answer(host.now()),
            (Order::LookUp(request), _) => {
                return self.lookup.insert(Lookup::new(request)).step(None);
            }
            (Order::Found(reply), _) => {
                return self
                    .lookup
                    .as_mut()
                    .ok_or("no look-up has been started")?
                    .step(Some(*reply));
            }
            (Order::Read(name), _) => return Ok(json!(reading::read(host, &name)?)),
            (Order::Gunzip, _) => {
                tell(host, "bytes", &(), &all_of(flate2::read::MultiGzDecoder::new(host))?);
            }
            (Order::Start(settings), search) => *search = Some(Search::new(settings, None)?),
            (Order::StartVariants(settings), search) => {
                *search = Some(Search::new(settings, Some(all_of(host)?))?);
            }
            (Order::ReportVariants(file), Some(search)) => search.report_variants(host, &file)?,
            (Order::Add(outlines), Some(search)) => search.add(outlines, &all_of(host)?),
            (Order::Note(outcome), Some(search)) => {
                search.note(outcome, all_of(host)?, host.now())?;
            }
            (Order::Turn, Some(search)) => return Ok(search.turn(host)),
            (_, None) => return Err("no search has been started".into()),
        }
        Ok(Value::Null)
    }
}

fn tell(host: impl Host, kind: &str, content: &impl Serialize, body: &[u8]) {
    host.emit(&serde_json::to_vec(&(kind, content)).expect("it is plain data"), body);
}

fn all_of(mut source: impl Read) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).map(|_| bytes)
}

/// The built module carries this in a section of its own.
pub const READERS_REVISION: [u8; 1] = [spectra::Revision::CURRENT.0.to_le_bytes()[0]];

#[cfg(test)]
mod tests {
    #[test]
    fn the_built_module_has_the_current_readers() {
        let packed = include_bytes!("../../../web/engine.wasm.gz");
        let module = super::all_of(flate2::read::GzDecoder::new(&packed[..])).unwrap();
        let section = [&b"readers_revision"[..], &super::READERS_REVISION].concat();
        assert!(module.windows(section.len()).any(|it| it == section), "run scripts/build-page");
    }
}
