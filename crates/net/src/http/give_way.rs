//! Lets costly work wait for the cheap work that is ready, which the runtime has no priorities for.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A pass through the ready tasks that takes no longer has found next to nothing to do.
const QUIET_PASS: Duration = Duration::from_micros(40);
/// A large body is read in several passes. A thread that is never quiet must still get on.
const MOST_PASSES: usize = 16;

/// At all the ports of this process, which share its threads.
static WAITING_HANDSHAKES: AtomicUsize = AtomicUsize::new(0);

/// Counts for as long as it is kept.
pub(super) struct WaitingHandshake(());

/// Returns once this thread has looked at its sockets, and has done all else that was ready.
///
/// While handshakes wait, clients are short of connections. It then goes on until the thread is quiet,
/// so that the open ones are free again soon. At other times that would only cost CPU.
pub async fn give_way() {
    for _ in 0..MOST_PASSES {
        let began = Instant::now();
        tokio::task::yield_now().await;
        if WAITING_HANDSHAKES.load(Relaxed) == 0 || began.elapsed() < QUIET_PASS {
            return;
        }
    }
}

impl WaitingHandshake {
    pub fn new() -> Self {
        WAITING_HANDSHAKES.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for WaitingHandshake {
    fn drop(&mut self) {
        WAITING_HANDSHAKES.fetch_sub(1, Relaxed);
    }
}
