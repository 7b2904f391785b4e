//! The pairs of a round's groups, and where their columns lie.

use bytemuck::Zeroable;

use super::lists::room_for;
use super::pairs::{Pairs, Tag};
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::SheetRange;
use super::vectors::{BitSet, VECTOR, Vectors, Words};
use crate::prefetch::LINE;
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{LANES, UNIT};

/// The columns of so many vectors of pairs are queued. The queue would come to any more too late.
const QUEUED: usize = 8;
/// It ends a chain.
const NO_PAIR: u32 = u32::MAX;

/// A group's singles form one *chain*, and its columns another. All lists only grow.
#[derive(Default)]
pub(super) struct ChosenPairs {
    pub pairs: Pairs,
    /// Where in the sheet the column of each pair starts. That of a single is the unit.
    column_starts: Vec<Words>,
    /// For each pair, the place of the next in its chain.
    links: Vec<Words>,
    /// For each of the round's groups.
    chains: Vec<Chains>,
}

/// The places of the first pairs in a group's two chains.
#[derive(Clone, Copy, Default)]
pub(super) struct Chains {
    pub singles: u32,
    pub columns: u32,
}

/// Memory for one step. The low bits of a posting, which are its kind and its slot, are its place.
#[derive(Zeroable)]
#[repr(C)]
pub(super) struct BySlot([HeadAndChain; 2 * SLOTS]);

#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct HeadAndChain {
    columns_and_lane: u32,
    first_pair: u32,
}

impl BySlot {
    #[inline(always)]
    pub fn set(&mut self, group: u32, columns_and_lane: u32) {
        self.0[group as usize % SLOTS].first_pair = NO_PAIR;
        self.0[SLOTS + group as usize % SLOTS] =
            HeadAndChain { columns_and_lane, first_pair: NO_PAIR };
    }
}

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
        let mut queue = prefetch_queue.front::<2>();
        let (mut writer, mut kept) = (self.pairs.writer(all.len()), [0; 2]);
        for (postings, tags) in all.in_twos() {
            queue.ask();
            writer.extend(
                #[inline(always)]
                |room| {
                    for nth in 0..2 {
                        let postings = vectors.load(&postings[nth]);
                        kept[nth] = postings.in_set(&chosen);
                        room.push(postings, vectors.load(&tags[nth]), kept[nth]);
                    }
                },
            );
        }
        let kept = u32::from(kept[0]) | u32::from(kept[1]) << VECTOR;
        let padding = kept >> 1 >> (all.len().wrapping_sub(1) % (2 * VECTOR));
        writer.pop(padding.count_ones() as usize);
        writer.finish();
    }

    #[inline(always)]
    pub fn column_starts(&self) -> &[Words] {
        &self.column_starts
    }

    /// Those of the round's `nth` group.
    #[inline(always)]
    pub fn chains(&self, nth: usize) -> Chains {
        self.chains[nth]
    }

    /// Each pair's posting and tag, from the chain's first on.
    #[inline(always)]
    pub fn follow(&self, mut place: u32) -> impl Iterator<Item = (Posting, &Tag)> {
        let (postings, tags) = self.pairs.padded();
        let links = self.links[..postings.len()].as_flattened();
        let (postings, tags) = (postings.as_flattened(), tags.as_flattened());
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let pair =
                    (Posting(*postings.get(place as usize)?), Tag::of(&tags[place as usize]));
                place = links[place as usize];
                Some(pair)
            },
        )
    }

    /// Asks for the first columns, and makes the chains. `by_slot` must have been set for every chosen group.
    #[inline(always)]
    pub fn find_columns(
        &mut self,
        vectors: impl Vectors,
        (range, groups): (&SheetRange<'_>, &[u32]),
        by_slot: &mut BySlot,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const LAST_LANE: u32 = LANES as u32 - 1;
        let postings = self.pairs.padded().0;
        let starts = room_for(&mut self.column_starts, postings.len());
        let links = room_for(&mut self.links, postings.len());
        look_up(postings, by_slot, starts, links, prefetch_queue);
        for (chains, &group) in room_for(&mut self.chains, groups.len()).iter_mut().zip(groups) {
            let first_pair = |kind: usize| by_slot.0[kind + group as usize % SLOTS].first_pair;
            *chains = Chains { singles: first_pair(0), columns: first_pair(SLOTS) };
        }
        prefetch_queue.ask::<8>();
        let mut queue = prefetch_queue.back(range.sheet.bytes(), 2 * VECTOR * QUEUED);
        for (part, (starts, postings)) in starts.iter_mut().zip(postings).enumerate() {
            let (heads, postings) = (vectors.load(starts), vectors.load(postings));
            let numbers = postings >> Posting::NUMBER_SHIFT & (Posting::COLUMNS as u32 - 1);
            let start = (heads >> LANES.ilog2()) + numbers.times((heads & LAST_LANE) + 1);
            let is_column = postings << Posting::IS_COLUMN.leading_zeros();
            *starts = is_column
                .if_negative(
                    start,
                    vectors.splat(UNIT as u32) - (postings >> Posting::LANE_SHIFT & LAST_LANE),
                )
                .words();
            if part < QUEUED {
                let (lines, last_lines) =
                    (start >> LINE.ilog2(), (start + LAST_LANE) >> LINE.ilog2());
                queue.push(lines, is_column.signed_below(0));
                queue.push(last_lines, (is_column & (lines - last_lines)).signed_below(0));
            }
        }
    }
}

/// Kept apart from the vector code, where it would become gathers, which many processors do slowly.
#[inline(never)]
fn look_up(
    postings: &[Words],
    by_slot: &mut BySlot,
    heads: &mut [Words],
    links: &mut [Words],
    prefetch_queue: &mut PrefetchQueue,
) {
    let (mut queue, mut place) = (prefetch_queue.front::<2>(), 0);
    for ((postings, heads), links) in postings.iter().zip(heads).zip(links) {
        queue.ask();
        for nth in 0..VECTOR {
            let own = &mut by_slot.0[postings[nth] as usize % (2 * SLOTS)];
            (heads[nth], links[nth]) = (own.columns_and_lane, own.first_pair);
            (own.first_pair, place) = (place, place + 1);
        }
    }
}
