//! An upload's wait while the lab hashes other deposits, which in a large lab takes a minute.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::error::DepositError;

/// A client that does not follow its upload's progress may not wait much longer for a word.
const PATIENCE: Duration = Duration::from_secs(10);
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

/// `lacking` counts the deposits that the `work` must still hash. A command waits for as long as its
/// `progress` rises. If an upload gives up, the hashing goes on, so the next try finds more of it done.
pub async fn wait_for<T>(
    work: impl Future<Output = T>,
    lacking: impl Fn() -> usize,
    progress: Option<&AtomicU64>,
) -> Result<T, DepositError> {
    let (mut work, began) = (std::pin::pin!(work), Instant::now());
    loop {
        match (timeout(PROGRESS_EVERY, &mut work).await, progress, lacking()) {
            (Ok(outcome), ..) => return Ok(outcome),
            (_, _, 0) => {}
            (_, Some(progress), _) => _ = progress.fetch_add(1, Relaxed),
            (_, None, _) if began.elapsed() < PATIENCE => {}
            (_, None, lacking) => return Err(DepositError::Hashing(lacking)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_is_followed_waits_for_all_the_hashing_and_shows_progress() {
        let (hashing, progress) =
            (|| tokio::time::sleep(Duration::from_millis(100_500)), AtomicU64::new(0));
        assert!(wait_for(hashing(), || 7, Some(&progress)).await.is_ok());
        assert_eq!(progress.load(Relaxed), 100);
        assert!(matches!(wait_for(hashing(), || 7, None).await, Err(DepositError::Hashing(7))));
    }
}
