//! A [`Run`] whose requests the page sends.

use std::time::Duration;

use client::retries::{AttemptError, Nodes, Reply};
use client::run::{Request, Run, Step};
use client::{Batch, Error, RunPlan};
use serde::Deserialize;
use serde_json::{Value, json};
use spectra::SearchOptions;

use crate::reading::Outline;
use crate::{Failure, Host, tell};

/// Both are shorter than the command's, since somebody is watching and one click goes on.
const WAIT_FOR_GATEWAY: Duration = Duration::from_secs(20);
const WAIT_FOR_BUSY_LAB: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub struct Settings {
    /// A search request with no spectra.
    request: String,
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
enum End {
    Reply { status: u16, retry_after: Option<u32> },
    TimedOut,
    CutShort,
    Unreachable(String),
}

pub struct Search {
    run: Run,
    /// None if the options would hide a match's rivals. Then no decoys are searched.
    judged_by: Option<SearchOptions>,
    in_flight: std::collections::BTreeMap<u64, Box<Request>>,
}

impl Search {
    pub fn new(Settings { request, gateway, parallel }: Settings) -> Result<Search, Failure> {
        let options = api::parse_search(request.as_bytes()).map_err(|problem| problem.detail)?;
        options.options().map_err(|problem| problem.detail)?;
        let judged_by = identify::search_options(&mut options.clone()).ok();
        let plan = RunPlan { parallel, time_limit: WAIT_FOR_BUSY_LAB, ..RunPlan::new(options) };
        let run = Run::new(&plan, Nodes::new(&[gateway], WAIT_FOR_GATEWAY));
        Ok(Search { run, judged_by, in_flight: Default::default() })
    }

    pub fn add(&mut self, outlines: Vec<Outline>, body: &[u8]) {
        let mut numbers = body.as_chunks().0.iter().copied().map(f64::from_le_bytes);
        let mut batch =
            if self.judged_by.is_some() { Batch::with_decoys(0) } else { Batch::default() };
        for (outline, place) in outlines.into_iter().zip(0..) {
            batch.push(place, String::new(), outline.with_peaks(&mut numbers));
        }
        self.run.add(batch);
    }

    pub fn note(&mut self, outcome: Outcome, body: Vec<u8>, now: Duration) -> Result<(), Failure> {
        let request = self.in_flight.remove(&outcome.ticket).ok_or("no such request was sent")?;
        let took = Duration::from_secs_f64(outcome.took_ms / 1000.0);
        let answer = match outcome.end {
            End::Reply { status, retry_after } => {
                request.answer_in(&Reply { status: status.try_into()?, retry_after, body, took })
            }
            End::TimedOut => Err(AttemptError::TimedOut),
            End::CutShort => Err(AttemptError::CutShort),
            End::Unreachable(reason) => Err(AttemptError::Unreachable(reason)),
        };
        match self.run.note(outcome.ticket, answer, took, now) {
            Ok(_) => Ok(()),
            Err(Error::Rejected(problem)) => {
                Err(Failure { message: problem.detail, status: Some(problem.status) })
            }
            Err(error) => Err(error.into()),
        }
    }

    /// It gives one answer at most, so that no request waits while many are assessed.
    pub fn turn(&mut self, host: impl Host) -> Value {
        let mut wake = self.send_what_is_due(host);
        if let Some(answered) = self.run.next_answer() {
            match &self.judged_by {
                Some(options) => tell(host, "answer", &answered.assess(options).1, &[]),
                None => tell(host, "answer", &answered.answer, &[]),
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
                "is_gzip": body.is_gzip});
            tell(host, "request", &head, &body.bytes);
            self.in_flight.insert(ticket, request);
        }
    }
}
