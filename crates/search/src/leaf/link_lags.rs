//! How late a leaf's pings come back from its labs.
//!
//! The leaf cannot tell whether its links are to blame or the labs. Its parents find that out, by
//! [comparing](crate::relay::slow_links) it with the labs' other leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;
use spectra::LabId;

use super::{LabLink, Leaf};
use crate::Up;
use crate::relay::Relay;
use crate::relay::child::Child;
use crate::relay::slow_links::{LATE, PING_EVERY};
use crate::tuning::ms;

/// Nothing is known of a link that has been silent for longer. It may be idle, or its lab stopped.
const HEARD_WITHIN: Duration = ms(500);
/// A link is suspected if a ping waits so many times as long on it as a search takes at the lab.
const MOSTLY_ON_THE_WAY: u32 = 3;

/// The pings on one link.
#[derive(Default)]
pub(super) struct Pings {
    latest_lag: Duration,
    latest_ping: Option<Instant>,
    /// When the first ping since the latest pong left.
    unanswered: Option<Instant>,
    /// Whether a request is waiting for the next frame, and whether one went with that ping.
    has_work: bool,
    pinged_with_work: bool,
    /// When the pong for such a frame came, until a reply follows it.
    ponged: Option<Instant>,
    /// From that pong to that reply, which is about the time that the lab itself took.
    search_time: Duration,
}

impl Pings {
    pub fn note_request(&mut self) {
        self.has_work = true;
    }

    pub fn note_frame(&mut self, is_ping: bool, now: Instant) {
        let has_work = std::mem::take(&mut self.has_work);
        self.latest_ping = is_ping.then_some(now).or(self.latest_ping);
        if is_ping && self.unanswered.is_none() {
            (self.unanswered, self.pinged_with_work) = (Some(now), has_work);
        }
    }

    pub fn handle_pong(&mut self, lag: Duration, now: Instant) {
        (self.latest_lag, self.unanswered) = (lag, None);
        if std::mem::take(&mut self.pinged_with_work) {
            self.ponged = Some(now);
        }
    }

    pub fn handle_reply(&mut self, now: Instant) {
        self.search_time = self.ponged.take().map_or(self.search_time, |ponged| now - ponged);
    }

    /// A lab that is short of CPU is slow to search too, and must be spared further pings.
    fn suggest_congestion(&self, now: Instant) -> bool {
        let search_time =
            self.ponged.map_or(self.search_time, |ponged| self.search_time.max(now - ponged));
        self.latest_lag >= LATE.max(MOSTLY_ON_THE_WAY * search_time)
    }
}

/// A ping is known to be late before it is back, if replies to older frames are still coming in.
fn lag(child: &Child<LabLink>, now: Instant) -> Option<(LabId, Duration)> {
    let Pings { latest_lag, unanswered, .. } = child.link.pings;
    let overdue = |left| child.last_heard.saturating_duration_since(left + child.round_trip());
    let lag = latest_lag.max(unanswered.map_or(Duration::ZERO, overdue));
    (now - child.last_heard <= HEARD_WITHIN).then_some((child.link.lab, lag))
}

impl Relay<Leaf> {
    /// What goes with a pong while most labs' own pongs are late. A lab is as late as the latest of
    /// its nodes, since the others may be idle.
    pub fn late_links(&self, now: Instant) -> Option<Up> {
        let heard = self.children.by_id.values().filter(|it| now - it.last_heard <= HEARD_WITHIN);
        let late = heard.clone().filter(|child| child.link.pings.suggest_congestion(now));
        let late: BTreeSet<LabId> = late.map(|child| child.link.lab).collect();
        let count = || heard.map(|child| child.link.lab).collect::<FxHashSet<_>>().len();
        (!late.is_empty() && 2 * late.len() > count()).then(|| Up::LateLinks(Vec::from_iter(late)))
    }

    /// Pings these labs, and says how late the pings before were.
    pub fn ping_labs(&mut self, labs: &[LabId], at_once: bool, now: Instant) -> Up {
        let labs: FxHashSet<&LabId> = labs.iter().collect();
        let meant = self.children.by_id.iter().filter(|(_, child)| labs.contains(&child.link.lab));
        let mut lags = BTreeMap::new();
        for id in meant.map(|(&id, _)| id).collect::<Vec<_>>() {
            let child = self.children.get_mut(id).expect("it was just found");
            if let Some((lab, lag)) = lag(child, now) {
                let longest = lags.entry(lab).or_insert(0);
                *longest = (lag.as_millis() as u32).max(*longest);
            }
            // All its parents may ask at once, and a frame costs a busy lab CPU.
            if child.link.pings.latest_ping.is_some_and(|left| now - left < PING_EVERY / 2) {
                continue;
            }
            child.ping_with_next_frame(now);
            if at_once {
                child.keep_in_touch(now);
            }
        }
        Up::LinkLags(Vec::from_iter(lags))
    }
}
