//! The cells of a fragment index's directory.
//!
//! Peptide fragments crowd within 0.08 of the multiples of 1.0005, and most of all at low mass, so
//! that is where cells are narrow. Any rule that never falls as the position rises would be right;
//! this one wastes few reads in few cells.

const FIRST_MASS: u32 = 150;
/// Below this nominal mass, each has 8 cells, 0.016 wide but for the outer two.
const MIDDLE_MASS: u32 = 400;
/// Below this, each has 4, which are 0.064 wide. From here on, each has one.
const HIGH_MASS: u32 = 800;
/// Its cell takes all that is heavier.
const LAST_MASS: u32 = 1998;

const MIDDLE_CELL: u32 = 8 * (MIDDLE_MASS - FIRST_MASS);
const HIGH_CELL: u32 = MIDDLE_CELL + 4 * (HIGH_MASS - MIDDLE_MASS);
pub(crate) const CELLS: usize = (HIGH_CELL + LAST_MASS - HIGH_MASS + 1) as usize;

/// Free of branches and divisions, so that a loop over a spectrum's peaks becomes vector code.
#[inline(always)]
pub(crate) fn cell_of(position: u32) -> u32 {
    // In these units, 1,024 are a nominal mass, and its fragments lie around the 512th.
    let position = position.clamp(FIRST_MASS * 1000, (LAST_MASS + 1) * 1000);
    let stretched = position + ((position * 1537) >> 16) + 506;
    let (mass, defect) = (stretched / 1024, stretched % 1024);
    let low = 8 * (mass - FIRST_MASS) + (defect / 16).clamp(28, 35) - 28;
    let middle = (4 * mass + (defect / 64).clamp(6, 9) - 6).wrapping_sub(4 * MIDDLE_MASS);
    if mass < MIDDLE_MASS {
        low
    } else if mass < HIGH_MASS {
        MIDDLE_CELL.wrapping_add(middle)
    } else {
        HIGH_CELL + mass - HIGH_MASS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_rise_with_position_and_stay_in_the_directory() {
        assert!((0..5_000_000).map(cell_of).is_sorted());
        assert_eq!(cell_of(u32::MAX) as usize, CELLS - 1);
    }

    #[test]
    fn common_light_fragments_fall_in_narrow_cells() {
        for position in [175_119, 173_128, 201_123, 215_139, 227_103, 244_166] {
            assert!(cell_of(position - 16) < cell_of(position + 16), "{position}");
        }
    }
}
