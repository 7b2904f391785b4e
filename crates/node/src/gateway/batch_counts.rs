//! What became of this gateway's batches, for `/metrics`. Anybody may read that page, so the
//! counts name no lab and no researcher.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use api::{Problem, Refusal};
use axum::response::{IntoResponse, Response};
use net::http::{Expiry, Fate};
use net::{Histogram, Metrics};
use parking_lot::Mutex;
use search::{Answer, Reason};

/// They are closest around the default deadline of one second.
const WAIT_BOUNDS_S: [f64; 16] =
    [0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0, 2.0, 5.0, 15.0, 60.0];
/// An answer is also partial if its list of members may lack a lab.
const STALE_MEMBERS: &str = "stale_members";
/// These are shown from the start, since Prometheus does not see the rise of a series that is new.
const USUAL_REASONS: [&str; 12] = [
    "stalled",
    "unreachable",
    "deadline",
    "overloaded",
    "behind",
    "damaged",
    "unproven",
    "invalid",
    "declined",
    "excluded",
    "suspended",
    "outdated",
];

pub(super) struct BatchCounts {
    waits: Histogram,
    totals: Mutex<Totals>,
}

#[derive(Clone, Default)]
struct Totals {
    answered: u64,
    complete: u64,
    refusals: BTreeMap<String, u64>,
    partial_answers: BTreeMap<String, u64>,
    missing_labs: BTreeMap<String, u64>,
}

/// What is counted of an answer. It travels with the response, which may yet become a refusal.
#[derive(Clone)]
pub(super) struct AnswerFacts {
    arrival: Instant,
    is_stale: bool,
    missing: BTreeMap<String, u64>,
}

impl AnswerFacts {
    pub fn of(answer: &Answer, is_stale: bool, arrival: Instant) -> AnswerFacts {
        // Thousands of labs may be missing, for a few reasons. Each is put into words once.
        let mut alike: Vec<(Reason, u64)> = Vec::new();
        for reason in answer.missing.values() {
            match alike.iter_mut().find(|(known, _)| known == reason) {
                Some((_, labs)) => *labs += 1,
                None => alike.push((*reason, 1)),
            }
        }
        let mut missing = BTreeMap::new();
        for (reason, labs) in alike {
            *missing.entry(reason.to_string()).or_default() += labs;
        }
        AnswerFacts { arrival, is_stale, missing }
    }
}

impl Default for BatchCounts {
    fn default() -> BatchCounts {
        let zero = |reason: &str| (reason.to_owned(), 0);
        let totals = Totals {
            refusals: Refusal::ALL.map(|refusal| zero(refusal.as_str())).into(),
            partial_answers: USUAL_REASONS.into_iter().chain([STALE_MEMBERS]).map(zero).collect(),
            missing_labs: USUAL_REASONS.map(zero).into(),
            ..Totals::default()
        };
        BatchCounts { waits: Histogram::new(WAIT_BOUNDS_S), totals: Mutex::new(totals) }
    }
}

impl BatchCounts {
    /// The response to a batch, counted as answered or refused. Bad input is neither.
    pub fn count(self: &Arc<Self>, mut outcome: Result<Response, Problem>) -> Response {
        match &mut outcome {
            Ok(response) => self.count_once_written(response),
            Err(problem) if problem.is_transient() => self.count_refusal(problem.refusal),
            Err(_) => {}
        }
        outcome.into_response()
    }

    /// An answer with a deadline may still be replaced by a refusal.
    fn count_once_written(self: &Arc<Self>, response: &mut Response) {
        let (facts, ready) = (response.extensions_mut().remove(), Instant::now());
        let Some(expiry) = response.extensions_mut().get_mut::<Expiry>() else {
            return self.count_answer(facts, ready);
        };
        let counts = self.clone();
        expiry.witnesses.push(Arc::new(move |fate| match fate {
            Fate::Written => counts.count_answer(facts.clone(), ready),
            Fate::Expired => counts.count_refusal(Refusal::Deadline),
        }));
    }

    fn count_refusal(&self, refusal: Refusal) {
        *self.totals.lock().refusals.entry(refusal.as_str().to_owned()).or_default() += 1;
    }

    fn count_answer(&self, facts: Option<AnswerFacts>, ready: Instant) {
        let mut totals = self.totals.lock();
        totals.answered += 1;
        let Some(AnswerFacts { arrival, is_stale, missing }) = facts else { return };
        self.waits.observe((ready - arrival).as_secs_f64());
        totals.complete += u64::from(missing.is_empty() && !is_stale);
        if is_stale {
            *totals.partial_answers.entry(STALE_MEMBERS.to_owned()).or_default() += 1;
        }
        for (reason, labs) in missing {
            *totals.partial_answers.entry(reason.clone()).or_default() += 1;
            *totals.missing_labs.entry(reason).or_default() += labs;
        }
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        net::http::wait_for_witnesses();
        let Totals { answered, complete, refusals, partial_answers, missing_labs } =
            self.totals.lock().clone();
        let by_reason = |counts: BTreeMap<String, u64>| {
            counts.into_iter().map(|(reason, count)| (vec![("reason", reason)], count))
        };
        metrics.counter("batches_answered", "Batches answered.", answered);
        metrics.counter("batches_complete", "Answers that covered every lab.", complete);
        metrics.counter("batches_refused", "Batches refused.", refusals.values().sum());
        metrics.counters("refusals", "Batches refused, by reason.", by_reason(refusals));
        let help = "Partial answers, each counted once under each of its reasons.";
        metrics.counters("partial_answers", help, by_reason(partial_answers));
        let help = "Labs missing from answers, summed over the answers.";
        metrics.counters("missing_labs", help, by_reason(missing_labs));
        let help = "The time from a batch's arrival until its answer is ready to be sent.";
        metrics.add("search_seconds", help, self.waits.clone());
    }
}
