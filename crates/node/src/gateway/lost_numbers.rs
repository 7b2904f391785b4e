//! Telling a restored directory how many deposits each lab had, since the labs may have gone back too.

use std::collections::BTreeMap;
use std::time::Duration;

use directory::{DirectoryClient, LabUpdate};
use spectra::LabId;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LostNumbers {
    counts: BTreeMap<LabId, u32>,
    /// The counts of a history that is gone, until their labs have confirmed the present one.
    untold: BTreeMap<LabId, u32>,
}

impl LostNumbers {
    pub fn on_rewind(&mut self) {
        for (lab, count) in std::mem::take(&mut self.counts) {
            let untold = self.untold.entry(lab).or_default();
            *untold = count.max(*untold);
        }
    }

    pub fn on_page(&mut self, labs: &[LabUpdate], directory: &DirectoryClient) {
        self.counts.extend(labs.iter().map(|lab| (lab.id, lab.deposits)));
        let confirmed = labs.iter().filter(|lab| lab.is_confirmed);
        let counts = Vec::from_iter(confirmed.filter_map(|lab| self.untold.remove_entry(&lab.id)));
        if counts.is_empty() {
            return;
        }
        let directory = directory.clone();
        tokio::spawn(async move {
            while directory.report_counts(&counts).await.is_err_and(|error| error.is_transient()) {
                tokio::time::sleep(TRY_AGAIN_AFTER).await;
            }
        });
    }
}
