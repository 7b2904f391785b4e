//! The file that describes a mesh's machines, as it is written.

use std::path::PathBuf;

use net::http::TlsFiles;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Description {
    /// A host, with or without a port.
    pub registrar: String,
    pub registrar_listen: Option<String>,
    pub replicas: Option<usize>,
    /// For every node that labs or researchers dial.
    pub public_port: Option<u16>,
    /// Where each machine keeps its nodes' folders.
    pub home: Option<PathBuf>,
    #[serde(default, rename = "machine")]
    pub machines: Vec<Machine>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Machine {
    pub host: String,
    /// What its nodes' names begin with.
    pub name: Option<String>,
    pub region: Option<String>,
    #[serde(default)]
    pub roles: Vec<Job>,
    directory: Option<NodeSettings>,
    regional: Option<NodeSettings>,
    leaf: Option<NodeSettings>,
    gateway: Option<NodeSettings>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NodeSettings {
    pub address: Option<String>,
    pub listen: Option<String>,
    pub status_listen: Option<String>,
    pub tls: Option<TlsFiles>,
}

/// A role, with the two tiers of aggregators told apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Job {
    Directory,
    Regional,
    Leaf,
    Gateway,
}

impl Job {
    pub const ALL: [Job; 4] = [Job::Directory, Job::Regional, Job::Leaf, Job::Gateway];

    pub fn name(self) -> &'static str {
        ["directory", "regional", "leaf", "gateway"][self as usize]
    }

    pub fn usual_port(self) -> u16 {
        [7100, 7200, 7300, 7400][self as usize]
    }
}

impl Machine {
    pub fn settings_of(&self, job: Job) -> Option<&NodeSettings> {
        [&self.directory, &self.regional, &self.leaf, &self.gateway][job as usize].as_ref()
    }
}
