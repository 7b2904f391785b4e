//! A *handover* lasts from the moment a lab's node gets a new key until every gateway has shut its
//! earlier keys out, and in a lab of three its other nodes too. Meanwhile the old machine may still answer for the lab, so the lab must stay as
//! that machine knows it.
//!
//! A file beside the new key says that the handover is open. `join` writes it before the key, and
//! whoever finds the handover over deletes it.

use std::io::{self, ErrorKind::NotFound};
use std::path::PathBuf;

use net::{Identity, NetConfig};

use crate::DirectoryClient;
use crate::keepers::Awaited;

pub struct Handover {
    file: PathBuf,
}

impl Handover {
    pub fn of_key(files: &NetConfig) -> Handover {
        Handover { file: files.key.with_extension("handover") }
    }

    /// How the list names another node of the lab. No gateway's name has a slash.
    pub fn entry_for_peer(Identity { name, serial, generation, .. }: &Identity) -> String {
        format!("{name}/{serial}/{generation}")
    }

    /// With the nodes that the registrar has waited for in vain, and the [peers](Self::entry_for_peer).
    pub fn begin(&self, unconfirmed: &Awaited) -> net::Result<()> {
        let lines = String::from_iter(unconfirmed.iter().map(|name| format!("{name}\n")));
        net::replace_file(&self.file, &lines, 0o644)
    }

    /// Those nodes, unless it is over. A file that cannot be read leaves it open.
    pub fn unconfirmed(&self) -> Option<Awaited> {
        match std::fs::read_to_string(&self.file) {
            Err(error) if error.kind() == NotFound => None,
            text => Some(text.unwrap_or_default().split_whitespace().map(String::from).collect()),
        }
    }

    pub fn end(&self) -> io::Result<()> {
        match std::fs::remove_file(&self.file) {
            Err(error) if error.kind() == NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Asks with the new key, and ends the handover if it can. Otherwise it returns the nodes that
    /// are awaited, or the registrar's list if the directory does not say.
    pub async fn review(&self, directory: &DirectoryClient) -> Option<Awaited> {
        let unconfirmed = self.unconfirmed()?;
        let (own, mut gateways) = (directory.endpoint().identity(), unconfirmed.clone());
        gateways.retain(|entry| peer_in(entry, own).is_none());
        let peers = Vec::from_iter(unconfirmed.iter().filter_map(|entry| peer_in(entry, own)));
        match directory.unaware_of_revocations(gateways, &peers).await {
            Ok(awaited) if awaited.is_empty() => {
                if let Err(error) = self.end() {
                    tracing::warn!(file = ?self.file, %error, "cannot note that the handover is over");
                }
                None
            }
            outcome => Some(outcome.unwrap_or(unconfirmed)),
        }
    }
}

fn peer_in(entry: &str, own: &Identity) -> Option<Identity> {
    let (name, key) = entry.split_once('/')?;
    let (serial, generation) = key.split_once('/')?;
    let (serial, generation) = (serial.parse().ok()?, generation.parse().ok()?);
    Some(Identity { name: name.to_owned(), serial, generation, ..own.clone() })
}

/// What an operator is told while a handover waits for these nodes.
pub fn describe_handover(awaited: &Awaited) -> String {
    let names = awaited.iter().filter_map(|entry| entry.split('/').next());
    let who = match Vec::from_iter(names).join(", ") {
        names if names.is_empty() => "some gateways".to_owned(),
        names => names,
    };
    format!(
        "the machine that this node replaces may still answer through {who}, so the lab confirms no \
         change. Stop that machine and run `spectramesh lab settle --old-machine-is-stopped`, or \
         wait until it is shut out there"
    )
}
