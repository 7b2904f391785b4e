//! Writes sorted records to a segment file, in a few megabytes of memory however many they are.

use std::io::Write;

use super::block::OpenBlock;
use super::{BlockEntry, HeldDeposit, Record, Trailer};
use crate::folder::Draft;
use crate::{Error, Result};

/// Aligned writes of this size let Linux cache the file, and later map it, in huge pages.
const WRITE_BYTES: usize = 2 << 20;

pub(crate) struct SegmentWriter {
    draft: Draft,
    block: OpenBlock,
    blocks: Vec<BlockEntry>,
    unwritten: Vec<u8>,
    written_bytes: u64,
    checksum: crc32fast::Hasher,
    last_pushed: (u8, u32),
}

impl SegmentWriter {
    pub fn new(draft: Draft) -> SegmentWriter {
        SegmentWriter {
            draft,
            block: OpenBlock::default(),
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
        if !self.block.has_room_for(charge) {
            self.close_block();
            self.write(self.unwritten.len() / WRITE_BYTES * WRITE_BYTES)?;
        }
        self.block.push((charge, key), record, deposit);
        Ok(())
    }

    pub fn finish(mut self, deposits: Vec<HeldDeposit>) -> Result<(Draft, Trailer)> {
        if !self.block.is_empty() {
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
        self.blocks.push(self.block.close(offset, &mut self.unwritten));
    }

    fn write(&mut self, bytes: usize) -> Result<()> {
        self.draft.file.write_all(&self.unwritten[..bytes]).map_err(Error::at(&self.draft.path))?;
        self.checksum.update(&self.unwritten[..bytes]);
        self.unwritten.drain(..bytes);
        self.written_bytes += bytes as u64;
        Ok(())
    }
}
