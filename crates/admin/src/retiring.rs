//! Who has heard of a retirement.

use std::time::Duration;

use directory::Unheard;

use crate::AdminFolder;

/// Every node that reaches the directory checks in within this time.
const TIME_TO_CHECK_IN: Duration = Duration::from_secs(5);

impl AdminFolder {
    /// Waits a few seconds for the hits of the lab's retired deposits to stop everywhere.
    pub async fn await_retirements(&self, lab: &str) -> anyhow::Result<Unheard> {
        let (directory, certified) = (self.directory().await?, self.all_certified()?);
        Ok(directory.wait_until_heard(lab, &certified, TIME_TO_CHECK_IN).await?)
    }
}
