//! What their precursors say about two files of one name, when their peaks do not show one run.

use std::collections::{HashMap, HashSet};

/// A converter may move a precursor to another isotope, but no further.
const LARGEST_CORRECTION: f64 = 4.0;
/// Converters write at least four decimals.
const ROUNDING: f64 = 1e-4;

#[derive(Default)]
pub struct Precursors {
    ascending: Vec<f64>,
    by_scan: HashMap<u64, f64>,
    /// Each three that follow one another in the file, to a whole m/z.
    successions: HashSet<[u32; 3]>,
}

impl Precursors {
    /// A mistake here could revive a withdrawn run, so two signs must agree. A copy may have its
    /// scans numbered anew, or its precursors calibrated, and is still not taken for another run.
    pub fn contradict(&self, other: &Self) -> bool {
        let (near, far) = self.count_common_scans(other);
        far > near && !self.is_mostly_in(other) && !other.is_mostly_in(self)
    }

    /// Whether there is any sign that they are of one run.
    pub fn resemble(&self, other: &Self) -> bool {
        let (near, far) = self.count_common_scans(other);
        (near > 0 && near >= far)
            || self.has_order_of(other)
            || self.is_mostly_in(other)
            || other.is_mostly_in(self)
    }

    /// Those at which the two precursors are near each other, and those at which they are not.
    fn count_common_scans(&self, other: &Self) -> (usize, usize) {
        let gaps = self.by_scan.iter().filter_map(|(scan, mz)| Some(other.by_scan.get(scan)? - mz));
        let far = gaps.clone().filter(|gap| gap.abs() > LARGEST_CORRECTION).count();
        (gaps.count() - far, far)
    }

    /// A quarter is enough, since each precursor that is dropped or corrected spoils three.
    fn has_order_of(&self, other: &Self) -> bool {
        let shared = self.successions.intersection(&other.successions).count();
        4 * shared > self.successions.len().min(other.successions.len())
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
        let threes = all.ascending.windows(3);
        all.successions.extend(threes.map(|mz| [mz[0], mz[1], mz[2]].map(|mz| mz as u32)));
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

    #[test]
    fn the_same_scans_or_values_or_order_are_each_a_sign_of_one_run() {
        let run = Precursors::from_iter([(Some(1), 400.5), (Some(2), 600.5), (Some(3), 500.5)]);
        let resembles = |scan, mz: &[f64]| {
            run.resemble(&Precursors::from_iter(mz.iter().map(|&mz| (scan, mz))))
        };
        assert!(resembles(Some(2), &[599.5]) && resembles(None, &[500.5, 400.5]));
        assert!(resembles(None, &[400.502, 600.503, 500.502]));
        assert!(!resembles(None, &[600.503, 400.502, 500.502]) && !resembles(Some(1), &[599.5]));
    }
}
