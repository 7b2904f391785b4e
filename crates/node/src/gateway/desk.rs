//! Where batches wait for their answers.

use std::collections::HashMap;
use std::time::Instant;

use api::Problem;
use search::{Answer, Batch, BatchId, Command, Coordinator, Errand, Relay, Showing, Tuning};
use tokio::sync::oneshot;

use crate::switchboard::Machine;

const MAX_BATCHES: usize = 10_000;

pub struct Desk {
    coordinator: Coordinator,
    waiting: HashMap<BatchId, oneshot::Sender<Answer>>,
    errands: HashMap<u64, oneshot::Sender<Showing>>,
}

impl Desk {
    pub fn new(tuning: &Tuning) -> Desk {
        Desk {
            coordinator: Coordinator::new(tuning.clone(), Instant::now()),
            waiting: HashMap::new(),
            errands: HashMap::new(),
        }
    }

    pub fn submit(
        &mut self,
        batch: Batch,
        cut_off: Instant,
        now: Instant,
    ) -> Result<oneshot::Receiver<Answer>, Problem> {
        if self.waiting.len() >= MAX_BATCHES {
            return Err(Problem::unavailable("the mesh is at its limit; try again shortly"));
        }
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(self.coordinator.submit(batch, cut_off, now), sender);
        Ok(receiver)
    }

    /// An errand may get lost, so its sender must stop waiting in time.
    pub fn send_errand(&mut self, errand: Errand, now: Instant) -> oneshot::Receiver<Showing> {
        self.errands.retain(|_, sender| !sender.is_closed());
        let (sender, receiver) = oneshot::channel();
        self.errands.insert(self.coordinator.send_errand(errand, now), sender);
        receiver
    }
}

impl Machine for Desk {
    fn relay(&mut self) -> &mut Relay {
        self.coordinator.relay()
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        let commands = self.coordinator.poll(now);
        for (id, answer) in self.coordinator.take_answers() {
            // The client may have gone.
            self.waiting.remove(&id).map(|sender| sender.send(answer));
        }
        for (id, showing) in self.coordinator.take_showings() {
            self.errands.remove(&id).map(|sender| sender.send(showing));
        }
        commands
    }

    fn wake_at(&self) -> Option<Instant> {
        self.coordinator.wake_at()
    }
}
