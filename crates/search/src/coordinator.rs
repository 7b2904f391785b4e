//! The root of the tree: a relay, whose only parent is the batches in flight at this gateway.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::inquiry::Inquiry;
use crate::priority::Priorities;
use crate::relay::earlier;
use crate::slow_labs::SlowLabs;
use crate::wave::FirstWave;
use crate::{Answer, Batch, Command, Down, Errand, ParentId, Relay, Reminder, Showing, Tuning, Up};

const REMIND_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(u64);

pub struct Coordinator {
    relay: Relay,
    tuning: Tuning,
    /// The relay's name for this coordinator.
    seat: ParentId,
    inquiries: FxHashMap<BatchId, Inquiry>,
    /// An alarm may outlive its inquiry.
    alarms: BTreeSet<(Instant, BatchId)>,
    /// The rank at which the next first wave starts.
    turn: usize,
    slow_labs: SlowLabs,
    priorities: Priorities,
    next_id: u64,
    answers: Vec<(BatchId, Answer)>,
    showings: Vec<(u64, Showing)>,
    /// When each lab may be reminded again.
    next_reminders: FxHashMap<LabId, Instant>,
}

impl Coordinator {
    pub fn new(tuning: Tuning, now: Instant) -> Coordinator {
        let mut relay = Relay::root(tuning.clone());
        let seat = relay.add_parent(now);
        let (inquiries, alarms, answers) = Default::default();
        Coordinator {
            relay,
            tuning,
            turn: 0,
            slow_labs: SlowLabs::default(),
            priorities: Priorities::new(now),
            seat,
            inquiries,
            alarms,
            next_id: 0,
            answers,
            showings: Vec::new(),
            next_reminders: FxHashMap::default(),
        }
    }

    /// For events on the links to the top tier.
    pub fn relay(&mut self) -> &mut Relay {
        &mut self.relay
    }

    /// Its answer is ready by the first `poll` at or after `cut_off`.
    pub fn submit(&mut self, mut batch: Batch, cut_off: Instant, now: Instant) -> BatchId {
        Arc::make_mut(&mut batch.terms).priority = self.priorities.assign(&batch, now);
        let terms = batch.terms.clone();
        batch.also_ask(|lab| self.relay.might_decline(lab, &terms));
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
        let (inquiry, ask) = Inquiry::start(id.0, batch, wave, cut_off, now);
        self.relay.hear_parent(self.seat, Down::Ask(ask), now);
        self.inquiries.insert(id, inquiry);
        self.advance(id, now);
        id
    }

    /// Gives up a batch, which will have no answer. If it is costly, its labs stop their work.
    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        if self.inquiries.remove(&id).is_some() {
            self.relay.hear_parent(self.seat, Down::Cancel(id.0), now);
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
                messages.into_iter().for_each(|message| self.hear(message, now));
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

    /// Returns the number that its showing will have, if one comes.
    pub fn send_errand(&mut self, errand: Errand, now: Instant) -> u64 {
        self.next_id += 1;
        self.relay.hear_parent(self.seat, Down::Errand(self.next_id, errand), now);
        self.next_id
    }

    /// Does nothing if the lab has just been reminded. One that gets lost is not sent again.
    pub fn remind(&mut self, reminder: Reminder, now: Instant) {
        let next = self.next_reminders.entry(reminder.lab).or_insert(now);
        if *next <= now {
            *next = now + REMIND_EVERY;
            self.relay.hear_parent(self.seat, Down::Reminder(reminder), now);
        }
    }

    pub fn take_showings(&mut self) -> Vec<(u64, Showing)> {
        std::mem::take(&mut self.showings)
    }

    fn hear(&mut self, message: Up, now: Instant) {
        if let Up::Shown(id, showing) = message {
            return self.showings.push((id, showing));
        }
        let Up::Reply(reply) = message else { return };
        let id = BatchId(reply.id);
        if let Some(inquiry) = self.inquiries.get_mut(&id) {
            inquiry.merge(reply, now);
            self.advance(id, now);
        }
    }

    fn advance(&mut self, id: BatchId, now: Instant) {
        let Entry::Occupied(mut entry) = self.inquiries.entry(id) else { return };
        let inquiry = entry.get_mut();
        if inquiry.is_over(now) {
            self.alarms.remove(&(inquiry.alarm(now), id));
            let answer = entry.remove().into_answer();
            self.slow_labs.note(&answer);
            return self.answers.push((id, answer));
        }
        if let Some(ask) = inquiry.second_wave(id.0, now) {
            self.relay.hear_parent(self.seat, Down::Ask(ask), now);
        }
        self.alarms.insert((inquiry.alarm(now), id));
    }
}
