//! Where batches wait for their answers.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use api::Problem;
use net::Metrics;
use search::{
    Admission, AdmissionError, Answer, Batch, BatchId, CatchUpHint, Command, Coordinator,
    PeaksFetch, PeaksReply, Permit, Relay, Tuning,
};
use tokio::sync::oneshot;

use crate::driver::Machine;

/// A batch with less time than this may be cut off before it shows how slow the mesh is.
const MIN_SAMPLED_BUDGET: Duration = Duration::from_millis(800);

struct Waiting {
    permit: Permit,
    /// Whether its latency says how busy the mesh is.
    is_sampled: bool,
    client: oneshot::Sender<Answer>,
}

pub struct Desk {
    admission: Admission,
    busy: Option<Duration>,
    coordinator: Coordinator,
    waiting: HashMap<BatchId, Waiting>,
    fetches: HashMap<u64, oneshot::Sender<PeaksReply>>,
}

impl Desk {
    pub fn new(tuning: &Tuning) -> Desk {
        Desk {
            admission: Admission::new(Instant::now()),
            busy: (tuning.busy_ms > 0).then_some(Duration::from_millis(tuning.busy_ms)),
            coordinator: Coordinator::new(tuning.clone(), Instant::now()),
            waiting: HashMap::new(),
            fetches: HashMap::new(),
        }
    }

    /// Refuses, before the batch is read, what `submit` would refuse.
    pub fn check(&mut self, researcher: &str, now: Instant) -> Result<(), Problem> {
        self.admission.check(researcher, now).map_err(explain)
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let (admission, latency) = (&self.admission, self.admission.latest_latency());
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
        let permit = self
            .admission
            .admit(&batch.params.researcher, batch.packed.len(), now)
            .map_err(explain)?;
        let is_sampled =
            cut_off >= now + MIN_SAMPLED_BUDGET && !search::is_costly(&batch.params.options);
        let (client, receiver) = oneshot::channel();
        let id = self.coordinator.submit(batch, cut_off, now);
        self.waiting.insert(id, Waiting { permit, is_sampled, client });
        Ok((id, receiver))
    }

    pub fn cancel(&mut self, id: BatchId, now: Instant) {
        if let Some(waiting) = self.waiting.remove(&id) {
            self.coordinator.cancel(id, now);
            self.admission.finish(waiting.permit, None, now);
        }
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
            "the mesh is busy and you have more than your share in flight; send fewer batches at once",
        ),
        AdmissionError::Busy => Problem::unavailable("the mesh is at its limit; try again shortly"),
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
            let latency = answer.latency.filter(|_| waiting.is_sampled).zip(busy_from);
            self.admission.finish(waiting.permit, latency, now);
            // The client may have gone.
            let _ = waiting.client.send(answer);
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
