//! The delay that a gateway aims at.
//!
//! A busy host can delay labs for a long time and lose no batch, while a full mesh collapses within a
//! second of reaching the same delay. Nothing but the collapse tells them apart. So the aim starts
//! high, and is lowered each time that the mesh collapses although it was being held to that aim.

use std::time::{Duration, Instant};

use super::backlog::Backlog;
use super::priority::Priority;
use crate::tuning::ms;

const HIGHEST: f64 = 0.24;
const LOWEST: f64 = 0.1;
/// The deeper the cut, the surer it is that the mesh is full. The aim falls by this much of it.
const FALL_WITH_CUT: f64 = 0.35;
/// Only a collapse takes the aim under this, since a lower one leaves the machines of large labs idle.
const UNDER_DEEP_CUT: f64 = 0.15;
/// At this delay, batches are being lost.
const COLLAPSE: f64 = 0.45;
/// A collapse is a new one, and the aim's fault, after so long without any under a cut.
const HELD_AFTER: Duration = ms(1000);
/// The share of the aim that a collapse leaves.
const KEPT: f64 = 0.8;
/// What the aim regains in a second, with a cut and without.
const RISE: f64 = 0.001;
const RISE_WITHOUT_CUT: f64 = 0.02;

pub(super) struct Aim {
    value: f64,
    /// Since when there has been a cut, and no collapse.
    held_since: Option<Instant>,
    updated: Option<Instant>,
}

impl Default for Aim {
    fn default() -> Aim {
        Aim { value: HIGHEST, held_since: None, updated: None }
    }
}

impl Aim {
    /// Returns the aim for now.
    pub fn update(&mut self, backlog: Backlog, cut: Option<Priority>, now: Instant) -> f64 {
        let seconds = (now - self.updated.replace(now).unwrap_or(now)).as_secs_f64();
        let rise = if cut.is_some() { RISE } else { RISE_WITHOUT_CUT };
        self.value = (self.value + rise * seconds).min(HIGHEST);
        self.held_since = cut.and(self.held_since.or(Some(now)));
        // The work that labs get shows the mean cut of all gateways, so they aim alike.
        let under_cut = (HIGHEST - FALL_WITH_CUT * backlog.lowest.value()).max(UNDER_DEEP_CUT);
        if backlog.delay() > COLLAPSE
            && self.held_since.take().is_some_and(|it| now - it > HELD_AFTER)
        {
            self.value = (self.value.min(under_cut) * KEPT).max(LOWEST);
        }
        self.value.min(under_cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delayed(delay: f64) -> Backlog {
        Backlog::new(delay, 1, Priority::default())
    }

    /// The aim after each of these delays, which come so many seconds apart.
    fn aims<const N: usize>(cut: f64, steps: [(u64, f64); N]) -> [f64; N] {
        let (mut aim, mut now) = (Aim::default(), Instant::now());
        steps.map(|(seconds, delay)| {
            now += ms(1000 * seconds);
            aim.update(delayed(delay), Some(Priority::of(cut)), now)
        })
    }

    #[test]
    fn only_a_new_collapse_under_a_cut_lowers_the_aim_and_calm_restores_it() {
        let [_, _, first, _, second, same, later] =
            aims(1.0, [(0, 0.9), (0, 0.1), (0, 0.9), (0, 0.1), (2, 0.9), (0, 0.9), (100, 0.1)]);
        assert!(first == HIGHEST && second < HIGHEST);
        assert_eq!((same, later), (second, HIGHEST));
    }

    #[test]
    fn one_collapse_under_a_deep_cut_lowers_the_aim_that_was_in_force() {
        let (mut aim, now, cut) = (Aim::default(), Instant::now(), Priority::of(2.0));
        let before = aim.update(Backlog::new(0.1, 1, cut), Some(cut), now);
        assert!(aim.update(Backlog::new(0.9, 1, cut), Some(cut), now + ms(2000)) < before);
    }

    #[test]
    fn a_lowered_aim_is_soon_forgotten_once_the_cut_has_ended() {
        let (mut aim, now) = (Aim { value: LOWEST, ..Aim::default() }, Instant::now());
        aim.update(delayed(0.1), None, now);
        assert_eq!(aim.update(delayed(0.1), None, now + ms(8000)), HIGHEST);
    }

    #[test]
    fn the_more_all_gateways_refuse_the_lower_each_aims() {
        let [none, some, most] = [1.0, 0.85, 0.1].map(|admitted| {
            let backlog = Backlog::new(0.1, 1, Priority::of_rank(admitted));
            Aim::default().update(backlog, None, Instant::now())
        });
        assert!(none == HIGHEST && some < none && most < some && most == UNDER_DEEP_CUT);
    }
}
