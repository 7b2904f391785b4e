//! The root of the tree: a relay, whose only parent is the batches in flight at this gateway.

use std::collections::BTreeSet;
use std::time::Instant;

use rustc_hash::FxHashMap;

use crate::inquiry::Inquiry;
use crate::relay::earlier;
use crate::{Answer, Batch, Command, Down, Errand, ParentId, Relay, Showing, Tuning, Up};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(u64);

pub struct Coordinator {
    relay: Relay,
    /// The relay's name for this coordinator.
    seat: ParentId,
    inquiries: FxHashMap<BatchId, Inquiry>,
    alarms: BTreeSet<(Instant, BatchId)>,
    next_id: u64,
    answers: Vec<(BatchId, Answer)>,
    showings: Vec<(u64, Showing)>,
}

impl Coordinator {
    pub fn new(tuning: Tuning, now: Instant) -> Coordinator {
        let mut relay = Relay::root(tuning);
        let seat = relay.add_parent(now);
        let (inquiries, alarms, answers) = Default::default();
        Coordinator { relay, seat, inquiries, alarms, next_id: 0, answers, showings: Vec::new() }
    }

    /// For events on the links to the top tier.
    pub fn relay(&mut self) -> &mut Relay {
        &mut self.relay
    }

    /// Its answer is ready by the first `poll` at or after `cut_off`.
    pub fn submit(&mut self, batch: Batch, cut_off: Instant, now: Instant) -> BatchId {
        self.next_id += 1;
        let id = BatchId(self.next_id);
        let inquiry = Inquiry::new(batch, cut_off);
        self.relay.hear_parent(self.seat, Down::Ask(inquiry.ask(id.0, now)), now);
        self.inquiries.insert(id, inquiry);
        self.alarms.insert((cut_off, id));
        self.advance(id, now);
        id
    }

    /// Does what is due, and returns what must be sent. Call it after events, and at `wake_at`.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        let mut commands = Vec::new();
        for command in self.relay.poll(now) {
            match command {
                Command::SendUp(_, messages) => {
                    messages.into_iter().for_each(|message| self.hear(message, now));
                }
                other => commands.push(other),
            }
        }
        while let Some(&(due, id)) = self.alarms.first()
            && due <= now
        {
            self.alarms.pop_first();
            self.advance(id, now);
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
            inquiry.merge(reply);
            self.advance(id, now);
        }
    }

    fn advance(&mut self, id: BatchId, now: Instant) {
        if self.inquiries.get(&id).is_some_and(|inquiry| inquiry.is_over(now))
            && let Some(inquiry) = self.inquiries.remove(&id)
        {
            self.alarms.remove(&(inquiry.cut_off, id));
            self.answers.push((id, inquiry.into_answer()));
        }
    }
}
