//! Merging files, one group of each at a time, and choosing which.

use std::ops::Range;
use std::sync::Arc;

use super::file::{Member, Page, PageFile};
use super::folder::DiskFolder;
use super::group::Spectra;
use super::writer::{Draft, PageWriter};
use crate::stored::Place;
use crate::{DepositKey, Result, Tuning};

/// A file is rewritten once the smaller ones add up to this many times its size.
const GROWTH: u64 = 3;
/// Each takes the memory of one group.
const MOST_INPUTS: usize = 8;

/// Given the files' spectra, smallest first: those that should become one file, if any.
pub(super) fn due(sizes: &[u64], tuning: &Tuning) -> Range<usize> {
    let (mut smaller, mut end) = (0, 0);
    for (nth, &own) in sizes.iter().enumerate() {
        if own.max(smaller) >= tuning.disk_file_spectra {
            break;
        }
        let is_small = own <= tuning.disk_group_spectra as u64 / 8;
        let fills_a_file = smaller + own >= tuning.disk_file_spectra && own <= GROWTH * smaller;
        if nth > 0 && (is_small || fills_a_file || GROWTH * own <= smaller) {
            end = nth + 1;
        }
        smaller += own;
    }
    0..end.min(MOST_INPUTS)
}

/// Spectra in order of place.
pub(super) struct Source<'a> {
    file: Option<&'a PageFile>,
    next_group: usize,
    spectra: Spectra,
    next_row: usize,
    /// For each of its deposits, the place in the output's list. Nothing if it is left out.
    members: Vec<Option<u32>>,
}

impl<'a> Source<'a> {
    /// A part of the output's only deposit: a file, or `spectra` that are sorted.
    pub fn part(file: Option<&'a PageFile>, spectra: Spectra) -> Source<'a> {
        Source { file, next_group: 0, spectra, next_row: 0, members: vec![Some(0)] }
    }

    /// That of the next spectrum.
    fn place(&mut self, pages: &mut Vec<Page>) -> Result<Option<Place>> {
        if self.next_row == self.spectra.rows.len()
            && let Some(file) = self.file.filter(|file| self.next_group < file.groups.len())
        {
            self.spectra.read(file, self.next_group, pages)?;
            (self.next_group, self.next_row) = (self.next_group + 1, 0);
        }
        Ok(self.spectra.rows.get(self.next_row).map(|row| row.place()))
    }
}

pub(super) fn write(
    folder: &Arc<DiskFolder>,
    mut sources: Vec<Source<'_>>,
    members: Vec<Member>,
) -> Result<Draft> {
    let (mut writer, pages) = (PageWriter::new(folder)?, &mut Vec::new());
    let mut places = sources.iter_mut().map(|it| it.place(pages)).collect::<Result<Vec<_>>>()?;
    while let Some((_, nth)) = places.iter().zip(0..).filter(|it| it.0.is_some()).min() {
        let source: &mut Source<'_> = &mut sources[nth];
        let mut row = source.spectra.rows[source.next_row];
        if let Some(member) = source.members[row.member as usize] {
            row.member = member;
            writer.push(row, source.spectra.peaks_of(source.next_row))?;
        }
        source.next_row += 1;
        places[nth] = source.place(pages)?;
    }
    writer.finish(members)
}

/// One synced file with the wanted deposits of the `inputs`, if they have any.
pub(super) fn files(
    folder: &Arc<DiskFolder>,
    inputs: &[Arc<PageFile>],
    is_wanted: impl Fn(&DepositKey) -> bool,
) -> Result<Option<Draft>> {
    let (mut all, mut sources) = (Vec::new(), Vec::new());
    for file in inputs {
        let add = |(digest, reading)| {
            is_wanted(&(digest, reading)).then(|| {
                all.push(Member { digest, reading });
                all.len() as u32 - 1
            })
        };
        let members = file.keys().map(add).collect();
        sources.push(Source { members, ..Source::part(Some(file), Spectra::default()) });
    }
    if all.is_empty() {
        return Ok(None);
    }
    let draft = write(folder, sources, all)?;
    draft.sync().map(|()| Some(draft))
}
