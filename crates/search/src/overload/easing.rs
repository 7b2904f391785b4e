//! A graded trial, for a cut that stops only heavy researchers.
//!
//! They are held well short of the limit, so a calm says nothing of whether they still flood the mesh,
//! and lifting their cut at once would cost the others their batches. So while the labs are idle, the cut
//! is *eased* at an even pace. A flood shows itself long before it is all let in.

use std::time::Duration;

use super::priority::Priority;

#[derive(Clone, Copy, Default)]
pub(super) struct Easing {
    /// For how long the labs have been idle.
    pub idle: Duration,
    /// The lowest priority that was offered in that time.
    pub lowest: Option<Priority>,
    /// How much of the cut is waived. At 1 it stops nothing that is on offer.
    pub share: f64,
}

impl Easing {
    pub fn note_request(&mut self, priority: Priority) {
        self.lowest = Some(priority.min(self.lowest.unwrap_or(priority)));
    }

    /// What is left of the cut.
    pub fn apply(&self, cut: Priority) -> Priority {
        match self.lowest.filter(|&lowest| lowest < cut && self.share > 0.0) {
            Some(lowest) => Priority::of(cut.value() - self.share * (cut.value() - lowest.value())),
            None => cut,
        }
    }
}
