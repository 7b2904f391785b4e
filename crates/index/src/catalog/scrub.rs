//! Checks every byte of the index, in memory and on the disk.

use super::{Index, lock};
use crate::folder::Name;
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// Files that were damaged or missing, and were written again from memory.
    pub repaired_files: u64,
}

impl Index {
    /// Calls `rest` after each segment, while merges go on. Damage in memory, or to a segment that
    /// is not in memory, is an error, after which the index must be cleared and built again.
    pub fn scrub(&self, mut rest: impl FnMut()) -> Result<Scrubbed> {
        let mut scrubbed = Scrubbed::default();
        let names: Vec<Name> =
            self.snapshot().layers().iter().flat_map(|one| one.files()).collect();
        // A disk that takes no repair must not keep the rest of the memory from being checked.
        let mut failure = None;
        for name in names {
            match self.scrub_file(name) {
                Ok(false) => {}
                Ok(true) => {
                    tracing::warn!(?name, "a file of the index was damaged, and is written again");
                    scrubbed.repaired_files += 1;
                }
                Err(error @ Error::Damaged(_)) => return Err(error),
                Err(error) => failure = Some(error),
            }
            rest();
        }
        failure.map_or(Ok(scrubbed), Err)
    }

    fn scrub_file(&self, name: Name) -> Result<bool> {
        // No merge can now remove the file, which a repair would bring back.
        let _rewriting = lock(&self.rewriting);
        let snapshot = self.snapshot();
        let layer = snapshot.layers().iter().find(|layer| layer.id() == name.layer());
        let Some(layer) = layer else { return Ok(false) };
        if let Name::Layer(_) = name {
            return self.writer.folder.repair(name, &layer.header.encode());
        }
        let segment = layer.segments.iter().find(|segment| segment.file(layer.id()) == name);
        let Some(segment) = segment else { return Ok(false) };
        self.writer.folder.repair(name, &segment.checked_bytes()?)
    }
}
