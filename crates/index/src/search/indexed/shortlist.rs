//! The groups that a round looks into.
//!
//! With a good threshold one round takes every group that passes. With a weak one most would pass,
//! so the first round takes only the best few peptides, and the threshold that they give spares
//! the next round most of the others.

use std::hint::select_unpredictable;

use spectra::score::PERFECT;
use spectra::{Distinct, SearchOptions};

use super::bounds::GroupBounds;
use super::chosen_pairs::BySlot;
use super::lists::room_for;
use super::plan::Plan;
use super::prefetch_queue::{Mark, PrefetchQueue};
use super::query_runs::QueryRuns;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{BitSet, PLACES, VECTOR, Vectors};
use crate::prefetch::LINE;
use crate::sheet::{GroupHeader, LANES, TILE};

#[derive(Default)]
pub(super) struct Shortlist {
    /// It only grows.
    groups: Vec<u32>,
    group_count: usize,
    /// Where the fronts of their records lie in the queue.
    pub fronts: [Mark; 2],
    /// The slots of the range's groups that no round has taken yet.
    pub remaining: BitSet,
    /// How many peptides the next round should take.
    quota: u32,
    /// The bound that this round's groups must reach.
    cut: u16,
    /// Whether this round left out groups that passed the threshold.
    pub has_left_some: bool,
}

impl Shortlist {
    #[inline(always)]
    pub fn start(&mut self, range: &SheetRange<'_>, options: &SearchOptions) {
        (self.remaining, self.quota) = (range.slots(), 3 * u32::from(options.k));
    }

    /// No round will take any other of this tile's groups.
    pub fn keep_only(&mut self, tile: usize, groups: u64) {
        self.remaining[tile % TILES] &= groups;
    }

    #[inline(always)]
    pub fn groups(&self) -> &[u32] {
        &self.groups[..self.group_count]
    }

    /// Returns the slots that the next round should take, and how many they are.
    #[inline(always)]
    pub fn choose(
        &mut self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        (query, distinct, threshold): (&QueryRuns, Distinct, u32),
        prefetch_queue: &mut PrefetchQueue,
    ) -> (BitSet, u32) {
        prefetch_queue.ask::<8>();
        let [least, perfect] =
            [threshold, PERFECT].map(|it| GroupBounds::least_for(query.bound_for(it)));
        let mut chosen = self.reaching(vectors, range, bounds, least);
        self.cut = least;
        if chosen.1 / 2 > self.quota {
            self.cut = self.find_cut(vectors, (range, bounds), distinct, least, perfect.max(least));
            chosen = self.reaching(vectors, range, bounds, self.cut);
        }
        (self.has_left_some, self.quota) = (self.cut > least, self.quota.saturating_mul(4));
        chosen
    }

    /// The same round, after some bounds have fallen. The `waiting` slots are left to the next.
    #[inline(always)]
    pub fn choose_again(
        &mut self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        waiting: &BitSet,
    ) -> (BitSet, u32) {
        let (mut chosen, _) = self.reaching(vectors, range, bounds, self.cut);
        chosen.iter_mut().zip(waiting).for_each(|(chosen, waiting)| *chosen &= !waiting);
        self.has_left_some |= *waiting != BitSet::default();
        (chosen, range.tiles().map(|tile| chosen[tile % TILES].count_ones()).sum())
    }

    /// Moves `count` chosen slots from the remaining ones to the list of groups, and asks for their heads.
    #[inline(always)]
    pub fn list_groups(
        &mut self,
        range: &SheetRange<'_>,
        (chosen, count): (&BitSet, usize),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (mut sets, mut firsts, mut filled) = (BitSet::default(), [0; TILES], 0);
        for tile in range.tiles() {
            let set = chosen[tile % TILES];
            self.remaining[tile % TILES] &= !set;
            (sets[filled % TILES], firsts[filled % TILES]) = (set, (tile * TILE) as u32);
            filled += usize::from(set != 0);
        }
        let mut queue = prefetch_queue.back(range.sheet.heads(), count);
        let (mut next, mut set, mut line_before) = (0, sets[0], u32::MAX);
        // A loop for each tile would end on a branch that cannot be foreseen.
        for group in room_for(&mut self.groups, count) {
            *group = firsts[next] + set.trailing_zeros();
            let line = *group / (LINE / size_of::<GroupHeader>()) as u32;
            queue.push_one(line, line != std::mem::replace(&mut line_before, line));
            let (rest, later) = (set & set.wrapping_sub(1), (next + 1) % TILES);
            (next, set) = select_unpredictable(rest == 0, (later, sets[later]), (next, rest));
        }
        self.group_count = count;
    }

    /// The remaining groups whose bound is at least `least`, and how many they are.
    #[inline(always)]
    fn reaching(
        &self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        bounds: &GroupBounds,
        least: u16,
    ) -> (BitSet, u32) {
        let (mut slots, mut count) = (BitSet::default(), 0);
        for tile in range.tiles() {
            slots[tile % TILES] =
                self.remaining[tile % TILES] & bounds.reaching(vectors, tile, least);
            count += slots[tile % TILES].count_ones();
        }
        (slots, count)
    }

    /// A bound that about a quota of peptides reach, or `low` if not many more reach that.
    #[inline(always)]
    fn find_cut(
        &self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        distinct: Distinct,
        mut low: u16,
        mut high: u16,
    ) -> u16 {
        let other_groups = if distinct == Distinct::Peptide { 0 } else { u64::MAX };
        let (mut middle, mut reaching_low) = (low, u32::MAX);
        let first_groups = range.sheet.first_groups();
        loop {
            let mut reaching = 0;
            for tile in range.tiles() {
                let counted = self.remaining[tile % TILES] & (first_groups[tile] | other_groups);
                reaching += (counted & bounds.reaching(vectors, tile, middle)).count_ones();
            }
            if middle == low && reaching / 2 <= self.quota {
                return low;
            } else if reaching >= self.quota {
                (low, reaching_low) = (middle, reaching);
            } else {
                high = middle;
            }
            if reaching_low - self.quota <= self.quota / 4 || high - low <= 1 {
                return low;
            }
            // Most bounds are small.
            middle = low + (high - low).div_ceil(3);
        }
    }

    /// Drops the groups that lie outside the window, and asks for the fronts of the others' records.
    #[inline(always)]
    pub fn read_heads(
        &mut self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        by_slot: &mut BySlot,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (entry, heads, ions) = (range.sheet.entry(), range.sheet.heads(), plan.dense_ions);
        let (lowest, highest) = (entry.coarse(range.lowest_key), entry.coarse(range.highest_key));
        let (groups, mut count) = (&mut self.groups[..self.group_count], 0);
        prefetch_queue.ask::<16>();
        let before = prefetch_queue.mark();
        let (mut queue, mut pages) =
            prefetch_queue.back_and_pages(range.sheet.bytes(), VECTOR * groups.len(), groups.len());
        for place in 0..groups.len() {
            let (group, head) = (groups[place], heads[groups[place] as usize]);
            // The pairs of a dropped group are sent to the start of the sheet.
            let is_inside = u32::from((head.lowest_key <= highest) & (head.highest_key >= lowest));
            by_slot.set(group, head.columns_and_lane & is_inside.wrapping_neg());
            groups[count] = group;
            count += is_inside as usize;
            let rarest = (head.dense_ions & ions | 1).ilog2() as usize;
            let first_line = head.weights_of(rarest) / LINE as u32;
            let last_line = head.scales().wrapping_add(2 * LANES as u32 - 1) / LINE as u32;
            let lines = last_line.wrapping_sub(first_line) as usize % VECTOR + 1;
            queue.push_first(
                vectors.load(&PLACES) + first_line,
                select_unpredictable(is_inside == 1, lines, 0),
            );
            pages.push_one(last_line, is_inside == 1);
        }
        drop((queue, pages));
        (self.group_count, self.fronts) = (count, [before, prefetch_queue.mark()]);
    }
}
