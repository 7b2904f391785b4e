//! Takes the sealed names of withdrawn deposits out of this replica's files. Saving a snapshot
//! also takes them out of the files of sealed records.

use std::time::Duration;

use tokio::time::sleep;

use super::Core;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Each round rewrites both files, so a lab that withdraws all day must not set the pace. The pause
/// is this many times as long as the round took, within bounds.
const REST: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

impl Core {
    /// Never returns.
    pub async fn erase_names(&self) {
        let mut erased_from_log = 0;
        loop {
            sleep(LOOK_EVERY).await;
            let due = self.machine.read().state.erasures();
            if erased_from_log >= due && self.machine.erasures_saved() >= due {
                continue;
            }
            let began = tokio::time::Instant::now();
            let state = self.machine.read().state.clone();
            if self
                .log
                .erase_names(move |lab, digest| state.is_name_erased(lab, digest))
                .await
                .is_ok()
            {
                erased_from_log = due;
            }
            // Raft ignores this while it builds another snapshot; the next round asks again.
            let _ = self.instance().raft.trigger().snapshot().await;
            while self.machine.erasures_saved() < due && began.elapsed() < LONGEST_PAUSE / 3 {
                sleep(LOOK_EVERY / 10).await;
            }
            sleep((began.elapsed() * REST).min(LONGEST_PAUSE)).await;
        }
    }
}
