//! The keys of replicas that could not be revoked, since the directory had no majority. It may need
//! their successors to get one. So `admin found` replaces them, and names them until they are revoked.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::Context;
use net::Role;

use crate::AdminFolder;

impl AdminFolder {
    /// For a revocation of `name` that has not reached the directory. Returns the advice, if that is a replica.
    pub fn give_up_keys_of_replica(&self, name: &str) -> anyhow::Result<Option<String>> {
        let (mut keys, revoked) = (self.certified_as(name)?, self.known_revoked()?);
        keys.retain(|it| it.role == Role::Directory && !revoked.covers(it));
        if keys.is_empty() {
            return Ok(None);
        }
        let mut all = self.lost_keys()?;
        all.extend(keys.iter().map(|it| it.serial));
        self.write(&self.lost_keys_file(), &serde_json::to_string(&all)?, 0o644)?;
        let serials = Vec::from_iter(keys.iter().map(|it| it.serial.to_string())).join(", ");
        Ok(Some(format!(
            "the key of {name} is not revoked, but `admin found` now gives that replica a new one. \
             Once the directory answers, revoke the old key by its serial number: {serials}. The \
             name would cover the new key too"
        )))
    }

    /// By serial number.
    pub(crate) fn lost_keys(&self) -> anyhow::Result<BTreeSet<u64>> {
        let path = self.lost_keys_file();
        let failure = || format!("cannot read {}; delete it if it is damaged", path.display());
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            read => serde_json::from_slice(&read.with_context(failure)?).with_context(failure),
        }
    }

    fn lost_keys_file(&self) -> PathBuf {
        self.path.join("lost-keys.json")
    }
}
