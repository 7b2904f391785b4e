//! The highest rate that passes, found on one mesh in short steps and proved in a full run.

use api::NodeRole;

use super::{Report, RunSettings, Workload, run};
use crate::mesh::Mesh;

/// The search ends when the rates that passed and failed are this close.
const RESOLUTION: f64 = 1.08;
const LOWEST_RATE: f64 = 0.5;
const MAX_STEPS: usize = 24;

/// What the short steps have shown so far.
#[derive(Default)]
struct Bracket {
    passed: Option<f64>,
    failed: Option<f64>,
}

impl Bracket {
    /// The rate to try next, if any. `busy` is the share of the machine that the last step used.
    fn next(&self, busy: f64) -> Option<f64> {
        match (self.passed, self.failed) {
            (Some(passed), None) => Some(passed * (0.9 / busy).clamp(1.25, 4.0)),
            (None, Some(failed)) => Some(failed / 2.0),
            (Some(passed), Some(failed)) if failed / passed > RESOLUTION => {
                Some((passed * failed).sqrt())
            }
            _ => None,
        }
    }
}

/// Starts from the workload's own rate. The report is of a run of the workload's full length,
/// unless an answer was wrong or no rate passed.
pub async fn find_max(
    mesh: &mut Mesh,
    workload: &Workload,
    step_seconds: u64,
) -> anyhow::Result<Report> {
    let (mut bracket, mut steps) = (Bracket::default(), Vec::new());
    let (mut rate, mut seconds) = (workload.batches_per_s, step_seconds.min(workload.seconds));
    let mut proving = false;
    loop {
        let step =
            Workload { batches_per_s: (rate * 10.0).round() / 10.0, seconds, ..workload.clone() };
        let query_stream = 1 + steps.len() as u64;
        let settings = RunSettings { query_stream, start_at: None, give_up_early: true };
        let mut report = Report::new(vec![run(mesh, &step, settings).await?])?;
        eprintln!("{seconds} s at {}", report.batches);
        steps.push((step.batches_per_s, seconds, (report.batches.good_share * 1e4).round() / 1e4));

        let next = if proving {
            (!report.passed).then_some(rate / RESOLUTION)
        } else {
            *(if report.passed { &mut bracket.passed } else { &mut bracket.failed }) = Some(rate);
            bracket.next(report.machine_busy[0]).or_else(|| {
                (proving, seconds) = (true, workload.seconds);
                bracket.passed
            })
        };
        match next {
            Some(next) if report.wrong == 0 && next >= LOWEST_RATE && steps.len() < MAX_STEPS => {
                rate = next;
            }
            _ => {
                report.passed &= proving;
                report.steps = steps;
                return Ok(report);
            }
        }
        if !report.passed {
            start_afresh(mesh).await?;
        }
    }
}

/// One step's overload must not count against the next, so whatever is queued anywhere is dropped.
async fn start_afresh(mesh: &mut Mesh) -> anyhow::Result<()> {
    let searching = mesh.file.nodes.iter().filter(|node| node.role != NodeRole::Directory);
    let names: Vec<String> = searching.map(|node| node.name.clone()).collect();
    mesh.restart_all(&names)?;
    Ok(mesh.await_complete().await?)
}
