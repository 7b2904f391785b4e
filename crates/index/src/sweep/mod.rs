//! The kernel for thin labs: every candidate's row is read, and read quickly.
//!
//! With a few dozen candidates a query, no index can skip enough to pay for its own cache misses.
//! What matters is never to wait for memory, so a frame's probes pass through a pipeline, and each
//! stage asks for what the next will read:
//!
//! 1. [`spans`] finds the candidates of a few hundred probes at once.
//! 2. *Sift*: each row gets a ceiling, and those that reach the threshold become contenders.
//! 3. The contenders' labels say where their peptides are.
//! 4. *Settle*: contenders are scored, highest ceiling first, until none is left that could enter.

mod key_table;
mod spans;

use std::cmp::Reverse;

use spectra::{HitRef, SearchOptions};

pub(crate) use key_table::KeyTable;
use spans::{Locator, ReadAhead, Span};

use crate::kernel::prefetch;
use crate::matcher::{Matcher, SIFT_ROWS, Sifted, bits};
use crate::ranking::Ranking;
use crate::searcher::Pace;
use crate::segment::{Record, Segment};
use crate::{Probe, Scope, Snapshot, Stopped};

const PROBES_AT_ONCE: usize = 256;
/// Probes between a request to memory and the stage that needs the reply.
const LAG: usize = 3;
const IN_FLIGHT: usize = (2 * LAG + 1).next_power_of_two();
/// A wide window settles its contenders whenever it has this many, which also raises its threshold.
const MAX_CONTENDERS: usize = 256;

pub(crate) struct Sweep {
    locator: Locator,
    matchers: Box<[Matcher; IN_FLIGHT]>,
}

/// What is the same for all probes of a call.
#[derive(Clone, Copy)]
struct Job<'a> {
    scope: Scope<'a>,
    options: &'a SearchOptions,
}

/// One probe on its way through the pipeline.
struct Flight<'a> {
    place: usize,
    threshold: u32,
    matcher: &'a mut Matcher,
    best: Ranking<'a>,
    contenders: Vec<Contender<'a>>,
}

#[derive(Clone, Copy)]
struct Contender<'a> {
    ceiling: u32,
    segment: &'a Segment,
    record: Record<'a>,
}

impl Sweep {
    pub fn new(new_matcher: fn() -> Matcher) -> Sweep {
        let matchers = Box::new(std::array::from_fn(|_| new_matcher()));
        Sweep { locator: Locator::default(), matchers }
    }

    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probes: &[Probe<'_>],
        pace: &mut Pace<'_>,
        mut emit: impl FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let job = Job { scope, options };
        let mut flights = self.matchers.each_mut().map(|matcher| Flight {
            place: 0,
            threshold: 0,
            matcher,
            best: Ranking::default(),
            contenders: Vec::new(),
        });
        // Counts the probes that have contenders; the others never take a flight.
        let mut launched = 0;
        let mut spans = Vec::new();
        for first in (0..probes.len()).step_by(PROBES_AT_ONCE) {
            pace.spend(PROBES_AT_ONCE as u32)?;
            let places = first..probes.len().min(first + PROBES_AT_ONCE);
            self.locator.locate(snapshot, options, probes, places, &mut spans);
            let mut ahead = ReadAhead::new(&spans);
            for spans in spans.chunk_by(|a, b| a.probe == b.probe) {
                let flight = &mut flights[launched % IN_FLIGHT];
                flight.sift(job, &probes[spans[0].probe], spans, &mut ahead, pace)?;
                if flight.contenders.is_empty() && flight.best.len() == 0 {
                    continue;
                }
                flights[(launched + IN_FLIGHT - LAG) % IN_FLIGHT].ask_for_peptides(job);
                flights[(launched + IN_FLIGHT - 2 * LAG) % IN_FLIGHT]
                    .finish(job, pace, &mut emit)?;
                launched += 1;
            }
        }
        flights.iter().for_each(|flight| flight.ask_for_peptides(job));
        flights.iter_mut().try_for_each(|flight| flight.finish(job, pace, &mut emit))
    }
}

impl<'a> Flight<'a> {
    fn sift(
        &mut self,
        job: Job<'_>,
        probe: &Probe<'_>,
        spans: &[Span<'a>],
        ahead: &mut ReadAhead<'_>,
        pace: &mut Pace<'_>,
    ) -> Result<(), Stopped> {
        self.place = spans[0].probe;
        self.threshold = probe.threshold.max(job.options.floor);
        self.matcher.load(probe.query, job.options.fragment);
        for span in spans {
            let mut left = span.places.clone();
            while !left.is_empty() {
                let (block, rows) = span.take(&mut left, SIFT_ROWS);
                pace.spend(1)?;
                ahead.top_up();
                let Sifted { ceilings, passed } =
                    self.matcher
                        .sift(&block.rows()[rows.clone()], self.threshold, || ahead.advance());
                for nth in bits(passed.into()) {
                    let (ceiling, record) = (ceilings[nth], block.record(rows.start + nth));
                    self.contenders.push(Contender { ceiling, segment: span.segment, record });
                }
                if self.contenders.len() >= MAX_CONTENDERS {
                    self.ask_for_labels(job);
                    self.ask_for_peptides(job);
                    self.settle(job, pace)?;
                }
            }
        }
        self.ask_for_labels(job);
        Ok(())
    }

    /// Those that will probably be scored. Replicates of one peptide make them more than k.
    fn favourites(&self, job: Job<'_>) -> &[Contender<'a>] {
        &self.contenders[..self.contenders.len().min(3 * usize::from(job.options.k))]
    }

    fn ask_for_labels(&mut self, job: Job<'_>) {
        self.contenders.sort_unstable_by_key(|contender| Reverse(contender.ceiling));
        self.favourites(job).iter().for_each(|contender| prefetch::whole(contender.record.label));
    }

    fn ask_for_peptides(&self, job: Job<'_>) {
        for Contender { record, .. } in self.favourites(job) {
            let annotation = &record.annotations[record.label.annotation as usize..];
            prefetch::whole(&annotation[..annotation.len().min(24)]);
        }
    }

    fn settle(&mut self, job: Job<'_>, pace: &mut Pace<'_>) -> Result<(), Stopped> {
        for &Contender { ceiling, segment, record } in &self.contenders {
            if ceiling < self.threshold {
                break;
            }
            pace.spend(1)?;
            let found = self.matcher.score(record.row);
            if found.millionths < self.threshold {
                continue;
            }
            let deposit = segment.deposit_of(record);
            if job.scope.holds(deposit) {
                let kth_score = self.best.offer(record.hit(deposit, found), job.options);
                self.threshold = self.threshold.max(kth_score);
            }
        }
        self.contenders.clear();
        Ok(())
    }

    /// Does nothing to a flight that holds no probe.
    fn finish(
        &mut self,
        job: Job<'_>,
        pace: &mut Pace<'_>,
        emit: &mut impl FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        self.settle(job, pace)?;
        self.best.drain().for_each(|hit| emit(self.place, hit));
        Ok(())
    }
}
