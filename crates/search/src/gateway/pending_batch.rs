//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use super::next_try::{Heard, NextTries};
use super::wave::FirstWave;
use crate::protocol::hits::TopKMerger;
use crate::{
    Batch, BatchParams, Count, Forms, Hits, Member, Outcome, PackedBatch, QuerySubset, Reason,
    Reply, Request, Roster, Target,
};

#[derive(Debug, PartialEq)]
pub struct Answer {
    pub roster: Roster,
    /// By ordinal. Every other member is covered, at its count in the roster.
    pub missing: BTreeMap<u16, Reason>,
    /// The exact top k over the covered labs: by spectrum, and then best first.
    pub hits: Hits,
    /// For a look-up, by ordinal: the spectra of each covered lab that has any.
    /// Those that came after [`Forms::MAX_BYTES_OF_ANSWER`] have lost their forms.
    pub counts: BTreeMap<u16, Count>,
    /// For labs that are [`Reason::Ahead`], by ordinal: what each has retired next.
    pub also_retired: BTreeMap<u16, Vec<u32>>,
    /// For labs that were ahead, and have a newer pin in the roster: what they had at first.
    pub first_pinned: BTreeMap<u16, Member>,
}

impl Answer {
    pub fn also_retired_by(&self, ordinal: u16) -> &[u32] {
        self.also_retired.get(&ordinal).map_or(&[], Vec::as_slice)
    }
}

pub(crate) struct PendingBatch {
    /// That of each of its requests.
    id: u64,
    batch: Batch,
    cut_off: Instant,
    first_wave: Option<FirstWave>,
    /// Its second wave waits until it is [renewed](Self::renew).
    pub is_held: bool,
    next_tries: NextTries,
    /// By ordinal: absent while the lab is awaited, and never `Late`.
    outcomes: Vec<Option<Outcome>>,
    awaited: usize,
    hits: TopKMerger,
    counts: BTreeMap<u16, Count>,
    form_bytes: usize,
    also_retired: BTreeMap<u16, Vec<u32>>,
    /// For unheard labs, by ordinal: the highest score that each could give each spectrum.
    ceilings: Vec<(u16, Vec<u32>)>,
}

impl PendingBatch {
    /// Returns the first request too. `first_wave` holds ordinals, in order; if it is empty, that
    /// request is for every lab.
    pub fn start(
        id: u64,
        batch: Batch,
        first_wave: Vec<u16>,
        cut_off: Instant,
        now: Instant,
    ) -> (PendingBatch, Request) {
        let targets = match first_wave.is_empty() {
            true => batch.targets.clone(),
            false => first_wave.iter().filter_map(|&ordinal| batch.target(ordinal)).collect(),
        };
        let pending_batch = PendingBatch {
            id,
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            is_held: false,
            next_tries: NextTries::default(),
            outcomes: outcomes_before_asking(&batch),
            awaited: batch.targets.len(),
            hits: TopKMerger::default(),
            counts: BTreeMap::new(),
            form_bytes: 0,
            also_retired: BTreeMap::new(),
            ceilings: Vec::new(),
            batch,
        };
        let request = pending_batch.request(targets, pending_batch.batch.packed.clone(), now);
        (pending_batch, request)
    }

    /// Lets a held batch go on as `newer`. The labs of its first wave keep the pins that they vouch
    /// for. That fails if more has changed for one of them than its count of deposits.
    pub fn renew(&mut self, mut newer: Batch, heard: Heard) -> Result<(), Box<Batch>> {
        let wave = self.first_wave.as_ref().map_or(&[][..], FirstWave::ordinals).to_vec();
        let BatchParams { priority, require_lease, may_extend_pins, .. } = *newer.params;
        let older = (*self.batch.params).clone();
        if *newer.params != (BatchParams { priority, require_lease, may_extend_pins, ..older })
            || !wave.iter().all(|&ordinal| self.batch.may_stand_for(&newer, ordinal))
        {
            return Err(Box::new(newer));
        }
        let mut outcomes = outcomes_before_asking(&newer);
        for &ordinal in &wave {
            outcomes[usize::from(ordinal)] = self.outcomes[usize::from(ordinal)];
            self.next_tries.keep_pin(&self.batch, &mut newer, ordinal);
        }
        self.awaited = outcomes.iter().filter(|outcome| outcome.is_none()).count();
        (self.batch, self.outcomes, self.is_held) = (newer, outcomes, false);
        for ordinal in wave {
            if let Some(Outcome::Missing(reason)) = self.outcomes[usize::from(ordinal)]
                && may_lie_in_vouching(reason)
            {
                self.note_missing(ordinal, reason, Vec::new(), heard);
            }
        }
        Ok(())
    }

    /// The requests that are due: for all other labs, once the first wave has given what it soon
    /// can, and for those that are asked again.
    pub fn next_requests(&mut self, now: Instant) -> Vec<Request> {
        let is_awaited = |ordinal| self.outcomes[usize::from(ordinal)].is_none();
        let ended = self.first_wave.take_if(|wave| !self.is_held && wave.is_over(is_awaited, now));
        let second_wave = ended.map(|wave| wave.others_among(&self.batch.targets));
        let mut requests = Vec::from_iter(second_wave.and_then(|all| self.follow_up(all, now)));
        for has_fresh_pins in [false, true] {
            let due = self.next_tries.take_due(has_fresh_pins).into_iter();
            let unheard = due.filter(|&ordinal| !self.is_covered(ordinal));
            let targets = unheard.filter_map(|ordinal| self.batch.target(ordinal)).collect();
            if let Some(mut request) = self.follow_up(targets, now) {
                Arc::make_mut(&mut request.params).has_fresh_pins |= has_fresh_pins;
                requests.push(request);
            }
        }
        requests
    }

    /// Its thresholds are sound, because the hits behind them never leave the answer.
    fn follow_up(&mut self, targets: Vec<Target>, now: Instant) -> Option<Request> {
        if targets.is_empty() {
            return None;
        }
        let thresholds = self.thresholds();
        Some(self.request(targets, Arc::new(self.batch.packed.with_thresholds(&thresholds)), now))
    }

    fn request(&self, targets: Vec<Target>, packed: Arc<PackedBatch>, now: Instant) -> Request {
        Request {
            id: self.id,
            budget_ms: self.cut_off.saturating_duration_since(now).as_millis() as u32,
            is_first_wave: self.first_wave.is_some(),
            params: self.batch.params.clone(),
            targets: targets.into(),
            entries: QuerySubset::all(packed),
        }
    }

    /// When the pending batch has something to do even if no reply comes.
    pub fn alarm(&self, now: Instant) -> Instant {
        let wave = self.first_wave.as_ref().filter(|_| !self.is_held);
        wave.map_or(self.cut_off, |wave| wave.alarm(now).min(self.cut_off))
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, mut reply: Reply, heard: Heard) {
        self.drop_what_is_outdated(&mut reply, heard.fanout);
        self.hits.add(reply.hits, &self.batch.params.options);
        for (ordinal, count) in reply.counts {
            let kept = self.counts.entry(ordinal).or_default();
            if (count.through, count.spectra) > (kept.through, kept.spectra) {
                self.form_bytes += count.byte_count();
                let has_room = self.form_bytes <= Forms::MAX_BYTES_OF_ANSWER;
                let bare = Count { through: count.through, ..count.spectra.into() };
                *kept = if has_room { count } else { bare };
            }
        }
        for (ordinal, history) in reply.extended {
            self.next_tries.extend(&mut self.batch, ordinal, history);
        }
        self.ceilings.extend(reply.ceilings);
        // A reply can call a lab missing and then cover it. The pin of such a lab must not move.
        for &(ordinal, outcome) in &reply.outcomes {
            if outcome == Outcome::Covered {
                self.record(ordinal, outcome);
            }
        }
        for (ordinal, outcome) in reply.outcomes {
            if let Outcome::Missing(reason) = outcome {
                let told = reply.also_retired.iter_mut().find(|(lab, _)| *lab == ordinal);
                let next = told.map(|(_, next)| std::mem::take(next)).unwrap_or_default();
                self.note_missing(ordinal, reason, next, heard);
            }
        }
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        if self.awaited <= self.ceilings.len() {
            self.rule_out();
        }
    }

    /// Another of a lab's nodes may yet cover the pin that one was ahead of. Its hits may have
    /// displaced others, so then all hits of the reply go, and its other labs are asked again.
    fn drop_what_is_outdated(&mut self, reply: &mut Reply, fanout: u64) {
        let is_outdated = |ordinal: u16| self.next_tries.is_outdated(ordinal, fanout);
        let is_void =
            reply.outcomes.iter().any(|&(lab, it)| it == Outcome::Covered && is_outdated(lab));
        reply.outcomes.retain(|(ordinal, _)| !is_outdated(*ordinal));
        reply.ceilings.retain(|(ordinal, _)| !is_outdated(*ordinal));
        if is_void {
            reply.drop_findings();
            let covered = reply.outcomes.iter().filter(|(_, it)| *it == Outcome::Covered);
            covered.for_each(|&(ordinal, _)| self.next_tries.repeat(ordinal));
            reply.outcomes.retain(|(_, it)| *it != Outcome::Covered);
        }
    }

    fn note_missing(&mut self, ordinal: u16, reason: Reason, next: Vec<u32>, heard: Heard) {
        if self.is_covered(ordinal) {
            return;
        }
        let (tries, batch) = (&mut self.next_tries, &mut self.batch);
        let is_asked_again = match reason {
            Reason::Ahead(history) => tries.follow(batch, ordinal, history, &next, heard),
            _ if may_lie_in_vouching(reason) => tries.fall_back(batch, ordinal, heard),
            _ => false,
        };
        if is_asked_again {
            self.ceilings.retain(|(lab, _)| *lab != ordinal);
            self.awaited += usize::from(self.outcomes[usize::from(ordinal)].take().is_some());
            return;
        }
        self.record(ordinal, Outcome::Missing(reason));
        if !next.is_empty() {
            self.also_retired.insert(ordinal, next);
        }
    }

    fn is_covered(&self, ordinal: u16) -> bool {
        self.outcomes[usize::from(ordinal)] == Some(Outcome::Covered)
    }

    /// The early stop: covers each unheard lab that cannot beat any spectrum's k-th score. A tie
    /// could win on the lab's name, so only ceilings strictly below count.
    fn rule_out(&mut self) {
        self.ceilings
            .retain(|(ordinal, _)| self.outcomes[usize::from(*ordinal)] != Some(Outcome::Covered));
        if self.ceilings.is_empty() {
            return;
        }
        let thresholds = self.thresholds();
        for (ordinal, ceilings) in std::mem::take(&mut self.ceilings) {
            if ceilings.iter().zip(&thresholds).all(|(ceiling, threshold)| ceiling < threshold) {
                self.record(ordinal, Outcome::Covered);
            } else {
                self.ceilings.push((ordinal, ceilings));
            }
        }
    }

    fn thresholds(&mut self) -> Vec<u32> {
        self.hits.thresholds(self.batch.packed.len(), &self.batch.params.options)
    }

    /// A covered lab stays covered.
    fn record(&mut self, ordinal: u16, outcome: Outcome) {
        let held = &mut self.outcomes[usize::from(ordinal)];
        if *held != Some(Outcome::Covered) {
            self.awaited -= usize::from(held.replace(outcome).is_none());
        }
    }

    pub fn spectra(&self) -> usize {
        self.batch.packed.len()
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.awaited == 0 || self.cut_off <= now
    }

    pub fn into_answer(mut self) -> Answer {
        self.rule_out();
        let missing =
            self.outcomes.iter().zip(0..=u16::MAX).filter_map(|(outcome, ordinal)| match outcome {
                None => Some((ordinal, Reason::Deadline)),
                Some(Outcome::Missing(reason)) => Some((ordinal, *reason)),
                Some(_) => None,
            });
        self.hits.merge(&self.batch.params.options);
        Answer {
            roster: self.batch.roster,
            missing: missing.collect(),
            hits: self.hits.take(&self.batch.params.options),
            counts: self.counts,
            also_retired: self.also_retired,
            first_pinned: self.next_tries.first_pinned,
        }
    }
}

/// Whether a lab might have been covered, had it not been asked to vouch.
fn may_lie_in_vouching(reason: Reason) -> bool {
    use Reason::{Behind, Damaged, PathStalled, Stalled, Unproven, Unreachable};
    matches!(reason, Behind | Damaged | PathStalled | Stalled | Unproven | Unreachable)
}

fn outcomes_before_asking(batch: &Batch) -> Vec<Option<Outcome>> {
    let mut outcomes = vec![Some(Outcome::Covered); batch.roster.len()];
    for target in &batch.targets {
        outcomes[usize::from(target.ordinal)] = None;
    }
    for &(ordinal, reason) in &batch.left_out {
        outcomes[usize::from(ordinal)] = Some(Outcome::Missing(reason));
    }
    outcomes
}
