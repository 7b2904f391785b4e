//! Hits, their order, and the ranked list that every tier keeps.

use std::cmp::Reverse;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{Distinct, SearchOptions};

/// A member lab's number, fixed when it joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LabId(pub u32);

/// A library spectrum that matched a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// In millionths.
    pub score: u32,
    /// The lab's place among the members in order of name, so that ties break without names.
    pub lab: u16,
    pub deposit: u32,
    pub index: u32,
    pub peptide: CompactString,
    pub charge: u8,
    pub precursor_mz: f64,
    pub matched_peaks: u8,
    pub usi: Option<Box<str>>,
}

impl Hit {
    /// Better hits have lower ranks. Equal ranks mean the same library spectrum.
    #[inline]
    pub fn rank(&self) -> (Reverse<u32>, u16, u32, u32) {
        (Reverse(self.score), self.lab, self.deposit, self.index)
    }
}

/// A [`Hit`] whose text stays where it lies, in a segment or a frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HitRef<'a> {
    pub score: u32,
    pub lab: u16,
    pub deposit: u32,
    pub index: u32,
    pub peptide: &'a [u8],
    pub charge: u8,
    pub precursor_mz: f64,
    pub matched_peaks: u8,
    /// Empty if there is none.
    pub usi: &'a [u8],
}

impl<'a> From<&'a Hit> for HitRef<'a> {
    fn from(hit: &'a Hit) -> Self {
        let Hit { score, lab, deposit, index, charge, precursor_mz, matched_peaks, .. } = *hit;
        let (peptide, usi) = (hit.peptide.as_bytes(), hit.usi.as_deref().unwrap_or("").as_bytes());
        HitRef { score, lab, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi }
    }
}

impl From<HitRef<'_>> for Hit {
    fn from(hit: HitRef<'_>) -> Self {
        let HitRef { score, lab, deposit, index, charge, precursor_mz, matched_peaks, .. } = hit;
        let peptide = CompactString::from(&*String::from_utf8_lossy(hit.peptide));
        let usi = (!hit.usi.is_empty()).then(|| String::from_utf8_lossy(hit.usi).into());
        Hit { score, lab, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi }
    }
}

/// The best k hits of one query spectrum so far, best first.
///
/// The result depends neither on the order of offers nor on repeats, so lists can be merged as
/// they arrive, and a hedged reply may arrive twice.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TopK {
    hits: Vec<Hit>,
}

impl TopK {
    pub fn offer(&mut self, hit: Hit, options: &SearchOptions) {
        if hit.score < self.threshold(options) {
            return;
        }
        let k = usize::from(options.k);
        let place = self.hits.partition_point(|held| held.rank() <= hit.rank());
        let is_twin = |held: &Hit| match options.distinct {
            Distinct::Peptide => held.peptide == hit.peptide,
            Distinct::Spectrum => {
                (held.lab, held.deposit, held.index) == (hit.lab, hit.deposit, hit.index)
            }
        };
        match self.hits.iter().position(is_twin) {
            Some(twin) if twin < place => return,
            Some(twin) => drop(self.hits.remove(twin)),
            None if place >= k => return,
            None => self.hits.truncate(k - 1),
        }
        self.hits.insert(place, hit);
    }

    /// No hit that scores below this can enter the list, now or later.
    #[inline]
    pub fn threshold(&self, options: &SearchOptions) -> u32 {
        match self.hits.last() {
            Some(last) if self.hits.len() >= usize::from(options.k) => last.score,
            _ => options.floor,
        }
    }

    pub fn hits(&self) -> &[Hit] {
        &self.hits
    }

    pub fn into_hits(self) -> Vec<Hit> {
        self.hits
    }

    /// Empties the list, best first, and keeps its memory.
    pub fn drain(&mut self) -> impl Iterator<Item = Hit> + '_ {
        self.hits.drain(..)
    }
}
