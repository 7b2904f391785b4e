//! Which of a block of parents have a side of some mass.
//!
//! A block is so small that a count for each of its parents stays in the processor's cache, and that
//! two bytes name a parent. `journal/speed-of-studies.md` has the measurements.

use std::ops::{Range, RangeInclusive};

pub(super) const BLOCK_PARENTS: usize = 1 << 16;
/// The sides of bonds that are indexed. Lighter ones are too common, and heavier ones seldom seen.
pub(super) const SIDES: Range<f64> = 200.0..2400.0;
pub(super) const BIN_DA: f64 = 0.01;

pub(super) type Counts = [u8; BLOCK_PARENTS];

pub(super) struct SideIndex {
    /// For each bin up to the last that has a side, where its parents begin, and then their end.
    starts: Vec<u32>,
    parents: Vec<u16>,
}

impl SideIndex {
    /// Each of `sides` is a bin, and a parent's number in the block.
    pub fn new(sides: &[(u32, u16)]) -> SideIndex {
        let bins = sides.iter().map(|it| it.0 as usize + 1).max().unwrap_or(0);
        let mut starts = vec![0; bins + 1];
        sides.iter().for_each(|it| starts[it.0 as usize] += 1);
        (1..starts.len()).for_each(|bin| starts[bin] += starts[bin - 1]);
        let mut parents = vec![0; sides.len()];
        for &(bin, parent) in sides.iter().rev() {
            starts[bin as usize] -= 1;
            parents[starts[bin as usize] as usize] = parent;
        }
        SideIndex { starts, parents }
    }

    /// Adds one to a parent's count for each of its sides in each range of `bins`.
    pub fn count(&self, bins: &[RangeInclusive<usize>], counts: &mut Counts) {
        let start_of = |bin: usize| self.starts[bin.min(self.starts.len() - 1)] as usize;
        let lists =
            bins.iter().map(|it| &self.parents[start_of(*it.start())..start_of(it.end() + 1)]);
        let lists = Vec::from_iter(lists);
        // In one tight loop the waits for memory overlap.
        std::hint::black_box(
            lists.iter().flat_map(|it| it.iter().step_by(32)).fold(0, |all, one| all ^ one),
        );
        for list in lists {
            for &parent in list {
                let count = &mut counts[usize::from(parent)];
                *count = count.saturating_add(1);
            }
        }
    }
}

pub(super) fn bin_of(mass: f64) -> usize {
    (mass / BIN_DA) as usize
}
