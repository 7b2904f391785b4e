//! A bound for each spectrum of a round's groups: the sum of all its pairs, over its own length.

use bytemuck::Zeroable;

use super::pairs::{Tag, room_for};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::{SLOTS, SheetRange};
use super::shortlist::Shortlist;
use super::vectors::{PLACES, Vector, Vectors, Words};
use crate::prefetch::LINE;
use crate::sheet::column::PeakColumn;
use crate::sheet::posting::Posting;
use crate::sheet::{GroupHeader, LANES, LabelFront, TILE, WHOLE_SHARE, ones};

/// Of a peptide's many groups only the best are scored. So of the candidates after this many, only
/// a peptide's first group is asked for.
const LIKELY_SCORED: usize = 4;

/// A lane's bound, and in the lowest four bits its number. A lane outside the window has 0.
#[derive(Clone, Copy, Default)]
pub(super) struct LaneBound(pub u32);

impl LaneBound {
    const LANE_BITS: u32 = LANES.ilog2();

    #[inline(always)]
    pub fn lane(self) -> usize {
        self.0 as usize % LANES
    }

    #[inline(always)]
    pub fn reaches(self, least: u32) -> bool {
        self.0 >> LaneBound::LANE_BITS >= least
    }
}

/// A group of which some lane may be a hit: `its highest bound | its number | a place in bounds`.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidate(u64);

impl Candidate {
    #[inline(always)]
    pub fn highest(self) -> LaneBound {
        LaneBound((self.0 >> 32) as u32)
    }

    #[inline(always)]
    pub fn group(self) -> usize {
        usize::from((self.0 >> 16) as u16)
    }
}

/// Both lists only grow.
#[derive(Default)]
pub(super) struct Candidates {
    all: Vec<Candidate>,
    bounds: Vec<Words>,
    count: usize,
}

/// For each slot and lane, the products of the columns' weights, and those of the singles' shares.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct LaneSums([[Words; 2]; SLOTS]);

impl LaneSums {
    #[inline(always)]
    pub fn add_up(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        shortlist: &Shortlist,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const AT_ONCE: usize = 16;
        for &group in shortlist.groups() {
            self.0[group as usize % SLOTS] = [[0; LANES]; 2];
        }
        let (columns, sheet) = (&shortlist.columns, range.sheet);
        let pairs = columns.postings().chunks(AT_ONCE).zip(columns.tags().chunks(AT_ONCE));
        for ((postings, tags), starts) in pairs.zip(shortlist.column_starts().chunks(AT_ONCE)) {
            prefetch_queue.ask::<8>();
            for ((&posting, &tag), &start) in postings.iter().zip(tags).zip(starts) {
                let column = PeakColumn(sheet.read(start as usize));
                let weights = vectors.expand(column.lanes(), column.weights());
                let sums = &mut self.0[Posting(posting).group() as usize % SLOTS][0];
                *sums =
                    (vectors.load(sums) + weights.times(vectors.splat(tag) & Tag::WEIGHT)).words();
            }
        }
        prefetch_queue.ask::<12>();
        for (&posting, tag) in shortlist.singles.postings().iter().zip(shortlist.singles.tags()) {
            let posting = Posting(posting);
            let sum = &mut self.0[posting.group() as usize % SLOTS][1][posting.lane()];
            *sum = sum.wrapping_add(posting.value() * Tag::of(tag).weight());
        }
    }

    /// Each is a [`LaneBound`].
    #[inline(always)]
    fn bounds<V: Vectors>(
        &self,
        vectors: V,
        (range, plan): (&SheetRange<'_>, &Plan),
        group: usize,
        head: &GroupHeader,
    ) -> Vector<V> {
        let [columns, singles] = &self.0[group % SLOTS];
        let mut products = vectors.load(columns);
        for dense_bin in ones(head.dense_bins & plan.dense_bins) {
            let weights = vectors.widen(range.sheet.read(head.weights_of(dense_bin)));
            products = products + weights.times(plan.dense_tag(dense_bin).weight());
        }
        let (label, lanes) = (range.sheet.label_front(head), vectors.load(&PLACES));
        let facts = vectors.load(&label.facts());
        let squared_norms = (facts >> LabelFront::KEY_BITS).max(1);
        let bounds = products.over_root(WHOLE_SHARE as f32, squared_norms) + vectors.load(singles);
        let bounds = bounds << LaneBound::LANE_BITS | lanes;
        let keys = (facts & ((1 << LabelFront::KEY_BITS) - 1))
            + label.lowest_key().wrapping_sub(range.lowest_key);
        let bounds = keys.if_at_most(range.highest_key - range.lowest_key, bounds, 0);
        vectors.splat(label.lanes() as u32).if_at_most(lanes, 0, bounds)
    }
}

impl Candidates {
    /// The highest bound first.
    #[inline(always)]
    pub fn all(&self) -> &[Candidate] {
        &self.all[..self.count]
    }

    /// The highest of a candidate's bounds that is below `bound`.
    #[inline(always)]
    pub fn next_below(&self, vectors: impl Vectors, one: Candidate, bound: LaneBound) -> LaneBound {
        let bounds = vectors.load(&self.bounds[usize::from(one.0 as u16)]);
        LaneBound(vectors.splat(bound.0).if_at_most(bounds, 0, bounds).highest())
    }

    /// Finds the groups in which some lane's bound is at least `least`.
    #[inline(always)]
    pub fn find(
        &mut self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        (groups, sums): (&[u32], &LaneSums),
        least: u32,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let all = room_for(&mut self.all, groups.len());
        let (all_bounds, heads) = (room_for(&mut self.bounds, groups.len()), range.sheet.heads());
        let mut count = 0;
        for (place, (&group, kept_bounds)) in groups.iter().zip(&mut *all_bounds).enumerate() {
            prefetch_queue.ask::<4>();
            let bounds =
                sums.bounds(vectors, (range, plan), group as usize, &heads[group as usize]);
            *kept_bounds = bounds.words();
            all[count] = Candidate(u64::from(group) << 16 | place as u64);
            count += usize::from((bounds >> LaneBound::LANE_BITS).at_least(least) != 0);
        }
        for candidate in &mut all[..count] {
            let highest = vectors.load(&all_bounds[usize::from(candidate.0 as u16)]).highest();
            candidate.0 |= u64::from(highest) << 32;
        }
        all[..count].sort_unstable_by_key(|candidate| !candidate.0);
        self.count = count;
    }

    /// Asks for what an exact score reads, and the rest of the label, of `most` candidates.
    #[inline(always)]
    pub fn prefetch(
        &self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        most: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (sheet, heads) = (range.sheet, range.sheet.heads());
        let first_groups = sheet.first_groups();
        for (nth, candidate) in self.all().iter().take(most).enumerate() {
            let (group, head) = (candidate.group(), &heads[candidate.group()]);
            if nth >= LIKELY_SCORED && first_groups[group / TILE] >> (group % TILE) & 1 == 0 {
                continue;
            }
            let (offsets, weights) = head.offsets_and_weights();
            let label_end = head.label() + sheet.label_front(head).least_bytes();
            for bytes in [offsets..weights, head.label() + LabelFront::BYTES..label_end] {
                let (first, end) = (bytes.start / LINE, bytes.end.div_ceil(LINE));
                prefetch_queue.push_run(
                    vectors,
                    sheet.bytes(),
                    first,
                    end.saturating_sub(first).min(4),
                );
            }
        }
    }
}
