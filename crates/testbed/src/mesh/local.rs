//! This machine's share of a running mesh, whoever launched it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use api::{MeshFile, MeshNode};
use directory::{DirectoryClient, Phase};
use net::{Endpoint, NetConfig};
use rustix::process::Signal;

use super::plan::researcher_name;
use super::{Cores, Folder, LaunchError, Plan, PlannedNode, process};
use crate::http::Http;

#[derive(Clone, Debug)]
pub struct LocalMesh {
    pub folder: Folder,
    pub plan: Plan,
    /// Its nodes are the plan's local ones, in order.
    pub file: MeshFile,
    pub base_port: u16,
    /// It trusts the mesh's authority.
    pub http: Http,
}

impl LocalMesh {
    pub(super) fn new(
        folder: Folder,
        plan: Plan,
        file: MeshFile,
        base_port: u16,
    ) -> Result<LocalMesh, LaunchError> {
        let authority = NetConfig::in_dir(&folder.admin()).authority;
        let http = Http::trusting(&authority).map_err(LaunchError::at(&authority))?;
        Ok(LocalMesh { folder, plan, file, base_port, http })
    }

    /// The mesh that `up` keeps running in `dir`.
    pub fn attach(dir: &Path) -> Result<LocalMesh, LaunchError> {
        process::allow_many_files();
        let (folder, file) = (Folder::new(dir)?, MeshFile::load(dir)?);
        // Without its launcher, the process ids in the file could be anyone's by now.
        let launch = folder.last_launch()?.filter(|_| folder.lock().is_err()).ok_or_else(|| {
            LaunchError::Options(format!("`spectramesh up` is not running in {}", dir.display()))
        })?;
        let plan = Plan::new(&launch.options)?;
        LocalMesh::new(folder, plan, file, launch.base_port)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (&PlannedNode, &MeshNode)> {
        self.plan.local_nodes().zip(&self.file.nodes)
    }

    pub fn node(&self, name: &str) -> Option<&MeshNode> {
        self.file.nodes.iter().find(|node| node.name == name)
    }

    /// The cores that this machine's nodes may run on.
    pub fn cores(&self) -> Cores {
        Cores::of(self.file.nodes.iter().map(|node| node.pid))
    }

    /// The processes of a lab that run on this machine.
    pub fn pids_of(&self, lab: usize) -> impl Iterator<Item = u32> {
        let nodes = self.plan.nodes_of(lab).iter().filter_map(|node| self.node(&node.name));
        nodes.map(|node| node.pid).filter(|&pid| pid != 0)
    }

    /// Whether the node runs on this machine.
    pub fn signal(&self, name: &str, signal: Signal) -> bool {
        self.node(name).is_some_and(|node| process::signal(node.pid, signal))
    }

    /// An administrator's client.
    pub fn directory(&self) -> Result<DirectoryClient, LaunchError> {
        let endpoint = Endpoint::new(&NetConfig::in_dir(&self.folder.admin()))?;
        Ok(DirectoryClient::new(endpoint, self.plan.directory_addresses(self.base_port)))
    }

    /// The name of the replica that leads the directory, if one says so.
    pub async fn directory_leader(&self) -> Option<String> {
        let statuses = self.directory().ok()?.status().await.into_iter().flatten();
        let leader =
            statuses.filter(|status| status.phase == Phase::Leading).max_by_key(|s| s.term);
        Some(self.plan.nodes[leader?.slot].name.clone())
    }

    /// The samples at a node's `/metrics`, by name without the `spectramesh_` prefix.
    pub async fn metrics(&self, name: &str) -> Option<BTreeMap<String, f64>> {
        let url = format!("{}/metrics", self.node(name)?.status_url.as_ref()?);
        let page = self.http.get(&url, "", Duration::from_secs(5)).await.ok()?.body;
        let samples = str::from_utf8(&page).ok()?.lines().filter_map(|line| {
            let (series, value) = line.strip_prefix("spectramesh_")?.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        });
        Some(samples.collect())
    }

    /// From a researcher to their gateway and back, as far as no real link takes that time.
    pub fn researcher_round_trip(&self, researcher: u32) -> Duration {
        if self.plan.options.real_network && self.plan.options.apart {
            return Duration::ZERO;
        }
        let gateway = self.plan.gateways_of(researcher)[0];
        let home = (gateway.region, &*researcher_name(researcher));
        self.plan.wan.round_trip(home, (gateway.region, &gateway.name))
    }
}
