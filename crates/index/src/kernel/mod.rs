//! The search kernel for large segments. `docs/kernel.md` explains it and gives its figures.
//!
//! A query's window covers a few blocks. Each block's fragment index gives a tight bound for every
//! spectrum; the best of each peptide are then scored in full, best bound first, until no bound
//! reaches the k-th score. That is a chain of some ten trips to memory, each longer than scoring
//! five spectra, so several probes are in flight at once and take turns: a step asks for what the
//! next step will read, and yields.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod bounds;
mod cpu;
mod flight;
mod lookups;
mod plan;
mod portable;
pub(crate) mod prefetch;
mod shortlist;
mod stretch;

use std::collections::VecDeque;

use spectra::{Hit, SearchOptions};

pub(crate) use cpu::Cpu;
use flight::Flight;
use prefetch::Backlog;

use crate::matcher::Matcher;
use crate::searcher::Pace;
use crate::{Probe, Scope, Snapshot, Stopped};

/// Enough that a new probe can start at every turn.
const MAX_FLIGHTS: usize = 16;

/// What the probes of one search share.
#[derive(Clone, Copy)]
struct Search<'a> {
    snapshot: &'a Snapshot,
    scope: Scope<'a>,
    options: &'a SearchOptions,
    cpu: Cpu,
}

pub(crate) struct Kernel {
    cpu: Cpu,
    new_matcher: fn() -> Matcher,
    /// Youngest first, each with its probe's place.
    flying: VecDeque<(usize, Box<Flight>)>,
    #[allow(clippy::vec_box, reason = "a flight is large, and moves between the two lists")]
    idle: Vec<Box<Flight>>,
    backlog: Option<Backlog>,
}

impl Default for Kernel {
    fn default() -> Kernel {
        Kernel::new(Cpu::detect(), Matcher::default)
    }
}

impl Kernel {
    pub fn portable() -> Kernel {
        Kernel::new(Cpu::PORTABLE, Matcher::portable)
    }

    fn new(cpu: Cpu, new_matcher: fn() -> Matcher) -> Kernel {
        Kernel { cpu, new_matcher, flying: VecDeque::new(), idle: Vec::new(), backlog: None }
    }

    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probes: &[Probe<'_>],
        pace: &mut Pace<'_>,
        emit: &mut dyn FnMut(usize, Hit),
    ) -> Result<(), Stopped> {
        let search = Search { snapshot, scope, options, cpu: self.cpu };
        let backlog = self.backlog.get_or_insert_default();
        // A search that was stopped left its flights behind.
        self.idle.extend(self.flying.drain(..).map(|(_, flight)| flight));
        let mut waiting = probes.iter().enumerate();
        loop {
            if self.flying.len() < MAX_FLIGHTS
                && let Some((place, probe)) = waiting.next()
            {
                pace.spend(1)?;
                let new_flight = || Box::new(Flight::new((self.new_matcher)()));
                let mut flight = self.idle.pop().unwrap_or_else(new_flight);
                flight.start(&search, probe, backlog);
                self.flying.push_front((place, flight));
            }
            if self.flying.is_empty() {
                return Ok(());
            }

            // The short steps come first, so that what they ask for arrives during the long one.
            let (mut turn, mut due_to_bound) = (0, 0u32);
            while let Some((place, flight)) = self.flying.get_mut(turn) {
                if flight.is_due_to_bound() {
                    due_to_bound |= 1 << turn;
                } else if !flight.step(&search, backlog, pace)? {
                    flight.hits().for_each(|hit| emit(*place, hit));
                    self.idle.extend(self.flying.remove(turn).map(|(_, flight)| flight));
                    continue;
                }
                turn += 1;
            }
            backlog.ask_for_scattered();
            for turn in bounds::ones(due_to_bound.into()) {
                self.flying[turn].1.step(&search, backlog, pace)?;
            }
            backlog.ask_for_all();
        }
    }
}
