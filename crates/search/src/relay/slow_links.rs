//! A leaf that answers promptly itself, but whose links to its labs are congested.
//!
//! Labs that are short of CPU, or whose own links are thin, look the same from that leaf, and moving
//! their work would only spoil batches. So when a leaf says that most of its labs' pongs are late,
//! its parent has it and the labs' other leaves ping them side by side. No work is sent twice. The
//! leaf is avoided only if the other leaves do far better.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use super::children::Children;
use crate::overload::lab_links::{Comparison, LabLinks, State};
use crate::overload::lag::AggregatorLoad;
use crate::tuning::ms;
use crate::{ChildId, Down};

/// A lab's pong is late if it takes this much longer than the round trip.
pub(crate) const LATE: Duration = ms(60);
/// Another leaf does far better if its pongs are so many times less late.
const FAR_BETTER: u32 = 4;
pub(crate) const PING_EVERY: Duration = ms(100);
/// The others must do better in so many rounds of pings. One is enough if it is being tried again.
const ROUNDS: u32 = 3;
const LONGEST_COMPARISON: Duration = ms(2000);
/// Pings cost busy labs CPU, so comparisons are this far apart,
const REST: Duration = ms(1000);
/// or this far if the labs were late for the other leaves too,
const REST_IF_ALL_LATE: Duration = ms(10_000);
/// or this far if their work has moved, and the leaf that took it over did no better.
const REST_IF_MOVED_IN_VAIN: Duration = ms(300_000);

/// What one round of pings says of most of the labs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Prompt,
    LateHereOnly,
    LateEverywhere,
}

impl Children<AggregatorLoad> {
    /// Begins, carries on and ends the comparisons.
    pub(super) fn review_links(&mut self, now: Instant) {
        let needs_review =
            |it: &LabLinks| !matches!(it.state, State::Trusted) || !it.late.is_empty();
        let children = self.by_id.iter().filter(|(_, child)| needs_review(&child.link.links));
        for id in children.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.links(id).state = self.next_state(id, now);
        }
    }

    fn next_state(&mut self, id: ChildId, now: Instant) -> State {
        let comparison =
            Comparison { ends: now + LONGEST_COMPARISON, next_round: now, rounds_lost: 0 };
        let mut late = std::mem::take(&mut self.links(id).late);
        let (state, is_avoided) = (self.links(id).state, self.links(id).is_avoided(now));
        match state {
            State::Trusted => {
                // A leaf that stands by is asked only for labs that are late anyway.
                let is_first_choice = |lab| self.best(lab, |_| true) == Some((id, true));
                late.retain(|&lab| is_first_choice(lab) && self.twin(id, lab).is_some());
                // One lab that is late is a slow lab.
                if late.len() < 2 {
                    return State::Trusted;
                }
                self.links(id).compared = late;
                self.play_round(id, comparison, now)
            }
            State::Compared(it) if it.next_round <= now => self.play_round(id, it, now),
            State::Avoided if !is_avoided => State::Compared(comparison),
            State::RestingUntil(end) if end <= now => State::Trusted,
            _ => state,
        }
    }

    /// Judges the pings so far, and asks for more unless that settles it.
    fn play_round(&mut self, id: ChildId, mut comparison: Comparison, now: Instant) -> State {
        let labs = self.links(id).compared.clone();
        let mut by_twin: FxHashMap<ChildId, Vec<LabId>> = FxHashMap::default();
        for (twin, lab) in labs.iter().filter_map(|&lab| Some((self.twin(id, lab)?, lab))) {
            by_twin.entry(twin).or_default().push(lab);
        }
        let is_on_trial = self.links(id).avoidance.is_recent(now);
        let finding = self.finding(id, &by_twin, now);
        match finding {
            Some(Finding::LateHereOnly) if is_on_trial || comparison.rounds_lost + 1 == ROUNDS => {
                return self.move_work(id, by_twin.into_keys().collect(), now);
            }
            Some(Finding::LateHereOnly) => comparison.rounds_lost += 1,
            Some(Finding::LateEverywhere) => return State::RestingUntil(now + REST_IF_ALL_LATE),
            // A link that is being shed for is idle now and then.
            Some(Finding::Prompt) | None => {}
        }
        if comparison.ends <= now {
            return State::RestingUntil(now + REST);
        }
        // Its own pings travel with its work, so that they take as long as that does.
        self.post(id, Down::PingLabs { labs, at_once: false }, now);
        if is_on_trial || finding != Some(Finding::Prompt) {
            for (twin, labs) in by_twin {
                self.post(twin, Down::PingLabs { labs, at_once: true }, now);
            }
        }
        State::Compared(Comparison { next_round: now + PING_EVERY, ..comparison })
    }

    fn finding(
        &self,
        id: ChildId,
        by_twin: &FxHashMap<ChildId, Vec<LabId>>,
        now: Instant,
    ) -> Option<Finding> {
        let lag = |leaf, lab| self.by_id[&leaf].link.links.lag(lab, now);
        let of_lab = |twin, lab| match (lag(id, lab)?, lag(twin, lab)) {
            (here, _) if here < LATE => Some(Finding::Prompt),
            (here, Some(there)) if here > FAR_BETTER * there => Some(Finding::LateHereOnly),
            (_, there) => there.map(|_| Finding::LateEverywhere),
        };
        let labs =
            by_twin.iter().flat_map(|(&twin, labs)| labs.iter().map(move |&lab| (twin, lab)));
        let all: Vec<Option<Finding>> = labs.map(|(twin, lab)| of_lab(twin, lab)).collect();
        let is_of_most = |one| 2 * all.iter().filter(|&&it| it == Some(one)).count() > all.len();
        let findings = [Finding::Prompt, Finding::LateHereOnly, Finding::LateEverywhere];
        findings.into_iter().find(|&one| is_of_most(one))
    }

    /// An idle link is prompt however thin it is. So if the work came from one of the `twins`, both
    /// are congested, and it goes back there to stay.
    fn move_work(&mut self, id: ChildId, mut twins: Vec<ChildId>, now: Instant) -> State {
        twins.retain(|twin| self.by_id[twin].link.links.is_avoided(now));
        if twins.is_empty() {
            self.links(id).avoidance.begin(now);
            return State::Avoided;
        }
        let resting = State::RestingUntil(now + REST_IF_MOVED_IN_VAIN);
        for twin in twins {
            let links = self.links(twin);
            (links.state, links.avoidance) = (resting, Default::default());
        }
        resting
    }

    /// The child that would take the lab over.
    fn twin(&self, id: ChildId, lab: LabId) -> Option<ChildId> {
        self.best(lab, |other| other != id).filter(|&(_, is_up)| is_up).map(|(twin, _)| twin)
    }

    fn links(&mut self, id: ChildId) -> &mut LabLinks {
        &mut self.by_id.get_mut(&id).expect("no child leaves during a review").link.links
    }
}
