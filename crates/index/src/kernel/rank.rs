//! From a round's contenders to hits.

use spectra::score::{self, Match};
use spectra::{Distinct, HitRef, Peaks, SearchOptions};

use super::block_range::BlockRange;
use super::lanes::{Contender, lane_of, reaches};
use super::lookups::Lookups;
use super::shortlist::Shortlist;
use super::{Search, Vectors};
use crate::Stopped;
use crate::compact::{Damaged, Prepared};
use crate::ranking::Ranking;

/// A query's hits so far.
#[derive(Default)]
pub(super) struct Best<'a> {
    pub hits: Ranking<'a>,
    /// No spectrum that scores less can enter.
    pub threshold: u32,
}

impl<'a> Best<'a> {
    #[inline(always)]
    pub fn rank(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        (block_group, shortlist): (&[BlockRange<'a>], &Shortlist),
        lookups: &Lookups,
    ) -> Result<(), Stopped> {
        for nth in 0..search.scratch.contenders.all.len() {
            let contender = search.scratch.contenders.all[nth];
            if !reaches(contender.highest, self.threshold) {
                break;
            }
            let block_range =
                &block_group[shortlist.parts[usize::from(contender.part)].block_range];
            match self.rank_group(vectors, search, (block_range, shortlist), lookups, contender) {
                Ok(scored) => search.cancel_check.spend(1 + scored)?,
                Err(damaged) => return Err(block_range.report(damaged)),
            }
        }
        Ok(())
    }

    /// Scores lanes, the highest bound first, while they could enter. Returns how many it scored.
    #[inline(always)]
    fn rank_group(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        (block_range, shortlist): (&BlockRange<'a>, &Shortlist),
        lookups: &Lookups,
        contender: Contender,
    ) -> Result<u32, Damaged> {
        let (block, options, scratch) = (block_range.block, search.options, &mut *search.scratch);
        let label = block.label(contender.group)?;
        let mut needed = self.needed_by(label.peptide, options);
        let (mut bound, mut scored) = (contender.highest, 0);
        while reaches(bound, needed) {
            let lane = lane_of(bound);
            bound = vectors
                .highest_below(&scratch.contenders.bounds[usize::from(contender.bounds)].0, bound);
            if !search.scope.holds(block_range.segment.deposit_of(label.identity(lane)?.0)) {
                continue;
            }
            if scored == 0 {
                scratch.scorer.load(vectors, shortlist, contender);
            }
            scored += 1;
            search.prefetch_queue.ask::<24>();
            let (dot, matched_peaks) = vectors.enable(
                #[inline(always)]
                || scratch.scorer.score(block.columns(), lookups, lane),
            );
            let millionths =
                score::millionths(dot, lookups.squared_norm, label.key_and_norm(lane).1);
            if millionths >= needed {
                let no_peaks = &Peaks::default();
                let spectrum = label.verify()?.spectrum(lane, block.entry.charge, no_peaks)?;
                self.offer(block_range, spectrum, Match { millionths, matched_peaks }, options);
                needed = self.needed_by(label.peptide, options);
            }
        }
        Ok(scored)
    }

    /// Decodes a block, and gives each of its candidates the plain score.
    #[cold]
    pub fn scan(
        &mut self,
        search: &mut Search<'a, '_, '_>,
        block_range: &BlockRange<'a>,
        query: &Peaks,
    ) -> Result<(), Stopped> {
        let mut outcome = Ok(());
        let decoded = block_range.block.decode(|spectrum| {
            outcome = outcome.and_then(|()| search.cancel_check.spend(8));
            let deposit = block_range.segment.deposit_of(spectrum.deposit);
            if outcome.is_ok() && block_range.holds(spectrum.key) && search.scope.holds(deposit) {
                let found = score::cosine(query, spectrum.peaks, search.options.fragment);
                if found.millionths >= self.threshold {
                    self.offer(block_range, spectrum, found, search.options);
                }
            }
        });
        decoded.map_err(|damaged| block_range.report(damaged)).and(outcome)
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
        block_range: &BlockRange<'a>,
        spectrum: Prepared<'a, '_>,
        found: Match,
        options: &SearchOptions,
    ) {
        let Prepared { charge, precursor_mz, index, peptide, usi, .. } = spectrum;
        let Match { millionths: score, matched_peaks } = found;
        let deposit = block_range.segment.deposit_of(spectrum.deposit);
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
