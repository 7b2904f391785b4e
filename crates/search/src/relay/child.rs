//! One link downward: what its far end owes, and whether it is keeping up.
//!
//! A child at work sends a heartbeat every few tens of milliseconds, so silence means that it is
//! stalled or cut off, however big or far it is.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use spectra::LabId;

use super::byte_rate_limit::ByteRateLimit;
use super::earlier;
use super::shedding::Shedder;
use crate::tuning::ms;
use crate::{Down, Route, Tuning};

/// A child on probation is pinged this often, in case its last words were lost with their batch.
const PROBATION_PING: Duration = ms(1000);
/// A child that is being asked anyway is pinged this often, to learn its round trip.
const PING: Duration = ms(2000);
/// Assumed until the first pong; the longest round trip on Earth.
const UNKNOWN_ROUND_TRIP: Duration = ms(300);
/// An overloaded lab is often silent, and a hedge would only add to its load. So it is not suspect
/// until it has been silent for this long.
const OVERLOADED_QUIET: Duration = ms(1000);
/// Ticks, round trips to labs and lost packets make a healthy child take this long over a request.
const USUAL_TURNAROUND: Duration = ms(150);
/// A longer turnaround is that of a wide search, and says no more about the child.
const LONGEST_TURNAROUND: Duration = ms(1000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChildId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildKind {
    /// One node of this lab, which may speak for no other.
    Lab(LabId),
    Aggregator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Live,
    /// Overdue: its work is hedged.
    Suspect,
    /// On probation: it gets no work until it answers.
    Stalled,
}

/// Outcomes that the child owes for one fan-out.
struct Outstanding {
    fanout: u64,
    since: Instant,
    labs: usize,
    settled: usize,
    entries: usize,
}

pub(super) struct Child {
    pub kind: ChildKind,
    pub health: Health,
    pub routes: Vec<Route>,
    pub routes_version: u64,
    pub byte_rate_limit: ByteRateLimit,
    /// Used only if the child is a lab.
    pub shedder: Shedder,
    outbox: Vec<Down>,
    /// When the outbox leaves.
    pub send_at: Option<Instant>,
    /// The (query entry, lab) pairs that it owes.
    pub load: usize,
    outstanding: VecDeque<Outstanding>,
    /// How long it has lately taken over nine in ten of a request's labs, round trip aside.
    turnaround: Duration,
    round_trip: Option<Duration>,
    last_heard: Instant,
    /// Frames are stamped with the time since this.
    connected: Instant,
    next_ping: Instant,
    /// When a child that is not live next needs attention.
    review_at: Instant,
}

impl Child {
    pub fn new(kind: ChildKind, now: Instant) -> Child {
        Child {
            kind,
            health: Health::Live,
            routes: Vec::new(),
            routes_version: 0,
            byte_rate_limit: ByteRateLimit::new(now),
            shedder: Shedder::new(now),
            outbox: Vec::new(),
            send_at: Some(now),
            load: 0,
            outstanding: VecDeque::new(),
            turnaround: Duration::ZERO,
            round_trip: None,
            last_heard: now,
            connected: now,
            next_ping: now,
            review_at: now,
        }
    }

    pub fn is_lab(&self) -> bool {
        self.kind != ChildKind::Aggregator
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP)
    }

    /// How long the child has for a request that is sent at `sent`, if its reply is to be of use.
    pub fn budget(&self, sent: Instant, expires: Instant) -> Duration {
        // Less than the whole trip, which is only an estimate.
        expires.saturating_duration_since(sent + self.round_trip.unwrap_or_default() * 3 / 4)
    }

    pub fn hear(&mut self, now: Instant) {
        self.last_heard = now;
        self.health = Health::Live;
    }

    /// Queues and losses only ever add to a sample, so the estimate falls at once and rises slowly.
    pub fn handle_pong(&mut self, timestamp: u64, now: Instant) {
        let sample = (now - self.connected).saturating_sub(Duration::from_micros(timestamp));
        let highest = self.round_trip.map_or(UNKNOWN_ROUND_TRIP, |known| known + ms(2));
        self.round_trip = Some(sample.min(highest).min(UNKNOWN_ROUND_TRIP));
        // Links come up when nodes are busy starting, so the first samples run high.
        if now < self.connected + 2 * PING {
            self.next_ping = now + PING / 4;
            self.send_at = earlier(self.send_at, Some(self.next_ping));
        }
    }

    /// Queues a message that must leave by `due`. Whatever else is waiting leaves with it.
    pub fn post(&mut self, message: Down, due: Instant) {
        self.outbox.push(message);
        self.send_at = earlier(self.send_at, Some(due));
    }

    /// The next frame, if it is due.
    pub fn take_outbox(&mut self, now: Instant) -> Option<Vec<Down>> {
        self.send_at.take_if(|due| *due <= now)?;
        let (micros, is_ping) = ((now - self.connected).as_micros() as u64, self.next_ping <= now);
        if is_ping {
            self.next_ping = now + PING;
        }
        if let Some(counts) = self.shedder.take_counts() {
            self.outbox.insert(0, Down::Shed(counts));
        }
        self.outbox.insert(0, Down::Timestamp { micros, is_ping });
        Some(std::mem::take(&mut self.outbox))
    }

    /// A lab that is sent nothing must still hear what is shed. It does, with its next ping.
    pub fn note_shed(&mut self, now: Instant) {
        self.send_at = earlier(self.send_at, Some(self.next_ping.max(now)));
    }

    /// Restarts the count of its silence, which this node itself was too late to notice.
    pub fn discount_own_pause(&mut self, now: Instant, lateness: Duration) {
        self.last_heard = (self.last_heard + lateness).min(now);
        self.review_at += lateness;
    }

    /// Notes that one more lab's outcome is owed from `since` on.
    pub fn add_outstanding(&mut self, fanout: u64, entries: usize, since: Instant) {
        self.load += entries;
        match self.outstanding.back_mut() {
            Some(owed_reply) if owed_reply.fanout == fanout => owed_reply.labs += 1,
            _ => self.outstanding.push_back(Outstanding {
                fanout,
                since,
                labs: 1,
                settled: 0,
                entries,
            }),
        }
    }

    pub fn complete(&mut self, fanout: u64, now: Instant) {
        let Some(place) =
            self.outstanding.iter().position(|owed_reply| owed_reply.fanout == fanout)
        else {
            return;
        };
        let round_trip = self.round_trip();
        let owed_reply = &mut self.outstanding[place];
        self.load -= owed_reply.entries;
        owed_reply.settled += 1;
        if owed_reply.settled == owed_reply.labs - owed_reply.labs / 10 {
            let taken = now.saturating_duration_since(owed_reply.since + round_trip);
            self.turnaround = (self.turnaround * 7 + taken.min(LONGEST_TURNAROUND)) / 8;
        }
        if owed_reply.settled == owed_reply.labs {
            self.outstanding.remove(place);
        }
    }

    /// Of two children that reach a lab, the less loaded is asked.
    ///
    /// By load alone, a child that is five times slower would get a sixth of the requests, and make
    /// them all late. So slowness weighs steeply. A child that owes nothing is still asked, which
    /// shows when it has recovered.
    pub fn weighted_load(&self) -> u64 {
        let slowness = self.turnaround.div_duration_f64(USUAL_TURNAROUND).max(1.0);
        (self.load as f64 * slowness.powi(4)) as u64
    }

    /// When `review` has something to do, unless the child speaks first.
    pub fn due(&self, tuning: &Tuning) -> Option<Instant> {
        if self.health != Health::Live {
            return Some(self.review_at);
        }
        if self.shedder.is_shedding()
            && let Some(due) = self.shedder.oldest_due()
        {
            return Some(self.last_heard.max(due) + OVERLOADED_QUIET);
        }
        let expected = self.last_heard.max(self.outstanding.front()?.since + self.round_trip());
        Some(expected + ms(tuning.hedge_after_ms) + self.round_trip() / 4)
    }

    /// Returns whether its health got worse.
    pub fn review(&mut self, now: Instant, tuning: &Tuning) -> bool {
        if self.due(tuning).is_none_or(|due| now < due) {
            return false;
        }
        (self.next_ping, self.send_at) = (now, Some(now));
        let before = self.health;
        let grace = ms(tuning.stalled_ms.saturating_sub(tuning.hedge_after_ms)) + self.round_trip();
        (self.health, self.review_at) = match before {
            Health::Live => (Health::Suspect, now + grace),
            Health::Suspect | Health::Stalled => (Health::Stalled, now + PROBATION_PING),
        };
        self.health != before
    }
}
