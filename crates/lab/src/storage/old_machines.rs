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
    /// The one of those at which it answered.
    #[serde(default)]
    pub address: Option<String>,
}

pub struct OldMachines {
    handover: Handover,
    /// Empty once the handover is over. It never opens again while the node runs.
    awaited: Mutex<Option<Awaited>>,
    /// By name.
    callers: Mutex<BTreeMap<String, Caller>>,
    /// Nobody else knows them, so they lie beside the policy too, which outlasts `data_dir`. A node
    /// that loses both has lost its key, and begins with a handover.
    callers_files: [PathBuf; 2],
    saving: Mutex<()>,
}

impl OldMachines {
    /// Blocks. It writes again a list of callers that is lost or damaged.
    pub fn open(data_dir: &Path, policy: &Path, files: &NetConfig, own: &Identity) -> OldMachines {
        let callers_files = [policy.with_added_extension("peers"), data_dir.join("peers.json")];
        let saved = callers_files.each_ref().map(|file| {
            let text = std::fs::read(file).unwrap_or_default();
            serde_json::from_slice::<BTreeMap<String, Caller>>(&text).unwrap_or_default()
        });
        let mut callers = BTreeMap::<String, Caller>::new();
        for (name, caller) in saved.iter().flatten() {
            // A folder may be a copy of a peer's, or have served another lab.
            let is_peer = *name != own.name && caller.key.lab == own.lab;
            if is_peer && callers.get(name).is_none_or(|known| known.listed_among.is_empty()) {
                callers.insert(name.clone(), caller.clone());
            }
        }
        let is_saved = saved.iter().all(|list| *list == callers);
        let (handover, callers) = (Handover::of_key(files), Mutex::new(callers));
        let awaited = Mutex::new(handover.unconfirmed());
        let machines =
            OldMachines { handover, awaited, callers, callers_files, saving: Mutex::default() };
        if !is_saved {
            machines.save_callers();
        }
        machines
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
            let caller = Caller { key: key.clone(), listed_among: Vec::new(), address: None };
            callers.insert(key.name.clone(), caller);
        }
        is_new
    }

    /// Likewise, for the callers of these `names`, each of which has answered at its place in `peers`.
    pub fn note_listed(&self, names: &[Option<String>], peers: &[String]) -> bool {
        let mut is_new = false;
        for (name, caller) in self.callers.lock().iter_mut() {
            let place = names.iter().position(|it| it.as_ref() == Some(name));
            let address = place.map(|it| &peers[it]);
            if address.is_some()
                && (caller.listed_among != peers || caller.address.as_ref() != address)
            {
                (caller.listed_among, caller.address) = (peers.to_vec(), address.cloned());
                is_new = true;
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
        for file in &self.callers_files {
            if let Err(error) = net::replace_file(file, &text, 0o644) {
                tracing::warn!(%error, "cannot note which nodes count on this one");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(name: &str, lab: u32) -> Identity {
        Identity::lab(name, spectra::LabId(lab), "hill")
    }

    fn open(folder: &Path, own: &Identity) -> OldMachines {
        OldMachines::open(folder, &folder.join("policy.toml"), &NetConfig::in_dir(folder), own)
    }

    /// That of `first`, which `second` has dialled.
    fn folder_with_a_caller() -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let first = open(folder.path(), &node("first", 0));
        first.note_caller(&node("second", 0));
        first.save_callers();
        folder
    }

    #[test]
    fn a_node_waits_neither_for_itself_nor_for_another_labs_nodes() {
        let callers_of = |own| open(folder_with_a_caller().path(), &own).callers().len();
        assert_eq!(
            [node("first", 0), node("second", 0), node("first", 1)].map(callers_of),
            [1, 0, 0]
        );
    }

    #[test]
    fn the_callers_outlast_the_loss_of_one_list_and_then_of_the_other() {
        let folder = folder_with_a_caller();
        for file in ["peers.json", "policy.toml.peers", "peers.json"] {
            std::fs::write(folder.path().join(file), "damaged").unwrap();
            assert_eq!(open(folder.path(), &node("first", 0)).callers().len(), 1);
        }
    }
}
