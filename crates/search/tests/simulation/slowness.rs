//! A lab's node that is short of CPU, or whose link is thin.

use std::time::{Duration, Instant};

use spectramesh_search::Request;

/// With the default, nothing takes any time.
#[derive(Clone, Copy, Default)]
pub struct Slowness {
    pub per_entry: Duration,
    pub per_byte: Duration,
    /// What the line has carried, downward and upward.
    pub bytes: [usize; 2],
    core_free_at: Option<Instant>,
    /// Downward and upward. The node's links to both its leaves share the line.
    line_free_at: [Option<Instant>; 2],
}

impl Slowness {
    /// When one core, oldest first, is done with the request, and whether that is in time. Like a
    /// real lab, it works on a request until the deadline and no longer.
    pub fn search(&mut self, request: &Request, now: Instant) -> (Instant, bool) {
        let start = self.core_free_at.map_or(now, |free| free.max(now));
        let finish = start + self.per_entry * request.entries.len() as u32;
        let expiry = now + Duration::from_millis(request.budget_ms.into());
        (*self.core_free_at.insert(finish.min(expiry.max(start))), finish <= expiry)
    }

    /// When the last byte of a frame has left.
    pub fn transmit(&mut self, bytes: usize, upward: bool, now: Instant) -> Instant {
        self.bytes[usize::from(upward)] += bytes;
        let free_at = &mut self.line_free_at[usize::from(upward)];
        *free_at.insert(free_at.map_or(now, |free| free.max(now)) + self.per_byte * bytes as u32)
    }
}
