//! One query's best hits so far: [`spectra::TopK`] for hits whose text stays in its segment.

use std::cmp::Reverse;

use smallvec::SmallVec;
use spectra::{Distinct, HitRef, SearchOptions};

#[derive(Default)]
pub(crate) struct Ranking<'a> {
    /// Best first, each with its peptide's first bytes, which nearly always tell peptides apart.
    hits: SmallVec<[(u32, HitRef<'a>); 4]>,
    /// A bit for the hash of each prefix that has been among them, which spares most looks at them.
    seen: [u64; 4],
}

impl<'a> Ranking<'a> {
    /// Offers a spectrum that has not been offered before, and returns the score below which no
    /// hit can enter any more.
    #[inline]
    pub fn offer(&mut self, hit: HitRef<'a>, options: &SearchOptions) -> u32 {
        let k = usize::from(options.k);
        let rank = |hit: &HitRef<'_>| (Reverse(hit.score), hit.deposit, hit.index);
        let twin = match options.distinct {
            Distinct::Peptide => self.place_of(hit.peptide),
            Distinct::Spectrum => None,
        };
        let prefix = prefix_of(hit.peptide);
        self.seen[hash(prefix) / 64] |= 1 << (hash(prefix) % 64);
        // The place that the hit must win: its twin's, a new one, or the last.
        let mut place = twin.unwrap_or(self.hits.len().min(k - 1));
        match self.hits.get(place) {
            Some((_, held)) if rank(held) < rank(&hit) => return self.threshold(k),
            Some(_) => {}
            None => self.hits.push((prefix, hit)),
        }
        let hits = &mut self.hits[..=place];
        while place > 0 && rank(&hit) < rank(&hits[place - 1].1) {
            hits[place] = hits[place - 1];
            place -= 1;
        }
        hits[place] = (prefix, hit);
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
        if self.seen[hash(prefix) / 64] >> (hash(prefix) % 64) & 1 == 0 {
            return None;
        }
        self.hits.iter().position(|(held, hit)| *held == prefix && hit.peptide == peptide)
    }

    /// The score below which no hit can enter any more.
    #[inline]
    pub fn threshold(&self, k: usize) -> u32 {
        self.hits.get(k - 1).map_or(0, |(_, last)| last.score)
    }

    /// Empties the list, best first, and keeps its memory.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = HitRef<'a>> {
        self.seen = [0; _];
        self.hits.drain(..).map(|(_, hit)| hit)
    }
}

#[inline]
fn prefix_of(peptide: &[u8]) -> u32 {
    peptide.first_chunk().map_or(0, |&bytes| u32::from_le_bytes(bytes))
}

#[inline]
fn hash(prefix: u32) -> usize {
    (prefix.wrapping_mul(0x9e37_79b9) >> 24) as usize
}
