//! How the node's background tasks are woken, and how many of each costly kind may run at once.

use std::sync::Arc;

use tokio::sync::{Notify, Semaphore};

const MAX_UPLOADS: usize = 32;
/// Each takes a thread, and memory for a run of the index.
const MAX_PARSERS: usize = 2;

/// Each wakes the one task that does what it is named for.
#[derive(Default)]
pub struct Wakeups {
    /// Read the lab's records from the directory.
    pub sync: Notify,
    /// Count down the time for which a retired deposit is still served.
    pub retired: Notify,
    pub erase: Notify,
    pub catch_up: Notify,
    pub commit: Notify,
    pub merge: Notify,
    /// Tell the directory that the node's health has changed.
    pub report_health: Notify,
}

pub struct Permits {
    pub uploads: Arc<Semaphore>,
    pub parsing: Semaphore,
    /// Apart from `parsing`, so that a peer's small deposit does not wait for a large one here.
    pub importing: Semaphore,
}

impl Default for Permits {
    fn default() -> Permits {
        Permits {
            uploads: Arc::new(Semaphore::new(MAX_UPLOADS)),
            parsing: Semaphore::new(MAX_PARSERS),
            importing: Semaphore::new(MAX_PARSERS),
        }
    }
}
