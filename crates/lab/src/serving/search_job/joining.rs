//! Jobs that wait for a thread become one, since twice as many sorted queries each take about a
//! twentieth less time. So a lab that falls behind gets quicker.

use std::sync::Arc;
use std::time::Instant;

use search::Request;

use super::SearchJob;

/// The first job's replies wait for all of them.
const MOST_PARTS: usize = 25;
/// Each part is charged to every request's researcher.
const MOST_REQUESTS: usize = 256;
/// A job waits for later ones only if they came within one part in so many of its budget. A lab
/// that keeps up at all searches them in less time than they took to come.
const BUDGET_PER_GAP: u32 = 4;

impl SearchJob {
    /// Whether this job, which nobody has begun, may take over the requests of a `later` one.
    pub fn may_join(&self, later: &SearchJob) -> bool {
        let (own, other) = (&self.context, &later.context);
        let gap = later.arrival.saturating_duration_since(self.arrival);
        let can_wait = |(request, expiry): (&Request, &Instant)| {
            !request.is_first_wave && later.arrival + gap * BUDGET_PER_GAP < *expiry
        };
        [self, later].iter().all(|job| !job.is_costly() && !job.gives_way())
            && own.snapshot.has_sheets()
            && Arc::ptr_eq(&own.replies, &other.replies)
            && Arc::ptr_eq(&own.snapshot, &other.snapshot)
            && Arc::ptr_eq(&own.contexts, &other.contexts)
            && own.retired.in_order() == other.retired.in_order()
            && self.requests[0].is_searched_like(&later.requests[0])
            && self.entry_count + later.entry_count <= MOST_PARTS * self.part_entries()
            && self.requests.len() + later.requests.len() <= MOST_REQUESTS
            && self.requests.iter().zip(&self.expiries).all(can_wait)
    }

    pub fn join(&mut self, later: SearchJob) {
        // Budgets count from the job's arrival.
        let gap = later.arrival.saturating_duration_since(self.arrival);
        let mut requests = Arc::unwrap_or_clone(std::mem::take(&mut self.requests));
        for mut request in Arc::unwrap_or_clone(later.requests) {
            request.budget_ms += gap.as_millis() as u32;
            requests.push(request);
        }
        *self = SearchJob::arrived_at(self.arrival, requests, self.context.clone(), None);
    }
}
