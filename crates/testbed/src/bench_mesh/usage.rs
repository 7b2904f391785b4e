//! What a run cost: CPU and memory as the kernel saw them, and the nodes' own counters.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::tally::add_all;
use crate::mesh::{Cores, LocalMesh};

/// The duty under which the benchmark's own process is listed.
pub const LOAD: &str = "load";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DutyUsage {
    pub nodes: u64,
    pub cores: f64,
    /// The cores that the busiest single node used.
    pub busiest_cores: f64,
    pub resident_bytes: u64,
}

impl std::ops::AddAssign for DutyUsage {
    fn add_assign(&mut self, other: DutyUsage) {
        self.nodes += other.nodes;
        self.cores += other.cores;
        self.busiest_cores = self.busiest_cores.max(other.busiest_cores);
        self.resident_bytes += other.resident_bytes;
    }
}

/// The CPU time used so far.
pub struct CpuReading {
    taken: Instant,
    /// By process id: its duty, its clock ticks and its resident pages.
    processes: BTreeMap<u32, (&'static str, u64, u64)>,
    machine: MachineTicks,
    /// Received and sent, on each interface other than loopback.
    network_bytes: BTreeMap<String, [u64; 2]>,
}

#[derive(Default)]
struct MachineTicks {
    busy: u64,
    stolen: u64,
    in_linux: u64,
    on_disk: u64,
    all: u64,
}

impl MachineTicks {
    /// Adds up the rows that `/proc/stat` has for these cores.
    fn of(cores: &Cores, stat: &str) -> MachineTicks {
        let rows = stat.lines().filter_map(|row| row.strip_prefix("cpu")?.split_once(' '));
        let mut sum = MachineTicks::default();
        for (_, row) in rows.filter(|(core, _)| core.parse().is_ok_and(|core| cores.contains(core)))
        {
            let ticks: Vec<u64> = row.split_whitespace().take(8).flat_map(str::parse).collect();
            let (all, idle) =
                (ticks.iter().sum::<u64>(), ticks.iter().skip(3).take(2).sum::<u64>());
            sum.all += all;
            sum.busy += all - idle;
            let columns =
                |places: &[usize]| places.iter().flat_map(|&it| ticks.get(it)).sum::<u64>();
            sum.stolen += columns(&[7]);
            sum.in_linux += columns(&[2, 5, 6]);
            sum.on_disk += columns(&[4]);
        }
        sum
    }
}

/// Shares of the time of the cores that a machine's nodes may run on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineUsage {
    /// With anything at all.
    pub busy: f64,
    /// The part of that in which a virtual machine waited for its host.
    pub stolen: f64,
    /// The part of `busy` in system calls and interrupts, which is mostly sending and receiving.
    #[serde(default)]
    pub in_linux: f64,
    /// Idle while a disk was awaited.
    #[serde(default)]
    pub on_disk: f64,
    /// Received from other machines, and sent to them.
    pub mbit_per_s: [f64; 2],
}

impl CpuReading {
    pub fn take(mesh: &LocalMesh, cores: &Cores) -> CpuReading {
        let nodes = mesh.nodes().map(|(planned, listed)| (listed.pid, planned.duty.name()));
        let processes = nodes.chain([(std::process::id(), LOAD)]).filter_map(|(pid, duty)| {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            // proc(5) numbers the fields from 1, and the third is the first after the name.
            let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
            let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
            Some((pid, (duty, field(14)? + field(15)?, field(24)?)))
        });
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        CpuReading {
            taken: Instant::now(),
            processes: processes.collect(),
            network_bytes: network_bytes(),
            machine: MachineTicks::of(cores, &stat),
        }
    }

    /// The use by each duty, and of the whole machine.
    pub fn since(&self, earlier: &CpuReading) -> (BTreeMap<String, DutyUsage>, MachineUsage) {
        let seconds = (self.taken - earlier.taken).as_secs_f64();
        let ticks_per_core = seconds * rustix::param::clock_ticks_per_second() as f64;
        let mut by_duty = BTreeMap::new();
        let used = self.processes.iter().filter_map(|(pid, &(duty, ticks, pages))| {
            let cores = ticks.checked_sub(earlier.processes.get(pid)?.1)? as f64 / ticks_per_core;
            let resident_bytes = pages * rustix::param::page_size() as u64;
            Some((
                duty.to_owned(),
                DutyUsage { nodes: 1, cores, busiest_cores: cores, resident_bytes },
            ))
        });
        add_all(&mut by_duty, used);
        let ticks = |kind: fn(&MachineTicks) -> u64| {
            kind(&self.machine).saturating_sub(kind(&earlier.machine)) as f64
        };
        let all = ticks(|machine| machine.all).max(1.0);
        let machine = MachineUsage {
            busy: ticks(|machine| machine.busy) / all,
            stolen: ticks(|machine| machine.stolen) / all,
            in_linux: ticks(|machine| machine.in_linux) / all,
            on_disk: ticks(|machine| machine.on_disk) / all,
            mbit_per_s: busiest_interface(&earlier.network_bytes, &self.network_bytes)
                .map(|bytes| bytes as f64 * 8e-6 / seconds),
        };
        (by_duty, machine)
    }
}

/// What it received and sent between two readings. A tunnel's traffic passes two interfaces, so
/// their sum would count it twice.
fn busiest_interface(
    before: &BTreeMap<String, [u64; 2]>,
    after: &BTreeMap<String, [u64; 2]>,
) -> [u64; 2] {
    let gains = after.iter().filter_map(|(name, after)| {
        before.get(name).map(|before| [0, 1].map(|way| after[way].saturating_sub(before[way])))
    });
    gains.max_by_key(|[received, sent]| received + sent).unwrap_or_default()
}

fn network_bytes() -> BTreeMap<String, [u64; 2]> {
    let table = std::fs::read_to_string("/proc/net/dev").unwrap_or_default();
    let rows = table.lines().filter_map(|row| row.split_once(':'));
    let interfaces = rows.filter(|(name, _)| name.trim() != "lo").filter_map(|(name, counts)| {
        let counts: Vec<u64> = counts.split_whitespace().flat_map(str::parse).collect();
        Some((name.trim().to_owned(), [*counts.first()?, *counts.get(8)?]))
    });
    interfaces.collect()
}

pub fn available_memory() -> usize {
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kilobytes = info.split_whitespace().skip_while(|&word| word != "MemAvailable:").nth(1);
    kilobytes.and_then(|kilobytes| kilobytes.parse::<usize>().ok()).map_or(1 << 30, |kb| kb << 10)
}

/// By duty, then by metric without its `spectramesh_` prefix.
pub type Counters = BTreeMap<String, BTreeMap<String, f64>>;

/// The duty and samples of every node that answers, by its name.
type Metrics = BTreeMap<String, (&'static str, BTreeMap<String, f64>)>;

pub struct CounterReading(Metrics);

impl CounterReading {
    pub async fn take(mesh: &LocalMesh, timeout: Duration) -> CounterReading {
        CounterReading(read_metrics(mesh, timeout, only_rises).await)
    }

    pub fn since(&self, earlier: &CounterReading) -> Counters {
        let mut by_duty = Counters::new();
        for (node, (duty, counters)) in &self.0 {
            let Some((_, before)) = earlier.0.get(node) else { continue };
            let gains = counters.iter().map(|(name, count)| {
                (name.clone(), count - before.get(name).copied().unwrap_or_default())
            });
            add_all(
                by_duty.entry((*duty).to_owned()).or_default(),
                gains.filter(|gain| gain.1 > 0.0),
            );
        }
        by_duty
    }
}

/// One gauge over several nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Gauge {
    pub nodes: u32,
    pub mean: f64,
    pub most: f64,
}

impl std::ops::AddAssign for Gauge {
    fn add_assign(&mut self, other: Gauge) {
        self.most = if self.nodes == 0 { other.most } else { self.most.max(other.most) };
        self.nodes += other.nodes;
        self.mean += (other.mean - self.mean) * f64::from(other.nodes) / f64::from(self.nodes);
    }
}

/// By duty and metric, as in `gateway.spectra_limit`. Those with labels are left out.
pub async fn read_gauges(mesh: &LocalMesh, timeout: Duration) -> BTreeMap<String, Gauge> {
    let mut gauges = BTreeMap::new();
    let is_plain_gauge = |series: &str| !only_rises(series) && !series.contains('{');
    for (duty, samples) in read_metrics(mesh, timeout, is_plain_gauge).await.into_values() {
        let finite = samples.into_iter().filter(|(_, value)| value.is_finite());
        let of_one =
            |(name, mean)| (format!("{duty}.{name}"), Gauge { nodes: 1, mean, most: mean });
        add_all(&mut gauges, finite.map(of_one));
    }
    gauges
}

async fn read_metrics(mesh: &LocalMesh, timeout: Duration, is_wanted: fn(&str) -> bool) -> Metrics {
    let mut pages =
        futures::stream::iter(mesh.plan.local_nodes())
            .map(|node| async move {
                (node, tokio::time::timeout(timeout, mesh.metrics(&node.name)).await)
            })
            .buffer_unordered(64);
    let mut reading = BTreeMap::new();
    while let Some((node, page)) = pages.next().await {
        let Ok(Some(mut samples)) = page else { continue };
        samples.retain(|series, _| is_wanted(series));
        reading.insert(node.name.clone(), (node.duty.name(), samples));
    }
    reading
}

fn only_rises(series: &str) -> bool {
    let name = series.split_once('{').map_or(series, |(name, _)| name);
    ["_total", "_sum", "_count", "_bucket"].iter().any(|ending| name.ends_with(ending))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interface_that_overtakes_another_is_held_against_its_own_earlier_count() {
        let reading = |old, new| BTreeMap::from([("old".into(), old), ("new".into(), new)]);
        let (before, after) = (reading([50, 50], [0, 0]), reading([51, 51], [60, 70]));
        assert_eq!(busiest_interface(&before, &after), [60, 70]);
    }
}
