//! A file with the sorted spectrum hashes of some deposits, which never changes.
//!
//! It has pages of rows, a summary and the summary's length. Each page and the summary have a
//! checksum. A table can be built again, so it is never synced.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use spectra::ShortDigest;

use super::column::merged;
use super::kinds::STORED_KINDS;
use super::set::SpectrumHashes;
use crate::Digest;

/// A deposit's digest, and that of its entries: the same files may have been read in two ways.
pub type ReadingKey = (Digest, Option<ShortDigest>);

/// A hash, and then its member and its kind in two bytes.
type Row = [u8; 10];

const MOST_MEMBERS: usize = u16::MAX as usize / STORED_KINDS;
/// A draft is sorted in memory. A deposit with half as many has [a table of its own](Table::of_one).
const MOST_ROWS: usize = 2 << 20;
const PAGE_ROWS: usize = 409;
const PAGE_BYTES: usize = PAGE_ROWS * size_of::<Row>() + 4;
const FORMAT: &[u8] = b"spectrum hashes 3";

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub key: ReadingKey,
    /// How many hashes it has of each kind, and the greatest.
    pub kinds: [(u32, u64); STORED_KINDS],
}

impl Member {
    fn of(key: ReadingKey, hashes: &SpectrumHashes) -> io::Result<Member> {
        let mut kinds = [(0, 0); STORED_KINDS];
        for (kind, extent) in kinds.iter_mut().enumerate() {
            let (count, mut all) = hashes.stored(kind);
            *extent = (count as u32, all.try_fold(0, |_, hash| hash)?);
        }
        Ok(Member { key, kinds })
    }
}

#[derive(Serialize, Deserialize)]
struct Summary {
    members: Vec<Member>,
    rows: usize,
    /// The last hash of each page.
    page_ends: Vec<u64>,
}

/// A table that is being put together.
#[derive(Default)]
pub struct TableDraft {
    members: Vec<Member>,
    rows: Vec<Row>,
}

impl TableDraft {
    pub fn takes(hashes: &SpectrumHashes) -> bool {
        hashes.stored_count() < MOST_ROWS / 2
    }

    pub fn add(&mut self, key: ReadingKey, hashes: &SpectrumHashes) -> io::Result<()> {
        for row in rows_of(hashes, self.members.len()).flatten() {
            self.rows.push(row_of(row?));
        }
        self.members.push(Member::of(key, hashes)?);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= MOST_ROWS || self.members.len() >= MOST_MEMBERS
    }

    /// Only tables of a like size are joined, so that each row is written a few times in all.
    pub fn should_absorb(&self, table: &Table) -> bool {
        table.rows() <= 2 * self.rows.len()
            && table.rows() + self.rows.len() <= MOST_ROWS
            && table.members().len() + self.members.len() <= MOST_MEMBERS
    }

    pub fn absorb(&mut self, table: &Table) -> io::Result<()> {
        for page in 0..table.summary.page_ends.len() {
            let rows = table.page(page)?;
            let moved = |(hash, member, kind)| row_of((hash, self.members.len() + member, kind));
            self.rows.extend(rows.iter().map(parts_of).map(moved));
        }
        self.members.extend_from_slice(table.members());
        Ok(())
    }

    pub fn write(mut self, folder: &Path) -> io::Result<Table> {
        self.rows.sort_unstable_by_key(|row| parts_of(row).0);
        Table::write(self.members, self.rows.into_iter().map(Ok), folder)
    }
}

/// Its methods fail with [`ErrorKind::InvalidData`] if the file is damaged.
pub struct Table {
    file: File,
    pub path: PathBuf,
    summary: Summary,
}

impl Table {
    /// It holds one page in memory at a time.
    pub fn of_one(key: ReadingKey, hashes: &SpectrumHashes, folder: &Path) -> io::Result<Table> {
        let rows = merged(rows_of(hashes, 0)).map_ok(row_of);
        Table::write(vec![Member::of(key, hashes)?], rows, folder)
    }

    fn write(
        members: Vec<Member>,
        mut sorted: impl Iterator<Item = io::Result<Row>>,
        folder: &Path,
    ) -> io::Result<Table> {
        fs::create_dir_all(folder)?;
        let file = tempfile::Builder::new().prefix("table-").tempfile_in(folder)?;
        let mut out = BufWriter::with_capacity(1 << 18, file.as_file());
        let mut summary = Summary { members, rows: 0, page_ends: Vec::new() };
        loop {
            let rows: Vec<_> = sorted.by_ref().take(PAGE_ROWS).try_collect()?;
            let Some((end, ..)) = rows.last().map(parts_of) else { break };
            summary.rows += rows.len();
            summary.page_ends.push(end);
            out.write_all(&with_checksum(&end.to_le_bytes(), rows.into_flattened()))?;
        }
        let bytes = with_checksum(FORMAT, postcard::to_stdvec(&summary).map_err(io::Error::other)?);
        out.write_all(&bytes)?;
        out.write_all(&(bytes.len() as u32).to_le_bytes())?;
        out.into_inner()?;
        let (file, path) = file.keep()?;
        Ok(Table { file, path, summary })
    }

    pub fn open(path: PathBuf) -> io::Result<Table> {
        let file = File::open(&path)?;
        let end = file.metadata()?.len().checked_sub(4).ok_or(ErrorKind::InvalidData)?;
        let mut length = [0; 4];
        file.read_exact_at(&mut length, end)?;
        let length = u32::from_le_bytes(length);
        let start = end.checked_sub(length.into()).ok_or(ErrorKind::InvalidData)?;
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, start)?;
        let summary = checked(FORMAT, &bytes).and_then(|it| postcard::from_bytes(it).ok());
        Ok(Table { file, path, summary: summary.ok_or(ErrorKind::InvalidData)? })
    }

    pub fn members(&self) -> &[Member] {
        &self.summary.members
    }

    pub fn rows(&self) -> usize {
        self.summary.rows
    }

    /// The `sought` are sorted hashes with their kinds. For each row that has one, it visits that
    /// kind, and the row's member and kind. It reads only the pages that may have one, each once.
    pub fn find(
        &self,
        mut sought: &[(u64, usize)],
        mut visit: impl FnMut(usize, usize, usize),
    ) -> io::Result<()> {
        let (ends, mut page) = (&self.summary.page_ends, 0);
        while let Some((first, _)) = sought.first() {
            page += ends[page..].partition_point(|end| end < first);
            let Some(&end) = ends.get(page) else { break };
            let rows = self.page(page)?;
            for &(hash, own) in sought.iter().take_while(|it| it.0 <= end) {
                let from = rows.partition_point(|row| parts_of(row).0 < hash);
                let equal = rows[from..].iter().map(parts_of).take_while(|it| it.0 == hash);
                equal.for_each(|(_, member, kind)| visit(own, member, kind));
            }
            // The rows of the page's last hash may go on in the next.
            sought = &sought[sought.partition_point(|it| it.0 < end)..];
            page += 1;
        }
        Ok(())
    }

    fn page(&self, page: usize) -> io::Result<Vec<Row>> {
        let rows = PAGE_ROWS.min(self.summary.rows - page * PAGE_ROWS);
        let mut stored = [0; PAGE_BYTES];
        let stored = &mut stored[..rows * size_of::<Row>() + 4];
        self.file.read_exact_at(stored, (page * PAGE_BYTES) as u64)?;
        let bytes = checked(&self.summary.page_ends[page].to_le_bytes(), stored);
        Ok(bytes.ok_or(ErrorKind::InvalidData)?.as_chunks().0.to_vec())
    }
}

/// For each stored kind: its hashes in order, each with the `member` and that kind.
fn rows_of(
    hashes: &SpectrumHashes,
    member: usize,
) -> impl Iterator<Item: Iterator<Item = io::Result<(u64, usize, usize)>>> {
    (0..STORED_KINDS).map(move |kind| hashes.stored(kind).1.map_ok(move |it| (it, member, kind)))
}

fn row_of((hash, member, kind): (u64, usize, usize)) -> Row {
    let mut row = Row::default();
    row[..8].copy_from_slice(&hash.to_le_bytes());
    row[8..].copy_from_slice(&((member * STORED_KINDS + kind) as u16).to_le_bytes());
    row
}

fn parts_of(&[hash @ .., low, high]: &Row) -> (u64, usize, usize) {
    let tag = usize::from(u16::from_le_bytes([low, high]));
    (u64::from_le_bytes(hash), tag / STORED_KINDS, tag % STORED_KINDS)
}

fn checksum(place: &[u8], bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(place);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// `place` says where the bytes belong, so that whole but misplaced ones are caught too.
fn with_checksum(place: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(place, &bytes));
    bytes
}

fn checked<'a>(place: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, sum) = stored.split_last_chunk()?;
    (checksum(place, bytes) == *sum).then_some(bytes)
}
