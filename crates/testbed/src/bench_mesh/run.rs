//! One machine's share of one run: its gateways' load, its labs' deposits and stalls, and the check
//! of the answers that it got.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use api::MeshLab;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Workload;
use super::bodies::{Requests, Supply};
use super::curators::LabDeposits;
use super::deposits::{Deposits, Planned};
use super::faults::{self, cut_region, kill_at, stall_labs};
use super::researchers::Researchers;
use super::restarts::Restart;
use super::sample::{self, Sample, Sampled};
use super::sample_ranges::SampleRanges;
use super::slow_labs::{SlowUsage, slow_labs};
use super::starving;
use super::tally::BatchTally;
use super::usage::{
    CounterReading, Counters, CpuReading, DutyUsage, Gauge, MachineUsage, available_memory,
    read_gauges,
};
use super::workload::Batch;
use crate::checker::{Freshness, Violation};
use crate::http::Http;
use crate::load::Clock;
use crate::mesh::{Cores, Duty, LocalMesh, MeshOptions, Pinned, Stopper};

/// Time to read every node's counters just before an agreed start.
const LEAD_TIME: Duration = Duration::from_secs(1);
/// How long a run waits for a node before it starts, and for the last deposits after it ends.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long a step waits for a node, since it must keep to the clock.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a step waits for its last deposits. A receipt takes three round trips to the directory.
pub(super) const STEP_DEPOSIT_WAIT: Duration = Duration::from_secs(5);
/// For request bodies. Machines that run steps are full of labs, and a load that has cores of its
/// own takes nothing from the nodes by making them as it goes.
const LITTLE_MEMORY: usize = 200 << 20;

/// Makes a run one of several that follow one another by the clock. It starts late if it must, and
/// goes on without the labs that are not ready.
#[derive(Clone, Debug)]
pub(super) struct AsStep {
    /// For its schedule. Each step stalls other labs.
    pub seed: u64,
    pub ranges: Option<Arc<SampleRanges>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RunSettings {
    /// Runs on one mesh need different streams, or their queries would repeat.
    pub query_stream: u64,
    /// When all machines of a mesh start. By default, as soon as the load is ready.
    pub start_at: Option<SystemTime>,
    /// Stop as soon as 99% good is out of reach.
    pub give_up_early: bool,
}

/// All that one machine saw. A [`super::Report`] joins those of all machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub options: MeshOptions,
    pub workload: Workload,
    pub query_stream: u64,
    /// Those that the nodes may run on.
    pub(super) cores: usize,
    /// For how long the load ran, warm-up included.
    pub(super) seconds: f64,
    /// In the measured time, on all machines together.
    pub(super) scheduled_batches: u64,
    pub(super) batches: BatchTally,
    pub(super) greedy: BatchTally,
    pub(super) deposits: Deposits,
    pub(super) freshness: Freshness,
    /// What is still to be checked against the oracle.
    pub(super) sample: Vec<Sampled>,
    pub(super) checked: u64,
    pub(super) candidates: u64,
    pub(super) violations: Vec<Violation>,
    pub(super) killed: Vec<String>,
    #[serde(default)]
    pub(super) restarts: Vec<Restart>,
    pub(super) usage: BTreeMap<String, DutyUsage>,
    pub(super) slow_usage: SlowUsage,
    pub(super) machine: MachineUsage,
    pub(super) counters: Counters,
    /// As the load ended.
    pub(super) gauges: BTreeMap<String, Gauge>,
}

pub async fn run(
    mesh: &LocalMesh,
    workload: &Workload,
    settings: RunSettings,
) -> anyhow::Result<Share> {
    let mut share = run_unchecked(mesh, workload, settings, None).await?;
    // The nodes are idle now, so the check may use their cores.
    let ours = Cores::ours();
    let all = ours.and(&mesh.cores());
    let _everywhere = Pinned::to(std::process::id(), &all, &ours);
    // The common pool has a thread only for each of the load's cores.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(all.count()).build()?;
    let requests = Requests::new(&mesh.plan, workload, settings.query_stream);
    let (plan, runs) = (mesh.plan.clone(), [(requests, std::mem::take(&mut share.sample))]);
    let check = move || pool.install(|| sample::check(&plan, &runs));
    let exactness = tokio::task::spawn_blocking(check).await?.remove(0);
    (share.checked, share.candidates) = (exactness.checked, exactness.candidates);
    share.violations.extend(exactness.violations);
    Ok(share)
}

/// Leaves the sample in the share.
pub(super) async fn run_unchecked(
    mesh: &LocalMesh,
    workload: &Workload,
    settings: RunSettings,
    step: Option<AsStep>,
) -> anyhow::Result<Share> {
    ensure!((1.0..=200.0).contains(&workload.mean_batch), "--mean-batch must be from 1 to 200");
    let rates = [workload.batches_per_s, workload.greedy_batches_per_s];
    ensure!(rates.iter().all(|rate| (0.0..=1e5).contains(rate)), "rates must be from 0 to 100,000");
    let (plan, options) = (&mesh.plan, &mesh.plan.options);
    ensure!(
        !workload.hot_bins || options.mass_slice.is_none(),
        "--hot-bins does not go with --mass-slice"
    );
    ensure!(
        workload.kill_region.is_none_or(|region| {
            let regions = plan.regions.min(options.labs).min(options.researchers);
            region < regions && regions > 1 && plan.machines() == 1
        }),
        "--kill-region needs one machine, and must be one of several regions of --wan with labs and researchers, from 0"
    );
    workload.slowdown.validate(plan, workload.warm_up)?;
    starving::validate(mesh, workload)?;
    let seed = step.as_ref().map_or(options.seed, |step| step.seed);
    let schedule = workload.schedule(seed, plan.labs.len(), options.researchers);
    let is_ours: Vec<bool> =
        (0..options.researchers).map(|number| plan.machine_of(number) == options.machine).collect();
    let mut batches = schedule.batches.clone();
    batches.retain(|batch| is_ours[batch.researcher as usize]);
    let sample_size = (workload.check * batches.len()).div_ceil(schedule.batches.len().max(1));
    let one_percent = (workload.batches_per_s * workload.seconds as f64 / 100.0) as u64;
    let give_up_after = if settings.give_up_early { one_percent } else { u64::MAX };

    let (is_step, ranges) = (step.is_some(), step.and_then(|step| step.ranges));
    let (timeout, deposit_wait) =
        if is_step { (STEP_TIMEOUT, STEP_DEPOSIT_WAIT) } else { (TIMEOUT, TIMEOUT) };
    let requests = Requests::new(plan, workload, settings.query_stream);
    let (cores, ours) = (mesh.cores(), Cores::ours());
    let is_apart = ours.is_apart_from(&cores);
    let memory = if is_step || is_apart { LITTLE_MEMORY } else { usize::MAX };
    let memory = memory.min(available_memory() / 8);
    let threads = if is_apart { ours.count() } else { ours.count().div_ceil(2) };
    let supply = Supply::start(requests.clone(), batches, memory, threads);
    let sample = Sample::new(sample_size, requests, ranges);
    let researchers = Researchers::new(mesh, workload, &schedule, sample);
    let http = Http::default();
    let curators = local_curators(mesh, &http, timeout).await.into_iter();
    let curators: Vec<LabDeposits> = match is_step {
        true => curators.flatten().filter(LabDeposits::is_filled).collect(),
        false => curators.collect::<Result<_, _>>()?,
    };
    let is_on_time = await_start(&supply, settings.start_at).await;
    ensure!(is_on_time || is_step, "--start-at is too soon");
    let counters_before = CounterReading::take(mesh, timeout).await;
    let clock = settings.start_at.map_or_else(Clock::start, Clock::starting_at);

    let (end_run, give_up_at) = watch::channel(None);
    let depositing = curators.iter().map(|curator| {
        curator.run(&http, &schedule.deposits[curator.lab], clock, give_up_at.clone())
    });
    let (mut slow_usage, mut slowed, mut cut) = (SlowUsage::default(), Ok(()), Ok(()));
    let searching = async {
        let (stopper, stalls) = (&Stopper::default(), &schedule.stalls[..]);
        let (mut cpu_before, mut killed) = (CpuReading::take(mesh, &cores), Vec::new());
        let beside_the_load = async {
            let slowing = async {
                slowed = slow_labs(mesh, workload, (stopper, stalls), clock, &mut slow_usage).await;
            };
            let cutting = async { cut = cut_region(mesh, workload, clock).await };
            let starving = starving::starve(mesh, workload, stopper, clock);
            tokio::join!(
                stall_labs(mesh, stopper, stalls, clock),
                slowing,
                starving,
                cutting,
                async {
                    clock.sleep_until(workload.measured().start).await;
                    cpu_before = CpuReading::take(mesh, &cores);
                    if let Some(time) = workload.kill_time() {
                        killed = kill_at(mesh, clock, time, workload.kill_region).await;
                    }
                }
            );
            std::future::pending().await
        };
        let observations = tokio::select! {
            biased;
            never = beside_the_load => never,
            observations = tokio::spawn(researchers.run(supply, clock, give_up_after)) => observations,
        };
        let ran =
            (observations, clock.now(), CpuReading::take(mesh, &cores).since(&cpu_before), killed);
        end_run.send_replace(Some(clock.now().min(workload.measured().end) + deposit_wait));
        (ran, read_gauges(mesh, timeout).await)
    };
    let (files, ((observations, ran_for, (usage, machine), killed), gauges)) =
        tokio::join!(futures::future::join_all(depositing), searching);
    slowed?;
    cut?;
    let mut observations = observations?;
    let counters = CounterReading::take(mesh, timeout).await.since(&counters_before);

    let (mut deposits, faults) = (Deposits::default(), faults::of_labs(plan, workload, &schedule));
    for (lab, listed) in local_labs(mesh) {
        let faults = faults.iter().filter(|fault| fault.0 == lab);
        let planned = Planned {
            name: &listed.name,
            due: &schedule.deposits[lab],
            faults: faults.map(|(_, fault, during)| (*fault, during.clone())).collect(),
            end: ran_for.min(workload.measured().end),
        };
        let place = curators.iter().position(|curator| curator.lab == lab);
        deposits.account_for(&planned, place.map(|place| &files[place][..]));
    }
    for (curator, files) in curators.iter().zip(&files) {
        deposits.note(curator, files, &mut observations.freshness, &mut observations.violations);
    }
    let sample = observations.sample.read(plan, &mut observations.violations);
    let is_measured =
        |batch: &&Batch| !batch.greedy && batch.scheduled >= workload.measured().start;
    Ok(Share {
        options: options.clone(),
        workload: workload.clone(),
        query_stream: settings.query_stream,
        cores: cores.count(),
        seconds: ran_for.min(workload.measured().end).as_secs_f64(),
        scheduled_batches: schedule.batches.iter().filter(is_measured).count() as u64,
        batches: observations.batches,
        greedy: observations.greedy,
        deposits,
        freshness: observations.freshness,
        sample,
        checked: 0,
        candidates: 0,
        violations: observations.violations,
        killed,
        restarts: Vec::new(),
        usage,
        slow_usage,
        machine,
        counters,
        gauges,
    })
}

/// The labs whose first node runs here.
fn local_labs(mesh: &LocalMesh) -> impl Iterator<Item = (usize, &MeshLab)> {
    mesh.plan.local_nodes().filter_map(|node| match node.duty {
        Duty::Lab { lab } => Some((lab, mesh.file.lab(&node.name)?)),
        _ => None,
    })
}

pub(super) async fn local_curators(
    mesh: &LocalMesh,
    http: &Http,
    timeout: Duration,
) -> Vec<anyhow::Result<LabDeposits>> {
    let curators = local_labs(mesh).map(|(lab, listed)| {
        LabDeposits::new(http, lab, listed.clone(), mesh.plan.labs[lab].collection.clone(), timeout)
    });
    futures::stream::iter(Vec::from_iter(curators)).buffered(64).collect().await
}

/// Returns whether there was still time.
async fn await_start(supply: &Supply, start_at: Option<SystemTime>) -> bool {
    if let Some(start_at) = start_at {
        let Ok(left) = start_at.duration_since(SystemTime::now() + LEAD_TIME) else { return false };
        tokio::time::sleep(left).await;
    }
    while start_at.is_none() && !supply.is_stocked() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    true
}
