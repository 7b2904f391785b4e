//! The batches in flight at one gateway, and the relay that asks its aggregators for them.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use super::pending_batch::PendingBatch;
use super::wave::{FirstWave, NEAR};
use super::witnesses::Witnesses;
use crate::overload::admission::Admission;
use crate::relay::upper_tier::UpperTier;
use crate::relay::{Relay, RelayOutput};
use crate::tuning::earlier;
use crate::{
    AdmissionError, Answer, Backlog, Batch, CatchUpHint, ChildId, ChildKind, ClockMarks,
    ClockQuery, Command, Down, MachineId, ParentNode, PeaksFetch, PeaksReply, Priority, Request,
    Route, Testimony, Tuning, Up, relative_cost,
};

const HINT_EVERY: Duration = Duration::from_secs(1);
/// First waves go to the same labs for this long. Those that meet in a tick then share a frame.
const TURN_LENGTH: Duration = Duration::from_millis(250);
/// One more than a region has, so that a fault of its aggregators delays no batch.
const WITNESSES_OF_A_BATCH: usize = 3;
/// Bounds memory, however quick the labs.
const MAX_BATCHES: usize = 20_000;

/// A coordinator's name for one of its batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(u64);

/// All that a gateway decides about a batch, from its admission to its answer.
pub struct Coordinator {
    admission: Admission,
    relay: Relay<UpperTier>,
    witnesses: Witnesses,
    tuning: Tuning,
    pending_batches: FxHashMap<BatchId, PendingBatch>,
    /// An alarm may outlive its pending batch.
    alarms: BTreeSet<(Instant, BatchId)>,
    /// The ordinal at which the next first wave starts.
    turn: usize,
    turn_began: Option<Instant>,
    next_id: u64,
    commands: Vec<Command>,
    answers: Vec<(BatchId, Answer)>,
    peaks_replies: Vec<(u64, PeaksReply)>,
    /// When each lab may be sent a hint again.
    next_hints: FxHashMap<LabId, Instant>,
}

impl Coordinator {
    pub fn new(tuning: Tuning) -> Coordinator {
        let (pending_batches, alarms, commands, answers, peaks_replies) = Default::default();
        Coordinator {
            admission: Admission::default(),
            // The pending batch merges last, so its relay has no reason to hold anything back.
            relay: Relay::new(UpperTier::Gateway, tuning.clone()),
            witnesses: Witnesses::default(),
            tuning,
            pending_batches,
            alarms,
            turn: 0,
            turn_began: None,
            next_id: 0,
            commands,
            answers,
            peaks_replies,
            next_hints: FxHashMap::default(),
        }
    }

    /// Says which aggregators share its clocks.
    pub fn on_machine(mut self, machine: MachineId) -> Coordinator {
        self.witnesses.own_machine = machine;
        self
    }

    /// To be called before each read of the directory, whose view keeps the marks.
    pub fn mark_clocks(&mut self, now: Instant) -> ClockMarks {
        let links: Vec<ChildId> = self.relay.children.by_id.keys().copied().collect();
        self.query_clocks(&links, now);
        self.witnesses.marks(now)
    }

    /// To be called for each batch that relies on a view. It asks the nearest witnesses.
    pub fn call_witnesses(&mut self, marks: &ClockMarks, now: Instant) -> ClockQuery {
        let mut witnesses = self.witnesses.of(marks, now);
        witnesses.sort_by_key(|&(is_silent, link)| (is_silent, self.round_trip(link)));
        let nearest = witnesses.iter().take(WITNESSES_OF_A_BATCH).map(|&(_, link)| link);
        self.query_clocks(&Vec::from_iter(nearest), now)
    }

    /// Whether the view with these marks was as young at `query` as this machine's clocks say.
    pub fn testimony(&self, marks: &ClockMarks, query: ClockQuery) -> Testimony {
        self.witnesses.testimony(marks, query)
    }

    /// The priority of a researcher's next batch, unless the mesh is too full for it.
    pub fn admit(&mut self, researcher: &str, now: Instant) -> Result<Priority, AdmissionError> {
        if self.pending_batches.len() >= MAX_BATCHES {
            return Err(AdmissionError::Busy);
        }
        self.admission.admit(researcher, now)
    }

    /// Its answer is ready by the first `poll` at or after `cut_off`.
    pub fn submit(&mut self, mut batch: Batch, cut_off: Instant, now: Instant) -> BatchId {
        let lab_share = batch.targets.len() as f64 / batch.roster.len().max(1) as f64;
        let params = Arc::make_mut(&mut batch.params);
        params.priority = params.priority.for_lab_share(lab_share);
        let work = batch.packed.len() as f64 * relative_cost(&params.options);
        self.admission.note_work(&params.researcher, work);

        let (params, children) = (batch.params.clone(), &self.relay.children);
        batch.also_ask(|lab| children.might_decline(lab, &params));
        let budget = cut_off.saturating_duration_since(now);
        let is_near = |lab| children.is_within(lab, NEAR);
        let mut next_turn = self.turn;
        let wave = FirstWave::choose(&batch, budget, is_near, &self.tuning, &mut next_turn);
        if self.turn_began.is_none_or(|began| began + TURN_LENGTH <= now) {
            (self.turn, self.turn_began) = (next_turn, Some(now));
        }
        let id = BatchId(self.fresh_id());
        let (pending_batch, request) = PendingBatch::start(id.0, batch, wave, cut_off, now);
        self.ask(request, now);
        self.pending_batches.insert(id, pending_batch);
        self.advance(id, now);
        id
    }

    /// Gives up a batch, which will have no answer. If it is costly, its labs stop their work.
    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        if self.pending_batches.remove(&id).is_some() {
            self.relay.cancel(|_, request| request == id.0, now);
        }
    }

    pub fn take_answers(&mut self) -> Vec<(BatchId, Answer)> {
        std::mem::take(&mut self.answers)
    }

    /// Returns the number that its reply will have, if one comes.
    pub fn fetch_peaks(&mut self, fetch: PeaksFetch, now: Instant) -> u64 {
        let id = self.fresh_id();
        self.relay.fetch_peaks(id, fetch, now);
        id
    }

    pub fn take_peaks_replies(&mut self) -> Vec<(u64, PeaksReply)> {
        std::mem::take(&mut self.peaks_replies)
    }

    /// Does nothing if the lab has just been sent a hint. One that gets lost is not sent again.
    pub fn hint_catch_up(&mut self, catch_up_hint: CatchUpHint, now: Instant) {
        let next = self.next_hints.entry(catch_up_hint.lab).or_insert(now);
        if *next <= now {
            *next = now + HINT_EVERY;
            self.relay.children.hint_catch_up(&catch_up_hint, now);
        }
    }

    /// For a hint of [`View::hint_ahead`](crate::View::hint_ahead), which must not wait for its turn.
    pub fn hint_ahead(&mut self, catch_up_hint: &CatchUpHint, now: Instant) {
        self.relay.children.hint_catch_up(catch_up_hint, now);
    }

    pub fn spectra_in_flight(&self) -> usize {
        self.pending_batches.values().map(PendingBatch::spectra).sum()
    }

    /// How far behind the mesh's labs are.
    pub fn backlog(&self) -> Backlog {
        self.relay.backlog()
    }

    /// The share of a light researcher's batches that is admitted.
    pub fn admitted_share(&self) -> f64 {
        self.admission.admitted_share()
    }

    fn query_clocks(&mut self, links: &[ChildId], now: Instant) -> ClockQuery {
        let query = self.witnesses.ask(links, now);
        for &link in links {
            self.relay.children.post(link, Down::ClockQuery(query.0), now);
        }
        query
    }

    fn ask(&mut self, request: Request, now: Instant) {
        let fanout = self.fresh_id();
        self.relay.start(fanout, request, now);
    }

    fn handle_output(&mut self, output: RelayOutput, now: Instant) {
        match output {
            RelayOutput::SendDown(child, frame) => {
                self.commands.push(Command::SendDown(child, frame))
            }
            RelayOutput::Disconnect(child) => self.commands.push(Command::Disconnect(child)),
            RelayOutput::Peaks(id, reply) => self.peaks_replies.push((id, reply)),
            RelayOutput::Results(_, reply) => {
                let id = BatchId(reply.id);
                self.pending_batches.entry(id).and_modify(|batch| batch.merge(reply));
                self.advance(id, now);
            }
            RelayOutput::Ended(_) | RelayOutput::RoutesChanged => {}
        }
    }

    fn advance(&mut self, id: BatchId, now: Instant) {
        let Entry::Occupied(mut entry) = self.pending_batches.entry(id) else { return };
        let pending_batch = entry.get_mut();
        if pending_batch.is_over(now) {
            self.alarms.remove(&(pending_batch.alarm(now), id));
            return self.answers.push((id, entry.remove().into_answer()));
        }
        let second_wave = pending_batch.second_wave(id.0, now);
        self.alarms.insert((pending_batch.alarm(now), id));
        if let Some(request) = second_wave {
            self.ask(request, now);
        }
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

impl ParentNode for Coordinator {
    /// Only a leaf checks what a lab says, so a lab is turned away here.
    fn add_child(&mut self, kind: ChildKind, now: Instant) -> ChildId {
        let id = ChildId(self.fresh_id());
        match kind {
            ChildKind::Aggregator => self.relay.add_child(id, Default::default(), now),
            ChildKind::Lab(_) => self.commands.push(Command::Disconnect(id)),
        }
        id
    }

    fn remove_child(&mut self, id: ChildId, now: Instant) {
        self.witnesses.forget(id);
        self.relay.remove_child(id, now);
    }

    fn handle_child_message(&mut self, id: ChildId, message: Up, now: Instant) {
        match message {
            Up::Clock(reading) if self.relay.has_child(id) => self.witnesses.hear(id, reading, now),
            _ => self.relay.handle_child_message(id, message, now),
        }
    }

    fn routes(&self) -> Vec<Route> {
        self.relay.children.routes().collect()
    }

    fn round_trip(&self, id: ChildId) -> Option<Duration> {
        self.relay.children.round_trip(id)
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        while let Some(&(due, id)) = self.alarms.first()
            && due <= now
        {
            self.alarms.pop_first();
            self.advance(id, now);
        }
        // What is heard may release a second wave, which must leave in this poll.
        let mut has_heard = true;
        while has_heard {
            let outputs = self.relay.poll(now);
            has_heard = outputs.iter().any(|output| matches!(output, RelayOutput::Results(..)));
            outputs.into_iter().for_each(|output| self.handle_output(output, now));
        }
        self.admission.steer(self.relay.backlog(), now);
        std::mem::take(&mut self.commands)
    }

    fn wake_at(&self) -> Option<Instant> {
        earlier(self.relay.wake_at(), self.alarms.first().map(|(due, _)| *due))
    }
}
