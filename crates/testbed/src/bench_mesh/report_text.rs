//! A report as people read it.

use std::fmt;

use super::report::{Batches, GOOD_SHARE_NEEDED, Report};
use super::restarts::Restart;
use super::slow_labs::SlowUsage;
use super::tally::LateCause;
use super::usage::DutyUsage;

impl fmt::Display for Batches {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Batches { batches_per_s, spectra_per_s, p50_ms, p99_ms, .. } = self;
        write!(
            f,
            "{batches_per_s} batches/s: {:.2}% good, {:.2}% covered, {:.2}% refused, \
             {spectra_per_s} spectra/s, wait p50 {p50_ms} ms, p99 {p99_ms} ms",
            100.0 * self.good_share,
            100.0 * self.coverage_share,
            100.0 * self.refused_share
        )?;
        if !self.late.is_empty() {
            let [gateway, link, load] = [LateCause::Gateway, LateCause::Link, LateCause::Load]
                .map(|cause| self.late.get(&cause).unwrap_or(&0));
            write!(
                f,
                "\n  late: {gateway} written late by a gateway, {link} by the link, {load} by the load"
            )?;
        }
        self.reasons.iter().try_for_each(|(reason, count)| write!(f, "\n  {count:>7} x {reason}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { labs, spectra, candidates_per_query, cores, cpu_cores_used, .. } = self;
        let peaks = if self.prepared_peaks_only { "prepared peaks only" } else { "all peaks" };
        writeln!(
            f,
            "{labs} labs, {spectra} spectra ({peaks}), {candidates_per_query:.0} candidates per query"
        )?;
        writeln!(f, "{}", self.batches)?;
        self.slow_labs.iter().try_for_each(|slow| writeln!(f, "{slow}"))?;
        if let Some(SlowUsage { cores_needed, cores_used, .. }) = self.slow_node {
            writeln!(f, "the slow node needed {cores_needed:.2} cores and used {cores_used:.2}")?;
        }
        if let Some(greedy) = &self.greedy {
            writeln!(f, "the greedy researcher, {greedy}")?;
        }
        for Restart { lab, spectra, back_after_ms } in &self.restarted_labs {
            let back =
                back_after_ms.map_or("never back".to_owned(), |ms| format!("back after {ms} ms"));
            writeln!(f, "killed lab {lab}, of {spectra} spectra: {back}")?;
        }
        if let Some((region, during)) = self.workload.cut() {
            let [from, until] =
                [during.start, during.end].map(|t| t.as_secs() - self.workload.warm_up);
            writeln!(f, "region {region} is to be cut off from second {from} until {until}")?;
        }
        if !self.killed.is_empty() {
            writeln!(f, "killed {:?}", self.killed)?;
        } else if self.workload.kill_at.is_some() {
            writeln!(f, "nothing was killed: --kill-at must be less than --seconds")?;
        }
        if !self.killed.is_empty() || self.workload.cut_region.is_some() {
            let lossy = self.good_share_by_second.iter().enumerate();
            let lossy: Vec<_> = lossy.filter(|(_, share)| **share < GOOD_SHARE_NEEDED).collect();
            writeln!(f, "seconds under 99% good: {lossy:?}")?;
        }
        self.lost_region.iter().try_for_each(|region| writeln!(f, "{region}"))?;
        if !self.missing_machines.is_empty() {
            let (machines, unsent) = (&self.missing_machines, self.unsent_batches);
            writeln!(f, "machines {machines:?} left no share; {unsent} batches were not sent")?;
        }
        let (guessed, repaired) = (self.guessed_batches, self.repaired_batches);
        writeln!(f, "thresholds: {guessed} batches guessed, {repaired} of them repaired")?;
        let (done, due) = (self.deposits_acknowledged, self.deposits_due);
        writeln!(f, "deposits: {done} of {due} acknowledged, p50 {} ms", self.deposit_p50_ms)?;
        self.deposits_unacknowledged.iter().try_for_each(|deposit| writeln!(f, "  {deposit}"))?;
        writeln!(
            f,
            "network: {} messages/s ({} to labs), {:.1} MB/s, {:.0} bytes per query per lab",
            self.messages_per_s,
            self.messages_to_labs_per_s,
            self.wan_bytes_per_s / 1e6,
            self.bytes_per_query_per_lab
        )?;
        writeln!(
            f,
            "lateness: simulator {:.1} ms on average{}, load p99 {} ms",
            self.simulator_lateness_mean_ms,
            if self.simulator_lagged { " (LAGGED: slower than its profile)" } else { "" },
            self.batches.send_delay_p99_ms
        )?;
        let busiest = 100.0 * self.machine_busy.iter().copied().fold(0.0, f64::max);
        writeln!(
            f,
            "CPU: nodes used {cpu_cores_used:.1} of {cores} cores; the busiest machine was {busiest:.0}% busy"
        )?;
        for (duty, DutyUsage { nodes, cores, busiest_cores, resident_bytes }) in &self.usage {
            let ms = self.cpu_ms_per_spectrum[duty];
            let megabytes = resident_bytes / nodes / 1_000_000;
            writeln!(
                f,
                "  {nodes:>7} x {duty:<9} {cores:>7.2} cores, busiest {busiest_cores:.2}; \
                 {ms:.3} ms a spectrum; {megabytes} MB each"
            )?;
        }
        write!(f, "{}", self.time_spent)?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION {violation}"))?;
        write!(
            f,
            "{}: {:.1} spectra/s/core; {} spectra checked, {} wrong",
            if self.passed { "passed" } else { "FAILED" },
            self.spectra_per_s_per_core,
            self.checked,
            self.wrong
        )
    }
}
