//! `bench scale`: one machine's whole part in a benchmark on many, done by the clock.
//!
//! Each machine fills its labs, starts its nodes, runs the steps, and writes its share after each.
//! Nothing directs the machines: they work out the same plan and the same schedule from the same
//! flags, and read the few figures that cannot be known beforehand from a `Rendezvous`. A machine that
//! is late or dead therefore holds nobody up. [`ScaleReport`] joins the shares afterwards, anywhere.

mod files;
mod rendezvous;
mod report;
mod start;
mod steps;
mod vitals;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use files::ResultsFolder;
use rendezvous::{Counts, Rendezvous};
pub use report::ScaleReport;
use steps::{Fault, PassBy, Step};
use vitals::VitalsRecorder;

use super::bodies::Requests;
use super::restarts::kill_and_restart;
use super::run::{AsStep, STEP_DEPOSIT_WAIT, run_unchecked};
use super::sample_ranges::SampleRanges;
use super::{RunSettings, Share, Workload};
use crate::load::Clock;
use crate::mesh::{Cores, LocalMesh, Mesh, MeshOptions, Plan};

/// From the end of a step to the next one's warm-up: time for the last deposits, and to write a share.
const GAP: Duration = STEP_DEPOSIT_WAIT.saturating_add(Duration::from_secs(2));
/// A step whose size follows from earlier ones waits this much longer, for their counts to spread.
const TIME_TO_CHOOSE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct ScaleOptions {
    /// Where this machine writes its results, for `bench report`.
    #[arg(long, value_name = "DIR")]
    pub results: PathBuf,
    /// The steps, each as BATCHES_PER_S:MEAN_BATCH:SECONDS. A mean of `best` is the largest that has
    /// passed so far. With `:kill` at the end, nodes and labs are killed halfway. With `:cut`, a
    /// region is cut off for the middle third: on a real network you must do that, from outside.
    #[arg(long, value_delimiter = ',', value_name = "STEP")]
    #[arg(default_value = "400:100:30,400:150:30,400:200:30,800:best:30,400:best:180:kill")]
    pub steps: Vec<Step>,
    /// How many labs `:kill` kills, and starts again 2 s later. [default: one in 100]
    #[arg(long, value_name = "LABS")]
    pub kill_labs: Option<usize>,
    /// The region that `:cut` cuts off. Its labs are not healthy for that time and 5 s more.
    #[arg(long, default_value_t = 0, value_name = "REGION")]
    pub cut_off: u32,
    /// What a step must reach to have passed, for the choice of `best`.
    #[arg(long, value_enum, default_value_t = PassBy::Good)]
    pub pass_by: PassBy,
    /// The Unix time at which the first step starts at the latest. All machines need the same.
    #[arg(long, value_name = "SECONDS")]
    pub start_by: u64,
    /// The steps start sooner once this share of the labs is ready.
    #[arg(long, default_value_t = 0.99, value_name = "SHARE")]
    pub ready_share: f64,
    /// How long the remaining labs are then waited for.
    #[arg(long, default_value_t = 15, value_name = "SECONDS")]
    pub stragglers_s: u64,
    /// The spectra to check are drawn from so many narrow ranges of precursors, which makes the check
    /// far cheaper. With 0, they are drawn from anywhere.
    #[arg(long, default_value_t = 32, value_name = "RANGES")]
    pub check_ranges: usize,
}

impl ScaleOptions {
    /// Whether any step cuts a region off.
    pub fn cuts(&self) -> bool {
        self.steps.iter().any(|step| step.fault == Some(Fault::Cut))
    }

    fn workload(&self, step: &Step, common: &Workload, mean_batch: f64, labs: usize) -> Workload {
        let longest = self.steps.iter().map(|step| step.seconds).max().unwrap_or(step.seconds);
        let kills = step.fault == Some(Fault::Kill);
        Workload {
            batches_per_s: step.batches_per_s,
            mean_batch,
            seconds: step.seconds,
            check: (common.check as u64 * step.seconds).div_ceil(longest) as usize,
            kill_at: kills.then_some(step.seconds / 2),
            killed_labs: if kills { self.kill_labs.unwrap_or(labs.div_ceil(100)) } else { 0 },
            cut_region: (step.fault == Some(Fault::Cut)).then_some(self.cut_off),
            ..common.clone()
        }
    }
}

/// `workload` gives what the steps have in common. Its `check` is for the longest of them. This
/// process moves to `load_cores` once the nodes run.
pub async fn run(
    dir: &Path,
    options: &MeshOptions,
    (scale, workload): (&ScaleOptions, &Workload),
    binary: &Path,
    load_cores: Option<Cores>,
) -> anyhow::Result<()> {
    let results = ResultsFolder::create(&scale.results, options.machine)?;
    let disks = [Some(dir.to_owned()), options.second_dir.clone()].into_iter().flatten();
    let vitals = VitalsRecorder::start(results.clone(), options.machine, disks.collect());
    let plan = Plan::new(options)?;
    ensure!(scale.cut_off < plan.regions, "--cut-off must be a region of --wan, from 0");
    let ranges = sample_ranges(&plan, scale, workload);
    let mut mesh = Mesh::launch(dir, options, binary).await?;
    load_cores.inspect(|cores| cores.hold(std::process::id()));
    let rendezvous = Rendezvous::open(&mesh).await?;
    vitals.watch_labs(&mesh);
    eprintln!("{} nodes have started.", mesh.file.nodes.len());

    let mut start_at = start::agree(&mesh, scale, &rendezvous, &vitals).await;
    for (number, step) in scale.steps.iter().enumerate() {
        let mean_batch = match step.mean_batch {
            Some(mean_batch) => mean_batch,
            None => {
                start_at += TIME_TO_CHOOSE;
                let counts =
                    rendezvous.counts_of_steps(number, start_at - TIME_TO_CHOOSE / 2).await;
                steps::best_mean(&scale.steps, &counts, scale.pass_by)
            }
        };
        let workload = scale.workload(step, workload, mean_batch, plan.labs.len());
        let end = start_at + workload.measured().end;
        let mut killed = Vec::new();
        if SystemTime::now() < end {
            let query_stream = scale.start_by * 1000 + number as u64;
            let settings =
                RunSettings { query_stream, start_at: Some(start_at), give_up_early: false };
            let seed = options.seed.wrapping_add(number as u64);
            let as_step = AsStep { seed, ranges: ranges.clone() };
            let (as_it_was, clock) = (LocalMesh::clone(&mesh), Clock::starting_at(start_at));
            let victims = workload.labs_to_kill(seed, plan.labs.len());
            announce_cut(&workload, start_at);
            let (share, restarts) = tokio::join!(
                run_unchecked(&as_it_was, &workload, settings, Some(as_step)),
                kill_and_restart(&mut mesh, &victims, &workload, clock)
            );
            let share = Share { restarts: restarts?, ..share? };
            let counts = Counts::of(&share);
            rendezvous.post_counts(number, counts);
            // Other machines need this one's labs more than its share.
            if let Err(error) = results.write_share(number, &share) {
                eprintln!("{error:#}");
            }
            eprintln!(
                "Step {} is done, at a mean of {mean_batch}. From here: {counts}",
                number + 1
            );
            killed = share.killed;
        }
        vitals.note_ended(&mut mesh, &killed);
        if !killed.is_empty() && number + 1 < scale.steps.len() {
            mesh.restart_all(&killed)?;
        }
        start_at = end + GAP;
    }
    vitals.finish(&mesh);
    // Other machines' last batches and deposits may still need this one's nodes.
    sleep_until(start_at).await;
    eprintln!("All steps are done.");
    Ok(())
}

/// For whoever cuts a real network.
fn announce_cut(workload: &Workload, start_at: SystemTime) {
    let Some((region, during)) = workload.cut() else { return };
    let start = start_at.duration_since(UNIX_EPOCH).unwrap_or_default();
    let [from, until] = [during.start, during.end].map(|time| (start + time).as_secs());
    eprintln!("Region {region} is to be cut off from {from} until {until}.");
}

/// Wide enough that each step is sent about twice as many spectra in them as it is to check.
fn sample_ranges(
    plan: &Plan,
    scale: &ScaleOptions,
    common: &Workload,
) -> Option<Arc<SampleRanges>> {
    let needed = scale.steps.iter().map(|step| {
        let mean_batch = step.mean_batch.unwrap_or_else(|| steps::least_mean(&scale.steps));
        let check = scale.workload(step, common, mean_batch, plan.labs.len()).check;
        2.0 * check as f64 / (step.batches_per_s * mean_batch * step.seconds as f64)
    });
    let (share, queries) = (needed.fold(0.0, f64::max), Requests::new(plan, common, 0).queries);
    let draw = || SampleRanges::draw(&queries, plan.options.seed, scale.check_ranges, share);
    // The queries of a slice share their candidates already.
    (scale.check_ranges > 0 && share < 0.25 && plan.options.mass_slice.is_none())
        .then(draw)
        .map(Arc::new)
}

async fn sleep_until(time: SystemTime) {
    tokio::time::sleep(time.duration_since(SystemTime::now()).unwrap_or_default()).await;
}

fn unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
