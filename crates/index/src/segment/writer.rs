//! Writes sorted records to a segment file, in a few megabytes of memory however many they are.

use std::io::Write;

use super::{BLOCK_ROWS, BlockEntry, HeldDeposit, Label, Record, Records, Trailer, block};
use crate::folder::Draft;
use crate::{Error, Result, fragments};

/// Aligned writes of this size let Linux cache the file, and later map it, in huge pages.
const WRITE_BYTES: usize = 2 << 20;

pub(crate) struct SegmentWriter {
    draft: Draft,
    indexer: Option<fragments::Builder>,
    block: Records,
    blocks: Vec<BlockEntry>,
    unwritten: Vec<u8>,
    written_bytes: u64,
    checksum: crc32fast::Hasher,
    last_pushed: (u8, u32),
}

impl SegmentWriter {
    pub fn new(draft: Draft, with_fragment_index: bool) -> SegmentWriter {
        SegmentWriter {
            draft,
            indexer: with_fragment_index.then(Default::default),
            block: Records::default(),
            blocks: Vec::new(),
            unwritten: Vec::new(),
            written_bytes: 0,
            checksum: crc32fast::Hasher::new(),
            last_pushed: (0, 0),
        }
    }

    /// `deposit` is 0 when it has no number yet.
    pub fn push(&mut self, record: Record<'_>, deposit: u32) -> Result<()> {
        let (charge, key) = record.charge_and_key();
        assert!(self.last_pushed <= (charge, key), "records must come in order");
        self.last_pushed = (charge, key);
        let is_new_charge = self.block.charges.last().is_some_and(|&last| last != charge);
        if is_new_charge || self.block.len() == BLOCK_ROWS {
            self.close_block();
            self.write(self.unwritten.len() / WRITE_BYTES * WRITE_BYTES)?;
        }
        let label = Label { deposit, ..*record.label };
        self.block.push((charge, key), record.row, label, record.annotation());
        Ok(())
    }

    pub fn finish(mut self, deposits: Vec<HeldDeposit>) -> Result<(Draft, Trailer)> {
        if self.block.len() > 0 {
            self.close_block();
        }
        self.write(self.unwritten.len())?;
        let trailer = Trailer {
            blocks: self.blocks,
            deposits,
            body_bytes: self.written_bytes,
            body_checksum: self.checksum.finalize(),
        };
        trailer.write_to(&self.draft)?;
        Ok((self.draft, trailer))
    }

    fn close_block(&mut self) {
        let offset = self.written_bytes + self.unwritten.len() as u64;
        self.blocks.push(block::write(
            &self.block,
            self.indexer.as_mut(),
            offset,
            &mut self.unwritten,
        ));
        self.block.clear();
    }

    fn write(&mut self, bytes: usize) -> Result<()> {
        self.draft.file.write_all(&self.unwritten[..bytes]).map_err(Error::at(&self.draft.path))?;
        self.checksum.update(&self.unwritten[..bytes]);
        self.unwritten.drain(..bytes);
        self.written_bytes += bytes as u64;
        Ok(())
    }
}
