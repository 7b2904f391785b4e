//! The command's own rules for coverage, corrections and retries. They keep nothing between two orders.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Coverage, FilterMark, SearchRequest, Status};
use client::changes::{grown_labs, is_outdated, was_restored};
use client::retries::{Nodes, Tries};
use client::{FilterNews, FilterWatch, Misfits, RunSummary, SavedSummary};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Failure;
use crate::searching::{End, WAIT_FOR_GATEWAY};

type Marks = BTreeMap<String, FilterMark>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// What holds for a run, once it has one more batch of so many spectra.
    Sum { run: Option<Box<SavedSummary>>, status: Status, coverage: Coverage, spectra: usize },
    /// Whether anything that a batch searched `then` may have been taken away, and whether labs have more `now`.
    Changes { then: Coverage, now: Coverage },
    /// The `as_of` with which to ask for marks again.
    GrownMarks { then: Marks, latest: Marks },
    /// Whether the filter now keeps other deposits than for a batch that `covered` these.
    Corrections { then: Marks, news: FilterNews, covered: BTreeMap<String, u32> },
    /// The warnings about the spectra of a file that can have no sighting at this fragment tolerance.
    Misfits { file: String, counts: Misfits, fragment_da: Option<f64>, fragment_ppm: Option<f64> },
    /// The next attempt of a request, or null if it is given up. `failed` is how the last one ended, with its reply's body.
    Attempt { tries: Option<Tries>, deadline_ms: Option<u64>, failed: Option<(End, String)> },
}

impl Question {
    pub fn answer(self, now: Duration) -> Result<Value, Failure> {
        Ok(match self {
            Question::Sum { run, status, coverage, spectra } => {
                let mut run = run.map(|it| RunSummary::from(*it)).unwrap_or_default();
                run.add_without_results(status, &coverage, spectra);
                json!(SavedSummary::from(run))
            }
            Question::Changes { then, now } => json!({
                "is_outdated": was_restored(&then, &now) || is_outdated(&then, &now),
                "has_grown": grown_labs(&then, &now).next().is_some(),
            }),
            Question::GrownMarks { then, latest } => json!(FilterWatch::since(then).grown(&latest)),
            Question::Corrections { then, news, mut covered } => {
                covered.retain(|_, deposits| *deposits > 0);
                let mut watch = FilterWatch::since(then);
                watch.resume(covered.clone());
                let is_corrected = watch.note(news).iter().any(|lab| covered.contains_key(lab));
                json!({"is_corrected": is_corrected, "is_in_doubt": watch.labs_in_doubt().next().is_some()})
            }
            Question::Misfits { file, counts, fragment_da, fragment_ppm } => {
                let options = SearchRequest { fragment_da, fragment_ppm, ..Default::default() };
                json!(counts.warnings(&file, &options.for_sightings()))
            }
            Question::Attempt { tries, deadline_ms, failed } => {
                let nodes = Nodes::new(&[String::new()], WAIT_FOR_GATEWAY);
                let (mut tries, mut pause) = (tries.unwrap_or_default(), Duration::ZERO);
                if let Some((end, body)) = failed {
                    let failure =
                        end.reply(body.into(), Duration::ZERO)?.and_then(|it| it.read::<()>(""));
                    match failure.err().map(|it| nodes.note_failure(&mut tries, it, now)) {
                        Some(Ok((wait, _))) => pause = wait,
                        _ => return Ok(Value::Null),
                    }
                }
                let (attempt, deadline) =
                    (nodes.attempt(&tries), deadline_ms.map(Duration::from_millis));
                json!({
                    "tries": tries,
                    "pause_ms": pause.as_millis(),
                    "shortened_ms": deadline.and_then(|it| attempt.shortened_ms(it)),
                    "timeout_ms": deadline.map(|it| attempt.timeout(it).as_millis()),
                })
            }
        })
    }
}
