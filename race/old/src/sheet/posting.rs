//! A posting says that a group has peaks in one bin.
//!
//! ```text
//! bits:      8      5       3         11      1    4
//! a single:  bin  | value           | group | 0  | lane
//! a column:  bin  | level | place.. | group | 1  | ..place
//! ```
//! A peak that only one lane has is a *single*. Its value is its share, from which its weight can
//! be worked out. Peaks that several lanes have form a [`PeakColumn`](super::column::PeakColumn), to which
//! the place points. The level then bounds all their shares.
//!
//! Bin and group keep only their low bits. Each lies at the top of one half of the word, where a
//! subtraction that wraps can test it against a range.

use bytemuck::{Pod, Zeroable};

use super::{LANES, WHOLE_SHARE};

/// A posting has its group modulo this.
pub(crate) const GROUP_MODULUS: u32 = 1 << 11;
/// A single lies in the middle four positions of its bin.
pub(super) const MIN_SINGLE_OFFSET: u32 = 2;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Posting(pub u32);

impl Posting {
    pub const BIN_SHIFT: u32 = 24;
    pub const VALUE_SHIFT: u32 = 16;
    pub const GROUP_SHIFT: u32 = 5;
    pub const IS_COLUMN: u32 = 16;
    pub const LANE: u32 = LANES as u32 - 1;
    /// A column starts an even number of bytes after its line's first, and at most so many.
    pub(super) const MAX_PLACE: usize = 254;

    pub(super) fn single(bin: u32, group: u32, lane: usize, value: u8) -> Posting {
        Posting::new(bin, value.into(), group, lane as u32)
    }

    /// `share` is the highest among the column's peaks.
    pub(super) fn column(bin: u32, group: u32, share: u32, place: usize) -> Posting {
        let half = place as u32 / 2;
        let value = level_of(share) << 3 | half >> 4;
        Posting::new(bin, value, group, Posting::IS_COLUMN | half & 15)
    }

    /// Fills a slot of the list that starts at `first_bin`. No search of that list wants its bin.
    pub(super) fn blank(first_bin: u32) -> Posting {
        Posting::new(first_bin.wrapping_sub(1), 0, 0, 0)
    }

    #[inline(always)]
    pub fn new(bin: u32, value: u32, group: u32, low_bits: u32) -> Posting {
        let group = (group % GROUP_MODULUS) << Posting::GROUP_SHIFT;
        Posting(bin << Posting::BIN_SHIFT | value << Posting::VALUE_SHIFT | group | low_bits)
    }

    /// Its bin, which must be among the 256 from `first_bin` on.
    #[inline(always)]
    pub fn bin_from(self, first_bin: u32) -> u32 {
        first_bin + ((self.0 >> Posting::BIN_SHIFT).wrapping_sub(first_bin) & 255)
    }

    #[inline(always)]
    pub fn value(self) -> u32 {
        self.0 >> Posting::VALUE_SHIFT & 255
    }

    /// Modulo [`GROUP_MODULUS`].
    #[inline(always)]
    pub fn group(self) -> u32 {
        (self.0 >> Posting::GROUP_SHIFT) % GROUP_MODULUS
    }

    #[inline(always)]
    pub fn is_column(self) -> bool {
        self.0 & Posting::IS_COLUMN != 0
    }

    #[inline(always)]
    pub fn lane(self) -> usize {
        (self.0 & Posting::LANE) as usize
    }

    /// The bytes from its line's first column to its own.
    #[inline(always)]
    pub fn place(self) -> u32 {
        self.0 >> 11 & 0xe0 | self.0 << 1 & 0x1e
    }
}

/// The share that a column's level stands for. It doubles every eight levels.
pub(crate) fn share_of_level(level: u32) -> u32 {
    (8 * (level % 8) + 72) << (level / 8)
}

fn level_of(share: u32) -> u32 {
    let below = share.clamp(65, WHOLE_SHARE) - 1;
    let doublings = below.ilog2() - 6;
    let level = 8 * doublings + (below >> doublings >> 3) - 8;
    debug_assert!(share_of_level(level) > below);
    level
}

/// Turns one spectrum's weights into shares, and back.
#[derive(Clone, Copy)]
pub(crate) struct Length(u32);

impl Length {
    /// Never more than the true length, so shares err upwards.
    #[inline(always)]
    pub fn of(squared_norm: u32) -> Length {
        Length((f64::from(squared_norm).sqrt() as u32).max(1))
    }

    pub(super) fn share(self, weight: u8) -> u32 {
        (u32::from(weight) * WHOLE_SHARE).div_ceil(self.0)
    }

    /// A single's value, if a byte can hold it. It is above the share where it must be, for no two
    /// weights to have one value.
    pub(super) fn value(self, weight: u8) -> Option<u8> {
        let value = Length(self.0.min(WHOLE_SHARE)).share(weight);
        u8::try_from(value).ok().filter(|&value| value > 0)
    }

    #[inline(always)]
    pub fn weight(self, value: u32) -> u8 {
        (value * self.0.min(WHOLE_SHARE) / WHOLE_SHARE) as u8
    }
}

/// One cache line of one list: 14 postings, the offsets of its singles in two bits each, and where
/// in the sheet its first column starts. No two of its singles are the same word.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub [u32; 16]);

impl Line {
    pub const POSTINGS: usize = 14;
    pub(super) const OFFSETS: usize = 14;
    pub(super) const FIRST_COLUMN: usize = 15;
    /// The groups of a line lie less than this far apart.
    pub const GROUP_SPAN: u32 = 768;

    #[inline(always)]
    pub fn first_column(&self) -> u32 {
        self.0[Line::FIRST_COLUMN]
    }

    #[inline(always)]
    pub fn offset_of_single(&self, slot: u32) -> u32 {
        (self.0[Line::OFFSETS].wrapping_shr(2 * slot) & 3) + MIN_SINGLE_OFFSET
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_gets_the_lowest_level_that_bounds_it() {
        for share in 0..=WHOLE_SHARE {
            assert_eq!(Some(level_of(share)), (0..32).find(|&one| share_of_level(one) >= share));
        }
    }

    #[test]
    fn a_value_bounds_its_share_and_gives_its_weight_back() {
        for (length, weight) in (1..2000).flat_map(|one| (0..=255).map(move |it| (Length(one), it)))
        {
            let Some(value) = length.value(weight).map(u32::from) else { continue };
            assert!(value >= length.share(weight) && length.weight(value) == weight);
        }
    }
}
