//! Searching an index that has outgrown the memory.
//!
//! The usual kernels search what is in memory, and then each piece on the disk that a query's window
//! meets. The best hits of the whole are among the best of the parts, so only their lists are merged here.

use std::ops::Range;

use spectra::{HitRef, SearchOptions, TopK};

use super::Searcher;
use crate::memory::Memory;
use crate::segment::Segment;
use crate::stored::{Place, place_of};
use crate::window::Windows;
use crate::{IndexQuery, Scope, Snapshot, Stopped};

/// The system is told of so many pieces at once, and a step ahead of their turn. One read at a time
/// would leave most of a disk's speed unused.
const PIECES_AHEAD: usize = 64;
/// Few pieces are larger.
const BUFFER_BYTES: usize = 128 << 10;

/// A piece, and the places in the search of the queries that have candidates in it.
struct Visit<'a> {
    segment: &'a Segment,
    /// Those that the segment answers for.
    places: &'a Range<Place>,
    piece: usize,
    queries: Vec<usize>,
}

impl Searcher {
    pub(super) fn search_with_disk(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        keep_going: &mut dyn FnMut() -> bool,
        emit: &mut dyn FnMut(usize, HitRef<'_>),
    ) -> Result<(), Stopped> {
        let mut best = Vec::from_iter(index_queries.iter().map(|_| TopK::default()));
        let offer: &mut dyn FnMut(usize, HitRef<'_>) =
            &mut |place, hit| best[place].offer(hit.into(), options);
        self.search_memory(snapshot, scope, options, index_queries, keep_going, offer)?;

        let visits = plan(snapshot, options, index_queries);
        let (mut ahead, mut buffer) = (visits.chunks(PIECES_AHEAD), None::<Memory>);
        expect(ahead.next());
        for (nth, &Visit { segment, places, piece, ref queries }) in visits.iter().enumerate() {
            expect(nth.is_multiple_of(PIECES_AHEAD).then(|| ahead.next()).flatten());
            let bytes = segment.pieces().map_or(0, |pieces| pieces.bytes_of(piece));
            let memory = buffer.take().filter(|it| it.len() >= bytes);
            let memory = memory.map_or_else(|| Memory::zeroed(bytes.max(BUFFER_BYTES)), Ok);
            let piece =
                segment.read_piece(piece, memory.map_err(|_| Stopped)?).map_err(|_| Stopped)?;
            let raised = Vec::from_iter(queries.iter().map(|&place| {
                let threshold = index_queries[place].threshold.max(best[place].threshold(options));
                IndexQuery { threshold, ..index_queries[place] }
            }));
            let offer: &mut dyn FnMut(usize, HitRef<'_>) =
                &mut |nth, hit| best[queries[nth]].offer(hit.into(), options);
            let (piece, outcome) = Snapshot::of_piece(piece, places.clone(), |alone| {
                self.search_memory(alone, scope, options, &raised, keep_going, offer)
            });
            if piece.is_damaged() {
                segment.mark_damaged();
            }
            outcome?;
            buffer = Some(piece.into_memory());
        }
        for (place, best) in best.iter().enumerate() {
            best.hits().iter().for_each(|hit| emit(place, hit.into()));
        }
        Ok(())
    }
}

/// Each piece that must be read, once, and in the order of the files.
fn plan<'a>(
    snapshot: &'a Snapshot,
    options: &SearchOptions,
    index_queries: &[IndexQuery<'_>],
) -> Vec<Visit<'a>> {
    let (mut visits, mut windows) = (Vec::new(), Windows::default());
    for layer in snapshot.disk_layers() {
        let (routes, mut wanted) = (Vec::from_iter(layer), Vec::new());
        for (place, IndexQuery { query, .. }) in index_queries.iter().enumerate() {
            for (charge, keys) in
                windows.of(options, query.key(), query.charge(), snapshot.charges())
            {
                let (low, high) = (place_of(charge, *keys.start()), place_of(charge, *keys.end()));
                let first = routes.partition_point(|(_, places)| places.end <= low);
                let met = routes[first..].iter().take_while(|(_, places)| places.start <= high);
                for ((segment, _), route) in met.zip(first..) {
                    let pieces = segment.blocks_in(charge, &keys);
                    wanted.extend(pieces.map(|piece| ((route, piece), place)));
                }
            }
        }
        wanted.sort_unstable();
        wanted.dedup();
        visits.extend(wanted.chunk_by(|one, other| one.0 == other.0).map(|alike| {
            let ((route, piece), queries) = (alike[0].0, alike.iter().map(|it| it.1).collect());
            Visit { segment: routes[route].0, places: routes[route].1, piece, queries }
        }));
    }
    visits
}

fn expect(visits: Option<&[Visit<'_>]>) {
    let follows = |one: &Visit<'_>, next: &Visit<'_>| {
        std::ptr::eq(one.segment, next.segment) && one.piece + 1 == next.piece
    };
    for run in visits.unwrap_or_default().chunk_by(follows) {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        first.segment.pieces().inspect(|pieces| pieces.expect(first.piece..=last.piece));
    }
}
