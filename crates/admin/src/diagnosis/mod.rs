//! Why a lab is missing, as far as the rest of the mesh can tell.
//!
//! There are three witnesses: the last word of each of the lab's nodes, the way in which that node's
//! connection to the directory ended, and what the gateways get when they ask the lab.

mod finding;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use directory::{Cause, Ending, LabSummary, LastCheckIn, Vitals, check_in, unix_time};
use net::Role;
use serde::Serialize;
use spectra::LabId;

pub(crate) use self::finding::date;
pub use self::finding::{Finding, span};

/// A lab's node checks in at least every four seconds.
const SILENT_AFTER: Duration = Duration::from_secs(8);
const MOST_CLOCK_ERROR_S: u64 = 300;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Diagnosis {
    /// Every gateway covers the lab. Nothing if the directory could not be asked.
    pub searched: Option<bool>,
    /// The gravest first. Empty if all is well.
    pub findings: Vec<Finding>,
    /// The leaf aggregators that hear it.
    pub leaves: Vec<String>,
    /// Those of which a replica remembers a report.
    pub nodes: Vec<LabNode>,
}

/// One of a lab's nodes, as of its last report.
#[derive(Clone, Debug, Serialize)]
pub struct LabNode {
    pub name: String,
    pub release: String,
    pub heard_seconds_ago: u64,
    pub uptime_seconds: u32,
    /// As a Unix time.
    pub certificate_ends: i64,
    pub leaves: u16,
    pub memory_full_share: f64,
    pub shed_share: f64,
    pub disk_free_bytes: Option<u64>,
}

/// The check-ins that concern one lab.
#[derive(Default)]
pub(crate) struct Witnesses<'a> {
    pub nodes: Vec<&'a LastCheckIn>,
    leaves: Vec<String>,
}

impl<'a> Witnesses<'a> {
    pub fn by_lab(check_ins: &'a [LastCheckIn]) -> BTreeMap<LabId, Witnesses<'a>> {
        let mut all = BTreeMap::<_, Witnesses>::new();
        for seen in check_ins {
            let is_leaf = seen.node.role == Role::Aggregator
                && seen.report.aggregators_below.is_empty()
                && seen.age < SILENT_AFTER;
            if let Some(lab) = seen.node.lab_id() {
                all.entry(lab).or_default().nodes.push(seen);
            } else if is_leaf {
                for &lab in &seen.report.labs_up {
                    all.entry(lab).or_default().leaves.push(seen.node.name.clone());
                }
            }
        }
        all
    }
}

pub(crate) struct Evidence<'a> {
    pub lab: &'a LabSummary,
    pub witnesses: Witnesses<'a>,
    /// Each gateway that lacks the lab, with its reason. Nothing if no gateway has said.
    pub missing_at: Option<BTreeMap<String, String>>,
    /// By the gateways' account.
    pub absent_for: Option<Duration>,
    pub level: u16,
    /// For so long, every replica has been listening.
    pub remembered: Duration,
    /// It has had certificates, and all of them are revoked.
    pub is_shut_out: bool,
    /// Its nodes that have a live certificate, and of which no replica remembers a report.
    pub unheard: BTreeSet<String>,
}

impl Evidence<'_> {
    pub fn diagnose(self) -> Diagnosis {
        let date = |finding: Finding| match self.absent_for {
            Some(age) if finding.since.is_none() && finding.node.is_none() => finding.lasting(age),
            _ => finding,
        };
        let mut findings = Vec::from_iter(self.findings().into_iter().map(date));
        findings.sort_by_key(|finding| finding.cause);
        let nodes = self.witnesses.nodes.iter().copied().filter_map(lab_node).collect();
        let searched = Some(self.is_searched());
        Diagnosis { searched, findings, leaves: self.witnesses.leaves, nodes }
    }

    fn is_searched(&self) -> bool {
        let is_asked = !self.lab.revoked && !self.lab.suspended;
        is_asked && self.missing_at.as_ref().is_some_and(BTreeMap::is_empty)
    }

    fn reasons(&self) -> BTreeSet<&str> {
        self.missing_at.iter().flatten().map(|(_, reason)| reason.as_str()).collect()
    }

    fn findings(&self) -> Vec<Finding> {
        let LabSummary { name, has_left, revoked, suspended, is_confirmed, .. } = self.lab;
        if *has_left {
            return vec![Finding::new(Cause::Left, "it has left the mesh by its own wish")];
        }
        if *revoked {
            return vec![Finding::new(Cause::Revoked, "the administrator has revoked the lab")];
        }
        let mut all = Vec::from_iter(self.witnesses.nodes.iter().flat_map(|it| self.of_node(it)));
        if self.witnesses.nodes.is_empty() {
            all.push(self.never_heard());
        } else {
            all.extend(self.unheard.iter().map(|node| or_give_up(self.no_report(), node).at(node)));
        }
        if !all.iter().any(|finding| self.explains_absence(finding.cause)) && !suspended {
            all.extend(self.as_gateways_see_it());
        }
        if all.iter().all(|it| it.cause == Cause::MissingPeer) && !is_confirmed {
            let what = "it has not confirmed its records since the directory restarted";
            all.push(Finding::new(Cause::Behind, what));
        }
        blame_missing_peers(&mut all);
        if *suspended {
            let what = "the administrator has left it out of all searches";
            let advice = format!("`spectramesh admin reinstate-lab {name}` ends the suspension.");
            all.push(Finding::new(Cause::Suspended, what).advising(advice));
        }
        all
    }

    fn explains_absence(&self, cause: Cause) -> bool {
        use Cause::{Behind, Damaged, NoLeaf, Stuck};
        matches!(cause, Behind | Damaged | NoLeaf | Stuck)
            || self.witnesses.nodes.iter().all(|seen| self.is_gone(seen))
    }

    /// A node also hangs up when it moves to another replica.
    fn is_gone(&self, seen: &LastCheckIn) -> bool {
        match seen.report.vitals.ending {
            Some(Ending::Stopped | Ending::TooOld) => true,
            Some(Ending::HungUp) if self.reasons().contains("unreachable") => true,
            _ => seen.age >= SILENT_AFTER,
        }
    }

    fn of_node(&self, seen: &LastCheckIn) -> Vec<Finding> {
        let (Vitals { symptoms, clock, certificate_ends, ending, .. }, build) =
            (&seen.report.vitals, &seen.report.build);
        if *ending == Some(Ending::TooOld) {
            let what = format!(
                "its release is too old to talk to the mesh at all: it offered wire version {} \
                 when it was last turned away, {} ago",
                build.versions.newest,
                span(seen.age.as_secs())
            );
            let finding = Finding::new(Cause::Outdated, what).at(&seen.node.name);
            return vec![self.absent_for.into_iter().fold(finding, Finding::lasting)];
        }
        let is_gone = self.is_gone(seen);
        let mut all = Vec::from_iter(is_gone.then(|| self.silence_of(seen)));
        for symptom in symptoms {
            let when = if is_gone { "its last report said: " } else { "" };
            let cause = symptom.cause.parse().unwrap_or(Cause::Other);
            let age = seen.age + Duration::from_secs(symptom.age_s.into());
            all.push(Finding::new(cause, format!("{when}{}", symptom.text)).lasting(age));
        }
        if !build.supports(self.level) {
            let what = format!(
                "it runs {build}, and the mesh is at level {}, so searches with newer options \
                 leave it out",
                self.level
            );
            all.push(Finding::new(Cause::Outdated, what));
        }
        all.extend(wrong_clock(*clock).into_iter().chain(ending_certificate(*certificate_ends)));
        all.into_iter().map(|finding| finding.at(&seen.node.name)).collect()
    }

    fn silence_of(&self, seen: &LastCheckIn) -> Finding {
        let are_all_gone = self.witnesses.nodes.iter().all(|seen| self.is_gone(seen));
        let (cause, what) = match seen.report.vitals.ending {
            _ if are_all_gone && self.answers() => (Cause::NoDirectory, ANSWERS_UNHEARD),
            Some(Ending::Stopped) => (
                Cause::Stopped,
                "it was stopped on purpose, or its machine was shut down. If it was started again, \
                 it has not reached the directory since",
            ),
            Some(Ending::HungUp) => (
                Cause::Crashed,
                "its connection was closed without a goodbye. So its process crashed or was \
                 killed, unless a proxy or a firewall closed the connection and keeps it out",
            ),
            _ if self.reasons().contains("stalled") => (
                Cause::Frozen,
                "its connections are still open, but it answers nothing. So its process is frozen, \
                 unless a proxy holds the connections open and passes nothing on",
            ),
            _ => (
                Cause::Silent,
                "it fell silent without closing its connection. Its machine is off, frozen or cut \
                 off from the network, which all look the same from here",
            ),
        };
        let mut finding = Finding::new(cause, what).lasting(seen.age);
        if seen.age > self.remembered {
            finding.what += ". A replica that has restarted or is down may have heard it later";
        }
        if are_all_gone { finding } else { or_give_up(finding, &seen.node.name) }
    }

    /// Only the lab itself can give these replies.
    fn answers(&self) -> bool {
        self.is_searched() || self.reasons().iter().any(|it| ["behind", "damaged"].contains(it))
    }

    fn never_heard(&self) -> Finding {
        if self.answers() {
            return Finding::new(Cause::NoDirectory, ANSWERS_UNHEARD);
        }
        if self.is_shut_out {
            return Finding::new(Cause::Revoked, "the certificates of all its nodes are revoked");
        }
        self.no_report()
    }

    fn no_report(&self) -> Finding {
        let what = format!(
            "no replica remembers a report from it, and all have listened for the last {}. It \
             may never have been started, have gone before that, or have a wrong address, \
             certificate, clock or proxy, which all look the same from here",
            span(self.remembered.as_secs())
        );
        Finding::new(Cause::Unheard, what)
    }

    /// For a lab that reports, and does not know why it is missing.
    fn as_gateways_see_it(&self) -> Vec<Finding> {
        let Some(missing_at) = &self.missing_at else {
            return vec![Finding::new(Cause::NoPath, "no gateway says which labs it covers")];
        };
        let finding = |reason| {
            let (cause, what) = match reason {
                "unreachable" => (Cause::NoPath, "it reports, but no path leads to it"),
                "unknown" => (Cause::NoPath, "it is not yet in the list of members"),
                "stalled" | "deadline" => (Cause::Slow, "its reply did not come in time"),
                "overloaded" => (Cause::Overloaded, "it has more work than it can do"),
                "behind" | "unproven" => (Cause::Behind, "it has not caught up with the directory"),
                "damaged" => (Cause::Damaged, "it has lost deposits"),
                "invalid" => (Cause::Invalid, "it sent a reply that no correct search could give"),
                _ => (Cause::Other, "it is missing"),
            };
            let alike = missing_at.iter().filter(|(_, own)| *own == reason);
            let gateways = Vec::from_iter(alike.map(|(gateway, _)| gateway.as_str())).join(", ");
            Finding::new(cause, format!("{what} (`{reason}` at {gateways})"))
        };
        self.reasons().into_iter().map(finding).collect()
    }
}

/// For a silent node of a lab that has others.
fn or_give_up(mut finding: Finding, node: &str) -> Finding {
    finding.advice += &format!(
        " If the node is gone for good, run `spectramesh admin revoke-certificate {node}`. The lab \
         must then take it out of its other nodes' `peers`, or they would wait for it after a power cut."
    );
    finding
}

/// A node that awaits a peer does not catch up by itself. Nor is it at fault, if that peer is known to be gone.
fn blame_missing_peers(all: &mut Vec<Finding>) {
    if all.iter().all(|it| it.cause != Cause::MissingPeer) {
        return;
    }
    for waiting in all.iter_mut().filter(|it| it.cause == Cause::Behind) {
        let step = finding::advice(Cause::MissingPeer);
        waiting.advice = format!("It may be waiting for a node that it does not reach. {step}");
    }
    if all.iter().any(Finding::is_of_silence) {
        all.retain(|it| it.cause != Cause::MissingPeer);
    }
}

const ANSWERS_UNHEARD: &str =
    "it answers its leaves, but does not reach the directory, and so can take no deposit";

pub(crate) fn wrong_clock(seconds_ahead: i64) -> Option<Finding> {
    let (error, way) =
        (seconds_ahead.unsigned_abs(), if seconds_ahead > 0 { "ahead of" } else { "behind" });
    let what = || format!("its clock is {} {way} the directory's", span(error));
    (error > MOST_CLOCK_ERROR_S).then(|| Finding::new(Cause::Clock, what()))
}

pub(crate) fn ending_certificate(end: i64) -> Option<Finding> {
    let left = end.saturating_sub(unix_time(SystemTime::now()));
    let notice = check_in::LAST_DAYS_OF_A_CERTIFICATE as i64 * 86_400;
    let (verb, age) =
        if left < 0 { ("ended", left.saturating_neg()) } else { ("ends", notice - left) };
    let age = Duration::from_secs(age.try_into().ok()?);
    let what = format!("its certificate {verb} at {}, and has not been renewed", date(end));
    Some(Finding::new(Cause::Certificate, what).lasting(age))
}

fn lab_node(seen: &LastCheckIn) -> Option<LabNode> {
    let (vitals, figures) = (&seen.report.vitals, seen.report.vitals.lab?);
    Some(LabNode {
        name: seen.node.name.clone(),
        release: seen.report.build.release.clone(),
        heard_seconds_ago: seen.age.as_secs(),
        uptime_seconds: vitals.uptime_s,
        certificate_ends: vitals.certificate_ends,
        leaves: figures.leaves,
        memory_full_share: f64::from(figures.memory_full_per_mille) / 1e3,
        shed_share: f64::from(figures.shed_per_mille) / 1e3,
        disk_free_bytes: figures.disk_free_bytes,
    })
}
