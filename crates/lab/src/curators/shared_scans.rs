//! What the files that are set aside have in common with the lab's deposits and with each other. Reading
//! a whole restored log takes longer than a client waits, so what is found is kept for the next try.

use std::collections::{BTreeMap, BTreeSet};

use library::{Digest, Likeness, SpectrumHashes};

use crate::machine::{Comparison, ToCompare};
use crate::storage::Storage;

#[derive(Default)]
pub struct SharedScans {
    /// Of each two of these, one has been compared with the other, unless both had numbers.
    compared: BTreeSet<Digest>,
    /// The removed deposits with which the files have been compared.
    removed: Vec<Digest>,
    found: BTreeMap<Digest, Comparison>,
}

impl SharedScans {
    /// Blocks. Compares each of the `files` with the `others` and with the other files.
    pub fn find(
        &mut self,
        files: &BTreeSet<Digest>,
        mut others: ToCompare,
        disk: &Storage,
        from_log: impl Fn(&Digest) -> Result<SpectrumHashes, library::Error> + Sync,
    ) -> Result<Vec<(Digest, Comparison)>, library::Error> {
        others.held.extend(disk.readings(files)?.into_iter().map(|(it, own)| (it, own.entries)));
        others.withdrawn.retain(|it| disk.withdrawn_hashes.has(it));
        let all = BTreeSet::from_iter(others.files());
        self.compared.retain(|it| all.contains(it));
        let had_number = |it: &Digest| self.compared.contains(it) && !self.found.contains_key(it);
        if self.compared.is_disjoint(files)
            || self.removed != others.withdrawn
            || files.iter().any(had_number)
        {
            let (compared, removed) = (&all - files, others.withdrawn.clone());
            *self = SharedScans { compared, removed, found: BTreeMap::new() };
        }
        for file in &all - &self.compared {
            // The second reader tells the machine of a file that fails.
            let own = disk.hash_file(&file).inspect_err(|_| drop(from_log(&file)))?;
            let Comparison { mut held, withdrawn, .. } =
                disk.compare_scans(others.clone(), &from_log, &own)?;
            held.retain(|other, likeness| *likeness == Likeness::Scans && *other != file);
            for other in held.keys().filter(|it| files.contains(*it)) {
                self.found.entry(*other).or_default().held.insert(file, Likeness::Scans);
            }
            let found = self.found.entry(file).or_default();
            found.held.append(&mut held);
            found.withdrawn = withdrawn;
            self.compared.insert(file);
        }
        let present = |file: &Digest| {
            let mut found = self.found.get(file)?.clone();
            found.held.retain(|it, _| all.contains(it));
            Some((*file, found))
        };
        Ok(files.iter().filter_map(present).collect())
    }
}
