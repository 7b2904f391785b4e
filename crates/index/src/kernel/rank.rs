//! From a round's groups to hits: a bound for each lane, and an exact score for those that pass.

use std::hint::select_unpredictable;

use spectra::score::{self, Match};
use spectra::{Distinct, HitRef, Peaks, SearchOptions};

use super::bounds::{BOUND_UNIT, SAFETY_FACTOR};
use super::lookups::Lookups;
use super::shortlist::{Chosen, Pair, Shortlist};
use super::stretch::Stretch;
use super::{Search, Vectors, exact};
use crate::Stopped;
use crate::compact::{Damaged, LANES, Label, Prepared};
use crate::ranking::Ranking;

/// A single is added as a column of one lane, whose weights start at its own place in this.
static EVERY_WEIGHT: [u8; 256 + LANES] = {
    let (mut weights, mut place) = ([0; _], 0);
    while place < 256 {
        weights[place] = place as u8;
        place += 1;
    }
    weights
};

/// A probe's hits so far.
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
        leg: &[Stretch<'a>],
        lookups: &Lookups,
        shortlist: &Shortlist,
    ) -> Result<(), Stopped> {
        vectors.enable(
            #[inline(always)]
            || {
                for chosen in shortlist.groups() {
                    if falls_short(chosen, self.threshold) {
                        break;
                    }
                    let (stretch, pairs) =
                        (&leg[usize::from(chosen.stretch)], shortlist.pairs_of(chosen));
                    match self.rank_group(vectors, search, stretch, lookups, chosen, pairs) {
                        Ok(scored) => search.pace.spend(1 + scored)?,
                        Err(damaged) => return Err(stretch.report(damaged)),
                    }
                }
                Ok(())
            },
        )
    }

    /// Returns how many lanes it scored.
    #[inline(always)]
    fn rank_group(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        stretch: &Stretch<'a>,
        lookups: &Lookups,
        chosen: &Chosen,
        pairs: &[Pair],
    ) -> Result<u32, Damaged> {
        let (block, options) = (stretch.block, search.options);
        let label = block.label(chosen.group)?;
        let mut needed = self.needed_by(label.peptide, options);
        if falls_short(chosen, needed) {
            return Ok(0);
        }
        search.backlog.ask(4);
        let sums = vectors.sum_lanes(pairs.iter().map(
            #[inline(always)]
            |pair| {
                let (posting, column) = (pair.posting, block.column(pair.column()));
                let own_weight = EVERY_WEIGHT[posting.weight.into()..].first_chunk();
                let single = (1 << posting.single_lane(), own_weight.expect("the table runs on"));
                let (lanes, weights) = select_unpredictable(
                    posting.is_single(),
                    single,
                    (column.lanes(), column.weights()),
                );
                (lanes, weights, lookups.weights[pair.lookup()])
            },
        ));
        let (mut bounds, mut scored) = (LaneBounds::new(&sums, &label, stretch, lookups), 0);
        while let Some(lane) = bounds.next_reaching(needed) {
            if !search.scope.holds(stretch.segment.deposit_of(label.identity(lane)?.0)) {
                continue;
            }
            scored += 1;
            search.backlog.ask(8);
            let (dot, matched_peaks) =
                exact::score(block, pairs, lookups, lane, &mut search.scratch.rivals);
            let millionths =
                score::millionths(dot, lookups.squared_norm, label.key_and_norm(lane).1);
            if millionths >= needed {
                let no_peaks = &Peaks::default();
                let spectrum = label.verify()?.spectrum(lane, block.entry.charge, no_peaks)?;
                self.offer(stretch, spectrum, Match { millionths, matched_peaks }, options);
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
        stretch: &Stretch<'a>,
        lookups: &Lookups,
    ) -> Result<(), Stopped> {
        let mut outcome = Ok(());
        let decoded = stretch.block.decode(|spectrum| {
            outcome = outcome.and_then(|()| search.pace.spend(8));
            let deposit = stretch.segment.deposit_of(spectrum.deposit);
            if outcome.is_ok() && stretch.holds(spectrum.key) && search.scope.holds(deposit) {
                let found = score::cosine(&lookups.peaks, spectrum.peaks, search.options.fragment);
                if found.millionths >= self.threshold {
                    self.offer(stretch, spectrum, found, search.options);
                }
            }
        });
        decoded.map_err(|damaged| stretch.report(damaged)).and(outcome)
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
        stretch: &Stretch<'a>,
        spectrum: Prepared<'a, '_>,
        found: Match,
        options: &SearchOptions,
    ) {
        let Prepared { charge, precursor_mz, index, peptide, usi, .. } = spectrum;
        let Match { millionths: score, matched_peaks } = found;
        let deposit = stretch.segment.deposit_of(spectrum.deposit);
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

#[inline(always)]
fn falls_short(chosen: &Chosen, score: u32) -> bool {
    u32::from(chosen.bound) < score / BOUND_UNIT
}

/// A group's lanes, the highest bound first.
struct LaneBounds {
    /// The bits of a positive float, which order as it does. The lowest four are the lane's number.
    bounds: [u32; LANES],
    last_given: u32,
}

impl LaneBounds {
    /// A lane outside the window gets 0.
    #[inline(always)]
    fn new(
        sums: &[u32; LANES],
        label: &Label<'_>,
        stretch: &Stretch<'_>,
        lookups: &Lookups,
    ) -> LaneBounds {
        let factor = SAFETY_FACTOR * 1e6 / (lookups.squared_norm.max(1) as f32).sqrt();
        let (mut bounds, facts) = ([0; LANES], label.facts());
        for (lane, bound) in bounds.iter_mut().enumerate() {
            let (key, squared_norm) = label.unpack(facts[lane]);
            let millionths = (sums[lane] & i32::MAX as u32) as f32 * factor
                / (squared_norm.max(1) as f32).sqrt();
            let is_candidate = ((lane as u32) < label.lanes() as u32) & stretch.holds(key);
            *bound = u32::from(is_candidate) * (millionths.to_bits() & !15 | lane as u32);
        }
        LaneBounds { bounds, last_given: u32::MAX }
    }

    #[inline(always)]
    fn next_reaching(&mut self, score: u32) -> Option<usize> {
        let mut highest = 0;
        for bound in self.bounds {
            highest = highest.max(if bound < self.last_given { bound } else { 0 });
        }
        self.last_given = highest;
        // A score is rounded to the nearest millionth.
        (highest >= (score as f32 - 0.5).to_bits()).then_some(highest as usize % LANES)
    }
}
