//! One machine's share of one run: its gateways' load, its labs' deposits and stalls, and the check
//! of the answers that it got.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use generator::{QueryMix, World};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::bodies::{Requests, Supply};
use super::curators::{Curator, SentFile};
use super::faults::{kill_at, stall_labs};
use super::researchers::Researchers;
use super::slow_labs::{SlowUsage, slow_labs};
use super::tally::{BatchTally, Waits};
use super::usage::{
    CounterReading, Counters, CpuReading, DutyUsage, MachineUsage, available_memory,
};
use super::{Clock, Workload};
use crate::checker::{Freshness, Promise, Violation};
use crate::http::Http;
use crate::mesh::{Duty, LIVE_DEPOSIT_SPECTRA, LocalMesh, MeshOptions, Stopper};

/// Time to read every node's counters just before an agreed start.
const LEAD_TIME: Duration = Duration::from_secs(1);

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
    pub(super) cores: usize,
    /// For how long the load ran, warm-up included.
    pub(super) seconds: f64,
    pub(super) batches: BatchTally,
    pub(super) greedy: BatchTally,
    pub(super) deposits: Deposits,
    pub(super) freshness: Freshness,
    pub(super) checked: u64,
    pub(super) candidates: u64,
    pub(super) violations: Vec<Violation>,
    pub(super) killed: Vec<String>,
    pub(super) usage: BTreeMap<String, DutyUsage>,
    pub(super) slow_usage: SlowUsage,
    pub(super) machine: MachineUsage,
    pub(super) counters: Counters,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deposits {
    pub spectra_before: u64,
    pub due: u64,
    pub acknowledged: Waits,
}

pub async fn run(
    mesh: &LocalMesh,
    workload: &Workload,
    settings: RunSettings,
) -> anyhow::Result<Share> {
    ensure!((1.0..=200.0).contains(&workload.mean_batch), "--mean-batch must be from 1 to 200");
    let rates = [workload.batches_per_s, workload.greedy_batches_per_s];
    ensure!(rates.iter().all(|rate| (0.0..=1e5).contains(rate)), "rates must be from 0 to 100,000");
    let (plan, options) = (&mesh.plan, &mesh.plan.options);
    workload.slowdown.validate(plan, workload.warm_up)?;
    let schedule = workload.schedule(options.seed, plan.labs.len(), options.researchers);
    let is_ours: Vec<bool> =
        (0..options.researchers).map(|number| plan.is_local(plan.gateways_of(number)[0])).collect();
    let mut batches = schedule.batches.clone();
    batches.retain(|batch| is_ours[batch.researcher as usize]);
    let sample_size = (workload.check * batches.len()).div_ceil(schedule.batches.len().max(1));
    let one_percent = (workload.batches_per_s * workload.seconds as f64 / 100.0) as u64;
    let give_up_after = if settings.give_up_early { one_percent } else { u64::MAX };

    let mix = QueryMix {
        stream: settings.query_stream,
        crowded: workload.hot_bins,
        ..Default::default()
    };
    let queries = World::new(options.seed).queries(mix);
    let requests = Requests { queries, min_score: workload.min_score };
    let cores = std::thread::available_parallelism()?.get();
    let supply =
        Supply::start(requests.clone(), batches, available_memory() / 8, cores.div_ceil(2));
    let researchers = Researchers::new(mesh, workload, &schedule, sample_size);
    let http = Http::default();
    let curators = local_curators(mesh, &http).await?;
    await_start(&supply, settings.start_at).await?;
    let counters_before = CounterReading::take(mesh).await;
    let clock = settings.start_at.map_or_else(|| Clock(Instant::now()), Clock::starting_at);

    let (end_run, over) = watch::channel(false);
    let depositing = curators
        .iter()
        .map(|curator| curator.run(&http, &schedule.deposits[curator.lab], clock, over.clone()));
    let (mut slow_usage, mut slowed) = (SlowUsage::default(), Ok(()));
    let searching = async {
        let (stopper, stalls) = (&Stopper::default(), &schedule.stalls[..]);
        let (mut cpu_before, mut killed) = (CpuReading::take(mesh), Vec::new());
        let beside_the_load = async {
            let slowing = async {
                slowed = slow_labs(mesh, workload, (stopper, stalls), clock, &mut slow_usage).await;
            };
            tokio::join!(stall_labs(mesh, stopper, stalls, clock), slowing, async {
                clock.sleep_until(workload.measured().start).await;
                cpu_before = CpuReading::take(mesh);
                if let Some(second) = workload.kill_at {
                    let time = workload.measured().start + Duration::from_secs(second);
                    killed = kill_at(mesh, clock, time).await;
                }
            });
            std::future::pending().await
        };
        let observations = tokio::select! {
            biased;
            never = beside_the_load => never,
            observations = tokio::spawn(researchers.run(supply, clock, give_up_after)) => observations,
        };
        let ran = (observations, clock.now(), CpuReading::take(mesh).since(&cpu_before), killed);
        end_run.send_replace(true);
        ran
    };
    let (files, (observations, ran_for, (usage, machine), killed)) =
        tokio::join!(futures::future::join_all(depositing), searching);
    slowed?;
    let mut observations = observations?;
    let counters = CounterReading::take(mesh).await.since(&counters_before);

    let mut deposits = Deposits::default();
    for (curator, files) in curators.iter().zip(files) {
        deposits.due +=
            schedule.deposits[curator.lab].iter().filter(|&&due| due < ran_for).count() as u64;
        deposits.note(curator, files, &mut observations.freshness, &mut observations.violations);
    }
    let (sample, plan) = (observations.sample, plan.clone());
    let exactness = tokio::task::spawn_blocking(move || sample.check(&plan, &requests)).await?;
    observations.violations.extend(exactness.violations);
    Ok(Share {
        options: options.clone(),
        workload: workload.clone(),
        query_stream: settings.query_stream,
        cores,
        seconds: ran_for.min(workload.measured().end).as_secs_f64(),
        batches: observations.batches,
        greedy: observations.greedy,
        deposits,
        freshness: observations.freshness,
        checked: exactness.checked,
        candidates: exactness.candidates,
        violations: observations.violations,
        killed,
        usage,
        slow_usage,
        machine,
        counters,
    })
}

/// One for each lab whose first node runs here.
async fn local_curators(mesh: &LocalMesh, http: &Http) -> anyhow::Result<Vec<Curator>> {
    let curators = mesh.plan.local_nodes().filter_map(|node| {
        let Duty::Lab { lab } = node.duty else { return None };
        let listed = mesh.file.lab(&node.name)?.clone();
        Some(Curator::new(http, lab, listed, mesh.plan.labs[lab].collection.clone()))
    });
    futures::stream::iter(curators).buffered(64).try_collect().await
}

async fn await_start(supply: &Supply, start_at: Option<SystemTime>) -> anyhow::Result<()> {
    if let Some(start_at) = start_at {
        let left = start_at.duration_since(SystemTime::now() + LEAD_TIME);
        tokio::time::sleep(left.map_err(|_| anyhow::anyhow!("--start-at is too soon"))?).await;
    }
    while start_at.is_none() && !supply.is_stocked() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

impl Deposits {
    fn note(
        &mut self,
        curator: &Curator,
        files: Vec<SentFile>,
        freshness: &mut Freshness,
        violations: &mut Vec<Violation>,
    ) {
        for number in 1..=curator.earlier {
            self.spectra_before += u64::from(curator.collection.deposit(number).spectra());
            freshness.deposited(curator.lab, number, Duration::ZERO, Some(Duration::ZERO));
        }
        for SentFile { number, sent, receipt } in files {
            freshness.deposited(curator.lab, number, sent, receipt.as_ref().map(|(time, _)| *time));
            let Some((acknowledged, receipt)) = receipt else { continue };
            self.acknowledged.record(acknowledged - sent);
            if (receipt.deposit, receipt.spectra) != (number, LIVE_DEPOSIT_SPECTRA.into()) {
                let lab = &curator.listed.name;
                violations
                    .push(Promise::Saved.broken(format!("file {number} of {lab} got {receipt:?}")));
            }
        }
    }
}
