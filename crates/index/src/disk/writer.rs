//! From spectra in order of place to a file.

use std::io::Write;
use std::sync::Arc;

use bytemuck::{Zeroable, cast_slice};

use super::file::{Group, MOST_ROWS, Member, PAGE_ROWS, PAGE_WORDS, Page, PageFile};
use super::folder::{DiskFolder, DraftName};
use super::group::{Peak, Row, Spectra, posting};
use crate::{Error, Result};

/// More unsynced pages would hold up the sync of a deposit on the same disk.
const PAGES_BETWEEN_SYNCS: usize = 8192;

pub(super) struct PageWriter {
    draft: Draft,
    group: Spectra,
    /// Each peak of the group, above its row.
    postings: Vec<u64>,
    pages: Vec<Page>,
    synced_pages: usize,
}

/// A whole file that is not listed. Dropping it removes it.
pub(super) struct Draft {
    pub file: PageFile,
    name: DraftName,
}

impl Draft {
    pub fn sync(&self) -> Result<()> {
        self.file.file.sync_data().map_err(Error::at(&self.name.path))
    }

    /// It must have been synced.
    pub fn publish(mut self) -> Result<PageFile> {
        self.file.id = self.name.list()?;
        Ok(self.file)
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.file.write_all(bytes).map_err(Error::at(&self.name.path))
    }
}

impl PageWriter {
    pub fn new(folder: &Arc<DiskFolder>) -> Result<PageWriter> {
        let (name, file) = folder.create_draft()?;
        let draft = Draft { file: PageFile::empty(file, &folder.alarm), name };
        let (group, postings, pages, synced_pages) = Default::default();
        Ok(PageWriter { draft, group, postings, pages, synced_pages })
    }

    pub fn push(&mut self, row: Row, peaks: &[Peak]) -> Result<()> {
        self.group.push(row, peaks.iter().copied());
        let most = self.draft.name.folder.tuning.disk_group_spectra.min(MOST_ROWS);
        if self.group.rows.len() < most { Ok(()) } else { self.write_group() }
    }

    pub fn finish(mut self, members: Vec<Member>) -> Result<Draft> {
        self.write_group()?;
        self.draft.file.members = members;
        self.draft.file.starts.shrink_to_fit();
        self.draft.append(&self.draft.file.footer())?;
        Ok(self.draft)
    }

    fn write_group(&mut self) -> Result<()> {
        let Self { draft, group, postings, pages, synced_pages } = self;
        let Some(last) = group.rows.last() else { return Ok(()) };
        let PageFile { starts, groups, charges, stamp, .. } = &mut draft.file;
        let first_page = starts.len();
        pages.clear();
        for rows in group.rows.chunks(PAGE_ROWS) {
            let (mut page, words) = (Page::zeroed(), cast_slice(rows));
            page.words[..words.len()].copy_from_slice(words);
            pages.push(page);
            starts.push(rows[0].place());
        }
        postings.clear();
        for (nth, row) in group.rows.iter().enumerate() {
            charges[usize::from(row.charge())] = 1;
            postings
                .extend(group.peaks_of(nth).iter().map(|it| u64::from(it.0) << 16 | nth as u64));
        }
        postings.sort_unstable();
        let (mut used, mut position) = (PAGE_WORDS, 0);
        for (peak, row) in postings.iter().map(|&it| (Peak((it >> 16) as u32), it as u16)) {
            // A posting may take two words.
            if used + 2 > PAGE_WORDS {
                (used, position) = (0, peak.position());
                pages.push(Page::zeroed());
                starts.push(position.into());
            }
            let (long_step, word) = posting(peak.position() - position, peak.weight(), row);
            let page = pages.last_mut().expect("one was just added");
            for word in long_step.into_iter().chain([word]) {
                page.words[used] = word;
                used += 1;
            }
            position = peak.position();
        }
        pages.iter_mut().zip(first_page..).for_each(|(page, number)| page.seal(*stamp, number));
        let end_page = starts.len();
        groups.push(Group {
            last_place: last.place(),
            first_page: first_page as u64,
            end_page: end_page as u64,
            rows: group.rows.len() as u32,
            unused: 0,
        });
        group.clear();
        draft.append(cast_slice(pages))?;
        if end_page - *synced_pages >= PAGES_BETWEEN_SYNCS {
            *synced_pages = end_page;
            draft.sync()?;
        }
        Ok(())
    }
}
