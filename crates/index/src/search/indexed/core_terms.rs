//! The sum over a family's core, for the 128 lanes of a block at once.
//!
//! A row takes the factor of the heaviest query peak that reaches it. Of several rows that have the same
//! such peak, only one can pair with it, and each of the others at best with its second heaviest. So
//! each is a *plain* term with its second factor, and a *rival* with the difference. Only the highest rival counts.
//!
//! The levels lack the factors times the lane's [errors](crate::sheet::family). Any part of the factors that is
//! a multiple of the rows' means adds nothing to that. So it is at most the length of what is left of the
//! factors, times the length of the errors. That is one more term, and is small for a query of the same peptide.

use std::ops::Range;

use bytemuck::{cast, must_cast_ref};

use super::bounds::{BlockBounds, ROW_UNITS};
use super::pairs::{AT_ONCE, PADDED_PEAKS, Tag};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::vectors::{VECTOR, Vector, Vectors, both_halves, parts_of};
use crate::sheet::LANES;
use crate::sheet::family::{BLOCK_GROUPS, Core, LEVELS, MAX_ROWS, NIBBLES, RowLine};

/// Those of all the families that a range has opened.
pub(super) struct CoreTerms {
    plain: Vec<Term>,
    rivals: Vec<Term>,
    /// Those of the last core that have a term.
    rows: [u32; MAX_ROWS],
    row_count: usize,
}

/// Where one core's terms lie.
#[derive(Clone, Default)]
pub(super) struct Places {
    pub plain: Range<usize>,
    pub rivals: Range<usize>,
    /// How many of them have a factor.
    pub lossy: usize,
}

#[derive(Clone, Copy)]
struct Term {
    /// In both halves.
    factor: u32,
    row: u8,
    /// No rival for the same peak follows.
    is_last: bool,
}

impl Default for CoreTerms {
    fn default() -> CoreTerms {
        CoreTerms { plain: Vec::new(), rivals: Vec::new(), rows: [0; _], row_count: 0 }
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
            let keys =
                reaching.map(|it| u32::from(Tag::of(&query.tags[it]).factor) << 16 | it as u32);
            let two =
                keys.fold([0, 0], |[one, other], key| [one.max(key), other.max(one.min(key))]);
            (best[count % MAX_ROWS], self.rows[count % MAX_ROWS]) = (two, row);
            count += usize::from(two[0] != 0);
        }

        let (starts, mut rows) = ([self.plain.len(), self.rivals.len()], self.rows.iter());
        let mut factors = [[0; MAX_ROWS]; 2];
        for alike in best[..count].chunk_by(|one, other| one[0] == other[0]) {
            for ((nth, keys), &row) in (1..).zip(alike).zip(&mut rows) {
                let is_last = nth == alike.len();
                let term = |factor| Term { factor: both_halves(factor), row: row as u8, is_last };
                let [first, second] = keys.map(|key| (key >> 16) as u16);
                let least = if alike.len() == 1 { first } else { second };
                self.plain.extend((least > 0).then_some(term(least)));
                self.rivals.extend((alike.len() > 1).then_some(term(first - least)));
                (factors[0][row as usize % MAX_ROWS], factors[1][row as usize % MAX_ROWS]) =
                    (least, first);
            }
        }
        let (mut left, row) = (length_beside(core, &factors), core.extents.len() as u8);
        while left > 0 {
            let factor = left.min(u16::MAX.into());
            self.plain.push(Term { factor: both_halves(factor as u16), row, is_last: true });
            left -= factor;
        }
        let lossy = self.plain.len() + self.rivals.len() - starts[0] - starts[1];
        let filled_up = self.plain.len().next_multiple_of(AT_ONCE);
        self.plain.resize(filled_up, Term { factor: 0, row, is_last: true });
        (self.rows[count], self.row_count) = (row.into(), count + 1);
        Places { plain: starts[0]..self.plain.len(), rivals: starts[1]..self.rivals.len(), lossy }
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
        let products = |term: &Term| products(vectors, (core.levels, lines), term);
        let mut queue = prefetch_queue.front::<AT_ONCE>();
        // They start with all that rounding down can lose.
        let terms = places.lossy;
        let mut sums = [vectors.splat(both_halves(terms as u16 + ROW_UNITS - 1)); NIBBLES];
        for some in self.plain[places.plain.clone()].as_chunks::<AT_ONCE>().0 {
            queue.ask();
            for term in some {
                let more = products(term);
                (0..NIBBLES).for_each(|class| sums[class] = sums[class].add_halves(more[class]));
            }
        }
        let mut best = [vectors.splat(0); NIBBLES];
        for term in &self.rivals[places.rivals.clone()] {
            let products = products(term);
            for class in 0..NIBBLES {
                best[class] = best[class].max_halves(products[class]);
                if term.is_last {
                    (sums[class], best[class]) =
                        (sums[class].add_halves(best[class]), vectors.splat(0));
                }
            }
        }
        let mut highest = [[0; BLOCK_GROUPS]; NIBBLES];
        for (highest, sums) in highest.iter_mut().zip(sums) {
            let [a, b, c, d]: [[u16; BLOCK_GROUPS]; LANES / NIBBLES] = cast(sums.words());
            for group in 0..BLOCK_GROUPS {
                highest[group] = a[group].max(b[group]).max(c[group].max(d[group])) / ROW_UNITS;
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

/// A term's products for each class of lanes. They lack 8 bits.
#[inline(always)]
fn products<V: Vectors>(
    vectors: V,
    (levels, lines): (&[[u8; LEVELS]], &[RowLine]),
    term: &Term,
) -> [Vector<V>; NIBBLES] {
    const NIBBLE: u32 = 0x0f0f_0f0f;
    let (line, levels) = (
        vectors.load(must_cast_ref(&lines[usize::from(term.row)])),
        &levels[usize::from(term.row)],
    );
    let (low, high) = ((line & NIBBLE).look_up(levels), (line >> 4 & NIBBLE).look_up(levels));
    // The low byte that stays beside a high one only raises a bound.
    [
        low.raise_halves().scale_halves(term.factor),
        high.raise_halves().scale_halves(term.factor),
        low.scale_halves(term.factor),
        high.scale_halves(term.factor),
    ]
}
