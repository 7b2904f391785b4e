//! The standard workload with its stalled labs, the hosts' spells, and the figures of a benchmark.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rustc_hash::FxHashMap;
use spectramesh_search::*;

use crate::cpu::{CORES, Machine, exponential};
use crate::hosts::{self, Host};
use crate::layout::{Layout, lay_out};
use crate::nodes::{Mesh, Role};
use crate::{Case, Options, lab, ms};

const RESEARCHERS: usize = 3000;
const SETTLING: Duration = ms(5000);
const SPELL: Duration = ms(5000);
/// At any time 1% of the labs are stalled, and at least one.
const STALL: Duration = ms(30_000);
const HEALTHY_AFTER: Duration = ms(5000);
/// How long a starved machine is stopped at a time.
const STOP_SECONDS: Range<f64> = 0.01..0.07;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Batch,
    Spell(usize),
    Stall,
    Stop,
}

#[derive(Default)]
pub struct Figures {
    offered: usize,
    /// Why the others were not good, by the first lab that each lacked.
    lost: BTreeMap<String, usize>,
    /// With the researcher's own round trip.
    waits: Vec<Duration>,
    /// In shares of all cores.
    busy: f64,
    stolen: f64,
    lab_us: f64,
}

struct Run<'a> {
    options: &'a Options,
    case: Case,
    mesh: Mesh,
    layout: Layout,
    hosts: Vec<(Host, f64)>,
    /// Apart from the mesh's own, so that a change to the mesh leaves load and hosts as they were.
    random: StdRng,
    measured: Range<Instant>,
    stalls: Vec<(u16, Range<Instant>)>,
    in_flight: FxHashMap<(usize, BatchId), Instant>,
    figures: Figures,
}

pub fn run(options: &Options, hosts: &[Host], case: Case) -> Figures {
    let mut random = StdRng::seed_from_u64(case.seed);
    let hosts = hosts::draw(hosts, options.machines.into(), &options.hosts, &mut random);
    let machines = hosts.iter().map(|&(_, speed)| Machine::new(speed)).collect();
    let mut mesh = Mesh::new(machines, case.mean, StdRng::seed_from_u64(!case.seed));
    mesh.lab_weight = 0.8f64.powi(options.lab_niceness.into());
    let layout = lay_out(&mut mesh, options);
    mesh.run_until(mesh.now + SETTLING);
    let (start, length) = (mesh.now, Duration::from_secs(options.seconds));
    let measured = start + SETTLING..start + SETTLING + length;
    let (stalls, in_flight, figures) = Default::default();
    let spells = (0..hosts.len()).map(Due::Spell);
    let dues = [Due::Batch, Due::Stall].into_iter().chain(options.hosts.starve.map(|_| Due::Stop));
    let mut plan = std::collections::BTreeSet::from_iter(dues.chain(spells).map(|it| (start, it)));
    let mut run =
        Run { options, case, mesh, layout, hosts, random, measured, stalls, in_flight, figures };

    let ends = [run.measured.start, run.measured.end, run.measured.end + case.deadline];
    let [before, after, _] = ends.map(|end| {
        while let Some(&(at, due)) = plan.first().filter(|(at, _)| *at < end) {
            plan.pop_first();
            run.mesh.run_until(at);
            run.collect();
            plan.insert((at + run.carry_out(due, at - start), due));
        }
        run.usage()
    });
    let [all, stolen, by_labs, queries] = [0, 1, 2, 3].map(|nth| after[nth] - before[nth]);
    let mut figures = run.figures;
    let core_seconds = length.as_secs_f64() * (CORES * run.hosts.len()) as f64;
    (figures.busy, figures.stolen) = (all / core_seconds, stolen / core_seconds);
    figures.lab_us = 1e6 * by_labs / queries;
    figures.waits.sort_unstable();
    figures
}

impl Run<'_> {
    /// Returns when it is due again.
    fn carry_out(&mut self, due: Due, elapsed: Duration) -> Duration {
        let (now, random) = (self.mesh.now, &mut self.random);
        match due {
            Due::Batch => {
                let gap = exponential(random) / self.options.batches_per_s;
                self.send();
                Duration::from_secs_f64(gap)
            }
            Due::Spell(machine) => {
                let steal = self.hosts[machine].0.next_spell(&self.options.hosts, random);
                self.mesh.machines[machine].steal = steal;
                if elapsed.is_zero() { SPELL.mul_f64(random.random()) } else { SPELL }
            }
            Due::Stall => {
                let labs = &self.layout.labs;
                let (lab, until) = (random.random_range(0..labs.len()), now + STALL);
                self.mesh.nodes[labs[lab]].stopped_until = Some(until);
                self.stalls.push((lab as u16, now..until));
                STALL / (labs.len() as u32 / 100).max(1)
            }
            Due::Stop => {
                let share = self.options.hosts.starve.unwrap_or_default().clamp(0.001, 0.999);
                let [stopped, running] =
                    [(); 2].map(|()| Duration::from_secs_f64(random.random_range(STOP_SECONDS)));
                let machine = elapsed.div_duration_f64(SPELL) as usize * 11 % self.hosts.len();
                self.mesh.machines[machine].stopped_until = Some(now + stopped);
                stopped + running.mul_f64((1.0 - share) / share)
            }
        }
    }

    fn send(&mut self) {
        let (now, Case { mean, deadline, .. }) = (self.mesh.now, self.case);
        let spread = (mean - 1).min(200 - mean);
        let size = self.random.random_range(mean - spread..=mean + spread);
        let researcher = self.random.random_range(0..RESEARCHERS);
        let (name, gateways) = (researcher.to_string(), &self.layout.gateways);
        let node = gateways[researcher % gateways.len()];
        let Role::Gateway(gateway) = &mut self.mesh.nodes[node].role else { unreachable!() };
        let is_measured = self.measured.contains(&now);
        self.figures.offered += usize::from(is_measured);
        match gateway.admit(&name, now) {
            Ok(priority) => {
                let params =
                    BatchParams { researcher: name.into(), priority, ..Default::default() };
                let packed = PackedBatch::new(&vec![lab::query(); size]);
                let batch = self.layout.view.route(params, packed, &Selection::default());
                let id = gateway.submit(batch, now + deadline * 93 / 100, now);
                self.in_flight.insert((node, id), now);
            }
            Err(_) if is_measured => *self.figures.lost.entry("refused".into()).or_default() += 1,
            Err(_) => {}
        }
        self.mesh.poll(node);
    }

    fn collect(&mut self) {
        for (gateway, id, answered, answer) in self.mesh.answers.drain(..) {
            let sent = self.in_flight.remove(&(gateway, id)).expect("it was sent");
            if !self.measured.contains(&sent) {
                continue;
            }
            let wait = answered - sent + ms(5 + gateway as u64 * 13 % 36);
            let is_healthy = |lab| {
                let mut own = self.stalls.iter().filter(|(it, _)| *it == lab);
                !own.any(|(_, stall)| stall.start < answered && sent < stall.end + HEALTHY_AFTER)
            };
            let lacked = answer.missing.iter().find(|(lab, _)| is_healthy(**lab));
            let lacked = lacked.map(|(_, reason)| format!("{reason:?}").to_lowercase());
            if let Some(why) = lacked.or_else(|| (wait > self.case.deadline).then(|| "late".into()))
            {
                *self.figures.lost.entry(why).or_default() += 1;
            }
            self.figures.waits.push(wait);
        }
    }

    /// The seconds of CPU that all machines have used and lost, those that the labs have used, and their queries.
    fn usage(&self) -> [f64; 4] {
        let (mut used, mut queries) = (Duration::ZERO, 0);
        for node in &self.mesh.nodes {
            if let Role::Lab(_, threads) = &node.role {
                (used, queries) = (used + node.used, queries + threads.queries);
            }
        }
        let stolen: Duration = self.mesh.machines.iter().map(|machine| machine.stolen).sum();
        [self.mesh.used.as_secs_f64(), stolen.as_secs_f64(), used.as_secs_f64(), queries as f64]
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |batches: usize| 100.0 * batches as f64 / self.offered as f64;
        let refused = self.lost.get("refused").copied().unwrap_or_default();
        let good = self.waits.len() + refused - self.lost.values().sum::<usize>();
        let [median, tail] = [50, 99].map(|percentile| {
            self.waits.get(self.waits.len() * percentile / 100).map_or(0, Duration::as_millis)
        });
        let [good, busy, stolen] = [percent(good), 100.0 * self.busy, 100.0 * self.stolen];
        write!(formatter, "{good:.1}% good, {median} and {tail} ms, {busy:.0}% busy, ")?;
        write!(formatter, "{stolen:.0}% stolen, {:.1} µs", self.lab_us)?;
        self.lost
            .iter()
            .try_for_each(|(why, &count)| write!(formatter, ", {:.1}% {why}", percent(count)))
    }
}
