//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use super::wave::FirstWave;
use crate::protocol::hits::TopKMerger;
use crate::{
    Batch, Hits, Outcome, PackedBatch, QuerySubset, Reason, Reply, Request, Roster, Target,
};

#[derive(Debug, PartialEq)]
pub struct Answer {
    pub roster: Roster,
    /// By ordinal. Every other member is covered, at its count in the roster.
    pub missing: BTreeMap<u16, Reason>,
    /// The exact top k over the covered labs: by spectrum, and then best first.
    pub hits: Hits,
    /// For a look-up, by ordinal: the spectra of each covered lab that has any.
    pub counts: BTreeMap<u16, u64>,
    /// For labs that are [`Reason::Ahead`], by ordinal: what each has retired next.
    pub also_retired: BTreeMap<u16, Vec<u32>>,
}

impl Answer {
    pub fn also_retired_by(&self, ordinal: u16) -> &[u32] {
        self.also_retired.get(&ordinal).map_or(&[], Vec::as_slice)
    }
}

pub(crate) struct PendingBatch {
    /// Its targets are those that have not been asked yet.
    batch: Batch,
    cut_off: Instant,
    first_wave: Option<FirstWave>,
    /// By ordinal: absent while the lab is awaited, and never `Late`.
    outcomes: Vec<Option<Outcome>>,
    awaited: usize,
    hits: TopKMerger,
    counts: BTreeMap<u16, u64>,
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
        let mut outcomes = vec![Some(Outcome::Covered); batch.roster.len()];
        for target in &batch.targets {
            outcomes[usize::from(target.ordinal)] = None;
        }
        for &(ordinal, reason) in &batch.left_out {
            outcomes[usize::from(ordinal)] = Some(Outcome::Missing(reason));
        }
        let mut pending_batch = PendingBatch {
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            outcomes,
            awaited: batch.targets.len(),
            hits: TopKMerger::default(),
            counts: BTreeMap::new(),
            also_retired: BTreeMap::new(),
            ceilings: Vec::new(),
            batch,
        };
        let targets = match &pending_batch.first_wave {
            Some(wave) => wave.take_from(&mut pending_batch.batch.targets),
            None => std::mem::take(&mut pending_batch.batch.targets),
        };
        let request = pending_batch.request(id, targets, pending_batch.batch.packed.clone(), now);
        (pending_batch, request)
    }

    /// The request for all other labs, once the first wave has given what it soon can. Its
    /// thresholds are sound, because the hits behind them never leave the answer.
    pub fn second_wave(&mut self, id: u64, now: Instant) -> Option<Request> {
        let is_awaited = |ordinal| self.outcomes[usize::from(ordinal)].is_none();
        self.first_wave.take_if(|wave| wave.is_over(is_awaited, now))?;
        let thresholds = self.thresholds();
        let packed = Arc::new(self.batch.packed.with_thresholds(&thresholds));
        let targets = std::mem::take(&mut self.batch.targets);
        Some(self.request(id, targets, packed, now))
    }

    fn request(
        &self,
        id: u64,
        targets: Vec<Target>,
        packed: Arc<PackedBatch>,
        now: Instant,
    ) -> Request {
        Request {
            id,
            budget_ms: self.cut_off.saturating_duration_since(now).as_millis() as u32,
            is_first_wave: self.first_wave.is_some(),
            params: self.batch.params.clone(),
            targets: targets.into(),
            entries: QuerySubset::all(packed),
        }
    }

    /// When the pending batch has something to do even if no reply comes.
    pub fn alarm(&self, now: Instant) -> Instant {
        self.first_wave.as_ref().map_or(self.cut_off, |wave| wave.alarm(now).min(self.cut_off))
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, reply: Reply) {
        self.hits.add(reply.hits, &self.batch.params.options);
        self.counts.extend(reply.counts);
        self.also_retired.extend(reply.also_retired);
        for (ordinal, outcome) in reply.outcomes {
            self.record(ordinal, outcome);
        }
        self.ceilings.extend(reply.ceilings);
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        if self.awaited <= self.ceilings.len() {
            self.rule_out();
        }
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
        if *held != Some(Outcome::Covered) && outcome != Outcome::Late {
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
        }
    }
}
