//! A bound for each spectrum of a round's groups: the sum of all its pairs, over its own length.

use bytemuck::{Pod, Zeroable, must_cast_mut, must_cast_ref};

use super::candidates::{Candidate, Candidates};
use super::chosen_pairs::ChosenPairs;
use super::lists::{room_for, window};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::sheet_range::SheetRange;
use super::vectors::{ShortVectors, Shorts, VECTOR, Vector, Vectors, Words};
use crate::prefetch;
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{LANES, ones};

/// A column is asked for this many vectors of pairs before it is read. For most of a long round's that is the
/// only request, so it must leave time for a trip to main memory.
const AHEAD: usize = 14;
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

/// What to scale a pair's column by, and the place of the sums that it belongs to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
struct Term {
    place: u16,
    product: u16,
}

pub(super) struct LaneSums {
    /// For each slot. The rest is never touched, but with so many any 16 bits are a place.
    sums: Box<[GroupSums; 2 * SLOTS + 1]>,
    /// It only grows.
    terms: Vec<Words>,
}

impl Default for LaneSums {
    fn default() -> LaneSums {
        LaneSums { sums: bytemuck::zeroed_box(), terms: Vec::new() }
    }
}

impl LaneSums {
    /// Adds up the chosen pairs. A score has at most one for each of the query's `peaks`.
    #[inline(always)]
    pub fn add_up(
        &mut self,
        vectors: impl Vectors,
        (range, groups, chosen): (&SheetRange<'_>, &[u32], &ChosenPairs),
        peaks: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (shorts, sheet, all) = (vectors.shorts(), range.sheet, &mut *self.sums);
        let mut queue = prefetch_queue.front::<6>();
        for &group in groups {
            // That is all that rounding down can lose.
            let columns = [peaks as u16; LANES];
            all[group as usize % SLOTS] = GroupSums { singles: [0; LANES], columns };
        }
        let (postings, tags) = chosen.pairs.padded();
        let terms = room_for(&mut self.terms, postings.len());
        let (bytes, all_starts) = (sheet.bytes(), &chosen.column_starts()[..terms.len()]);
        let (first_few, later) = all_starts.split_at(AHEAD.min(all_starts.len()));
        let (mut first_few, mut later) = (first_few.iter(), later.iter());
        for (terms, (postings, tags)) in terms.iter_mut().zip(postings.iter().zip(tags)) {
            ask_for_columns(bytes, first_few.next());
            *terms = terms_of(vectors.load(postings), vectors.load(tags)).words();
        }
        let all: &mut [u16; (1 << 16) + 2 * LANES] = must_cast_mut(all);
        for (terms, starts) in terms.iter().zip(all_starts) {
            queue.ask();
            ask_for_columns(bytes, later.next());
            let terms: &[Term; VECTOR] = must_cast_ref(terms);
            for (terms, starts) in terms.as_chunks::<8>().0.iter().zip(starts.as_chunks::<8>().0) {
                for nth in 0..8 {
                    // Only damage puts one outside the sheet.
                    let Some(weights) = window(bytes, starts[nth] as usize) else { return };
                    let products = shorts.spread(weights).scaled(shorts.splat(terms[nth].product));
                    let sums =
                        all[terms[nth].place.into()..].first_chunk_mut().expect("there is room");
                    *sums = (shorts.load(sums) + products).shorts();
                }
            }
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
        let mut queue = prefetch_queue.front::<3>();
        let (all, ions, tags) = (&*self.sums, plan.dense_ions, plan.dense_tags());
        for (nth, &group) in groups.iter().enumerate() {
            queue.ask();
            let (head, sums) = (&heads[group as usize], &all[group as usize % SLOTS]);
            let (record, mut products) = (sheet.record(head), shorts.load(&sums.columns));
            for ion in ones(head.dense_ions & ions) {
                let weights = shorts.spread(record.dense_column(ion).weights);
                products = products + weights.scaled(shorts.splat(tags[ion].factor));
            }
            let columns = products.scaled(shorts.load(&record.scales()));
            let kept = KEPT_LANES.as_flattened()[LANES - head.lanes()..].first_chunk();
            let bounds = (columns + shorts.load(&sums.singles) + shorts.splat(1))
                .min(shorts.load(kept.expect("a group has a lane")));
            let (highest, bounds) = (bounds.highest(), bounds.shorts());
            found[count] = Candidate {
                bounds,
                highest,
                group: group as u16,
                nth: nth as u16,
                first_group: record.first_group(),
            };
            count += usize::from(highest >= least);
        }
        candidates.keep(count);
    }
}

/// The bytes that are read of a column often lie in two lines.
#[inline(always)]
fn ask_for_columns(sheet: &[u8], starts: Option<&Words>) {
    let Some(starts) = starts else { return };
    for &start in starts {
        prefetch::ends::<LANES>(prefetch::address_of(sheet).wrapping_add(start as usize));
    }
}

/// A single's column is the unit, so it is scaled by the single's whole product.
#[inline(always)]
fn terms_of<V: Vectors>(postings: Vector<V>, tags: Vector<V>) -> Vector<V> {
    // In the high half, the value times 2^16 over 1,020, which is a whole share, is a little over 64.25
    // times the value. The product is rounded down here, and once more with the unit.
    let value = postings << (22 - Posting::VALUE_SHIFT) & 255 << 22;
    let product = (value + (value >> 8) + (1 << 16)).scale_halves(tags & 0xffff_0000) + (2 << 16);
    let is_column = postings << Posting::IS_COLUMN.leading_zeros();
    let place = (postings & Posting::SLOT) << (2 * LANES).ilog2();
    is_column.if_negative(tags & 0xffff_0000 | LANES as u32, product) | place
}
