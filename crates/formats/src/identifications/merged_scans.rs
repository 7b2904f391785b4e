//! How many runs a file merges, as far as its scan numbers show.

use std::collections::HashMap;

use super::locate::DISTANT_MZ;

/// Bounds the work for a file that gives all its spectra one number.
const MAX_RUNS: usize = 64;

#[derive(Default)]
pub(super) struct MergedScans {
    /// Only those that are distant from each other, since one run may repeat a scan for each ion in its window.
    precursors: HashMap<u64, Vec<f64>>,
    /// How many scans have more than 0, 1, 2... precursors.
    scans_beyond: Vec<usize>,
}

impl MergedScans {
    pub fn add(&mut self, scan: u64, precursor_mz: Option<f64>) {
        let Some(mz) = precursor_mz else { return };
        let known = self.precursors.entry(scan).or_default();
        if known.len() < MAX_RUNS && known.iter().all(|other| (mz - other).abs() > DISTANT_MZ) {
            if self.scans_beyond.len() == known.len() {
                self.scans_beyond.push(0);
            }
            self.scans_beyond[known.len()] += 1;
            known.push(mz);
        }
    }

    /// Whether one of the runs may lack this scan. A row that names it then meets the others' spectra.
    pub fn has_gap_at(&self, scan: u64) -> bool {
        self.precursors.get(&scan).is_some_and(|known| known.len() < self.runs())
    }

    /// As many as half of the scans show. So the other half has no gap, and can show a foreign run.
    fn runs(&self) -> usize {
        self.scans_beyond.iter().filter(|&&scans| 2 * scans >= self.precursors.len()).count()
    }
}
