//! From a round's candidates to hits.

use spectra::score::{self, Match};
use spectra::{Distinct, HitRef, Peaks, SearchOptions};

use super::exact::Lane;
use super::lanes::Candidate;
use super::sheet_range::SheetRange;
use super::vectors::Vectors;
use super::workspace::{Buffers, Search};
use crate::Stopped;
use crate::search::ranking::Ranking;
use crate::sheet::{BLOCK, Block, Damaged, Prepared};

/// A query's hits so far.
#[derive(Default)]
pub(super) struct TopHits<'a> {
    pub hits: Ranking<'a>,
    /// No spectrum that scores less can enter.
    pub threshold: u32,
}

impl<'a> TopHits<'a> {
    #[inline(always)]
    pub fn rank(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        range: &SheetRange<'a>,
        buffers: &Buffers,
    ) -> Result<(), Stopped> {
        for &candidate in buffers.candidates.all() {
            if !candidate.highest().reaches(buffers.query.bound_for(self.threshold)) {
                break;
            }
            match self.rank_group(vectors, search, range, buffers, candidate) {
                Ok(scored) => search.cancel_check.spend(1 + scored)?,
                Err(damaged) => return Err(range.report(damaged)),
            }
        }
        Ok(())
    }

    /// Scores lanes, the highest bound first, while they could enter. Returns how many it scored.
    #[inline(always)]
    fn rank_group(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        range: &SheetRange<'a>,
        Buffers { query, plan, shortlist, candidates, .. }: &Buffers,
        candidate: Candidate,
    ) -> Result<u32, Damaged> {
        let (sheet, options, scorer) = (range.sheet, search.options, &mut search.scratch.scorer);
        let (group, label) = (candidate.group(), sheet.label(candidate.group())?);
        let mut needed = self.needed_by(label.peptide, options);
        let (mut bound, mut scored) = (candidate.highest(), 0);
        while bound.reaches(query.bound_for(needed)) {
            let number = bound.lane();
            bound = candidates.next_below(vectors, candidate, bound);
            if !search.scope.holds(range.segment.deposit_of(label.identity(number)?.0)) {
                continue;
            }
            if scored == 0 {
                scorer.load(vectors, shortlist, group);
            }
            scored += 1;
            search.prefetch_queue.ask::<16>();
            let squared_norm = label.front.key_and_norm(number).1;
            let lane = Lane { sheet, group, number, squared_norm };
            let (dot, matched_peaks) = vectors.enable(
                #[inline(always)]
                || scorer.score(vectors, lane, (query, plan, shortlist)),
            );
            search.prefetch_queue.ask::<12>();
            let millionths = score::millionths(dot, query.squared_norm, squared_norm);
            if millionths >= needed {
                let no_peaks = &Peaks::default();
                let spectrum = label.verify()?.spectrum(number, sheet.entry().charge, no_peaks)?;
                self.offer(range, spectrum, Match { millionths, matched_peaks }, options);
                needed = self.needed_by(label.peptide, options);
            }
        }
        Ok(scored)
    }

    /// Decodes a range, and gives each of its candidates the plain score.
    #[cold]
    pub fn scan(
        &mut self,
        search: &mut Search<'_, '_>,
        range: &SheetRange<'a>,
        query: &Peaks,
    ) -> Result<(), Stopped> {
        for first in range.groups.clone().step_by(BLOCK) {
            let block =
                Block { sheet: range.sheet, groups: first..range.groups.end.min(first + BLOCK) };
            let mut outcome = Ok(());
            let decoded = block.decode(|spectrum| {
                outcome = outcome.and_then(|()| search.cancel_check.spend(8));
                let deposit = range.segment.deposit_of(spectrum.deposit);
                if outcome.is_ok() && range.holds(spectrum.key) && search.scope.holds(deposit) {
                    let found = score::cosine(query, spectrum.peaks, search.options.fragment);
                    if found.millionths >= self.threshold {
                        self.offer(range, spectrum, found, search.options);
                    }
                }
            });
            decoded.map_err(|damaged| range.report(damaged)).and(outcome)?;
        }
        Ok(())
    }

    /// The least score with which a spectrum of this peptide could still enter.
    #[inline(always)]
    fn needed_by(&self, peptide: &[u8], options: &SearchOptions) -> u32 {
        match options.distinct {
            Distinct::Peptide => self.threshold.max(self.hits.score_of(peptide)),
            Distinct::Spectrum => self.threshold,
        }
    }

    fn offer(
        &mut self,
        range: &SheetRange<'a>,
        spectrum: Prepared<'a, '_>,
        found: Match,
        options: &SearchOptions,
    ) {
        let Prepared { charge, precursor_mz, index, peptide, usi, .. } = spectrum;
        let Match { millionths: score, matched_peaks } = found;
        let deposit = range.segment.deposit_of(spectrum.deposit);
        let hit = HitRef {
            score,
            lab: 0,
            deposit,
            index,
            peptide,
            charge,
            precursor_mz,
            matched_peaks,
            usi,
        };
        self.threshold = self.threshold.max(self.hits.offer(hit, options));
    }
}
