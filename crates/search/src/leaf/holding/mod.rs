//! Requests with a long deadline wait at the leaf for room in their lab's [window](super::window).
//!
//! Here they hold up no request with the usual deadline, and their researchers take turns. So each
//! may wait for most of its own time, and is shed only then. A cut would answer so long a queue
//! slowly, and overshoot.
//!
//! Costly requests wait here too. Their delay says nothing of the lab's room for ordinary ones.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::window::Window;
use crate::Request;
use crate::overload::backlog::USUAL_BUDGET;
use crate::overload::company::LONGEST_BUDGET;
use crate::overload::latest_delay::LatestDelay;
use crate::overload::shedding::{HOPELESS_DELAY, Offer, SLOW_LAB_SILENCE};
use crate::tuning::ms;

/// A researcher's requests leave in order, until one has this delay. Then they leave by priority,
/// so that all slow labs give up the same batches.
const IN_ORDER_UNTIL: f64 = 0.5;
/// A queue of so many of one researcher's requests is no flood. `identify` has half as many in flight.
const FEW: usize = 8;

/// What a leaf holds back from one node of a lab.
///
/// Invariant: while anything is held, a frame is wanted or a pong is on its way.
#[derive(Default)]
pub(super) struct Holding {
    /// One for each researcher, oldest first, and none empty. The first has the next turn.
    queues: VecDeque<VecDeque<Held>>,
    pub window: Window,
    /// That of the queues from which requests have lately left.
    pub delay: LatestDelay,
}

struct Held {
    offer: Offer,
    request: Request,
    since: Instant,
    /// The time that the leaf itself has lost since then.
    paused: Duration,
}

impl Holding {
    pub fn add(&mut self, offer: Offer, request: Request, since: Instant) {
        self.window.restart_if_idle(since);
        let held = Held { offer, request, since, paused: Duration::ZERO };
        match self.queues.iter_mut().find(|queue| queue[0].offer.researcher == offer.researcher) {
            Some(queue) => queue.push_back(held),
            None => self.queues.push_back([held].into()),
        }
    }

    /// The pause has used up the requests' time, but it is no sign of a queue.
    pub fn discount_own_pause(&mut self, pause: Duration) {
        self.window.discount_own_pause(pause);
        self.queues.iter_mut().flatten().for_each(|held| held.paused += pause);
    }

    /// Whether a request could leave, or waits for a ping that has not been sent.
    pub fn wants_frame(&self, now: Instant) -> bool {
        !self.queues.is_empty() && (self.next_queue(now).is_some() || self.wants_ping(now))
    }

    /// The place of the first queue for which the window has room.
    fn next_queue(&self, now: Instant) -> Option<usize> {
        self.queues.front()?;
        let has_room = [false, true].map(|is_costly| self.window.has_room(is_costly, now));
        self.queues.iter().position(|it| has_room[usize::from(it[0].request.params.is_costly())])
    }

    pub fn wants_ping(&self, now: Instant) -> bool {
        self.window.wants_ping(!self.queues.is_empty(), now)
    }

    pub fn note_ping(&mut self, now: Instant) {
        self.window.note_ping(now);
    }

    /// The request whose turn it is, with the time that it has left, if it may leave `now`.
    pub fn release(&mut self, round_trip: Duration, now: Instant) -> Option<Request> {
        let mut queue = self.queues.remove(self.next_queue(now)?)?;
        let delay = queue[0].delay(now);
        // Gateways must refuse a flood as promptly as if it stood at the labs. So the rest of a
        // queue is measured against what the company can bear.
        let beyond_few =
            queue.get(FEW).map_or(0.0, |held| held.offer.delay(held.since + held.paused, now));
        let is_costly = queue[0].request.params.is_costly();
        if !is_costly {
            self.delay.note(queue[0].delay(now - queue[0].paused).max(beyond_few), now);
        }
        let place = match delay < IN_ORDER_UNTIL {
            true => 0,
            false => (0..queue.len()).max_by_key(|&place| queue[place].offer.priority)?,
        };
        let held = queue.remove(place)?;
        self.queues.extend((!queue.is_empty()).then_some(queue));
        let weight = held.request.params.weight_with(held.request.entries.len());
        self.window.add(held.offer, weight, is_costly, round_trip, now);
        let budget_ms = held.budget().saturating_sub(held.waited(now)).as_millis() as u32;
        Some(Request { budget_ms, ..held.request })
    }

    pub fn withdraw(&mut self, id: u64) {
        self.queues.retain_mut(|queue| {
            queue.retain(|held| held.offer.id != id);
            !queue.is_empty()
        });
    }

    /// Removes the requests that have waited for too long.
    pub fn take_hopeless(&mut self, now: Instant) -> Vec<Request> {
        let mut hopeless = Vec::new();
        self.queues.retain_mut(|queue| {
            while let Some(held) = queue.pop_front_if(|held| held.delay(now) > HOPELESS_DELAY) {
                hopeless.push(held.request);
            }
            !queue.is_empty()
        });
        hopeless
    }

    /// From when to when the lab's silence is excused, if a queue stands here. A hedge would send it twice.
    pub fn excused_silence(&self, last_heard: Instant) -> Option<(Instant, Instant)> {
        let stands = self.queues.iter().any(|queue| queue[0].waited(last_heard) > USUAL_BUDGET);
        stands.then(|| (last_heard, last_heard + SLOW_LAB_SILENCE))
    }

    /// What a thin link adds to the lab's silence.
    pub fn extra_patience(&self) -> Duration {
        (2 * self.window.expected_silence()).min(SLOW_LAB_SILENCE)
    }

    pub fn clear(&mut self) {
        self.queues.clear();
    }
}

impl Held {
    fn budget(&self) -> Duration {
        ms(self.request.budget_ms.into())
    }

    fn waited(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.since)
    }

    fn delay(&self, now: Instant) -> f64 {
        self.waited(now).div_duration_f64(self.budget().min(LONGEST_BUDGET)).min(1.0)
    }
}
