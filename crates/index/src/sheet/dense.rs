//! The ions that are so common that a byte for every group is cheaper than postings.
//!
//! They are small fragments, such as y1 of arginine. A query reaches about nine, and they hold over
//! half of the peaks that it matches.

use std::cmp::Reverse;

use bytemuck::{Pod, Zeroable};

use super::axis::{ABOVE, BELOW};
use super::{TILE, WHOLE_SHARE};

/// The most in one sheet. A set of them is a `u64`.
pub(crate) const DENSE_IONS: usize = 64;
/// A row's bytes are shares in this unit.
pub(crate) const SHARES_PER_BYTE: u32 = 4;

/// Ions are sought in steps of so many positions.
const STEP: u32 = 2;
const STEPS_PER_ION: usize = ((BELOW + 1 + ABOVE) / STEP) as usize;
/// Only ions below this step, at 524 m/z, are ever common.
const END_STEP: usize = 1 << 18;
/// One spectrum in so many must have a dense ion.
const RAREST: usize = 25;
const NONE: u8 = u8::MAX;

/// One ion's bytes for a tile. The first half of its groups have the high bytes of the numbers.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(crate) struct DenseRow(pub [[u16; 16]; 2]);

impl DenseRow {
    pub(super) fn set(&mut self, group: usize, share: u32) {
        let byte = share.min(WHOLE_SHARE).div_ceil(SHARES_PER_BYTE) as u16;
        let number = &mut self.0.as_flattened_mut()[group % (TILE / 2)];
        *number |= if group < TILE / 2 { byte << 8 } else { byte };
    }
}

#[derive(Clone, Default)]
pub(super) struct DenseIons {
    /// The commonest first. No peak fits the columns of two.
    pub positions: Vec<u32>,
    /// For each step of the m/z axis, the ion that takes its peaks.
    ions: Vec<u8>,
}

impl DenseIons {
    /// Chooses from a sample of spectra, whose peaks are each `position << 8 | weight`.
    pub fn of<'a>(sample: impl Iterator<Item = &'a [u32]>) -> DenseIons {
        let (mut counts, mut spectra) = (vec![0u32; END_STEP], 0);
        for peaks in sample {
            let steps = peaks.iter().map(|peak| ((peak >> 8) / STEP) as usize);
            steps.take_while(|&step| step < END_STEP).for_each(|step| counts[step] += 1);
            spectra += 1;
        }
        let mut common: Vec<_> = (counts.array_windows::<STEPS_PER_ION>().enumerate())
            .filter(|(_, counts)| counts.iter().sum::<u32>() as usize > spectra / RAREST)
            .collect();
        // The inner steps count a little more, so that an ion lies in the middle of its columns.
        common.sort_by_key(|(_, [a, b, c, d])| Reverse(7 * (a + d) + 8 * (b + c)));

        let mut dense = DenseIons { positions: Vec::new(), ions: vec![NONE; END_STEP] };
        for (first, _) in common {
            let steps = &mut dense.ions[first..][..STEPS_PER_ION];
            if dense.positions.len() < DENSE_IONS && steps == [NONE; STEPS_PER_ION] {
                steps.fill(dense.positions.len() as u8);
                dense.positions.push(first as u32 * STEP + BELOW);
            }
        }
        dense
    }

    /// The ion that takes a peak at this position.
    #[inline]
    pub fn ion_at(&self, position: u32) -> Option<usize> {
        let &ion = self.ions.get((position / STEP) as usize)?;
        (ion != NONE).then_some(ion.into())
    }
}
