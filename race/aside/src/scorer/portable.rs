//! The scorer for any processor: a table from a cell to the query peaks that reach it.

use std::ops::Range;

use spectra::{FragmentTolerance, MAX_PEAKS, MAX_POSITION, PackedQuery};

use super::reach::{Reach, SLOTS};
use super::{Rows, Sieve};
use crate::row::{Row, cell_of};

/// Distant cells share an entry. That can only raise a ceiling, and the table stays in the
/// first-level cache.
const ENTRIES: usize = 1 << 15;
/// Entries are written a word at a time, and one word holds a peak at the usual tolerance.
const WORD: usize = 8;
/// Up to this many positions either way, a peak reaches no more cells than a word has entries.
const WORD_REACH: u32 = 48;

pub(super) struct Table {
    /// The weights of the peaks that reach a cell, joined by OR, which is at least their highest.
    /// The last word only takes what spills over the end.
    entries: Box<[u8; ENTRIES + WORD]>,
    /// The words that hold the query, if it has only one a peak. Clearing them is the quick way.
    words: Option<[u16; SLOTS]>,
}

impl Default for Table {
    fn default() -> Table {
        Table { entries: bytemuck::zeroed_box(), words: Some([0; SLOTS]) }
    }
}

impl Table {
    #[inline(always)]
    pub fn load(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        match self.words.take() {
            Some(words) => words[..MAX_PEAKS].iter().for_each(|&cell| *self.word(cell) = [0; WORD]),
            None => self.entries.fill(0),
        }
        self.entries[..WORD].fill(0);

        reach.load(query, tolerance);
        let (mut firsts, mut lasts) = ([0; SLOTS], [0; SLOTS]);
        for slot in 0..SLOTS {
            (firsts[slot], lasts[slot]) = (cell_of(reach.lows[slot]), cell_of(reach.highs[slot]));
        }
        if tolerance.reach(MAX_POSITION) <= WORD_REACH {
            for slot in 0..MAX_PEAKS {
                self.mark(firsts[slot], lasts[slot] - firsts[slot], reach.weights[slot]);
            }
            self.words = Some(firsts);
        } else {
            for slot in 0..query.peak_count() {
                for cell in (firsts[slot]..=lasts[slot]).step_by(WORD) {
                    self.mark(cell, (lasts[slot] - cell).min(WORD as u16 - 1), reach.weights[slot]);
                }
            }
        }
        for entry in 0..WORD {
            self.entries[entry] |= self.entries[ENTRIES + entry];
        }
    }

    /// Notes that a peak reaches `cell`, and `further` cells after it.
    #[inline(always)]
    fn mark(&mut self, cell: u16, further: u16, weight: u8) {
        let ones = u64::from_le_bytes([1; WORD]) >> (56 - 8 * (further % WORD as u16));
        let word = self.word(cell);
        *word = (u64::from_le_bytes(*word) | (ones * u64::from(weight))).to_le_bytes();
    }

    #[inline(always)]
    fn word(&mut self, cell: u16) -> &mut [u8; WORD] {
        let from_cell = &mut self.entries[usize::from(cell) % ENTRIES..];
        from_cell.first_chunk_mut().expect("a spare word at the end")
    }

    #[inline(always)]
    pub fn bound(
        &self,
        sieve: &mut Sieve,
        rows: &Rows<'_>,
        own: Range<usize>,
        mut meanwhile: impl FnMut(),
    ) {
        for nth in own {
            if nth % 2 == 0 {
                meanwhile();
            }
            let peaks = rows.all[nth].cells.iter().zip(&rows.all[nth].weights);
            let product = |(&cell, &weight)| u32::from(self.weight_at(cell)) * u32::from(weight);
            (sieve.dots[nth], sieve.last_dots[nth]) = (peaks.map(product).sum(), 0);
        }
    }

    /// The greedy dot product, and its number of pairs.
    #[inline(always)]
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        let mut near = 0;
        for &cell in row.cells.iter().rev() {
            // The sum carries into bit 8 unless the weight is zero.
            near = 2 * near + ((u64::from(self.weight_at(cell)) + 255) >> 8);
        }
        reach.pair_up(row, near & ((1 << row.len()) - 1))
    }

    #[inline(always)]
    fn weight_at(&self, cell: u16) -> u8 {
        self.entries[usize::from(cell) % ENTRIES]
    }
}
