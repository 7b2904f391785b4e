//! The coordinator, and the HTTP handlers that wait for its answers.

use std::collections::HashMap;
use std::time::Instant;

use api::Problem;
use net::Metrics;
use search::{
    AdmissionError, Answer, Batch, BatchId, CatchUpHint, Command, Coordinator, PeaksFetch,
    PeaksReply, Relay, Tuning,
};
use tokio::sync::oneshot;

use crate::driver::Machine;

pub struct Waiters {
    coordinator: Coordinator,
    batches: HashMap<BatchId, oneshot::Sender<Answer>>,
    fetches: HashMap<u64, oneshot::Sender<PeaksReply>>,
}

impl Waiters {
    pub fn new(tuning: &Tuning) -> Waiters {
        Waiters {
            coordinator: Coordinator::new(tuning.clone(), Instant::now()),
            batches: HashMap::new(),
            fetches: HashMap::new(),
        }
    }

    /// Refuses, before the batch is read, what `submit` would refuse.
    pub fn check(&mut self, researcher: &str, now: Instant) -> Result<(), Problem> {
        self.coordinator.admission().check(researcher, now).map_err(explain)
    }

    pub fn measure(&mut self, metrics: &mut Metrics) {
        let admission = self.coordinator.admission();
        let latency = admission.latest_latency();
        let in_flight = admission.spectra_in_flight();
        metrics.gauge("spectra_in_flight", "Query spectra being searched.", in_flight);
        let limit = admission.limit().unwrap_or(0);
        metrics.gauge(
            "spectra_limit",
            "The limit on spectra in flight; 0 if there is none.",
            limit,
        );
        let help = "How long half of the labs have lately taken over a batch.";
        metrics.gauge("batch_seconds", help, latency.taken.as_secs_f64());
        let help = "The share of labs that have lately shed a batch, missed it or read it late.";
        metrics.gauge("overloaded_share", help, latency.overloaded_share);
    }

    pub fn submit(
        &mut self,
        batch: Batch,
        cut_off: Instant,
        now: Instant,
    ) -> Result<(BatchId, oneshot::Receiver<Answer>), Problem> {
        let id = self.coordinator.admit(batch, cut_off, now).map_err(explain)?;
        let (client, receiver) = oneshot::channel();
        self.batches.insert(id, client);
        Ok((id, receiver))
    }

    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        self.batches.remove(&id);
        self.coordinator.cancel(id, now);
    }

    pub fn hint_catch_up(&mut self, catch_up_hint: CatchUpHint, now: Instant) {
        self.coordinator.hint_catch_up(catch_up_hint, now);
    }

    /// A fetch of peaks may get lost, so its sender must stop waiting in time.
    pub fn fetch_peaks(
        &mut self,
        fetch: PeaksFetch,
        now: Instant,
    ) -> oneshot::Receiver<PeaksReply> {
        self.fetches.retain(|_, sender| !sender.is_closed());
        let (sender, receiver) = oneshot::channel();
        self.fetches.insert(self.coordinator.fetch_peaks(fetch, now), sender);
        receiver
    }
}

fn explain(refusal: AdmissionError) -> Problem {
    match refusal {
        AdmissionError::Greedy => Problem::too_many_requests(
            "the mesh is busy and you have more than your share in flight; send fewer batches at \
             once (--parallel)",
        ),
        AdmissionError::Busy => Problem::unavailable("the mesh is at its limit; try again shortly"),
    }
}

impl Machine for Waiters {
    fn relay(&mut self) -> &mut Relay {
        self.coordinator.relay()
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        let commands = self.coordinator.poll(now);
        for (id, answer) in self.coordinator.take_answers() {
            // The client may have gone.
            self.batches.remove(&id).map(|client| client.send(answer));
        }
        for (id, peaks_reply) in self.coordinator.take_peaks_replies() {
            self.fetches.remove(&id).map(|sender| sender.send(peaks_reply));
        }
        commands
    }

    fn wake_at(&self) -> Option<Instant> {
        self.coordinator.wake_at()
    }
}
