//! A file with the sorted spectrum hashes of some deposits, which never changes.
//!
//! It has pages of rows, a summary and the summary's length. Each page and the summary have a
//! checksum. A table can be built again, so it is never synced.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::{ReadingKey, SpectrumHashes, checked, with_checksum};

/// A hash, and then its member and its kind in two bytes.
type Row = [u8; 10];

const KINDS: usize = 3;
const MOST_MEMBERS: usize = u16::MAX as usize / KINDS;
/// A table is sorted in memory. Only one of a single large deposit has many more.
const MOST_ROWS: usize = 2 << 20;
const PAGE_ROWS: usize = 409;
const PAGE_BYTES: usize = PAGE_ROWS * size_of::<Row>() + 4;
const FORMAT: &[u8] = b"spectrum hashes 2";

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub key: ReadingKey,
    /// How many hashes it has of each kind, and the greatest.
    pub kinds: [(u32, u64); KINDS],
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
    /// `hashes` are [a sample](SpectrumHashes::into_sample).
    pub fn add(&mut self, key: ReadingKey, hashes: &SpectrumHashes) {
        for (kind, all) in hashes.0.iter().enumerate() {
            self.rows.extend(all.iter().map(|&hash| row_of(hash, self.members.len(), kind)));
        }
        let extent = |all: &Vec<u64>| (all.len() as u32, all.last().copied().unwrap_or(0));
        self.members.push(Member { key, kinds: hashes.0.each_ref().map(extent) });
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
            let moved = |(hash, member, kind)| row_of(hash, self.members.len() + member, kind);
            self.rows.extend(rows.iter().map(parts_of).map(moved));
        }
        self.members.extend_from_slice(table.members());
        Ok(())
    }

    pub fn write(mut self, folder: &Path) -> io::Result<Table> {
        self.rows.sort_unstable_by_key(|row| parts_of(row).0);
        let pages = self.rows.chunks(PAGE_ROWS);
        let page_ends = Vec::from_iter(pages.clone().map(|it| parts_of(&it[it.len() - 1]).0));
        fs::create_dir_all(folder)?;
        let file = tempfile::Builder::new().prefix("table-").tempfile_in(folder)?;
        let mut out = BufWriter::with_capacity(1 << 18, file.as_file());
        for (rows, end) in pages.zip(&page_ends) {
            out.write_all(&with_checksum(&end.to_le_bytes(), rows.as_flattened().to_vec()))?;
        }
        let summary = Summary { members: self.members, rows: self.rows.len(), page_ends };
        let bytes = with_checksum(FORMAT, postcard::to_stdvec(&summary).map_err(io::Error::other)?);
        out.write_all(&bytes)?;
        out.write_all(&(bytes.len() as u32).to_le_bytes())?;
        out.into_inner()?;
        let (file, path) = file.keep()?;
        Ok(Table { file, path, summary })
    }
}

/// Its methods fail with [`ErrorKind::InvalidData`] if the file is damaged.
pub struct Table {
    file: File,
    pub path: PathBuf,
    summary: Summary,
}

impl Table {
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

    /// Visits the hash, the member and the kind of each row that has one of the `sought`, which are
    /// sorted. It reads only the pages that may have one, and each of those once.
    pub fn find(
        &self,
        mut sought: &[u64],
        mut visit: impl FnMut(u64, usize, usize),
    ) -> io::Result<()> {
        let (ends, mut page) = (&self.summary.page_ends, 0);
        while let Some(first) = sought.first() {
            page += ends[page..].partition_point(|end| end < first);
            let Some(end) = ends.get(page) else { break };
            let rows = self.page(page)?;
            for &hash in sought.iter().take_while(|hash| *hash <= end) {
                let from = rows.partition_point(|row| parts_of(row).0 < hash);
                let equal = rows[from..].iter().map(parts_of).take_while(|it| it.0 == hash);
                equal.for_each(|(hash, member, kind)| visit(hash, member, kind));
            }
            // The rows of the page's last hash may go on in the next.
            sought = &sought[sought.partition_point(|hash| hash < end)..];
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

fn row_of(hash: u64, member: usize, kind: usize) -> Row {
    let mut row = Row::default();
    row[..8].copy_from_slice(&hash.to_le_bytes());
    row[8..].copy_from_slice(&((member * KINDS + kind) as u16).to_le_bytes());
    row
}

fn parts_of(&[hash @ .., low, high]: &Row) -> (u64, usize, usize) {
    let tag = usize::from(u16::from_le_bytes([low, high]));
    (u64::from_le_bytes(hash), tag / KINDS, tag % KINDS)
}
