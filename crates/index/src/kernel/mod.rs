//! The search kernel for large segments. `docs/kernel.md` explains it and gives its figures.
//!
//! A query's window covers a few blocks. Each block's fragment index gives a tight bound for every
//! spectrum; the best of each peptide are then scored in full, best bound first, until no bound
//! reaches the k-th score. That is a chain of some ten trips to memory, each longer than scoring
//! five spectra, so several probes are in flight at once and take turns: a step asks for what the
//! next step will read, and yields.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod bounds;
mod cpu;
mod flight;
mod lookups;
mod plan;
mod portable;
mod shortlist;
mod stretch;
mod walk;

use spectra::{HitRef, SearchOptions};

use cpu::Cpu;
use flight::Flight;

use crate::matcher::Matcher;
use crate::pace::Pace;
use crate::prefetch::Backlog;
use crate::ranking::Ranking;
use crate::{Probe, Scope, Simd, Snapshot, Stopped};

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
    limit: Simd,
    flights: Vec<Flight>,
    backlog: Backlog,
}

/// A flight, with what it needs only during one search.
struct Seat<'a> {
    flight: &'a mut Flight,
    /// Its probe's place in the frame.
    place: usize,
    best: Ranking<'a>,
}

impl Kernel {
    pub fn up_to(limit: Simd) -> Kernel {
        Kernel { limit, cpu: Cpu::up_to(limit), flights: Vec::new(), backlog: Backlog::default() }
    }

    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probes: &[Probe<'_>],
        pace: &mut Pace<'_>,
        emit: &mut dyn FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let Kernel { limit, cpu, flights, backlog } = self;
        let search = Search { snapshot, scope, options, cpu: *cpu };
        let seats = probes.len().min(MAX_FLIGHTS);
        flights.resize_with(flights.len().max(seats), || Flight::new(Matcher::up_to(*limit)));
        let seat = |flight| Seat { flight, place: 0, best: Ranking::default() };
        let mut idle: Vec<_> = flights[..seats].iter_mut().map(seat).collect();
        // Youngest first, which is the order in which their memory is needed.
        let mut flying: Vec<Seat<'_>> = Vec::with_capacity(seats);
        let mut waiting = probes.iter().enumerate();
        while !flying.is_empty() || waiting.len() > 0 {
            if let Some(mut seat) = idle.pop_if(|_| waiting.len() > 0)
                && let Some((place, probe)) = waiting.next()
            {
                pace.spend(1)?;
                seat.place = place;
                seat.flight.start(&search, probe, backlog);
                flying.insert(0, seat);
            }

            // The short steps come first, so that what they ask for arrives during the long one.
            let (mut turn, mut due_to_bound) = (0, 0);
            while let Some(Seat { flight, place, best }) = flying.get_mut(turn) {
                if flight.is_due_to_bound() {
                    due_to_bound |= 1 << turn;
                } else if !flight.step(&search, best, backlog, pace)? {
                    best.drain().for_each(|hit| emit(*place, hit));
                    idle.push(flying.remove(turn));
                    continue;
                }
                turn += 1;
            }
            backlog.ask_for_scattered();
            for turn in bounds::ones(due_to_bound) {
                let Seat { flight, best, .. } = &mut flying[turn];
                flight.step(&search, best, backlog, pace)?;
            }
            backlog.ask_for_scattered();
            backlog.end_turn();
        }
        Ok(())
    }
}
