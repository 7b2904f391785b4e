//! Every spectrum that reaches a fixed score, which is what sightings count.
//!
//! The kernels keep a ranked list, and skip most candidates when the floor is high. A list
//! that is not full is already every match. Only a query that fills it has all its candidates scored.

use spectra::{Distinct, HitRef, SearchOptions};

use super::Searcher;
use super::cancel_check::CancelCheck;
use super::reference::score_candidates;
use crate::window::Windows;
use crate::{IndexQuery, Scope, Snapshot, Stopped};

/// Few queries have more matches, and a list takes time by the square of its length.
const LISTED: u16 = 2000;

impl Searcher {
    /// As [`search`](Self::search), but emits every spectrum that scores at least the query's
    /// threshold and the floor, once and in no order. `k` and `distinct` do not count.
    pub fn all_matches(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        keep_going: &mut dyn FnMut() -> bool,
        mut emit: impl FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let options = &SearchOptions { k: LISTED, distinct: Distinct::Spectrum, ..options.clone() };
        // For each query: how many hits it has had, and the rank of the last.
        let mut listed = vec![(0, None); index_queries.len()];
        let rank = |hit: &HitRef<'_>| (std::cmp::Reverse(hit.score), hit.deposit, hit.index);
        self.search(snapshot, scope, options, index_queries, keep_going, |place, hit| {
            listed[place] = (listed[place].0 + 1, Some(rank(&hit)));
            emit(place, hit);
        })?;

        let (cancel_check, windows) = (&mut CancelCheck::new(keep_going), &mut Windows::default());
        for (place, (_, last)) in listed.into_iter().enumerate().filter(|(_, it)| it.0 == LISTED) {
            let index_query = &index_queries[place];
            let floor = index_query.threshold.max(options.floor);
            let query = index_query.query.unpack();
            score_candidates(snapshot, scope, options, &query, windows, cancel_check, |hit| {
                if hit.score >= floor && Some(rank(&hit)) > last {
                    emit(place, hit);
                }
            })?;
        }
        Ok(())
    }
}
