//! A run that waits on the disk, because its build has outgrown the memory.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use crate::memory::Memory;
use crate::{Error, Result};

/// Each run has one chunk in memory, and 100 million spectra make 550 runs.
const CHUNK_BYTES: usize = 64 << 10;

/// Its file has no name, so neither a crash nor a withdrawal can leave any of it behind.
pub(super) struct Spill {
    file: File,
    folder: PathBuf,
    /// The length and the checksum of each that is still to be read.
    chunks: VecDeque<(usize, u32)>,
}

impl Spill {
    /// No chunk parts a record.
    pub fn write<'a>(folder: &Path, records: impl Iterator<Item = &'a [u8]>) -> Result<Spill> {
        let write = || {
            let (mut file, mut records) = (tempfile::tempfile_in(folder)?, records.peekable());
            let (mut chunk, mut chunks) = (Vec::new(), VecDeque::new());
            while let Some(record) = records.next() {
                chunk.extend_from_slice(record);
                if chunk.len() >= CHUNK_BYTES || records.peek().is_none() {
                    file.write_all(&chunk)?;
                    chunks.push_back((chunk.len(), crc32fast::hash(&chunk)));
                    chunk.clear();
                }
            }
            file.rewind()?;
            io::Result::Ok(Spill { file, folder: folder.to_owned(), chunks })
        };
        write().map_err(Error::at(folder))
    }

    pub fn next_chunk(&mut self) -> Result<Option<Memory>> {
        let Some((bytes, checksum)) = self.chunks.pop_front() else { return Ok(None) };
        let mut chunk = Memory::zeroed(bytes).map_err(Error::Memory)?;
        let read = self.file.read_exact(&mut chunk).and_then(|()| {
            match crc32fast::hash(&chunk) == checksum {
                true => Ok(()),
                false => Err(io::Error::other("it gave back other bytes than were written")),
            }
        });
        read.map(|()| Some(chunk)).map_err(Error::at(&self.folder))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_chunk_that_has_changed_on_the_disk_is_not_handed_out() {
        let (folder, record) = (tempfile::tempdir().unwrap(), [7; 1000]);
        let mut spill = Spill::write(folder.path(), std::iter::repeat_n(&record[..], 100)).unwrap();
        spill.file.write_all_at(&[8], 90_000).unwrap();
        assert_eq!(&spill.next_chunk().unwrap().unwrap()[..], [7; 66_000]);
        assert!(matches!(spill.next_chunk(), Err(Error::Io { .. })));
    }
}
