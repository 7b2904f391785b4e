//! A bound for every group of a range, from the dense rows and the postings that the query reaches.
//!
//! The walk lists those postings as pairs, and one long loop then adds up their products. A column
//! counts for its whole group, and a single only for the *class* of its lane: the bound is the sum
//! of the rows and the columns, plus the highest of the classes' own sums.

use bytemuck::{Pod, Zeroable};

use super::pairs::{Pairs, Tag};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_bins::{MAX_RUNS, QueryBins};
use super::sheet_range::{SLOTS, SheetRange, TILES};
use super::vectors::{VECTOR, Vector, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::dense::{DENSE_BINS, SHARES_PER_BYTE};
use crate::sheet::posting::{Line, Posting};
use crate::sheet::{Damaged, TILE, ones};

/// Groups' bounds count in this unit, so that a product fits 16 bits.
pub(super) const GROUP_UNIT: u32 = SHARES_PER_BYTE;
/// Lanes whose numbers are equal modulo this share a sum. Eight rule out hardly more groups.
const CLASSES: usize = 4;
/// The sums of one class. With the extra vector, a group's sums lie in different sets of the cache.
const ROW: usize = SLOTS + VECTOR;
const TILE_VECTORS: usize = TILE / VECTOR;
/// The vectors of pairs whose terms are worked out together.
const TERM_VECTORS: usize = 128;

/// For each slot.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct GroupBounds([[Words; TILE_VECTORS]; TILES]);

impl GroupBounds {
    /// Those of a tile's groups whose bound is at least `least`.
    #[inline(always)]
    pub fn reaching(&self, vectors: impl Vectors, tile: usize, least: u32) -> u64 {
        let mut groups = 0;
        for (part, bounds) in self.0[tile % TILES].iter().enumerate() {
            groups |= u64::from(vectors.load(bounds).at_least(least)) << (VECTOR * part);
        }
        groups
    }
}

/// Memory for one range at a time.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums {
    /// A row for each class and then one for the columns, all zero between ranges. The rest is
    /// never touched, but with so many any 16 bits are a place.
    sums: [u32; 1 << 16],
    terms: [[Term; VECTOR]; TERM_VECTORS],
    /// For each run, the bins and groups that it wants: see [`Vector::halves_within`].
    lowest: [Words; MAX_RUNS / VECTOR],
    widths: [Words; MAX_RUNS / VECTOR],
}

/// A query weight times a share, and the place of the sum that it belongs to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
struct Term {
    product: u16,
    place: u16,
}

impl Sums {
    /// Replaces `pairs` with those of the range.
    #[inline(always)]
    pub fn walk(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        (query, plan): (&QueryBins, &Plan),
        pairs: &mut Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) -> Result<(), Damaged> {
        let lowest = Posting::new(0, 0, range.groups.start as u32, 0).0;
        let widths = Posting::new(0, 255, range.groups.len() as u32 - 1, 31).0;
        for part in 0..query.vectors() {
            let first_bins = vectors.load(&parts_of(&query.first_bins)[part]);
            self.lowest[part] = (first_bins << Posting::BIN_SHIFT | lowest).words();
            let bins = vectors.load(&parts_of(&query.widths)[part]);
            self.widths[part] = (bins << Posting::BIN_SHIFT | widths).words();
        }
        let (lowest, widths) = (self.lowest.as_flattened(), self.widths.as_flattened());
        const AT_ONCE: usize = 16;
        let lines = range.sheet.lines();
        let filters = (lines, lowest, widths);
        let (whole, rest) = plan.visits().as_chunks::<AT_ONCE>();
        pairs.clear();
        for (nth, visits) in whole.iter().enumerate() {
            prefetch_queue.ask::<8>();
            // That draws them into the first-level cache, and makes up for dropped requests.
            for visit in whole.get(nth + 2).unwrap_or(visits) {
                prefetch::line(prefetch::address_of(lines) + LINE * Tag::of(visit).line());
            }
            read_lines(vectors, visits, filters, pairs)?;
        }
        read_lines(vectors, rest, filters, pairs)?;
        pairs.pad();
        Ok(())
    }

    /// Adds the pairs' products to the sums, which [`Self::collect`] must then take.
    #[inline(always)]
    pub fn add(
        &mut self,
        vectors: impl Vectors,
        pairs: &Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (postings, tags) = pairs.padded();
        for (postings, tags) in postings.chunks(TERM_VECTORS).zip(tags.chunks(TERM_VECTORS)) {
            prefetch_queue.ask::<20>();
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
        for terms in self.terms[..vectors].chunks(4) {
            prefetch_queue.ask::<8>();
            for terms in terms {
                for term in terms {
                    let sum = &mut self.sums[usize::from(term.place)];
                    *sum = sum.wrapping_add(term.product.into());
                }
            }
        }
    }

    /// Makes the bounds from the dense rows and the sums, and leaves the sums zero.
    ///
    /// No bound overflows: a group has 800 peaks at most, and each is in one run at most.
    #[inline(always)]
    pub fn collect(
        &mut self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        bounds: &mut GroupBounds,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (mut reached, mut count) = ([(0u32, 0); DENSE_BINS], 0);
        for (reached, dense_bin) in reached.iter_mut().zip(ones(plan.dense_bins)) {
            let row = dense_bin * range.sheet.entry().tiles();
            (*reached, count) = ((row as u32, plan.dense_tag(dense_bin).weight()), count + 1);
        }
        let (rows, sums) = (range.sheet.dense_rows(), self.sums.as_chunks_mut::<VECTOR>().0);
        for tile in range.tiles() {
            prefetch_queue.ask::<7>();
            let mut totals = [vectors.splat(0); TILE_VECTORS];
            for &(row, weight) in &reached[..count] {
                for (total, bytes) in totals.iter_mut().zip(rows[row as usize + tile].as_chunks().0)
                {
                    *total = *total + vectors.widen(bytes).times(weight);
                }
            }
            for (part, total) in totals.into_iter().enumerate() {
                let slots = tile % TILES * TILE_VECTORS + part;
                let mut highest = vectors.splat(0);
                for class in 0..CLASSES {
                    let singles = std::mem::take(&mut sums[class * ROW / VECTOR + slots]);
                    highest = highest.max(vectors.load(&singles));
                }
                let columns = std::mem::take(&mut sums[CLASSES * ROW / VECTOR + slots]);
                bounds.0[tile % TILES][part] = (total + highest + vectors.load(&columns)).words();
            }
        }
    }
}

#[inline(always)]
fn read_lines(
    vectors: impl Vectors,
    visits: &[u32],
    (lines, lowest, widths): (&[Line], &[u32], &[u32]),
    pairs: &mut Pairs,
) -> Result<(), Damaged> {
    let mut writer = pairs.writer();
    for visit in visits {
        let tag = Tag::of(visit);
        let line = vectors.load(&lines.get(tag.line()).ok_or(Damaged)?.0);
        let kept = line.halves_within(first(Line::POSTINGS), lowest[tag.run()], widths[tag.run()]);
        writer.push_tagged(line, vectors.splat(*visit), kept);
    }
    let count = writer.finish();
    pairs.keep(count);
    Ok(())
}

#[inline(always)]
fn terms_of<V: Vectors>(postings: Vector<V>, tags: Vector<V>) -> Vector<V> {
    let value = postings >> Posting::VALUE_SHIFT & 255;
    // `share_of_level`, for the level in the value's high five bits.
    let column_share = ((value & 0x38) + 72) << (value >> 6);
    let class = postings & (Posting::IS_COLUMN | (CLASSES as u32 - 1));
    let share = class.if_at_most(CLASSES as u32 - 1, value, column_share);
    let product = (share.times(tags & Tag::WEIGHT) + (GROUP_UNIT - 1)) >> GROUP_UNIT.ilog2();
    let slot = postings >> Posting::GROUP_SHIFT & (SLOTS as u32 - 1);
    (class.min(CLASSES as u32).times(ROW as u32) + slot) << 16 | product
}
