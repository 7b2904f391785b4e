//! What the flags of `join` ask for.

use std::path::PathBuf;

use node::config::{LabConfig, NodeConfig, RoleConfig};

/// Where the lab's node is to live.
pub struct Placement {
    /// For the key, the certificate and `node.toml`.
    pub dir: PathBuf,
    /// By default `data` inside `dir`.
    pub data_dir: Option<PathBuf>,
    /// Otherwise the lab's `http_listen` is only the default.
    pub is_listen_given: bool,
    /// All but the leaves and the curators, which joining fills in.
    pub lab: LabConfig,
}

impl Placement {
    /// The flags that were given, and ask for something other than what this file has.
    pub(crate) fn flags_against(&self, file: &NodeConfig) -> Vec<&'static str> {
        let (asked, RoleConfig::Lab(has)) = (&self.lab, &file.role) else { return Vec::new() };
        let place =
            |path: &PathBuf| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
        let flags = [
            (
                "--data-dir",
                self.data_dir.as_ref().is_some_and(|it| place(it) != place(&file.data_dir)),
            ),
            ("--listen", self.is_listen_given && asked.http_listen != has.http_listen),
            ("--peer-listen", asked.peer_listen.is_some() && asked.peer_listen != has.peer_listen),
            ("--peer", !asked.peers.is_empty() && asked.peers != has.peers),
            ("--withhold-summary", asked.withhold_summary && !has.withhold_summary),
            (
                "--allow-leaf",
                asked.allowed_leaves.is_some() && asked.allowed_leaves != has.allowed_leaves,
            ),
        ];
        flags.into_iter().filter_map(|(flag, differs)| differs.then_some(flag)).collect()
    }
}
