//! When a leaf pings a lab that has fallen quiet. Under load the next tick's frame does as well.
//!
//! - **A lab that owes nothing** is checked a few times a second while the mesh is in use. So its
//!   stall is known before a batch meets it, which would otherwise wait for the verdict.
//! - **A lab whose answer is a little late** is pinged once. TCP sends a lost packet again as soon as
//!   a later one has arrived, but takes over 200 ms to miss one that was alone. Among 2,000 labs, nearly
//!   every batch loses such a packet.

use std::time::{Duration, Instant};

use super::LabLink;
use crate::relay::child::Child;
use crate::tuning::ms;

const CHECK_AFTER: Duration = ms(300);
/// A mesh that nobody has searched for so long sends nothing.
pub(super) const IN_USE_FOR: Duration = ms(300_000);
/// For jitter, beside an eighth of the round trip.
const MARGIN: Duration = ms(3);
/// A lab that takes longer has a queue or a thin link. Pings would wait in that, and pass for a
/// longer route. So it is left to the rules for slow labs.
const PROMPT: Duration = ms(100);

#[derive(Default)]
pub(super) struct AnswerTimes {
    /// When the first frame with requests left, until the lab has answered them all.
    asked: Option<Instant>,
    /// About the longest that it has lately taken beyond its round trip.
    usual_delay: Duration,
    /// The tick that the load calls for. The next frame is then not far off.
    pub tick: Duration,
}

impl Child<LabLink> {
    /// For a frame that is about to leave.
    pub(super) fn ping_if_answered_late(&mut self, now: Instant) {
        let (trip, has_request) = (self.round_trip() * 9 / 8 + MARGIN, self.has_request_waiting());
        let AnswerTimes { asked, usual_delay, tick } = &mut self.link.answer_times;
        let late = now + (trip + *usual_delay).max(*tick * 3 / 2);
        if has_request {
            let is_alone = *asked.get_or_insert(now) == now;
            self.check_at = (is_alone && *usual_delay < PROMPT).then_some(late);
        } else if self.checked == Some(now) {
            self.check_at = Some(late);
        }
    }

    /// After each of the lab's messages.
    pub(super) fn note_answer(&mut self, is_in_use: bool, now: Instant) {
        let (round_trip, owes_a_word) = (self.round_trip(), self.owes_a_word());
        let times = &mut self.link.answer_times;
        if let Some(asked) = times.asked.take_if(|_| !owes_a_word) {
            let delay = now.saturating_duration_since(asked + round_trip);
            times.usual_delay = delay.min(2 * PROMPT).max(times.usual_delay * 7 / 8);
        }
        self.check_if_idle(is_in_use);
    }

    /// Only the leaf of the lab's first choice checks it, and has the others follow if it is silent.
    pub(super) fn check_if_idle(&mut self, is_in_use: bool) {
        let times = &self.link.answer_times;
        if times.asked.is_none() && !self.owes_a_word() {
            let is_first_choice = self.routes.first().is_some_and(|route| route.cost == 0);
            let is_watched = is_in_use && is_first_choice && times.usual_delay < PROMPT;
            self.check_at = is_watched.then_some(self.last_heard + CHECK_AFTER);
        }
    }
}
