//! The pairs of a round's groups, and where their columns lie.

use super::lists::room_for;
use super::pairs::{Pairs, Room, Tag};
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::SheetRange;
use super::vectors::{BitSet, VECTOR, Vectors, Words};
use crate::prefetch::LINE;
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{LANES, UNIT};

/// The keys that are compared together.
const KEYS_AT_ONCE: usize = u64::BITS as usize;
/// In a key, it stands for all lanes.
const COLUMN: u16 = LANES as u16;

/// All lists only grow.
#[derive(Default)]
pub(super) struct ChosenPairs {
    pub pairs: Pairs,
    /// Where in the sheet the column of each pair starts. That of a single is the unit.
    column_starts: Vec<Words>,
    /// Half a word for each pair, which is its slot times 32, plus its lane.
    keys: Vec<[Words; 2]>,
}

/// For each chosen slot, the place of the columns as its group's head has it.
pub(super) type BySlot = [u32; SLOTS];

/// Some pairs, as sets that are not empty. Each comes with the place from which it counts.
pub(super) type PairSets = Vec<(u64, usize)>;

impl ChosenPairs {
    /// Takes the pairs of the `chosen` slots from `all`.
    #[inline(always)]
    pub fn take(
        &mut self,
        vectors: impl Vectors,
        chosen: BitSet,
        all: &Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let ((postings, tags), mut queue) = (all.padded(), prefetch_queue.front::<2>());
        let (mut writer, mut kept) = (self.pairs.writer(all.len()), 0);
        let ((postings, last_postings), (tags, last_tags)) = (postings.as_chunks::<2>(), tags.as_chunks::<2>());
        for (postings, tags) in postings.iter().zip(tags) {
            queue.ask();
            writer.extend(
                #[inline(always)]
                |room| kept = take(vectors, &chosen, (postings, tags), room),
            );
        }
        if let ([postings], [tags]) = (last_postings, last_tags) {
            writer.extend(
                #[inline(always)]
                |room| kept = take(vectors, &chosen, (&[*postings], &[*tags]), room),
            );
        }
        let padding = u32::from(kept) >> 1 >> (all.len().wrapping_sub(1) % VECTOR);
        writer.pop(padding.count_ones() as usize);
        writer.finish();
    }

    #[inline(always)]
    pub fn column_starts(&self) -> &[Words] {
        &self.column_starts
    }

    /// Visits the posting, the tag and the column's start of each pair that concerns a lane.
    #[inline(always)]
    pub fn visit_lane(
        &self,
        vectors: impl Vectors,
        (group, lane): (usize, usize),
        sets: &mut PairSets,
        mut visit: impl FnMut(Posting, &Tag, u32),
    ) {
        let keys = &self.keys[..self.pairs.len().div_ceil(KEYS_AT_ONCE)];
        let (sets, mut count, mut pairs) = (room_for(sets, keys.len()), 0, 0);
        let wanted = [COLUMN, lane as u16].map(|lane| (group % SLOTS * 2 * LANES) as u16 + lane);
        for (nth, [low, high]) in keys.iter().enumerate() {
            let set = u64::from(vectors.load(low).halves_among(wanted))
                | u64::from(vectors.load(high).halves_among(wanted)) << 32;
            sets[count] = (set, KEYS_AT_ONCE * nth);
            (count, pairs) = (count + usize::from(set != 0), pairs + set.count_ones());
        }
        let (postings, tags) = self.pairs.padded();
        let starts = self.column_starts[..postings.len()].as_flattened();
        let (postings, tags, mut next) = (postings.as_flattened(), tags.as_flattened(), 0);
        // A loop for each set would end on a branch that cannot be foreseen.
        for _ in 0..pairs {
            let (set, first) = &mut sets[next];
            let place = *first + set.trailing_zeros() as usize;
            *set &= *set - 1;
            next += usize::from(*set == 0);
            visit(Posting(postings[place]), Tag::of(&tags[place]), starts[place]);
        }
    }

    /// Asks for the columns. `by_slot` must have been set for every chosen group.
    #[inline(always)]
    pub fn find_columns(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        by_slot: &BySlot,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const LAST_LANE: u32 = LANES as u32 - 1;
        let postings = self.pairs.padded().0;
        let starts = room_for(&mut self.column_starts, postings.len());
        let keys = room_for(&mut self.keys, self.pairs.len().div_ceil(KEYS_AT_ONCE));
        if let Some(last) = keys.last_mut() {
            *last = [[u32::MAX; VECTOR]; 2];
        }
        let keys: &mut [[u16; VECTOR]] = bytemuck::must_cast_slice_mut(keys);
        look_up(postings, by_slot, starts, prefetch_queue);
        prefetch_queue.ask::<8>();
        let mut queue = prefetch_queue.back(range.sheet.bytes(), 2 * self.pairs.len());
        for ((starts, postings), keys) in starts.iter_mut().zip(postings).zip(keys) {
            let (heads, postings) = (vectors.load(starts), vectors.load(postings));
            let numbers = postings >> Posting::NUMBER_SHIFT & (Posting::COLUMNS as u32 - 1);
            let start = (heads >> LANES.ilog2()) + numbers.times((heads & LAST_LANE) + 1);
            let is_column = postings << Posting::IS_COLUMN.leading_zeros();
            *starts = is_column
                .if_negative(start, vectors.splat(UNIT as u32) - (numbers & LAST_LANE))
                .words();
            let lanes = is_column.if_negative(u32::from(COLUMN), numbers & LAST_LANE);
            *keys = ((postings & Posting::SLOT) << (2 * LANES).ilog2() | lanes).words().map(|key| key as u16);
            let (lines, last_lines) = (start >> LINE.ilog2(), (start + LAST_LANE) >> LINE.ilog2());
            queue.push(lines, is_column.signed_below(0));
            queue.push(last_lines, (is_column & (lines - last_lines)).signed_below(0));
        }
    }
}

/// Copies the pairs of the chosen slots, and returns the set of those in the last vector.
#[inline(always)]
fn take(
    vectors: impl Vectors,
    chosen: &BitSet,
    (postings, tags): (&[Words], &[Words]),
    room: &mut Room<'_>,
) -> u16 {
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
    by_slot: &BySlot,
    heads: &mut [Words],
    prefetch_queue: &mut PrefetchQueue,
) {
    let mut queue = prefetch_queue.front::<2>();
    for (postings, heads) in postings.iter().zip(heads) {
        queue.ask();
        for (head, &posting) in heads.iter_mut().zip(postings) {
            *head = by_slot[Posting(posting).slot()];
        }
    }
}
