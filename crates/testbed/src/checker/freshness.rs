//! The deposit counts that answers gave, held against the times of the deposits.
//!
//! For one lab and count, only two answers matter: the one asked last, which may be stale, and the
//! one received first, which may claim a deposit that nobody had sent. So a run of any length
//! leaves a small record, and the records of several machines can be joined.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Listing, Members, Promise, Violation};

/// A query that starts this long after a deposit's acknowledgement must include it.
pub const FRESHNESS: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Freshness {
    labs: Vec<LabHistory>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct LabHistory {
    /// `(count, first received, last asked)`
    sightings: Vec<(u32, Millis, Millis)>,
    /// `(number, first sent, acknowledged)`
    deposits: Vec<(u32, Millis, Option<Millis>)>,
}

type Millis = u32;

fn millis(time: Duration) -> Millis {
    time.as_millis() as Millis
}

impl LabHistory {
    fn sight(&mut self, count: u32, received: Millis, asked: Millis) {
        match self.sightings.iter_mut().rev().find(|sighting| sighting.0 == count) {
            Some(known) => *known = (count, known.1.min(received), known.2.max(asked)),
            None => self.sightings.push((count, received, asked)),
        }
    }
}

impl Freshness {
    pub fn new(labs: usize) -> Freshness {
        Freshness { labs: vec![LabHistory::default(); labs] }
    }

    /// Notes an answer to a search that was under way `during` that time.
    pub fn answered(&mut self, listing: &Listing, during: Range<Duration>) {
        let (asked, received) = (millis(during.start), millis(during.end));
        for (lab, count) in self.labs.iter_mut().zip(&listing.counts) {
            if let Some(count) = *count {
                lab.sight(count, received, asked);
            }
        }
    }

    pub fn deposited(
        &mut self,
        lab: usize,
        number: u32,
        first_sent: Duration,
        acknowledged: Option<Duration>,
    ) {
        self.labs[lab].deposits.push((number, millis(first_sent), acknowledged.map(millis)));
    }

    pub fn absorb(&mut self, other: Freshness) {
        for (lab, theirs) in self.labs.iter_mut().zip(other.labs) {
            lab.deposits.extend(theirs.deposits);
            for (count, received, asked) in theirs.sightings {
                lab.sight(count, received, asked);
            }
        }
    }

    /// Takes over the deposits of a record that ended before this one began.
    pub fn inherit(&mut self, earlier: &Freshness) {
        for (lab, earlier) in self.labs.iter_mut().zip(&earlier.labs) {
            for &(number, _, acknowledged) in &earlier.deposits {
                let deposit = (number, 0, acknowledged.map(|_| 0));
                if !lab.deposits.contains(&deposit) {
                    lab.deposits.push(deposit);
                }
            }
        }
    }

    /// For a lab whose curator's record was lost, so that nothing can be held against answers.
    pub fn forget(&mut self, lab: usize) {
        self.labs[lab].sightings.clear();
    }

    /// `clock_skew` is how far the clocks behind the record may differ: zero on one machine. It
    /// excuses an early sighting, never a stale one.
    pub fn violations(&self, members: &Members, clock_skew: Duration) -> Vec<Violation> {
        let mut violations = Vec::new();
        for (name, lab) in members.names().iter().zip(&self.labs) {
            for &(count, received, asked) in &lab.sightings {
                let overdue = lab.deposits.iter().find_map(|&(number, _, acknowledged)| {
                    let due = number > count && acknowledged? + millis(FRESHNESS) <= asked;
                    due.then_some((number, acknowledged?))
                });
                if let Some((number, acknowledged)) = overdue {
                    violations.push(Promise::Fresh.broken(format!(
                        "a search sent at {asked} ms covers {name} through deposit {count}, though \
                         deposit {number} was acknowledged at {acknowledged} ms"
                    )));
                }
                let was_sent = |&(number, sent, _): &(u32, Millis, _)| {
                    number == count && sent <= received + millis(clock_skew)
                };
                if count > 0 && !lab.deposits.iter().any(was_sent) {
                    violations.push(Promise::Exact.broken(format!(
                        "an answer at {received} ms covers {name} through deposit {count}, which \
                         nobody is known to have sent by then"
                    )));
                }
            }
        }
        violations
    }
}
