//! A posting says that a group has peaks at one position.
//!
//! ```text
//! bits:      9          12                             1   10
//! a single:  position | value: 8 | lane: 4             | 0 | slot
//! a column:  position | level: 5 | number: 6 | core: 1 | 1 | slot
//! ```
//! A weak peak that few lanes have is a *single*. Its value is its share, from which its weight can
//! be worked out. Other peaks form a column of the group's [record](super::record), and the level
//! then bounds all their shares.
//!
//! The position keeps only its low bits, which tell it from all others of its list. They lie at the
//! top of the word, where a subtraction that wraps can test them against a range. The *slot* is the
//! low bits of the group's number.

use super::{LANES, WHOLE_SHARE};

pub(crate) const SLOTS: usize = 1 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Posting(pub u32);

impl Posting {
    pub const POSITION_SHIFT: u32 = 23;
    pub const VALUE_SHIFT: u32 = 15;
    pub const LANE_SHIFT: u32 = 11;
    pub const NUMBER_SHIFT: u32 = 12;
    /// The column is in the core of its group's [family](super::family) too.
    pub const IS_CORE: u32 = 1 << Posting::LANE_SHIFT;
    pub const IS_COLUMN: u32 = SLOTS as u32;
    pub const SLOT: u32 = SLOTS as u32 - 1;
    /// The most columns of one group that postings can name.
    pub const COLUMNS: usize = 64;

    pub(super) fn single(position: u32, group: usize, lane: usize, value: u8) -> Posting {
        Posting::new(position, group, u32::from(value) * LANES as u32 + lane as u32, 0)
    }

    /// `share` is the highest among the column's peaks.
    pub(super) fn column(position: u32, group: usize, number: usize, share: u32) -> Posting {
        let content = level_of(share) * Posting::COLUMNS as u32 + number as u32;
        Posting::new(position, group, 2 * content, Posting::IS_COLUMN)
    }

    fn new(position: u32, group: usize, content: u32, kind: u32) -> Posting {
        let low_bits = content << Posting::LANE_SHIFT | kind | (group % SLOTS) as u32;
        Posting(position << Posting::POSITION_SHIFT | low_bits)
    }

    /// Its position, which must be among the 512 from `first` on.
    #[inline(always)]
    pub fn position_from(self, first: u32) -> u32 {
        first + (self.0.wrapping_sub(first << Posting::POSITION_SHIFT) >> Posting::POSITION_SHIFT)
    }

    #[inline(always)]
    pub fn value(self) -> u32 {
        self.0 >> Posting::VALUE_SHIFT & 255
    }

    #[inline(always)]
    pub fn slot(self) -> usize {
        self.0 as usize % SLOTS
    }

    #[inline(always)]
    pub fn is_column(self) -> bool {
        self.0 & Posting::IS_COLUMN != 0
    }

    #[inline(always)]
    pub fn lane(self) -> usize {
        (self.0 >> Posting::LANE_SHIFT) as usize % LANES
    }

    /// A column's place among those of its group that have postings.
    #[inline(always)]
    pub fn number(self) -> usize {
        (self.0 >> Posting::NUMBER_SHIFT) as usize % Posting::COLUMNS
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
