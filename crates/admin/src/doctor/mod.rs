//! `spectramesh lab doctor`: what is wrong with a lab, as seen from one of its own machines.
//!
//! It only reads. It writes no file, checks in nowhere, and greets no leaf, so a running node loses
//! none of its links to it.

mod disk;
mod network;
mod process;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use directory::tree::Tree;
use directory::{Cause, DirectoryClient, OwnLab, unix_time};
use lab::FreeSpace;
use net::{Endpoint, Role};
use node::config::{LabConfig, NodeConfig, RoleConfig};
use serde::Serialize;

use self::process::Process;
use crate::diagnosis::{Diagnosis, Evidence, Finding, Witnesses, wrong_clock};

/// Gateways check in every two seconds.
const GATEWAY_SILENT_AFTER: Duration = Duration::from_secs(8);

#[derive(Debug, Default, Serialize)]
pub struct Examination {
    /// Nothing was found.
    pub healthy: bool,
    /// The lab's name and the node's, unless the certificate cannot be read.
    pub name: Option<String>,
    pub node: Option<String>,
    /// What the node itself warns of. It does not count against its health.
    pub warning: Option<String>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
}

pub async fn examine(config: &Path) -> Examination {
    let (config, lab, endpoint) = match read_files(config) {
        Ok(files) => files,
        Err(error) => {
            let findings = vec![Finding::new(Cause::Configuration, format!("{error:#}"))];
            let diagnosis = Diagnosis { findings, ..Diagnosis::default() };
            return Examination { diagnosis, ..Examination::default() };
        }
    };
    let (node, name) = (&endpoint.identity().name, endpoint.identity().lab.clone().map(|it| it.1));
    let known = Tree::saved_replicas(&config.data_dir, &config.directory);
    let directory = DirectoryClient::new(endpoint.clone(), known.clone());
    let clocks = async { (unix_time(SystemTime::now()), directory.status().await) };
    let (process, mut local, own, (now, replicas)) = tokio::join!(
        Process::of(&config, &lab),
        network::check(&known, &lab, &endpoint),
        directory.own_lab(),
        clocks,
    );
    let reports = own.iter().flat_map(|it| &it.check_ins).filter(|it| it.node.name == *node);
    let warning = reports.min_by_key(|it| it.age).and_then(|it| it.report.warning.clone());
    let standing = own.map(|own| as_the_mesh_sees_it(&own));
    // If it agrees with any replica's, this machine's clock is not the wrong one.
    let errors = replicas.iter().flatten().map(|replica| now - replica.vitals.clock);
    local.extend(errors.min_by_key(|error| error.abs()).and_then(wrong_clock));
    if let (Err(error), []) = (&standing, local.as_slice()) {
        let finding = Finding::new(Cause::NoDirectory, error.to_string());
        local.push(finding.advising("Every replica can be reached, so tell the administrator."));
    }
    let unreadable = disk::unreadable(&config.data_dir);
    local.extend(unreadable.clone());
    local.extend(disk::unwritable(&config, &lab));
    local.extend(disk::bars_to_a_start(&config, &lab, &endpoint));
    let is_full = FreeSpace::in_folder(&config.data_dir).and_then(FreeSpace::warning);
    local.extend(is_full.map(|what| Finding::new(Cause::DiskFull, what)));

    let mut diagnosis = standing.clone().unwrap_or_default();
    let is_own = |it: &Finding| it.node.as_ref().is_none_or(|own| own == node);
    let (remote, of_others) = diagnosis.findings.into_iter().partition(is_own);
    let mut remote = process.weigh(node, remote);
    // A node that cannot connect complains of just what has been found above.
    remote.retain(|it| standing.is_ok() || it.cause != Cause::Other);
    for lost in remote.iter_mut().filter(|it| it.cause == Cause::Damaged && unreadable.is_some()) {
        "Let the node read its files first, since nothing may be lost."
            .clone_into(&mut lost.advice);
    }
    diagnosis.findings = [combine(node, local, remote), of_others].concat();
    diagnosis.searched = diagnosis.searched.map(|has_path| has_path && can_answer(&diagnosis));
    diagnosis.findings.sort_by_key(|finding| finding.cause);
    Examination {
        healthy: diagnosis.findings.is_empty(),
        name,
        node: Some(node.clone()),
        warning: warning.filter(|text| diagnosis.findings.iter().all(|it| it.what != *text)),
        diagnosis,
    }
}

fn read_files(path: &Path) -> anyhow::Result<(NodeConfig, LabConfig, Endpoint)> {
    let config = NodeConfig::load(path)?;
    config.check()?;
    let RoleConfig::Lab(lab) = config.role.clone() else {
        bail!("{} has no [role.lab], so it is not a lab's file", path.display())
    };
    lab::check_config(&lab)?;
    let endpoint = Endpoint::new(&config.net)?;
    let own = endpoint.identity();
    own.lab_id().with_context(|| format!("a lab cannot run on the certificate of {own}"))?;
    Ok((config, lab, endpoint))
}

/// A lab may not have the gateways ask all labs, so this goes by the paths that they report.
fn as_the_mesh_sees_it(OwnLab { summary, level, check_ins, remembered }: &OwnLab) -> Diagnosis {
    let gateways = check_ins.iter().filter(|seen| seen.node.role == Role::Gateway);
    let mut gateways = gateways.filter(|seen| seen.age < GATEWAY_SILENT_AFTER).peekable();
    let missing_at = gateways.peek().is_some().then(|| {
        let lacking = gateways.filter(|seen| seen.report.labs_up.is_empty());
        BTreeMap::from_iter(lacking.map(|seen| (seen.node.name.clone(), "unreachable".to_owned())))
    });
    let witnesses = Witnesses::by_lab(check_ins).remove(&summary.id).unwrap_or_default();
    let (level, remembered) = (*level, *remembered);
    Evidence {
        lab: summary,
        witnesses,
        missing_at,
        absent_for: None,
        level,
        remembered,
        is_shut_out: false,
        unheard: Default::default(),
    }
    .diagnose()
}

/// A gateway also has a path to a node that is damaged or has just frozen.
fn can_answer(Diagnosis { nodes, findings, .. }: &Diagnosis) -> bool {
    use Cause::{Behind, Crashed, Damaged, Frozen, NoLeaf, Silent, Stopped, Stuck};
    let is_grave = |it: &&Finding| {
        matches!(it.cause, Behind | Crashed | Damaged | Frozen | NoLeaf | Silent | Stopped | Stuck)
    };
    let unable = Vec::from_iter(findings.iter().filter(is_grave).filter_map(|it| it.node.as_ref()));
    unable.is_empty() || nodes.iter().any(|node| !unable.contains(&&node.name))
}

/// What was measured here just now replaces the node's last report of it, apart from the date.
fn combine(node: &str, local: Vec<Finding>, mut remote: Vec<Finding>) -> Vec<Finding> {
    let dated = |finding: Finding| {
        let reported = remote.iter().find(|it| it.cause == finding.cause);
        let Finding { since, for_seconds, .. } = reported.unwrap_or(&finding).clone();
        Finding { since, for_seconds, ..finding.at(node) }
    };
    let local = Vec::from_iter(local.into_iter().map(dated));
    remote.retain(|it| !matches!(it.cause, Cause::Certificate | Cause::Clock | Cause::DiskFull));
    remote.retain(|it| local.iter().all(|own| own.cause != it.cause));
    [local, remote].concat()
}
