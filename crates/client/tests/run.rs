//! A run's decisions against a modelled line and mesh, on a clock of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Hit, Problem, QuerySpectrum, SearchAnswer, SearchRequest, Status};
use serde_json::json;
use spectramesh_client::retries::{AttemptError, Nodes};
use spectramesh_client::run::{Run, Step};
use spectramesh_client::{AnsweredBatch, Batch, Error, RunPlan};

const LABS: [&str; 3] = ["a", "b", "c"];
/// The seconds that each lab needs.
const WAYS: [f64; 3] = [0.05, 0.2, 0.44];
const CUT_OFF: f64 = 0.93;

/// Why a lab is missing from the request with this number, at this second.
type Fault = fn(&str, usize, f64) -> Option<&'static str>;

struct World {
    /// Spectra a second. Batches queue there, and the deadline runs meanwhile.
    line: f64,
    /// A larger batch gets 413.
    most_spectra: usize,
    /// Further batches in flight get 429.
    room: usize,
    fault: Fault,
}

const IDLE: World = World { line: 1e6, most_spectra: 200, room: 1000, fault: |_, _, _| None };

#[derive(Default)]
struct Outcome {
    batches: Vec<AnsweredBatch>,
    requests: Vec<SearchRequest>,
    refused: usize,
    seconds: f64,
}

/// A hit's `precursor_mz` is that of its query, so that no result can pass for another.
fn hit(lab: &str, query: &QuerySpectrum) -> Hit {
    let hit = json!({"score": 0.5, "peptide": lab, "charge": 2, "precursor_mz": query.precursor_mz,
        "matched_peaks": 9, "lab": lab, "deposit": 1, "index": 0});
    serde_json::from_value(hit).unwrap()
}

impl World {
    fn answer(
        &self,
        request: &SearchRequest,
        number: usize,
        now: f64,
        queued: f64,
    ) -> SearchAnswer {
        let (mut covered, mut missing) = (BTreeMap::new(), BTreeMap::new());
        for (lab, way) in LABS.into_iter().zip(WAYS) {
            let is_left_out = request.labs.as_ref().is_some_and(|labs| !labs.contains(&lab.into()));
            let reason = (is_left_out.then_some("excluded").or((self.fault)(lab, number, now)))
                .or((queued + way > CUT_OFF).then_some("deadline"));
            match reason {
                Some(reason) => drop(missing.insert(lab, reason)),
                None => drop(covered.insert(lab, 1)),
            }
        }
        let results = Vec::from_iter(request.spectra.iter().map(|query| {
            json!({"id": query.id, "hits": Vec::from_iter(covered.keys().map(|lab| hit(lab, query)))})
        }));
        let status = if missing.is_empty() { "complete" } else { "partial" };
        let coverage = json!({"covered": covered, "missing": missing});
        serde_json::from_value(json!({"status": status, "coverage": coverage, "results": results}))
            .unwrap()
    }

    /// Checks that each spectrum and each decoy comes out once, in order, with its own hits.
    fn run(&self, batches: usize) -> Result<Outcome, Error> {
        let plan = RunPlan::new(SearchRequest::default());
        let mut run = Run::new(&plan, Nodes::new(&["gateway".into()], Duration::from_secs(30)));
        let (mut batches, mut outcome) = ((0..batches).map(batch), Outcome::default());
        let spectra = batches.len() * 100;
        let (mut now, mut line_is_free, mut in_flight) = (Duration::ZERO, 0.0, BTreeMap::new());
        while batches.len() > 0 || !run.is_idle() {
            while run.has_room() && batches.len() > 0 {
                run.add(batches.next().unwrap());
            }
            let wake = loop {
                let (ticket, request) = match run.next_step(now) {
                    Step::Send(ticket, request) => (ticket, request.content()),
                    Step::Wait(wake) => break wake,
                };
                let (second, size) = (now.as_secs_f64(), request.spectra.len());
                line_is_free = second.max(line_is_free) + size as f64 / self.line;
                let queued = line_is_free - second;
                let (reply, took) = if size > self.most_spectra {
                    (Err(AttemptError::Final(Problem::too_large("").into())), 0.02)
                } else if in_flight.len() >= self.room {
                    outcome.refused += 1;
                    (Err(AttemptError::Refused(Problem::too_many_requests(""))), 0.02)
                } else if queued > CUT_OFF {
                    line_is_free = line_is_free.min(second + 1.5);
                    (Err(AttemptError::TimedOut), 1.5)
                } else {
                    let answer = self.answer(&request, outcome.requests.len(), second, queued);
                    (Ok(answer), (queued + WAYS[2]).min(CUT_OFF))
                };
                let took = Duration::from_secs_f64(took);
                in_flight.insert((now + took, ticket), (reply, took));
                outcome.requests.push(request);
            };
            let reply = in_flight.keys().next().map(|(moment, _)| *moment);
            now = wake.into_iter().chain(reply).min().expect("the run waits for something");
            assert!(now.as_secs() < 1000);
            if reply == Some(now) {
                let ((_, ticket), (reply, took)) = in_flight.pop_first().unwrap();
                run.note(ticket, reply, took, now)?;
            }
            outcome.batches.extend(std::iter::from_fn(|| run.next_answer()));
        }
        let places = outcome.batches.iter().flat_map(|it| it.batch.places.clone());
        assert!(places.eq(0..spectra as u32));
        for AnsweredBatch { batch, answer } in &outcome.batches {
            let queries = identify::with_decoys(batch.spectra.clone());
            assert_eq!(queries.len(), answer.results.len());
            for (query, result) in queries.iter().zip(&answer.results) {
                let expected = answer.coverage.covered.keys().map(|lab| hit(lab, query));
                assert_eq!(result.hits, Vec::from_iter(expected));
            }
        }
        println!("{now:?}, {} requests, {} refused", outcome.requests.len(), outcome.refused);
        Ok(Outcome { seconds: now.as_secs_f64(), ..outcome })
    }
}

/// One spectrum in five has no charge, and so no decoy.
fn batch(number: usize) -> Batch {
    let mut batch = Batch::with_decoys(0);
    for place in number as u32 * 100..(number as u32 + 1) * 100 {
        let (precursor_mz, charge) =
            (400.0 + f64::from(place) / 64.0, (place % 5 > 0).then_some(2));
        batch.push(
            place,
            String::new(),
            QuerySpectrum { precursor_mz, charge, ..Default::default() },
        );
    }
    batch
}

impl Outcome {
    fn is_complete(&self) -> bool {
        self.batches.iter().all(|batch| batch.answer.status == Status::Complete)
    }
}

#[test]
fn an_idle_mesh_is_kept_busy_and_asked_nothing_twice() {
    let outcome = IDLE.run(240).unwrap();
    assert!(outcome.is_complete() && outcome.seconds < 10.0 * WAYS[2]);
    assert_eq!(outcome.requests.len(), 240);
}

#[test]
fn a_thin_line_is_kept_busy_and_costs_no_lab() {
    for (line, batches, share_used) in [(4000.0, 200, 0.9), (800.0, 100, 0.7), (150.0, 40, 0.25)] {
        let outcome = World { line, ..IDLE }.run(batches).unwrap();
        assert!(outcome.is_complete(), "{line}");
        assert!(outcome.seconds * share_used < batches as f64 * 180.0 / line, "{line}");
    }
}

#[test]
fn a_batch_that_is_too_large_is_split_until_it_is_one_spectrum() {
    let outcome = World { most_spectra: 30, ..IDLE }.run(40).unwrap();
    assert!(outcome.is_complete());
    assert!(outcome.requests.iter().filter(|request| request.spectra.len() > 30).count() < 10);
    let error = World { most_spectra: 0, ..IDLE }.run(1).err().unwrap();
    assert!(matches!(error, Error::Rejected(problem) if problem.status == 413));
}

#[test]
fn a_run_gives_way_to_refusals() {
    let outcome = World { room: 3, ..IDLE }.run(100).unwrap();
    assert!(outcome.is_complete() && outcome.refused < 30);
}

#[test]
fn a_busy_lab_is_asked_alone_until_it_has_served_every_batch() {
    let fault: Fault = |lab, number, _| (lab == "b" && number % 3 > 0).then_some("overloaded");
    let outcome = World { fault, ..IDLE }.run(30).unwrap();
    assert!(outcome.is_complete());
    let repeated = Vec::from_iter(outcome.requests.iter().filter_map(|it| it.labs.as_ref()));
    assert_eq!(outcome.requests.len(), 30 + repeated.len());
    assert!(repeated.iter().all(|labs| *labs == &["b"]));
}

#[test]
fn a_lab_that_is_down_costs_no_time_and_a_short_stall_no_coverage() {
    let down = World { fault: |lab, _, _| (lab == "b").then_some("stalled"), ..IDLE };
    let outcome = down.run(3).unwrap();
    assert!(!outcome.is_complete() && outcome.requests.len() == 3);
    let fault: Fault = |lab, _, now| (lab == "b" && (0.6..2.0).contains(&now)).then_some("stalled");
    assert!(World { fault, ..IDLE }.run(100).unwrap().is_complete());
}

#[test]
fn a_lab_that_never_serves_holds_a_run_back_only_for_a_while() {
    let faults: [Fault; 2] = [
        |lab, _, _| (lab == "b").then_some("overloaded"),
        |lab, _, _| (lab == "b").then_some("deadline"),
    ];
    for fault in faults {
        let outcome = World { fault, ..IDLE }.run(200).unwrap();
        assert!(outcome.seconds < 30.0);
        assert!(outcome.batches.iter().all(|batch| batch.answer.coverage.covered.len() == 2));
    }
}
