//! How much work with a long deadline may be on its way to a lab.
//!
//! What is on a link, or in the lab's socket, cannot be overtaken. So only as much is let out as
//! the lab reads within a moment. A pong shows that it has read all up to the ping, and a word on a
//! request shows the same. The size follows the speed that they show, as in FAST TCP.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::overload::company::LONGEST_BUDGET;
use crate::overload::shedding::{Excuse, Offer};
use crate::tuning::ms;

/// The window holds what the link carries in this time and two round trips. That keeps it busy
/// for most of the time from one pong to the next.
const PROMPT: Duration = ms(80);
/// In spectra. It is one full batch.
const FIRST_SIZE: f64 = 200.0;
/// A link may have slowed down unseen, so after such a pause it proves itself again, as in TCP.
const IDLE: Duration = ms(2000);
/// A queue that never drains would pass for a longer route, and the window would grow with it.
/// So a link that is kept busy gets a ping with nothing before it this often, as in BBR.
const DRAIN_EVERY: Duration = ms(4000);
/// No link that is of any use takes longer for a spectrum. A frame that did has met a stop of the lab.
const SLOWEST_SPECTRUM: Duration = ms(25);
/// A frame's stamp is in whole microseconds.
const STAMP_GRAIN: Duration = Duration::from_micros(1);

pub(super) struct Window {
    /// In spectra. A request may leave while fewer are on their way.
    size: f64,
    /// Oldest first.
    on_the_way: VecDeque<Flight>,
    /// How long the latest frame took to be read, unless that was prompt. Zero if it is not known.
    slowness: Option<Duration>,
    slowness_before: Option<Duration>,
    used: Option<Instant>,
    pinged: Option<Instant>,
    /// When the latest ping left that had none of this work before it, and what such a ping last took.
    drained: Option<Instant>,
    drained_trip: Duration,
    /// That ping's pong may stand behind a reply, or in a pause, and then shows no longer route.
    is_drain_spoilt: bool,
    /// The latest request that a pong has shown to be read.
    last_read: Option<u64>,
    /// A thin link looks prompt by a long round trip, which may have been a surge's queue.
    doubts_round_trip: bool,
    /// The spectra that it has let out since it was last empty, and those that have passed it by.
    let_out: usize,
    passed: usize,
    /// Those that will with the next frame.
    passing: usize,
}

struct Flight {
    offer: Offer,
    /// Its reply is not expected at any time.
    is_costly: bool,
    spectra: usize,
    /// The spectra that were on their way once it had left.
    load: usize,
    left: Instant,
    /// The time that the leaf itself has lost since then.
    paused: Duration,
    round_trip: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            size: FIRST_SIZE,
            on_the_way: VecDeque::new(),
            slowness: Some(Duration::ZERO),
            slowness_before: None,
            used: None,
            pinged: None,
            drained: None,
            drained_trip: Duration::MAX,
            is_drain_spoilt: false,
            last_read: None,
            doubts_round_trip: false,
            let_out: 0,
            passed: 0,
            passing: 0,
        }
    }
}

impl Window {
    pub fn restart_if_idle(&mut self, now: Instant) {
        if self.used.take_if(|then| now > *then + IDLE).is_some() {
            self.size = self.size.min(FIRST_SIZE);
            self.slowness.get_or_insert_default();
            self.slowness_before = None;
        }
    }

    /// Costly requests take no room from ordinary ones, and one of them may always be on its way.
    pub fn has_room(&self, is_costly: bool, now: Instant) -> bool {
        let alike = || self.on_the_way.iter().filter(|flight| flight.is_costly == is_costly);
        let load = if is_costly { self.load() } else { alike().map(|it| it.spectra).sum() };
        // A lab can widen its window at will, and then withhold its pongs.
        let has_room_behind =
            |oldest: &Flight| now < oldest.left + LONGEST_BUDGET && (load as f64) < self.size;
        !self.is_draining(now) && alike().next().is_none_or(has_room_behind)
    }

    pub fn add(
        &mut self,
        offer: Offer,
        spectra: usize,
        is_costly: bool,
        round_trip: Duration,
        now: Instant,
    ) {
        // The size follows the load, so requests that weighed nothing would keep it at zero.
        let spectra = spectra.max(1);
        let (load, round_trip) = (self.load() + spectra, round_trip.min(self.drained_trip));
        self.used = Some(now);
        if self.on_the_way.is_empty() {
            (self.let_out, self.passed) = (0, 0);
        }
        self.let_out += spectra;
        // A ping that has left in this very instant must not pass for its frame's.
        let left = self.pinged.map_or(now, |pinged| now.max(pinged + STAMP_GRAIN));
        let paused = Duration::ZERO;
        self.on_the_way.push_back(Flight {
            offer,
            is_costly,
            spectra,
            load,
            left,
            paused,
            round_trip,
        });
    }

    /// The lab's word may have been waiting in the socket while the leaf was paused.
    pub fn discount_own_pause(&mut self, pause: Duration) {
        self.on_the_way.iter_mut().for_each(|flight| flight.paused += pause);
        self.is_drain_spoilt = true;
    }

    /// Notes a request that leaves with the next frame, without being held.
    pub fn pass_by(&mut self, spectra: usize) {
        self.passing += spectra;
    }

    /// A frame leaves. Returns what the window adds to the wait of its other requests.
    pub fn note_frame(&mut self, now: Instant) -> Excuse {
        self.passed += std::mem::take(&mut self.passing);
        if !self.is_thin() || self.used.is_none_or(|then| now > then + IDLE) {
            return Excuse::default();
        }
        Excuse {
            share: self.let_out as f64 / (self.let_out + self.passed) as f64,
            // A single slow frame may have met a stop.
            wait: self.slowness.min(self.slowness_before).unwrap_or_default(),
        }
    }

    /// A ping costs both ends a frame. While the link is prompt and nothing waits, replies do as well.
    pub fn wants_ping(&self, is_awaited: bool, now: Instant) -> bool {
        match self.on_the_way.back() {
            Some(last) => Some(last.left) > self.pinged && (is_awaited || self.slowness.is_some()),
            None => is_awaited && self.is_draining(now),
        }
    }

    pub fn note_ping(&mut self, now: Instant) {
        self.pinged = Some(now);
        if self.on_the_way.is_empty() {
            (self.drained, self.doubts_round_trip) = (Some(now), false);
            self.is_drain_spoilt = false;
        }
    }

    /// For how long the lab may hear nothing, and so say nothing, because of what is on its way.
    pub fn expected_silence(&self) -> Duration {
        self.slowness.unwrap_or_default().min(SLOWEST_SPECTRUM * self.load() as u32)
    }

    /// The requests that the ping which `left` then has followed to the lab. Each comes with the time
    /// at which its reply would be back if the lab took no time.
    pub fn handle_pong(&mut self, left: Instant, now: Instant) -> Vec<(Offer, Instant)> {
        let is_its_frame = |sent: Instant| (left..left + STAMP_GRAIN).contains(&sent);
        if self.drained.is_some_and(is_its_frame) {
            let longest = if self.is_drain_spoilt { self.drained_trip } else { Duration::MAX };
            self.drained_trip = longest.min(now - left);
        }
        let count = self.on_the_way.partition_point(|it| it.left < left + STAMP_GRAIN);
        if count > 0 && is_its_frame(self.on_the_way[count - 1].left) {
            self.resize(count - 1, now);
            self.last_read = Some(self.on_the_way[count - 1].offer.id);
        }
        // A pause that came after the ping is part of the ping's trip already.
        let due = |it: &Flight| it.left + it.paused.min(left - it.left) + (now - left);
        self.on_the_way
            .drain(..count)
            .filter(|it| !it.is_costly)
            .map(|it| (it.offer, due(&it)))
            .collect()
    }

    /// The same, for a word on the request `id`.
    pub fn handle_word(&mut self, id: u64, now: Instant) -> Vec<(Offer, Instant)> {
        self.is_drain_spoilt |= self.last_read == Some(id);
        let Some(place) = self.on_the_way.iter().position(|it| it.offer.id == id) else {
            return Vec::new();
        };
        match self.on_the_way[place].pace(now) >= 1.0 {
            true => self.resize(place, now),
            // The search may be to blame. The next ping will tell.
            false => _ = self.slowness.get_or_insert_default(),
        }
        let read = self.on_the_way.drain(..=place);
        read.filter(|it| !it.is_costly)
            .map(|it| (it.offer, it.left + it.paused + it.round_trip))
            .collect()
    }

    fn resize(&mut self, place: usize, now: Instant) {
        let flight = &self.on_the_way[place];
        // Nobody knows when in the pause it arrived, so it says nothing of the link.
        if !flight.paused.is_zero() {
            return;
        }
        let pace = flight.pace(now);
        let size = flight.load as f64 * pace.min(2.0);
        self.doubts_round_trip |= self.is_thin() && pace >= 1.0 && flight.round_trip > PROMPT;
        self.slowness_before = self.slowness;
        // A small frame is prompt on a thin link too, so that is judged by what a full one would take.
        let fuller = if self.is_thin() { FIRST_SIZE / flight.load as f64 } else { 1.0 };
        let beyond_trip = (now - flight.left).saturating_sub(flight.round_trip);
        let took = now - flight.left + beyond_trip.mul_f64(fuller.max(1.0) - 1.0);
        self.slowness = (flight.pace(flight.left + took) < 1.0).then_some(took);
        // A window that was not filled has not been shown to be too large.
        self.size = if pace < 1.0 { size } else { size.max(self.size) };
    }

    fn is_draining(&self, now: Instant) -> bool {
        self.doubts_round_trip
            || self.is_thin() && self.drained.is_none_or(|then| now > then + DRAIN_EVERY)
    }

    pub fn is_thin(&self) -> bool {
        self.slowness.is_some_and(|it| !it.is_zero())
    }

    fn load(&self) -> usize {
        self.on_the_way.iter().map(|flight| flight.spectra).sum()
    }
}

impl Flight {
    /// How many times sooner than need be it has arrived, if that is `now`.
    fn pace(&self, now: Instant) -> f64 {
        (PROMPT + 2 * self.round_trip).div_duration_f64((now - self.left).max(STAMP_GRAIN))
    }
}
