//! What a lab answers when it is asked whether it has seen a batch's spectra.
//!
//! A row depends on one lab and on fixed minimums, so no tier merges or ranks rows. They travel as a
//! look-up's forms do, in a [`Count`], and so have its pins, hedges, repairs and limits.

use serde::{Deserialize, Serialize};
use spectra::{Month, score};

use crate::{Count, Forms, Pin, SCORE_STEP};

/// One lab's matches of one query spectrum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting<'a> {
    /// The spectrum's number in its batch.
    pub entry: u8,
    /// The best match's score, in steps of [`SCORE_STEP`].
    pub hundredths: u8,
    /// Nothing if the best match is unidentified.
    pub peptide: Option<&'a str>,
    pub spectra: u64,
    pub deposits: u32,
    /// The date of the first of those deposits.
    pub first_deposited: Option<Month>,
    /// The best match's deposit and index.
    pub best: (u32, u32),
}

impl Count {
    /// `rows` are in order of entry, and are over the deposits up to `through`.
    pub fn of_sightings<'a>(through: u32, rows: impl IntoIterator<Item = Sighting<'a>>) -> Count {
        let mut spectra = 0;
        let forms = Forms::of_rows(rows.into_iter().inspect(|row| spectra += row.spectra));
        Count { through, spectra, forms, ..Count::default() }
    }

    /// Nothing if the gateway has had no room for them.
    pub fn sightings(&self) -> impl Iterator<Item = Sighting<'_>> {
        self.forms.rows()
    }

    /// Whether a lab that has searched `pin` for so many `entries` could have found these.
    pub(crate) fn could_be_sightings(&self, entries: usize, floor: u32, pin: Pin) -> bool {
        let (mut left, mut last) = (self.spectra, None);
        let is_plausible = |row: Sighting| {
            let scores = floor / SCORE_STEP..=score::PERFECT / SCORE_STEP;
            let most_deposits = row.spectra.min(pin.deposits.saturating_sub(pin.after).into());
            last.replace(row.entry) < Some(row.entry)
                && usize::from(row.entry) < entries
                && scores.contains(&row.hundredths.into())
                && row.peptide.is_none_or(super::count::could_be_a_peptide)
                && (1..=most_deposits).contains(&row.deposits.into())
                && pin.spans(row.best.0)
                && left.checked_sub(row.spectra).map(|rest| left = rest).is_some()
        };
        self.forms.has_only(is_plausible) && left == 0 && self.through <= pin.deposits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_rows_that_a_search_of_the_pin_could_give_are_plausible() {
        let (peptide, first_deposited) = (Some("PEPK"), Month::new(2026, 11));
        let (entry, hundredths, spectra, deposits, best) = (1, 70, 3, 2, (4, 9));
        let row = Sighting { entry, hundredths, peptide, spectra, deposits, first_deposited, best };
        let pin = Pin { deposits: 4, retired: 0, after: 2 };
        let passes = |count: Count| count.could_be_sightings(3, 705_000, pin);
        let honest = [row, Sighting { entry: 2, peptide: None, hundredths: 100, ..row }];
        assert!(Count::of_sightings(4, honest).sightings().eq(honest));
        assert!(passes(Count::of_sightings(4, honest)));
        for lie in [
            Sighting { entry: 3, ..row },
            Sighting { hundredths: 69, ..row },
            Sighting { hundredths: 101, ..row },
            Sighting { peptide: Some(""), ..row },
            Sighting { peptide: Some("PE\x1bK"), ..row },
            Sighting { deposits: 0, ..row },
            Sighting { deposits: 3, ..row },
            Sighting { spectra: 1, ..row },
            Sighting { best: (2, 9), ..row },
            Sighting { best: (5, 9), ..row },
        ] {
            assert!(!passes(Count::of_sightings(4, [lie])), "{lie:?}");
        }
        assert!(!passes(Count::of_sightings(4, [row, row])));
        assert!(!passes(Count::of_sightings(5, [row])));
        assert!(!passes(Count { spectra: 4, ..Count::of_sightings(4, [row]) }));
        assert!(!passes(Count::of_forms([(&b"PEPK"[..], 1)])));
    }
}
