//! What one researcher may take of a gateway: memory, threads, and room for large searches.
//!
//! The coordinator protects the mesh from too many ordinary batches, and learns how many that is. The
//! limits here are fixed, because what they bound does its harm before anything could be learnt.

use std::sync::Arc;

use api::{Problem, Refusal};
use search::{Batch, Work};
use tokio_util::sync::CancellationToken;

use super::fair_share::{Claim, FairShare, Shortage};
use super::pacing::Pacing;
use super::sightings_share::SightingsShare;
use super::turns::Turns;

/// For bodies, for the hits of batches under way, and for answers that have not been read.
const MEMORY_BYTES: usize = 384 << 20;
const MEMORY_BYTES_FOR_ONE: usize = 128 << 20;
/// In full batches of the widest kind. Our clients begin with eight at once.
const COSTLY_BATCHES: usize = 16;
const COSTLY_BATCHES_FOR_ONE: usize = 8;
/// The least that a costly batch counts for is one such part of a full one.
const PARTS_OF_A_BATCH: usize = 32;

pub struct ResourceShares {
    pub memory: FairShare,
    pub(super) pacing: Pacing,
    costly: FairShare,
    pub(super) sightings: SightingsShare,
    pub(super) turns: Turns,
}

impl ResourceShares {
    pub fn new(threads: usize) -> ResourceShares {
        let parts = |batches| batches * PARTS_OF_A_BATCH;
        ResourceShares {
            memory: FairShare::new(MEMORY_BYTES, MEMORY_BYTES_FOR_ONE),
            pacing: Pacing::default(),
            costly: FairShare::new(parts(COSTLY_BATCHES), parts(COSTLY_BATCHES_FOR_ONE)),
            sightings: SightingsShare::new(),
            turns: Turns::new(threads),
        }
    }

    /// Room for a batch that is costly.
    pub fn admit_costly(
        &self,
        researcher: &Arc<str>,
        batch: &Batch,
        taken_back: &CancellationToken,
    ) -> Result<Claim, Problem> {
        let search_cost = search::batch_cost(&batch.params.options, batch.packed.len());
        let cost = match batch.params.work {
            Work::Lookup(_) | Work::Sequences(_) | Work::FilterMarks | Work::Budget => {
                search::LOOKUP_COST
            }
            Work::Sightings(_) => search_cost.max(search::LOOKUP_COST),
            Work::Search | Work::LeaseRefresh => search_cost,
        };
        let parts = cost * PARTS_OF_A_BATCH as f64;
        let mut claim = self.costly.claim(researcher, taken_back);
        match claim.resize((parts.ceil() as usize).max(1)) {
            Ok(()) => Ok(claim),
            Err(Shortage::Own) if batch.params.work.is_lookup() => Err(Problem::too_many_requests(
                "you have as many look-ups and costly searches under way as one researcher may; \
                 send fewer at once",
            )),
            Err(Shortage::Shared) if batch.params.work.is_lookup() => {
                Err(Problem::unavailable("this gateway has no room for another look-up; try again")
                    .because(Refusal::GatewayFull))
            }
            Err(Shortage::Own) => Err(Problem::too_many_requests(
                "you have as many costly searches under way as one researcher may; send fewer at \
                 once (--parallel), or use a narrower precursor tolerance and a k of at most 20",
            )),
            Err(Shortage::Shared) => Err(Problem::unavailable(
                "this gateway has no room for another costly search; try again, or use a narrower \
                 precursor tolerance and a k of at most 20",
            )
            .because(Refusal::GatewayFull)),
        }
    }

    pub fn costly_batches_in_flight(&self) -> f64 {
        self.costly.held() as f64 / PARTS_OF_A_BATCH as f64
    }
}

pub fn out_of_memory(shortage: Shortage) -> Problem {
    match shortage {
        Shortage::Own => Problem::too_many_requests(
            "your unfinished requests and unread answers take as much memory as one researcher may; \
             send fewer batches at once (--parallel)",
        ),
        Shortage::Shared => Problem::unavailable("too many requests are under way; try again")
            .because(Refusal::GatewayFull),
    }
}

pub fn no_room_for_sightings(shortage: Shortage) -> Problem {
    match shortage {
        Shortage::Own => Problem::too_many_requests(
            "you have as many sightings under way as the labs can finish in time; send fewer \
             batches at once (--parallel)",
        ),
        Shortage::Shared => {
            Problem::unavailable("this gateway has no room for more sightings; try again")
                .because(Refusal::GatewayFull)
        }
    }
}

pub fn taken_back() -> Problem {
    Problem::too_many_requests(
        "the gateway is full, and gave this request's place to a researcher who had less under way; \
         send fewer batches at once (--parallel)",
    )
}

#[cfg(test)]
mod tests {
    use search::{BatchParams, PackedBatch, Selection, View};

    use super::*;

    #[test]
    fn one_researchers_lookups_are_limited_and_leave_room_for_anothers() {
        let params =
            BatchParams { work: Work::Lookup("PEPTIDEK".into()), ..BatchParams::default() };
        let batch = View::default().route(params, PackedBatch::for_lookup(), &Selection::default());
        assert!(batch.params.is_costly());
        let (shares, taken_back) = (ResourceShares::new(1), CancellationToken::new());
        let admit = |researcher: &str| shares.admit_costly(&researcher.into(), &batch, &taken_back);
        let under_way = Vec::from_iter((0..100).map_while(|_| admit("greedy").ok()));
        assert_eq!(under_way.len(), 16);
        assert!(admit("other").is_ok());
    }
}
