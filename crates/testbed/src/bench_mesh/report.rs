//! The figures of a run, joined from the shares of its machines. `docs/reference/bench-mesh.md`
//! defines them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use net::SimulatorLag;
use serde::Serialize;

use super::coverage::SlowLabs;
use super::deposits::Unacknowledged;
use super::lost_region::RegionReport;
use super::restarts::{self, Restart};
use super::sample::Exactness;
use super::slow_labs::SlowUsage;
use super::tally::{BatchTally, LateCause, add_all};
use super::time_spent::TimeSpent;
use super::usage::{Counters, DutyUsage, Gauge, LOAD, MachineUsage};
use super::{Share, Workload};
use crate::checker::{Members, Shortfall, Violation};
use crate::mesh::{MeshOptions, Plan};

pub(super) const GOOD_SHARE_NEEDED: f64 = 0.99;
/// A mesh may not buy good batches by turning deposits away.
const DEPOSIT_SHARE_NEEDED: f64 = 0.9;
/// How far the clocks of different machines are taken to differ at most.
const CLOCK_SKEW: Duration = Duration::from_millis(500);
/// A simulator that hands on over 1% of frames later than this has lagged.
const TOLERATED_LATENESS_MS: u64 = 100;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub mesh: MeshOptions,
    pub workload: Workload,
    pub counters_per_s: Counters,
    pub gauges: BTreeMap<String, Gauge>,
    pub good_share_by_second: Vec<f64>,
    pub refused_share_by_second: Vec<f64>,
    pub coverage_share_by_second: Vec<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_labs: Option<SlowLabs>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_node: Option<SlowUsage>,
    pub machine_busy: Vec<f64>,
    pub machine_stolen: Vec<f64>,
    pub machine_received_mbit_per_s: Vec<f64>,
    pub machine_sent_mbit_per_s: Vec<f64>,
    pub time_spent: TimeSpent,
    /// The machines that left no share.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_machines: Vec<usize>,
    /// The batches that those machines should have sent. They are not counted as offered.
    pub unsent_batches: u64,
    pub usage: BTreeMap<String, DutyUsage>,
    /// For each query spectrum offered, by each kind of node.
    pub cpu_ms_per_spectrum: BTreeMap<String, f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub killed: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub restarted_labs: Vec<Restart>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_region: Option<RegionReport>,
    /// Every deposit that was due and got no receipt.
    pub deposits_unacknowledged: Vec<Unacknowledged>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub greedy: Option<Batches>,
    /// The first few.
    pub violations: Vec<Violation>,
    /// Each rate that `--find-max` tried: batches a second, seconds, and the share that was good.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<(f64, u64, f64)>,

    pub labs: u32,
    pub spectra_per_lab: u64,
    /// In all labs when the run began.
    pub spectra: u64,
    pub prepared_peaks_only: bool,
    pub candidates_per_query: f64,
    pub deposits_due: u64,
    pub deposits_acknowledged: u64,
    pub deposit_p50_ms: u32,
    pub simulator_lateness_mean_ms: f64,
    /// The bound of the bucket that it falls in; absent beyond the last.
    pub simulator_lateness_p99_ms: Option<u64>,
    pub simulator_lagged: bool,
    pub messages_per_s: f64,
    pub messages_to_labs_per_s: f64,
    pub wan_bytes_per_s: f64,
    /// All that labs received, over the query spectra that they were sent.
    pub bytes_per_query_per_lab: f64,
    /// Of the (spectrum, lab) pairs that routing admitted, those that a ceiling settled.
    pub pairs_settled_share: f64,
    /// Of all answers, the warm-up's too: those that started from guessed thresholds.
    pub guessed_batches: u64,
    /// Those of them that were searched again for it.
    pub repaired_batches: u64,
    pub cores: usize,
    pub cpu_cores_used: f64,
    #[serde(flatten)]
    pub batches: Batches,
    pub checked: u64,
    pub wrong: u64,
    pub passed: bool,
    pub spectra_per_s_per_core: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Batches {
    pub not_good: BTreeMap<Shortfall, u64>,
    pub reasons: BTreeMap<String, u64>,
    pub missed_by_machine: BTreeMap<usize, u64>,
    pub send_delay_p99_ms: u32,
    pub refusal_p99_ms: u32,
    /// By the kernel's stamps, without the link and the load's own delays.
    pub refusal_at_gateway_p99_ms: u32,
    /// The answers that were late, by who made them so.
    pub late: BTreeMap<LateCause, u64>,
    pub p50_ms: u32,
    pub p99_ms: u32,
    pub offered_batches: u64,
    pub batches_per_s: f64,
    pub good_batches_per_s: f64,
    /// In good batches.
    pub spectra_per_s: f64,
    pub refused_share: f64,
    /// Of the pairs of an offered batch and a healthy lab, those covered within 1 s.
    pub coverage_share: f64,
    pub good_share: f64,
}

pub(super) fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

pub(super) fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}

impl Batches {
    fn new(tally: BatchTally, rate: f64, seconds: f64) -> Batches {
        let offered_batches: u64 = tally.offered.values().sum();
        let good = (offered_batches - tally.not_good()) as f64;
        Batches {
            send_delay_p99_ms: tally.send_delays.quantile(0.99),
            refusal_p99_ms: tally.refusals.quantile(0.99),
            refusal_at_gateway_p99_ms: tally.refusals_at_gateway.quantile(0.99),
            late: tally.late,
            p50_ms: tally.answers.quantile(0.5),
            p99_ms: tally.answers.quantile(0.99),
            offered_batches,
            batches_per_s: rate,
            good_batches_per_s: rounded(ratio(good, seconds)),
            spectra_per_s: ratio(tally.good_spectra as f64, seconds).round(),
            refused_share: ratio(
                tally.refused.values().sum::<u64>() as f64,
                offered_batches as f64,
            ),
            coverage_share: tally.coverage.share(),
            good_share: ratio(good, offered_batches as f64),
            not_good: tally.shortfalls,
            reasons: tally.reasons,
            missed_by_machine: tally.missed_by_machine,
        }
    }
}

impl Share {
    fn absorb(&mut self, other: Share) {
        self.cores += other.cores;
        self.batches.absorb(other.batches);
        self.greedy.absorb(other.greedy);
        self.deposits.absorb(other.deposits);
        self.freshness.absorb(other.freshness);
        self.checked += other.checked;
        self.candidates += other.candidates;
        self.violations.extend(other.violations);
        self.killed.extend(other.killed);
        self.restarts.extend(other.restarts);
        self.slow_usage += other.slow_usage;
        add_all(&mut self.gauges, other.gauges);
        add_all(&mut self.usage, other.usage);
        for (duty, counters) in other.counters {
            add_all(self.counters.entry(duty).or_default(), counters);
        }
    }

    pub(super) fn counted(&self, duty: Option<&str>, series: &str) -> f64 {
        let duties = self.counters.iter().filter(|(name, _)| duty.is_none_or(|duty| duty == *name));
        duties.filter_map(|(_, counters)| counters.get(series)).fold(0.0, |sum, count| sum + count)
    }
}

impl Report {
    /// Takes one share from each machine of the mesh.
    pub fn new(mut shares: Vec<Share>) -> anyhow::Result<Report> {
        shares.sort_by_key(|share| share.options.machine);
        let first = shares.first().context("there is no machine's share")?;
        let plan = Plan::new(&first.options)?;
        let machines = shares.iter().map(|share| share.options.machine);
        ensure!(machines.eq(0..plan.machines()), "give one share for each machine of the mesh");
        let run = |share: &Share| (share.workload.clone(), share.query_stream);
        ensure!(
            shares.iter().all(|share| run(share) == run(first)),
            "the shares are of different runs"
        );
        Ok(Report::of_some_machines(&plan, shares))
    }

    /// Takes at least one share. The first one's workload is reported.
    pub(super) fn of_some_machines(plan: &Plan, mut shares: Vec<Share>) -> Report {
        let mut machines: Vec<Option<MachineUsage>> = vec![None; plan.machines()];
        shares.iter().for_each(|share| machines[share.options.machine] = Some(share.machine));
        let by_machine = |figure: fn(MachineUsage) -> f64| {
            Vec::from_iter(machines.iter().map(|usage| rounded(usage.map_or(f64::NAN, figure))))
        };
        let (present, time_spent) = (shares.len(), TimeSpent::of(&shares));
        let mut all = shares.remove(0);
        shares.into_iter().for_each(|share| all.absorb(share));
        all.cores = all.cores * plan.machines() / present;
        if let Some(killed_at) = all.workload.kill_time() {
            for tally in [&mut all.batches, &mut all.greedy] {
                restarts::judge_again(tally, &all.restarts, killed_at);
            }
        }

        let skew = if plan.machines() > 1 { CLOCK_SKEW } else { Duration::ZERO };
        let stale = all.freshness.violations(&Members::new(plan.lab_names()), skew);
        all.violations.extend(stale);
        let wrong = all.violations.len() as u64;

        let (workload, seconds) = (&all.workload, all.seconds - all.workload.warm_up as f64);
        let batches = Batches::new(all.batches.clone(), workload.batches_per_s, seconds);
        let greedy = Batches::new(all.greedy.clone(), workload.greedy_batches_per_s, seconds);
        let by_second = |counts: &BTreeMap<u64, u64>| {
            let share =
                |(second, &offered)| *counts.get(second).unwrap_or(&0) as f64 / offered as f64;
            all.batches.offered.iter().map(share).map(rounded).collect()
        };
        let rate = |duty, series| ratio(all.counted(duty, series), all.seconds).round();
        let (simulator_lateness_mean_ms, simulator_lateness_p99_ms) = lateness(&all);
        let acknowledged = all.deposits.acknowledged.count();
        let nodes = all.usage.iter().filter(|(duty, _)| *duty != LOAD);
        let per_spectrum = 1e3 * ratio(seconds, all.batches.offered_spectra as f64);
        let cpu_ms =
            all.usage.iter().map(|(duty, used)| (duty.clone(), rounded(used.cores * per_spectrum)));
        let unsent_batches = all.scheduled_batches.saturating_sub(batches.offered_batches);
        Report {
            counters_per_s: counters_per_s(&all),
            good_share_by_second: by_second(&all.batches.good),
            refused_share_by_second: by_second(&all.batches.refused),
            coverage_share_by_second: all.batches.coverage.share_by_second(),
            lost_region: workload.kill_region.map(|_| all.batches.lost_region.report()),
            slow_labs: all.batches.coverage.apart(all.slow_usage),
            slow_node: workload.slowdown.slow_node.as_ref().map(|_| all.slow_usage),
            machine_busy: by_machine(|usage| usage.busy),
            machine_stolen: by_machine(|usage| usage.stolen),
            machine_received_mbit_per_s: by_machine(|usage| usage.mbit_per_s[0]),
            machine_sent_mbit_per_s: by_machine(|usage| usage.mbit_per_s[1]),
            missing_machines: (0..machines.len()).filter(|&m| machines[m].is_none()).collect(),
            time_spent,
            unsent_batches,
            cpu_ms_per_spectrum: cpu_ms.collect(),
            greedy: (greedy.offered_batches > 0).then_some(greedy),
            violations: all.violations.iter().take(5).cloned().collect(),
            steps: Vec::new(),
            labs: all.options.labs,
            spectra_per_lab: all.options.mean_spectra_per_lab(),
            spectra: all.deposits.spectra_before,
            prepared_peaks_only: all.options.prepared_only(),
            candidates_per_query: rounded(ratio(all.candidates as f64, all.checked as f64)),
            deposits_due: all.deposits.due,
            deposits_acknowledged: acknowledged,
            deposit_p50_ms: all.deposits.acknowledged.quantile(0.5),
            simulator_lateness_mean_ms,
            simulator_lateness_p99_ms,
            simulator_lagged: simulator_lateness_p99_ms.is_none_or(|ms| ms > TOLERATED_LATENESS_MS),
            messages_per_s: rate(None, "frames_sent_total"),
            messages_to_labs_per_s: rate(None, "lab_frames_total"),
            wan_bytes_per_s: rate(None, "wire_bytes_sent_total"),
            bytes_per_query_per_lab: rounded(ratio(
                rate(Some("lab"), "wire_bytes_received_total"),
                rate(Some("leaf"), "pairs_sent_total"),
            )),
            pairs_settled_share: rounded(ratio(
                rate(Some("leaf"), "pairs_settled_total"),
                rate(Some("leaf"), "pairs_routed_total"),
            )),
            guessed_batches: all.counted(None, "batches_guessed_total") as u64,
            repaired_batches: all.counted(None, "batches_repaired_total") as u64,
            cores: all.cores,
            cpu_cores_used: rounded(nodes.map(|(_, usage)| usage.cores).sum()),
            checked: all.checked,
            wrong,
            passed: wrong == 0
                && unsent_batches == 0
                && workload
                    .kill_at
                    .is_none_or(|at| at < workload.seconds && !all.killed.is_empty())
                && batches.good_share >= GOOD_SHARE_NEEDED
                && all.seconds >= workload.measured().end.as_secs_f64()
                && acknowledged as f64 >= DEPOSIT_SHARE_NEEDED * all.deposits.due as f64,
            spectra_per_s_per_core: rounded(batches.spectra_per_s / all.cores as f64),
            batches,
            gauges: all.gauges,
            usage: all.usage,
            killed: all.killed,
            restarted_labs: all.restarts,
            deposits_unacknowledged: all.deposits.unacknowledged,
            workload: all.workload,
            mesh: all.options,
        }
    }

    /// For shares whose samples were checked only after they had been joined.
    pub(super) fn add(&mut self, Exactness { checked, candidates, violations }: Exactness) {
        self.checked = checked;
        self.candidates_per_query = rounded(ratio(candidates as f64, checked as f64));
        self.wrong += violations.len() as u64;
        self.passed &= violations.is_empty();
        self.violations.extend(violations.into_iter().take(5));
    }
}

fn counters_per_s(all: &Share) -> Counters {
    let mut rates = all.counters.clone();
    for counters in rates.values_mut() {
        counters.retain(|series, _| !series.contains("_bucket"));
        counters.values_mut().for_each(|count| *count = rounded(*count / all.seconds));
    }
    rates
}

/// The simulator's mean lateness and its 99th percentile, in milliseconds.
fn lateness(all: &Share) -> (f64, Option<u64>) {
    let counted = |ending: &str| all.counted(None, &format!("wan_lateness_seconds_{ending}"));
    let p99 = SimulatorLag::BOUNDS_MS.into_iter().find(|&ms| {
        counted(&format!("bucket{{le=\"{}\"}}", ms as f64 / 1e3)) >= 0.99 * counted("count")
    });
    (rounded(1e3 * ratio(counted("sum"), counted("count"))), p99)
}
