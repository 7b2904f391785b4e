//! The time of a run, and the open loop that keeps to it.

use std::time::{Duration, Instant, SystemTime};

use futures::{Stream, StreamExt};

/// Time since the start of a run, warm-up included.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    /// For machines that have agreed on a start. It reads zero until then.
    pub fn starting_at(start: SystemTime) -> Clock {
        Clock(match start.duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now() + ahead,
            Err(behind) => Instant::now() - behind.duration(),
        })
    }

    pub fn now(self) -> Duration {
        self.0.elapsed()
    }

    pub async fn sleep_until(self, time: Duration) {
        // Even an empty sleep yields, and a client that is behind would never catch up.
        if Instant::now() < self.0 + time {
            tokio::time::sleep_until((self.0 + time).into()).await;
        }
    }

    /// Sends each batch at its time, whatever became of earlier ones, unless `limit` are under way.
    /// Returns once all have ended.
    pub async fn open_loop<Batch, Sending: Future<Output = ()>>(
        self,
        batches: impl Stream<Item = (Duration, Batch)>,
        limit: Option<usize>,
        send: impl FnMut(Batch) -> Sending,
    ) {
        let when_due = |(time, batch)| async move {
            self.sleep_until(time).await;
            batch
        };
        batches.then(when_due).for_each_concurrent(limit, send).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn a_batch_waits_for_its_time_and_not_for_earlier_replies() {
        let (clock, all_sent) = (Clock::start(), Barrier::new(3));
        let times = [0, 20, 40].map(Duration::from_millis).map(|time| (time, time));
        let sending = clock.open_loop(futures::stream::iter(times), None, async |time| {
            assert!(clock.now() >= time);
            all_sent.wait().await;
        });
        tokio::time::timeout(Duration::from_secs(60), sending).await.unwrap();
    }
}
