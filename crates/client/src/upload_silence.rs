//! Telling an upload that has stalled from one on a slow line.
//!
//! Buffers on the way take megabytes at once, so what has left this process says little. The node
//! is therefore asked how much has come.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ASK_EVERY: Duration = Duration::from_secs(3);
/// After the last byte, a lab may still have all of the file to read, index and copy to its peers.
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

/// Ends when the upload has not moved for the `limit`, or is over and the answer is overdue.
/// `sent` counts up to the `length`, and `ask` gives the node's count, if it has one.
pub(crate) async fn silence<F: Future<Output = Option<u64>>>(
    sent: &watch::Sender<u64>,
    length: u64,
    ask: impl Fn() -> F,
    limit: Duration,
) {
    let asking = async {
        let mut received = None;
        loop {
            sleep(ASK_EVERY).await;
            let count = ask().await;
            if count > received {
                received = count;
                sent.send_modify(|_| ());
            }
        }
    };
    let waiting = async {
        let mut moves = sent.subscribe();
        loop {
            let to_work_on = if *moves.borrow() >= length { length } else { 0 };
            let work = Duration::from_secs(to_work_on / SLOWEST_BYTES_PER_SECOND);
            if timeout(limit + work, moves.changed()).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        () = asking => {}
        () = waiting => {}
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// The second at which an upload of 2 MiB is given up, all of which buffers have taken at once.
    async fn given_up_at(received_by: fn(u64) -> Option<u64>) -> u64 {
        let (start, length) = (Instant::now(), 2 << 20);
        let ask = || async { received_by(start.elapsed().as_secs()) };
        silence(&watch::Sender::new(length), length, ask, Duration::from_secs(15)).await;
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_goes_on_for_as_long_as_its_bytes_arrive() {
        assert_eq!(given_up_at(|second| Some(8000 * second.min(240))).await, 240 + 17);
        assert_eq!(given_up_at(|_| Some(8000)).await, 3 + 17);
        assert_eq!(given_up_at(|_| None).await, 17);
    }
}
