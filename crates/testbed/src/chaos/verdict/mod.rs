//! A run's history, held against the promises and the floors.

mod answers;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::access::{self, SearchOutcome};
use super::history::{Attempt, Blow, History};
use super::losses::Numberings;
use super::removals::{self, Removal};
use super::schedule::{Harm, Track};
use crate::checker::{
    LostBatch, Outcome, Promise, RECOVERY, Record, SentSearch, Shortfall, Violation,
};

/// Refusing everything, or covering nothing, keeps every promise. These floors rule that out.
const FLOOR: f64 = 0.9;
/// How long a gateway has to get going after a fault of its own.
const GATEWAY_GRACE: Duration = Duration::from_secs(2);
/// Of each kind, so that a flood of late answers cannot hide a wrong one.
const MAX_SHOWN: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub faults: usize,
    pub policy_changes: usize,
    /// Searches that a lab answered or declined under a changing policy or a small budget.
    pub access_decisions: usize,
    /// Blocks that one node of a lab accepted, whether or not it could tell the others.
    pub blocks: usize,
    /// Departures of labs, revoked tokens, and researchers taken out of a group.
    pub removals: usize,
    /// Replies that showed whether one of those was in force.
    pub removal_probes: usize,
    pub restores: usize,
    /// How often a restore and the loss of a lab's only ledger left no record of some time.
    pub losses: usize,
    pub answers: u64,
    /// Those that started from guessed thresholds.
    pub guessed_batches: u64,
    /// Those of them that were searched again for it.
    pub repaired_batches: u64,
    /// Broken promises, crashes, failures to heal and missed floors.
    pub violations: usize,
    /// How many of them broke each promise.
    pub broken: BTreeMap<Promise, usize>,
    /// The first few of each kind.
    pub details: Vec<String>,
    /// Query spectra whose hits were compared with the oracle's.
    pub checked: u64,
    pub judged_batches: u64,
    pub good_share: f64,
    pub shortfalls: BTreeMap<Shortfall, u64>,
    /// For how many batches a healthy lab was missing with each reason.
    pub missing_reasons: BTreeMap<String, u64>,
    /// A line for each batch that was not good, with the second in which it was sent.
    #[serde(skip)]
    pub lost_batches: String,
    /// The longest that a batch was sent after its time. It excuses nothing, but a high figure
    /// says that the machine was too busy to offer the load.
    pub worst_client_lag_ms: u128,
    pub deposits: usize,
    pub withdrawals: usize,
    pub judged_deposits: usize,
    pub acknowledged_share: f64,
    /// By role and kind of fault, in rising order.
    pub recovery_ms: BTreeMap<String, Vec<u64>>,
}

/// `labs` gives each lab's name and its number of nodes.
pub fn judge(
    seed: u64,
    history: History,
    labs: &[(String, usize)],
    deadline_slack: Duration,
) -> Report {
    let History {
        searches,
        files,
        revived: _,
        first_attempts,
        withdrawals,
        access,
        blocks,
        removals,
        blows,
        restores,
        losses,
        guesses: [guessed_batches, repaired_batches],
        mut violations,
        mut failures,
    } = history;
    for removal in &removals {
        violations.extend(removals::violations(removal, &restores, &blows));
    }
    for record in &access {
        violations.extend(access::violations(record, &labs[record.lab].0, &blows));
    }
    let prolonged = prolong_stranded(&blows);
    let searches = searches.into_iter().map(|(gateway, mut search)| {
        let span = search.sent..search.finished;
        let touches = |blow: &&Blow| blow.hit(&gateway) && blow.touches(&span, GATEWAY_GRACE);
        if prolonged.iter().any(|blow| touches(&blow)) {
            // A stranded gateway need not answer, but it is running, and must say so in time.
            let touching: Vec<_> = blows.iter().filter(touches).collect();
            violations.extend(late_despite(&gateway, &touching, &search, deadline_slack));
            search.gateway_working = false;
        }
        (gateway, search)
    });
    let searches: Vec<_> = searches.collect();
    let lags = searches.iter().map(|(_, search)| search.sent.saturating_sub(search.scheduled));
    let worst_client_lag_ms = lags.max().unwrap_or_default().as_millis();
    let departure = |removal: &Removal| {
        Some((labs[removal.subject.departing_lab()?].0.clone(), removal.first_sent))
    };
    // A fault on one of a lab's several nodes excuses nothing.
    let outages = prolonged.iter().filter(|blow| blow.is_outage);
    let setting = Record {
        labs: labs.iter().map(|lab| lab.0.clone()).collect(),
        departures: removals.iter().filter_map(departure).collect(),
        lab_faults: outages
            .filter_map(|blow| Some((labs[blow.lab?].0.clone(), blow.during.clone())))
            .collect(),
        deadline_slack,
        ..Record::default()
    };
    let gateways = BTreeMap::from_iter(searches.iter().map(|(at, it)| (it.sent, at.clone())));
    let mut verdict =
        answers::check(&setting, &Numberings::new(&files, &withdrawals, &losses), searches);
    verdict.lost.sort_by_key(|batch| batch.sent);
    let lost_batches = String::from_iter(verdict.lost.iter().map(|batch| {
        let LostBatch { sent, shortfall, missing } = batch;
        format!("{:8.3} {} {shortfall:?} {missing:?}\n", sent.as_secs_f64(), gateways[sent])
    }));
    violations.extend(verdict.violations.iter().cloned());

    let judged: Vec<_> = first_attempts
        .iter()
        .filter(|attempt| !is_excused(attempt, labs[attempt.lab].1, &blows))
        .collect();
    let acknowledged = judged.iter().filter(|attempt| attempt.refusal.is_none()).count();
    let acknowledged_share = acknowledged as f64 / judged.len().max(1) as f64;
    if verdict.good_share() < FLOOR {
        failures.push(format!(
            "only {} of {} batches to a working gateway were good",
            verdict.good, verdict.judged
        ));
    }
    if acknowledged_share < FLOOR {
        failures.push(format!(
            "only {acknowledged} of {} deposits to a healthy lab were acknowledged",
            judged.len()
        ));
    }

    let mut recovery_ms: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for blow in &blows {
        let times =
            recovery_ms.entry(format!("{}: {}", blow.track.role(), blow.fault.harm)).or_default();
        times.extend(blow.recovery.map(|recovery| recovery.as_millis() as u64));
        times.sort();
    }
    let mut details: Vec<_> = failures.iter().take(MAX_SHOWN).cloned().collect();
    let mut broken = BTreeMap::new();
    for violation in &violations {
        let count = broken.entry(violation.promise).or_default();
        *count += 1;
        details.extend((*count <= MAX_SHOWN).then(|| violation.to_string()));
    }
    Report {
        seed,
        faults: blows.len(),
        policy_changes: access.iter().map(|record| record.changes.len() - 1).sum(),
        access_decisions: (access.iter())
            .flat_map(|record| record.searches.iter().chain(&record.budgeted_searches))
            .filter(|search| search.outcome != SearchOutcome::Unknown)
            .count(),
        blocks,
        removals: removals.len(),
        removal_probes: removals.iter().map(|removal| removal.probes.len()).sum(),
        restores: restores.len(),
        losses: losses.len(),
        answers: verdict.answers,
        guessed_batches,
        repaired_batches,
        violations: violations.len() + failures.len(),
        broken,
        details,
        checked: verdict.checked,
        judged_batches: verdict.judged,
        good_share: verdict.good_share(),
        shortfalls: verdict.shortfalls(),
        missing_reasons: verdict.missing_reasons(),
        lost_batches,
        worst_client_lag_ms,
        deposits: files.len(),
        withdrawals: withdrawals.len(),
        judged_deposits: judged.len(),
        acknowledged_share,
        recovery_ms,
    }
}

/// A lab or gateway that restarts while the directory has no majority cannot tell what it has missed,
/// so the promises oblige it to stay out. Its fault lasts until the majority is back, or until it
/// is seen to serve if that is sooner. No other node is excused by the directory's absence.
fn prolong_stranded(blows: &[Blow]) -> Vec<Blow> {
    let outages = || blows.iter().filter(|blow| blow.track == Track::Directory && blow.is_outage);
    let prolong = |mut blow: Blow| {
        let restarted = blow.fault.harm.stops_process() && blow.fault.harm != Harm::Pause;
        if let Some(outage) = outages().find(|outage| outage.during.contains(&blow.during.end))
            && let Some(recovery) = blow.recovery.filter(|_| restarted)
        {
            blow.during.end = outage.during.end.min(blow.during.end + recovery);
        }
        blow
    };
    blows.iter().cloned().map(prolong).collect()
}

/// A gateway that is merely cut off must still answer or refuse in time, and one that wakes from a
/// pause must not answer a request whose deadline has passed.
fn late_despite(
    gateway: &str,
    blows: &[&Blow],
    search: &SentSearch,
    slack: Duration,
) -> Option<Violation> {
    let took = search.took;
    let is_bound = |blow: &&Blow| match (blow.fault.harm, &search.outcome) {
        (Harm::Pause, Outcome::Answer(_)) => true,
        (harm, _) => !harm.stops_process(),
    };
    let is_late = match search.outcome {
        Outcome::Answer(_) => took > search.request.deadline() + slack,
        Outcome::Refusal { .. } => false,
        Outcome::Nothing(_) => true,
    };
    (is_late && blows.iter().all(is_bound)).then(|| {
        let harm = blows.first().map_or("stranded".into(), |blow| blow.fault.harm.to_string());
        Promise::Timely.broken(format!(
            "{gateway} ({harm}) took {took:.3?} over a search sent at {:.3?}",
            search.sent
        ))
    })
}

/// A deposit needs a directory majority, the node that it was sent to, and a second disk.
fn is_excused(attempt: &Attempt, nodes: usize, blows: &[Blow]) -> bool {
    blows.iter().filter(|blow| blow.touches(&attempt.during, RECOVERY)).any(|blow| match blow.lab {
        Some(lab) => lab == attempt.lab && (nodes <= 2 || blow.hit(&attempt.node)),
        None => blow.track == Track::Directory && blow.is_outage,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{:<40}{:>7}{:>13}{:>12}",
            "recovery after", "faults", "median ms", "worst ms"
        )?;
        for (fault, times) in &self.recovery_ms {
            if let Some(worst) = times.last() {
                writeln!(
                    out,
                    "{fault:<40}{:>7}{:>13}{worst:>12}",
                    times.len(),
                    times[times.len() / 2]
                )?;
            }
        }
        writeln!(
            out,
            "\n{} faults, {} answers, {} query spectra checked, {} deposits, {} withdrawals",
            self.faults, self.answers, self.checked, self.deposits, self.withdrawals
        )?;
        let (guessed, repaired) = (self.guessed_batches, self.repaired_batches);
        writeln!(out, "{guessed} batches had guessed thresholds, and {repaired} were repaired")?;
        let (changes, decisions) = (self.policy_changes, self.access_decisions);
        writeln!(out, "{changes} changes of policy, and {decisions} searches held against them")?;
        let Report { blocks, removals, removal_probes, restores, losses, .. } = self;
        writeln!(
            out,
            "{blocks} blocks, and {removals} other removals with {removal_probes} probes"
        )?;
        writeln!(out, "{restores} restores, and {losses} times that a lab's only ledger went too")?;
        let (good, acknowledged) = (self.good_share * 100.0, self.acknowledged_share * 100.0);
        writeln!(
            out,
            "{good:.1}% of {} batches to a working gateway were good",
            self.judged_batches
        )?;
        writeln!(
            out,
            "{acknowledged:.1}% of {} deposits to a healthy lab were acknowledged at once",
            self.judged_deposits
        )?;
        writeln!(out, "the client itself ran up to {} ms late", self.worst_client_lag_ms)?;
        write!(out, "{} violations", self.violations)?;
        for (promise, count) in &self.broken {
            write!(out, ", {count} of them {promise:?}")?;
        }
        self.details.iter().try_for_each(|detail| write!(out, "\n  {detail}"))
    }
}
