//! Where a run's time went: the phases of a search, what the machines did, and which were last.

use std::collections::BTreeMap;
use std::fmt;

use search::Phase;
use serde::Serialize;

use super::Share;
use super::report::{ratio, rounded};
use super::tally::add_all;

#[derive(Clone, Debug, Serialize)]
pub struct TimeSpent {
    /// By duty and phase, as in `leaf.asked`.
    pub phases: BTreeMap<String, PhaseWaits>,
    /// Those that left a share, with the one whose leaves took longest last.
    pub machines: Vec<MachineTime>,
}

/// The quantiles are the bounds of their buckets, and absent beyond the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PhaseWaits {
    pub mean_ms: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The five shares of its cores' time add up to 1.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MachineTime {
    pub machine: usize,
    /// The mean time from a request's arrival at one of its leaves until all labs had replied.
    pub request_ms: f64,
    /// The CPU of its labs for each query that one of them got.
    pub lab_us_per_query: f64,
    pub computing: f64,
    pub in_linux: f64,
    pub on_disk: f64,
    pub stolen: f64,
    pub idle: f64,
}

impl TimeSpent {
    pub(super) fn of(shares: &[Share]) -> TimeSpent {
        let mut by_duty = BTreeMap::<&str, BTreeMap<String, f64>>::new();
        for (duty, counters) in shares.iter().flat_map(|share| &share.counters) {
            add_all(by_duty.entry(duty).or_default(), counters.clone());
        }
        let phases = by_duty.iter().flat_map(|(duty, counters)| {
            Phase::ALL.into_iter().filter_map(move |phase| {
                Some((format!("{duty}.{}", phase.as_str()), PhaseWaits::of(counters, phase)?))
            })
        });
        let mut machines = Vec::from_iter(shares.iter().map(MachineTime::of));
        machines.sort_by(|one, other| one.request_ms.total_cmp(&other.request_ms));
        TimeSpent { phases: phases.collect(), machines }
    }
}

impl PhaseWaits {
    fn of(counters: &BTreeMap<String, f64>, phase: Phase) -> Option<PhaseWaits> {
        let label = format!("phase=\"{}\"", phase.as_str());
        let total = |ending| counters.get(&format!("phase_seconds_{ending}{{{label}}}")).copied();
        let count = total("count")?;
        let buckets = counters.iter().filter(|(series, _)| series.contains(&label));
        let buckets = Vec::from_iter(buckets.filter_map(|(series, &within)| {
            let (bound, _) = series.split_once("le=\"")?.1.split_once('"')?;
            Some((rounded(1e3 * bound.parse::<f64>().ok()?), within))
        }));
        let quantile = |share: f64| {
            let enough = buckets.iter().filter(|(_, within)| *within >= share * count);
            enough.map(|(bound, _)| *bound).filter(|bound| bound.is_finite()).reduce(f64::min)
        };
        let mean_ms = rounded(1e3 * total("sum").unwrap_or(0.0) / count);
        Some(PhaseWaits { mean_ms, p50_ms: quantile(0.5), p99_ms: quantile(0.99) })
    }
}

impl MachineTime {
    fn of(share: &Share) -> MachineTime {
        let usage = share.machine;
        let requests = share.counters.get("leaf").and_then(|it| PhaseWaits::of(it, Phase::AllLabs));
        let queries_per_s = share.counted(Some("lab"), "queries_received_total") / share.seconds;
        let lab_cores = share.usage.get("lab").map_or(0.0, |labs| labs.cores);
        MachineTime {
            machine: share.options.machine,
            request_ms: requests.map_or(0.0, |waits| waits.mean_ms),
            lab_us_per_query: rounded(1e6 * ratio(lab_cores, queries_per_s)),
            computing: rounded(usage.busy - usage.stolen - usage.in_linux),
            in_linux: rounded(usage.in_linux),
            on_disk: rounded(usage.on_disk),
            stolen: rounded(usage.stolen),
            idle: rounded(1.0 - usage.busy - usage.on_disk),
        }
    }
}

fn write_machines(f: &mut fmt::Formatter<'_>, name: &str, machines: &[MachineTime]) -> fmt::Result {
    let Some(last) = machines.last() else { return Ok(()) };
    let mean = |figure: fn(&MachineTime) -> f64| {
        machines.iter().map(figure).sum::<f64>() / machines.len() as f64
    };
    writeln!(
        f,
        "  {name}: requests up to {:.0} ms, {:.1} us a query; {:.0}% computing, {:.0}% in Linux, \
         {:.1}% on disk, {:.1}% stolen, {:.0}% idle",
        last.request_ms,
        mean(|it| it.lab_us_per_query),
        100.0 * mean(|it| it.computing),
        100.0 * mean(|it| it.in_linux),
        100.0 * mean(|it| it.on_disk),
        100.0 * mean(|it| it.stolen),
        100.0 * mean(|it| it.idle)
    )
}

impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "time until each phase, in ms: the mean, p50 and p99")?;
        let bound = |ms: Option<f64>| ms.map_or("later".to_owned(), |ms| format!("{ms:.0}"));
        for (name, PhaseWaits { mean_ms, p50_ms, p99_ms }) in &self.phases {
            writeln!(f, "  {name:<28} {mean_ms:>5.0} {:>5} {:>5}", bound(*p50_ms), bound(*p99_ms))?;
        }
        let (machines, count) = (&self.machines[..], self.machines.len());
        if count < 8 {
            return write_machines(f, "all machines", machines);
        }
        let (half, nine_tenths) = (count / 2, count * 9 / 10);
        write_machines(f, "the quicker half of the machines", &machines[..half])?;
        write_machines(f, "the next four tenths", &machines[half..nine_tenths])?;
        write_machines(f, "the last tenth", &machines[nine_tenths..])?;
        write_machines(f, "the last machine", &machines[count - 1..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_come_from_the_buckets_of_their_own_phase() {
        let series = [
            ("phase_seconds_count{phase=\"asked\"}", 100.0),
            ("phase_seconds_sum{phase=\"asked\"}", 9.0),
            ("phase_seconds_bucket{le=\"0.02\",phase=\"all_labs\"}", 100.0),
            ("phase_seconds_bucket{le=\"0.04\",phase=\"asked\"}", 49.0),
            ("phase_seconds_bucket{le=\"0.1\",phase=\"asked\"}", 50.0),
            ("phase_seconds_bucket{le=\"1.0\",phase=\"asked\"}", 98.0),
            ("phase_seconds_bucket{le=\"+Inf\",phase=\"asked\"}", 100.0),
        ];
        let counters = BTreeMap::from(series.map(|(name, count)| (name.to_owned(), count)));
        let waits = PhaseWaits { mean_ms: 90.0, p50_ms: Some(100.0), p99_ms: None };
        assert_eq!(PhaseWaits::of(&counters, Phase::Asked), Some(waits));
        assert_eq!(PhaseWaits::of(&counters, Phase::FirstWave), None);
    }
}
