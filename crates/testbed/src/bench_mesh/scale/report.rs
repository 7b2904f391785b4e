//! Joins whatever results the machines left into a report of each step, and checks their samples.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;

use super::super::bodies::Requests;
use super::super::report::{ratio, rounded};
use super::super::sample::{self, Sampled};
use super::super::tally::add_all;
use super::super::{Report, Share};
use super::files::AllResults;
use super::vitals::{Vitals, commonest};
use crate::checker::Freshness;
use crate::mesh::{Duty, Plan};

#[derive(Serialize)]
pub struct ScaleReport {
    pub machines: Vec<Vitals>,
    pub steps: Vec<Report>,
    /// Each step's good spectra a second, as a share of the best step's.
    pub shares_of_best_step: Vec<f64>,
    /// Over all steps.
    pub checked: u64,
    pub wrong: u64,
    #[serde(skip)]
    plan: Plan,
    #[serde(skip)]
    samples: Vec<(Requests, Vec<Sampled>)>,
}

impl ScaleReport {
    /// Holds every answer's coverage against the deposits. No hit is checked yet.
    pub fn read(dirs: &[PathBuf]) -> anyhow::Result<ScaleReport> {
        let mut gathered = AllResults::default();
        dirs.iter().try_for_each(|dir| gathered.read(dir))?;
        let AllResults { vitals: mut machines, shares } = gathered;
        machines.sort_by_key(|vitals| vitals.machine);
        let any = shares.values().flatten().next();
        let plan = Plan::new(&any.context("these folders hold no results of a step")?.options)?;

        let mut earlier = Freshness::new(plan.labs.len());
        for (place, lab) in plan.labs.iter().enumerate() {
            let numbers = 1..=lab.collection.prefilled_deposits();
            numbers.for_each(|number| earlier.deposited(place, number, Duration::ZERO, None));
        }
        let (mut steps, mut samples) = (Vec::new(), Vec::new());
        for mut shares in shares.into_values() {
            // Only a machine that sent batches is sure to know their size.
            shares.sort_by_key(|share| (share.batches.offered.is_empty(), share.options.machine));
            let first = &shares[0];
            let requests = Requests::new(&plan, &first.workload, first.query_stream);
            let sample = shares.iter_mut().flat_map(|share| std::mem::take(&mut share.sample));
            samples.push((requests, sample.collect()));
            steps.push(join(&plan, shares, &mut earlier)?);
        }
        let wrong = steps.iter().map(|step| step.wrong).sum();
        let good_spectra = || steps.iter().map(|step| step.batches.spectra_per_s);
        let best = good_spectra().fold(0.0, f64::max);
        let shares_of_best_step = good_spectra().map(|rate| rounded(ratio(rate, best))).collect();
        Ok(ScaleReport { machines, steps, shares_of_best_step, checked: 0, wrong, plan, samples })
    }

    /// How many query spectra await the check.
    pub fn sampled(&self) -> usize {
        self.samples.iter().map(|(_, sample)| sample.len()).sum()
    }

    /// Compares the sampled hits with brute force over every spectrum of every covered lab.
    pub fn check(&mut self) {
        let found = sample::check(&self.plan, &std::mem::take(&mut self.samples));
        self.steps.iter_mut().zip(found).for_each(|(step, exactness)| step.add(exactness));
        self.checked = self.steps.iter().map(|step| step.checked).sum();
        self.wrong = self.steps.iter().map(|step| step.wrong).sum();
    }
}

/// `earlier` holds the deposits from before this step, and gains this step's.
fn join(plan: &Plan, mut shares: Vec<Share>, earlier: &mut Freshness) -> anyhow::Result<Report> {
    let present: BTreeSet<usize> = shares.iter().map(|share| share.options.machine).collect();
    let is_one_run = shares.iter().all(|share| share.query_stream == shares[0].query_stream);
    ensure!(
        is_one_run && present.len() == shares.len(),
        "these folders hold the results of different runs, or some of them twice"
    );
    let before = earlier.clone();
    let is_lost = |&lab: &usize| !present.contains(&plan.nodes_of(lab)[0].machine);
    let lost: Vec<usize> = (0..plan.labs.len()).filter(is_lost).collect();
    for Share { freshness, .. } in &mut shares {
        earlier.inherit(freshness);
        lost.iter().for_each(|&lab| freshness.forget(lab));
    }
    shares[0].freshness.inherit(&before);
    let mut report = Report::of_some_machines(plan, shares);
    // A report is meant to be published, so it names no host and no folder.
    report.mesh.hosts.clear();
    (report.mesh.authority, report.mesh.second_dir) = (None, None);
    Ok(report)
}

/// The least, the median and the most.
fn spread(figures: impl IntoIterator<Item = f64>) -> String {
    let mut figures = Vec::from_iter(figures.into_iter().filter(|figure| figure.is_finite()));
    figures.sort_by(f64::total_cmp);
    match figures[..] {
        [least, .., most] => format!("{least:.0} / {:.0} / {most:.0}", figures[figures.len() / 2]),
        [only] => format!("{only:.0}"),
        [] => "unknown".to_owned(),
    }
}

impl ScaleReport {
    /// A line for each machine, with its busy share and the Mbit/s that it sent in each step.
    pub fn by_machine(&self) -> String {
        let senders = self.plan.machines_with_researchers();
        let line = |machine: usize| {
            let figures = self.steps.iter().map(|step| {
                let busy = 100.0 * step.machine_busy[machine];
                format!("{busy:>5.0}% {:>4.0}", step.machine_sent_mbit_per_s[machine])
            });
            let nodes = || self.plan.nodes.iter().filter(|node| node.machine == machine);
            let labs = nodes().filter(|node| matches!(node.duty, Duty::Lab { .. })).count();
            let others = nodes().filter(|node| !matches!(node.duty, Duty::Lab { .. } | Duty::Leaf));
            let others = others.map(|node| node.duty.name());
            let others = others.chain(senders.contains(&machine).then_some("researchers"));
            let others = String::from_iter(others.map(|duty| format!(", {duty}")));
            format!("{machine:>7} {}   {labs} labs{others}\n", String::from_iter(figures))
        };
        let lines = String::from_iter((0..self.plan.machines()).map(line));
        format!("machine   busy, and Mbit/s sent, in each step\n{lines}")
    }

    fn write_summary(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\nbatches/s   mean     good   good spectra/s   of the best   busiest   most Mbit/s"
        )?;
        let most = |figures: &[f64]| figures.iter().copied().fold(0.0, f64::max);
        self.steps.iter().zip(&self.shares_of_best_step).try_for_each(|(step, of_the_best)| {
            writeln!(
                f,
                "{:>9} {:>6} {:>7.2}% {:>16} {:>12.0}% {:>8.0}% {:>13.0}",
                step.workload.batches_per_s,
                step.workload.mean_batch,
                100.0 * step.batches.good_share,
                step.batches.spectra_per_s,
                100.0 * of_the_best,
                100.0 * most(&step.machine_busy),
                most(&step.machine_sent_mbit_per_s)
            )
        })
    }

    fn write_machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (heard, all) = (self.machines.len(), self.plan.machines());
        writeln!(f, "{heard} of {all} machines left results. The least, the median and the most:")?;
        let since_start = |vitals: &Vitals, time: Option<u64>| time?.checked_sub(vitals.began_at);
        let mut row = |name: &str, figure: &dyn Fn(&Vitals) -> Option<u64>| {
            let figures = self.machines.iter().filter_map(figure).map(|figure| figure as f64);
            writeln!(f, "  {name:<38} {}", spread(figures))
        };
        row("thousands of spectra", &|v| Some(v.spectra / 1000))?;
        row("seconds until its labs were filled", &|v| since_start(v, v.filled_at))?;
        row("seconds until the first step", &|v| since_start(v, v.first_step_at))?;
        row("least free memory, MiB", &|v| Some(v.least_free_memory_mib))?;
        row("the same during the steps", &|v| v.least_free_memory_in_steps_mib)?;
        row("least free on the first disk, MiB", &|v| Some((*v.free_disk_mib.first()?)?.1))?;
        row("least free on the second disk, MiB", &|v| Some((*v.free_disk_mib.get(1)?)?.1))?;
        let unfilled = self.machines.iter().filter(|vitals| vitals.filled_at.is_none());
        writeln!(f, "  never filled: {:?}", Vec::from_iter(unfilled.map(|v| v.machine)))?;
        let mut warnings = BTreeMap::new();
        for Vitals { machine, ended, warnings: theirs, .. } in &self.machines {
            ended
                .iter()
                .try_for_each(|node| writeln!(f, "  ENDED on machine {machine}: {node}"))?;
            add_all(&mut warnings, theirs.clone());
        }
        commonest(warnings).try_for_each(|(warning, count)| writeln!(f, "  {count:>7} x {warning}"))
    }
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_machines(f)?;
        for (number, step) in (1..).zip(&self.steps) {
            let (mean, seconds) = (step.workload.mean_batch, step.workload.seconds);
            writeln!(f, "\nStep {number}: a mean of {mean} for {seconds} s\n{step}")?;
            writeln!(
                f,
                "machines: {}% busy; Mbit/s received {}, sent {}",
                spread(step.machine_busy.iter().map(|busy| 100.0 * busy)),
                spread(step.machine_received_mbit_per_s.iter().copied()),
                spread(step.machine_sent_mbit_per_s.iter().copied())
            )?;
            let mut missed = Vec::from_iter(&step.batches.missed_by_machine);
            missed.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
            missed.truncate(8);
            writeln!(f, "machines most often missed, and in how many batches: {missed:?}")?;
        }
        self.write_summary(f)?;
        write!(f, "\nIn all: {} spectra checked, {} wrong", self.checked, self.wrong)
    }
}
