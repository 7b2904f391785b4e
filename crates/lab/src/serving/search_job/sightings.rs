//! A job that asks which of its spectra the lab has seen. It is costly, and so has one request.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use index::{IndexQuery, Scope, Searcher, Stopped};
use search::{ByContext, ContextShare, Count, Reason, SCORE_STEP, Sighting, SightingOptions};
use spectra::HitRef;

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

    fn add(&mut self, hit: HitRef<'_>) {
        let rank = (Reverse(hit.score), hit.deposit, hit.index);
        if self.spectra == 0 || rank < self.best {
            (self.best, self.peptide) = (rank, Some(String::from_utf8_lossy(hit.peptide).into()));
        }
        self.spectra += 1;
        self.deposits.insert(hit.deposit);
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
    ) -> Result<Vec<Tally>, Stopped> {
        let mut tallies = Vec::from_iter(numbers.map(Tally::new));
        let (snapshot, options) = (&self.context.snapshot, self.options());
        searcher.all_matches(snapshot, scope, options, entries, keep_going, |place, hit| {
            if hit.matched_peaks >= own.min_matched_peaks {
                tallies[place].add(hit);
            }
        })?;
        tallies.retain(|tally| tally.spectra > 0);
        Ok(tallies)
    }

    /// Takes in what a `part` has found, unless it was too late, and replies after the last part.
    pub(super) fn keep_tallies(&self, part: Range<usize>, found: Option<Vec<Tally>>) {
        let mut progress = self.progress.lock();
        progress.too_late.extend(found.is_none().then_some(0));
        progress.tallies.extend(found.into_iter().flatten());
        progress.entries_done += part.len();
        if progress.entries_done < self.entry_count {
            return;
        }
        let Progress { tallies, too_late, .. } = &mut *progress;
        let tallies = too_late.is_empty().then(|| std::mem::take(tallies));
        drop(progress);
        match tallies {
            Some(tallies) => self.reply_with_count(self.count_of(tallies)),
            None => self.refuse(Reason::Deadline),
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
