//! A query's precursor windows, made disjoint so that no candidate is met twice.

use std::ops::RangeInclusive;

use spectra::SearchOptions;

/// Memory that is reused from query to query.
#[derive(Default)]
pub(crate) struct Windows(Vec<(u8, u32, u32)>);

impl Windows {
    /// The charges and keys of the candidates of a query at `key`. A `charge` of 0 stands for each
    /// of `held_charges`.
    #[inline]
    pub fn of(
        &mut self,
        options: &SearchOptions,
        key: u32,
        charge: u8,
        held_charges: &[u8],
    ) -> impl Iterator<Item = (u8, RangeInclusive<u32>)> + '_ {
        self.0.clear();
        for &charge in if charge == 0 { held_charges } else { std::slice::from_ref(&charge) } {
            let windows = options.windows(key, charge).filter(|keys| !keys.is_empty());
            self.0.extend(windows.map(|keys| (charge, *keys.start(), *keys.end())));
        }
        self.0.sort_unstable();
        self.0.dedup_by(|(charge, low, high), (kept_charge, _, kept_high)| {
            let overlaps = charge == kept_charge && low <= kept_high;
            if overlaps {
                *kept_high = (*kept_high).max(*high);
            }
            overlaps
        });
        self.0.iter().map(|&(charge, low, high)| (charge, low..=high))
    }
}
