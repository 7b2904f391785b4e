//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::hits::TopKMerger;
use crate::wave::FirstWave;
use crate::{
    Batch, Hits, LatencySample, Outcome, PackedBatch, QuerySubset, Reason, Reply, Request, Roster,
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
    /// Absent if the batch concerned too few labs to say anything about the whole mesh.
    pub latency: Option<LatencySample>,
}

#[derive(Clone, Copy, PartialEq)]
enum LabProgress {
    Awaited,
    Missing(Reason),
    Covered,
}

pub(crate) struct PendingBatch {
    batch: Batch,
    started: Instant,
    cut_off: Instant,
    first_wave: Option<FirstWave>,
    /// How long all its labs but the stragglers took.
    taken: Option<Duration>,
    backed_up: usize,
    /// By ordinal.
    lab_progress: Vec<LabProgress>,
    awaited: usize,
    /// Labs that gave up for want of time. They were quick about it, which says nothing good.
    out_of_time: usize,
    hits: TopKMerger,
    counts: BTreeMap<u16, u64>,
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
        let mut lab_progress = vec![LabProgress::Covered; batch.roster.len()];
        for target in &batch.targets {
            lab_progress[usize::from(target.ordinal)] = LabProgress::Awaited;
        }
        for &(ordinal, reason) in &batch.left_out {
            lab_progress[usize::from(ordinal)] = LabProgress::Missing(reason);
        }
        let pending_batch = PendingBatch {
            started: now,
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            taken: None,
            backed_up: 0,
            out_of_time: 0,
            lab_progress,
            awaited: batch.targets.len(),
            hits: TopKMerger::default(),
            counts: BTreeMap::new(),
            ceilings: Vec::new(),
            batch,
        };
        let wave = pending_batch.first_wave.as_ref();
        let is_asked = |ordinal| wave.is_none_or(|wave| wave.holds(ordinal));
        let request = pending_batch.request(id, is_asked, pending_batch.batch.packed.clone(), now);
        (pending_batch, request)
    }

    /// The request for all other labs, once the first wave has given what it soon can. Its
    /// thresholds are sound, because the hits behind them never leave the answer.
    pub fn second_wave(&mut self, id: u64, now: Instant) -> Option<Request> {
        let is_awaited = |ordinal| self.lab_progress[usize::from(ordinal)] == LabProgress::Awaited;
        let first_wave = self.first_wave.take_if(|wave| wave.is_over(is_awaited, now))?;
        let thresholds = self.thresholds();
        let packed = Arc::new(self.batch.packed.with_thresholds(&thresholds));
        Some(self.request(id, |ordinal| !first_wave.holds(ordinal), packed, now))
    }

    fn request(
        &self,
        id: u64,
        is_asked: impl Fn(u16) -> bool,
        packed: Arc<PackedBatch>,
        now: Instant,
    ) -> Request {
        Request {
            id,
            budget_ms: self.cut_off.saturating_duration_since(now).as_millis() as u32,
            is_first_wave: self.first_wave.is_some(),
            params: self.batch.params.clone(),
            targets: self
                .batch
                .targets
                .iter()
                .copied()
                .filter(|target| is_asked(target.ordinal))
                .collect(),
            entries: QuerySubset::all(packed),
        }
    }

    /// When the pending batch has something to do even if no reply comes.
    pub fn alarm(&self, now: Instant) -> Instant {
        self.first_wave.as_ref().map_or(self.cut_off, |wave| wave.alarm(now).min(self.cut_off))
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, reply: Reply, now: Instant) {
        self.hits.add(reply.hits, &self.batch.params.options);
        self.counts.extend(reply.counts);
        for (ordinal, outcome) in reply.outcomes {
            match outcome {
                Outcome::Covered => self.stand(ordinal, LabProgress::Covered),
                Outcome::Missing(reason) => self.stand(ordinal, LabProgress::Missing(reason)),
                Outcome::Late => {}
            }
        }
        self.backed_up += usize::from(reply.backed_up);
        self.ceilings.extend(reply.ceilings);
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        if self.awaited <= self.ceilings.len() {
            self.rule_out();
        }
        if self.awaited + self.out_of_time <= self.stragglers() {
            self.taken.get_or_insert(now - self.started);
        }
    }

    /// The early stop: covers each unheard lab that cannot beat any spectrum's k-th score. A tie
    /// could win on the lab's name, so only ceilings strictly below count.
    fn rule_out(&mut self) {
        self.ceilings.retain(|(ordinal, _)| {
            self.lab_progress[usize::from(*ordinal)] != LabProgress::Covered
        });
        if self.ceilings.is_empty() {
            return;
        }
        let thresholds = self.thresholds();
        for (ordinal, ceilings) in std::mem::take(&mut self.ceilings) {
            if ceilings.iter().zip(&thresholds).all(|(ceiling, threshold)| ceiling < threshold) {
                self.stand(ordinal, LabProgress::Covered);
            } else {
                self.ceilings.push((ordinal, ceilings));
            }
        }
    }

    fn thresholds(&mut self) -> Vec<u32> {
        self.hits.thresholds(self.batch.packed.len(), &self.batch.params.options)
    }

    fn stand(&mut self, ordinal: u16, progress: LabProgress) {
        let held = &mut self.lab_progress[usize::from(ordinal)];
        if *held != LabProgress::Covered {
            self.awaited -= usize::from(*held == LabProgress::Awaited);
            self.out_of_time += usize::from(progress == LabProgress::Missing(Reason::Deadline));
            *held = progress;
        }
    }

    fn latency(&self) -> Option<LatencySample> {
        let is_overloaded = |progress: &&LabProgress| {
            matches!(
                progress,
                LabProgress::Awaited | LabProgress::Missing(Reason::Overloaded | Reason::Deadline)
            )
        };
        let overloaded = self.backed_up + self.lab_progress.iter().filter(is_overloaded).count();
        let labs = self.batch.roster.len();
        // A lab declines at once, however busy it is, so that says nothing either way.
        let declines =
            |progress: &&LabProgress| matches!(progress, LabProgress::Missing(Reason::Declined(_)));
        let searching =
            self.batch.targets.len() - self.lab_progress.iter().filter(declines).count();
        (searching > self.stragglers()).then(|| LatencySample {
            taken: self.taken.unwrap_or(self.cut_off - self.started),
            // One lab among several is never a reason to refuse.
            overloaded_share: overloaded.saturating_sub((labs > 1).into()).min(labs) as f64
                / labs as f64,
        })
    }

    /// How many slow labs say nothing of the whole mesh's load.
    fn stragglers(&self) -> usize {
        self.batch.roster.len() / 2
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.awaited == 0 || self.cut_off <= now
    }

    pub fn into_answer(mut self) -> Answer {
        self.rule_out();
        let missing =
            self.lab_progress.iter().zip(0..=u16::MAX).filter_map(|(progress, ordinal)| {
                match progress {
                    LabProgress::Awaited => Some((ordinal, Reason::Deadline)),
                    LabProgress::Missing(reason) => Some((ordinal, *reason)),
                    LabProgress::Covered => None,
                }
            });
        self.hits.merge(&self.batch.params.options);
        let latency = self.latency();
        Answer {
            roster: self.batch.roster,
            missing: missing.collect(),
            hits: self.hits.take(&self.batch.params.options),
            counts: self.counts,
            latency,
        }
    }
}
