//! How much a leaf sends to a lab that cannot keep up.
//!
//! The leaf times the lab's replies, so one rule serves a lab that is short of CPU and one on a thin
//! link, and a shed batch costs the lab nothing. While the lab has a standing queue, the rate of its
//! replies is its capacity. The leaf sends it that much, highest priority first, and reports it
//! `overloaded` for the rest. While it has no queue, the estimate grows, faster and faster.
//!
//! Work is counted in spectra with the default options. Costly searches have lab threads of their
//! own, and play no part here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::tuning::ms;
use crate::{Outcome, Reason, ShedCounts};

/// The estimates are revised this often, if requests keep coming.
const EPOCH: Duration = ms(200);
/// A queue that never got shorter than this during an epoch is a standing one.
const STANDING_QUEUE: Duration = ms(10);
/// An epoch that ends with a longer queue is a strike, and any other takes half a strike back.
const LONG_QUEUE: Duration = ms(150);
/// Shedding starts after so many strikes, if the lab has also missed a deadline, or nearly. A hiccup earns
/// fewer, and a queue that makes no batch late does no harm.
const STRIKES: f64 = 4.0;
/// With this many strikes, a lab is late more often than shedding can explain.
const ERRATIC_STRIKES: f64 = 3.0;
/// A miss counts for this long, so a lab at the edge of its capacity need not miss again and again.
const MISS_COUNTS_FOR: Duration = ms(20_000);
/// Shedding ends when the lab's capacity has been enough for this long.
const RELEASE_AFTER: Duration = ms(1500);
/// A lab gets less than its capacity while its queue is longer than this,
const TARGET_QUEUE: Duration = ms(70);
/// and nothing when it is this much longer still.
const DRAIN_WITHIN: Duration = ms(300);
/// The capacity grows by this share in the first epoch without a queue, and then twice as much in
/// each, up to the last. From its least to the whole load takes under four seconds.
const FIRST_GROWTH: f64 = 0.02;
const LAST_GROWTH: f64 = 0.6;
/// The bounds of the capacity, as multiples of the work that is offered.
const LEAST_CAPACITY: f64 = 1.0 / 128.0;
const MOST_CAPACITY: f64 = 3.0;
/// A request that is this old is taken for lost.
const LOST_AFTER: Duration = ms(5000);

/// One request, as a lab's shedder sees it.
pub(super) struct Offer {
    pub id: u64,
    pub spectra: usize,
    pub work: f64,
    /// The share of the leaf's recent work that has a higher priority.
    pub percentile: f64,
    /// When a reply would be back, if the lab took no time.
    pub due: Instant,
    pub expires: Instant,
}

struct Pending {
    id: u64,
    work: f64,
    due: Instant,
    /// A later reply counts as a miss: it leaves the batch under a third of its spare time.
    late_from: Instant,
}

struct Epoch {
    started: Instant,
    offered: f64,
    served: f64,
    shortest_queue: Duration,
}

pub(super) struct Shedder {
    /// In order of id. Unlike a child's outstanding requests, these outlive their batches, as the
    /// frames do.
    pending: VecDeque<Pending>,
    pending_work: f64,
    epoch: Epoch,
    /// Both in work a second.
    offered: f64,
    capacity: f64,
    growth: f64,
    strikes: f64,
    last_miss: Option<Instant>,
    /// Present while the leaf sheds for the lab.
    last_overloaded: Option<Instant>,
    unreported: ShedCounts,
}

impl Shedder {
    pub fn new(now: Instant) -> Shedder {
        Shedder {
            pending: VecDeque::new(),
            pending_work: 0.0,
            epoch: Epoch::new(now, Duration::ZERO),
            offered: 0.0,
            capacity: f64::INFINITY,
            growth: FIRST_GROWTH,
            strikes: 0.0,
            last_miss: None,
            last_overloaded: None,
            unreported: ShedCounts::default(),
        }
    }

    pub fn is_shedding(&self) -> bool {
        self.last_overloaded.is_some()
    }

    /// Whether its replies are often late, however little it is sent. A lab that shares its core
    /// with many others is like that.
    pub fn is_erratic(&self) -> bool {
        self.is_shedding() && self.strikes >= ERRATIC_STRIKES
    }

    /// When the oldest reply that it owes could first have come.
    pub fn oldest_due(&self) -> Option<Instant> {
        self.pending.front().map(|pending| pending.due)
    }

    /// Whether to send the request. If so, the lab's reply is expected at `handle_reply`.
    pub fn admit(&mut self, offer: &Offer, now: Instant) -> bool {
        if now - self.epoch.started >= EPOCH {
            self.end_epoch(now);
        }
        let Offer { id, work, due, expires, .. } = *offer;
        self.epoch.offered += work;
        if self.is_shedding() && offer.percentile >= self.served_share(due, now) {
            self.unreported.add(offer.spectra);
            return false;
        }
        let late_from = due + expires.saturating_duration_since(due) * 2 / 3;
        let place = match self.pending.back() {
            Some(last) if id < last.id => self.pending.partition_point(|pending| pending.id < id),
            _ => self.pending.len(),
        };
        self.pending.insert(place, Pending { id, work, due, late_from });
        self.pending_work += work;
        true
    }

    pub fn handle_reply(&mut self, id: u64, outcome: Outcome, now: Instant) {
        let place = self.pending.binary_search_by_key(&id, |pending| pending.id);
        let Some(pending) = place.ok().and_then(|place| self.pending.remove(place)) else { return };
        self.pending_work -= pending.work;
        if now > pending.late_from {
            self.last_miss = Some(now);
        }
        match outcome {
            // What the lab declines was counted as offered, too.
            Outcome::Covered | Outcome::Missing(Reason::Declined(_)) => {
                self.epoch.served += pending.work;
            }
            Outcome::Missing(Reason::Deadline | Reason::Overloaded) => self.last_miss = Some(now),
            _ => {}
        }
        self.epoch.shortest_queue = self.epoch.shortest_queue.min(self.queue(now));
    }

    /// What has been shed since the last call, for the lab's metrics.
    pub fn take_counts(&mut self) -> Option<ShedCounts> {
        (self.unreported.batches > 0).then(|| std::mem::take(&mut self.unreported))
    }

    /// How long the oldest request has been at the lab.
    fn queue(&self, now: Instant) -> Duration {
        self.oldest_due().map_or(Duration::ZERO, |due| now.saturating_duration_since(due))
    }

    /// The share of the offered work that the lab should get now.
    fn served_share(&self, due: Instant, now: Instant) -> f64 {
        // What is pending foretells a queue at once, where replies show it only later.
        let foretold = self.pending_work / self.capacity - (due - now).as_secs_f64();
        let queue = foretold.max(self.queue(now).as_secs_f64());
        let excess = (queue - TARGET_QUEUE.as_secs_f64()).max(0.0);
        self.capacity / self.offered * (1.0 - excess / DRAIN_WITHIN.as_secs_f64())
    }

    fn end_epoch(&mut self, now: Instant) {
        while let Some(lost) = self.pending.pop_front_if(|pending| pending.due + LOST_AFTER < now) {
            self.pending_work -= lost.work;
        }
        let queue = self.queue(now);
        let epoch = std::mem::replace(&mut self.epoch, Epoch::new(now, queue));
        let length = now - epoch.started;
        let offered = epoch.offered / length.as_secs_f64();
        self.offered = (self.offered + (offered - self.offered) / 3.0).max(1.0);

        let is_long = queue > LONG_QUEUE;
        if is_long || epoch.shortest_queue > STANDING_QUEUE {
            self.capacity = f64::midpoint(self.capacity, epoch.served / length.as_secs_f64());
            self.growth = FIRST_GROWTH;
        } else {
            for _ in 0..length.min(LOST_AFTER).div_duration_f64(EPOCH) as u32 {
                self.capacity *= 1.0 + self.growth;
                self.growth = (2.0 * self.growth).min(LAST_GROWTH);
            }
        }
        self.capacity =
            self.capacity.clamp(LEAST_CAPACITY * self.offered, MOST_CAPACITY * self.offered);

        self.strikes = (self.strikes + if is_long { 1.0 } else { -0.5 }).clamp(0.0, STRIKES);
        if self.pending.front().is_some_and(|pending| pending.late_from < now) {
            self.last_miss = Some(now);
        }
        let has_missed = self.last_miss.is_some_and(|miss| now - miss < MISS_COUNTS_FOR);
        if self.strikes == STRIKES && has_missed
            || self.is_shedding() && (self.capacity < self.offered || self.is_erratic())
        {
            self.last_overloaded = Some(now);
        }
        self.last_overloaded.take_if(|last| now - *last > RELEASE_AFTER);
    }
}

impl Epoch {
    fn new(started: Instant, queue: Duration) -> Epoch {
        Epoch { started, offered: 0.0, served: 0.0, shortest_queue: queue }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Decline;

    /// The share of its time for which a lab works that could search a third of what it allows.
    fn utilisation(declined_of_ten: u64) -> f64 {
        let start = Instant::now();
        let (mut shedder, mut replies) = (Shedder::new(start), VecDeque::new());
        let search_time = ms(60) / (10 - declined_of_ten) as u32;
        let (mut free_at, mut worked) = (start, Duration::ZERO);
        for id in 0..15_000 {
            let now = start + ms(2 * id);
            while let Some((at, id)) = replies.pop_front_if(|(at, _)| *at <= now) {
                shedder.handle_reply(id, Outcome::Covered, at);
            }
            let (percentile, expires) = ((id as f64 * 0.618).fract(), now + ms(900));
            let offer = Offer { id, spectra: 1, work: 1.0, percentile, due: now, expires };
            if !shedder.admit(&offer, now) {
                continue;
            }
            if id % 10 < declined_of_ten {
                shedder.handle_reply(id, Outcome::Missing(Reason::Declined(Decline::Access)), now);
            } else {
                free_at = free_at.max(now) + search_time;
                replies.push_back((free_at, id));
                worked += search_time * u32::from(id >= 5000);
            }
        }
        worked.div_duration_f64(ms(20_000))
    }

    #[test]
    fn requests_that_a_slow_lab_declines_take_none_of_its_capacity() {
        let shares = [0, 8].map(utilisation);
        assert!(shares.iter().all(|&share| share > 0.9), "{shares:?}");
    }
}
