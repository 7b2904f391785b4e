//! The sum over a family's core, for the 128 lanes of a block at once.
//!
//! A row takes the factor of the heaviest query peak that reaches it. Of several rows that have the same
//! such peak, only one can pair with it, and each of the others at best with its second heaviest. So
//! each is a *plain* term with its second factor, and a *rival* with the difference. Only the highest rival counts.
//!
//! The levels lack the factors times the lane's [errors](crate::sheet::family). Any part of the factors that is
//! a multiple of the rows' means adds nothing to that. So it is at most the length of what is left of the
//! factors, times the length of the errors. That is one more term, and is small for a query of the same peptide.
//!
//! A term's products with its row's levels are worked out once, as bytes. One shuffle then gives those of many
//! lanes, and a *bundle* of plain terms is added up in bytes too.

use std::ops::Range;

use bytemuck::{cast, must_cast_ref};

use super::bounds::{BlockBounds, DROPPED_BITS};
use super::pairs::{PADDED_PEAKS, Tag};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::vectors::{VECTOR, Vector, Vectors, parts_of};
use crate::sheet::dense::SHARES_PER_BYTE;
use crate::sheet::family::{BLOCK_GROUPS, Core, LEVELS, MAX_ROWS, NIBBLES, RowLine};
use crate::sheet::LANES;

/// Those of all the families that a range has opened.
pub(super) struct CoreTerms {
    plain: Vec<Term>,
    rivals: Vec<Term>,
    /// What the open bundle has left of a byte.
    room: u8,
    /// Those of the last core that have a term.
    rows: [u32; MAX_ROWS],
    row_count: usize,
}

/// Where one core's terms lie.
#[derive(Clone, Default)]
pub(super) struct Places {
    pub plain: Range<usize>,
    pub rivals: Range<usize>,
}

#[derive(Clone, Copy)]
struct Term {
    /// For each level, in the unit of a group's bound.
    products: [u8; LEVELS],
    row: u8,
    /// It ends a bundle, or the rivals for one peak.
    is_last: bool,
}

impl Term {
    /// Its factor is one of so many `parts` of this one.
    #[inline(always)]
    fn new(core: &Core<'_>, row: usize, factor: u32, parts: u32) -> Term {
        let factor = if parts == 1 { factor } else { factor.div_ceil(parts) };
        let products = core.levels[row].map(|level| product(level, factor) as u8);
        Term { products, row: row as u8, is_last: false }
    }

    /// For each product to fit a byte, a factor must be split into so many.
    #[inline(always)]
    fn parts(core: &Core<'_>, row: usize, factor: u32) -> u32 {
        product(core.levels[row][LEVELS - 1], factor) / 254 + 1
    }
}

#[inline(always)]
fn product(level: u8, factor: u32) -> u32 {
    (u32::from(level) * factor).div_ceil((1 << DROPPED_BITS) / SHARES_PER_BYTE)
}

impl Default for CoreTerms {
    fn default() -> CoreTerms {
        CoreTerms { plain: Vec::new(), rivals: Vec::new(), room: 0, rows: [0; _], row_count: 0 }
    }
}

impl CoreTerms {
    #[inline(always)]
    pub fn clear(&mut self) {
        self.plain.clear();
        self.rivals.clear();
    }

    #[inline(always)]
    pub fn add(
        &mut self,
        vectors: impl Vectors,
        core: &Core<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> Places {
        let (mut best, mut count) = ([[0; 2]; MAX_ROWS], 0);
        let (mut queue, mut highest) = (prefetch_queue.front::<1>(), [u32::MAX; PADDED_PEAKS]);
        (0..query.peak_count).for_each(|it| highest[it] = query.lowest[it] + query.spans[it]);
        for (extent, row) in core.extents.iter().zip(0..) {
            queue.ask();
            let first = highest.partition_point(|&it| it < extent.lowest());
            let reaching = (first..query.peak_count)
                .take_while(|&it| query.lowest[it] <= extent.lowest() + extent.width());
            // Each is a factor above the number of its peak.
            let keys = reaching.map(|it| u32::from(Tag::of(&query.tags[it]).factor) << 16 | it as u32);
            let two = keys.fold([0, 0], |[one, other], key| [one.max(key), other.max(one.min(key))]);
            (best[count % MAX_ROWS], self.rows[count % MAX_ROWS]) = (two, row);
            count += usize::from(two[0] != 0);
        }

        let (starts, rows) = ([self.plain.len(), self.rivals.len()], self.rows);
        let (mut factors, mut rows) = ([[0; MAX_ROWS]; 2], &rows[..]);
        for alike in best[..count].chunk_by(|one, other| one[0] == other[0]) {
            let rows = rows.split_off(..alike.len()).expect("each has a row");
            let (first, mut parts) = (alike[0][0] >> 16, 0);
            for (keys, row) in alike.iter().zip(rows.iter().map(|&it| it as usize % MAX_ROWS)) {
                let least = if alike.len() == 1 { first } else { keys[1] >> 16 };
                (factors[0][row], factors[1][row]) = (least as u16, first as u16);
                self.add_plain(core, row, least);
                if alike.len() > 1 {
                    parts = parts.max(Term::parts(core, row, first - least));
                }
            }
            for _ in 0..parts {
                for ((keys, &row), nth) in alike.iter().zip(rows).zip(1..) {
                    let term = Term::new(core, row as usize, first - (keys[1] >> 16), parts);
                    self.rivals.push(Term { is_last: nth == alike.len(), ..term });
                }
            }
        }
        self.add_plain(core, core.extents.len(), length_beside(core, &factors));
        self.end_bundle();
        (self.rows[count], self.row_count) = (core.extents.len() as u32, count + 1);
        Places { plain: starts[0]..self.plain.len(), rivals: starts[1]..self.rivals.len() }
    }

    #[inline(always)]
    fn add_plain(&mut self, core: &Core<'_>, row: usize, factor: u32) {
        let parts = Term::parts(core, row, factor);
        let term = Term::new(core, row, factor, parts);
        for _ in 0..parts * u32::from(factor > 0) {
            if term.products[LEVELS - 1] > self.room {
                self.end_bundle();
            }
            self.room -= term.products[LEVELS - 1];
            self.plain.push(term);
        }
    }

    #[inline(always)]
    fn end_bundle(&mut self) {
        self.plain.last_mut().into_iter().for_each(|term| term.is_last = true);
        self.room = u8::MAX;
    }

    /// Asks for what the last core's terms need of these blocks.
    #[inline(always)]
    pub fn prefetch(
        &self,
        vectors: impl Vectors,
        core: &Core<'_>,
        blocks: impl Iterator<Item = usize>,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let rows = core.levels.len();
        for block in blocks {
            let (mut queue, mut pages) = prefetch_queue.back_and_pages(core.lines, MAX_ROWS, 0);
            pages.push_one(((block + 1) * rows - 1) as u32, true);
            for (part, some) in
                parts_of(&self.rows)[..self.row_count.div_ceil(VECTOR)].iter().enumerate()
            {
                let count = VECTOR.min(self.row_count - VECTOR * part);
                queue.push_first(vectors.load(some) + (block * rows) as u32, count);
            }
        }
    }

    /// For each class of lanes and each group of a block, the highest sum, in the unit of a group's bound.
    #[inline(always)]
    pub fn add_up<V: Vectors>(
        &self,
        vectors: V,
        (core, places): (&Core<'_>, &Places),
        block: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) -> [BlockBounds; NIBBLES] {
        let lines = &core.lines[block * core.levels.len()..][..core.levels.len()];
        let (mut queue, nothing) = (prefetch_queue.front::<5>(), vectors.splat(0));
        let (mut sums, mut bundle) = ([nothing; NIBBLES], [nothing; 2]);
        for term in &self.plain[places.plain.clone()] {
            let [low, high] = products(vectors, lines, term);
            bundle = [bundle[0] + low, bundle[1] + high];
            if term.is_last {
                queue.ask();
                let more = by_class(std::mem::replace(&mut bundle, [nothing; 2]));
                (0..NIBBLES).for_each(|class| sums[class] = sums[class].add_halves(more[class]));
            }
        }
        let mut best = [nothing; NIBBLES];
        for term in &self.rivals[places.rivals.clone()] {
            let products = by_class(products(vectors, lines, term));
            for class in 0..NIBBLES {
                best[class] = best[class].max_halves(products[class]);
                if term.is_last {
                    (sums[class], best[class]) = (sums[class].add_halves(best[class]), nothing);
                }
            }
        }
        let mut highest = [[0; BLOCK_GROUPS]; NIBBLES];
        for (highest, sums) in highest.iter_mut().zip(sums) {
            let [a, b, c, d]: [[u16; BLOCK_GROUPS]; LANES / NIBBLES] = cast(sums.words());
            for group in 0..BLOCK_GROUPS {
                highest[group] = a[group].max(b[group]).max(c[group].max(d[group]));
            }
        }
        highest
    }
}

/// The most that the length of the factors can be, less a multiple of the rows' means. A row's factor is
/// either of its two.
#[inline(always)]
fn length_beside(core: &Core<'_>, [least, most]: &[[u16; MAX_ROWS]; 2]) -> u32 {
    let mut means = [0; MAX_ROWS];
    means[..core.means.len()].copy_from_slice(core.means);
    let (mut dot, mut squares) = (0, 1);
    for (&mean, &factor) in means.iter().zip(most) {
        dot += u32::from(mean) * u32::from(factor);
        squares += u32::from(mean) * u32::from(mean);
    }
    // Any multiple is right, and the nearest is best. It has four bits after its point, and so has each distance.
    let (multiple, mut sum) = ((16 * u64::from(dot) / u64::from(squares)) as u32, 0);
    for row in 0..MAX_ROWS {
        let along = multiple * u32::from(means[row]);
        let distance = |factor: u16| (16 * u32::from(factor)).abs_diff(along);
        sum += u64::from(distance(least[row]).max(distance(most[row]))).pow(2);
    }
    ((sum as f64).sqrt() / 16.0) as u32 + 1
}

/// A term's products for the low nibbles of its line, and for the high ones.
#[inline(always)]
fn products<V: Vectors>(vectors: V, lines: &[RowLine], term: &Term) -> [Vector<V>; 2] {
    const NIBBLE: u32 = 0x0f0f_0f0f;
    let line = vectors.load(must_cast_ref(&lines[usize::from(term.row)]));
    [(line & NIBBLE).look_up(&term.products), (line >> 4 & NIBBLE).look_up(&term.products)]
}

/// Widens those bytes to halves.
#[inline(always)]
fn by_class<V: Vectors>([low, high]: [Vector<V>; 2]) -> [Vector<V>; NIBBLES] {
    const BYTE: u32 = 0x00ff_00ff;
    [low & BYTE, high & BYTE, low >> 8 & BYTE, high >> 8 & BYTE]
}
