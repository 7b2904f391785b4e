//! Every decision of a whole run, as a state machine with no sockets, threads or clock.
//!
//! Its driver repeats these steps until the batches have ended and [`Run::is_idle`]:
//!
//! 1. [`Run::add`] batches while [`Run::has_room`].
//! 2. Send each request that [`Run::next_step`] gives.
//! 3. Take the finished batches from [`Run::next_answer`].
//! 4. Wait for a batch, for the moment that the last step named, or for an outcome to [`Run::note`].
//!
//! Moments count from any fixed start.
//!
//! # Invariants
//!
//! Every spectrum comes out once, in the order in which it went in, and with its decoy. Its hits are
//! the exact top k over the coverage of the answer that it comes out with.

mod batch;
mod missing_labs;
mod pace;
mod reading;
mod request;
mod union;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use api::{SearchAnswer, SearchRequest};

pub use self::batch::{AnsweredBatch, Batch, Decoys};
use self::missing_labs::MissingLabs;
use self::pace::{Pace, Strain};
pub use self::reading::Batches;
pub use self::request::{Body, Request};
pub use self::union::merge_hits;
use self::union::{supplements, unite};
use crate::Error;
use crate::retries::{AttemptError, Nodes, Tries};

/// Batches in memory at once: in flight, waiting for a lab, or answered ahead of an earlier one.
const MAX_OPEN_BATCHES: usize = 128;
/// Before a batch asks for a missing lab again.
const PAUSE: Duration = Duration::from_millis(250);
/// While labs stay missing, one batch asks this often on behalf of all that wait.
const SCOUTING: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct RunPlan {
    /// A request without spectra, whose options every batch gets.
    pub options: SearchRequest,
    /// The most batches in flight at once. The run finds out how many of those are of use.
    pub parallel: usize,
    /// Whether to wait for labs that are down too, and not only for those that are busy. A lab that
    /// declines, or is suspended or outdated, ends that.
    pub requires_complete: bool,
    /// The longest wait for a missing lab. For a busy one it counts from the last batch that it served.
    pub time_limit: Duration,
}

impl RunPlan {
    pub const MOST_IN_FLIGHT: usize = 64;
    pub const TIME_LIMIT: Duration = Duration::from_secs(60);

    pub fn new(options: SearchRequest) -> RunPlan {
        let (parallel, time_limit) = (Self::MOST_IN_FLIGHT, Self::TIME_LIMIT);
        RunPlan { options, parallel, requires_complete: false, time_limit }
    }
}

pub enum Step {
    /// Send it, and give its outcome to [`Run::note`] with this ticket.
    Send(u64, Box<Request>),
    /// Nothing is to be sent before this moment, unless a batch or an outcome comes.
    Wait(Option<Duration>),
}

pub struct Run {
    options: SearchRequest,
    gateways: Nodes,
    pace: Pace,
    missing_labs: MissingLabs,
    /// In the order of their spectra.
    open: VecDeque<OpenBatch>,
    tickets: u64,
    next_send: Duration,
    next_scout: Duration,
}

#[derive(Default)]
struct OpenBatch {
    batch: Arc<Batch>,
    /// All its answers so far, united.
    answer: Option<SearchAnswer>,
    first_answered: Duration,
    flight: Option<Flight>,
    /// Those of the request that is in flight, or that has failed and is to be sent again.
    tries: Option<Tries>,
    not_before: Duration,
    /// The members have changed, so it is no use to ask only the missing labs.
    must_ask_all: bool,
    is_finished: bool,
}

struct Flight {
    ticket: u64,
    sent: Duration,
    /// How many requests were in flight then, with this one.
    in_flight: usize,
    asks_all: bool,
}

impl Run {
    pub fn new(plan: &RunPlan, gateways: Nodes) -> Run {
        Run {
            options: plan.options.clone(),
            gateways,
            pace: Pace::new(plan.parallel, plan.options.deadline()),
            missing_labs: MissingLabs::new(plan),
            open: VecDeque::new(),
            tickets: 0,
            next_send: Duration::ZERO,
            next_scout: Duration::ZERO,
        }
    }

    /// With what the run has learnt about them.
    pub fn gateways(&self) -> &Nodes {
        &self.gateways
    }

    pub fn has_room(&self) -> bool {
        self.open.len() < MAX_OPEN_BATCHES
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, batch: Batch) {
        self.open.push_back(OpenBatch { batch: Arc::new(batch), ..OpenBatch::default() });
    }

    /// The oldest batch, if it is finished. It may be a part of one that was added.
    pub fn next_answer(&mut self) -> Option<AnsweredBatch> {
        let OpenBatch { batch, answer, .. } = self.open.pop_front_if(|open| open.is_finished)?;
        let answer = answer.expect("a finished batch has an answer");
        Some(AnsweredBatch { batch: Arc::unwrap_or_clone(batch), answer })
    }

    /// Older batches go first. One that has failed keeps its place in the window while it pauses.
    /// One that waits for a lab does not, so all batches sit out a stall together.
    pub fn next_step(&mut self, now: Duration) -> Step {
        let in_flight = self.open.iter().filter(|open| open.flight.is_some()).count();
        let (mut taken, mut wake) = (in_flight, None);
        for (place, open) in self.open.iter().enumerate() {
            if taken >= self.pace.window() {
                break;
            }
            if open.flight.is_some() || open.is_finished {
                continue;
            }
            let scouts = open.answer.as_ref().is_some_and(|SearchAnswer { coverage, .. }| {
                !self.missing_labs.awaits_busy_lab(coverage)
                    && !self.missing_labs.is_any_back(coverage)
            });
            let turn = if scouts { self.next_send.max(self.next_scout) } else { self.next_send };
            let due = open.not_before.max(turn);
            if due <= now {
                if scouts {
                    self.next_scout = now + SCOUTING;
                }
                return self.send(place, in_flight + 1, now);
            }
            wake = Some(due.min(wake.unwrap_or(due)));
            taken += usize::from(open.tries.is_some());
        }
        Step::Wait(wake)
    }

    fn send(&mut self, place: usize, in_flight: usize, now: Duration) -> Step {
        if let Some(rest) = self.open[place].cut_down_to(self.pace.size()) {
            self.open.insert(place + 1, rest);
        }
        let open = &mut self.open[place];
        let mut options = self.options.clone();
        let earlier = (open.answer.as_ref().map(|answer| &answer.coverage))
            .filter(|coverage| !coverage.stale_members && !open.must_ask_all);
        if let Some(coverage) = earlier {
            let labs = coverage.wanted_but_missing().map(|(lab, _)| lab.clone()).collect();
            (options.labs, options.exclude_labs) = (Some(labs), None);
        }
        (self.tickets, self.next_send) = (self.tickets + 1, now + self.pace.gap());
        let ticket = self.tickets;
        open.flight = Some(Flight { ticket, sent: now, in_flight, asks_all: earlier.is_none() });
        let tries = open.tries.get_or_insert_with(|| self.gateways.begin());
        let (attempt, batch) = (self.gateways.attempt(tries), open.batch.clone());
        Step::Send(ticket, Box::new(Request { attempt, batch, options }))
    }

    /// Takes in how a request ended, `took` after it was sent. Returns why its batch will be sent
    /// again, if it will. An error ends the run.
    pub fn note(
        &mut self,
        ticket: u64,
        outcome: Result<SearchAnswer, AttemptError>,
        took: Duration,
        now: Duration,
    ) -> Result<Option<String>, Error> {
        let land = |(place, open): (usize, &mut OpenBatch)| {
            let flight = open.flight.take_if(|flight| flight.ticket == ticket)?;
            Some((place, flight, open.tries.take()?))
        };
        let (place, flight, tries) =
            self.open.iter_mut().enumerate().find_map(land).expect("a ticket is noted once");
        let has_asked_before = self.open[place].answer.is_some();
        let failure = match outcome {
            Ok(answer) => {
                self.gateways.note_success(&tries, now);
                self.note_answer(place, &flight, answer, took, now);
                None
            }
            Err(failure) => {
                if let Some(strain) = self.strain_of(&failure, took) {
                    let spectra = self.open[place].batch.spectra.len();
                    self.pace.note_strain(strain, spectra, flight.sent, now);
                }
                self.note_failure(place, &flight, tries, failure, now)?
            }
        };

        let open = &self.open[place];
        if let Some(SearchAnswer { coverage, .. }) = &open.answer
            && has_asked_before
            && self.missing_labs.give_up_overdue(coverage, open.first_answered, now)
                == Some(Strain::OutOfTime)
        {
            self.pace.restore_size();
        }
        let awaited = |open: &OpenBatch| {
            let (lab, _) = self.missing_labs.awaited(&open.answer.as_ref()?.coverage).next()?;
            Some(format!("waiting for {lab}"))
        };
        for open in self.open.iter_mut().filter(|it| it.flight.is_none() && !it.is_finished) {
            open.is_finished = open.answer.is_some() && awaited(open).is_none();
        }
        Ok(failure.or_else(|| awaited(&self.open[place])))
    }

    fn note_answer(
        &mut self,
        place: usize,
        flight: &Flight,
        answer: SearchAnswer,
        took: Duration,
        now: Duration,
    ) {
        let open = &mut self.open[place];
        match self.missing_labs.note(&answer.coverage, now) {
            Some(strain) => {
                self.pace.note_strain(strain, open.batch.spectra.len(), flight.sent, now);
            }
            None if flight.asks_all => self.pace.note_wait(took, flight.in_flight),
            None => self.pace.note_supplement(took),
        }
        (open.not_before, open.must_ask_all) = (now + PAUSE, false);
        open.answer = Some(match open.answer.take() {
            None => {
                open.first_answered = now;
                answer
            }
            Some(earlier)
                if flight.asks_all || supplements(&earlier.coverage, &answer.coverage) =>
            {
                unite(earlier, answer, &self.options)
            }
            Some(earlier) => {
                (open.not_before, open.must_ask_all) = (now, true);
                earlier
            }
        });
    }

    fn note_failure(
        &mut self,
        place: usize,
        flight: &Flight,
        mut tries: Tries,
        failure: AttemptError,
        now: Duration,
    ) -> Result<Option<String>, Error> {
        let open = &mut self.open[place];
        let (spectra, queries) = (open.batch.spectra.len(), open.batch.queries().count());
        match self.gateways.note_failure(&mut tries, failure, now) {
            Ok((pause, why)) => {
                (open.tries, open.not_before) = (Some(tries), now + pause);
                return Ok(Some(why));
            }
            Err(Error::Rejected(problem))
                if spectra > 1
                    && let Some(fitting) = problem.smaller_batch(queries) =>
            {
                self.pace.limit_size((fitting * spectra).div_ceil(queries).min(spectra - 1));
            }
            Err(error) if open.answer.is_none() => return Err(error),
            // One of the labs that it named may have left.
            Err(Error::Rejected(_)) if !flight.asks_all => open.must_ask_all = true,
            // This loses nothing: the answer in hand says that it is partial.
            Err(_) => open.is_finished = true,
        }
        Ok(None)
    }

    fn strain_of(&self, failure: &AttemptError, took: Duration) -> Option<Strain> {
        match failure {
            AttemptError::Refused(_) if took < self.options.deadline() * 3 / 4 => {
                Some(Strain::Full)
            }
            AttemptError::Refused(_)
            | AttemptError::TimedOut
            | AttemptError::Late
            | AttemptError::CutShort => Some(Strain::OutOfTime),
            _ => None,
        }
    }
}

impl OpenBatch {
    /// Keeps the first of the fewest equal parts that are within `size`, and returns the rest.
    fn cut_down_to(&mut self, size: usize) -> Option<OpenBatch> {
        let spectra = self.batch.spectra.len();
        if spectra <= size {
            return None;
        }
        let batch = Arc::make_mut(&mut self.batch);
        let rest = batch.split_off(spectra.div_ceil(spectra.div_ceil(size)));
        let answer = self.answer.as_mut().map(|answer| batch.split_answer(&rest, answer));
        Some(OpenBatch { batch: Arc::new(rest), answer, flight: None, tries: None, ..*self })
    }
}
