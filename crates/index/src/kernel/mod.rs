//! The search kernel for compact segments. `docs/design/kernel.md` explains it and gives its
//! figures.
//!
//! A *probe* is a query with its threshold. It passes through these files, in this order:
//!
//! 1. [`locate`] finds the blocks that its window covers, and [`lookups`] the bins that it reaches.
//! 2. [`plan`] reads each block's directory, and lists the lines of postings to visit.
//! 3. [`bounds`] walks those lines, and bounds every group.
//! 4. [`shortlist`] chooses the groups that pass, and [`lanes`] bounds each of their spectra.
//! 5. [`rank`] has the spectra that still pass scored by [`exact`], the highest bound first.
//!
//! Each step waits for memory that the one before has named. So several probes are in [`flight`] at
//! once and take turns, and every step asks for a few lines of the [`backlog`] as it works.
//!
//! The steps are inlined by force into [`Vectors::enable`], which compiles them for each processor.

mod backlog;
mod bounds;
mod exact;
mod flight;
mod lanes;
mod locate;
mod lookups;
mod pairs;
mod plan;
mod rank;
mod shortlist;
mod stretch;
mod vectors;

use std::collections::VecDeque;

use spectra::SearchOptions;

use backlog::Backlog;
use flight::{Buffers, Flight, Scratch};
use locate::Locator;
use vectors::{Cpu, Vectors};

use crate::pace::Pace;
use crate::ranking::Ranking;
use crate::{Probe, Scope, Simd, Snapshot, Stopped};

/// With more, the lines that they have asked for crowd each other out of the cache.
const MAX_FLIGHTS: usize = 5;
/// The steps that a probe usually takes. New probes start this many turns apart, so that long and
/// short steps are mixed.
const USUAL_STEPS: usize = 4;

/// What the probes of one search share.
struct Search<'a, 'call, 'pace> {
    snapshot: &'a Snapshot,
    scope: Scope<'call>,
    options: &'call SearchOptions,
    pace: &'call mut Pace<'pace>,
    backlog: &'call mut Backlog,
    scratch: &'call mut Scratch,
}

pub(crate) struct Kernel {
    cpu: Cpu,
    buffers: Vec<Buffers>,
    backlog: Backlog,
    /// Made at the first search, which a thin lab never has.
    scratch: Option<Scratch>,
}

impl Kernel {
    pub fn up_to(limit: Simd) -> Kernel {
        let (buffers, backlog, scratch) = Default::default();
        Kernel { cpu: Cpu::up_to(limit), buffers, backlog, scratch }
    }

    /// Hands a probe's place and hits to `finish`, which must empty the list. A probe without
    /// candidates may be left out.
    pub fn search<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probes: &[Probe<'_>],
        pace: &mut Pace<'_>,
        finish: &mut dyn FnMut(usize, &mut Ranking<'a>),
    ) -> Result<(), Stopped> {
        let Kernel { cpu, buffers, backlog, scratch } = self;
        let seats = probes.len().min(MAX_FLIGHTS);
        buffers.resize_with(buffers.len().max(seats), Buffers::default);
        let scratch = scratch.get_or_insert_default();
        let search = &mut Search { snapshot, scope, options, pace, backlog, scratch };
        let flights = &mut buffers[..seats].iter_mut().map(Flight::new).collect::<Vec<_>>();
        match *cpu {
            Cpu::Portable(vectors) => take_turns(vectors, search, flights, probes, finish),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx2(vectors) => take_turns(vectors, search, flights, probes, finish),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx512(vectors) => take_turns(vectors, search, flights, probes, finish),
        }
    }
}

/// Flights take their turns in the order in which they asked for memory.
fn take_turns<'a>(
    vectors: impl Vectors,
    search: &mut Search<'a, '_, '_>,
    flights: &mut [Flight<'a, '_>],
    probes: &[Probe<'_>],
    finish: &mut dyn FnMut(usize, &mut Ranking<'a>),
) -> Result<(), Stopped> {
    let mut flying = VecDeque::with_capacity(flights.len());
    let mut idle: Vec<_> = flights.iter_mut().collect();
    let mut waiting = probes.iter().enumerate();
    let (mut locator, mut turns_to_next_start) = (Locator::default(), 0);
    loop {
        let may_start = waiting.len() > 0 && (turns_to_next_start == 0 || flying.is_empty());
        if let Some(flight) = idle.pop_if(|_| may_start)
            && let Some((place, probe)) = waiting.next()
        {
            search.pace.spend(1)?;
            let covers = locator.covers_of(search.snapshot, search.options, probes, place);
            if !flight.start(vectors, search, probe, covers) {
                idle.push(flight);
                continue;
            }
            turns_to_next_start = flying.len().min(USUAL_STEPS - 1);
            flying.push_back((place, flight, search.backlog.mark()));
        } else if let Some((place, flight, mark)) = flying.pop_front() {
            turns_to_next_start = turns_to_next_start.saturating_sub(1);
            search.backlog.ask_through(mark);
            if flight.step(vectors, search)? {
                flying.push_back((place, flight, search.backlog.mark()));
            } else {
                finish(place, flight.hits());
                idle.push(flight);
            }
        } else {
            return Ok(());
        }
    }
}
