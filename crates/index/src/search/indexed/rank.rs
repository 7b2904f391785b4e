//! From a round's candidates to hits.

use spectra::score::{self, Match};
use spectra::{Distinct, HitRef, Peaks, SearchOptions};

use super::candidates::{Candidate, prefetch_now};
use super::chosen_pairs::ChosenPairs;
use super::exact::Lane;
use super::plan::Plan;
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::Vectors;
use super::workspace::{Buffers, Search};
use crate::Stopped;
use crate::index_query::{Bar, bar_of};
use crate::search::ranking::Ranking;
use crate::sheet::record::Record;
use crate::sheet::{BLOCK, Block, Damaged, Prepared};

/// A query's hits so far.
#[derive(Default)]
pub(super) struct TopHits<'a, 'call> {
    pub hits: Ranking<'a>,
    /// No spectrum that scores less can enter.
    pub threshold: u32,
    pub bars: &'call [Bar<'call>],
}

impl<'a> TopHits<'a, '_> {
    #[inline(always)]
    pub fn rank(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        range: &SheetRange<'a>,
        Buffers { query, plan, chosen, candidates, .. }: &mut Buffers,
    ) -> Result<(), Stopped> {
        let ((contests, candidates), heads) = (candidates.contests(), range.sheet.heads());
        let round = (&**query, &*plan, &*chosen);
        for contest in contests {
            if contest.highest() < query.bound_for(self.threshold) {
                break;
            }
            let (mut place, mut others) = (contest.favourite(), None);
            loop {
                let candidate = &mut candidates[place];
                let record = &range.sheet.record(&heads[usize::from(candidate.group)]);
                let (needed, scored) = self
                    .rank_group(vectors, search, (range, record), round, candidate)
                    .map_err(|damaged| range.report(damaged))?;
                search.cancel_check.spend(1 + scored)?;
                let least = query.bound_for(needed);
                if contest.highest_of_others() < least {
                    break;
                }
                let others = others.get_or_insert_with(|| contest.places(candidates));
                let Some(next) = others.find(|&it| candidates[it].highest >= least) else { break };
                place = next;
                prefetch_now(
                    &range.sheet,
                    &heads[usize::from(candidates[place].group)],
                    candidates[place].best_lane(vectors),
                );
            }
        }
        Ok(())
    }

    /// Scores lanes, the highest bound first, while they could enter. Returns the score that another
    /// spectrum of the peptide then needs, and how many it scored.
    #[inline(always)]
    fn rank_group(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        (range, record): (&SheetRange<'a>, &Record<'a>),
        round @ (query, _, chosen): (&QueryRuns, &Plan, &ChosenPairs),
        candidate: &mut Candidate,
    ) -> Result<(u32, u32), Damaged> {
        let (sheet, options, rivals) = (range.sheet, search.options, &mut search.scratch.rivals);
        let group = usize::from(candidate.group);
        let label = sheet.label_of(group, record)?;
        let (mut needed, mut scored) = (self.needed_by(label.peptide, options), 0);
        while candidate.highest >= query.bound_for(needed) {
            let number = candidate.best_lane(vectors);
            candidate.remove(vectors, number);
            if !search.admission.admits(range, &label, number)? {
                continue;
            }
            let squared_norm = label.key_and_norm(number).1;
            scored += 1;
            search.prefetch_queue.ask::<16>();
            let chains = chosen.chains(candidate.nth.into());
            let lane = Lane { round, chains, sheet, record, number, squared_norm };
            let (dot, matched_peaks) = vectors.enable(
                #[inline(always)]
                || lane.score(vectors, rivals),
            );
            let millionths = score::millionths(dot, query.squared_norm, squared_norm);
            if millionths >= needed {
                let no_peaks = &Peaks::default();
                let spectrum = label.verify()?.spectrum(number, sheet.entry().charge, no_peaks)?;
                self.offer(range, spectrum, Match { millionths, matched_peaks }, options);
                let own = if options.distinct == Distinct::Peptide { millionths } else { 0 };
                needed = self.threshold.max(own);
            }
        }
        Ok((needed, scored))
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
                if outcome.is_ok()
                    && range.holds(spectrum.key)
                    && search.admission.scope.holds(deposit)
                {
                    let found = score::cosine(query, spectrum.peaks, search.options.fragment);
                    if found.millionths >= self.needed_by(spectrum.peptide, search.options) {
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
    pub fn needed_by(&self, peptide: &[u8], options: &SearchOptions) -> u32 {
        match options.distinct {
            Distinct::Peptide => self
                .threshold
                .max(self.hits.score_of(peptide))
                .max(bar_of(self.bars, peptide, options)),
            Distinct::Spectrum => self.threshold,
        }
    }

    #[inline(always)]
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
