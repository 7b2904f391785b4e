//! Telling from their precursors that two files of one name are different runs.

use std::collections::HashMap;

/// A converter may move a precursor to another isotope, but no further.
const LARGEST_CORRECTION: f64 = 4.0;
/// Converters write at least four decimals.
const ROUNDING: f64 = 1e-4;

#[derive(Default)]
pub struct Precursors {
    ascending: Vec<f64>,
    by_scan: HashMap<u64, f64>,
}

impl Precursors {
    /// A mistake here could revive a withdrawn run, so two signs must agree. A copy may have its
    /// scans numbered anew, or its precursors calibrated, and is still not taken for another run.
    pub fn contradict(&self, other: &Self) -> bool {
        self.has_other_scans(other) && !self.is_mostly_in(other) && !other.is_mostly_in(self)
    }

    fn has_other_scans(&self, other: &Self) -> bool {
        let gaps = self.by_scan.iter().filter_map(|(scan, mz)| Some(other.by_scan.get(scan)? - mz));
        let far = gaps.clone().filter(|gap| gap.abs() > LARGEST_CORRECTION);
        2 * far.count() > gaps.count()
    }

    fn is_mostly_in(&self, other: &Self) -> bool {
        let found = self.ascending.iter().filter(|&&mz| {
            let next = other.ascending.partition_point(|&it| it < mz - ROUNDING);
            other.ascending.get(next).is_some_and(|&it| it <= mz + ROUNDING)
        });
        2 * found.count() >= self.ascending.len()
    }
}

impl FromIterator<(Option<u64>, f64)> for Precursors {
    fn from_iter<T: IntoIterator<Item = (Option<u64>, f64)>>(entries: T) -> Self {
        let mut all = Self::default();
        for (scan, mz) in entries {
            all.ascending.push(mz);
            all.by_scan.extend(scan.map(|scan| (scan, mz)));
        }
        all.ascending.sort_by(f64::total_cmp);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_precursors_at_the_same_scans_show_another_run() {
        let run = |first: u64, mz: &[f64]| {
            Precursors::from_iter((first..).map(Some).zip(mz.iter().copied()))
        };
        let is_other = |first, mz| run(1, &[400.0, 500.0, 600.0]).contradict(&run(first, mz));
        assert!(is_other(1, &[450.0, 550.0, 600.0]));
        assert!(!is_other(2, &[400.0, 500.0, 600.0]), "numbered anew");
        assert!(!is_other(1, &[400.002, 499.5, 599.0]), "corrected");
        assert!(!is_other(1, &[600.0]), "filtered and numbered anew");
        assert!(!is_other(7, &[450.0, 550.0]) && !is_other(1, &[]), "no scan in common");
    }
}
