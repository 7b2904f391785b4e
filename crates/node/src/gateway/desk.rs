//! Where batches wait for their answers.

use std::collections::HashMap;
use std::time::Instant;

use api::Problem;
use search::{Answer, Batch, BatchId, Command, Coordinator, Relay, Tuning};
use tokio::sync::oneshot;

use crate::switchboard::Machine;

const MAX_BATCHES: usize = 10_000;

pub struct Desk {
    coordinator: Coordinator,
    waiting: HashMap<BatchId, oneshot::Sender<Answer>>,
}

impl Desk {
    pub fn new(tuning: &Tuning) -> Desk {
        Desk {
            coordinator: Coordinator::new(tuning.clone(), Instant::now()),
            waiting: HashMap::new(),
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
        commands
    }

    fn wake_at(&self) -> Option<Instant> {
        self.coordinator.wake_at()
    }
}
