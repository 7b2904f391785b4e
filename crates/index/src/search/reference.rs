//! The plain scan: every candidate gets its exact score, and nothing is skipped.

use spectra::{Hit, HitRef, Query, SearchOptions, TopK, score};

use crate::index_query::bar_of;
use crate::search::cancel_check::CancelCheck;
use crate::segment::Detail;
use crate::stored::Stored;
use crate::window::Windows;
use crate::{IndexQuery, Scope, Snapshot, Stopped};

/// Enough that the scan asks before every block whether to go on.
const BLOCK_WORK: u32 = 1024;

#[derive(Default)]
pub(crate) struct Reference {
    windows: Windows,
    best: TopK,
}

impl Reference {
    /// One query's hits, best first.
    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_query: &IndexQuery<'_>,
        cancel_check: &mut CancelCheck<'_>,
    ) -> Result<impl Iterator<Item = Hit>, Stopped> {
        // A search that was stopped left its hits behind.
        self.best.drain().for_each(drop);
        cancel_check.spend(1)?;
        let query = index_query.query.unpack();
        let Reference { windows, best } = self;
        score_candidates(snapshot, scope, options, &query, windows, cancel_check, |hit| {
            if hit.score >= index_query.threshold.max(best.threshold(options))
                && hit.score >= bar_of(index_query.bars, hit.peptide, options)
            {
                best.offer(hit.into(), options);
            }
        })?;
        Ok(self.best.drain())
    }
}

/// Visits each candidate in `scope` once, with its score.
pub(super) fn score_candidates(
    snapshot: &Snapshot,
    scope: Scope<'_>,
    options: &SearchOptions,
    query: &Query,
    windows: &mut Windows,
    cancel_check: &mut CancelCheck<'_>,
    mut visit: impl FnMut(HitRef<'_>),
) -> Result<(), Stopped> {
    for (charge, keys) in windows.of(options, query.key, query.charge, snapshot.charges()) {
        for (segment, keys) in snapshot.segments_in(charge, &keys) {
            for block in segment.blocks_in(charge, &keys) {
                cancel_check.spend(BLOCK_WORK)?;
                let score = |spectrum: Stored<'_>| {
                    if scope.holds(spectrum.deposit) {
                        let found = score::cosine(&query.peaks, &spectrum.peaks, options.fragment);
                        visit(spectrum.hit(found));
                    }
                };
                segment.visit_block(block, &keys, Detail::WithPeaks, score).map_err(|_| Stopped)?;
            }
        }
    }
    Ok(())
}
