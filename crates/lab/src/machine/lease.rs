//! When a node may speak for its lab's deposit count with no directory to ask.
//!
//! The claim, for `n`: deposits 1 to `n` are published, and none beyond `n` was acknowledged more
//! than a [`LEASE`] ago. The first half holds because a node takes that only from the directory, or from a peer that did.
//! For the second, take a lab of R nodes and a deposit `d` acknowledged before the lease began.
//!
//! 1. Before `d` was acknowledged, min(R, 2) nodes knew that it was published.
//! 2. Each of those knows it still, or has restarted since. One that restarted counts only after a
//!    linearizable read of a confirmed directory, begun after `d` was published, so it knows again.
//!    What became of its disk does not matter.
//! 3. The vouching node has taken in all the records of R - 2 reconciled peers, and asked each
//!    within the lease, so after `d` was acknowledged. With itself that makes R - 1 nodes, or one
//!    for R = 1, and any R - 1 nodes include one of any two. So it knows of `d`.
//! 4. It vouches only for the highest deposit that it knows to be published. So `n >= d`.
//!
//! Hence a lone node, and either node of two, needs nobody; of three, a node needs one peer.
//!
//! The same steps show that `n` was the whole count when those peers were asked. The promise allows
//! an answer to lag by ten seconds, so the node goes on vouching for `n` for a while after its next
//! deposit or withdrawal, which gives gateways the time to hear of it.
//!
//! Both rest on the node's clocks, which stand still if its machine is frozen. So neither counts
//! anything from before `steady_since`, the time from which the asking leaf's clock bears them out.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use net::DualClockInstant;
use search::Pin;

const LEASE: Duration = Duration::from_secs(4);
/// As long as a gateway uses a view. The rest of the ten seconds is slack.
const PAST_COUNTS_LAST: Duration = Duration::from_secs(8);

/// The peers whose ledgers this node has taken in.
pub struct PeerLeases {
    needed: usize,
    /// By the name on the certificate, so that two addresses of one node count once.
    asked_at: BTreeMap<String, DualClockInstant>,
}

impl PeerLeases {
    pub fn among(peers: usize) -> PeerLeases {
        PeerLeases { needed: peers.saturating_sub(1), asked_at: BTreeMap::new() }
    }

    /// `asked_at` is from before the question was sent: a pause can only make an answer look older.
    pub fn note(&mut self, peer: String, asked_at: DualClockInstant) {
        self.asked_at.retain(|_, earlier| asked_at.since(*earlier) < LEASE);
        self.asked_at.insert(peer, asked_at);
    }

    pub fn suffice(&self, steady_since: Instant, now: DualClockInstant) -> bool {
        self.complete_as_of(now)
            .is_some_and(|then| then.monotonic >= steady_since && now.since(then) < LEASE)
    }

    /// Whether they would suffice, were they not from before `steady_since`.
    pub fn predate(&self, steady_since: Instant, now: DualClockInstant) -> bool {
        self.complete_as_of(now)
            .is_some_and(|then| then.monotonic < steady_since && now.since(then) < LEASE)
    }

    /// The ledger knows of every deposit and withdrawal that was acknowledged before this time.
    pub fn complete_as_of(&self, now: DualClockInstant) -> Option<DualClockInstant> {
        let Some(last_needed) = self.needed.checked_sub(1) else { return Some(now) };
        let mut times = Vec::from_iter(self.asked_at.values().copied());
        times.sort_by_key(|&asked| now.since(asked));
        times.get(last_needed).copied()
    }
}

/// The lab's counts of the last seconds, each with the latest time at which it was complete.
#[derive(Default)]
pub struct RecentDepositCounts(VecDeque<(Pin, DualClockInstant)>);

impl RecentDepositCounts {
    pub fn note(&mut self, counts: Pin, as_of: DualClockInstant) {
        while self.0.pop_front_if(|(_, then)| as_of.since(*then) >= PAST_COUNTS_LAST).is_some() {}
        self.0.pop_back_if(|(latest, _)| *latest == counts);
        self.0.push_back((counts, as_of));
    }

    /// Whether all that `pin` lacks was acknowledged so lately that an answer may leave it out.
    pub fn excuse(&self, pin: Pin, steady_since: Instant, now: DualClockInstant) -> bool {
        self.0.iter().any(|&(counts, as_of)| {
            counts.deposits <= pin.deposits
                && counts.retired <= pin.retired
                && as_of.monotonic >= steady_since
                && now.since(as_of) < PAST_COUNTS_LAST
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_or_two_nodes_need_no_peer_lease() {
        let now = DualClockInstant::now();
        assert!(PeerLeases::among(0).suffice(now.monotonic, now));
        assert!(PeerLeases::among(1).suffice(now.monotonic, now));
    }

    #[test]
    fn one_of_three_needs_a_peer_heard_lately_by_both_clocks() {
        let (mut peer_leases, asked) = (PeerLeases::among(2), DualClockInstant::now());
        assert!(!peer_leases.suffice(asked.monotonic, asked));
        peer_leases.note("b".into(), asked);
        assert!(peer_leases.suffice(
            asked.monotonic,
            DualClockInstant {
                monotonic: asked.monotonic + LEASE / 2,
                wall: asked.wall + LEASE / 2
            }
        ));
        let suspended = DualClockInstant { monotonic: asked.monotonic, wall: asked.wall + LEASE };
        let set_back =
            DualClockInstant { monotonic: asked.monotonic + LEASE, wall: asked.wall - LEASE };
        assert!(
            !peer_leases.suffice(asked.monotonic, suspended)
                && !peer_leases.suffice(asked.monotonic, set_back)
        );
    }

    fn after(start: DualClockInstant, seconds: u64) -> DualClockInstant {
        let time = Duration::from_secs(seconds);
        DualClockInstant { monotonic: start.monotonic + time, wall: start.wall + time }
    }

    #[test]
    fn a_ledger_is_complete_as_of_the_oldest_answer_that_it_needs() {
        let (mut peer_leases, start) = (PeerLeases::among(3), DualClockInstant::now());
        for (second, peer) in (0..).zip(["b", "c", "d"]) {
            peer_leases.note(peer.into(), after(start, second));
        }
        let as_of = peer_leases.complete_as_of(after(start, 3)).unwrap();
        assert_eq!(as_of.since(start), Duration::from_secs(1));
    }

    #[test]
    fn an_old_pin_is_excused_for_eight_seconds_after_it_was_last_complete() {
        let (mut past, start) = (RecentDepositCounts::default(), DualClockInstant::now());
        let pin = |deposits, retired| Pin { deposits, retired, after: 0 };
        for (second, counts) in [(0, pin(2, 0)), (1, pin(2, 0)), (2, pin(3, 0)), (3, pin(3, 1))] {
            past.note(counts, after(start, second));
        }
        let pins = [pin(1, 0), pin(2, 0), pin(2, 1), pin(3, 0), pin(3, 1)];
        let excused_at =
            |second| pins.map(|pin| past.excuse(pin, start.monotonic, after(start, second)));
        assert_eq!(excused_at(8), [false, true, true, true, true]);
        assert_eq!(excused_at(9), [false, false, false, true, true]);
        assert_eq!(excused_at(10), [false, false, false, false, true]);
    }

    #[test]
    fn nothing_from_before_a_freeze_counts() {
        let (start, pin) = (DualClockInstant::now(), Pin { deposits: 2, retired: 0, after: 0 });
        let (mut peer_leases, mut past) = (PeerLeases::among(2), RecentDepositCounts::default());
        let woken = after(start, 1);
        let mut count_if_from = |then| {
            peer_leases.note("b".into(), then);
            past.note(pin, then);
            [peer_leases.suffice(woken.monotonic, woken), past.excuse(pin, woken.monotonic, woken)]
        };
        assert_eq!(count_if_from(start), [false, false]);
        assert_eq!(count_if_from(woken), [true, true]);
    }

    #[test]
    fn only_a_lease_that_still_runs_holds_up_a_new_link() {
        let (mut peer_leases, start) = (PeerLeases::among(2), DualClockInstant::now());
        let linked = after(start, 1);
        assert!(!PeerLeases::among(1).predate(linked.monotonic, linked));
        assert!(!peer_leases.predate(linked.monotonic, linked));
        peer_leases.note("b".into(), start);
        assert!(peer_leases.predate(linked.monotonic, linked));
        assert!(!peer_leases.predate(linked.monotonic, after(start, 4)));
        peer_leases.note("c".into(), linked);
        assert!(!peer_leases.predate(linked.monotonic, linked));
    }

    #[test]
    fn a_peer_counts_once() {
        let (mut peer_leases, asked) = (PeerLeases::among(3), DualClockInstant::now());
        peer_leases.note("b".into(), asked);
        peer_leases.note("b".into(), asked);
        assert!(!peer_leases.suffice(asked.monotonic, asked));
        peer_leases.note("c".into(), asked);
        assert!(peer_leases.suffice(asked.monotonic, asked));
    }
}
