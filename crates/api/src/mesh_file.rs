//! `mesh.json`: the addresses, tokens and processes of a mesh that `spectramesh up` started.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeshFile {
    pub gateways: Vec<String>,
    pub researchers: Vec<MeshResearcher>,
    pub labs: Vec<MeshLab>,
    pub nodes: Vec<MeshNode>,
    /// The certificate that signed the `https` addresses above, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeshResearcher {
    pub name: String,
    pub token: String,
    /// The gateways of the researcher's own region, which are tried first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeshLab {
    pub name: String,
    pub deposit_url: String,
    /// One for each node of a lab with replicas.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deposit_urls: Vec<String>,
    pub token: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeshNode {
    pub name: String,
    pub role: NodeRole,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lab: Option<String>,
    pub pid: u32,
    /// The node's state, without its configuration or keys.
    pub data_dir: PathBuf,
    /// Starts the node again on the same addresses.
    pub argv: Vec<String>,
    /// Where the node serves `/healthz` and `/metrics`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status_url: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Directory,
    Gateway,
    Aggregator,
    Lab,
}

#[derive(Debug, thiserror::Error)]
pub enum MeshFileError {
    #[error("cannot read {0}; `spectramesh up` writes it once its mesh can answer")]
    Unreadable(PathBuf, #[source] std::io::Error),
    #[error("{0} is damaged; run `spectramesh up` on its folder again")]
    Malformed(PathBuf, #[source] serde_json::Error),
}

impl MeshFile {
    pub const NAME: &str = "mesh.json";

    /// Reads the `mesh.json` in the folder that was given to `up --dir`.
    pub fn load(dir: &Path) -> Result<Self, MeshFileError> {
        let path = dir.join(Self::NAME);
        let bytes =
            std::fs::read(&path).map_err(|error| MeshFileError::Unreadable(path.clone(), error))?;
        serde_json::from_slice(&bytes).map_err(|error| MeshFileError::Malformed(path, error))
    }

    pub fn lab(&self, name: &str) -> Option<&MeshLab> {
        self.labs.iter().find(|lab| lab.name == name)
    }
}

impl MeshLab {
    /// Every address that takes this lab's deposits.
    pub fn urls(&self) -> &[String] {
        if self.deposit_urls.is_empty() {
            std::slice::from_ref(&self.deposit_url)
        } else {
            &self.deposit_urls
        }
    }
}
