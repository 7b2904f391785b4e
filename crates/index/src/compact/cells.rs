//! How a block's directory divides the m/z axis.
//!
//! Four positions make a *bin*, and 256 bins make a *slab*. A posting holds only its bin's place
//! in the slab. A *cell* is the run of bins that one directory entry covers, and lies in one slab.

pub(crate) const BIN_POSITIONS: u32 = 4;
pub(crate) const SLAB_BINS: u32 = 256;
/// Every position is below 2^22.
pub(crate) const SLABS: u32 = (1 << 22) / BIN_POSITIONS / SLAB_BINS;

/// Never falls as `bin` rises.
///
/// Fragments crowd around each nominal mass, and the light ones are the commonest. So the crowd
/// of a mass below 400 is cut into eight cells, and that of a mass below 800 into two.
#[inline(always)]
pub(crate) fn cell_of(bin: u32) -> u32 {
    let position = (BIN_POSITIONS * (bin + 1)).clamp(150_000, 800_000);
    // On this scale nominal masses are 1,024 apart, and each crowd lies half way between two.
    let stretched = position + ((position * 1537) >> 16) + 506;
    let (mass, sixteenth) = (stretched / 1024, stretched % 1024 / 16);
    let light = 8 * (mass - 150) + sixteenth.clamp(28, 35) - 28;
    let heavy = stretched / 512 + 1200;
    bin / SLAB_BINS + if mass < 400 { light } else { heavy }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_rise_and_none_spans_two_slabs() {
        for bin in 1..=SLABS * SLAB_BINS {
            assert!(cell_of(bin) >= cell_of(bin - 1) + u32::from(bin % SLAB_BINS == 0), "{bin}");
        }
    }
}
