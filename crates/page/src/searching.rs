//! A [`Run`] whose requests the page sends.

use std::time::Duration;

use client::retries::{AttemptError, Nodes, Reply};
use client::run::{Request, Run, Step};
use client::{Batch, RunPlan};
use serde::Deserialize;
use serde_json::{Value, json};
use spectra::SearchOptions;

use crate::reading::Outline;
use crate::variants::Variants;
use crate::{Failure, Host, tell};

/// Both are shorter than the command's, since somebody is watching and one click goes on.
pub const WAIT_FOR_GATEWAY: Duration = Duration::from_secs(20);
const WAIT_FOR_BUSY_LAB: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub struct Settings {
    /// A search request with no spectra.
    request: String,
    #[serde(default)]
    is_for_sightings: bool,
    gateway: String,
    parallel: usize,
}

#[derive(Deserialize)]
pub struct Outcome {
    ticket: u64,
    took_ms: f64,
    end: End,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Reply { status: u16, retry_after: Option<u32> },
    TimedOut,
    CutShort,
    Late,
    Unreachable(String),
}

impl End {
    pub fn reply(
        self,
        body: Vec<u8>,
        took: Duration,
    ) -> Result<Result<Reply, AttemptError>, Failure> {
        Ok(match self {
            // The page has no other gateway to go to.
            End::Reply { status, retry_after } => {
                Ok(Reply { status: status.try_into()?, retry_after, is_cut_off: false, body, took })
            }
            End::TimedOut => Err(AttemptError::TimedOut),
            End::CutShort => Err(AttemptError::CutShort),
            End::Late => Err(AttemptError::Late),
            End::Unreachable(reason) => Err(AttemptError::Unreachable(reason)),
        })
    }
}

enum Purpose {
    /// They are sightings, or the options would hide a match's rivals. So no decoys are searched.
    Hits,
    Verdicts(SearchOptions),
    Variants(Box<Variants>),
}

pub struct Search {
    run: Run,
    purpose: Purpose,
    in_flight: std::collections::BTreeMap<u64, Box<Request>>,
}

impl Search {
    /// With a `fasta` file, it is a search for the variants of its peptides.
    pub fn new(settings: Settings, fasta: Option<Vec<u8>>) -> Result<Search, Failure> {
        let Settings { request, is_for_sightings, gateway, parallel } = settings;
        let parse = if is_for_sightings { api::parse_sightings } else { api::parse_search };
        let mut options = parse(request.as_bytes()).map_err(|problem| problem.detail)?;
        options.options().map_err(|problem| problem.detail)?;
        let judged_by = identify::search_options(&mut options.clone());
        options.is_named_only = judged_by.is_ok();
        let purpose = match fasta {
            None if is_for_sightings => Purpose::Hits,
            None => judged_by.map_or(Purpose::Hits, Purpose::Verdicts),
            Some(fasta) => {
                options = identify::shift_request(&options).map_err(|problem| problem.detail)?;
                let judged_by = judged_by.map_err(|problem| problem.detail)?;
                Purpose::Variants(Box::new(Variants::new(fasta, judged_by)?))
            }
        };
        let plan = RunPlan { parallel, time_limit: WAIT_FOR_BUSY_LAB, ..RunPlan::new(options) };
        let run = Run::new(&plan, Nodes::new(&[gateway], WAIT_FOR_GATEWAY));
        Ok(Search { run, purpose, in_flight: Default::default() })
    }

    pub fn add(&mut self, outlines: Vec<Outline>, body: &[u8]) {
        let mut numbers = body.as_chunks().0.iter().copied().map(f64::from_le_bytes);
        let spectra = outlines.into_iter().map(|outline| outline.with_peaks(&mut numbers));
        let mut batch = match &mut self.purpose {
            Purpose::Hits => Batch::default(),
            Purpose::Verdicts(_) => Batch::with_decoys(0),
            Purpose::Variants(variants) => {
                return variants.batches_of(spectra).into_iter().for_each(|it| self.run.add(it));
            }
        };
        spectra.zip(0..).for_each(|(spectrum, place)| batch.push(place, String::new(), spectrum));
        self.run.add(batch);
    }

    pub fn report_variants(&self, host: impl Host, file: &str) -> Result<(), Failure> {
        match &self.purpose {
            Purpose::Variants(variants) => variants.report(host, file),
            _ => Err("this is no search for variants".into()),
        }
    }

    pub fn note(&mut self, outcome: Outcome, body: Vec<u8>, now: Duration) -> Result<(), Failure> {
        let request = self.in_flight.remove(&outcome.ticket).ok_or("no such request was sent")?;
        let took = Duration::from_secs_f64(outcome.took_ms / 1000.0);
        let answer = outcome.end.reply(body, took)?.and_then(|reply| request.answer_in(&reply));
        self.run.note(outcome.ticket, answer, took, now).map(drop).map_err(Failure::of_client)
    }

    /// It gives one answer at most, so that no request waits while many are assessed.
    pub fn turn(&mut self, host: impl Host) -> Value {
        let mut wake = self.send_what_is_due(host);
        if let Some(answered) = self.run.next_answer() {
            match &mut self.purpose {
                Purpose::Hits => tell(host, "answer", &answered.answer, &[]),
                Purpose::Verdicts(options) => {
                    tell(host, "answer", &answered.assess(options).1, &[])
                }
                Purpose::Variants(variants) => {
                    tell(host, "answer", &answered.answer, &[]);
                    variants.note(answered.answer);
                }
            }
            wake = Some(Duration::ZERO);
        }
        let wait_ms = wake.map(|wake| wake.saturating_sub(host.now()).as_secs_f64() * 1000.0);
        json!({"wait_ms": wait_ms, "has_room": self.run.has_room(), "is_idle": self.run.is_idle()})
    }

    fn send_what_is_due(&mut self, host: impl Host) -> Option<Duration> {
        loop {
            let (ticket, request) = match self.run.next_step(host.now()) {
                Step::Send(ticket, request) => (ticket, request),
                Step::Wait(wake) => return wake,
            };
            let (body, timeout_ms) = (request.body(), request.timeout().as_millis());
            let head = json!({"ticket": ticket, "url": request.url(), "timeout_ms": timeout_ms,
                "is_named_only": request.is_named_only(),
                "is_gzip": body.is_gzip});
            tell(host, "request", &head, &body.bytes);
            self.in_flight.insert(ticket, request);
        }
    }
}
