//! The groups that a round looks into, and their pairs.
//!
//! With a good threshold one round takes every group that passes. With a weak one most would pass,
//! so the first round takes only the best few peptides, and the threshold that they give spares
//! the next round most of the others.

use spectra::score::PERFECT;
use spectra::{Distinct, SearchOptions};

use super::bounds::GroupBounds;
use super::pairs::{AT_ONCE, Pairs, Room, room_for, vector_at};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{BitSet, PLACES, VECTOR, Vectors, Words, beyond, first, parts_of};
use crate::prefetch::LINE;
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{GroupHeader, LANES, TILE, UNIT};

#[derive(Default)]
pub(super) struct Shortlist {
    /// It only grows.
    groups: Vec<u32>,
    group_count: usize,
    pub pairs: Pairs,
    /// Where in the sheet the column of each pair starts. That of a single is the unit. It only grows.
    column_starts: Vec<Words>,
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
    pub fn column_starts(&self) -> &[Words] {
        &self.column_starts
    }

    /// Takes the next round's groups, asks for their heads, and returns their slots.
    #[inline(always)]
    pub fn choose(
        &mut self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        (query, distinct, threshold): (&QueryRuns, Distinct, u32),
        prefetch_queue: &mut PrefetchQueue,
    ) -> BitSet {
        prefetch_queue.ask::<8>();
        let [least, perfect] =
            [threshold, PERFECT].map(|it| GroupBounds::least_for(query.bound_for(it)));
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
        let mut queue = prefetch_queue.back(range.sheet.heads(), self.group_count);
        for (part, groups) in parts_of(padded).iter().enumerate() {
            let lines = vectors.load(groups) >> (LINE / size_of::<GroupHeader>()).ilog2();
            let new = !lines.equal(lines.after(lines_before));
            let left = self.group_count - VECTOR * part;
            queue.push(lines, new & first(left));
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

    /// Takes the chosen groups' pairs from `all`.
    #[inline(always)]
    pub fn take_pairs(
        &mut self,
        vectors: impl Vectors,
        chosen: BitSet,
        all: &Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let ((postings, tags), mut queue) = (all.padded(), prefetch_queue.front());
        let (mut writer, mut kept) = (self.pairs.writer(all.len() + VECTOR), 0);
        let ((postings, last_postings), (tags, last_tags)) = (postings.as_chunks::<AT_ONCE>(), tags.as_chunks::<AT_ONCE>());
        for (postings, tags) in postings.iter().zip(tags) {
            queue.ask::<4>();
            writer.extend(#[inline(always)] |room| kept = take(vectors, &chosen, (postings, tags), room));
        }
        if !last_postings.is_empty() {
            writer.extend(#[inline(always)] |room| kept = take(vectors, &chosen, (last_postings, last_tags), room));
        }
        writer.pop(beyond(kept, all.len()));
        writer.finish();
    }

    /// Drops the groups that lie outside the window, and asks for the others' columns.
    /// `by_slot` is any memory.
    #[inline(always)]
    pub fn read_heads(
        &mut self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        by_slot: &mut [u32; SLOTS],
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (entry, heads) = (range.sheet.entry(), range.sheet.heads());
        let (lowest, highest) = (entry.coarse(range.lowest_key), entry.coarse(range.highest_key));
        let (groups, mut count) = (&mut self.groups[..self.group_count], 0);
        prefetch_queue.ask::<16>();
        // The pairs of a dropped group, and the padding, are sent to the start of the sheet.
        by_slot[0] = 0;
        let mut queue = prefetch_queue.back(range.sheet.bytes(), VECTOR * groups.len());
        for place in 0..groups.len() {
            let (group, head) = (groups[place], &heads[groups[place] as usize]);
            let is_inside = u32::from((head.lowest_key <= highest) & (head.highest_key >= lowest));
            by_slot[group as usize % SLOTS] = head.columns_and_lane * is_inside;
            groups[count] = group;
            count += is_inside as usize;
            let rarest = (head.dense_ions & plan.dense_ions | 1).ilog2() as usize;
            let first_line = head.weights_of(rarest) / LINE as u32;
            let end_line = head.scales().wrapping_add(2 * LANES as u32).div_ceil(LINE as u32);
            let lines = end_line.wrapping_sub(first_line).min(VECTOR as u32) * is_inside;
            queue.push_first(vectors.load(&PLACES) + first_line, lines as usize);
        }
        drop(queue);
        self.group_count = count;
        let mut pages = prefetch_queue.pages(range.sheet.bytes(), count);
        for &group in self.groups() {
            pages.push_one(by_slot[group as usize % SLOTS] / (LANES * LINE) as u32, true);
        }
        drop(pages);
        self.find_columns(vectors, range, by_slot, prefetch_queue);
    }

    #[inline(always)]
    fn find_columns(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        by_slot: &[u32; SLOTS],
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const LAST_LANE: u32 = LANES as u32 - 1;
        let postings = self.pairs.padded().0;
        let starts = room_for(&mut self.column_starts, postings.len());
        look_up(postings, by_slot, starts, prefetch_queue);
        let mut queue = prefetch_queue.back(range.sheet.bytes(), 2 * self.pairs.len());
        for (starts, postings) in starts.iter_mut().zip(postings) {
            let (heads, postings) = (vectors.load(starts), vectors.load(postings));
            let numbers = postings >> Posting::NUMBER_SHIFT & (Posting::COLUMNS as u32 - 1);
            let start = (heads >> LANES.ilog2()) + numbers.times((heads & LAST_LANE) + 1);
            let is_column = postings << Posting::IS_COLUMN.leading_zeros();
            *starts = is_column.if_negative(start, vectors.splat(UNIT as u32) - (numbers & LAST_LANE)).words();
            let (lines, columns) = (start >> LINE.ilog2(), is_column.signed_below(0));
            let in_one_line = (start & (LINE as u32 - 1)).signed_below((LINE - LANES + 1) as u32);
            queue.push(lines, columns);
            queue.push(lines + 1, columns & !in_one_line);
        }
    }
}

/// Copies the pairs of the chosen slots, and returns the set of those in the last vector.
#[inline(always)]
fn take(vectors: impl Vectors, chosen: &BitSet, (postings, tags): (&[Words], &[Words]), room: &mut Room<'_>) -> u16 {
    let mut kept = 0;
    for (postings, tags) in postings.iter().zip(tags) {
        kept = vectors.load(postings).in_set(chosen);
        room.push(vectors.load(postings), vectors.load(tags), kept);
    }
    kept
}

/// Kept apart from the vector code, where it would become gathers, which many processors do slowly.
#[inline(never)]
fn look_up(
    postings: &[Words],
    by_slot: &[u32; SLOTS],
    found: &mut [Words],
    prefetch_queue: &mut PrefetchQueue,
) {
    let mut queue = prefetch_queue.front();
    for (found, postings) in found.iter_mut().zip(postings) {
        queue.ask::<2>();
        for (found, &posting) in found.iter_mut().zip(postings) {
            *found = by_slot[Posting(posting).slot()];
        }
    }
}
