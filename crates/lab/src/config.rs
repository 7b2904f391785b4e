//! The `[role.lab]` section of a node's configuration.

use std::path::{Path, PathBuf};

use library::Library;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabConfig {
    /// Where curators deposit.
    pub http_listen: String,
    /// Addresses of the leaf aggregators to begin with, first choice first. If any are given, other
    /// leaves are not sent the lab's summary, unless they are in `allowed_leaves`.
    #[serde(default)]
    pub leaves: Vec<String>,
    /// The region whose leaves the lab prefers; by default that of its `leaves`.
    pub region: Option<String>,
    /// If given, the only leaves that the lab dials besides its `leaves`, as `NAME` or `region:NAME`.
    pub allowed_leaves: Option<Vec<String>>,
    /// Stays with its `leaves` while they work, even if others have fewer labs.
    // It keeps a lab's queries off the network where its leaf is on its own machine; that gain was
    // not measured. It is off because a new leaf would otherwise get no labs. Turn it on if the
    // lab's leaves were placed beside it. See journal/healing-tree.md.
    #[serde(default)]
    pub keeps_leaves: bool,
    /// `directory::token_hash` of each curator's token, in hexadecimal.
    pub curator_token_hashes: Vec<String>,
    /// Where the lab's other nodes reach this one.
    pub peer_listen: Option<String>,
    /// The `peer_listen` addresses of the lab's other nodes.
    #[serde(default)]
    pub peers: Vec<String>,
    /// Answers every researcher with any options, until `spectramesh policy` first changes the
    /// policy. By default the lab is guarded: it answers standard searches, within the budget.
    // It allows wide searches without a budget, and the guard costs about 1.2% of a mesh's CPU. It
    // is off because one token then rebuilt 98.5% of a lab's entries, at 1.85 queries each. Turn it
    // on if the lab's data is public anyway. See journal/access.md.
    #[serde(default)]
    pub trust_everyone: bool,
    /// Turns on `trust_everyone`, and shows the peaks of any number of hits.
    // It gives a public library wide searches and mirror plots. It is off because any researcher can
    // then copy the lab. Turn it on for data that is published. See journal/public-libraries.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub public: bool,
    /// The spectra that a researcher who is not trusted may send the lab in a day, 1,000,000 by
    /// default. `spectramesh policy budget` replaces it.
    pub daily_budget: Option<u64>,
    /// Where the node keeps the lab's policy; by default `policy.toml` beside its certificate. It
    /// does not belong in `data_dir`: a lost or restored disk must not let anybody back in.
    pub policy_file: Option<PathBuf>,
    /// Keeps the summary at the lab, which then is asked whenever its bins match.
    // It stops a leaf from confirming a guessed peptide by the summary; that gain was not measured.
    // It is off because summaries spared labs 61.8% of the queries with `min_score` 0.7, though
    // none of the standard ones. Turn it on if the lab does not trust its leaves. See
    // journal/routing-and-ceilings.md.
    #[serde(default)]
    pub withhold_summary: bool,
    /// Lets researchers see the scored peaks of so many hits an hour, for mirror plots. With the
    /// default of 0, no peak list ever leaves the lab.
    // It lets researchers judge a match by eye; that gain was not measured. It is off because it
    // hands out peaks that otherwise cost an attacker 69 queries or more for each entry. Turn it on
    // if the lab's spectra may be seen. journal/access.md has that figure.
    #[serde(default)]
    pub peaks_shown_per_hour: u32,
    /// The most threads that search at once; by default one for each core, up to 16. They start
    /// only when there is work for them.
    pub search_threads: Option<usize>,
    /// The megabytes of memory that the node may use; by default what its machine has free. The
    /// limits of a container or of `ulimit` hold either way.
    pub memory_mb: Option<u64>,
    /// Takes new deposits even if the index then outgrows the memory. That part is searched from the disk.
    // A lab can then hold whatever its disk does. It is off because a query among spectra on the disk
    // takes many times as long, so a curator's upload could make a busy lab miss its batches. Turn it
    // on, at each node, if the library matters more than its speed. See journal/outgrown-index.md.
    // Release 0.4.0 would refuse a file that names it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub grow_onto_disk: bool,
    /// Seconds from one check of the whole index to the next; by default an hour.
    pub scrub_every_s: Option<u64>,
    /// Keeps no copy of the index on the disk. It is then built from the log at every start.
    // It saves the index's room on the disk, about 186 bytes a spectrum (journal/records.md); no
    // gain in speed was measured. It is off because every start then waits for a rebuild, 28 s for
    // 50 million spectra on 8 cores. Turn it on if the disk is short. See journal/index-damage.md.
    #[serde(default)]
    pub index_in_memory: bool,
    /// With `index_in_memory`: a folder on a `tmpfs`, in which the index outlasts the process.
    // A restart then needs no rebuild. It is off because the index keeps its memory after the node
    // has stopped, and a container's `/dev/shm` is tiny. Turn it on with `index_in_memory`. See
    // journal/restarts.md.
    pub shared_memory_dir: Option<PathBuf>,
}

impl LabConfig {
    /// Blocks.
    pub fn open_library(&self, data_dir: &Path) -> Result<Library, library::Error> {
        match (self.index_in_memory, &self.shared_memory_dir) {
            (true, Some(shared_memory)) => Library::open_with_index_in(data_dir, shared_memory),
            (true, None) => Library::open_with_index_in_memory(data_dir),
            (false, _) => Library::open(data_dir),
        }
    }

    /// Where a node with this `certificate` keeps the lab's policy.
    pub fn policy_path(&self, certificate: &Path) -> PathBuf {
        self.policy_file.clone().unwrap_or_else(|| certificate.with_file_name("policy.toml"))
    }
}
