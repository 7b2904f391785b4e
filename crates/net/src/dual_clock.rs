//! A time by both clocks.

use std::time::{Duration, Instant, SystemTime};

/// The monotonic clock stands still while a machine sleeps, and the wall clock can be set back.
/// Whichever has run further counts, so a jump can only make a view or a lease end early.
#[derive(Clone, Copy)]
pub struct DualClockInstant {
    pub monotonic: Instant,
    pub wall: SystemTime,
}

impl DualClockInstant {
    pub fn now() -> DualClockInstant {
        DualClockInstant { monotonic: Instant::now(), wall: SystemTime::now() }
    }

    pub fn age(self) -> Duration {
        DualClockInstant::now().since(self)
    }

    pub fn since(self, earlier: DualClockInstant) -> Duration {
        let by_wall = self.wall.duration_since(earlier.wall).unwrap_or_default();
        self.monotonic.duration_since(earlier.monotonic).max(by_wall)
    }
}

impl std::ops::Sub for DualClockInstant {
    type Output = Duration;

    fn sub(self, earlier: DualClockInstant) -> Duration {
        self.since(earlier)
    }
}

impl From<DualClockInstant> for Instant {
    fn from(time: DualClockInstant) -> Instant {
        time.monotonic
    }
}
