//! The delay that a gateway aims at.
//!
//! Large labs slow down gradually, and serve every batch in time at a delay that thin labs reach only
//! as they collapse. So the aim starts high, to refuse less of what the mesh could serve, and is
//! lowered each time that the mesh collapses although it was being held to that aim.

use std::time::Instant;

use super::priority::Priority;

const HIGHEST: f64 = 0.14;
const LOWEST: f64 = 0.07;
/// At this delay, batches are being lost.
const COLLAPSE: f64 = 0.45;
/// Under a cut this low only heavy researchers are refused, and the aim is at most this.
const HEAVY_ONLY: f64 = -0.5;
const FOR_HEAVY: f64 = 0.08;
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
    pub fn update(&mut self, delay: f64, cut: Option<Priority>, now: Instant) -> f64 {
        let seconds = (now - self.updated.replace(now).unwrap_or(now)).as_secs_f64();
        self.value = (self.value + RISE * seconds).min(HIGHEST);
        self.was_held = cut.is_some() && (self.was_held || delay < self.value);
        if delay > COLLAPSE && std::mem::take(&mut self.was_held) {
            self.value = (self.value * KEPT).max(LOWEST);
        }
        match cut {
            // An earlier overload is no reason to refuse a load that the mesh can serve.
            None => HIGHEST,
            // What a heavy researcher gets must not put anybody else's batches at risk.
            Some(cut) if cut.value() < HEAVY_ONLY => self.value.min(FOR_HEAVY),
            Some(_) => self.value,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::ms;

    /// The aim after each of these delays, which come so many seconds apart.
    fn aims<const N: usize>(cut: f64, steps: [(u64, f64); N]) -> [f64; N] {
        let (mut aim, mut now) = (Aim::default(), Instant::now());
        steps.map(|(seconds, delay)| {
            now += ms(1000 * seconds);
            aim.update(delay, Some(Priority::of(cut)), now)
        })
    }

    #[test]
    fn only_a_collapse_under_a_cut_lowers_the_aim_and_calm_restores_it() {
        let [first, _, collapsed, same_collapse, later] =
            aims(1.0, [(0, 0.9), (0, 0.1), (0, 0.9), (0, 0.9), (100, 0.1)]);
        assert!(first == HIGHEST && collapsed < HIGHEST);
        assert_eq!((same_collapse, later), (collapsed, HIGHEST));
    }

    #[test]
    fn a_lowered_aim_begins_no_new_cut() {
        let mut aim = Aim { value: LOWEST, ..Aim::default() };
        assert_eq!(aim.update(0.1, None, Instant::now()), HIGHEST);
    }

    #[test]
    fn a_cut_among_heavy_researchers_aims_low() {
        assert_eq!(aims(-3.0, [(0, 0.1)]), [FOR_HEAVY]);
    }
}
