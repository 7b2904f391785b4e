//! Requests with a long deadline may queue for longer than others, but at the leaf.
//!
//! A lab's link and its threads serve the oldest request first, so whatever queues there holds up
//! everybody. The leaf therefore lets out only as much of such work as the lab answers promptly.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::priority::Priority;
use super::shedding::Offer;
use crate::Request;
use crate::tuning::ms;

/// The window grows with each reply that waited less than this, and shrinks with each other one.
const PROMPT: Duration = ms(50);
/// In default spectra. It is one full batch.
const SMALLEST_WINDOW: f64 = 200.0;
/// Requests leave in the order in which they came, until one has been held for this share of its
/// time. Then they leave by priority, so that all labs give up the same batches.
const IN_ORDER_FOR: f64 = 0.1;
/// Up to this budget, the time for which requests are held can make gateways refuse. A longer queue
/// would answer a cut so slowly that the cut overshot, and stopped everybody's work.
const LONGEST_STEERED: Duration = ms(3000);
/// A request is shed if so many that would leave before it are held already.
const MOST_AHEAD: usize = 1000;

/// What a leaf holds back from one node of a lab.
pub(super) struct HeldRequests {
    /// Oldest first.
    queue: VecDeque<Held>,
    /// How much of such work the lab may owe.
    window: f64,
    /// The share of its time for which the latest request was held.
    delay: f64,
}

pub(super) struct Held {
    pub offer: Offer,
    pub request: Request,
    pub since: Instant,
}

impl Default for HeldRequests {
    fn default() -> HeldRequests {
        HeldRequests { queue: VecDeque::new(), window: SMALLEST_WINDOW, delay: 0.0 }
    }
}

impl HeldRequests {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// It counts in what labs share. A lab needs no cut of its own for it, as the queue sheds by
    /// priority too.
    pub fn delay(&self) -> f64 {
        if self.is_empty() { 0.0 } else { self.delay }
    }

    pub fn has_room_for(&self, priority: Priority) -> bool {
        let mut ahead = self.queue.iter().filter(|held| held.offer.priority >= priority);
        self.queue.len() < MOST_AHEAD || ahead.nth(MOST_AHEAD - 1).is_none()
    }

    pub fn add(&mut self, held: Held) {
        self.queue.push_back(held);
    }

    /// The next request, if the window has room for it beside the work that is `owed`. Its budget is
    /// less by the time for which it was held.
    pub fn release(&mut self, owed: f64, now: Instant) -> Option<Held> {
        if owed >= self.window {
            return None;
        }
        self.queue.retain(|held| now < held.since + held.offer.budget);
        let is_overdue = |held: &Held| now > held.since + held.offer.budget.mul_f64(IN_ORDER_FOR);
        let place = match self.queue.iter().any(is_overdue) {
            true => (0..self.queue.len()).rev().max_by_key(|&at| self.queue[at].offer.priority)?,
            false => 0,
        };
        let mut held = self.queue.remove(place)?;
        let (waited, budget) = (now.saturating_duration_since(held.since), held.offer.budget);
        held.request.budget_ms = held.request.budget_ms.saturating_sub(waited.as_millis() as u32);
        self.delay = if budget <= LONGEST_STEERED { waited.div_duration_f64(budget) } else { 0.0 };
        Some(held)
    }

    /// So much released work was answered, after it had `waited` at the lab.
    pub fn note_reply(&mut self, work: f64, waited: Duration) {
        if waited > PROMPT {
            self.window = (self.window - work / 2.0).max(SMALLEST_WINDOW);
        } else if !self.queue.is_empty() {
            self.window += work / 2.0;
        }
    }
}
