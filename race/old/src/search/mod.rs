//! The way in for searches.

mod cancel_check;
mod indexed;
mod ranking;
mod reference;
mod scan;

use spectra::{HitRef, SearchOptions};

use cancel_check::CancelCheck;
pub use cancel_check::Stopped;
use indexed::Kernel;
use ranking::Ranking;
use reference::Reference;
use scan::Scan;

use crate::scorer::Scorer;
use crate::{IndexQuery, Scope, Simd, Snapshot};

/// Hits that have waited for a whole frame are asked for this many queries before they are emitted.
const EMIT_AHEAD: usize = 8;

/// One thread's working memory for searches. Keep it from call to call.
pub struct Searcher(Method);

#[allow(clippy::large_enum_variant, reason = "a searcher is made once")]
enum Method {
    Reference(Reference),
    /// The kernel for segments of sheets, and the scan for segments of rows.
    Fast {
        kernel: Kernel,
        scan: Scan,
    },
}

/// The quickest searcher that this processor can run.
impl Default for Searcher {
    fn default() -> Searcher {
        Searcher::up_to(Simd::from_environment())
    }
}

impl Searcher {
    /// A searcher that scores every candidate in full.
    pub fn plain() -> Searcher {
        Searcher(Method::Reference(Reference::default()))
    }

    /// The quickest searcher that uses no wider instructions than `limit`.
    pub fn up_to(limit: Simd) -> Searcher {
        let (kernel, scan) = (Kernel::up_to(limit), Scan::new(Scorer::up_to(limit)));
        Searcher(Method::Fast { kernel, scan })
    }

    /// For each query, emits the exact top k among the hits that score at least its threshold and
    /// the options' floor, with `lab` 0. A query's hits come together, best first; queries come in
    /// any order.
    ///
    /// `keep_going` is asked at the start and then at least every few hundred microseconds. Once
    /// it says no, the remaining queries emit nothing.
    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        keep_going: &mut dyn FnMut() -> bool,
        mut emit: impl FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let mut cancel_check = CancelCheck::new(keep_going);
        match &mut self.0 {
            Method::Fast { scan, .. } if !snapshot.has_sheets() => {
                scan.search(snapshot, scope, options, index_queries, &mut cancel_check, emit)
            }
            Method::Fast { kernel, .. } if !snapshot.has_rows() => {
                let finish = &mut |place, hits: &mut Ranking<'_>| {
                    hits.drain().for_each(|hit| emit(place, hit));
                };
                kernel.search(snapshot, scope, options, index_queries, &mut cancel_check, finish)
            }
            Method::Fast { kernel, scan } => {
                // The sheets hold most of the lab, so their hits spare the scan most work. It too
                // is quicker if the queries are in order.
                let mut places: Vec<_> = (0..index_queries.len()).collect();
                places.sort_by_cached_key(|&place| index_queries[place].precursor());
                let sorted: Vec<_> = places.iter().map(|&place| index_queries[place]).collect();
                let mut best: Vec<_> = sorted.iter().map(|_| Ranking::default()).collect();
                let mut raised = sorted.clone();
                let cancel_check = &mut cancel_check;
                kernel.search(
                    snapshot,
                    scope,
                    options,
                    &sorted,
                    cancel_check,
                    &mut |nth, hits| {
                        let threshold = &mut raised[nth].threshold;
                        *threshold = hits.threshold(options.k.into()).max(*threshold);
                        best[nth] = std::mem::take(hits);
                    },
                )?;
                scan.search(snapshot, scope, options, &raised, cancel_check, |nth, hit| {
                    best[nth].offer(hit, options);
                })?;
                for (nth, place) in places.into_iter().enumerate() {
                    best.get(nth + 2 * EMIT_AHEAD).inspect(|later| later.prefetch_hits());
                    best.get(nth + EMIT_AHEAD).inspect(|later| later.prefetch_peptides());
                    best[nth].drain().for_each(|hit| emit(place, hit));
                }
                Ok(())
            }
            Method::Reference(scan) => {
                index_queries.iter().enumerate().try_for_each(|(place, index_query)| {
                    let hits =
                        scan.search(snapshot, scope, options, index_query, &mut cancel_check)?;
                    hits.for_each(|hit| emit(place, (&hit).into()));
                    Ok(())
                })
            }
        }
    }
}
