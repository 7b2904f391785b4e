//! Who runs which release, and raising the mesh's level once they all support a higher one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::{DirectoryClient, DirectoryError, LastCheckIn, ReplicaStatus, Roster};
use net::{Build, Identity, Role};
use serde::Serialize;

use crate::AdminFolder;

/// A lab's nodes check in every four seconds.
const LAB_SILENT_AFTER: Duration = Duration::from_secs(8);
/// Every running gateway and aggregator checks in within this time.
const NEXT_CHECK_IN: Duration = Duration::from_secs(3);

#[derive(Debug, Serialize)]
pub struct Releases {
    /// Nothing while the directory has no majority.
    pub level: Option<u16>,
    /// Replicas, gateways, aggregators and the nodes of member labs.
    pub nodes: Vec<NodeRelease>,
}

#[derive(Debug, Serialize)]
pub struct NodeRelease {
    /// A replica goes by its address.
    pub name: String,
    pub role: &'static str,
    pub lab: Option<String>,
    /// It does not answer now. The fields below are then its last word, if a replica has that.
    pub silent: bool,
    pub release: Option<String>,
    pub oldest_level: Option<u16>,
    pub newest_level: Option<u16>,
}

impl NodeRelease {
    fn new(role: Role, name: &str, build: Option<&Build>) -> NodeRelease {
        NodeRelease {
            name: name.to_owned(),
            role: role.as_str(),
            lab: None,
            silent: build.is_none(),
            release: build.map(|it| it.release.clone()),
            oldest_level: build.map(|it| it.versions.oldest),
            newest_level: build.map(|it| it.versions.newest),
        }
    }

    pub fn supports(&self, level: u16) -> bool {
        self.newest_level >= Some(level)
    }

    /// In words.
    pub fn runs(&self) -> String {
        match (&self.release, self.newest_level) {
            (Some(release), Some(newest)) => format!("{release} (up to level {newest})"),
            _ => "an unknown release".to_owned(),
        }
    }
}

impl Releases {
    /// `check_ins` and `certified` must hold nobody who is revoked. The replicas forget a silent node,
    /// so every gateway and aggregator that was certified counts, and every member lab.
    fn heard_within<'a>(
        time: Duration,
        replicas: impl Iterator<Item = (&'a String, Option<&'a Build>)>,
        roster: Option<&Roster>,
        check_ins: &[&LastCheckIn],
        certified: &[Identity],
    ) -> Releases {
        let is_tier = |node: &Identity| matches!(node.role, Role::Gateway | Role::Aggregator);
        let labs = || roster.iter().flat_map(|roster| &roster.labs);
        let former = BTreeSet::from_iter(labs().filter(|lab| lab.revoked).map(|lab| lab.id));
        let heard = BTreeSet::from_iter(check_ins.iter().filter_map(|seen| seen.node.lab_id()));

        let certified = certified.iter().filter(|node| is_tier(node));
        let certified = certified.map(|node| NodeRelease::new(node.role, &node.name, None));
        let unheard =
            labs().filter(|lab| !lab.revoked && !heard.contains(&lab.id)).map(|lab| NodeRelease {
                lab: Some(lab.name.clone()),
                ..NodeRelease::new(Role::Lab, &lab.name, None)
            });
        let counts = |seen: &&LastCheckIn| {
            is_tier(&seen.node) || seen.node.lab_id().is_some_and(|id| !former.contains(&id))
        };
        let reported = check_ins.iter().copied().filter(counts).map(|seen| NodeRelease {
            lab: seen.node.lab.clone().map(|(_, name)| name),
            silent: seen.age >= if is_tier(&seen.node) { time } else { LAB_SILENT_AFTER },
            ..NodeRelease::new(seen.node.role, &seen.node.name, Some(&seen.report.build))
        });
        // A node's own word replaces what is known without it.
        let others = certified.chain(unheard).chain(reported);
        let others =
            BTreeMap::from_iter(others.map(|it| ((it.lab.clone(), it.role, it.name.clone()), it)));
        let replicas = replicas.map(|(at, build)| NodeRelease::new(Role::Directory, at, build));
        Releases {
            level: roster.map(|roster| roster.level),
            nodes: replicas.chain(others.into_values()).collect(),
        }
    }

    /// The highest that any replica, gateway or aggregator supports.
    pub fn highest_level(&self) -> Option<u16> {
        self.nodes.iter().filter(|node| node.lab.is_none()).filter_map(|it| it.newest_level).max()
    }

    /// The replicas, gateways and aggregators that keep the mesh from rising to `level`.
    pub fn in_the_way_of(&self, level: u16) -> Vec<&NodeRelease> {
        let own = self.nodes.iter().filter(|node| node.lab.is_none());
        own.filter(|node| node.silent || !node.supports(level)).collect()
    }

    /// The labs of which no node is known to support `level`, each with one of its nodes.
    pub fn labs_below(&self, level: u16) -> BTreeMap<&str, &NodeRelease> {
        let of_labs = self.nodes.iter().filter_map(|node| Some((node.lab.as_deref()?, node)));
        let mut labs = BTreeMap::from_iter(of_labs.clone());
        of_labs.filter(|(_, node)| node.supports(level)).for_each(|(lab, _)| _ = labs.remove(lab));
        labs
    }
}

impl AdminFolder {
    /// Here a gateway or an aggregator is silent unless it has spoken since the call, for it may have
    /// been stopped or taken back just before. Fails if the directory has no majority.
    pub async fn present_releases(&self, client: &DirectoryClient) -> anyhow::Result<Releases> {
        let began = std::time::Instant::now();
        let (roster, ()) =
            tokio::join!(client.roster_at_any_level(), tokio::time::sleep(NEXT_CHECK_IN));
        let (roster, time) = (roster?, began.elapsed());
        let (statuses, check_ins) = tokio::join!(client.status(), client.last_check_ins());
        self.releases(&statuses, Some(&roster), &check_ins, time)
    }

    /// A gateway or an aggregator is silent unless it was heard within `time`.
    pub(crate) fn releases(
        &self,
        statuses: &[Result<ReplicaStatus, DirectoryError>],
        roster: Option<&Roster>,
        check_ins: &[LastCheckIn],
        time: Duration,
    ) -> anyhow::Result<Releases> {
        let mut revoked = roster.map(Roster::revoked).unwrap_or_default();
        revoked.merge(self.known_revoked()?);
        let check_ins = Vec::from_iter(check_ins.iter().filter(|seen| !revoked.covers(&seen.node)));
        let (mut certified, addresses) = (self.all_certified()?, self.replicas.in_use());
        certified.retain(|node| !revoked.covers(node));
        let builds = statuses.iter().map(|status| Some(&status.as_ref().ok()?.build));
        Ok(Releases::heard_within(
            time,
            addresses.iter().zip(builds),
            roster,
            &check_ins,
            &certified,
        ))
    }
}

#[cfg(test)]
mod tests {
    use directory::NodeStatus;
    use net::WireVersions;
    use spectra::LabId;

    use super::*;

    fn build(newest: u16) -> Build {
        Build { versions: WireVersions { oldest: 15, newest }, release: format!("0.{newest}") }
    }

    fn seen(node: Identity, newest: u16, seconds_ago: u64) -> LastCheckIn {
        let report = NodeStatus { build: build(newest), ..NodeStatus::default() };
        LastCheckIn {
            node,
            report,
            age: Duration::from_secs(seconds_ago),
            heard: Default::default(),
        }
    }

    #[test]
    fn old_silent_and_forgotten_nodes_are_in_the_way_and_labs_never_are() {
        let gateway = |name| Identity::node(Role::Gateway, name);
        let check_ins = [
            seen(gateway("ready"), 16, 0),
            seen(gateway("old"), 15, 0),
            seen(gateway("stopped"), 16, 4),
            seen(Identity::lab("hill-1", LabId(0), "hill"), 15, 0),
            seen(Identity::lab("hill-2", LabId(0), "hill"), 16, 0),
            seen(Identity::lab("lake", LabId(1), "lake"), 15, 0),
        ];
        let (addresses, builds) = (["a", "b", "c"].map(String::from), [build(16), build(15)]);
        let replicas = addresses.iter().zip([Some(&builds[0]), Some(&builds[1]), None]);
        let certified = [gateway("ready"), gateway("forgotten"), Identity::node(Role::Admin, "x")];
        let all = Releases::heard_within(
            NEXT_CHECK_IN,
            replicas,
            None,
            &check_ins.each_ref(),
            &certified,
        );

        let names = Vec::from_iter(all.in_the_way_of(16).into_iter().map(|it| &it.name));
        assert_eq!(names, ["b", "c", "forgotten", "old", "stopped"]);
        assert_eq!(Vec::from_iter(all.labs_below(16).into_keys()), ["lake"]);
        assert_eq!(all.highest_level(), Some(16));
    }
}
