//! The scans of the lab's deposits, present and withdrawn.
//!
//! **A withdrawn deposit's file stays until its hashes are saved,** so a node always has one of the two.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use library::spectrum_hashes::has_scans_beyond;
use library::{Digest, Error, HashSorter, Likeness, ReadingKey, SpectrumHashes};
use spectra::Provenance;

use super::Storage;
use super::ready_hashes::LEAST_SPECTRA;
use crate::machine::{Comparison, ToCompare};

impl Storage {
    /// Blocks. The arguments are those of [`library::HashIndex::compare`]. It leaves out the withdrawn
    /// deposits whose hashes this node lacks.
    pub fn compare_scans(
        &self,
        ToCompare { mut held, unnumbered, withdrawn }: ToCompare,
        from_log: impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync,
        own: &SpectrumHashes,
    ) -> Result<Comparison, Error> {
        held.extend(
            self.readings(&unnumbered)?.into_iter().map(|(it, reading)| (it, reading.entries)),
        );
        let mut held = self.held_index.compare(&held, from_log, own)?;
        // A live deposit's name is in the lab's list.
        held.retain(|_, likeness| *likeness != Likeness::Name);
        let withdrawn = withdrawn.into_iter().filter(|it| self.withdrawn_hashes.has(it));
        let withdrawn = Vec::from_iter(withdrawn.map(|digest| (digest, None)));
        let kept = |digest: &Digest| self.withdrawn_hashes.read(digest);
        let withdrawn = self.withdrawn_index.compare(&withdrawn, kept, own)?;
        Ok(Comparison { held, withdrawn, ..Comparison::default() })
    }

    /// Blocks. See [`Comparison::beyond`]. A target whose hashes are gone has no scan.
    pub fn scans_beyond(
        &self,
        own: &SpectrumHashes,
        taken_back: &[Digest],
        targets: &[Digest],
    ) -> Result<BTreeSet<(Digest, Digest)>, Error> {
        let mut beyond = BTreeSet::new();
        for target in targets.iter().filter(|target| taken_back.iter().any(|it| it != *target)) {
            let other = match self.withdrawn_hashes.has(target) {
                true => self.withdrawn_hashes.read(target)?,
                false if self.library.holds(target) => self.hashes_of(target)?,
                false => SpectrumHashes::default(),
            };
            for withdrawn in taken_back {
                if has_scans_beyond(own, &self.withdrawn_hashes.read(withdrawn)?, &other)? {
                    beyond.insert((*withdrawn, *target));
                }
            }
        }
        Ok(beyond)
    }

    /// Blocks. It leaves out only the `files` that the log no longer holds, so that none escapes a
    /// question by being unreadable for a moment.
    pub fn readings<'a>(
        &self,
        files: impl IntoIterator<Item = &'a Digest>,
    ) -> Result<BTreeMap<Digest, Provenance>, Error> {
        let read = |digest: &Digest| match self.library.manifest(digest) {
            Err(_) if !self.library.holds(digest) => None,
            manifest => Some(manifest.map(|it| (*digest, it.provenance))),
        };
        files.into_iter().filter_map(read).collect()
    }

    /// Blocks.
    pub fn reading_key(&self, digest: &Digest) -> Option<ReadingKey> {
        Some((*digest, self.library.reading_of(digest)?.entries))
    }

    /// Blocks. It reads the whole file from the log.
    pub fn hash_file(&self, digest: &Digest) -> Result<SpectrumHashes, Error> {
        let mut sorter = self.library.hash_sorter();
        let name = self.library.replay(digest, |it| sorter.push(it))?.name;
        Ok(self.finish_hashes(sorter, &name)?)
    }

    /// Blocks. The `sorter` has all the entries of the file with this `name`.
    pub fn finish_hashes(&self, mut sorter: HashSorter, name: &str) -> io::Result<SpectrumHashes> {
        sorter.push_name(&formats::run_stem(name), &self.names.keys.all());
        sorter.finish()
    }

    /// Blocks. Those of a file in the log, to be stored and not to be sought.
    pub fn hashes_of(&self, digest: &Digest) -> Result<SpectrumHashes, Error> {
        let ready = self.reading_key(digest).and_then(|key| self.ready_hashes.read(&key));
        ready.map_or_else(|| self.hash_file(digest), Ok)
    }

    /// Blocks. Whether a file of so many `spectra` should have its hashes ready, and has not.
    pub fn lacks_ready_hashes(&self, key: &ReadingKey, spectra: u64) -> bool {
        spectra >= LEAST_SPECTRA && !self.ready_hashes.has(key)
    }

    /// Blocks. Writes all that a later upload or withdrawal needs of a file in the log.
    pub fn prepare_hashes(
        &self,
        (key, spectra): (ReadingKey, u64),
        hashes: &SpectrumHashes,
    ) -> Result<(), Error> {
        self.held_index.add(key, hashes)?;
        if self.lacks_ready_hashes(&key, spectra) {
            self.ready_hashes.write(&key, hashes)?;
        }
        Ok(())
    }

    /// Saves the hashes of a removed deposit, if the log has its file. After that the file may go.
    /// A failed upload may have left another reading than the `recorded` one, which does not count.
    pub async fn keep_hashes(
        self: Arc<Self>,
        digest: Digest,
        recorded: Option<Provenance>,
    ) -> Result<(), Error> {
        let is_due = move |disk: &Storage| {
            !disk.withdrawn_hashes.has(&digest) && disk.library.holds(&digest)
        };
        if !is_due(&self) {
            return Ok(());
        }
        let turn = self.keeping_hashes.clone().lock_owned().await;
        let keep = move |disk: &Storage| {
            let (_turn, store) = (turn, &disk.withdrawn_hashes);
            recorded.iter().for_each(|it| disk.library.require_reading(&digest, *it));
            if !is_due(disk) {
                return Ok(());
            }
            let move_in = |key| disk.ready_hashes.hand_over(&key, |it| store.move_in(&digest, it));
            if disk.reading_key(&digest).is_some_and(move_in) {
                // A chore tries again.
                let _ = store.double(&digest);
                return Ok(());
            }
            match disk.hashes_of(&digest) {
                Err(Error::Damaged(_)) if !disk.library.holds(&digest) => Ok(()),
                hashes => store.keep(&digest, &hashes?),
            }
        };
        self.blocking(keep).await
    }
}
