//! Machines that may still answer for the lab, although they no longer hear of its changes: the one
//! that this node [replaces](directory::Handover), and those that were taken out of its `peers`.
//!
//! During a handover, the node takes no change from a curator and has no link with a peer. So no
//! other node can count it as a second copy, and the old machine's answers stay fresh.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use directory::keepers::Awaited;
use directory::{DirectoryClient, Handover, describe_handover};
use net::{Identity, NetConfig};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// A node that has dialled this one, and so counts on it to pass changes on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    pub key: Identity,
    /// This node's `peers` when it was last among them. Empty if it never was.
    pub listed_among: Vec<String>,
}

pub struct OldMachines {
    handover: Handover,
    /// Empty once the handover is over. It never opens again while the node runs.
    awaited: Mutex<Option<Awaited>>,
    /// By name.
    callers: Mutex<BTreeMap<String, Caller>>,
    callers_file: PathBuf,
    saving: Mutex<()>,
}

impl OldMachines {
    /// Blocks.
    pub fn open(data_dir: &Path, files: &NetConfig, own_name: &str) -> OldMachines {
        let (handover, callers_file) = (Handover::of_key(files), data_dir.join("peers.json"));
        let saved = std::fs::read(&callers_file).unwrap_or_default();
        let mut callers: BTreeMap<String, _> = serde_json::from_slice(&saved).unwrap_or_default();
        // The folder may be a copy of a peer's.
        callers.remove(own_name);
        let callers = Mutex::new(callers);
        let awaited = Mutex::new(handover.unconfirmed());
        OldMachines { handover, awaited, callers, callers_file, saving: Mutex::default() }
    }

    /// In words, while it is open.
    pub fn open_handover(&self) -> Option<String> {
        self.awaited.lock().as_ref().map(describe_handover)
    }

    /// Returns once the handover is over.
    pub async fn see_handover_through(&self, directory: &DirectoryClient) {
        while self.awaited.lock().is_some() {
            let awaited = self.handover.review(directory).await;
            let is_open = awaited.is_some();
            {
                // The operator may have ended it meanwhile.
                let mut known = self.awaited.lock();
                *known = known.take().and(awaited);
            }
            match is_open {
                true => tokio::time::sleep(REVIEW_EVERY).await,
                false => tracing::info!("the handover from the node's old machine is over"),
            }
        }
    }

    /// Blocks. Says whether it was open.
    pub fn end_handover(&self) -> std::io::Result<bool> {
        self.handover.end()?;
        Ok(self.awaited.lock().take().is_some())
    }

    pub fn callers(&self) -> BTreeMap<String, Caller> {
        self.callers.lock().clone()
    }

    /// Says whether it is news, which is then to be [saved](Self::save_callers).
    pub fn note_caller(&self, key: &Identity) -> bool {
        let mut callers = self.callers.lock();
        let is_new = callers.get(&key.name).is_none_or(|known| known.key != *key);
        if is_new {
            callers.insert(key.name.clone(), Caller { key: key.clone(), listed_among: Vec::new() });
        }
        is_new
    }

    /// Likewise, for the callers of these `names`, which have answered at some of the `peers`.
    pub fn note_listed(&self, names: &[String], peers: &[String]) -> bool {
        let mut is_new = false;
        for caller in self.callers.lock().values_mut() {
            if names.contains(&caller.key.name) && caller.listed_among != peers {
                (caller.listed_among, is_new) = (peers.to_vec(), true);
            }
        }
        is_new
    }

    /// Blocks.
    pub fn forget_callers(&self, gone: &[Caller]) {
        self.callers.lock().retain(|_, caller| !gone.contains(caller));
        self.save_callers();
    }

    /// Blocks.
    pub fn save_callers(&self) {
        let _alone = self.saving.lock();
        let text = serde_json::to_string(&self.callers()).expect("they are plain data");
        if let Err(error) = net::replace_file(&self.callers_file, &text, 0o644) {
            tracing::warn!(%error, "cannot note which nodes count on this one");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_on_a_copy_of_its_peers_folder_does_not_wait_for_itself() {
        let folder = tempfile::tempdir().unwrap();
        let open = |name| OldMachines::open(folder.path(), &NetConfig::in_dir(folder.path()), name);
        let first = open("first");
        first.note_caller(&Identity::lab("second", spectra::LabId(0), "hill"));
        first.save_callers();
        assert_eq!(["first", "second"].map(|name| open(name).callers().len()), [1, 0]);
    }
}
