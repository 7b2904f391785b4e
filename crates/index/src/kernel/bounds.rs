//! A bound for every group of a leg: the sum over the postings that the query reaches.
//!
//! The walk keeps the postings that match, and one long loop then adds them up. They are kept
//! further, since they lead to the columns of the groups that pass.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::Vectors;
use super::backlog::Backlog;
use super::lookups::{Lookups, MAX_LOOKUPS, VECTOR};
use super::plan::{Plan, Visit};
use super::stretch::Stretch;
use super::vectors::Filter;
use crate::compact::cells::SLAB_BINS;
use crate::compact::posting::Line;
use crate::compact::{GROUPS, Head};
use crate::prefetch;

/// Bounds count in this many millionths, so that they fit 16 bits.
pub(super) const BOUND_UNIT: u32 = 16;
/// Covers what 32-bit arithmetic can lose.
pub(super) const SAFETY_FACTOR: f32 = 1.0001;
/// A match names its visit in one byte.
const RUN_VISITS: usize = 256;
/// The visits between drawing a line into the first-level cache and reading it.
const LOOKAHEAD: usize = 12;

/// A posting that a query peak may reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Match {
    /// The product of the weights, raised to the next multiple of 16, plus the posting's slot.
    pub product: u16,
    pub group: u8,
    /// Counted from the start of its [`Run`].
    pub visit: u8,
}

impl Match {
    #[inline(always)]
    pub fn slot(self) -> usize {
        usize::from(self.product) % Line::SLOTS
    }
}

/// The matches of some visits in a row, all to one block.
pub(super) struct Run {
    pub stretch: usize,
    pub first_visit: usize,
    pub matches: Range<usize>,
}

#[derive(Default)]
pub(super) struct Matches {
    /// It only grows, and has a vector's room after every run.
    pub all: Vec<Match>,
    pub runs: Vec<Run>,
}

/// Sets each stretch's bounds.
#[inline(always)]
pub(super) fn find(
    vectors: impl Vectors,
    leg: &mut [Stretch<'_>],
    lookups: &Lookups,
    plan: &Plan,
    matches: &mut Matches,
    backlog: &mut Backlog,
) {
    matches.runs.clear();
    let (mut end, mut filters) = (0, Filters::zeroed());
    for (place, stretch) in leg.iter_mut().enumerate() {
        let Some(span) = stretch.span() else { continue };
        vectors.enable(
            #[inline(always)]
            || filters.set(lookups, span),
        );
        let mut sums = [0; GROUPS];
        for first_visit in stretch.visits.clone().step_by(RUN_VISITS) {
            let visits =
                &plan.visits[first_visit..stretch.visits.end.min(first_visit + RUN_VISITS)];
            let room = end + (visits.len() + 1) * Line::SLOTS;
            matches.all.resize(room.max(matches.all.len()), Match::default());
            let (lines, out) = (stretch.block.lines(), &mut matches.all[end..]);
            let found = vectors.enable(
                #[inline(always)]
                || walk(vectors, lines, visits, (&filters, lookups), out, backlog),
            );
            add_up(out, found, &mut sums, backlog);
            matches.runs.push(Run { stretch: place, first_visit, matches: end..end + found });
            end += found;
        }
        vectors.enable(
            #[inline(always)]
            || scale(&sums, lookups.squared_norm, stretch),
        );
    }
}

/// For each lookup, the bins and groups that it wants in one block: see [`Filter`].
#[derive(Clone, Copy, Zeroable)]
struct Filters {
    lowest: [u32; MAX_LOOKUPS],
    widths: [u32; MAX_LOOKUPS],
}

impl Filters {
    #[inline(always)]
    fn set(&mut self, lookups: &Lookups, (first_group, last_group): (u32, u32)) {
        for vector in 0..lookups.count.div_ceil(VECTOR).min(MAX_LOOKUPS / VECTOR) {
            for lookup in vector * VECTOR..(vector + 1) * VECTOR {
                let (first, last) = (lookups.first_bins[lookup], lookups.last_bins[lookup]);
                self.lowest[lookup] = (first % SLAB_BINS) << 24 | first_group << 16;
                self.widths[lookup] =
                    (last - first) << 24 | (last_group - first_group) << 16 | 0xffff;
            }
        }
    }
}

/// Writes the matches of `visits` to the front of `out`, and returns how many they are.
#[inline(always)]
fn walk(
    vectors: impl Vectors,
    lines: &[Line],
    visits: &[Visit],
    (filters, lookups): (&Filters, &Lookups),
    out: &mut [Match],
    backlog: &mut Backlog,
) -> usize {
    let draw_near =
        |visit: &Visit| prefetch::near(lines.as_ptr().addr() + visit.line() * size_of::<Line>());
    visits.iter().take(LOOKAHEAD).for_each(draw_near);
    let mut found = 0;
    backlog.ask_during(
        visits,
        #[inline(always)]
        |nth, visit| {
            visits.get(nth + LOOKAHEAD).map(draw_near);
            let lookup = usize::from(visit.lookup());
            let filter = Filter {
                postings: visit.postings(),
                lowest: filters.lowest[lookup],
                widths: filters.widths[lookup],
                weight: lookups.weights[lookup],
            };
            let room = out[found..].first_chunk_mut().expect("each visit has room for a line");
            found += vectors.match_line(&lines[visit.line()], filter, nth as u8, room);
        },
    );
    found
}

#[inline(never)]
fn add_up(matches: &mut [Match], count: usize, sums: &mut [u32; GROUPS], backlog: &mut Backlog) {
    const AT_ONCE: usize = 8;
    matches[count..][..AT_ONCE].fill(Match::default());
    backlog.ask_during(&matches.as_chunks::<AT_ONCE>().0[..count.div_ceil(AT_ONCE)], |_, some| {
        for one in some {
            let sum = &mut sums[usize::from(one.group)];
            *sum = sum.wrapping_add(one.product.into());
        }
    });
}

/// A sum cannot overflow: a group has 800 postings at most, and each meets 50 query peaks at most.
#[inline(always)]
fn scale(sums: &[u32; GROUPS], squared_norm: u32, stretch: &mut Stretch<'_>) {
    // Adding this leaves a float's nearest whole number in its low bits.
    const ROUNDER: f32 = (1 << 23) as f32;
    let length = (squared_norm.max(1) as f32).sqrt();
    let factor = SAFETY_FACTOR * 1e6 / BOUND_UNIT as f32 / Head::UNIT_SCALE / length;
    let scales = &stretch.block.head().scales;
    for ((bound, &sum), &scale) in stretch.bounds.iter_mut().zip(sums).zip(scales) {
        let sum = sum.min(i32::MAX as u32) as i32 as f32;
        let rounded = (sum * f32::from(scale) * factor + ROUNDER).to_bits() - ROUNDER.to_bits();
        *bound = rounded.min(u16::MAX.into()) as u16;
    }
}
