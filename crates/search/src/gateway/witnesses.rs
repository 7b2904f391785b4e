//! How a gateway finds out that its own clocks have stood still.
//!
//! A machine that is frozen with its clocks would take an old view for fresh, and nothing that it
//! can see by itself says otherwise. So the gateway's aggregators are *witnesses*. Before it reads
//! the directory, it marks how far each one's stopwatch is ahead of its own. A batch may rely on
//! that view only if a stopwatch, read *after the batch came*, is not much further ahead than that.
//!
//! No two clocks need agree. A witness whose clock jumps ahead can only make a view end early.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::{ChildId, ClockReading, MachineId};

/// A witness that has surely gained so much on the gateway's clock ends a view.
const REFUTING_GAIN_MICROS: i64 = 1_000_000;
/// One that cannot have gained so much confirms it. A view is used for 8 s, and 10 are promised.
const CONFIRMING_GAIN_MICROS: i64 = 1_900_000;
/// A witness that leaves a query unanswered for so long is passed over for one that answers.
const SILENT_AFTER: Duration = Duration::from_secs(1);

/// The gateway's stopwatch when it asked. No two queries have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockQuery(pub(crate) u64);

/// The witnesses of one view, and how far each one's stopwatch was ahead at least.
#[derive(Clone, Debug, Default)]
pub struct ClockMarks {
    leads: Vec<(ChildId, i64)>,
    /// Otherwise they would all freeze with the gateway, and their word is not enough.
    pub has_witness_elsewhere: bool,
}

/// What the witnesses say of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Testimony {
    Confirmed,
    Awaited,
    /// The view may be older than the gateway's clocks say, or all its witnesses are gone.
    Lacking,
}

struct Witness {
    machine: MachineId,
    /// The bounds on how far its stopwatch is ahead of the gateway's, in microseconds.
    least_lead: i64,
    most_lead: i64,
    answered: ClockQuery,
    awaited_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Witnesses {
    pub own_machine: MachineId,
    by_link: FxHashMap<ChildId, Witness>,
    started: Option<Instant>,
    latest_query: ClockQuery,
}

impl Witnesses {
    pub fn ask(&mut self, links: &[ChildId], now: Instant) -> ClockQuery {
        for link in links {
            if let Some(witness) = self.by_link.get_mut(link) {
                witness.awaited_since.get_or_insert(now);
            }
        }
        self.latest_query = ClockQuery(self.stopwatch(now).max(self.latest_query.0 + 1));
        self.latest_query
    }

    pub fn hear(&mut self, link: ChildId, reading: ClockReading, now: Instant) {
        let ClockReading { query, micros, machine } = reading;
        let lead_at = |own: u64| micros.wrapping_sub(own) as i64;
        let (least_lead, most_lead) = (lead_at(self.stopwatch(now)), lead_at(query));
        let answered = ClockQuery(query);
        let mut witness = Witness { machine, least_lead, most_lead, answered, awaited_since: None };
        if let Some(known) = self.by_link.get(&link) {
            // Frames overtake each other.
            if known.answered >= answered {
                return;
            }
            // A slow reply says less than was known, and does not replace it.
            witness.least_lead = known.least_lead.min(most_lead).max(least_lead);
        }
        self.by_link.insert(link, witness);
    }

    /// Its stopwatch ends with the link.
    pub fn forget(&mut self, link: ChildId) {
        self.by_link.remove(&link);
    }

    pub fn marks(&self, now: Instant) -> ClockMarks {
        let is_sound = |one: &Witness| one.machine != self.own_machine && !one.is_silent(now);
        let has_sound = self.by_link.values().any(is_sound);
        let chosen =
            self.by_link.iter().filter(|(_, one)| !has_sound || one.machine != self.own_machine);
        ClockMarks {
            leads: chosen.map(|(&link, witness)| (link, witness.least_lead)).collect(),
            has_witness_elsewhere: has_sound,
        }
    }

    /// The links to a view's witnesses, each with whether it has fallen silent.
    pub fn of(&self, marks: &ClockMarks, now: Instant) -> Vec<(bool, ChildId)> {
        let links = marks.leads.iter().map(|&(link, _)| link);
        links.filter_map(|link| Some((self.by_link.get(&link)?.is_silent(now), link))).collect()
    }

    /// Whether the view was as young as the gateway's clocks say, at the time of `query`.
    pub fn testimony(&self, marks: &ClockMarks, query: ClockQuery) -> Testimony {
        let mut testimony = Testimony::Lacking;
        for (link, mark) in &marks.leads {
            let Some(witness) = self.by_link.get(link) else { continue };
            if witness.least_lead.saturating_sub(*mark) > REFUTING_GAIN_MICROS {
                return Testimony::Lacking;
            }
            let most_gain = witness.most_lead.saturating_sub(*mark);
            if witness.answered >= query && most_gain < CONFIRMING_GAIN_MICROS {
                testimony = Testimony::Confirmed;
            } else if testimony == Testimony::Lacking {
                testimony = Testimony::Awaited;
            }
        }
        testimony
    }

    fn stopwatch(&mut self, now: Instant) -> u64 {
        (now - *self.started.get_or_insert(now)).as_micros() as u64
    }
}

impl Witness {
    fn is_silent(&self, now: Instant) -> bool {
        self.awaited_since.is_some_and(|since| since + SILENT_AFTER <= now)
    }
}
