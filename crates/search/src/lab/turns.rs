//! The order in which a lab's ordinary threads take their jobs.
//!
//! The oldest job goes first. But a researcher who has lately used much of the threads' time *gives
//! way*: such jobs get at most half of the time while any other job waits. The lab tells its leaf of
//! each with [`Up::GaveWay`](crate::Up::GaveWay), so that the leaf does not shed the others for it.

use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::Request;
use crate::tuning::ms;

/// A researcher may use one part in so many of the threads' time,
const FREE_PART: u32 = 4;
/// and save that up for this long.
const SAVED_FOR: Duration = ms(400);
/// Whatever was used is forgotten after this long.
const LONGEST_DEBT: Duration = ms(4000);
/// Less than this is not worth counting, which spares thin labs the work.
const LEAST_COUNTED: Duration = ms(1);
/// Nor is anything while all researchers together owe less than this, since none can owe more.
const LEAST_DEBT: Duration = ms(10);

/// Only processor time counts, so nobody gives way merely because the lab is starved.
pub struct Turns {
    threads: u32,
    /// When each researcher's free part will have paid for what they have used.
    paid_at: FxHashMap<CompactString, Instant>,
    /// The same, if one researcher had sent everything.
    all_paid_at: Option<Instant>,
    pruned: Option<Instant>,
    /// The time that other jobs get before one that gives way has its next turn.
    owed_to_others: Duration,
}

impl Turns {
    pub fn new(threads: usize) -> Turns {
        let (paid_at, all_paid_at, pruned, owed_to_others) = Default::default();
        Turns { threads: threads.max(1) as u32, paid_at, all_paid_at, pruned, owed_to_others }
    }

    /// A request without spectra costs nothing, and never gives way.
    pub fn must_give_way(&self, request: &Request, now: Instant) -> bool {
        let paid_at = self.paid_at.get(&request.params.researcher);
        !request.entries.is_empty() && paid_at.is_some_and(|&at| at > now + SAVED_FOR)
    }

    /// A thread has `used` so much time for a job, which its requests share by their spectra.
    pub fn charge(&mut self, job: &[Request], gives_way: bool, used: Duration, now: Instant) {
        self.owed_to_others = match gives_way {
            true => self.owed_to_others + used,
            false => self.owed_to_others.saturating_sub(used),
        };
        if used < LEAST_COUNTED {
            return;
        }
        let earlier =
            self.all_paid_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now));
        let debt = earlier + used * FREE_PART / self.threads;
        self.all_paid_at = Some(now + debt.min(LONGEST_DEBT));
        if debt < LEAST_DEBT {
            return self.paid_at.clear();
        }
        if self.pruned.is_none_or(|pruned| now > pruned + LONGEST_DEBT) {
            self.paid_at.retain(|_, at| *at > now);
            self.pruned = Some(now);
        }
        let spectra: usize = job.iter().map(|request| request.entries.len()).sum();
        let each = used * FREE_PART / self.threads / spectra.max(1) as u32;
        for request in job {
            let paid_at = self.paid_at.entry(request.params.researcher.clone()).or_insert(now);
            let debt = paid_at.saturating_duration_since(now) + each * request.entries.len() as u32;
            *paid_at = now + debt.min(LONGEST_DEBT);
        }
    }

    /// The place of the next job, given for each one in the queue whether it `gives_way`.
    pub fn next(&mut self, mut gives_way: impl Iterator<Item = bool>) -> usize {
        let first_other = gives_way.position(|it| !it);
        if first_other.is_none() {
            self.owed_to_others = Duration::ZERO;
        }
        first_other.filter(|_| !self.owed_to_others.is_zero()).unwrap_or(0)
    }
}
