//! A run's scans in brief, by which the watcher knows a copy even if the lab has forgotten the run.
//!
//! A fingerprint is a min-hash sketch: the smallest of the spectra's [coarse hashes](coarse_hash).
//! A hash has 32 bits and stands for about 100, so no spectrum can be recovered from it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::bail;
use library::spectrum_hashes::{coarse_hash, show_a_copy};
use serde::{Deserialize, Serialize};
use spectra::Spectrum;

const MOST_HASHES: usize = 128;

/// The state's file has it, so what it stands for must not change.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    hashes: BTreeSet<u32>,
}

impl Fingerprint {
    /// Faulty entries show nothing. A fault of the disk is an error, since the file may be sound.
    pub fn of(path: &Path) -> anyhow::Result<Self> {
        let mut fingerprint = Self::default();
        for entry in formats::read_queries(formats::open(path)?, &path.to_string_lossy())? {
            match entry {
                Ok(entry) => fingerprint.add(&entry.spectrum),
                Err(problem) if problem.of_disk => bail!(problem),
                Err(_) => {}
            }
        }
        Ok(fingerprint)
    }

    fn add(&mut self, spectrum: &Spectrum) {
        self.hashes.extend(coarse_hash(spectrum).map(|hash| hash as u32));
        if self.hashes.len() > MOST_HASHES {
            self.hashes.pop_last();
        }
    }

    /// Whether enough of either file's spectra are in the other.
    pub fn overlaps(&self, other: &Self) -> bool {
        // Only below this has neither dropped any.
        let limit = |it: &Self| it.hashes.iter().nth(MOST_HASHES - 1).copied().unwrap_or(u32::MAX);
        let limit = limit(self).min(limit(other));
        let [ours, theirs] = [self, other].map(|it| it.hashes.range(..=limit).count());
        let shared = self.hashes.intersection(&other.hashes).count();
        show_a_copy(shared, ours.min(theirs))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn of(spectra: impl Iterator<Item = Spectrum>) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        spectra.for_each(|spectrum| fingerprint.add(&spectrum));
        fingerprint
    }

    /// From 0 to 1, and always the same for one seed.
    fn chance(seed: [u32; 3]) -> f64 {
        let hash = blake3::hash(seed.map(u32::to_le_bytes).as_flattened());
        f64::from(u16::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())) / 65536.0
    }

    /// Each injection has the same peptides, and heights that differ by up to a tenth.
    fn injection(number: u32, peptides: Range<u32>) -> impl Iterator<Item = Spectrum> {
        peptides.map(move |peptide| {
            let mz = |peak| 100.0 + 30.0 * f64::from(peak) + 20.0 * chance([0, peptide, peak]);
            let height = |peak| {
                let noise = 0.9 + 0.2 * chance([2 + number, peptide, peak]);
                1e6 * chance([1, peptide, peak]).powi(3) * noise
            };
            let (mz, intensity) = (0..30).map(|peak| (mz(peak), height(peak))).unzip();
            Spectrum { precursor_mz: 500.0, charge: None, mz, intensity }
        })
    }

    fn converted(change: impl Fn(f64, f64) -> Vec<(f64, f64)>) -> Fingerprint {
        of(injection(0, 0..1000).map(|spectrum| {
            let peaks = spectrum.mz.into_iter().zip(spectrum.intensity);
            let (mz, intensity) = peaks.flat_map(|(mz, height)| change(mz, height)).unzip();
            Spectrum { precursor_mz: 501.0, charge: Some(2), mz, intensity }
        }))
    }

    #[test]
    fn it_outlasts_a_conversion_and_a_cut() {
        let run = of(injection(0, 0..1000));
        assert_eq!(run.hashes.len(), MOST_HASHES);
        let rounded = converted(|mz, it| vec![((mz * 100.0).round() / 100.0, (it / 1e3).round())]);
        let calibrated = converted(|mz, height| vec![(mz * 1.00001, height)]);
        let filtered = converted(|mz, it| Vec::from_iter((it > 1e5).then_some((mz, it))));
        let with_isotopes = converted(|mz, height| vec![(mz, height), (mz + 1.003, height * 0.8)]);
        for copy in [rounded, calibrated, filtered, with_isotopes, of(injection(0, 0..100))] {
            assert!(copy.overlaps(&run) && run.overlaps(&copy));
        }
    }

    #[test]
    fn another_injection_of_the_same_sample_is_another_run() {
        for peptides in [0..1, 0..5, 0..1000] {
            let [first, second] = [0, 1].map(|number| of(injection(number, peptides.clone())));
            assert!(!first.overlaps(&second));
        }
    }

    #[test]
    fn spectra_without_heights_or_with_few_peaks_show_nothing() {
        let flat = converted(|mz, _| vec![(mz, 1.0)]);
        let sparse = converted(|mz, height| Vec::from_iter((mz < 300.0).then_some((mz, height))));
        assert!(!flat.overlaps(&flat) && !sparse.overlaps(&sparse));
    }
}
