//! How a lab's node finds out that its own clocks have stood still.
//!
//! It vouches for a pin by what it knew a few seconds ago, and a machine that is frozen with its
//! clocks would take much older knowledge for that. But each frame carries the leaf's stopwatch, which
//! starts with the link and was read after the frame's requests began.

use std::time::{Duration, Instant};

/// A node relies on what it knew up to 8 s ago, and 10 are promised.
const MOST_GAIN_MICROS: i128 = Duration::from_millis(1500).as_micros() as i128;

pub struct ClockWitness {
    linked: Instant,
    steady_since: Instant,
    /// How far the leaf's stopwatch has been ahead since then, at the least.
    least_lead: i128,
}

impl ClockWitness {
    /// A link says nothing of the time before it.
    pub fn new(linked: Instant) -> ClockWitness {
        ClockWitness { linked, steady_since: linked, least_lead: 0 }
    }

    /// A queue that drains looks like a freeze too, which only makes a lease end early.
    pub fn note_timestamp(&mut self, micros: u64, now: Instant) {
        let lead = i128::from(micros) - (now - self.linked).as_micros() as i128;
        if lead - self.least_lead > MOST_GAIN_MICROS {
            (self.steady_since, self.least_lead) = (now, lead);
        }
        self.least_lead = self.least_lead.min(lead);
    }

    /// From then until the latest frame, the node's clock has lost no time to speak of.
    pub fn steady_since(&self) -> Instant {
        self.steady_since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the milliseconds at which each frame left and came, by each end's clock.
    fn steady_since(frames: impl IntoIterator<Item = (u64, u64)>) -> u128 {
        let linked = Instant::now();
        let mut witness = ClockWitness::new(linked);
        for (left, came) in frames {
            witness.note_timestamp(1000 * left, linked + Duration::from_millis(came));
        }
        (witness.steady_since() - linked).as_millis()
    }

    #[test]
    fn idleness_and_delays_are_no_freeze() {
        assert_eq!(steady_since([(60_000, 60_100), (61_000, 62_000), (63_000, 63_050)]), 0);
    }

    #[test]
    fn a_freeze_shows_in_the_next_frame_even_if_that_is_the_first() {
        assert_eq!(steady_since([(20_000, 6000), (21_000, 7000)]), 6000);
    }

    #[test]
    fn a_freeze_shows_in_frames_that_came_a_little_apart_during_it() {
        assert_eq!(steady_since((0..140).map(|tenth| (6000 + 100 * tenth, 6000))), 6000);
    }

    #[test]
    fn an_earlier_freeze_of_the_leaf_hides_none() {
        assert_eq!(steady_since([(1000, 15_000), (16_000, 16_000)]), 16_000);
    }
}
