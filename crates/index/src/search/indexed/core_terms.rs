//! The sum over a family's core, for the 128 lanes of a block at once.
//!
//! A row takes the factor of the heaviest query peak that reaches it. Of several rows that have the same
//! such peak, only one can pair with it, and each of the others at best with its second heaviest. So
//! each is a *plain* term with its second factor, and a *rival* with the difference. Only the highest rival counts.

use std::ops::Range;

use bytemuck::{cast, must_cast_ref};

use super::bounds::DROPPED_BITS;
use super::pairs::Tag;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::vectors::{VECTOR, Vector, Vectors, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::dense::SHARES_PER_BYTE;
use crate::sheet::family::{BLOCK_GROUPS, Core, LEVELS, MAX_ROWS, NIBBLES, RowLine};
use crate::sheet::{LANES, ones};

/// Those of all the families that a range has opened.
pub(super) struct CoreTerms {
    plain: Vec<Term>,
    rivals: Vec<Term>,
    /// Those that the query reaches in the last core.
    rows: [u32; MAX_ROWS],
    row_count: usize,
}

#[derive(Clone, Copy)]
struct Term {
    /// The factor times each of the row's levels, in the unit of the [`Adder`].
    products: [u8; LEVELS],
    factor: u16,
    row: u8,
    /// No rival for the same peak follows.
    is_last: bool,
}

pub(super) struct Adder<'a> {
    core: &'a Core<'a>,
    plain: &'a [Term],
    rivals: &'a [Term],
    /// What a product of 1 adds to a bound, times 2^12.
    unit: u32,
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

    /// Returns the places of the core's plain terms, and of its rivals.
    #[inline(always)]
    pub fn add(
        &mut self,
        vectors: impl Vectors,
        core: &Core<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> [Range<usize>; 2] {
        let (mut reaching, mut count) = ([0; MAX_ROWS], 0);
        let mut queue = prefetch_queue.front::<1>();
        for (extent, row) in core.extents.iter().zip(0..) {
            queue.ask();
            let (highest, mut peaks) = (vectors.splat(extent.lowest() + extent.width()), 0);
            for (part, (lowest, spans)) in
                parts_of(&query.lowest).iter().zip(parts_of(&query.spans)).enumerate()
            {
                let some =
                    (highest - vectors.load(lowest)).at_most(vectors.load(spans) + extent.width());
                peaks |= u64::from(some) << (VECTOR * part);
            }
            (reaching[count % MAX_ROWS], self.rows[count % MAX_ROWS]) =
                (peaks & query.all_peaks(), row);
            count += usize::from(peaks & query.all_peaks() != 0);
        }
        self.row_count = count;
        // Each is a factor above the number of its peak.
        let best_two = |peaks: u64| {
            let keys =
                ones(peaks).map(|it| u32::from(Tag::of(&query.tags[it]).factor) << 16 | it as u32);
            keys.fold([0, 0], |[first, second], key| [first.max(key), second.max(first.min(key))])
        };
        let mut best = [[0; 2]; MAX_ROWS];
        best.iter_mut().zip(&reaching[..count]).for_each(|(best, &peaks)| *best = best_two(peaks));
        let (starts, mut rows) = ([self.plain.len(), self.rivals.len()], self.rows.iter());
        for alike in best[..count].chunk_by(|one, other| one[0] == other[0]) {
            for ((nth, keys), &row) in (1..).zip(alike).zip(&mut rows) {
                let term = |factor| Term {
                    products: [0; _],
                    factor,
                    row: row as u8,
                    is_last: nth == alike.len(),
                };
                let [first, second] = keys.map(|key| (key >> 16) as u16);
                if alike.len() == 1 {
                    self.plain.push(term(first));
                } else {
                    self.plain.extend((second > 0).then_some(term(second)));
                    self.rivals.push(term(first - second));
                }
            }
        }
        [starts[0]..self.plain.len(), starts[1]..self.rivals.len()]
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
        let (rows, levels) = (core.extents.len(), core.levels.as_flattened());
        let lines = (prefetch::address_of(levels) % LINE + levels.len()).div_ceil(LINE);
        prefetch_queue.push_run(vectors, levels, 0, lines.min(VECTOR));
        for block in blocks {
            let (mut queue, mut pages) = prefetch_queue.back_and_pages(core.lines, MAX_ROWS, 0);
            pages.push_one(((block + 1) * rows).saturating_sub(1) as u32, true);
            for (part, some) in
                parts_of(&self.rows)[..self.row_count.div_ceil(VECTOR)].iter().enumerate()
            {
                let count = VECTOR.min(self.row_count - VECTOR * part);
                queue.push_first(vectors.load(some) + (block * rows) as u32, count);
            }
        }
    }

    /// Chooses the unit in which the highest product just fits a byte. All are rounded up.
    #[inline(always)]
    pub fn adder<'a>(
        &'a mut self,
        core: &'a Core<'a>,
        [plain, rivals]: &[Range<usize>; 2],
    ) -> Adder<'a> {
        let (plain, rivals) = (&mut self.plain[plain.clone()], &mut self.rivals[rivals.clone()]);
        let levels_of = |term: &Term| core.levels.get(usize::from(term.row)).unwrap_or(&[0; _]);
        let product = |term: &Term| u32::from(term.factor) * u32::from(levels_of(term)[LEVELS - 1]);
        let step = plain.iter().chain(&*rivals).map(product).fold(1, u32::max).div_ceil(254);
        let inverse = (1u64 << 32).div_ceil(step.into());
        for terms in [&mut *plain, &mut *rivals] {
            for term in terms {
                let factor = (u64::from(term.factor) * inverse).div_ceil(1 << 16) as u32;
                let levels = levels_of(term);
                for (product, &level) in term.products.iter_mut().zip(levels) {
                    *product = (factor.wrapping_mul(level.into()).wrapping_add(0xffff) >> 16) as u8;
                }
            }
        }
        Adder {
            core,
            plain,
            rivals,
            unit: (step * SHARES_PER_BYTE).div_ceil(1 << (DROPPED_BITS - 12)),
        }
    }
}

impl Adder<'_> {
    /// For each class of lanes and each group of a block, the highest sum, in the unit of a group's bound.
    #[inline(always)]
    pub fn add_up<V: Vectors>(
        &self,
        vectors: V,
        block: usize,
        prefetch_queue: &mut PrefetchQueue,
    ) -> [[u32; BLOCK_GROUPS]; NIBBLES] {
        let rows = self.core.extents.len();
        let (lines, mut queue) =
            (&self.core.lines[block * rows..][..rows], prefetch_queue.front::<1>());
        let zero = vectors.splat(0);
        // For the low and the high nibbles: sums of whole halves, and of their high bytes.
        let mut sums = [[zero; 2]; 2];
        for term in self.plain {
            queue.ask();
            add(&mut sums, products(vectors, term, lines));
        }
        let mut best = [zero; 2];
        for term in self.rivals {
            queue.ask();
            let [low, high] = products(vectors, term, lines);
            best = [best[0].max_bytes(low), best[1].max_bytes(high)];
            if term.is_last {
                add(&mut sums, std::mem::replace(&mut best, [zero; 2]));
            }
        }
        let [[low, third], [high, fourth]] = sums;
        let classes = [low - (third << 8), high - (fourth << 8), third, fourth];
        let mut highest = [[0; BLOCK_GROUPS]; NIBBLES];
        for (highest, sums) in highest.iter_mut().zip(classes) {
            let [a, b, c, d]: [[u16; BLOCK_GROUPS]; LANES / NIBBLES] = cast(sums.words());
            for group in 0..BLOCK_GROUPS {
                let sum = a[group].max(b[group]).max(c[group].max(d[group]));
                highest[group] =
                    (u32::from(sum).wrapping_mul(self.unit).wrapping_add((1 << 12) - 1)) >> 12;
            }
        }
        highest
    }
}

#[inline(always)]
fn products<V: Vectors>(vectors: V, term: &Term, lines: &[RowLine]) -> [Vector<V>; 2] {
    const NIBBLE: u32 = 0x0f0f_0f0f;
    let levels = vectors.load(must_cast_ref(&lines[usize::from(term.row)]));
    [(levels & NIBBLE).look_up(&term.products), (levels >> 4 & NIBBLE).look_up(&term.products)]
}

#[inline(always)]
fn add<V: Vectors>(sums: &mut [[Vector<V>; 2]; 2], products: [Vector<V>; 2]) {
    for nibble in 0..2 {
        let [whole, high] = sums[nibble];
        sums[nibble] = [whole + products[nibble], high + products[nibble].lower_halves()];
    }
}
