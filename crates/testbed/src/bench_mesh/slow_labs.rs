//! Labs that are slowed for real: by taking their cores, their time or their bandwidth away.
//!
//! A slow lab counts as healthy. What it needs is what it used during the warm-up.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use futures::StreamExt;
use net::wan::{Faults, SlowLink};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::Workload;
use super::workload::Stall;
use crate::load::Clock;
use crate::mesh::{LocalMesh, Pinned, Plan, Stop, Stopper, Throttle, cpu_time};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Slow labs")]
pub struct Slowdown {
    /// The slow labs are the largest N. Their coverage is reported apart.
    #[arg(long, value_name = "N", group = "chosen")]
    pub slow_labs: Option<usize>,
    /// The slow labs are this share of all, drawn at random.
    #[arg(long, value_name = "SHARE", group = "chosen")]
    pub slow_lab_share: Option<f64>,
    /// This node is slow in place of any labs, as in `leaf-0-1` or `regional-2-0`.
    #[arg(long, value_name = "NAME", group = "chosen")]
    pub slow_node: Option<String>,
    /// The slow labs of a machine are held to this many cores, which they share.
    #[arg(long, value_name = "CORES", requires = "chosen", conflicts_with = "slow_cpu")]
    pub slow_cores: Option<usize>,
    /// Each slow lab gets this share of the CPU that it used during the warm-up.
    #[arg(long, value_name = "SHARE", requires = "chosen")]
    pub slow_cpu: Option<f64>,
    /// The slow labs' links carry this share of what they received during the warm-up, on average.
    #[arg(long, value_name = "SHARE", requires = "chosen")]
    pub slow_link: Option<f64>,
    /// All slow labs stop for this long, at --slow-from.
    #[arg(long, value_name = "MS", requires = "chosen")]
    pub pause_ms: Option<u64>,
    /// They stop again every so many seconds.
    #[arg(long, value_name = "SECONDS", requires = "pause_ms")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    pub pause_every_s: Option<u64>,
    /// The measured second at which the labs turn slow.
    #[arg(long, value_name = "SECOND", default_value_t = 0)]
    pub slow_from: u64,
    /// The measured second at which they get everything back. [default: never]
    #[arg(long, value_name = "SECOND")]
    pub slow_until: Option<u64>,
}

/// Of this machine's slow labs together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SlowUsage {
    pub cores_needed: f64,
    /// While they were slow.
    pub cores_used: f64,
    pub mbit_per_s_needed: f64,
}

impl std::ops::AddAssign for SlowUsage {
    fn add_assign(&mut self, other: SlowUsage) {
        self.cores_needed += other.cores_needed;
        self.cores_used += other.cores_used;
        self.mbit_per_s_needed += other.mbit_per_s_needed;
    }
}

impl Slowdown {
    /// The slow labs, in order.
    pub fn labs(&self, plan: &Plan) -> Vec<usize> {
        let mut labs: Vec<usize> = (0..plan.labs.len()).collect();
        if let Some(share) = self.slow_lab_share {
            // The seed itself decides the stalls, which must not fall on the same labs.
            labs.shuffle(&mut ChaCha8Rng::seed_from_u64(!plan.options.seed));
            labs.truncate((share * labs.len() as f64).round() as usize);
        } else {
            labs.sort_by_key(|&lab| std::cmp::Reverse(plan.labs[lab].collection.prefilled_spectra));
            labs.truncate(self.slow_labs.unwrap_or(0));
        }
        labs.sort();
        labs
    }

    pub(super) fn validate(&self, plan: &Plan, warm_up: u64) -> anyhow::Result<()> {
        let shares = [self.slow_cpu, self.slow_link];
        ensure!(
            shares.iter().chain([&self.slow_lab_share]).flatten().all(|&s| s > 0.0 && s <= 1.0),
            "--slow-lab-share, --slow-cpu and --slow-link must be over 0 and at most 1"
        );
        if let Some(name) = &self.slow_node {
            ensure!(plan.nodes.iter().any(|node| node.name == *name), "there is no node {name}");
        }
        ensure!(warm_up > 0 || shares == [None; 2], "--slow-cpu and --slow-link need a --warm-up");
        ensure!(
            self.slow_link.is_none() || plan.options.network_faults,
            "--slow-link needs a mesh that was started with --network-faults"
        );
        Ok(())
    }
}

/// A slow node's process on this machine.
struct SlowNode<'a> {
    name: &'a str,
    pid: u32,
    /// For how long it ran during the warm-up, outside stalls.
    running: Duration,
}

/// Slows the labs by the clock, and notes in `usage` what they use. They get everything back when
/// this future is dropped.
pub async fn slow_labs(
    mesh: &LocalMesh,
    workload: &Workload,
    (stopper, stalls): (&Stopper, &[Stall]),
    clock: Clock,
    usage: &mut SlowUsage,
) -> anyhow::Result<()> {
    let (slowdown, measured) = (&workload.slowdown, workload.measured());
    let nodes = local_nodes(mesh, slowdown, stalls, measured.start);
    if nodes.is_empty() {
        return Ok(());
    }
    clock.sleep_until(Duration::ZERO).await;
    let (cpu_before, bytes_before) = (cpu_seconds(&nodes), bytes_received(mesh, &nodes).await);
    clock.sleep_until(measured.start).await;
    let cores = rates(&nodes, &cpu_before, &cpu_seconds(&nodes));
    let bytes_per_s = rates(&nodes, &bytes_before, &bytes_received(mesh, &nodes).await);
    usage.cores_needed = cores.iter().sum();
    usage.mbit_per_s_needed = bytes_per_s.iter().sum::<f64>() * 8e-6;

    let second = |second| measured.start + Duration::from_secs(second);
    let during = second(slowdown.slow_from)..slowdown.slow_until.map_or(measured.end, second);
    clock.sleep_until(during.start).await;
    let cpu_before: f64 = cpu_seconds(&nodes).into_iter().flatten().sum();
    let home = mesh.cores();
    let _pins = slowdown.slow_cores.map(|count| {
        Vec::from_iter(nodes.iter().map(|node| Pinned::to(node.pid, &home.some(count, 0), &home)))
    });
    let _throttle = slowdown.slow_cpu.map(|share| {
        let shares = nodes.iter().zip(&cores).map(|(node, cores)| (node.pid, share * cores));
        Throttle::start(stopper, &home, &Vec::from_iter(shares))
    });
    let mean_mbit_per_s = usage.mbit_per_s_needed / nodes.len() as f64;
    let slow_links = |share: f64| SlowLinks::start(mesh, &nodes, share * mean_mbit_per_s);
    let _links = slowdown.slow_link.map(slow_links).transpose()?;

    pause(slowdown, &nodes, stopper, clock, &during).await;
    clock.sleep_until(during.end).await;
    let used = cpu_seconds(&nodes).into_iter().flatten().sum::<f64>() - cpu_before;
    usage.cores_used = used / during.end.saturating_sub(during.start).as_secs_f64().max(1.0);
    Ok(())
}

fn local_nodes<'a>(
    mesh: &'a LocalMesh,
    slowdown: &Slowdown,
    stalls: &[Stall],
    warm_up: Duration,
) -> Vec<SlowNode<'a>> {
    let nodes_of = |lab: usize| {
        let stalls = stalls.iter().filter(|stall| stall.lab == lab).map(|stall| &stall.during);
        let stalled = stalls.map(|stall| stall.end.min(warm_up).saturating_sub(stall.start)).sum();
        let nodes = mesh.plan.nodes_of(lab).iter().filter_map(|node| mesh.node(&node.name));
        let running = warm_up.saturating_sub(stalled);
        nodes.map(move |node| SlowNode { name: &node.name, pid: node.pid, running })
    };
    let named = slowdown.slow_node.as_ref().and_then(|name| mesh.node(name));
    let named = named.map(|node| SlowNode { name: &node.name, pid: node.pid, running: warm_up });
    slowdown.labs(&mesh.plan).into_iter().flat_map(nodes_of).chain(named).collect()
}

fn cpu_seconds(nodes: &[SlowNode]) -> Vec<Option<f64>> {
    nodes.iter().map(|node| Some(cpu_time(node.pid).as_secs_f64())).collect()
}

async fn bytes_received(mesh: &LocalMesh, nodes: &[SlowNode<'_>]) -> Vec<Option<f64>> {
    // A stalled lab does not answer.
    const TIMEOUT: Duration = Duration::from_millis(300);
    let read = async |node: &SlowNode| {
        let metrics = tokio::time::timeout(TIMEOUT, mesh.metrics(node.name)).await.ok()??;
        metrics.get("wire_bytes_received_total").copied()
    };
    futures::stream::iter(nodes).map(read).buffered(256).collect().await
}

/// How fast each node's count rose during the warm-up. One that was stalled gets the others' mean.
fn rates(nodes: &[SlowNode], before: &[Option<f64>], after: &[Option<f64>]) -> Vec<f64> {
    let longest = nodes.iter().map(|node| node.running).max().unwrap_or_default();
    let rates = nodes.iter().zip(before.iter().zip(after)).map(|(node, (&before, &after))| {
        let is_known = node.running == longest && !longest.is_zero();
        is_known.then_some((after? - before?) / longest.as_secs_f64())
    });
    let known: Vec<f64> = rates.clone().flatten().collect();
    let mean = known.iter().sum::<f64>() / known.len().max(1) as f64;
    rates.map(|rate| rate.unwrap_or(mean)).collect()
}

async fn pause(
    slowdown: &Slowdown,
    nodes: &[SlowNode<'_>],
    stopper: &Stopper,
    clock: Clock,
    during: &Range<Duration>,
) {
    let Some(length) = slowdown.pause_ms.map(Duration::from_millis) else { return };
    let period = slowdown.pause_every_s.map(Duration::from_secs);
    let starts = std::iter::successors(Some(during.start), |&start| Some(start + period?));
    for start in starts.take_while(|&start| start < during.end) {
        clock.sleep_until(start).await;
        let _stops: Vec<Stop> = nodes.iter().map(|node| stopper.stop(node.pid)).collect();
        tokio::time::sleep(length).await;
    }
}

/// The links are slow until this is dropped.
struct SlowLinks<'a>(&'a LocalMesh);

impl<'a> SlowLinks<'a> {
    fn start(mesh: &'a LocalMesh, nodes: &[SlowNode], mbit_per_s: f64) -> anyhow::Result<Self> {
        let nodes = nodes.iter().map(|node| node.name.to_owned()).collect();
        let slow_links = vec![SlowLink { nodes, mbit_per_s }];
        Faults { slow_links, ..Faults::default() }.save(&mesh.folder.faults())?;
        Ok(SlowLinks(mesh))
    }
}

impl Drop for SlowLinks<'_> {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.0.folder.faults());
    }
}
