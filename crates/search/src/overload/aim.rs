//! The delay that a gateway aims at.
//!
//! Large labs slow down gradually, and serve every batch in time at a delay that thin labs reach only
//! as they collapse. So the aim starts high, where it refuses nothing that the mesh could serve, and
//! is lowered each time that the mesh collapses although it was being held to that aim.

use std::time::Instant;

const HIGHEST: f64 = 0.2;
const LOWEST: f64 = 0.07;
/// At this delay, batches are being lost.
const COLLAPSE: f64 = 0.45;
/// The share of the aim that a collapse leaves, and what the aim regains in a second.
const KEPT: f64 = 0.6;
const RISE: f64 = 0.002;

pub(super) struct Aim {
    value: f64,
    /// Whether the delay has been under the aim since the cut began, and since the last collapse.
    was_held: bool,
    updated: Option<Instant>,
}

impl Default for Aim {
    fn default() -> Aim {
        Aim { value: HIGHEST, was_held: false, updated: None }
    }
}

impl Aim {
    /// Returns the aim for now.
    pub fn update(&mut self, delay: f64, is_cutting: bool, now: Instant) -> f64 {
        let seconds = (now - self.updated.replace(now).unwrap_or(now)).as_secs_f64();
        self.value = (self.value + RISE * seconds).min(HIGHEST);
        self.was_held = is_cutting && (self.was_held || delay < self.value);
        if delay > COLLAPSE && std::mem::take(&mut self.was_held) {
            self.value = (self.value * KEPT).max(LOWEST);
        }
        self.value
    }
}
