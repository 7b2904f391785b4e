//! What the flags of `join` ask for.

use std::collections::BTreeSet;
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
        let set = |list: &Vec<String>| BTreeSet::from_iter(list.clone());
        let leaves = |lab: &LabConfig| lab.allowed_leaves.as_ref().map(set);
        let flags = [
            (
                "--data-dir",
                self.data_dir.as_ref().is_some_and(|it| place(it) != place(&file.data_dir)),
            ),
            ("--listen", self.is_listen_given && asked.http_listen != has.http_listen),
            ("--peer-listen", asked.peer_listen.is_some() && asked.peer_listen != has.peer_listen),
            ("--peer", !asked.peers.is_empty() && set(&asked.peers) != set(&has.peers)),
            ("--withhold-summary", asked.withhold_summary && !has.withhold_summary),
            ("--allow-leaf", asked.allowed_leaves.is_some() && leaves(asked) != leaves(has)),
        ];
        flags.into_iter().filter_map(|(flag, differs)| differs.then_some(flag)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_repeated_flags_does_not_count() {
        let lab = |names: [&str; 2]| {
            let peers = Vec::from(names.map(String::from));
            LabConfig { allowed_leaves: Some(peers.clone()), peers, ..LabConfig::default() }
        };
        let file = NodeConfig {
            data_dir: "data".into(),
            directory: Vec::new(),
            registrar: None,
            net: net::NetConfig::in_dir(std::path::Path::new("hill")),
            role: RoleConfig::Lab(lab(["a", "b"])),
            tuning: Default::default(),
        };
        let against = |lab| {
            Placement { dir: "hill".into(), data_dir: None, is_listen_given: false, lab }
                .flags_against(&file)
        };
        assert_eq!(against(lab(["b", "a"])), [""; 0]);
        assert_eq!(against(lab(["a", "c"])), ["--peer", "--allow-leaf"]);
    }
}
