//! When a node may speak for its lab's deposit count with no directory to ask.
//!
//! The claim, for `n`: deposits 1 to `n` are recorded, and none beyond `n` was acknowledged more
//! than a [`LEASE`] ago. The first half holds because a ledger has only the directory's records.
//! For the second, take a lab of R nodes and a deposit `d` acknowledged before the lease began.
//!
//! 1. Before `d` was acknowledged, its record was in the ledgers of min(R, 2) nodes.
//! 2. Each of those has it still, or has restarted since. One that restarted counts only after a
//!    linearizable read of the directory, begun after `d` was recorded, so it has `d` again. What
//!    became of its disk does not matter.
//! 3. The vouching node has taken in the highest record of R - 2 reconciled peers, and asked each
//!    within the lease, so after `d` was acknowledged. With itself that makes R - 1 nodes, or one
//!    for R = 1, and any R - 1 nodes include one of any two. So it knows of `d` or a later deposit.
//! 4. It vouches only for the highest deposit that it knows of. So `n >= d`.
//!
//! Hence a lone node, and either node of two, needs nobody; of three, a node needs one peer.

use std::collections::HashMap;
use std::time::Duration;

use net::DualClockInstant;

const LEASE: Duration = Duration::from_secs(4);

/// The peers whose ledgers this node has taken in.
pub struct PeerLeases {
    needed: usize,
    /// By the name on the certificate, so that two addresses of one node count once.
    asked_at: HashMap<String, DualClockInstant>,
}

impl PeerLeases {
    pub fn among(peers: usize) -> PeerLeases {
        PeerLeases { needed: peers.saturating_sub(1), asked_at: HashMap::new() }
    }

    /// `asked_at` is from before the question was sent: a pause can only make an answer look older.
    pub fn note(&mut self, peer: String, asked_at: DualClockInstant) {
        self.asked_at.retain(|_, earlier| asked_at.since(*earlier) < LEASE);
        self.asked_at.insert(peer, asked_at);
    }

    pub fn suffice(&self, now: DualClockInstant) -> bool {
        self.asked_at.values().filter(|&&asked| now.since(asked) < LEASE).count() >= self.needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_or_two_nodes_need_no_peer_lease() {
        assert!(PeerLeases::among(0).suffice(DualClockInstant::now()));
        assert!(PeerLeases::among(1).suffice(DualClockInstant::now()));
    }

    #[test]
    fn one_of_three_needs_a_peer_heard_lately_by_both_clocks() {
        let (mut peer_leases, asked) = (PeerLeases::among(2), DualClockInstant::now());
        assert!(!peer_leases.suffice(asked));
        peer_leases.note("b".into(), asked);
        assert!(peer_leases.suffice(DualClockInstant {
            monotonic: asked.monotonic + LEASE / 2,
            wall: asked.wall + LEASE / 2
        }));
        let suspended = DualClockInstant { monotonic: asked.monotonic, wall: asked.wall + LEASE };
        let set_back =
            DualClockInstant { monotonic: asked.monotonic + LEASE, wall: asked.wall - LEASE };
        assert!(!peer_leases.suffice(suspended) && !peer_leases.suffice(set_back));
    }

    #[test]
    fn a_peer_counts_once() {
        let (mut peer_leases, asked) = (PeerLeases::among(3), DualClockInstant::now());
        peer_leases.note("b".into(), asked);
        peer_leases.note("b".into(), asked);
        assert!(!peer_leases.suffice(asked));
        peer_leases.note("c".into(), asked);
        assert!(peer_leases.suffice(asked));
    }
}
