//! One query's best hits so far: [`spectra::TopK`] for hits whose text stays in its segment.

use std::cmp::Reverse;

use smallvec::SmallVec;
use spectra::{Distinct, HitRef, SearchOptions};

use crate::prefetch;

#[derive(Default)]
pub(crate) struct Ranking<'a> {
    /// Best first, each with its peptide's first bytes, which nearly always tell peptides apart.
    hits: SmallVec<[(u32, HitRef<'a>); 4]>,
}

impl<'a> Ranking<'a> {
    /// Offers a spectrum that has not been offered before, and returns the score below which no
    /// hit can enter any more.
    #[inline]
    pub fn offer(&mut self, hit: HitRef<'a>, options: &SearchOptions) -> u32 {
        let k = usize::from(options.k);
        let rank = |hit: &HitRef<'_>| (Reverse(hit.score), hit.deposit, hit.index);
        let prefix = prefix_of(hit.peptide);
        let twin = match options.distinct {
            Distinct::Peptide => self.place_of(hit.peptide),
            Distinct::Spectrum => None,
        };
        // The place that the hit must win: its twin's, a new one, or the last.
        let mut place = twin.unwrap_or(self.hits.len().min(k - 1));
        match self.hits.get(place) {
            Some((_, held)) if rank(held) < rank(&hit) => return self.threshold(k),
            Some(_) => {}
            None => self.hits.push((prefix, hit)),
        }
        while place > 0 && rank(&hit) < rank(&self.hits[place - 1].1) {
            self.hits[place] = self.hits[place - 1];
            place -= 1;
        }
        self.hits[place] = (prefix, hit);
        self.threshold(k)
    }

    /// The score of the first hit of this peptide, or 0.
    #[inline]
    pub fn score_of(&self, peptide: &[u8]) -> u32 {
        self.place_of(peptide).map_or(0, |place| self.hits[place].1.score)
    }

    #[inline]
    fn place_of(&self, peptide: &[u8]) -> Option<usize> {
        let prefix = prefix_of(peptide);
        self.hits.iter().position(|(held, hit)| *held == prefix && hit.peptide == peptide)
    }

    /// The score below which no hit can enter any more.
    #[inline]
    pub fn threshold(&self, k: usize) -> u32 {
        self.hits.get(k - 1).map_or(0, |(_, last)| last.score)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.hits.len()
    }

    #[inline]
    pub fn prefetch_hits(&self) {
        self.hits.iter().for_each(prefetch::start);
    }

    #[inline]
    pub fn prefetch_peptides(&self) {
        self.hits.iter().for_each(|(_, hit)| prefetch::whole(hit.peptide));
    }

    /// Empties the list, best first, and keeps its memory.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = HitRef<'a>> {
        self.hits.drain(..).map(|(_, hit)| hit)
    }
}

#[inline]
fn prefix_of(peptide: &[u8]) -> u32 {
    peptide.first_chunk().map_or(0, |&bytes| u32::from_le_bytes(bytes))
}
