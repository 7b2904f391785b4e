//! Keeps the index of unidentified spectra in step with the main index. All of this blocks.
//!
//! A new deposit brings its own file. Whatever else that index lacks is added here, from the log,
//! while searches go on. Only sightings wait for it.

use std::collections::{HashMap, HashSet};

use index::{DepositKey, DiskIndex};
use spectra::DepositEntry;

use crate::library::id_of;
use crate::{Damage, Digest, Error, Library};

impl Library {
    pub fn unidentified(&self) -> &std::sync::Arc<DiskIndex> {
        &self.unidentified
    }

    /// Drops what is of no more use, or merges if it may, or adds one deposit. It says whether there
    /// may be more to do. `on_failed_file` hears of a deposit whose file in the log could not be read.
    pub fn tend_unidentified(
        &self,
        may_merge: bool,
        on_failed_file: impl FnOnce(Digest),
    ) -> Result<bool, Error> {
        let _tending = self.tending.lock().unwrap();
        let snapshot = self.index().snapshot();
        let wanted: HashMap<_, _> = snapshot.deposits_with_unidentified().map(|it| it.0).collect();
        drop(snapshot);
        // The main index may be empty for a while, so only the log shows that a deposit is gone.
        let is_of_use = |(digest, reading): &DepositKey| match wanted.get(digest) {
            Some(indexed) => indexed == reading,
            None => self.log.condition(digest).is_some(),
        };
        let held = self.unidentified.deposits();
        if !held.iter().all(is_of_use) {
            self.unidentified.retain(is_of_use)?;
            return Ok(true);
        }
        // A disk that has no room for a merge may have some for a deposit.
        let merged = if may_merge { self.unidentified.merge_step() } else { Ok(false) };
        let mut lacking =
            wanted.into_iter().filter(|key| !held.contains(key) && self.holds(&key.0));
        let outcome = match lacking.next() {
            Some(_) if matches!(merged, Ok(true)) => return Ok(true),
            key => key.map(|key| self.add_unidentified(key, on_failed_file)).transpose(),
        };
        *self.unidentified_failure.lock().unwrap() = outcome.as_ref().err().map(Error::to_string);
        Ok(outcome?.is_some() || merged?)
    }

    /// Why the last try could not add a deposit that sightings wait for. It does not block.
    pub fn unidentified_failure(&self) -> Option<String> {
        self.unidentified_failure.lock().unwrap().clone()
    }

    fn add_unidentified(
        &self,
        key: DepositKey,
        on_failed_file: impl FnOnce(Digest),
    ) -> Result<(), Error> {
        let mut builder = self.unidentified.builder();
        let replayed = self.log.replay(&key.0, |traced| {
            if let DepositEntry::Unidentified { index, spectrum } = &traced.entry {
                builder.push(*index, spectrum);
            }
        });
        let reading = id_of(replayed.inspect_err(|_| on_failed_file(key.0))?.provenance);
        match builder.finish(key)?.filter(|_| reading == key.1) {
            Some(draft) => Ok(self.unidentified.add(draft)?),
            None => Err(Damage::OtherReading.into()),
        }
    }

    /// For deposits that have left the main index. After this, no file holds their unidentified spectra.
    pub fn purge_unidentified(&self, digests: &HashSet<Digest>) -> Result<(), Error> {
        let _tending = self.tending.lock().unwrap();
        Ok(self.unidentified.retain(|(digest, _)| !digests.contains(digest))?)
    }
}
