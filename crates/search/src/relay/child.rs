//! One link downward: what its far end owes, and whether it is still there.
//!
//! A child at work sends a heartbeat every few tens of milliseconds, so silence means that it is
//! stalled or cut off, however big or far it is.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spectra::LabId;

use super::fanout::Fanout;
use crate::overload::route_change::RouteWatch;
use crate::protocol::queue_delay::SlipDetector;
use crate::tuning::{earlier, ms};
use crate::{Down, QuerySubset, Request, Route, Target, Tuning};

/// A child on probation is pinged this often, in case its last words were lost with their batch.
const PROBATION_PING: Duration = ms(1000);
/// Links come up when nodes are busy starting, so the first round trips run high. For this long a
/// child is pinged this often, even if it is asked nothing.
const SETTLING: Duration = ms(4000);
const SETTLING_PING: Duration = ms(500);
/// Assumed until the first pong; the longest round trip on Earth.
const LONGEST_ROUND_TRIP: Duration = ms(300);
/// The estimate of a round trip rises by at most one part in this many of the time that passes.
const ROUND_TRIP_RISE: u32 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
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
    /// What each of them adds to the child's load.
    entries: usize,
}

pub(crate) struct Child<Link> {
    /// What only its tier knows of it.
    pub link: Link,
    pub health: Health,
    /// It answers, but so slowly that any other path is better.
    pub is_avoided: bool,
    /// It is avoided, and has a queue even now. That is worse than having had one.
    pub is_still_late: bool,
    /// It is avoided for its links to its labs, and so is no place for what its twin sheds either.
    pub has_slow_links: bool,
    /// It is avoided for these labs alone, since its paths to them have failed.
    pub shunned_until: FxHashMap<LabId, Instant>,
    /// It may be silent for this much longer than usual.
    pub extra_patience: Duration,
    /// From when to when a slow lab may be silent. It replaces the usual rule for suspicion.
    pub excused_silence: Option<(Instant, Instant)>,
    /// Without that excuse it would be on probation.
    pub is_excused_from_probation: bool,
    /// When this node last told its parents that the excuse is being used.
    pub reported_silent: Option<Instant>,
    pub routes: Vec<Route>,
    pub routes_version: u64,
    /// Where it was last listed as changed.
    pub(super) place_among_changed: usize,
    outbox: Vec<Down>,
    /// When the outbox leaves.
    pub send_at: Option<Instant>,
    /// The (query entry, lab) pairs that it owes.
    pub load: usize,
    outstanding: VecDeque<Outstanding>,
    /// With the time of the latest pong.
    round_trip: Option<(Duration, Instant)>,
    slips: SlipDetector,
    route_watch: RouteWatch,
    pub last_heard: Instant,
    /// Frames are stamped with the time since this.
    connected: Instant,
    ping_every: Duration,
    next_ping: Instant,
    /// When a child that is not live next needs attention.
    review_at: Instant,
    /// When a live child is pinged, unless its tier has put that off by then.
    pub check_at: Option<Instant>,
    /// When it was pinged so while it owed no outcome, until it is heard.
    pub checked: Option<Instant>,
}

impl<Link> Child<Link> {
    pub fn new(link: Link, ping_every: Duration, now: Instant) -> Self {
        Child {
            link,
            health: Health::Live,
            is_avoided: false,
            is_still_late: false,
            has_slow_links: false,
            shunned_until: FxHashMap::default(),
            extra_patience: Duration::ZERO,
            excused_silence: None,
            is_excused_from_probation: false,
            reported_silent: None,
            routes: Vec::new(),
            routes_version: 0,
            place_among_changed: 0,
            outbox: Vec::new(),
            send_at: Some(now),
            load: 0,
            outstanding: VecDeque::new(),
            round_trip: None,
            slips: SlipDetector::default(),
            route_watch: RouteWatch::default(),
            last_heard: now,
            connected: now,
            ping_every,
            next_ping: now,
            review_at: now,
            check_at: None,
            checked: None,
        }
    }

    /// The shortest seen lately.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.map_or(LONGEST_ROUND_TRIP, |(known, _)| known.min(LONGEST_ROUND_TRIP))
    }

    pub fn hear(&mut self, now: Instant) {
        (self.last_heard, self.health, self.excused_silence) = (now, Health::Live, None);
        (self.is_excused_from_probation, self.checked) = (false, None);
    }

    /// Returns how much longer than the round trip the pong took. Queues and losses only ever add
    /// to a sample, so the estimate falls at once and rises slowly, unless the route has changed.
    pub fn handle_pong(&mut self, timestamp: u64, now: Instant) -> Duration {
        let sample = self.time_since(timestamp, now);
        self.slips.note_round_trip(sample, now);
        let highest = self.round_trip.map(|(known, then)| known + (now - then) / ROUND_TRIP_RISE);
        let estimate = sample.min(self.slips.plausible_trip(highest.unwrap_or(sample)));
        let estimate = self.new_route(timestamp, sample, estimate, now).unwrap_or(estimate);
        self.round_trip = Some((estimate, now));
        if now < self.connected + SETTLING {
            self.next_ping = self.next_ping.min(now + SETTLING_PING);
            self.send_at = earlier(self.send_at, Some(now + SETTLING_PING));
        }
        sample - estimate
    }

    /// The round trip of the new route, if this pong shows that there is one.
    fn new_route(
        &mut self,
        timestamp: u64,
        trip: Duration,
        known: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let (stamp, watch) = (Duration::from_micros(timestamp), &mut self.route_watch);
        let new = watch.note_pong(stamp, trip, known).filter(|_| known < LONGEST_ROUND_TRIP);
        if new.is_some() {
            // The child takes the longer way for a queue too, until it is told to measure afresh.
            self.slips = SlipDetector::default();
            self.post(Down::ClockSlipped, now);
        } else if let Some(stamp) = watch.next_sample() {
            self.next_ping = self.next_ping.min(self.connected + stamp);
        }
        new.map(|trip| trip.min(LONGEST_ROUND_TRIP))
    }

    /// The child says that a frame waited. If it cannot have, one of the two clocks has slipped.
    pub fn handle_wait(&mut self, timestamp: u64, waited: Duration, now: Instant) {
        if self.slips.has_slipped(waited, self.time_since(timestamp, now)) {
            self.post(Down::ClockSlipped, now);
        }
    }

    pub fn time_since(&self, timestamp: u64, now: Instant) -> Duration {
        (now - self.connected).saturating_sub(Duration::from_micros(timestamp))
    }

    /// Queues a request for some of a fan-out's labs, to leave at `sent`.
    pub fn ask(
        &mut self,
        fanout: &Fanout,
        targets: SmallVec<[Target; 1]>,
        entries: QuerySubset,
        sent: Instant,
    ) {
        let request = self.expect(fanout, targets, entries, sent);
        self.post(Down::Request(request), sent);
    }

    /// Counts such a request as owed, and leaves it to the caller to post.
    pub fn expect(
        &mut self,
        fanout: &Fanout,
        targets: SmallVec<[Target; 1]>,
        entries: QuerySubset,
        sent: Instant,
    ) -> Request {
        let (id, is_first_wave, params) = (fanout.id, fanout.is_first_wave, fanout.params.clone());
        // Costly work waits behind all other work at a lab, and so must not make it look full.
        let each = if params.is_costly() { 1 } else { fanout.packed.len() };
        self.load += each * targets.len();
        let labs = targets.len();
        self.outstanding.push_back(Outstanding { fanout: id, since: sent, labs, entries: each });
        // Less than the whole trip, which is only an estimate.
        let trip = self.round_trip.map_or(Duration::ZERO, |_| self.round_trip() * 3 / 4);
        let budget_ms = fanout.expires.saturating_duration_since(sent + trip).as_millis() as u32;
        Request { id, budget_ms, is_first_wave, params, targets, entries, word: Default::default() }
    }

    /// Queues a message that must leave by `due`. Whatever else is waiting leaves with it.
    pub fn post(&mut self, message: Down, due: Instant) {
        self.outbox.push(message);
        self.send_at = earlier(self.send_at, Some(due));
    }

    /// Sends a frame when the next ping is due, even if nothing is asked until then.
    pub fn keep_in_touch(&mut self, now: Instant) {
        self.send_at = earlier(self.send_at, Some(self.next_ping.max(now)));
    }

    pub fn ping_with_next_frame(&mut self, now: Instant) {
        self.next_ping = self.next_ping.min(now);
    }

    pub fn has_request_waiting(&self) -> bool {
        self.outbox.iter().any(|message| matches!(message, Down::Request(_)))
    }

    pub fn owes_a_word(&self) -> bool {
        self.owes_since().is_some()
    }

    fn owes_since(&self) -> Option<Instant> {
        self.checked.or_else(|| Some(self.outstanding.front()?.since))
    }

    pub fn is_ping_due(&self, now: Instant) -> bool {
        self.next_ping <= now
    }

    pub fn take_outbox(&mut self, now: Instant) -> Vec<Down> {
        let (micros, is_ping) = ((now - self.connected).as_micros() as u64, self.is_ping_due(now));
        if is_ping {
            self.next_ping = now + self.ping_every;
        }
        let work = self.outbox.iter().map(|message| match message {
            Down::Request(request) => request.entries.len() * request.targets.len(),
            _ => 0,
        });
        self.route_watch.note_frame(Duration::from_micros(micros), is_ping, work.sum());
        self.send_at = None;
        self.outbox.insert(0, Down::Timestamp { micros, is_ping });
        // The next frame will be of about this size.
        let next = Vec::with_capacity(self.outbox.len() * 3 / 2);
        std::mem::replace(&mut self.outbox, next)
    }

    /// Restarts the count of its silence, which this node itself was too late to notice.
    pub fn discount_own_pause(&mut self, now: Instant, lateness: Duration) {
        self.last_heard = (self.last_heard + lateness).min(now);
        self.review_at += lateness;
    }

    /// One lab's outcome is no longer owed.
    pub fn complete(&mut self, fanout: u64) {
        let Some(place) = self.outstanding.iter().position(|owed| owed.fanout == fanout) else {
            return;
        };
        let owed = &mut self.outstanding[place];
        self.load -= owed.entries;
        owed.labs -= 1;
        if owed.labs == 0 {
            self.outstanding.remove(place);
        }
    }

    /// When `review` has something to do, unless the child speaks first.
    pub fn due(&self, tuning: &Tuning) -> Option<Instant> {
        earlier(self.worsens_at(tuning), self.check_at.filter(|_| self.health == Health::Live))
    }

    fn worsens_at(&self, tuning: &Tuning) -> Option<Instant> {
        if self.health != Health::Live {
            return Some(self.review_at);
        }
        self.excused_silence.map(|(_, until)| until).or_else(|| {
            let expected = self.last_heard.max(self.owes_since()? + self.round_trip());
            Some(expected + ms(tuning.hedge_after_ms) + self.round_trip() / 4 + self.extra_patience)
        })
    }

    /// For how long it has been silent, if it is excused for being slow.
    pub fn silence_excused(&self, now: Instant) -> Duration {
        let since = self.excused_silence.map_or(now, |(since, _)| since + self.extra_patience);
        now.saturating_duration_since(since)
    }

    /// What its health would be by now, if it were not excused for being slow.
    pub fn health_unexcused(&self, now: Instant, tuning: &Tuning) -> Health {
        let silence = self.silence_excused(now);
        if silence > ms(tuning.stalled_ms) + self.round_trip() {
            Health::Stalled
        } else if silence > ms(tuning.hedge_after_ms) + self.round_trip() / 4 {
            Health::Suspect
        } else {
            Health::Live
        }
    }

    /// Returns whether its health got worse.
    pub fn review(&mut self, now: Instant, tuning: &Tuning) -> bool {
        // A frame that is about to leave does as well as the ping.
        if self.check_at.take_if(|due| *due <= now).is_some()
            && self.health == Health::Live
            && !self.has_request_waiting()
        {
            self.checked = self.checked.or(self.outstanding.is_empty().then_some(now));
            (self.next_ping, self.send_at) = (now, Some(now));
        }
        if self.worsens_at(tuning).is_none_or(|due| now < due) {
            return false;
        }
        let before = self.health;
        self.worsen(now, tuning);
        self.health != before
    }

    /// It is overdue on another link. If it owes anything here, it is being watched already.
    pub fn suspect(&mut self, now: Instant, tuning: &Tuning) {
        if self.health == Health::Live && self.outstanding.is_empty() {
            self.worsen(now, tuning);
        }
    }

    fn worsen(&mut self, now: Instant, tuning: &Tuning) {
        (self.next_ping, self.send_at) = (now, Some(now));
        let grace = ms(tuning.stalled_ms.saturating_sub(tuning.hedge_after_ms)) + self.round_trip();
        (self.health, self.review_at) = match self.health {
            Health::Live => (Health::Suspect, now + grace),
            Health::Suspect | Health::Stalled => (Health::Stalled, now + PROBATION_PING),
        };
    }
}
