//! Sends each batch at its time, whatever became of earlier ones, and judges what comes back.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;

use super::bodies::Supply;
use super::client_links::ClientLinks;
use super::coverage::Covered;
use super::lost_region::LostRegion;
use super::restarts::AfterKill;
use super::sample::Sample;
use super::tally::{BatchTally, LateCause, add_all};
use super::workload::{Batch, Schedule, Workload};
use super::{faults, skim};
use crate::checker::{Freshness, GOOD_WAIT, LabFaults, Members, Promise, Shortfall, Violation};
use crate::http::Reply;
use crate::load::{Clock, Researcher, TimedClient};
use crate::mesh::LocalMesh;

/// A researcher gives up this long after a batch's time. It bounds the batches under way.
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_VIOLATIONS_KEPT: usize = 10_000;

pub struct Observations {
    pub batches: BatchTally,
    pub greedy: BatchTally,
    pub freshness: Freshness,
    pub sample: Sample,
    pub violations: Vec<Violation>,
}

pub struct Researchers {
    researchers: Vec<Researcher>,
    /// Their time is added to each wait, and not slept.
    links: ClientLinks,
    workload: Workload,
    members: Members,
    machine_of_lab: Vec<usize>,
    /// A lab that is covered with fewer deposits than it should start with is as good as missing.
    prefilled_deposits: Vec<u32>,
    /// In order.
    slow_labs: Vec<usize>,
    killed_labs: Vec<usize>,
    faults: LabFaults,
    lost_region: Option<LostRegion>,
    observations: Mutex<Observations>,
}

impl Researchers {
    pub fn new(mesh: &LocalMesh, workload: &Workload, schedule: &Schedule, sample: Sample) -> Self {
        let (all, regions) = (&mesh.file.researchers, mesh.plan.regions);
        let mut clients = HashMap::new();
        let mut client_of = |url: &String| {
            let new = || Arc::new(TimedClient::new(url, &mesh.http));
            clients.entry(url.clone()).or_insert_with(new).clone()
        };
        let researchers = all.iter().zip(0..).map(|(own, number)| {
            let is_homeless = workload.kill_region == Some(number % regions);
            let next = (number % regions + 1) as usize % all.len();
            let gateways = &if is_homeless { &all[next] } else { own }.gateways;
            Researcher::new(&own.token, gateways.iter().map(&mut client_of))
        });
        let mut faults = faults::excuses(&mesh.plan, workload, schedule);
        Researchers {
            researchers: researchers.collect(),
            links: ClientLinks::new(mesh),
            workload: workload.clone(),
            members: Members::new(mesh.plan.lab_names()),
            machine_of_lab: (0..mesh.plan.labs.len())
                .map(|lab| mesh.plan.nodes_of(lab)[0].machine)
                .collect(),
            prefilled_deposits: (mesh.plan.labs.iter())
                .map(|lab| lab.collection.prefilled_deposits())
                .collect(),
            slow_labs: workload.slowdown.labs(&mesh.plan),
            killed_labs: schedule.killed_labs.clone(),
            lost_region: LostRegion::new(&mesh.plan, workload, schedule, &mut faults),
            faults,
            observations: Mutex::new(Observations {
                batches: BatchTally::default(),
                greedy: BatchTally::default(),
                freshness: Freshness::new(mesh.plan.labs.len()),
                sample,
                violations: Vec::new(),
            }),
        }
    }

    /// Stops early once more than `give_up_after` batches were not good.
    pub async fn run(self, supply: Supply, clock: Clock, give_up_after: u64) -> Observations {
        let (shared, is_hopeless) = (Arc::new(self), &AtomicBool::new(false));
        let batches = futures::stream::unfold(supply, move |mut supply| async move {
            let (batch, body) = supply.next().await.filter(|_| !is_hopeless.load(Relaxed))?;
            Some(((batch.scheduled, (batch, body)), supply))
        });
        let sending = clock.open_loop(batches, None, |(batch, body)| {
            // A task of its own, so that answers are read and judged on all cores.
            let researchers = shared.clone();
            let asking = tokio::spawn(async move { researchers.ask(batch, body, clock).await });
            async move {
                let not_good = asking.await.expect("judging a batch does not panic");
                is_hopeless.fetch_or(not_good > give_up_after, Relaxed);
            }
        });
        sending.await;
        if !is_hopeless.load(Relaxed) {
            // A machine without researchers sends nothing, and still takes part to the end.
            clock.sleep_until(shared.workload.measured().end).await;
        }
        let researchers = Arc::into_inner(shared).expect("every batch has finished");
        researchers.observations.into_inner().expect("judging a batch does not panic")
    }

    /// Returns how many batches were not good so far.
    async fn ask(&self, batch: Batch, body: Bytes, clock: Clock) -> u64 {
        let researcher = &self.researchers[batch.researcher as usize];
        let (connection, request_bytes) = (self.links.take(batch.researcher), body.len());
        let sent = clock.now();
        let reply = researcher.search(body, clock, batch.scheduled + TIMEOUT).await;
        let at_gateway = reply.as_ref().map_or(Duration::ZERO, |(_, took)| *took);
        let reply = reply.map(|(reply, _)| reply);
        let during = sent..clock.now();
        let bytes = [request_bytes, reply.as_ref().map_or(0, |reply| reply.body.len())];
        let on_the_way = self.links.give_back(batch.researcher, connection, bytes);
        let wait = during.end.saturating_sub(batch.scheduled) + on_the_way;
        let listing = match &reply {
            Ok(Reply { status: 200, body, .. }) => Some(skim::listing(body, &self.members)),
            _ => None,
        };

        let mut seen = self.observations.lock().expect("judging a batch does not panic");
        let (mut missed, mut killed_and_lacking) = (Vec::new(), Vec::new());
        let mut lacked = None;
        let shortfall = match (&reply, &listing) {
            (Err(error), _) => Some((Shortfall::NoAnswer, error.to_string())),
            (Ok(Reply { status: 429 | 503, retry_after: true, body }), _) => {
                let problem = serde_json::from_slice::<api::Problem>(body);
                Some((
                    Shortfall::Refused,
                    problem.map(|problem| problem.detail).unwrap_or_default(),
                ))
            }
            (Ok(reply), None) => {
                let body = String::from_utf8_lossy(&reply.body);
                Some((Shortfall::Wrong, format!("status {} is no refusal: {body}", reply.status)))
            }
            (Ok(_), Some(Err(detail))) => Some((Shortfall::Wrong, detail.clone())),
            (Ok(reply), Some(Ok(listing))) => {
                seen.freshness.answered(listing, during.clone());
                seen.sample.offer(&batch, &reply.body);
                let lacks = |lab: usize| listing.counts[lab] < Some(self.prefilled_deposits[lab]);
                let lacking = (0..listing.counts.len()).filter(|&lab| lacks(lab));
                lacked = self.lost_region.as_ref().map(|_| Vec::from_iter(lacking.clone()));
                missed.extend(lacking.filter(|&lab| !self.faults.excuse(lab, &during)));
                killed_and_lacking.extend(self.killed_labs.iter().filter(|&&lab| lacks(lab)));
                if wait > GOOD_WAIT {
                    Some((Shortfall::Late, "answered late".to_owned()))
                } else {
                    missed.first().map(|&lab| {
                        let reason = match listing.counts[lab] {
                            None => skim::reason(&reply.body, &self.members.names()[lab]),
                            Some(_) => "not filled yet".to_owned(),
                        };
                        (Shortfall::HealthyLabMissing, format!("a healthy lab was {reason}"))
                    })
                }
            }
        };
        if let Some((Shortfall::Wrong, detail)) = &shortfall
            && seen.violations.len() < MAX_VIOLATIONS_KEPT
        {
            seen.violations
                .push(Promise::Exact.broken(format!("batch {}: {detail}", batch.number)));
        }
        if let Some(since_warm_up) = batch.scheduled.checked_sub(self.workload.measured().start) {
            let tally = if batch.greedy { &mut seen.greedy } else { &mut seen.batches };
            let is_in_time = wait <= GOOD_WAIT && matches!(listing, Some(Ok(_)));
            let [others, slow] = self.covered(&during, is_in_time.then_some(&missed));
            tally.coverage.count(since_warm_up.as_secs(), others, slow);
            if let Some(region) = &self.lost_region {
                let is_unreachable = |lab: usize| {
                    let name = &self.members.names()[lab];
                    reply
                        .as_ref()
                        .is_ok_and(|reply| skim::reason(&reply.body, name) == "unreachable")
                };
                region.count(
                    &mut tally.lost_region,
                    (&during, wait),
                    lacked.as_deref(),
                    is_unreachable,
                );
            }
            if !self.killed_labs.is_empty() && Some(sent) >= self.workload.kill_time() {
                tally.after_kill.push(AfterKill {
                    second: since_warm_up.as_secs(),
                    sent_ms: sent.as_millis() as u64,
                    spectra: batch.spectra as u64,
                    is_good: shortfall.is_none(),
                    lacked: is_in_time.then_some(killed_and_lacking),
                });
            }
            if matches!(shortfall, Some((Shortfall::Late, _))) {
                *tally.late.entry(LateCause::of(at_gateway, on_the_way)).or_default() += 1;
            }
            tally.count(since_warm_up.as_secs(), batch.spectra as u64, shortfall);
            let machines = BTreeSet::from_iter(missed.iter().map(|&lab| self.machine_of_lab[lab]));
            add_all(&mut tally.missed_by_machine, machines.into_iter().map(|machine| (machine, 1)));
            tally.send_delays.record(sent.saturating_sub(batch.scheduled));
            match reply {
                Ok(Reply { status: 200, .. }) => tally.answers.record(wait),
                Ok(_) => {
                    tally.refusals.record(wait);
                    tally.refusals_at_gateway.record(at_gateway);
                }
                Err(_) => {}
            }
        }
        seen.batches.not_good()
    }

    /// Of the other labs and of the slow ones. `missed` are the healthy labs that an answer lacked,
    /// if one came in time.
    fn covered(&self, during: &Range<Duration>, missed: Option<&[usize]>) -> [Covered; 2] {
        let group = |lab: usize| usize::from(self.slow_labs.binary_search(&lab).is_ok());
        let slow = self.slow_labs.len() as u64;
        let mut healthy = [self.machine_of_lab.len() as u64 - slow, slow];
        self.faults.excused(during).for_each(|lab| healthy[group(lab)] -= 1);
        let mut covered = missed.map_or([0; 2], |_| healthy);
        missed.into_iter().flatten().for_each(|&lab| covered[group(lab)] -= 1);
        [0, 1].map(|group| Covered { healthy: healthy[group], covered: covered[group] })
    }
}
