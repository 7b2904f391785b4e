//! The file in which a node keeps its lab's policy.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use search::Policy;
use serde::{Deserialize, Serialize};

const HEADING: &str = "# Who may search this lab. Change it with `spectramesh policy`.\n\n";

/// Of two policies, the lab's nodes keep the one with the higher version. The default is that of
/// a policy which comes from the configuration and has never been changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PolicyVersion {
    /// Milliseconds since 1970, and in any case more than those of the policy that it replaced.
    pub changed_at_ms: u64,
    /// The node that made the change.
    pub node: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionedPolicy {
    pub version: PolicyVersion,
    pub policy: Policy,
}

pub fn read(path: &Path) -> anyhow::Result<Option<VersionedPolicy>> {
    let failure = || {
        format!(
            "cannot read the lab's policy in {}; repair the file, or copy it from another node of \
             the lab. Without the file, every researcher may search the lab",
            path.display()
        )
    };
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => toml::from_str(&text.with_context(failure)?).map(Some).with_context(failure),
    }
}

/// Durable when it returns.
pub fn write(path: &Path, policy: &VersionedPolicy) -> anyhow::Result<()> {
    net::replace_file(path, &format!("{HEADING}{}", toml::to_string(policy)?), 0o600)?;
    let path = std::path::absolute(path)?;
    Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
}
