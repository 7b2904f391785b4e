//! A group: spectra that are neighbours by charge and precursor, with an index of their fragments.
//!
//! Its first pages list the spectra as *rows*. The others have each peak as a *posting*, in order of
//! position. So a query reads about one page for each of its peaks, and that gives the exact score.

use bytemuck::{Pod, Zeroable};
use spectra::{MAX_PEAKS, MAX_POSITION, Query};

use super::file::{MOST_ROWS, PAGE_ROWS, Page, PageFile};
use crate::stored::{Place, place_of};
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Row {
    key: u32,
    /// The squared norm, above the charge. That is 0 when unknown.
    norm_and_charge: u32,
    /// Its deposit's place in the file's list.
    pub member: u32,
    pub index: u32,
}

impl Row {
    pub fn of(spectrum: &Query, index: u32) -> Row {
        let norm_and_charge = spectrum.peaks.squared_norm() << 8 | u32::from(spectrum.charge);
        Row { key: spectrum.key, norm_and_charge, member: 0, index }
    }

    pub fn all_of(page: &Page) -> &[Row] {
        bytemuck::cast_slice(&page.words[..PAGE_ROWS * size_of::<Row>() / 4])
    }

    pub fn charge(self) -> u8 {
        self.norm_and_charge as u8
    }

    pub fn place(self) -> Place {
        place_of(self.charge(), self.key)
    }

    pub fn squared_norm(self) -> u32 {
        self.norm_and_charge >> 8
    }
}

/// A position above a weight, which orders as prepared peaks do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Peak(pub u32);

impl Peak {
    pub fn new(position: u32, weight: u8) -> Peak {
        Peak(position << 8 | u32::from(weight))
    }

    pub fn position(self) -> u32 {
        self.0 >> 8
    }

    pub fn weight(self) -> u8 {
        self.0 as u8
    }
}

/// The words that stand for a peak which lies `step` beyond the one before it.
///
/// A posting has the row, the weight and 8 bits of step. No peak has the weight 0, so such a word
/// only makes a longer step, with the row's bits as the high ones. That is also how pages are padded.
pub(super) fn posting(step: u32, weight: u8, row: u16) -> (Option<u32>, u32) {
    let long_step = (step > 0xff).then_some(step >> 8 << 16);
    (long_step, u32::from(row) << 16 | u32::from(weight) << 8 | step & 0xff)
}

#[inline]
fn step_of(word: u32) -> u32 {
    if word & 0xff00 == 0 { word >> 16 << 8 } else { word & 0xff }
}

/// The peaks on a page that begins at the position `start`, each with its row and its place on the
/// page. Most of those below the position `from` are left out.
#[inline]
pub(super) fn postings(
    page: &Page,
    start: u64,
    from: u64,
) -> impl Iterator<Item = (Peak, u16, usize)> {
    let (mut position, mut skipped) = (start as u32, 0);
    // The compiler adds up many steps at once.
    for words in page.words.as_chunks::<32>().0 {
        let end = words.iter().fold(position, |end, &word| end.wrapping_add(step_of(word)));
        if u64::from(end) >= from {
            break;
        }
        (position, skipped) = (end, skipped + words.len());
    }
    page.words[skipped..].iter().zip(skipped..).filter_map(move |(&word, place)| {
        let weight = (word >> 8) as u8;
        position = position.wrapping_add(step_of(word));
        (weight != 0).then_some((Peak::new(position, weight), (word >> 16) as u16, place))
    })
}

/// Spectra in memory.
#[derive(Default)]
pub(super) struct Spectra {
    pub rows: Vec<Row>,
    /// Where each row's peaks end.
    ends: Vec<u32>,
    peaks: Vec<Peak>,
}

impl Spectra {
    pub fn push(&mut self, row: Row, peaks: impl IntoIterator<Item = Peak>) {
        self.rows.push(row);
        self.peaks.extend(peaks);
        self.ends.push(self.peaks.len() as u32);
    }

    pub fn peaks_of(&self, row: usize) -> &[Peak] {
        let start = row.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.peaks[start as usize..self.ends[row] as usize]
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.ends.clear();
        self.peaks.clear();
    }

    pub fn sorted(&self) -> Spectra {
        let mut order = Vec::from_iter(self.rows.iter().map(|row| row.place()).zip(0..));
        order.sort_unstable();
        let mut sorted = Spectra::default();
        sorted.peaks.reserve_exact(self.peaks.len());
        for (_, nth) in order {
            sorted.push(self.rows[nth], self.peaks_of(nth).iter().copied());
        }
        sorted
    }

    /// Replaces them with a group of the file.
    pub fn read(&mut self, file: &PageFile, group: usize, pages: &mut Vec<Page>) -> Result<()> {
        let group = file.groups[group];
        let (row_pages, posting_pages) = (group.row_pages(), group.posting_pages());
        let pages = file.read(row_pages.start..posting_pages.end, pages)?;
        let (rows, pages) = pages.split_at(row_pages.len());
        self.clear();
        self.rows.extend(rows.iter().flat_map(Row::all_of).take(group.rows as usize));
        let all = || {
            let pages = pages.iter().zip(&file.starts[posting_pages.clone()]);
            pages.flat_map(|(page, &start)| postings(page, start, 0))
        };
        let (mut counts, mut is_valid) = (vec![0u32; MOST_ROWS], true);
        all().for_each(|(peak, row, _)| {
            counts[usize::from(row)] += 1;
            is_valid &= u32::from(row) < group.rows && peak.position() <= MAX_POSITION;
        });
        if !is_valid
            || counts.iter().any(|&count| count as usize > MAX_PEAKS)
            || self.rows.iter().any(|row| row.member as usize >= file.members.len())
        {
            return Err(file.spoil(Error::Damaged("it holds an impossible spectrum")));
        }
        // Each row's end begins at its start, and moves on as its peaks come.
        let mut total = 0;
        for count in &counts[..self.rows.len()] {
            self.ends.push(total);
            total += count;
        }
        self.peaks.resize(total as usize, Peak::default());
        all().for_each(|(peak, row, _)| {
            let end = &mut self.ends[usize::from(row)];
            self.peaks[*end as usize] = peak;
            *end += 1;
        });
        Ok(())
    }
}
