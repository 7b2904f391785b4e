//! When bytes last crossed a connection. Unlike TCP's acknowledgements, which a proxy gives, what
//! comes here was sealed by the far end.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// It stays readable after the connection has been split, and does not keep that open.
pub struct Pulse {
    opened: Instant,
    /// Both in milliseconds since then.
    received: AtomicU64,
    sent: AtomicU64,
}

impl Pulse {
    pub(crate) fn new() -> Self {
        Self { opened: Instant::now(), received: 0.into(), sent: 0.into() }
    }

    pub fn last_received(&self) -> Instant {
        self.opened + Duration::from_millis(self.received.load(Relaxed))
    }

    pub fn last_sent(&self) -> Instant {
        self.opened + Duration::from_millis(self.sent.load(Relaxed))
    }

    pub(crate) fn note_received(&self, now: Instant) {
        self.received.store((now - self.opened).as_millis() as u64, Relaxed);
    }

    pub(crate) fn note_sent(&self, now: Instant) {
        self.sent.store((now - self.opened).as_millis() as u64, Relaxed);
    }
}
