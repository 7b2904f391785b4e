//! The clock that goes on while the machine is suspended, which that of [`Instant`] does not.

use std::time::{Duration, Instant};

/// One moment on both clocks. It has passed once either says so.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub instant: Instant,
    pub since_boot: Duration,
}

impl Moment {
    pub fn now() -> Moment {
        // In this order, so that losing the core in between makes a limit early, not late.
        let since_boot = since_boot();
        Moment { instant: Instant::now(), since_boot }
    }

    /// The moment of a later `instant`, if the machine does not sleep until then.
    pub fn advanced_to(self, instant: Instant) -> Moment {
        let since_boot = self.since_boot + instant.saturating_duration_since(self.instant);
        Moment { instant, since_boot }
    }

    pub fn has_passed(self) -> bool {
        let now = Moment::now();
        now.instant >= self.instant || now.since_boot >= self.since_boot
    }
}

#[cfg(target_os = "linux")]
fn since_boot() -> Duration {
    nix::time::ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2.6.39").into()
}

/// Elsewhere only [`Instant`] counts.
#[cfg(not(target_os = "linux"))]
fn since_boot() -> Duration {
    Duration::ZERO
}
