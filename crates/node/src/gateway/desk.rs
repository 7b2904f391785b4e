//! Where batches wait for their answers.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use api::Problem;
use net::Metrics;
use search::{
    Admission, Answer, Batch, BatchId, Command, Coordinator, Errand, Refusal, Relay, Reminder,
    Showing, Ticket, Tuning,
};
use tokio::sync::oneshot;

use crate::switchboard::Machine;

/// A batch with less time than this may be cut off before it shows how slow the mesh is.
const TELLING_BUDGET: Duration = Duration::from_millis(800);

struct Waiting {
    ticket: Ticket,
    /// Whether its pace says how busy the mesh is.
    is_telling: bool,
    client: oneshot::Sender<Answer>,
}

pub struct Desk {
    admission: Admission,
    busy: Option<Duration>,
    coordinator: Coordinator,
    waiting: HashMap<BatchId, Waiting>,
    errands: HashMap<u64, oneshot::Sender<Showing>>,
}

impl Desk {
    pub fn new(tuning: &Tuning) -> Desk {
        Desk {
            admission: Admission::new(Instant::now()),
            busy: (tuning.busy_ms > 0).then_some(Duration::from_millis(tuning.busy_ms)),
            coordinator: Coordinator::new(tuning.clone(), Instant::now()),
            waiting: HashMap::new(),
            errands: HashMap::new(),
        }
    }

    /// Refuses, before the batch is read, what `submit` would refuse.
    pub fn check(&mut self, researcher: &str, now: Instant) -> Result<(), Problem> {
        self.admission.check(researcher, now).map_err(explain)
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let (admission, pace) = (&self.admission, self.admission.latest_pace());
        let in_flight = admission.spectra_in_flight();
        metrics.gauge("spectra_in_flight", "Query spectra being searched.", in_flight);
        let limit = admission.limit().unwrap_or(0);
        metrics.gauge(
            "spectra_limit",
            "The limit on spectra in flight; 0 if there is none.",
            limit,
        );
        let help = "How long half of the labs have lately taken over a batch.";
        metrics.gauge("batch_seconds", help, pace.taken.as_secs_f64());
        let help = "The share of labs that have lately shed a batch, missed it or read it late.";
        metrics.gauge("overloaded_share", help, pace.overloaded_share);
    }

    pub fn submit(
        &mut self,
        batch: Batch,
        cut_off: Instant,
        now: Instant,
    ) -> Result<(BatchId, oneshot::Receiver<Answer>), Problem> {
        let ticket = self
            .admission
            .admit(&batch.terms.researcher, batch.pack.len(), now)
            .map_err(explain)?;
        let is_telling =
            cut_off >= now + TELLING_BUDGET && !search::is_costly(&batch.terms.options);
        let (client, receiver) = oneshot::channel();
        let id = self.coordinator.submit(batch, cut_off, now);
        self.waiting.insert(id, Waiting { ticket, is_telling, client });
        Ok((id, receiver))
    }

    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        if let Some(waiting) = self.waiting.remove(&id) {
            self.coordinator.cancel(id, now);
            self.admission.finish(waiting.ticket, None, now);
        }
    }

    pub fn remind(&mut self, reminder: Reminder, now: Instant) {
        self.coordinator.remind(reminder, now);
    }

    /// An errand may get lost, so its sender must stop waiting in time.
    pub fn send_errand(&mut self, errand: Errand, now: Instant) -> oneshot::Receiver<Showing> {
        self.errands.retain(|_, sender| !sender.is_closed());
        let (sender, receiver) = oneshot::channel();
        self.errands.insert(self.coordinator.send_errand(errand, now), sender);
        receiver
    }
}

fn explain(refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Greedy => Problem::too_many_requests(
            "the mesh is busy and you have more than your share in flight; send fewer batches at once",
        ),
        Refusal::Busy => Problem::unavailable("the mesh is at its limit; try again shortly"),
    }
}

impl Machine for Desk {
    fn relay(&mut self) -> &mut Relay {
        self.coordinator.relay()
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        let commands = self.coordinator.poll(now);
        for (id, answer) in self.coordinator.take_answers() {
            let Some(waiting) = self.waiting.remove(&id) else { continue };
            let busy_from =
                self.busy.map(|busy| busy + self.coordinator.relay().longest_round_trip());
            let pace = answer.pace.filter(|_| waiting.is_telling).zip(busy_from);
            self.admission.finish(waiting.ticket, pace, now);
            // The client may have gone.
            let _ = waiting.client.send(answer);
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
