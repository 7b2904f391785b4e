//! The way in for searches.

use spectra::{HitRef, SearchOptions};

use crate::matcher::Matcher;
use crate::pace::Pace;
use crate::scan::Scan;
use crate::sweep::Sweep;
use crate::{Probe, Scope, Simd, Snapshot, Stopped};

/// One thread's working memory for searches. Keep it from call to call.
pub struct Searcher(Method);

#[allow(clippy::large_enum_variant, reason = "a searcher is made once")]
enum Method {
    Scan(Scan),
    /// The scan for a lab that has compact segments, and the sweep for one that has none.
    Fast {
        scan: Scan,
        sweep: Sweep,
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
        Searcher(Method::Scan(Scan::default()))
    }

    /// The quickest searcher that uses no wider instructions than `limit`.
    pub fn up_to(limit: Simd) -> Searcher {
        Searcher(Method::Fast { scan: Scan::default(), sweep: Sweep::new(Matcher::up_to(limit)) })
    }

    /// For each probe, emits the exact top k among the hits that score at least its threshold and
    /// the options' floor, with `lab` 0. A probe's hits come together, best first; probes come in
    /// any order.
    ///
    /// `keep_going` is asked at the start and then at least every few hundred microseconds. Once
    /// it says no, the remaining probes emit nothing.
    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probes: &[Probe<'_>],
        keep_going: &mut dyn FnMut() -> bool,
        mut emit: impl FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let mut pace = Pace::new(keep_going);
        match &mut self.0 {
            Method::Fast { sweep, .. } if !snapshot.has_compact() => {
                sweep.search(snapshot, scope, options, probes, &mut pace, emit)
            }
            Method::Scan(scan) | Method::Fast { scan, .. } => {
                probes.iter().enumerate().try_for_each(|(place, probe)| {
                    let hits = scan.search(snapshot, scope, options, probe, &mut pace)?;
                    hits.for_each(|hit| emit(place, (&hit).into()));
                    Ok(())
                })
            }
        }
    }
}
