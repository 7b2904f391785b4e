//! The coordinator, and the HTTP handlers that wait for its answers.

use std::collections::HashMap;
use std::time::Instant;

use api::{Problem, Refusal};
use net::Metrics;
use search::{
    AdmissionError, Answer, Batch, BatchId, CatchUpHint, Coordinator, ParentNode, PeaksFetch,
    PeaksReply, Priority, Tuning,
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
            coordinator: Coordinator::new(tuning.clone()),
            batches: HashMap::new(),
            fetches: HashMap::new(),
        }
    }

    pub fn admit(&mut self, researcher: &str, now: Instant) -> Result<Priority, Problem> {
        self.coordinator.admit(researcher, now).map_err(explain)
    }

    /// The delay that many of the mesh's labs share. A few slow ones do not move it.
    pub fn backlog(&self) -> f64 {
        self.coordinator.backlog().delay()
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let in_flight = self.coordinator.spectra_in_flight();
        metrics.gauge("spectra_in_flight", "Query spectra being searched.", in_flight);
        let guesses = self.coordinator.guess_counts();
        let help = "Batches whose far labs did not wait for the first wave.";
        metrics.counter("batches_hurried", help, guesses.hurried);
        let help = "Batches that started from guessed thresholds.";
        metrics.counter("batches_guessed", help, guesses.guessed);
        let help = "Batches in which a guess was too high, so that spectra were searched again.";
        metrics.counter("batches_repaired", help, guesses.repaired);
        let help = "The share of their time that requests wait at labs.";
        metrics.gauge("backlog", help, self.backlog());
        let help = "The share of a light researcher's batches that is admitted.";
        metrics.gauge("admitted_share", help, self.coordinator.admitted_share());
        crate::phase_metrics::measure_phases(self.coordinator.phase_times(), metrics);
    }

    pub fn renew(&mut self, id: BatchId, newer: Batch, now: Instant) -> bool {
        self.coordinator.renew(id, newer, now)
    }

    pub fn submit(
        &mut self,
        batch: Batch,
        cut_off: Instant,
        now: Instant,
    ) -> (BatchId, oneshot::Receiver<Answer>) {
        let id = self.coordinator.submit(batch, cut_off, now);
        let (client, receiver) = oneshot::channel();
        self.batches.insert(id, client);
        (id, receiver)
    }

    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        self.batches.remove(&id);
        self.coordinator.cancel(id, now);
    }

    pub fn hint_catch_up(&mut self, catch_up_hint: CatchUpHint, now: Instant) {
        self.coordinator.hint_catch_up(catch_up_hint, now);
    }

    pub fn hint_ahead(&mut self, catch_up_hint: &CatchUpHint, now: Instant) {
        self.coordinator.hint_ahead(catch_up_hint, now);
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
            "the mesh is busy and you have sent more than your share lately; send fewer batches at \
             once (--parallel)",
        ),
        AdmissionError::Busy => Problem::unavailable("the mesh is at its limit; try again shortly")
            .because(Refusal::MeshBusy),
    }
}

impl Machine for Waiters {
    fn node(&mut self) -> &mut impl ParentNode {
        &mut self.coordinator
    }

    fn deliver(&mut self) {
        for (id, answer) in self.coordinator.take_answers() {
            // The client may have gone.
            self.batches.remove(&id).map(|client| client.send(answer).ok());
        }
        for (id, peaks_reply) in self.coordinator.take_peaks_replies() {
            self.fetches.remove(&id).map(|sender| sender.send(peaks_reply));
        }
    }
}
