//! A leaf that has lost a lab which its twin kept is not that lab's first choice for a while.
//!
//! The fault lay in the path, and may well come again. The leaf cannot know that. It takes the
//! replies that were held up for a sign of a slow lab, and would shed what the twin can serve.

use std::time::{Duration, Instant};

use spectra::LabId;

use super::children::Children;
use crate::Route;
use crate::tuning::ms;

/// A lab that wakes answers all its leaves within this long.
const WAKING: Duration = ms(150);
/// The leaf's cut, if it has begun one, has ended long before.
const SHUNNED_FOR: Duration = ms(10_000);

impl<Link> Children<Link> {
    /// Finds the labs that are stalled at one leaf and up at another.
    pub(super) fn review_paths(&mut self, now: Instant) {
        let routes = self.by_id.values().flat_map(|child| &child.routes);
        let stalled = routes.filter(|route| route.cost == Route::DOWN).map(|route| route.lab);
        let disputed = stalled.filter(|&lab| self.offering(lab).next().is_some());
        self.disputed =
            disputed.map(|lab| (lab, self.disputed.get(&lab).copied().flatten())).collect();
        for child in self.by_id.values_mut() {
            child.shunned_until.retain(|_, end| now < *end);
        }
    }

    /// A twin that only offers the lab may not yet have missed it. One that goes on covering it is right.
    pub(super) fn note_covered(&mut self, lab: LabId, now: Instant) {
        let Some(since) = self.disputed.get_mut(&lab) else { return };
        if now < *since.get_or_insert(now) + WAKING {
            return;
        }
        for id in self.stalled_at(lab).collect::<Vec<_>>() {
            self.by_id
                .entry(id)
                .and_modify(|leaf| _ = leaf.shunned_until.insert(lab, now + SHUNNED_FOR));
        }
    }
}
