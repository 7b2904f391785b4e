//! The `[role.lab]` section of a node's configuration.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabConfig {
    /// Where curators deposit.
    pub http_listen: String,
    /// The leaf aggregators to dial, first choice first.
    pub leaves: Vec<String>,
    /// `directory::token_hash` of each curator's token, in hexadecimal.
    pub curator_token_hashes: Vec<String>,
    /// Where the lab's other nodes reach this one.
    pub peer_listen: Option<String>,
    /// The `peer_listen` addresses of the lab's other nodes.
    #[serde(default)]
    pub peers: Vec<String>,
    /// Answers every researcher with any options, until `spectramesh policy` first changes the
    /// policy. By default the lab is guarded: it answers standard searches, within the budget.
    #[serde(default)]
    pub trust_everyone: bool,
    /// The spectra that a researcher who is not trusted may send the lab in a day, 1,000,000 by
    /// default. `spectramesh policy budget` replaces it.
    pub daily_budget: Option<u64>,
    /// Where the node keeps the lab's policy; by default `policy.toml` beside its certificate. It
    /// does not belong in `data_dir`: a lost or restored disk must not let anybody back in.
    pub policy_file: Option<PathBuf>,
    /// Keeps the summary at the lab, which then is asked whenever its bins match.
    #[serde(default)]
    pub withhold_summary: bool,
    /// Lets researchers see the scored peaks of so many hits an hour, for mirror plots. With the
    /// default of 0, no peak list ever leaves the lab.
    #[serde(default)]
    pub peaks_shown_per_hour: u32,
    /// The most threads that search at once; by default one for each core, up to 16. They start
    /// only when there is work for them.
    pub search_threads: Option<usize>,
    /// Seconds from one check of the whole index to the next; by default an hour.
    pub scrub_every_s: Option<u64>,
    /// Keeps no copy of the index on the disk. It is then built from the log at every start.
    #[serde(default)]
    pub index_in_memory: bool,
}

impl LabConfig {
    /// Where a node with this `certificate` keeps the lab's policy.
    pub fn policy_path(&self, certificate: &Path) -> PathBuf {
        self.policy_file.clone().unwrap_or_else(|| certificate.with_file_name("policy.toml"))
    }
}
