//! A job's queries in the order of their search.
//!
//! They are parsed together, from one end of the frame to the other. A search empties the caches,
//! so each would cost several trips to memory if it were parsed when its turn comes.

use std::sync::Arc;

use search::{QueryEntry, Request};

/// A frame is too short to have more entries than so many bits can count.
const PLACE_BITS: u32 = 28;

#[derive(Clone, Copy)]
pub(super) struct JobQuery<'a> {
    /// The place of its request in the job.
    pub owner: u32,
    pub entry: QueryEntry<'a>,
}

type Parsed<'a> = Vec<JobQuery<'a>>;

self_cell::self_cell!(
    pub(super) struct JobQueries {
        owner: Arc<Vec<Request>>,
        #[covariant]
        dependent: Parsed,
    }
);

impl JobQueries {
    /// For sheets they go `by_precursor`, so that neighbours read the same memory. A scan gains
    /// nothing by that, and reads a frame more quickly from end to end.
    pub fn of(requests: Arc<Vec<Request>>, by_precursor: bool) -> JobQueries {
        JobQueries::new(requests, |requests| {
            let mut all = Vec::with_capacity(entry_count(requests));
            for (request, owner) in requests.iter().zip(0..) {
                all.extend(request.entries.pack().iter().map(|entry| JobQuery { owner, entry }));
            }
            if by_precursor { sorted(&all) } else { all }
        })
    }

    pub fn all(&self) -> &[JobQuery<'_>] {
        self.borrow_dependent()
    }
}

pub(super) fn entry_count(requests: &[Request]) -> usize {
    requests.iter().map(|request| request.entries.len()).sum()
}

/// It sorts numbers, and moves each query once.
fn sorted<'a>(all: &[JobQuery<'a>]) -> Vec<JobQuery<'a>> {
    assert!(all.len() <= 1 << PLACE_BITS);
    let order_of = |(it, place): (&JobQuery<'_>, u64)| {
        let (charge, key) = (it.entry.query.charge().min(15), it.entry.query.key());
        (u64::from(charge) << u32::BITS | u64::from(key)) << PLACE_BITS | place
    };
    let mut order = Vec::from_iter(all.iter().zip(0..).map(order_of));
    order.sort_unstable();
    order.iter().map(|it| all[(it % (1 << PLACE_BITS)) as usize]).collect()
}
