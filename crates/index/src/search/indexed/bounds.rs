//! A bound for every group of a range, from the dense rows and the postings that the query reaches.
//!
//! The walk lists those postings as pairs, and one long loop then adds up their products. A column
//! counts for its whole group, and a single only for the *class* of its lane: the bound is the sum
//! of the rows and the columns, plus the highest of the classes' own sums.

use bytemuck::{Pod, Zeroable};

use super::pairs::{AT_ONCE, Pairs, Tag};
use super::plan::{Plan, Visit};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{ShortVectors, Shorts, VECTOR, Vector, Vectors};
use crate::sheet::dense::{DENSE_IONS, SHARES_PER_BYTE};
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{Damaged, TILE, WHOLE_SHARE};

/// A group's bound is a sum of factors times shares, without so many low bits. No sum then passes 16
/// bits: the shares of a class's singles, or of 128 columns, add up to less than 52 wholes.
const DROPPED_BITS: u32 = 13;
/// Lanes whose numbers are equal modulo this share a sum. Eight rule out hardly more groups.
const CLASSES: usize = 4;
const TILE_VECTORS: usize = TILE / VECTOR;
/// The vectors of pairs whose terms are worked out together.
const TERM_VECTORS: usize = 128;

/// For each slot.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct GroupBounds([[Shorts; TILE_VECTORS]; TILES]);

impl GroupBounds {
    /// The least that a group's bound can be if one of its lanes has this one.
    #[inline(always)]
    pub fn least_for(lane_bound: u16) -> u16 {
        (u32::from(lane_bound) * WHOLE_SHARE).div_ceil(1 << DROPPED_BITS) as u16
    }

    /// Those of a tile's groups whose bound is at least `least`.
    #[inline(always)]
    pub fn reaching(&self, vectors: impl Vectors, tile: usize, least: u16) -> u64 {
        let (shorts, [a, b, c, d]) = (vectors.shorts(), &self.0[tile % TILES]);
        u64::from(shorts.load(a).at_least(shorts.load(b), least))
            | u64::from(shorts.load(c).at_least(shorts.load(d), least)) << 32
    }
}

/// Memory for one range at a time.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums {
    /// The low bits of a posting are its place: the classes have the even rows, and the columns the
    /// second. The rest is never touched, but with so many any 16 bits are a place.
    sums: [GroupBounds; (1 << 16) / SLOTS],
    terms: [[Term; VECTOR]; TERM_VECTORS],
}

/// A factor times a share, and the place of the sum that it belongs to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Term {
    pub place: u16,
    pub product: u16,
}

/// Replaces `pairs` with those of the range. A few belong to groups just outside it.
#[inline(always)]
pub(super) fn walk(
    vectors: impl Vectors,
    range: &SheetRange<'_>,
    (query, plan): (&QueryRuns, &Plan),
    pairs: &mut Pairs,
    prefetch_queue: &mut PrefetchQueue,
) -> Result<(), Damaged> {
    let ((visits, tags), lines) = (plan.visits(), range.sheet.lines());
    let mut writer = pairs.writer(VECTOR * AT_ONCE * visits.len());
    let (mut queue, mut outcome) = (prefetch_queue.front(), Ok(()));
    let mut ahead = visits.iter().skip(6);
    for (visits, tags) in visits.iter().zip(tags) {
        if crate::knob(5) & 1 == 1 { for visit in ahead.next().unwrap_or(visits) {
            crate::prefetch::line(lines.as_ptr().wrapping_add(visit.line.into()).addr());
        } }
        queue.ask::<2>();
        writer.extend(#[inline(always)] |room| {
            for nth in 0..AT_ONCE {
                let (Visit { postings, line }, run) = (&visits[nth], Tag::of(&tags[nth]).run());
                let Some(line) = lines.get(usize::from(*line)) else { return outcome = Err(Damaged) };
                let (line, tag) = (vectors.load(line), vectors.splat(tags[nth]));
                let kept = (line - query.origins[run]).signed_below_among(query.limits[run], postings);
                room.push_tagged(line, tag, kept);
            }
        });
    }
    writer.finish();
    outcome
}

impl Sums {
    /// Adds up the pairs' products, for [`Self::collect`].
    #[inline(always)]
    pub fn add(
        &mut self,
        vectors: impl Vectors,
        (range, pairs): (&SheetRange<'_>, &Pairs),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        for tile in range.tiles() {
            for row in [0, 1, 2, 4, 6] {
                self.sums[row].0[tile % TILES] = Zeroable::zeroed();
            }
        }
        let (postings, tags) = pairs.padded();
        for (postings, tags) in postings.chunks(TERM_VECTORS).zip(tags.chunks(TERM_VECTORS)) {
            prefetch_queue.ask::<16>();
            for (terms, (postings, tags)) in self.terms.iter_mut().zip(postings.iter().zip(tags)) {
                *terms =
                    bytemuck::cast(terms_of(vectors.load(postings), vectors.load(tags)).words());
            }
            self.add_terms(postings.len(), prefetch_queue);
        }
    }

    /// This needs no vectors, so one copy serves every processor.
    #[inline(never)]
    fn add_terms(&mut self, vectors: usize, prefetch_queue: &mut PrefetchQueue) {
        let sums: &mut [u16; 1 << 16] = bytemuck::must_cast_mut(&mut self.sums);
        let mut queue = prefetch_queue.front();
        for terms in &self.terms[..vectors] {
            queue.ask::<1>();
            for term in terms {
                let sum = &mut sums[usize::from(term.place)];
                *sum = sum.wrapping_add(term.product);
            }
        }
    }

    /// Makes the bounds from the dense rows and the sums.
    #[inline(always)]
    pub fn collect(
        &self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        bounds: &mut GroupBounds,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        // A product with a row lacks 8 bits, and its share 2 more.
        const ROW_UNITS: u16 = (1 << (DROPPED_BITS - 8)) / SHARES_PER_BYTE as u16;
        let (shorts, ions, mut queue) =
            (vectors.shorts(), plan.reached_ions(), prefetch_queue.front());
        for (rows, tile) in range.sheet.dense_rows()[range.tiles()].iter().zip(range.tiles()) {
            queue.ask::<4>();
            // They start with all that rounding down can lose.
            let mut totals = [shorts.splat(ions.len() as u16 + ROW_UNITS - 1); TILE_VECTORS];
            for ion in ions.iter().map(|&ion| ion as usize % DENSE_IONS) {
                let factor = shorts.splat(plan.dense_tag(ion).factor);
                for (half, bytes) in rows[ion].0.iter().enumerate() {
                    let (high, low) = (shorts.load(bytes), shorts.load(bytes).low_bytes_raised());
                    totals[half] = totals[half] + high.scaled(factor);
                    totals[2 + half] = totals[2 + half] + low.scaled(factor);
                }
            }
            for (part, total) in totals.into_iter().enumerate() {
                let mut singles = shorts.splat(0);
                for class in 0..CLASSES {
                    singles = singles.max(shorts.load(&self.sums[2 * class].0[tile % TILES][part]));
                }
                let columns = shorts.load(&self.sums[1].0[tile % TILES][part]);
                let dense = total.scaled(shorts.splat(u16::MAX / ROW_UNITS + 1));
                bounds.0[tile % TILES][part] = (dense + columns + singles).shorts();
            }
        }
    }
}

#[inline(always)]
fn terms_of<V: Vectors>(postings: Vector<V>, tags: Vector<V>) -> Vector<V> {
    const COLUMN_PLACE: u32 = Posting::IS_COLUMN | Posting::SLOT;
    const SINGLE_PLACE: u32 = (CLASSES as u32 - 1) << Posting::NUMBER_SHIFT | Posting::SLOT;
    // Shares are raised by so many bits that a product's high half is what counts.
    const RAISED: u32 = u16::BITS - DROPPED_BITS;
    let value = postings >> (Posting::VALUE_SHIFT - RAISED) & 255 << RAISED;
    // `share_of_level`, for the level in the value's high five bits.
    let of_level = ((value & 0x38 << RAISED) + (72 << RAISED)) << (value >> (6 + RAISED));
    let is_column = postings << Posting::IS_COLUMN.leading_zeros();
    let product = is_column.if_negative(of_level, value).times(tags) + 0xffff;
    product & 0xffff_0000 | postings & is_column.if_negative(COLUMN_PLACE, SINGLE_PLACE)
}
