//! A time by both clocks.

use std::time::{Duration, Instant, SystemTime};

/// The monotonic clock stands still while a machine sleeps, and the wall clock can be set back.
/// Whichever has run further counts, so a jump can only make a view or a lease end early.
#[derive(Clone, Copy)]
pub struct Moment {
    pub monotonic: Instant,
    pub wall: SystemTime,
}

impl Moment {
    pub fn now() -> Moment {
        Moment { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    pub fn age(self) -> Duration {
        Moment::now().since(self)
    }

    pub fn since(self, earlier: Moment) -> Duration {
        let by_wall = self.wall.duration_since(earlier.wall).unwrap_or_default();
        self.monotonic.duration_since(earlier.monotonic).max(by_wall)
    }
}
