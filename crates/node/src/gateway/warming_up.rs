//! A gateway that has just started could only refuse, or answer without most labs. So it keeps its
//! port closed for a moment, and clients use another gateway.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Gateway;

/// Enough for links to the farthest region. If the directory or a lab is down, clients must hear so
/// within 2 s, which include the start of the process.
const LONGEST: Duration = Duration::from_millis(1800);
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub(super) async fn wait(gateway: &Gateway) {
    let is_ready = || {
        let (labs_up, cache) = (gateway.driver.labs_up().len(), gateway.directory_cache.read());
        cache.is_fresh() && labs_up >= cache.view.roster().len()
    };
    let ready = async {
        while !is_ready() {
            sleep(LOOK_EVERY).await;
        }
    };
    let _ = timeout(LONGEST, ready).await;
}
