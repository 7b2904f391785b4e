//! The administrator's part in the tree: following moved replicas, and draining aggregators.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use directory::LastCheckIn;
use directory::tree::{Chart, DrainState};
use net::Role;

use crate::AdminFolder;
use crate::moved_replicas::FILE;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Gateways and aggregators check in every two seconds.
const FRESH_FOR: Duration = Duration::from_secs(5);

/// How far a draining, or its end, has come.
pub struct Draining {
    pub is_done: bool,
    pub states: Vec<DrainState>,
    /// Those that are linked to a draining regional, and reach some lab through no other.
    pub stranded_gateways: Vec<String>,
}

impl AdminFolder {
    /// Says whether a replica is at an address that was not known. A failure to save that stops
    /// nothing, since `status` must work in a folder that cannot be written.
    pub(crate) fn follow_replicas(&self, chart: &Chart) -> bool {
        let is_listed = |address: &String| self.settings.directory.contains(address);
        if !self.replicas.learn(&chart.replicas) {
            return false;
        }
        let text = serde_json::to_string(&self.replicas.learnt()).expect("it is plain data");
        if let Err(error) = self.write(&self.path.join(FILE), &text, 0o644) {
            tracing::debug!(%error, "cannot note where the replicas are");
        }
        !chart.replicas.iter().flatten().all(is_listed)
    }

    /// Has an aggregator, or all of a region, begin or end draining. Returns when that is done, and
    /// no node needs a draining one, or after `patience`.
    pub async fn drain(
        &self,
        what: &str,
        is_region: bool,
        drain: bool,
        patience: Duration,
    ) -> anyhow::Result<Draining> {
        let (directory, began) = (self.directory().await?, Instant::now());
        loop {
            let states = directory.drain(what, is_region, drain).await?;
            let kind = if is_region { "region" } else { "running aggregator" };
            ensure!(
                !states.is_empty(),
                "no {kind} is named {what}; `spectramesh status` lists them"
            );
            let mut check_ins = if drain { directory.last_check_ins().await } else { Vec::new() };
            check_ins.retain(|seen| seen.age < FRESH_FOR);
            let stranded_gateways = stranded_gateways(&check_ins, &states);
            let is_done = stranded_gateways.is_empty()
                && states
                    .iter()
                    .all(|it| it.is_draining == drain && (!drain || it.children.is_empty()));
            if is_done || began.elapsed() >= patience {
                return Ok(Draining { is_done, states, stranded_gateways });
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

fn stranded_gateways(check_ins: &[LastCheckIn], draining: &[DrainState]) -> Vec<String> {
    let drains = |name: &String| draining.iter().any(|it| it.name == *name);
    let of_role = |role| check_ins.iter().filter(move |seen| seen.node.role == role);
    let regionals = || of_role(Role::Aggregator).filter(|seen| seen.report.is_top_tier);
    let is_stranded = |gateway: &&LastCheckIn| {
        let linked = &gateway.report.aggregators_below;
        let others =
            regionals().filter(|it| linked.contains(&it.node.name) && !drains(&it.node.name));
        let reached = BTreeSet::from_iter(others.flat_map(|seen| &seen.report.labs_up));
        linked.iter().any(drains)
            && regionals().flat_map(|seen| &seen.report.labs_up).any(|lab| !reached.contains(lab))
    };
    of_role(Role::Gateway).filter(is_stranded).map(|seen| seen.node.name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use directory::NodeStatus;
    use net::Identity;
    use spectra::LabId;

    use super::*;

    #[test]
    fn only_a_gateway_with_no_other_way_to_a_lab_is_stranded() {
        let seen = |role, name, below: &[&str]| LastCheckIn {
            node: Identity::node(role, name),
            report: NodeStatus {
                aggregators_below: below.iter().map(|it| (*it).to_owned()).collect(),
                labs_up: vec![LabId(0)],
                is_top_tier: true,
                ..NodeStatus::default()
            },
            age: Duration::ZERO,
            heard: Default::default(),
        };
        let all = [
            seen(Role::Aggregator, "a", &[]),
            seen(Role::Aggregator, "b", &[]),
            seen(Role::Gateway, "free", &["a", "b"]),
            seen(Role::Gateway, "bound", &["a"]),
        ];
        let draining = |name: &str| [DrainState { name: name.into(), ..DrainState::default() }];
        assert_eq!(stranded_gateways(&all, &draining("a")), ["bound"]);
        assert_eq!(stranded_gateways(&all, &draining("b")), [""; 0]);
    }
}
