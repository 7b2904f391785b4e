//! The layout of a segment that stays on the disk, because its index has outgrown the memory.
//!
//! Its body is a row of *pieces*, each a short block of [rows]. Only their table is in
//! memory. It has each one's checksum, and no byte is used before it has passed that.

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;

use bytemuck::{Pod, Zeroable, cast_slice_mut};

use crate::page_cache;
use crate::row::Row;
use crate::rows::{self, BlockEntry};
use crate::sheet::Damaged;
use crate::stored::Stored;

/// A query reads a piece too much at each end of its window, and each piece costs a system call.
const PIECE_ROWS: usize = 256;

/// A piece's line in its segment's table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct PieceEntry {
    offset: u64,
    block: BlockEntry,
    bytes: u32,
    checksum: u32,
    first_key: u32,
    last_key: u32,
}

/// Writes sorted spectra to the empty `body`, and lists its pieces.
pub(super) fn encode<'a>(
    spectra: impl Iterator<Item = Stored<'a>>,
    body: &mut Vec<u8>,
) -> Vec<PieceEntry> {
    let (mut spectra, mut piece, mut entries) = (spectra.peekable(), Vec::new(), Vec::new());
    while let Some(&Stored { charge, key: first_key, .. }) = spectra.peek() {
        let mut last_key = first_key;
        let own = std::iter::from_fn(|| spectra.next_if(|it| it.charge == charge));
        piece.clear();
        let blocks = rows::encode(own.take(PIECE_ROWS).inspect(|it| last_key = it.key), &mut piece);
        entries.push(PieceEntry {
            offset: body.len() as u64,
            block: blocks[0],
            bytes: piece.len() as u32,
            checksum: crc32fast::hash(&piece),
            first_key,
            last_key,
        });
        body.extend_from_slice(&piece);
    }
    entries
}

pub(crate) struct Pieces {
    /// In order of place.
    entries: Vec<PieceEntry>,
    /// It stays readable after a merge has removed its name. A new segment has none yet.
    pub(super) file: Option<File>,
}

impl Pieces {
    pub(super) fn new(entries: Vec<PieceEntry>, body_bytes: usize) -> Result<Pieces, Damaged> {
        let fits = |it: &PieceEntry| it.offset.saturating_add(it.bytes.into()) <= body_bytes as u64;
        let ends = entries
            .iter()
            .flat_map(|it| [it.first_key, it.last_key].map(|key| (it.block.charge, key)));
        match entries.iter().all(fits) && ends.is_sorted() {
            true => Ok(Pieces { entries, file: None }),
            false => Err(Damaged),
        }
    }

    pub(super) fn charges(&self) -> impl Iterator<Item = u8> {
        self.entries.iter().map(|it| it.block.charge)
    }

    pub(super) fn count(&self) -> usize {
        self.entries.len()
    }

    /// Those that may hold such keys.
    pub(super) fn holding(&self, charge: u8, keys: &RangeInclusive<u32>) -> Range<usize> {
        let (low, high) = ((charge, *keys.start()), (charge, *keys.end()));
        self.entries.partition_point(|it| (it.block.charge, it.last_key) < low)
            ..self.entries.partition_point(|it| (it.block.charge, it.first_key) <= high)
    }

    pub fn bytes_of(&self, piece: usize) -> usize {
        self.entries[piece].bytes as usize
    }

    /// Has the system begin to read these neighbours.
    pub fn expect(&self, pieces: RangeInclusive<usize>) {
        let (first, last) = (&self.entries[*pieces.start()], &self.entries[*pieces.end()]);
        let bytes = (last.offset + u64::from(last.bytes)).saturating_sub(first.offset);
        self.file.iter().for_each(|file| page_cache::expect_read(file, first.offset, bytes));
    }

    /// Reads a piece into the start of `buffer`, which lies on a cache line, and checks it. A disk
    /// that cannot give it back counts as damage too.
    pub(super) fn read(&self, piece: usize, buffer: &mut [u8]) -> Result<rows::Table, Damaged> {
        let PieceEntry { offset, block, bytes, checksum, .. } = self.entries[piece];
        let (file, body) = (self.file.as_ref().ok_or(Damaged)?, &mut buffer[..bytes as usize]);
        match file.read_exact_at(body, offset) {
            Ok(()) if crc32fast::hash(body) == checksum => rows::Table::new(vec![block], body),
            outcome => {
                tracing::warn!(
                    ?outcome,
                    "a piece of the index did not come back from the disk as it was written"
                );
                Err(Damaged)
            }
        }
    }

    /// The same with a buffer of its own.
    pub(super) fn with<T>(
        &self,
        piece: usize,
        work: impl FnOnce(rows::Table, &[u8]) -> Result<T, Damaged>,
    ) -> Result<T, Damaged> {
        let mut rows = vec![Row::zeroed(); self.bytes_of(piece).div_ceil(size_of::<Row>())];
        let buffer = cast_slice_mut(&mut rows);
        work(self.read(piece, buffer)?, buffer)
    }
}
