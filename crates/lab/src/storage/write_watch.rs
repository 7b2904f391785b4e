//! Finds a disk that refuses writes, also while nobody deposits.

use std::time::Duration;

use parking_lot::Mutex;

const TRIAL_EVERY: Duration = Duration::from_secs(60);
const WHILE_FAILING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct WriteWatch(Mutex<Option<String>>);

impl WriteWatch {
    /// Why the latest trial has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        self.0.lock().clone()
    }

    /// `trial` writes something, and gives the reason if it cannot.
    pub async fn try_forever<Trial: Future<Output = Option<String>>>(
        &self,
        trial: impl Fn() -> Trial,
    ) {
        loop {
            tokio::time::sleep(self.failure().map_or(TRIAL_EVERY, |_| WHILE_FAILING)).await;
            let failure = trial().await;
            *self.0.lock() = failure;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failing_disk_is_found_in_a_minute_and_cleared_in_seconds() {
        let watch = WriteWatch::default();
        for (seconds, failure) in [(61, Some("read-only".to_owned())), (2, None)] {
            let trials = watch.try_forever(|| std::future::ready(failure.clone()));
            timeout(Duration::from_secs(seconds), trials).await.unwrap_err();
            assert_eq!(watch.failure(), failure);
        }
    }
}
