//! The root of the tree: a relay, whose only parent is the batches in flight at this gateway.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::pending_batch::PendingBatch;
use crate::priority::Priorities;
use crate::relay::earlier;
use crate::slow_labs::SlowLabs;
use crate::tuning::ms;
use crate::wave::FirstWave;
use crate::{
    Admission, AdmissionError, Answer, Batch, CatchUpHint, Command, Down, LatencySample, ParentId,
    PeaksFetch, PeaksReply, Permit, Relay, Tuning, Up,
};

const HINT_EVERY: Duration = Duration::from_secs(1);
/// A batch with less time than this may be cut off before it shows how slow the mesh is.
const MIN_SAMPLED_BUDGET: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(u64);

/// A batch's share of the gateway's limit.
struct Admitted {
    permit: Permit,
    /// Whether its latency says how busy the mesh is.
    is_sampled: bool,
}

pub struct Coordinator {
    admission: Admission,
    relay: Relay,
    tuning: Tuning,
    /// The relay's name for this coordinator.
    parent_id: ParentId,
    pending_batches: FxHashMap<BatchId, (PendingBatch, Option<Admitted>)>,
    /// An alarm may outlive its pending batch.
    alarms: BTreeSet<(Instant, BatchId)>,
    /// The ordinal at which the next first wave starts.
    turn: usize,
    slow_labs: SlowLabs,
    priorities: Priorities,
    next_id: u64,
    answers: Vec<(BatchId, Answer)>,
    peaks_replies: Vec<(u64, PeaksReply)>,
    /// When each lab may be sent a hint again.
    next_hints: FxHashMap<LabId, Instant>,
}

impl Coordinator {
    pub fn new(tuning: Tuning, now: Instant) -> Coordinator {
        let mut relay = Relay::root(tuning.clone());
        let parent_id = relay.add_parent(now);
        let (pending_batches, alarms, answers) = Default::default();
        Coordinator {
            admission: Admission::new(now),
            relay,
            tuning,
            turn: 0,
            slow_labs: SlowLabs::default(),
            priorities: Priorities::new(now),
            parent_id,
            pending_batches,
            alarms,
            next_id: 0,
            answers,
            peaks_replies: Vec::new(),
            next_hints: FxHashMap::default(),
        }
    }

    /// For events on the links to the top tier.
    pub fn relay(&mut self) -> &mut Relay {
        &mut self.relay
    }

    pub fn admission(&mut self) -> &mut Admission {
        &mut self.admission
    }

    /// Like [`submit`](Self::submit), but only within the limit on spectra in flight.
    pub fn admit(
        &mut self,
        batch: Batch,
        cut_off: Instant,
        now: Instant,
    ) -> Result<BatchId, AdmissionError> {
        let permit = self.admission.admit(&batch.params.researcher, batch.packed.len(), now)?;
        let is_sampled = cut_off >= now + MIN_SAMPLED_BUDGET && !batch.params.is_costly();
        Ok(self.start(batch, Some(Admitted { permit, is_sampled }), cut_off, now))
    }

    /// Its answer is ready by the first `poll` at or after `cut_off`.
    pub fn submit(&mut self, batch: Batch, cut_off: Instant, now: Instant) -> BatchId {
        self.start(batch, None, cut_off, now)
    }

    fn start(
        &mut self,
        mut batch: Batch,
        admitted: Option<Admitted>,
        cut_off: Instant,
        now: Instant,
    ) -> BatchId {
        Arc::make_mut(&mut batch.params).priority = self.priorities.assign(&batch, now);
        let params = batch.params.clone();
        batch.also_ask(|lab| self.relay.might_decline(lab, &params));
        self.slow_labs.mark(&mut batch.targets);
        self.next_id += 1;
        let id = BatchId(self.next_id);
        let budget = cut_off.saturating_duration_since(now);
        let wave = FirstWave::choose(
            &batch,
            budget,
            &self.relay,
            &self.tuning,
            &self.slow_labs,
            &mut self.turn,
        );
        let (pending_batch, request) = PendingBatch::start(id.0, batch, wave, cut_off, now);
        self.relay.handle_parent_message(self.parent_id, Down::Request(request), now);
        self.pending_batches.insert(id, (pending_batch, admitted));
        self.advance(id, now);
        id
    }

    /// Gives up a batch, which will have no answer. If it is costly, its labs stop their work.
    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        if let Some((_, admitted)) = self.pending_batches.remove(&id) {
            self.release(admitted, None, now);
            self.relay.handle_parent_message(self.parent_id, Down::Cancel(id.0), now);
        }
    }

    /// Does what is due, and returns what must be sent. Call it after events, and at `wake_at`.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        while let Some(&(due, id)) = self.alarms.first()
            && due <= now
        {
            self.alarms.pop_first();
            self.advance(id, now);
        }
        let (mut commands, mut has_heard) = (Vec::new(), true);
        // What is heard may release a second wave, which must leave in this poll.
        while std::mem::take(&mut has_heard) {
            for command in self.relay.poll(now) {
                let Command::SendUp(_, messages) = command else {
                    commands.push(command);
                    continue;
                };
                messages.into_iter().for_each(|message| self.handle_reply(message, now));
                has_heard = true;
            }
        }
        commands
    }

    pub fn wake_at(&self) -> Option<Instant> {
        earlier(self.relay.wake_at(), self.alarms.first().map(|(due, _)| *due))
    }

    pub fn take_answers(&mut self) -> Vec<(BatchId, Answer)> {
        std::mem::take(&mut self.answers)
    }

    /// Returns the number that its reply will have, if one comes.
    pub fn fetch_peaks(&mut self, fetch: PeaksFetch, now: Instant) -> u64 {
        self.next_id += 1;
        self.relay.handle_parent_message(
            self.parent_id,
            Down::PeaksFetch(self.next_id, fetch),
            now,
        );
        self.next_id
    }

    /// Does nothing if the lab has just been sent a hint. One that gets lost is not sent again.
    pub fn hint_catch_up(&mut self, catch_up_hint: CatchUpHint, now: Instant) {
        let next = self.next_hints.entry(catch_up_hint.lab).or_insert(now);
        if *next <= now {
            *next = now + HINT_EVERY;
            self.relay.handle_parent_message(self.parent_id, Down::CatchUpHint(catch_up_hint), now);
        }
    }

    pub fn take_peaks_replies(&mut self) -> Vec<(u64, PeaksReply)> {
        std::mem::take(&mut self.peaks_replies)
    }

    fn handle_reply(&mut self, message: Up, now: Instant) {
        if let Up::Peaks(id, peaks_reply) = message {
            return self.peaks_replies.push((id, peaks_reply));
        }
        let Up::Reply(reply) = message else { return };
        let id = BatchId(reply.id);
        if let Some((pending_batch, _)) = self.pending_batches.get_mut(&id) {
            pending_batch.merge(reply, now);
            self.advance(id, now);
        }
    }

    fn release(
        &mut self,
        admitted: Option<Admitted>,
        latency: Option<LatencySample>,
        now: Instant,
    ) {
        let Some(Admitted { permit, is_sampled }) = admitted else { return };
        let busy_ms = self.tuning.busy_ms;
        let busy_from = (busy_ms > 0).then(|| ms(busy_ms) + self.relay.longest_round_trip());
        self.admission.finish(permit, latency.filter(|_| is_sampled).zip(busy_from), now);
    }

    fn advance(&mut self, id: BatchId, now: Instant) {
        let Entry::Occupied(mut entry) = self.pending_batches.entry(id) else { return };
        let (pending_batch, _) = entry.get_mut();
        if pending_batch.is_over(now) {
            self.alarms.remove(&(pending_batch.alarm(now), id));
            let (pending_batch, admitted) = entry.remove();
            let answer = pending_batch.into_answer();
            self.release(admitted, answer.latency, now);
            self.slow_labs.note(&answer);
            return self.answers.push((id, answer));
        }
        if let Some(request) = pending_batch.second_wave(id.0, now) {
            self.relay.handle_parent_message(self.parent_id, Down::Request(request), now);
        }
        self.alarms.insert((pending_batch.alarm(now), id));
    }
}
