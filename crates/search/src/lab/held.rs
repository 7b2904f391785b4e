//! The requests that a node holds because it can probably answer them in a moment.
//!
//! A short wait is silent. After that the node calls itself [late](crate::Outcome::Late), so that
//! its leaf takes the rest of the wait for no sign of overload, and the lab's other nodes are asked.

use std::time::{Duration, Instant};

use super::searchable::{Obstacle, SearchableState};
use crate::tuning::ms;
use crate::{EraId, Request};

/// A request is held for half of its time, which leaves the rest for an exact pin, and at most this.
const LONGEST_HOLD: Duration = ms(1000);
/// That is too little for a leaf to shed anything. A request with little time is late sooner.
const SILENT_HOLD: Duration = ms(100);
/// On one link. What is beyond either limit is refused at once.
const MAX_HELD_REQUESTS: usize = 1024;
const MAX_HELD_ENTRIES: usize = 1 << 16;

/// A request that has had no answer yet.
pub(super) struct Waiting {
    pub request: Request,
    /// The [next round](super::searchable::Lease::next_round) when it came.
    pub round: u64,
    expires: Instant,
    late_at: Option<Instant>,
    give_up_at: Instant,
}

impl Waiting {
    pub fn new(request: Request, round: u64, now: Instant) -> Waiting {
        let budget = ms(request.budget_ms.into());
        // No other pin would help one that needs the contexts, so it keeps only the time to be searched.
        let is_filtered = request.params.context.as_ref().is_some_and(|it| !it.keeps_all());
        let hold = if is_filtered { budget * 7 / 8 } else { budget / 2 };
        Waiting {
            request,
            round,
            expires: now + budget,
            late_at: Some(now + SILENT_HOLD.min(budget / 4)),
            give_up_at: now + LONGEST_HOLD.min(hold),
        }
    }

    /// Takes the time that it has waited off its budget.
    pub fn discount(&mut self, now: Instant) {
        self.request.budget_ms = self.expires.saturating_duration_since(now).as_millis() as u32;
    }

    /// It says so only once.
    pub fn has_become_late(&mut self, now: Instant) -> bool {
        self.late_at.take_if(|time| *time <= now).is_some()
    }
}

/// How far a node had come when a request last waited for more, and since when that has been so.
#[derive(Default)]
struct Standstill<Progress>(Option<(Progress, Instant)>);

impl<Progress: Copy + PartialEq> Standstill<Progress> {
    /// A node that has gained nothing during a whole hold keeps nobody waiting until it does.
    fn has_hope(&mut self, progress: Progress, now: Instant) -> bool {
        self.0.take_if(|(earlier, _)| *earlier != progress);
        let (_, since) = *self.0.get_or_insert((progress, now));
        now < since + LONGEST_HOLD
    }
}

#[derive(Default)]
pub(super) struct HeldRequests {
    all: Vec<Waiting>,
    entries: usize,
    /// By the node's era, its deposits and its retirements.
    catching_up: Standstill<(Option<EraId>, u32, usize)>,
    /// By the round in which its peers were last heard.
    asking_peers: Standstill<u64>,
}

impl HeldRequests {
    /// Whether there is room for the request, and hope.
    pub fn may_hold(
        &mut self,
        waiting: &Waiting,
        obstacle: Obstacle,
        state: &SearchableState,
        now: Instant,
    ) -> bool {
        let has_hope = match obstacle {
            Obstacle::Lasting(_) => false,
            Obstacle::PinIsNew => {
                self.catching_up.has_hope((state.era, state.through, state.retired.len()), now)
            }
            Obstacle::PeerIsAsked => self.asking_peers.has_hope(state.lease.heard, now),
        };
        has_hope
            && now < waiting.give_up_at
            && self.all.len() < MAX_HELD_REQUESTS
            && self.entries + waiting.request.entries.len() <= MAX_HELD_ENTRIES
    }

    pub fn hold(&mut self, waiting: Waiting) {
        self.entries += waiting.request.entries.len();
        self.all.push(waiting);
    }

    /// Oldest first.
    pub fn take_all(&mut self) -> Vec<Waiting> {
        self.entries = 0;
        std::mem::take(&mut self.all)
    }

    pub fn cancel(&mut self, id: u64) {
        for cancelled in self.all.extract_if(.., |waiting| waiting.request.id == id) {
            self.entries -= cancelled.request.entries.len();
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.all.iter().map(|waiting| waiting.late_at.unwrap_or(waiting.give_up_at)).min()
    }
}
