//! A bound for every group of a range, from the dense rows and the postings that the query reaches.
//!
//! The walk lists those postings as pairs, and one long loop then adds up their products. A column
//! counts for its whole group, and a single only for the *class* of its lane: the bound is the sum
//! of the rows and the columns, plus the highest of the classes' own sums.

use bytemuck::{Pod, Zeroable};

use super::lists::window;
use super::pairs::{AT_ONCE, Pairs, Room, Tag};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{VECTOR, Vector, Vectors, Words, both_halves};
use crate::prefetch;
use crate::sheet::dense::{DENSE_IONS, DenseRow, SHARES_PER_BYTE};
use crate::sheet::family::{BLOCK_GROUPS, NIBBLES};
use crate::sheet::posting::{Posting, SLOTS};
use crate::sheet::{Damaged, TILE, WHOLE_SHARE, ones};

/// A group's bound is a sum of factors times shares, without so many low bits. No sum then passes 16
/// bits: the shares of a class's singles, or of 64 columns, add up to less than 52 wholes.
const DROPPED_BITS: u32 = 13;
/// A product with a row lacks 8 bits, and its share 2 more. So many of its units make one of a bound.
pub(super) const ROW_UNITS: u16 = (1 << (DROPPED_BITS - 8)) / SHARES_PER_BYTE as u16;
/// Lanes whose numbers are equal modulo this share a sum. Eight rule out hardly more groups.
const CLASSES: usize = NIBBLES;
const TILE_VECTORS: usize = TILE / (2 * VECTOR);
/// The vectors by which a line is asked for again before it is read.
const AHEAD: usize = 16;

/// Half a word for each slot.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct GroupBounds([[Words; TILE_VECTORS]; TILES]);

impl GroupBounds {
    /// The least that a group's bound can be if one of its lanes has this one.
    #[inline(always)]
    pub fn least_for(lane_bound: u16) -> u16 {
        (u32::from(lane_bound) * WHOLE_SHARE).div_ceil(1 << DROPPED_BITS) as u16
    }

    #[inline(always)]
    pub fn of_block(&mut self, block: usize) -> &mut BlockBounds {
        const BLOCKS: usize = SLOTS / BLOCK_GROUPS;
        &mut bytemuck::must_cast_mut::<_, [_; BLOCKS]>(self)[block % BLOCKS]
    }

    /// Those of a tile's groups whose bound is at least `least`.
    #[inline(always)]
    pub fn reaching(&self, vectors: impl Vectors, tile: usize, least: u16) -> u64 {
        let [low, high] = &self.0[tile % TILES];
        u64::from(vectors.load(low).halves_at_least(least))
            | u64::from(vectors.load(high).halves_at_least(least)) << 32
    }
}

/// A number for each group of a family's block, in the unit of a group's bound.
pub(super) type BlockBounds = [u16; BLOCK_GROUPS];
type TileBounds = [BlockBounds; TILE / BLOCK_GROUPS];

/// The parts of a tile's bounds that no core has a share in.
#[derive(Clone, Copy, Zeroable)]
pub(super) struct Rest {
    pub singles: [TileBounds; CLASSES],
    /// For all lanes.
    pub shared: TileBounds,
}

/// Memory for one range at a time.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums {
    /// The low bits of a posting are its place: the classes have the even rows, and the columns the
    /// second, or the fourth if they are in a core. The rest is never touched, but with so many any 16 bits are a place.
    ///
    /// A sum is the high half of a word to which whole terms are added, for some processors store a half
    /// slowly. What their places carry into it only raises a bound.
    sums: [[[[Words; 2]; TILE_VECTORS]; TILES]; (1 << 16) / SLOTS],
    terms: [Words; 2],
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
    let (wholes, tails, words) = (plan.wholes(0), plan.tails(), range.sheet.words());
    let mut writer = pairs.writer(VECTOR * (AT_ONCE * wholes.len() + query.runs));
    let (mut queue, mut outcome) = (prefetch_queue.front::<3>(), Ok(()));

    // Asking again draws a line into the first-level cache, and makes up for dropped requests.
    // A vector lies in two lines, and the second of a whole is the first of the next vector.
    let address_of = |start: usize| words.as_ptr().wrapping_add(start).addr();
    let turns = query.runs.min(Tag::RUNS).div_ceil(AT_ONCE);
    for some in 0..turns {
        queue.ask();
        let ahead = &tails.starts.as_chunks::<AT_ONCE>().0[(some + AHEAD / AT_ONCE).min(turns - 1)];
        ahead.iter().for_each(|&start| {
            prefetch::ends::<{ size_of::<Words>() }>(address_of(start as usize))
        });
        writer.extend(
            #[inline(always)]
            |room| {
                for run in AT_ONCE * some..AT_ONCE * (some + 1) {
                    let Some(postings) = window(words, tails.starts[run] as usize) else {
                        return outcome = Err(Damaged);
                    };
                    visit(vectors, (postings, &tails.sets[run][0]), (query, run), room);
                }
            },
        );
        outcome?;
    }
    for (some, ahead) in wholes.iter().zip(plan.wholes(AHEAD)) {
        queue.ask();
        ahead.iter().for_each(|&whole| prefetch::line(address_of(whole as usize / Tag::RUNS)));
        writer.extend(
            #[inline(always)]
            |room| {
                for &whole in some {
                    let Some(postings) = window(words, whole as usize / Tag::RUNS) else {
                        return outcome = Err(Damaged);
                    };
                    visit(
                        vectors,
                        (postings, &[u8::MAX; 2]),
                        (query, whole as usize % Tag::RUNS),
                        room,
                    );
                }
            },
        );
        outcome?;
    }
    writer.finish();
    Ok(())
}

/// Makes pairs of those among a set of postings that a run holds.
#[inline(always)]
fn visit(
    vectors: impl Vectors,
    (postings, set): (&Words, &[u8; 2]),
    (query, run): (&QueryRuns, usize),
    room: &mut Room<'_>,
) {
    let postings = vectors.load(postings) + query.shifts[run];
    let kept = postings.signed_below_among(query.limits[run], set);
    room.push_tagged(postings, vectors.splat(query.tags[run]), kept);
}

impl Sums {
    /// Adds up the pairs' products, for [`Self::collect`].
    #[inline(always)]
    pub fn add(
        &mut self,
        vectors: impl Vectors,
        (range, plan, pairs): (&SheetRange<'_>, &Plan, &Pairs),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        for tile in range.tiles() {
            for row in [0, 1, 2, 3, 4, 6] {
                self.sums[row][tile % TILES] = Zeroable::zeroed();
            }
        }
        let sums: &mut [u32; 1 << 16] = bytemuck::must_cast_mut(&mut self.sums);
        let (mut queue, mut rows) = prefetch_queue.front_and_again::<2>(plan.rows);
        // Terms are added one vector late, so that nothing waits. They come from memory more cheaply than
        // from a vector.
        self.terms = Zeroable::zeroed();
        let terms = &mut self.terms;
        for (postings, tags) in pairs.in_twos() {
            queue.ask();
            terms[1] = terms_of(vectors.load(&postings[0]), vectors.load(&tags[0])).words();
            add_terms(std::hint::black_box(&terms[0]), sums);
            rows.ask();
            terms[0] = terms_of(vectors.load(&postings[1]), vectors.load(&tags[1])).words();
            add_terms(std::hint::black_box(&terms[1]), sums);
        }
        add_terms(&terms[0], sums);
    }

    /// It lacks the dense rows.
    #[inline(always)]
    pub fn find_rest(&self, vectors: impl Vectors, tile: usize, rest: &mut Rest) {
        let Rest { singles: [a, b, c, d], shared } = rest;
        for (out, row) in [(a, 0), (b, 2), (c, 4), (d, 6), (shared, 1)] {
            let [[first, second], [third, fourth]] = &self.sums[row][tile % TILES];
            *out = bytemuck::cast([
                vectors.load(first).high_halves(vectors.load(second)).words(),
                vectors.load(third).high_halves(vectors.load(fourth)).words(),
            ]);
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
        let (ions, mut queue) = (plan.reached_ions(), prefetch_queue.front::<4>());
        let mut factors = [0; DENSE_IONS];
        for (factor, &ion) in factors.iter_mut().zip(ions) {
            *factor = both_halves(plan.dense_tags()[ion as usize % DENSE_IONS].factor);
        }
        for (rows, tile) in range.sheet.dense_rows()[range.tiles()].iter().zip(range.tiles()) {
            queue.ask();
            let dense = add_rows(
                vectors,
                rows,
                ions.iter().map(|&ion| ion as usize).zip(factors.iter().copied()),
                ions.len(),
            );
            for (part, dense) in dense.into_iter().enumerate() {
                let mut posted = [vectors.splat(0); 2];
                for (half, posted) in posted.iter_mut().enumerate() {
                    let sums_of = |row: usize| &self.sums[row][tile % TILES][part][half];
                    for class in 0..CLASSES {
                        *posted = posted.max(vectors.load(sums_of(2 * class)));
                    }
                    *posted = posted
                        .add_halves(vectors.load(sums_of(1)))
                        .add_halves(vectors.load(sums_of(3)));
                }
                bounds.0[tile % TILES][part] =
                    dense.add_halves(posted[0].high_halves(posted[1])).words();
            }
        }
    }
}

impl Rest {
    /// Adds a set of dense ions.
    #[inline(always)]
    pub fn add_rows(
        &mut self,
        vectors: impl Vectors,
        (range, plan): (&SheetRange<'_>, &Plan),
        tile: usize,
        ions: u64,
    ) {
        let terms = ones(ions).map(|ion| (ion, both_halves(plan.dense_tags()[ion].factor)));
        let rows = &range.sheet.dense_rows()[tile];
        let [high, low] = add_rows(vectors, rows, terms, ions.count_ones() as usize);
        let [first, second]: [Words; TILE_VECTORS] = bytemuck::cast(self.shared);
        let sums = [high.add_halves(vectors.load(&first)), low.add_halves(vectors.load(&second))];
        self.shared = bytemuck::cast([sums[0].words(), sums[1].words()]);
    }
}

/// Each of the `count` terms is an ion, and its factor in both halves.
#[inline(always)]
fn add_rows<V: Vectors>(
    vectors: V,
    rows: &[DenseRow; DENSE_IONS],
    terms: impl Iterator<Item = (usize, u32)>,
    count: usize,
) -> [Vector<V>; TILE_VECTORS] {
    // They start with all that rounding down can lose.
    let [mut high, mut low] = [vectors.splat(both_halves(count as u16 + ROW_UNITS - 1)); 2];
    for (ion, factor) in terms {
        let row = vectors.load(bytemuck::must_cast_ref(&rows[ion % DENSE_IONS]));
        high = high.add_halves(row.scale_halves(factor));
        low = low.add_halves(row.raise_halves().scale_halves(factor));
    }
    let scale = both_halves(u16::MAX / ROW_UNITS + 1);
    [high.scale_halves(scale), low.scale_halves(scale)]
}

#[inline(always)]
fn add_terms(terms: &Words, sums: &mut [u32; 1 << 16]) {
    for &term in terms {
        let sum = &mut sums[usize::from(term as u16)];
        *sum = sum.wrapping_add(term);
    }
}

/// A *term* has a factor times a share in its high half, and the place of its sum in the low one.
#[inline(always)]
fn terms_of<V: Vectors>(postings: Vector<V>, tags: Vector<V>) -> Vector<V> {
    const COLUMN_PLACE: u32 = Posting::IS_CORE | Posting::IS_COLUMN | Posting::SLOT;
    const SINGLE_PLACE: u32 = (CLASSES as u32 - 1) << Posting::LANE_SHIFT | Posting::SLOT;
    // A share lies in a word's high half, raised by so many bits that scaling drops the right ones.
    const RAISED: u32 = u32::BITS - DROPPED_BITS;
    let value = postings << (RAISED - Posting::VALUE_SHIFT) & 255 << RAISED;
    // `share_of_level`, for the level in the value's high five bits.
    let of_level = ((value & 0x38 << RAISED) + (72 << RAISED)) << (value >> (6 + RAISED));
    let is_column = postings << Posting::IS_COLUMN.leading_zeros();
    let product = is_column.if_negative(of_level, value).scale_halves(tags) + (1 << 16);
    product | postings & is_column.if_negative(COLUMN_PLACE, SINGLE_PLACE)
}
