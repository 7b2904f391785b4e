//! Where a node's credentials are, and which simulated network it is on.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::WanConfig;

pub(crate) const AUTHORITY_FILE: &str = "authority.pem";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetConfig {
    /// The certificate of the mesh's authority.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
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
