//! Where a node's credentials are, and which simulated network it is on.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub(crate) const AUTHORITY_FILE: &str = "authority.pem";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetConfig {
    /// The certificate of the mesh's authority.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    // Simulates a wide network, so that one machine can test a mesh that spans the world. It makes
    // nothing quicker, and is off because it only adds delay and loss. Set it in tests alone. See
    // journal/transport.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wan: Option<WanConfig>,
}

impl NetConfig {
    /// Names the files that [`crate::Credentials::save`] writes into `dir`.
    pub fn in_dir(dir: &Path) -> Self {
        Self {
            authority: dir.join(AUTHORITY_FILE),
            certificate: dir.join("node.pem"),
            key: dir.join("node.key"),
            wan: None,
        }
    }
}

/// Where a node is on a simulated WAN.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WanConfig {
    /// `lan`, `global`, `measured`, or the path of a profile file.
    pub profile: String,
    pub region: u32,
    /// Nodes of one site, such as a lab's replicas, have nothing simulated between them.
    pub site: String,
    /// The node's rate in each direction: see the profile's `lab_mbit_per_s`.
    pub mbit_per_s: f64,
    /// A file of faults, which the node watches while it listens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub faults: Option<PathBuf>,
}
