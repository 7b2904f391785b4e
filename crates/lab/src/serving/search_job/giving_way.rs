//! A job's part in the [`Turns`] of the ordinary threads.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use search::{Turns, Up};

use super::SearchJob;

impl SearchJob {
    /// Makes a job of each request that must give way, so that it holds up no other, and so that the
    /// first requests of too large a burst are still finished. The rest stay together.
    pub fn split(self, turns: &Turns) -> Vec<SearchJob> {
        let now = Instant::now();
        if !self.requests.iter().any(|request| turns.must_give_way(request, now)) {
            return vec![self];
        }
        let (apart, rest): (Vec<_>, Vec<_>) = Arc::unwrap_or_clone(self.requests)
            .into_iter()
            .partition(|request| turns.must_give_way(request, now));
        let jobs = rest.chunks(usize::MAX).chain(apart.chunks(1));
        jobs.map(|it| SearchJob::arrived_at(self.arrival, it.to_vec(), self.context.clone(), None))
            .collect()
    }

    pub fn gives_way(&self) -> bool {
        self.gives_way.load(Relaxed)
    }

    /// Gives way from now on if all its researchers must, and tells the leaf how long its `queue` is.
    pub fn give_way_if_due(&self, turns: &Turns, queue: Duration) {
        let now = Instant::now();
        if self.gives_way() || !self.requests.iter().all(|it| turns.must_give_way(it, now)) {
            return;
        }
        self.gives_way.store(true, Relaxed);
        let queue_ms = queue.as_millis().try_into().unwrap_or(u16::MAX);
        let notices = self.requests.iter().map(|request| Up::GaveWay { id: request.id, queue_ms });
        (self.context.notices)(&Vec::from_iter(notices));
    }

    pub fn charge(&self, turns: &mut Turns, used: Duration) {
        turns.charge(&self.requests, self.gives_way(), used, Instant::now());
    }
}
