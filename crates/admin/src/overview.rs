//! The whole mesh at a glance, from the directory and the nodes' check-ins there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use directory::{Cause, DirectoryError, LabSummary, LastCheckIn, Phase, ReplicaStatus, Roster};
use net::{Identity, Role};
use serde::Serialize;
use spectra::LabId;

use crate::AdminFolder;
use crate::conduct::Conduct;
use crate::diagnosis::{Diagnosis, Evidence, Witnesses};
use crate::gaps::{Gaps, absences};
use crate::purpose::nodes_with_several_keys;

/// Gateways and aggregators check in every two seconds.
const SILENT_AFTER: Duration = Duration::from_secs(8);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize)]
pub struct Overview {
    /// Every replica, gateway, aggregator and member lab is doing its job.
    pub healthy: bool,
    pub directory: Vec<ReplicaLine>,
    /// Those that have checked in or were certified here, unless revoked, from the top tier down.
    pub nodes: Vec<NodeLine>,
    /// Nothing while the directory has no majority.
    pub labs: Option<Vec<LabLine>>,
    pub researchers: Option<u64>,
    pub releases: crate::Releases,
    /// What the administrator must know, though nothing is out of order now.
    pub warning: Option<String>,
    /// Some node lacks a fresh report, which a replica that is down or has just started may have had.
    #[serde(skip)]
    may_lack_reports: bool,
}

impl Overview {
    /// For when there are no [`labs`](Self::labs).
    pub fn why_no_labs(&self) -> String {
        match self.directory.iter().find(|line| line.state == "leading") {
            Some(ReplicaLine { trouble: Some(waiting), .. }) => {
                format!("the directory is {waiting}")
            }
            Some(_) => "the directory has a leader, but has not answered".to_owned(),
            None => "the directory has no majority".to_owned(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct ReplicaLine {
    pub address: String,
    pub state: &'static str,
    pub term: Option<u64>,
    pub applied: Option<u64>,
    /// As a Unix time.
    pub certificate_ends: Option<i64>,
    pub trouble: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct NodeLine {
    pub name: String,
    pub tier: &'static str,
    pub labs_up: usize,
    /// Of an aggregator, as it has registered them.
    pub region: Option<String>,
    pub address: Option<String>,
    pub draining: bool,
    /// As a Unix time.
    pub certificate_ends: Option<i64>,
    pub trouble: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct LabLine {
    pub name: String,
    pub contact: String,
    pub suspended: bool,
    pub deposits: u32,
    pub retired: u32,
    pub spectra: u64,
    pub revoked: bool,
    /// It is `revoked` by its own wish.
    pub has_left: bool,
    pub trouble: Option<String>,
    /// The gateways that do not cover it, each with the reason that its answers would give.
    pub missing_at: BTreeMap<String, String>,
    /// Of the queries of the last five to ten minutes, if there were enough.
    pub first_hit_share: Option<f64>,
    /// Grounds for a look, and perhaps for a suspension. They do not make the mesh unhealthy.
    pub warnings: Vec<String>,
    /// What the lab's own nodes warn of, such as memory that is nearly full. Nor do these.
    pub node_warnings: Vec<String>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
}

impl AdminFolder {
    /// An [overview](Self::overview) for which the nodes that have lost their replica have had time
    /// to report to another.
    pub async fn settled_overview(&self) -> anyhow::Result<Overview> {
        let began = Instant::now();
        loop {
            let is_last = began.elapsed() >= SILENT_AFTER;
            let overview = self.overview().await?;
            if is_last || !overview.may_lack_reports || overview.labs.is_none() {
                return Ok(overview);
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    pub async fn overview(&self) -> anyhow::Result<Overview> {
        let client = self.directory().await?;
        let (statuses, roster, mut last_check_ins, chart) = tokio::join!(
            client.status(),
            client.roster_at_any_level(),
            client.call_roll(),
            client.chart()
        );
        let roster = roster.ok();
        let mut revoked = roster.as_ref().map(Roster::revoked).unwrap_or_default();
        revoked.merge(self.known_revoked()?);
        last_check_ins.retain(|seen| !revoked.covers(&seen.node));

        let releases = self.releases(&statuses, roster.as_ref(), &last_check_ins, SILENT_AFTER)?;

        let uptimes = statuses.iter().map(|it| it.as_ref().map_or(0, |it| it.vitals.uptime_s));
        let remembered = Duration::from_secs(uptimes.min().unwrap_or(0).into());
        let directory: Vec<_> =
            self.replicas.in_use().iter().zip(statuses).map(replica_line).collect();
        let mut nodes: Vec<_> = last_check_ins.iter().filter_map(node_line).collect();
        nodes.sort_by_key(|(rank, _)| *rank);
        let mut nodes: Vec<_> = nodes.into_iter().map(|(_, line)| line).collect();
        for station in chart.iter().flat_map(|chart| &chart.stations) {
            if let Some(line) =
                nodes.iter_mut().find(|line| line.name == station.name && line.tier != "gateway")
            {
                (line.region, line.address) =
                    (Some(station.region.clone()), Some(station.address.clone()));
                line.draining = station.is_draining;
            }
        }
        let (shut_out, certified): (Vec<_>, Vec<_>) =
            self.all_certified()?.into_iter().partition(|node| revoked.covers(node));
        let labs_of =
            |nodes: &[Identity]| BTreeSet::from_iter(nodes.iter().filter_map(Identity::lab_id));
        let is_without_a_key = |old: &&Identity| {
            !certified.iter().any(|it| (it.lab_id(), &it.name) == (old.lab_id(), &old.name))
        };
        let given_up = BTreeSet::from_iter(
            shut_out.iter().filter(is_without_a_key).filter_map(Identity::lab_id),
        );
        let shut_out = &labs_of(&shut_out) - &labs_of(&certified);
        let keys = certified.iter().chain(last_check_ins.iter().map(|seen| &seen.node));
        let mut twins = nodes_with_several_keys(keys);
        let unheard = unheard(certified, &last_check_ins);
        nodes.extend(unheard_lines(&unheard));
        let is_stale = |seen: &LastCheckIn| seen.age >= SILENT_AFTER || is_mute(seen);
        let may_lack_reports = remembered < SILENT_AFTER
            && (!unheard.is_empty() || last_check_ins.iter().any(is_stale));
        let labs = roster.as_ref().map(|roster| {
            let diagnoses = diagnoses(roster, &last_check_ins, remembered, &shut_out, &unheard);
            let lines = lab_lines(roster, &last_check_ins).into_iter().zip(diagnoses);
            let short = labs_that_miss_a_node(&last_check_ins);
            let lines = lines.zip(&roster.labs);
            Vec::from_iter(lines.map(|((mut line, found), lab)| {
                line.warnings.extend(twins.remove(&lab.id).into_iter().flatten());
                line.with(found, short.contains(&lab.id), given_up.contains(&lab.id))
            }))
        });
        let healthy = directory.iter().all(|line| line.trouble.is_none())
            && nodes.iter().all(|line| line.trouble.is_none())
            && labs.as_ref().is_some_and(|labs| labs.iter().all(|line| line.trouble.is_none()));
        let found_by = roster.as_ref().and_then(|roster| roster.loss_reported_by.as_ref());
        let warning = found_by.map(|finder| directory::loss_warning(finder));
        let researchers = roster.map(|roster| roster.researchers);
        Ok(Overview {
            healthy,
            directory,
            nodes,
            labs,
            researchers,
            releases,
            warning,
            may_lack_reports,
        })
    }
}

impl LabLine {
    /// A silent or revoked node is trouble while the others miss it. Otherwise the lab has taken it out
    /// of `peers`.
    fn with(self, diagnosis: Diagnosis, misses_a_node: bool, has_revoked_node: bool) -> LabLine {
        let silent = diagnosis.findings.iter().find(|it| it.is_of_silence() && misses_a_node);
        let silent = silent.map(|it| it.node.as_ref().unwrap_or(&self.name));
        let trouble = self.trouble.or(silent.map(|node| format!("{node} does not report")));
        let is_listed =
            || "a node in its `peers` is down; if that is the revoked one, take it out".into();
        let trouble = trouble.or_else(|| (misses_a_node && has_revoked_node).then(is_listed));
        LabLine { trouble, diagnosis, ..self }
    }
}

fn replica_line(
    (address, status): (&String, Result<ReplicaStatus, DirectoryError>),
) -> ReplicaLine {
    let (state, trouble) = match &status {
        Err(DirectoryError::Unavailable(reason)) => ("unreachable", Some(reason.clone())),
        Err(error) => ("unreachable", Some(error.to_string())),
        Ok(status) => {
            let waiting = Some(format!("waiting for {}", status.waiting_for));
            match status.phase {
                Phase::Leading => ("leading", waiting.filter(|_| status.awaits_keepers())),
                Phase::Following => ("following", None),
                Phase::Joining => ("joining", waiting),
                Phase::Leaderless => ("leaderless", waiting),
            }
        }
    };
    let certificate_ends = status.as_ref().ok().map(|status| status.vitals.certificate_ends);
    let (term, applied) = status.ok().map(|status| (status.term, status.applied_index)).unzip();
    ReplicaLine { address: address.clone(), state, term, applied, certificate_ends, trouble }
}

/// With the tier's rank from the top.
fn node_line(seen: &LastCheckIn) -> Option<(u8, NodeLine)> {
    let (rank, tier) = match seen.node.role {
        Role::Gateway => (0, "gateway"),
        Role::Aggregator if seen.report.is_top_tier => (1, "regional"),
        Role::Aggregator => (2, "leaf"),
        Role::Directory => (3, "directory"),
        _ => return None,
    };
    let mute = || is_mute(seen).then(|| "it has not said which labs it covers".to_owned());
    let (labs_up, trouble) = match seen.age < SILENT_AFTER {
        true => (seen.report.labs_up.len(), seen.report.problem.clone().or_else(mute)),
        false => (0, Some(format!("silent for {} s", seen.age.as_secs()))),
    };
    let certificate_ends = Some(seen.report.vitals.certificate_ends).filter(|end| *end > 0);
    Some((
        rank,
        NodeLine {
            name: seen.node.name.clone(),
            tier,
            labs_up,
            certificate_ends,
            trouble,
            ..NodeLine::default()
        },
    ))
}

fn labs_that_miss_a_node(check_ins: &[LastCheckIn]) -> BTreeSet<LabId> {
    let misses = |seen: &&LastCheckIn| {
        let mut symptoms = seen.report.vitals.symptoms.iter();
        seen.age < SILENT_AFTER && symptoms.any(|it| it.cause.parse() == Ok(Cause::MissingPeer))
    };
    check_ins.iter().filter(misses).filter_map(|seen| seen.node.lab_id()).collect()
}

fn is_mute(seen: &LastCheckIn) -> bool {
    seen.node.role == Role::Gateway && seen.report.roll_call.is_none()
}

/// The replicas forget a node some time after its last check-in, and when they restart.
fn unheard(mut certified: Vec<Identity>, check_ins: &[LastCheckIn]) -> Vec<Identity> {
    let key = |node: &Identity| (node.role.as_str(), node.lab_id(), node.name.clone());
    let heard = BTreeSet::from_iter(check_ins.iter().map(|seen| key(&seen.node)));
    certified.retain(|node| {
        matches!(node.role, Role::Gateway | Role::Aggregator | Role::Lab)
            && !heard.contains(&key(node))
    });
    certified
}

fn unheard_lines(unheard: &[Identity]) -> Vec<NodeLine> {
    let of_tiers = unheard.iter().filter(|node| node.role != Role::Lab);
    let unheard = BTreeSet::from_iter(of_tiers.map(|node| (node.role.as_str(), node.name.clone())));
    let line = |(tier, name)| {
        let trouble = format!(
            "silent; if it is gone for good, run `spectramesh admin revoke-certificate {name}`"
        );
        NodeLine { name, tier, labs_up: 0, trouble: Some(trouble), ..NodeLine::default() }
    };
    unheard.into_iter().map(line).collect()
}

fn lab_lines(roster: &Roster, last_check_ins: &[LastCheckIn]) -> Vec<LabLine> {
    let gaps = Gaps::of(last_check_ins);
    let complaint = |seen: &LastCheckIn| {
        Some((
            seen.node.lab_id()?,
            format!("{}: {}", seen.node.name, seen.report.problem.as_ref()?),
        ))
    };
    // A silent node may have been removed, so its last word counts only if its lab has no later one.
    let is_recent = |seen: &LastCheckIn| seen.age < SILENT_AFTER;
    let recent = last_check_ins.iter().filter(|seen| is_recent(seen));
    let heard: BTreeSet<_> = recent.map(|seen| seen.node.lab_id()).collect();
    let counts = |seen: &&LastCheckIn| is_recent(seen) || !heard.contains(&seen.node.lab_id());
    let mut complaints: BTreeMap<_, _> =
        last_check_ins.iter().filter(counts).filter_map(complaint).collect();
    let mut node_warnings = BTreeMap::<_, Vec<_>>::new();
    for seen in last_check_ins.iter().filter(|seen| is_recent(seen)) {
        if let (Some(lab), Some(warning)) = (seen.node.lab_id(), &seen.report.warning) {
            node_warnings.entry(lab).or_default().push(format!("{}: {warning}", seen.node.name));
        }
    }
    let is_witness = |seen: &&LastCheckIn| seen.node.role != Role::Lab && seen.age < SILENT_AFTER;
    let conduct = Conduct::of(&roster.labs, last_check_ins.iter().filter(is_witness));
    let line = |lab: &LabSummary| {
        let is_searched = !lab.revoked && !lab.suspended;
        let gap = gaps.trouble(lab.id).filter(|_| is_searched);
        let unconfirmed = "it has not confirmed its records since the directory restarted";
        let unconfirmed = (!lab.is_confirmed).then(|| unconfirmed.to_owned());
        let troubles =
            Vec::from_iter(complaints.remove(&lab.id).or(unconfirmed).into_iter().chain(gap));
        LabLine {
            name: lab.name.clone(),
            contact: lab.contact.clone(),
            suspended: lab.suspended,
            first_hit_share: conduct.first_hit_share(lab.id),
            warnings: if lab.revoked { Vec::new() } else { conduct.warnings(lab) },
            node_warnings: node_warnings.remove(&lab.id).unwrap_or_default(),
            deposits: lab.deposits,
            retired: lab.retired,
            spectra: lab.spectra,
            revoked: lab.revoked,
            has_left: lab.has_left,
            missing_at: if is_searched { gaps.missing_at(lab.id) } else { BTreeMap::new() },
            trouble: (!lab.revoked && !troubles.is_empty()).then(|| troubles.join("; ")),
            diagnosis: Diagnosis::default(),
        }
    };
    roster.labs.iter().map(line).collect()
}

/// In the roster's order.
fn diagnoses(
    roster: &Roster,
    check_ins: &[LastCheckIn],
    remembered: Duration,
    shut_out: &BTreeSet<LabId>,
    unheard: &[Identity],
) -> Vec<Diagnosis> {
    let (gaps, mut witnesses) = (Gaps::of(check_ins), Witnesses::by_lab(check_ins));
    let absences = absences(check_ins);
    let evidence = roster.labs.iter().map(|lab| Evidence {
        lab,
        witnesses: witnesses.remove(&lab.id).unwrap_or_default(),
        missing_at: gaps.is_known().then(|| gaps.missing_at(lab.id)),
        absent_for: absences.get(&lab.id).copied(),
        level: roster.level,
        remembered,
        is_shut_out: shut_out.contains(&lab.id),
        unheard: (unheard.iter().filter(|node| node.lab_id() == Some(lab.id)))
            .map(|node| node.name.clone())
            .collect(),
    });
    evidence.map(Evidence::diagnose).collect()
}

#[cfg(test)]
mod tests {
    use directory::NodeStatus;
    use net::Identity;

    use super::*;

    #[test]
    fn a_node_is_not_heard_through_a_namesake() {
        let node = Identity::node(Role::Aggregator, "m1");
        let others = [Identity::node(Role::Gateway, "m1"), Identity::lab("m1", LabId(0), "hill")];
        let certified = others.iter().chain([&node]).cloned().collect();
        let (report, age, heard) = Default::default();
        assert_eq!(unheard(certified, &[LastCheckIn { node, report, age, heard }]), others);
    }

    #[test]
    fn the_complaint_of_a_silent_node_counts_only_if_its_whole_lab_is_silent() {
        let seen = |node, problem: &str, age| LastCheckIn {
            node: Identity::lab(node, LabId(0), "hill"),
            report: NodeStatus { problem: Some(problem.into()), ..NodeStatus::default() },
            age,
            heard: Default::default(),
        };
        let hill = LabSummary {
            id: LabId(0),
            name: "hill".into(),
            contact: String::new(),
            suspended: false,
            deposits: 0,
            retired: 0,
            spectra: 0,
            is_confirmed: true,
            revoked: false,
            has_left: false,
        };
        let roster = Roster { labs: vec![hill], ..Roster::default() };
        let all = [seen("here", "damaged", Duration::ZERO), seen("gone", "alone", SILENT_AFTER)];
        let trouble = |check_ins| lab_lines(&roster, check_ins).remove(0).trouble.unwrap();
        assert_eq!(trouble(&all), "here: damaged; no gateway reaches it");
        assert_eq!(trouble(&all[1..]), "gone: alone; no gateway reaches it");
    }
}
