//! Since when this gateway has been without each lab, for `spectramesh status --lab`.
//!
//! That dates what a lab cannot report itself, and it outlasts a restart of the replicas.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use spectra::LabId;

/// When each lab could last be asked.
#[derive(Default)]
pub(super) struct Absences(Mutex<HashMap<LabId, Instant>>);

impl Absences {
    pub fn note_present(&self, labs: impl Iterator<Item = LabId>) {
        let now = Instant::now();
        self.0.lock().extend(labs.map(|lab| (lab, now)));
    }

    /// In seconds, for the labs that were present once, and are not among the `covered`.
    pub fn beside(&self, covered: &[LabId]) -> Vec<(LabId, u32)> {
        let mut absent = self.0.lock().clone();
        covered.iter().for_each(|lab| _ = absent.remove(lab));
        absent.into_iter().map(|(lab, last)| (lab, last.elapsed().as_secs() as u32)).collect()
    }
}
