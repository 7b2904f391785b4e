//! How a sheet divides the m/z axis: into cells of half a dalton, each with a *list* of postings.
//!
//! Nearly all fragments lie in the cells around the nominal masses. Those up to 1,173 m/z have the
//! first lists, which are long. The cells between them come next, and then the heavier ones.

/// Every position is below 2^22.
pub(crate) const LAST_POSITION: u32 = (1 << 22) - 1;
/// A peak lies at most so far below its column's position, and so far above.
pub(crate) const BELOW: u32 = 3;
pub(crate) const ABOVE: u32 = 4;
/// No sheet has more lists.
pub(super) const LISTS: u32 = 8448;
pub(crate) const LONG_LISTS: u32 = 1024;
/// Prepared peaks start at 150 m/z, so this cell has the first list. Lighter ones come last.
const FIRST_CELL: u32 = 2 * 149;

// Cells are 2^14 / 131 steps wide, which is half of 1.00055 m/z. The first begins a quarter of a
// dalton below zero, so that fragments of charges 1 and 2 lie in the middle of theirs.
const STEP: u32 = 4;
const SCALE: u32 = 131;
const SCALE_BITS: u32 = 14;
const STEPS_BELOW: u32 = 62;

#[inline(always)]
pub(crate) fn list_of(position: u32) -> u32 {
    let cell = ((position / STEP + STEPS_BELOW) * SCALE) >> SCALE_BITS;
    let nth = cell.wrapping_sub(FIRST_CELL).min(cell + LISTS - FIRST_CELL);
    if nth < 2 * LONG_LISTS { nth / 2 + nth % 2 * LONG_LISTS } else { nth }
}

#[inline(always)]
pub(crate) fn first_position_of(list: u32) -> u32 {
    start_of(cell_of(list))
}

#[inline(always)]
pub(crate) fn last_position_of(list: u32) -> u32 {
    start_of(cell_of(list) + 1) - 1
}

#[inline(always)]
fn cell_of(list: u32) -> u32 {
    let nth = if list < 2 * LONG_LISTS { list % LONG_LISTS * 2 + list / LONG_LISTS } else { list };
    (nth + FIRST_CELL) % LISTS
}

#[inline(always)]
fn start_of(cell: u32) -> u32 {
    STEP * (cell << SCALE_BITS).div_ceil(SCALE).saturating_sub(STEPS_BELOW)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A posting has only the low nine bits of its position.
    #[test]
    fn every_position_lies_in_its_list_and_no_list_has_512() {
        for position in 0..=LAST_POSITION {
            let list = list_of(position);
            let (first, last) = (first_position_of(list), last_position_of(list));
            assert!((first..=last).contains(&position) && last - first < 511, "{position}");
            assert!(list < LISTS);
        }
    }
}
