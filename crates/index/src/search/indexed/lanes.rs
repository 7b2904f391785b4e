//! A bound for each spectrum of a round's groups: the sum of all its pairs, over its own length.

use bytemuck::{Pod, Zeroable};

use super::bounds::Term;
use super::candidates::{Candidate, Candidates};
use super::pairs::{Tag, room_for};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::SheetRange;
use super::shortlist::Shortlist;
use super::vectors::{ShortVectors, Shorts, Vectors, Words};
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{LANES, ones};

/// The 16 numbers from its place `LANES - n` on keep the first `n` lanes.
static KEPT_LANES: [Shorts; 2] = [[u16::MAX; LANES], [0; LANES]];

/// For each lane of a group.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct GroupSums {
    /// In the unit of bounds.
    singles: Shorts,
    /// Factors times weights, over 255. The lane's scale brings them to the unit of bounds.
    columns: Shorts,
}

pub(super) struct LaneSums {
    /// For each slot.
    sums: Box<[GroupSums; SLOTS]>,
    /// It only grows.
    terms: Vec<Words>,
}

impl Default for LaneSums {
    fn default() -> LaneSums {
        LaneSums { sums: bytemuck::zeroed_box(), terms: Vec::new() }
    }
}

impl LaneSums {
    /// Adds up the shortlist's pairs. A score has at most one for each of the query's `peaks`.
    #[inline(always)]
    pub fn add_up(
        &mut self,
        vectors: impl Vectors,
        (range, shortlist): (&SheetRange<'_>, &Shortlist),
        peaks: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (shorts, sheet, all) = (vectors.shorts(), range.sheet, &mut *self.sums);
        let mut queue = prefetch_queue.front();
        for &group in shortlist.groups() {
            // That is all that rounding down can lose.
            let columns = [peaks as u16; LANES];
            all[group as usize % SLOTS] = GroupSums { singles: [0; LANES], columns };
        }
        let (postings, tags) = shortlist.singles.padded();
        let terms = room_for(&mut self.terms, postings.len());
        for (terms, (postings, tags)) in terms.iter_mut().zip(postings.iter().zip(tags)) {
            queue.ask::<2>();
            let postings = vectors.load(postings);
            let product = (postings >> Posting::VALUE_SHIFT & 255).times(vectors.load(tags));
            // Over 1,020, which is a whole share.
            let product = ((product + (product >> 8)) >> 10) + 1;
            let lanes = postings >> Posting::NUMBER_SHIFT & (LANES as u32 - 1);
            *terms = (((postings & Posting::SLOT) << 5 | lanes) << 16 | product).words();
        }
        let columns = &shortlist.columns;
        let (postings, tags) = columns.padded();
        for ((postings, tags), starts) in postings.iter().zip(tags).zip(shortlist.column_starts()) {
            queue.ask::<4>();
            for ((&posting, tag), &start) in postings.iter().zip(tags).zip(starts) {
                let weights = shorts.spread(sheet.read(start as usize));
                let products = weights.scaled(shorts.splat(Tag::of(tag).factor));
                let sums = &mut all[Posting(posting).slot()].columns;
                *sums = (shorts.load(sums) + products).shorts();
            }
        }
        let all: &mut [u16; 2 * LANES * SLOTS] = bytemuck::must_cast_mut(all);
        for term in bytemuck::must_cast_slice::<u32, Term>(&terms.as_flattened()[..shortlist.singles.len()]) {
            let sum = &mut all[usize::from(term.place) % (2 * LANES * SLOTS)];
            *sum = sum.saturating_add(term.product);
        }
    }

    /// Adds the dense columns, and finds the groups in which some lane's bound is at least `least`.
    #[inline(always)]
    pub fn find(
        &self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        (groups, least): (&[u32], u16),
        candidates: &mut Candidates,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (shorts, sheet, heads) = (vectors.shorts(), range.sheet, range.sheet.heads());
        let (found, mut count) = (candidates.room(groups.len()), 0);
        let mut queue = prefetch_queue.front();
        for &group in groups {
            queue.ask::<4>();
            let (head, sums) = (&heads[group as usize], &self.sums[group as usize % SLOTS]);
            let mut products = shorts.load(&sums.columns);
            for ion in ones(head.dense_ions & plan.dense_ions) {
                let weights = shorts.spread(sheet.read(head.weights_of(ion) as usize));
                products = products + weights.scaled(shorts.splat(plan.dense_tag(ion).factor));
            }
            let record = sheet.record(head);
            let columns = products.scaled(shorts.load(&bytemuck::must_cast(*record.scales)));
            let kept = KEPT_LANES.as_flattened()[LANES - head.lanes()..].first_chunk();
            let bounds = (columns + shorts.load(&sums.singles) + shorts.splat(1))
                .min(shorts.load(kept.expect("a group has a lane")));
            let (highest, bounds) = (bounds.highest(), bounds.shorts());
            found[count] =
                Candidate { bounds, highest, group: group as u16, first_group: record.first_group };
            count += usize::from(highest >= least);
        }
        candidates.keep(count);
    }
}
