//! The date of a deposit. A day would tell more about a sample than its lab may want to.

use std::fmt;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

const FIRST_YEAR: u16 = 1970;

/// A month of the calendar, in UTC. Stored records have its number, which is 1 for January 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Month(pub NonZeroU16);

impl Month {
    /// `month` is from 1 to 12.
    pub fn new(year: i32, month: u8) -> Option<Month> {
        let years = u16::try_from(year).ok()?.checked_sub(FIRST_YEAR)?;
        let number = years.checked_mul(12)?.checked_add(month.into())?;
        NonZeroU16::new(number).filter(|_| (1..=12).contains(&month)).map(Month)
    }

    /// The reverse of its display.
    pub fn parse(text: &str) -> Option<Month> {
        let (year, month) = text.split_once('-')?;
        Month::new(year.parse().ok()?, month.parse().ok()?)
    }
}

/// As in `2026-11`.
impl fmt::Display for Month {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let months = self.0.get() - 1;
        write!(out, "{}-{:02}", FIRST_YEAR + months / 12, months % 12 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_month_is_read_as_it_is_shown() {
        assert_eq!(Month::new(2026, 12).unwrap().to_string(), "2026-12");
        for month in (1..=u16::MAX).filter_map(NonZeroU16::new).map(Month) {
            assert_eq!(Month::parse(&month.to_string()), Some(month));
        }
        assert_eq!(["1969-12", "2026-00", "2026-13", "9999-01"].map(Month::parse), [None; 4]);
    }
}
