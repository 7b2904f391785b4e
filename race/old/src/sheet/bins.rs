//! How a sheet divides the m/z axis.
//!
//! A *bin* starts at every fourth position and holds eight, so bins overlap, and peaks that lie
//! close together always fit one. The 250 bins around one nominal mass share a *list* of postings.

pub(crate) const BIN_STEP: u32 = 4;
/// A peak lies this far above the start of its bin, at most.
pub(crate) const MAX_OFFSET: u32 = 7;
pub(super) const OFFSET_BITS: usize = 3;
/// Every position is below 2^22.
pub(crate) const LAST_POSITION: u32 = (1 << 22) - 1;

/// No sheet has more lists.
pub(super) const LISTS: u32 = 4224;
/// Prepared peaks start at 150 m/z, so the list of this mass is the first. Lighter ones come last.
const FIRST_MASS: u32 = 149;

// Nominal masses are 2^15 / 131 bins apart, which is 1.00055 m/z. Each begins a quarter below its
// own fragments, so that those of charge 2 lie well inside it too.
const SCALE: u32 = 131;
const SCALE_BITS: u32 = 15;
const BINS_BELOW: u32 = 62;

#[inline(always)]
pub(crate) fn list_of(bin: u32) -> u32 {
    let mass = ((bin + BINS_BELOW) * SCALE) >> SCALE_BITS;
    mass.wrapping_sub(FIRST_MASS).min(mass + LISTS - FIRST_MASS)
}

#[inline(always)]
pub(crate) fn first_bin_of(list: u32) -> u32 {
    first_bin_of_mass((list + FIRST_MASS) % LISTS)
}

#[inline(always)]
pub(crate) fn last_bin_of(list: u32) -> u32 {
    first_bin_of_mass((list + FIRST_MASS) % LISTS + 1) - 1
}

#[inline(always)]
fn first_bin_of_mass(mass: u32) -> u32 {
    (mass << SCALE_BITS).div_ceil(SCALE).saturating_sub(BINS_BELOW)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A posting has only the low byte of its bin, and a blank one needs a byte that is left over.
    #[test]
    fn every_bin_lies_in_its_list_and_no_list_has_256() {
        for bin in 0..=LAST_POSITION / BIN_STEP {
            let (first, last) = (first_bin_of(list_of(bin)), last_bin_of(list_of(bin)));
            assert!((first..=last).contains(&bin) && last - first < 255, "{bin}");
        }
    }
}
