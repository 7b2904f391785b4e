//! Whether this replica's disk still takes writes.
//!
//! Raft applies what a majority has, so a replica whose disk hangs keeps up, and answers rightly. But
//! it helps to commit nothing, and the operator must know that before restarting another. An idle log
//! would not show it, so the replica makes trial writes.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use crate::storage::{LOCK, blocking};

const TRIAL_EVERY: Duration = Duration::from_secs(2);
/// No change can wait so long for this disk.
const HANGS_AFTER: Duration = crate::protocol::TIMEOUT;

/// When the trial that is under way began.
#[derive(Default)]
pub struct DiskWatch(Mutex<Option<Instant>>);

impl DiskWatch {
    /// For operators. Nothing unless the disk hangs.
    pub fn waiting_for(&self) -> Option<String> {
        let hangs = self.trial().is_some_and(|began| began.elapsed() >= HANGS_AFTER);
        hangs.then(|| "its disk, which hangs; restart no other replica until that is mended".into())
    }

    /// Never returns.
    pub async fn keep_trying(&self, folder: &Path) {
        self.repeat(|| {
            let path = folder.join(LOCK);
            blocking(move || touch(&path))
        })
        .await
    }

    /// A trial that fails has not hung. The next real write finds that out, and stops the replica.
    async fn repeat<Trial: Future>(&self, trial: impl Fn() -> Trial) {
        loop {
            sleep(TRIAL_EVERY).await;
            *self.trial() = Some(Instant::now());
            trial().await;
            *self.trial() = None;
        }
    }

    fn trial(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("noting a time does not panic")
    }
}

/// It needs no room, and leaves nothing that a backup would copy.
fn touch(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.set_modified(SystemTime::now())?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_disk_hangs_from_when_a_trial_is_overdue_until_it_ends() {
        let (watch, seconds) = (DiskWatch::default(), Duration::from_secs);
        let looks = async {
            for (pause, hangs) in [(9, false), (2, true), (50, true), (2, false)] {
                sleep(seconds(pause)).await;
                assert_eq!(watch.waiting_for().is_some(), hangs);
            }
        };
        tokio::select! {
            () = watch.repeat(|| sleep(seconds(60))) => unreachable!(),
            () = looks => {}
        }
    }
}
