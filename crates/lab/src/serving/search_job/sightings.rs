//! A job that asks which of its spectra the lab has seen. It is costly, and so has one request.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use index::{DiskMatch, DiskSearchError, IndexQuery, Scope, Searcher};
use search::{ByContext, ContextShare, Count, Reason, SCORE_STEP, Sighting, SightingOptions};

use super::{Progress, SearchJob};

/// The matches of one query spectrum, in whatever order and from whatever source they come.
pub(super) struct Tally {
    entry: u8,
    spectra: u64,
    deposits: BTreeSet<u32>,
    /// The best match's score, deposit and index.
    best: (Reverse<u32>, u32, u32),
    peptide: Option<String>,
}

impl Tally {
    fn new(entry: u8) -> Tally {
        let (spectra, deposits, best, peptide) = Default::default();
        Tally { entry, spectra, deposits, best, peptide }
    }

    fn add(&mut self, score: u32, (deposit, index): (u32, u32), peptide: Option<&[u8]>) {
        let rank = (Reverse(score), deposit, index);
        if self.spectra == 0 || rank < self.best {
            (self.best, self.peptide) =
                (rank, peptide.map(|it| String::from_utf8_lossy(it).into()));
        }
        self.spectra += 1;
        self.deposits.insert(deposit);
    }
}

impl SearchJob {
    /// The tallies of those `entries` that have a match. `numbers` has each one's number in the batch.
    pub(super) fn tally(
        &self,
        searcher: &mut Searcher,
        (scope, own): (Scope<'_>, SightingOptions),
        entries: &[IndexQuery<'_>],
        numbers: impl Iterator<Item = u8>,
        keep_going: &mut dyn FnMut() -> bool,
    ) -> Result<Vec<Tally>, Reason> {
        let mut tallies = Vec::from_iter(numbers.map(Tally::new));
        let (snapshot, options) = (&self.context.snapshot, self.options());
        let reason = |error| match error {
            DiskSearchError::Stopped => Reason::Deadline,
            DiskSearchError::Lacking => Reason::Behind,
        };
        let deposits = snapshot.deposits_with_unidentified().filter(|it| scope.holds(it.1));
        let unidentified = self.context.unidentified.scope(deposits).map_err(reason)?;
        for (entry, tally) in entries.iter().zip(&mut tallies) {
            let count = |DiskMatch { deposit, index, found }| {
                if found.matched_peaks >= own.min_matched_peaks {
                    tally.add(found.millionths, (deposit, index), None);
                }
            };
            unidentified
                .all_matches(options, &entry.query.unpack(), keep_going, count)
                .map_err(reason)?;
        }
        searcher
            .all_matches(snapshot, scope, options, entries, keep_going, |place, hit| {
                if hit.matched_peaks >= own.min_matched_peaks {
                    tallies[place].add(hit.score, (hit.deposit, hit.index), Some(hit.peptide));
                }
            })
            .map_err(|_| Reason::Deadline)?;
        tallies.retain(|tally| tally.spectra > 0);
        Ok(tallies)
    }

    /// Takes in what a `part` has found, unless it has failed, and replies after the last part.
    pub(super) fn keep_tallies(&self, part: Range<usize>, found: Result<Vec<Tally>, Reason>) {
        let mut progress = self.progress.lock();
        progress.failure = progress.failure.or(found.as_ref().err().copied());
        progress.tallies.extend(found.into_iter().flatten());
        progress.entries_done += part.len();
        if progress.entries_done < self.entry_count {
            return;
        }
        let Progress { tallies, failure, .. } = &mut *progress;
        let tallies = failure.map_or_else(|| Ok(std::mem::take(tallies)), Err);
        drop(progress);
        match tallies {
            Ok(tallies) => self.reply_with_count(self.count_of(tallies)),
            Err(reason) => self.refuse(reason),
        }
    }

    fn count_of(&self, mut tallies: Vec<Tally>) -> Count {
        let (request, months) = (&self.requests[0], &self.context.months);
        tallies.sort_unstable_by_key(|tally| tally.entry);
        let rows =
            tallies.iter().map(|Tally { entry, spectra, deposits, best, peptide }| Sighting {
                entry: *entry,
                hundredths: (best.0.0 / SCORE_STEP) as u8,
                peptide: peptide.as_deref(),
                spectra: *spectra,
                deposits: deposits.len() as u32,
                first_deposited: deposits.first().and_then(|&it| *months.get(it as usize - 1)?),
                best: (best.1, best.2),
            });
        let named = tallies.iter().map(|tally| tally.best.1);
        let named = BTreeSet::from_iter(named.filter(|_| request.params.context.is_some()));
        let by_context = ByContext::of(named.into_iter().map(|deposit| {
            let context = self.context.contexts.get(deposit).for_a_hit();
            ContextShare { deposit, context, spectra: Vec::new() }
        }));
        Count { by_context, ..Count::of_sightings(request.targets[0].pin.deposits, rows) }
    }
}
