//! How fast a slow lab works off what it owes, whether its CPU or its link sets that.
//!
//! A cut sets only the mean of what a lab is sent, and a leaf that stands by soon drops its cuts. The pace
//! bounds a burst at either leaf, so it is believed until the lab has shown that it keeps up.

use std::time::{Duration, Instant};

use super::priority::decay;
use crate::tuning::ms;

/// The pace is that of the latest replies, over about this long.
const MEMORY: Duration = ms(1000);
/// A lab keeps up once so many replies in a row have been prompt, with no cut.
const PROOF: u32 = 50;

#[derive(Default)]
pub(super) struct Pace {
    /// The seconds for which the lab has owed a reply, and the spectra that it has answered in them.
    busy: f64,
    answered: f64,
    last_reply: Option<Instant>,
    /// The prompt replies that it has yet to give.
    unproven: u32,
}

impl Pace {
    pub fn note_cut(&mut self) {
        self.unproven = PROOF;
    }

    /// The reply for so many `spectra` would have been back at `due` if the lab took no time.
    pub fn note_reply(&mut self, spectra: usize, due: Instant, is_prompt: bool, now: Instant) {
        if self.unproven == 0 {
            return *self = Pace::default();
        }
        self.unproven = if is_prompt { self.unproven - 1 } else { PROOF };
        let last = self.last_reply.replace(now).unwrap_or(due);
        let kept = decay(now.saturating_duration_since(last), MEMORY);
        self.busy = self.busy * kept + now.saturating_duration_since(last.max(due)).as_secs_f64();
        self.answered = self.answered * kept + spectra.max(1) as f64;
    }

    /// When a slow lab will have answered these requests, each with its spectra and when it is due.
    /// Nothing is foreseen for any other lab, since a lost packet would pass for its pace.
    pub fn done_with(&self, owed: impl Iterator<Item = (usize, Instant)>) -> Option<Instant> {
        let time = |spectra| Duration::from_secs_f64(spectra as f64 * self.busy / self.answered);
        Some(owed.fold(self.last_reply?, |free, (spectra, due)| free.max(due) + time(spectra)))
    }
}
