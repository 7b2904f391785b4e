//! Tells a disk that hangs from work that is merely long.
//!
//! No deadline fits a deposit, which may be large, cross a slow link or wait behind others. So while
//! work waits, the node makes a trial write of one byte now and then. Only that has a deadline.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Work that ends sooner costs no trial.
const TRIAL_EVERY: Duration = Duration::from_secs(5);
const TRIAL_TIMEOUT: Duration = Duration::from_secs(30);
/// A trial may have to wait until the work's own file has been written, at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("this node's disk hangs; what was asked of it may still take effect, so try again later")]
pub struct DiskHangs;

#[derive(Default)]
pub struct DiskWatch {
    /// When the trial that is under way began.
    trial: Arc<Mutex<Option<Instant>>>,
}

impl DiskWatch {
    /// Fails from when a trial is overdue until it ends.
    pub fn check(&self) -> Result<(), DiskHangs> {
        self.check_beside(0)
    }

    fn check_beside(&self, bytes: u64) -> Result<(), DiskHangs> {
        let limit = TRIAL_TIMEOUT + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
        let is_overdue = self.trial.lock().is_some_and(|began| began.elapsed() >= limit);
        if is_overdue { Err(DiskHangs) } else { Ok(()) }
    }

    /// Waits for `work`, which writes about so many `bytes`, for as long as trials end in time.
    pub async fn guard<T, Trial: Future<Output = ()> + Send + 'static>(
        &self,
        bytes: u64,
        work: impl Future<Output = T>,
        trial: impl Fn() -> Trial,
    ) -> Result<T, DiskHangs> {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = timeout(TRIAL_EVERY, &mut work).await {
                return Ok(outcome);
            }
            self.check_beside(bytes)?;
            let mut began = self.trial.lock();
            if began.is_none() {
                *began = Some(Instant::now());
                let (write, began) = (trial(), self.trial.clone());
                tokio::spawn(async move {
                    write.await;
                    *began.lock() = None;
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test(start_paused = true)]
    async fn work_is_given_up_while_the_disk_hangs() {
        let (watch, began) = (DiskWatch::default(), Instant::now());
        assert_eq!(watch.guard(0, sleep(HOUR), || sleep(HOUR)).await, Err(DiskHangs));
        assert!(began.elapsed() <= Duration::from_secs(40));
        assert_eq!(watch.check(), Err(DiskHangs));
        sleep(HOUR).await;
        assert_eq!(watch.check(), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_on_a_slow_disk_is_waited_for() {
        let trial = || sleep(Duration::from_secs(20));
        assert_eq!(DiskWatch::default().guard(0, sleep(HOUR), trial).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_file_may_keep_the_disk_to_itself() {
        assert_eq!(DiskWatch::default().guard(4 << 30, sleep(HOUR), || sleep(HOUR)).await, Ok(()));
    }
}
