//! Which files of the log have scans in common. Reading a whole restored log takes longer than a
//! client waits, so what an adoption has found is kept for its next try.

use std::collections::BTreeSet;

use library::{Digest, Likeness, SpectrumHashes};

use crate::storage::Storage;

#[derive(Default)]
pub struct SharedScans {
    /// Of each two of these, one has been compared with the other, unless both had numbers.
    compared: BTreeSet<Digest>,
    /// Each in both orders.
    pairs: BTreeSet<(Digest, Digest)>,
}

impl SharedScans {
    /// Blocks. Gives each of the `files` with each other one of `all` that has its scans.
    pub fn find(
        &mut self,
        files: &BTreeSet<Digest>,
        all: &BTreeSet<Digest>,
        disk: &Storage,
        from_log: impl Fn(&Digest) -> Result<SpectrumHashes, library::Error> + Sync,
    ) -> Result<Vec<(Digest, Digest)>, library::Error> {
        self.compared.retain(|it| all.contains(it));
        if self.compared.is_disjoint(files) {
            *self = SharedScans { compared: all - files, pairs: BTreeSet::new() };
        }
        let with_reading = |it: &Digest| Some((*it, disk.library.reading_of(it)?.entries));
        let readings = Vec::from_iter(all.iter().filter_map(with_reading));
        for &(file, _) in &readings {
            if self.compared.contains(&file) {
                continue;
            }
            let own = from_log(&file)?;
            for (other, likeness) in disk.held_index.compare(&readings, &from_log, &own)? {
                if likeness == Likeness::Scans && other != file {
                    self.pairs.extend([(file, other), (other, file)]);
                }
            }
            self.compared.insert(file);
        }
        let is_asked = |(file, other): &_| files.contains(file) && all.contains(other);
        Ok(self.pairs.iter().copied().filter(is_asked).collect())
    }
}
