//! One file of a [`DiskIndex`](super::DiskIndex): some whole deposits, sorted into groups. It never changes.
//!
//! ```text
//! pages | where each page starts | groups | deposits | trailer | checksum of all but the pages
//! ```
//! Each page has a checksum of its own. Only what follows the pages is kept in memory.

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::folder::DiskFolder;
use crate::alarm::Alarm;
use crate::layer::{DepositKey, ReadingId};
use crate::stamp::Stamp;
use crate::stored::Place;
use crate::{Error, Result, checksum, page_cache};

const MAGIC: [u8; 24] = *b"SpectraMesh disk index 1";
pub(super) const PAGE_BYTES: usize = size_of::<Page>();
pub(super) const PAGE_WORDS: usize = 1023;
/// A row takes four words.
pub(super) const PAGE_ROWS: usize = PAGE_WORDS / 4;
/// Of a group. A posting has 16 bits for its row.
pub(super) const MOST_ROWS: usize = 1 << 16;
const END_BYTES: usize = size_of::<Trailer>() + 4;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Page {
    pub words: [u32; PAGE_WORDS],
    checksum: u32,
}

impl Page {
    /// It covers the page's file and number too, so a page that is whole but misplaced is caught.
    fn expected_checksum(&self, stamp: Stamp, number: usize) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        for part in [bytes_of(&stamp), &(number as u64).to_le_bytes(), cast_slice(&self.words)] {
            hasher.update(part);
        }
        hasher.finalize()
    }

    pub fn seal(&mut self, stamp: Stamp, number: usize) {
        self.checksum = self.expected_checksum(stamp, number);
    }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Group {
    pub last_place: Place,
    pub first_page: u64,
    pub end_page: u64,
    pub rows: u32,
    pub unused: u32,
}

impl Group {
    pub fn row_pages(self) -> Range<usize> {
        let first = self.first_page as usize;
        first..first + (self.rows as usize).div_ceil(PAGE_ROWS)
    }

    pub fn posting_pages(self) -> Range<usize> {
        self.row_pages().end..self.end_page as usize
    }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Member {
    pub digest: [u8; 32],
    pub reading: ReadingId,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Trailer {
    /// Of pages, groups and deposits.
    counts: [u64; 3],
    charges: [u8; 256],
    stamp: Stamp,
    magic: [u8; 24],
}

pub(super) struct PageFile {
    /// It means nothing in a draft.
    pub id: u64,
    pub file: File,
    pub stamp: Stamp,
    /// For each page, the place of its first row or the position of its first posting.
    pub starts: Vec<u64>,
    pub groups: Vec<Group>,
    pub members: Vec<Member>,
    /// Not 0 for each charge that occurs.
    pub charges: [u8; 256],
    alarm: Alarm,
    is_damaged: AtomicBool,
}

impl PageFile {
    /// One that is yet to be written.
    pub fn empty(file: File, alarm: &Alarm) -> PageFile {
        page_cache::expect_random_reads(&file);
        let (id, starts, groups, members, is_damaged) = Default::default();
        let (stamp, charges, alarm) = (Stamp::draw(), [0; _], alarm.clone());
        PageFile { id, file, stamp, starts, groups, members, charges, alarm, is_damaged }
    }

    pub fn open(folder: &DiskFolder, id: u64) -> Result<PageFile> {
        let path = &folder.path(id);
        let file = File::open(path).map_err(Error::at(path))?;
        let length = file.metadata().map_err(Error::at(path))?.len();
        let read_from = |start: u64| {
            let mut bytes = vec![0; (length - start) as usize];
            file.read_exact_at(&mut bytes, start).map(|()| bytes).map_err(Error::at(path))
        };
        let wrong = || Error::Damaged("it is no file of this version");
        let end = read_from(length.checked_sub(END_BYTES as u64).ok_or_else(wrong)?)?;
        let trailer = trailer_of(&end, length).ok_or_else(wrong)?;
        let footer = read_from(trailer.counts[0] * PAGE_BYTES as u64)?;
        let mut rest = checksum::strip(&footer)?;
        let [pages, groups, members] = trailer.counts;
        let opened = PageFile {
            id,
            stamp: trailer.stamp,
            starts: take(&mut rest, pages),
            groups: take(&mut rest, groups),
            members: take(&mut rest, members),
            charges: trailer.charges,
            ..PageFile::empty(file, &folder.alarm)
        };
        let follow = |first: u64, group: &Group| {
            let is_sound = group.first_page == first
                && (1..=MOST_ROWS).contains(&(group.rows as usize))
                && (group.row_pages().end as u64..=pages).contains(&group.end_page);
            is_sound.then_some(group.end_page)
        };
        let is_whole = opened.groups.iter().try_fold(0, follow) == Some(pages);
        is_whole.then_some(opened).ok_or_else(wrong)
    }

    /// What follows the pages.
    pub fn footer(&self) -> Vec<u8> {
        let counts = [self.starts.len(), self.groups.len(), self.members.len()].map(|it| it as u64);
        let trailer = Trailer { counts, charges: self.charges, stamp: self.stamp, magic: MAGIC };
        let (groups, members) = (cast_slice(&self.groups), cast_slice(&self.members));
        let mut bytes = [cast_slice(&self.starts), groups, members, bytes_of(&trailer)].concat();
        checksum::append(&mut bytes);
        bytes
    }

    pub fn keys(&self) -> impl Iterator<Item = DepositKey> {
        self.members.iter().map(|member| (member.digest, member.reading))
    }

    pub fn has(&self, key: &DepositKey) -> bool {
        self.keys().any(|own| own == *key)
    }

    pub fn spectra(&self) -> u64 {
        self.groups.iter().map(|group| u64::from(group.rows)).sum()
    }

    pub fn memory_bytes(&self) -> u64 {
        let lists = size_of_val(&self.groups[..]) + size_of_val(&self.members[..]);
        (size_of::<PageFile>() + size_of_val(&self.starts[..]) + lists) as u64
    }

    pub fn disk_bytes(&self) -> u64 {
        (self.starts.len() * PAGE_BYTES) as u64 + self.memory_bytes()
    }

    /// Those of the pages `among` that may have one of these places or positions.
    pub fn pages_with(&self, among: Range<usize>, wanted: &RangeInclusive<u64>) -> Range<usize> {
        let starts = &self.starts[among.clone()];
        let end = starts.partition_point(|start| start <= wanted.end());
        let first = starts[..end].partition_point(|start| start < wanted.start());
        among.start + first.saturating_sub(1)..among.start + end
    }

    /// Has the disk begin on these pages, so that many reads are under way at once.
    pub fn expect(&self, pages: &Range<usize>) {
        let bytes = |pages: usize| (pages * PAGE_BYTES) as u64;
        page_cache::expect_read(&self.file, bytes(pages.start), bytes(pages.len()));
    }

    /// Reads and checks them. After an error the file counts as damaged.
    pub fn read<'a>(&self, pages: Range<usize>, buffer: &'a mut Vec<Page>) -> Result<&'a [Page]> {
        buffer.resize(buffer.len().max(pages.len()), Page::zeroed());
        let into = &mut buffer[..pages.len()];
        let read = self.file.read_exact_at(cast_slice_mut(into), (pages.start * PAGE_BYTES) as u64);
        read.map_err(|error| self.spoil(Error::at(Path::new("a file of the index"))(error)))?;
        let is_sound = |(page, number): (&Page, usize)| {
            page.checksum == page.expected_checksum(self.stamp, number)
        };
        match into.iter().zip(pages).all(is_sound) {
            true => Ok(into),
            false => Err(self.spoil(Error::Damaged("a page's checksum is wrong"))),
        }
    }

    pub fn spoil(&self, error: Error) -> Error {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::warn!(%error, "a file of unidentified spectra has failed");
            self.alarm.raise();
        }
        error
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }
}

/// That in the last bytes of a file, if its counts add up to the file's `length`.
fn trailer_of(end: &[u8], length: u64) -> Option<Trailer> {
    let trailer: Trailer = pod_read_unaligned(&end[..size_of::<Trailer>()]);
    let sizes = [PAGE_BYTES + size_of::<u64>(), size_of::<Group>(), size_of::<Member>()];
    let parts = trailer.counts.iter().zip(sizes).map(|(&count, size)| count as u128 * size as u128);
    let expected = parts.sum::<u128>() + END_BYTES as u128;
    (trailer.magic == MAGIC && expected == length.into()).then_some(trailer)
}

fn take<T: Pod>(bytes: &mut &[u8], count: u64) -> Vec<T> {
    let own = bytes.split_off(..count as usize * size_of::<T>()).expect("the counts add up");
    bytemuck::pod_collect_to_vec(own)
}

/// The same file with right checksums, as far as its trailer says where they are.
pub(super) fn with_checksums(file: &[u8]) -> Vec<u8> {
    let end = file.len().checked_sub(END_BYTES).map(|start| &file[start..]);
    let Some(trailer) = end.and_then(|end| trailer_of(end, file.len() as u64)) else {
        return file.to_vec();
    };
    let mut rest = &file[..file.len() - 4];
    let mut pages: Vec<Page> = take(&mut rest, trailer.counts[0]);
    pages.iter_mut().enumerate().for_each(|(number, page)| page.seal(trailer.stamp, number));
    let mut footer = rest.to_vec();
    checksum::append(&mut footer);
    [cast_slice(&pages), &footer[..]].concat()
}
