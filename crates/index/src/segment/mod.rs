//! A segment: the spectra of one or more whole deposits, sorted by charge and precursor.
//!
//! ```text
//! block | block | ... | block table | deposit table | footer
//! ```
//! A file is written once, from front to back, with `write`, so a full disk is an ordinary error.
//! It is read through a memory map, and only after its checksums have been verified.

mod block;
mod key_table;
mod mapping;
mod record;
mod trailer;
mod writer;

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use memmap2::Mmap;
use spectra::Bins;
use spectra::bins::bin_of;

pub(crate) use block::{Block, BlockEntry, KEYS_PER_FENCE};
pub(crate) use key_table::{KeyTable, Keys};
pub(crate) use record::{Annotation, Label, Record, Records};
pub(crate) use trailer::{HeldDeposit, Trailer};
pub(crate) use writer::SegmentWriter;

use crate::folder::Draft;
pub(crate) use crate::row::BLOCK_ROWS;
use crate::{Error, Result};

const BLOCKS_PER_SIGNPOST: usize = 16;

/// Orders as the pair does.
#[inline]
fn place_of(charge: u8, key: u32) -> u64 {
    u64::from(charge) << 32 | u64::from(key)
}

pub(crate) struct Segment {
    pub path: PathBuf,
    bytes: Mmap,
    trailer: Trailer,
    charges: Vec<u8>,
    /// The charge and last key of every 16th block. Unlike the block table, they stay in cache.
    signposts: Vec<u64>,
    rows: u64,
    has_fragment_index: bool,
    key_table: OnceLock<KeyTable>,
}

impl Segment {
    /// Opens a file that an earlier process left, trusting nothing in it.
    pub fn open(path: &Path) -> Result<Segment> {
        let file = File::open(path).map_err(Error::at(path))?;
        let bytes = mapping::map(&file).map_err(Error::at(path))?;
        mapping::read_in(&bytes).map_err(Error::at(path))?;
        let trailer = Trailer::decode(&bytes)
            .map_err(|fault| Error::Damaged { path: path.to_owned(), fault })?;
        let segment = Segment::new(path, bytes, trailer);
        segment.verify()?;
        Ok(segment)
    }

    /// Maps a file that this process has just written, without making it resident.
    pub fn from_draft(draft: &Draft, trailer: Trailer) -> Result<Segment> {
        let bytes = mapping::map(&draft.file).map_err(Error::at(&draft.path))?;
        Ok(Segment::new(&draft.path, bytes, trailer))
    }

    fn new(path: &Path, bytes: Mmap, trailer: Trailer) -> Segment {
        let mut charges: Vec<u8> = trailer.blocks.iter().map(|block| block.charge).collect();
        charges.dedup();
        let rows = trailer.blocks.iter().map(|block| u64::from(block.rows)).sum();
        let has_fragment_index = trailer.blocks.iter().any(BlockEntry::has_fragment_index);
        let signposts = (trailer.blocks.chunks_exact(BLOCKS_PER_SIGNPOST).filter_map(<[_]>::last))
            .map(|block| place_of(block.charge, block.last_key))
            .collect();
        Segment {
            path: path.to_owned(),
            bytes,
            trailer,
            charges,
            signposts,
            rows,
            has_fragment_index,
            key_table: OnceLock::new(),
        }
    }

    pub fn read_in(&self) -> Result<()> {
        mapping::read_in(&self.bytes).map_err(Error::at(&self.path))
    }

    pub fn verify(&self) -> Result<()> {
        let body = &self.bytes[..self.trailer.body_bytes as usize];
        if crc32fast::hash(body) != self.trailer.body_checksum {
            return Err(Error::Damaged { path: self.path.clone(), fault: "a wrong checksum" });
        }
        Ok(())
    }

    /// Gives a staged deposit its number. The trailer keeps its length and its place in `draft`,
    /// so this needs no free space.
    pub fn number(&mut self, deposit: HeldDeposit, draft: &Draft) -> Result<()> {
        self.trailer.deposits = vec![deposit];
        self.trailer.write_to(draft)
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn has_fragment_index(&self) -> bool {
        self.has_fragment_index
    }

    pub fn file_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// In order of number, and never empty.
    pub fn deposits(&self) -> &[HeldDeposit] {
        &self.trailer.deposits
    }

    pub fn deposit(&self, number: u32) -> Option<&HeldDeposit> {
        let place = self.deposits().binary_search_by_key(&number, |deposit| deposit.number);
        place.ok().map(|place| &self.deposits()[place])
    }

    /// A deposit's own segment is written before its number is known, so its records hold none.
    #[inline]
    pub fn deposit_of(&self, record: Record<'_>) -> u32 {
        match record.label.deposit {
            0 => self.trailer.deposits[0].number,
            number => number,
        }
    }

    /// The charges that occur, rising.
    pub fn charges(&self) -> &[u8] {
        &self.charges
    }

    pub fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        self.trailer.blocks.iter().map(|entry| Block::new(entry, &self.bytes))
    }

    /// In order of charge and key.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.blocks().flat_map(|block| (0..block.len()).map(move |row| block.record(row)))
    }

    #[inline]
    pub fn key_table(&self) -> &KeyTable {
        self.key_table.get_or_init(|| KeyTable::new(self))
    }

    pub fn note_bins(&self, bins: &mut Bins) {
        for block in self.blocks() {
            let charge = block.charge();
            for keys in block.keys().chunk_by(|&a, &b| bin_of(a, charge) == bin_of(b, charge)) {
                bins.insert(keys[0], charge);
            }
        }
    }

    #[inline]
    pub fn block(&self, place: usize) -> Block<'_> {
        Block::new(&self.trailer.blocks[place], &self.bytes)
    }

    #[inline]
    pub fn block_table(&self) -> &[BlockEntry] {
        &self.trailer.blocks
    }

    /// A place in the block table, at most 16 before the first block that reaches `key`.
    #[inline]
    pub fn signpost(&self, charge: u8, key: u32) -> usize {
        self.signposts.partition_point(|&end| end < place_of(charge, key)) * BLOCKS_PER_SIGNPOST
    }

    /// The places of the blocks of one charge that reach into `keys`.
    #[inline]
    pub fn blocks_in(
        &self,
        charge: u8,
        keys: &RangeInclusive<u32>,
        signpost: usize,
    ) -> Range<usize> {
        let (low, high) = (place_of(charge, *keys.start()), place_of(charge, *keys.end()));
        let blocks = &self.trailer.blocks;
        let near = blocks[signpost..].iter().take(BLOCKS_PER_SIGNPOST);
        let first =
            signpost + near.filter(|block| place_of(block.charge, block.last_key) < low).count();
        let inside = blocks[first..].iter();
        first
            ..first
                + inside.take_while(|block| place_of(block.charge, block.first_key) <= high).count()
    }

    /// The rows of one charge whose keys lie in `keys`, block by block.
    pub fn window(
        &self,
        charge: u8,
        keys: RangeInclusive<u32>,
    ) -> impl Iterator<Item = (Block<'_>, Range<usize>)> {
        let signpost = self.signpost(charge, *keys.start());
        let blocks = self.blocks_in(charge, &keys, signpost).map(|place| self.block(place));
        blocks.map(move |block| (block, block.rows_between(*keys.start(), *keys.end())))
    }
}
