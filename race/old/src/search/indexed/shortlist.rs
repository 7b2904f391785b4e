//! The groups that a round looks into, and their pairs.
//!
//! With a good threshold one round takes every group that passes. With a weak one most would pass,
//! so the first round takes only the best few peptides, and the threshold that they give spares
//! the next round most of the others.

use spectra::score::PERFECT;
use spectra::{Distinct, SearchOptions};

use super::bounds::{GROUP_UNIT, GroupBounds};
use super::pairs::{Pairs, Tag, room_for, vector_at};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_bins::QueryBins;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{BitSet, PLACES, VECTOR, Vectors, Words, first, parts_of};
use crate::prefetch::LINE;
use crate::sheet::column::PeakColumn;
use crate::sheet::posting::{Line, Posting};
use crate::sheet::{GroupHeader, LabelFront, TILE};

/// The front of a label and a usual peptide.
const USUAL_FRONT: usize = LabelFront::BYTES + 20;

#[derive(Default)]
pub(super) struct Shortlist {
    /// It only grows.
    groups: Vec<u32>,
    group_count: usize,
    pub columns: Pairs,
    /// Where in the sheet each of the columns starts. It only grows.
    column_starts: Vec<Words>,
    pub singles: Pairs,
    /// The slots of the range's groups that no round has taken yet.
    remaining: BitSet,
    /// How many peptides the next round should take.
    quota: u32,
    /// Whether this round left out groups that passed the threshold.
    pub has_left_some: bool,
}

impl Shortlist {
    #[inline(always)]
    pub fn start(&mut self, range: &SheetRange<'_>, options: &SearchOptions) {
        (self.remaining, self.quota) = (range.slots(), 3 * u32::from(options.k));
    }

    #[inline(always)]
    pub fn groups(&self) -> &[u32] {
        &self.groups[..self.group_count]
    }

    #[inline(always)]
    pub fn column_starts(&self) -> &[u32] {
        &self.column_starts.as_flattened()[..self.columns.len()]
    }

    /// Takes the next round's groups, asks for their heads, and returns their slots.
    #[inline(always)]
    pub fn choose(
        &mut self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        (query, distinct, threshold): (&QueryBins, Distinct, u32),
        prefetch_queue: &mut PrefetchQueue,
    ) -> BitSet {
        prefetch_queue.ask::<8>();
        let [least, perfect] =
            [threshold, PERFECT].map(|it| query.bound_for(it).div_ceil(GROUP_UNIT));
        let (mut chosen, mut count) = self.reaching(vectors, range, bounds, least);
        let mut cut = least;
        if count / 2 > self.quota {
            cut = self.find_cut(vectors, (range, bounds), distinct, least, perfect.max(least));
            (chosen, count) = self.reaching(vectors, range, bounds, cut);
        }
        (self.has_left_some, self.quota) = (cut > least, self.quota.saturating_mul(4));
        self.list_groups(vectors, range, &chosen, count as usize);

        let mut lines_before = vectors.splat(u32::MAX);
        let padded = &self.groups[..self.group_count.next_multiple_of(VECTOR)];
        for (part, groups) in parts_of(padded).iter().enumerate() {
            let lines = vectors.load(groups) >> (LINE / size_of::<GroupHeader>()).ilog2();
            let new = !lines.equal(lines.after(lines_before));
            let left = self.group_count - VECTOR * part;
            prefetch_queue.push(range.sheet.heads(), lines, new & first(left));
            lines_before = lines;
        }
        chosen
    }

    /// Moves `count` chosen slots from the remaining ones to the list of groups.
    #[inline(always)]
    fn list_groups(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        chosen: &BitSet,
        count: usize,
    ) {
        let (groups, mut listed) = (room_for(&mut self.groups, count + VECTOR), 0);
        let mut numbers = vectors.load(&PLACES) + (range.tiles().start * TILE) as u32;
        for tile in range.tiles() {
            self.remaining[tile % TILES] &= !chosen[tile % TILES];
            for some in bytemuck::cast::<u64, [u16; TILE / VECTOR]>(chosen[tile % TILES]) {
                numbers.compress(some, vector_at(groups, listed));
                (numbers, listed) = (numbers + VECTOR as u32, listed + some.count_ones());
            }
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
        least: u32,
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
        mut low: u32,
        mut high: u32,
    ) -> u32 {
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

    /// Takes the chosen groups' pairs from `all`, and asks for their columns.
    #[inline(always)]
    pub fn take_pairs(
        &mut self,
        vectors: impl Vectors,
        (range, chosen): (&SheetRange<'_>, &BitSet),
        (all, scratch): (&Pairs, &mut Pairs),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const AT_ONCE: usize = 15;
        let ((postings, tags), chosen) = (all.padded(), *chosen);
        scratch.clear();
        for (postings, tags) in postings.chunks(AT_ONCE).zip(tags.chunks(AT_ONCE)) {
            prefetch_queue.ask::<6>();
            let mut writer = scratch.writer();
            for (postings, tags) in postings.iter().zip(tags) {
                let (postings, tags) = (vectors.load(postings), vectors.load(tags));
                writer.push(postings, tags, (postings >> Posting::GROUP_SHIFT).in_set(&chosen));
            }
            let count = writer.finish();
            scratch.keep(count);
        }
        scratch.pad();

        prefetch_queue.ask::<16>();
        let (postings, tags) = scratch.padded();
        self.columns.clear();
        self.singles.clear();
        for (postings, tags) in postings.chunks(AT_ONCE).zip(tags.chunks(AT_ONCE)) {
            let (mut columns, mut singles) = (self.columns.writer(), self.singles.writer());
            for (postings, tags) in postings.iter().zip(tags) {
                let (postings, tags) = (vectors.load(postings), vectors.load(tags));
                // What lies beyond the pairs has no tag, and may have been chosen above.
                let (is_pair, is_single) =
                    (!tags.equal(0), (postings & Posting::IS_COLUMN).equal(0));
                columns.push(postings, tags, is_pair & !is_single);
                singles.push(postings, tags, is_pair & is_single);
            }
            let counts = [columns.finish(), singles.finish()];
            self.columns.keep(counts[0]);
            self.singles.keep(counts[1]);
        }
        self.columns.pad();
        self.singles.pad();
        self.find_columns(vectors, range, prefetch_queue);
    }

    #[inline(always)]
    fn find_columns(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let ((postings, tags), lines) = (self.columns.padded(), range.sheet.lines());
        let starts = room_for(&mut self.column_starts, postings.len());
        for (starts, tags) in starts.iter_mut().zip(tags) {
            prefetch_queue.ask::<3>();
            for (start, tag) in starts.iter_mut().zip(tags) {
                *start = lines.get(Tag::of(tag).line()).map_or(0, Line::first_column);
            }
        }
        let mut lines_before = vectors.splat(u32::MAX);
        for (part, (starts, postings)) in starts.iter_mut().zip(postings).enumerate() {
            let postings = vectors.load(postings);
            // `Posting::place`.
            let start = vectors.load(starts) + (postings >> 11 & 0xe0 | postings << 1 & 0x1e);
            *starts = start.words();
            let first_lines = start >> LINE.ilog2();
            let last_lines = (start + (PeakColumn::MAX_BYTES - 1)) >> LINE.ilog2();
            // The groups of one peptide often have their columns in the same lines.
            let before = last_lines.after(lines_before);
            let is_new = self.columns.in_vector(part) & !last_lines.equal(before);
            let is_first_new = is_new & !first_lines.equal(before) & !first_lines.equal(last_lines);
            prefetch_queue.push(range.sheet.bytes(), last_lines, is_new);
            prefetch_queue.push(range.sheet.bytes(), first_lines, is_first_new);
            lines_before = last_lines;
        }
    }

    /// Drops the groups that lie outside the window, and asks for the records of the others.
    #[inline(always)]
    pub fn read_heads(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        plan: &Plan,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (entry, heads) = (range.sheet.entry(), range.sheet.heads());
        let (lowest, highest) = (entry.coarse(range.lowest_key), entry.coarse(range.highest_key));
        let (groups, mut count) = (&mut self.groups[..self.group_count], 0);
        prefetch_queue.ask::<16>();
        for place in 0..groups.len() {
            let head = &heads[groups[place] as usize];
            let is_inside = (head.lowest_key <= highest) & (head.highest_key >= lowest);
            groups[count] = groups[place];
            count += usize::from(is_inside);
            let rarest = (head.dense_bins & plan.dense_bins | 1).ilog2() as usize;
            let first_line = head.weights_of(rarest).min(head.label()) / LINE;
            let end_line = (head.label() + USUAL_FRONT).div_ceil(LINE);
            let lines = (end_line - first_line).min(VECTOR) * usize::from(is_inside);
            prefetch_queue.push_run(vectors, range.sheet.bytes(), end_line - lines, lines);
        }
        self.group_count = count;
    }
}
