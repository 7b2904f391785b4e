//! The way in for searches.

mod all_matches;
mod cancel_check;
mod from_disk;
mod indexed;
mod ranking;
mod reference;
mod scan;

use spectra::{HitRef, SearchOptions};

use cancel_check::CancelCheck;
use indexed::Kernel;
use ranking::Ranking;
use reference::Reference;
use scan::Scan;

use crate::scorer::Scorer;
use crate::{IndexQuery, Scope, Simd, Snapshot, Stopped};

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
        match self.0 {
            Method::Fast { .. } if snapshot.is_outgrown() => self.search_with_disk(
                snapshot,
                scope,
                options,
                index_queries,
                keep_going,
                &mut emit,
            ),
            _ => self.search_memory(snapshot, scope, options, index_queries, keep_going, emit),
        }
    }

    /// The kernels see only the segments that are in memory. The plain searcher reads the others too.
    fn search_memory(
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
                // The rows are the lab's newest few spectra, and few queries have a hit there.
                let (mut hits, mut own) = (Vec::new(), vec![0..0; index_queries.len()]);
                let cancel_check = &mut cancel_check;
                scan.search(
                    snapshot,
                    scope,
                    options,
                    index_queries,
                    cancel_check,
                    |place, hit| {
                        hits.push(hit);
                        own[place] = hits.len() - own[place].len() - 1..hits.len();
                    },
                )?;
                kernel.search(
                    snapshot,
                    scope,
                    options,
                    index_queries,
                    cancel_check,
                    &mut |place, best| {
                        hits[std::mem::take(&mut own[place])]
                            .iter()
                            .for_each(|&hit| _ = best.offer(hit, options));
                        best.drain().for_each(|hit| emit(place, hit));
                    },
                )?;
                // These queries have no candidate in the sheets.
                for (place, own) in own.into_iter().enumerate() {
                    hits[own].iter().for_each(|&hit| emit(place, hit));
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
