//! A gateway that wakes from a pause has an expired view, although it is cut off from nothing.
//!
//! It must not obey the tokens of that view, as it may in an outage. The two are told apart by how
//! long it has tried to read. That is counted in ticks, since no tick passes during a pause.

use std::sync::Arc;
use std::time::Duration;

use api::Problem;
use tokio::time::{sleep, timeout};

use super::Gateway;
use super::directory_cache::DirectoryCache;

const TICK: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// The ticks that are left until the directory counts as silent.
#[derive(Clone, Copy, Default)]
pub struct Grace(u8);

impl Grace {
    /// Enough to connect to a far directory again. In an outage it is over before the view expires.
    pub const WHOLE: Grace = Grace(12);

    pub fn is_over(self) -> bool {
        self.0 == 0
    }

    fn tick(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }
}

pub(super) async fn count_ticks(gateway: Arc<Gateway>) {
    loop {
        sleep(TICK).await;
        gateway.directory_cache.write().grace.tick();
    }
}

/// Returns at once unless the gateway is waking.
pub(super) async fn wait(gateway: &Gateway, patience: Duration) {
    let awake = async {
        while gateway.directory_cache.read().is_waking() {
            sleep(LOOK_EVERY).await;
        }
    };
    let _ = timeout(patience, awake).await;
}

pub(super) fn refuse_if_so(cache: &DirectoryCache) -> Result<(), Problem> {
    if cache.is_waking() {
        let detail = "this gateway was paused, and has not yet read the directory; try again";
        return Err(Problem::unavailable(detail));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expired_view_serves_nobody_until_the_gateway_has_tried_for_a_while_to_renew_it() {
        let mut cache = DirectoryCache::default();
        cache.grace = Grace::WHOLE;
        for _ in 0..Grace::WHOLE.0 {
            assert!(refuse_if_so(&cache).is_err());
            cache.grace.tick();
        }
        assert!(refuse_if_so(&cache).is_ok());
    }
}
