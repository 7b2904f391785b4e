//! The plain scan: every candidate gets its exact score, and nothing is skipped.

use spectra::{Hit, SearchOptions, TopK, score};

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
        let windows = self.windows.of(options, query.key, query.charge, snapshot.charges());
        for (charge, keys) in windows {
            for (segment, keys) in snapshot.segments_in(charge, &keys) {
                for block in segment.blocks_in(charge, &keys) {
                    cancel_check.spend(BLOCK_WORK)?;
                    let offer = |spectrum: Stored<'_>| {
                        if !scope.holds(spectrum.deposit) {
                            return;
                        }
                        let found = score::cosine(&query.peaks, &spectrum.peaks, options.fragment);
                        if found.millionths
                            >= index_query.threshold.max(self.best.threshold(options))
                        {
                            self.best.offer(spectrum.hit(found).into(), options);
                        }
                    };
                    segment
                        .visit_block(block, &keys, Detail::WithPeaks, offer)
                        .map_err(|_| Stopped)?;
                }
            }
        }
        Ok(self.best.drain())
    }
}
