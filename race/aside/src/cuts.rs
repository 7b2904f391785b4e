//! Where one segment ends and the next begins, judged from a sample of the spectra's places.

use crate::stored::{ALL_PLACES, Place};

pub(crate) const SAMPLE_EVERY: usize = 128;

/// Each sample stands for the [`SAMPLE_EVERY`] sorted places around it.
pub(crate) fn sample(places: impl Iterator<Item = Place>) -> Vec<Place> {
    places.skip(SAMPLE_EVERY / 2).step_by(SAMPLE_EVERY).collect()
}

/// The end of a range that begins at `start` and holds about `spectra`. A short rest is taken too.
///
/// Spectra of one place are never parted, however many they are.
pub(crate) fn next(sorted_samples: &[Place], start: Place, spectra: u64) -> Place {
    let ahead = &sorted_samples[sorted_samples.partition_point(|&place| place < start)..];
    let wanted = (spectra as usize).div_ceil(SAMPLE_EVERY);
    if ahead.len() <= wanted + wanted / 2 {
        return ALL_PLACES.end;
    }
    ahead[wanted].max(ahead[0] + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(places: &[Place], spectra: u64) -> Vec<usize> {
        let (samples, mut start, mut sizes) = (sample(places.iter().copied()), 0, Vec::new());
        while start < ALL_PLACES.end {
            let end = next(&samples, start, spectra);
            sizes.push(places.iter().filter(|place| (start..end).contains(place)).count());
            start = end;
        }
        sizes
    }

    #[test]
    fn ranges_are_even_however_the_places_crowd() {
        let places: Vec<Place> = (0..10_000).map(|n| n * n).collect();
        let sizes = sizes(&places, 1024);
        assert_eq!((sizes.len(), sizes.iter().sum()), (10, 10_000));
        assert!(sizes.iter().all(|size| (512..1600).contains(size)), "{sizes:?}");
    }

    #[test]
    fn copies_of_one_spectrum_make_one_range() {
        assert_eq!(sizes(&[7; 10_000], 1024), [10_000, 0]);
    }
}
