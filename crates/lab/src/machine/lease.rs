//! When a node may speak for its lab's deposit count with no directory to ask.
//!
//! The claim, for `n` and a request: deposits 1 to `n` are published, and none beyond `n` was
//! acknowledged before the request came. The first half holds because a node takes that only from
//! the directory, or from a peer that did. For the second, take a lab of R nodes and a deposit `d`
//! that was acknowledged by then.
//!
//! 1. Before `d` was acknowledged, min(R, 2) nodes knew that it was published.
//! 2. Each of those knows it still, or has restarted since. One that restarted counts only after a
//!    linearizable read of a confirmed directory, begun after `d` was published, so it knows again.
//!    What became of its disk does not matter.
//! 3. The vouching node has taken in all the records of R - 2 reconciled peers, and asked each in a
//!    round that began after the request came. With itself that makes R - 1 nodes, or one for
//!    R = 1, and any R - 1 nodes include one of any two. So it knows of `d`.
//! 4. It vouches only for the highest deposit that it knows to be published. So `n >= d`.
//!
//! The same holds of withdrawals. Hence a lone node, and either node of two, needs nobody; of three,
//! a node needs one peer. No step rests on a clock, for that stands still if its machine is frozen.

use std::collections::BTreeMap;

use super::rounds::Ticket;

/// The peers whose ledgers this node has taken in.
pub struct PeerLeases {
    needed: usize,
    /// By the name on the certificate, so that two addresses of one node count once.
    asked_in: BTreeMap<String, Ticket>,
}

impl PeerLeases {
    pub fn among(peers: usize) -> PeerLeases {
        PeerLeases { needed: peers.saturating_sub(1), asked_in: BTreeMap::new() }
    }

    pub fn note(&mut self, peer: String, round: Ticket) {
        let latest = self.asked_in.entry(peer).or_default();
        *latest = round.max(*latest);
    }

    /// The ledger knows of all that was acknowledged before this round began. With None it always
    /// knows, since no peer is needed.
    pub fn complete_as_of(&self) -> Option<Ticket> {
        let last_needed = self.needed.checked_sub(1)?;
        let mut rounds = Vec::from_iter(self.asked_in.values().copied());
        rounds.sort_unstable();
        Some(rounds.into_iter().nth_back(last_needed).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(number: usize) -> Ticket {
        (0..number).fold(Ticket::default(), |ticket, _| ticket.next())
    }

    #[test]
    fn one_or_two_nodes_need_no_peer_and_one_of_three_does() {
        let as_of = [0, 1, 2].map(|peers| PeerLeases::among(peers).complete_as_of());
        assert_eq!(as_of, [None, None, Some(round(0))]);
    }

    #[test]
    fn a_ledger_is_complete_as_of_the_oldest_answer_that_it_needs() {
        let mut peer_leases = PeerLeases::among(3);
        for (number, peer) in (1..).zip(["b", "c", "d"]) {
            peer_leases.note(peer.into(), round(number));
        }
        assert_eq!(peer_leases.complete_as_of(), Some(round(2)));
    }

    #[test]
    fn a_peer_counts_once() {
        let mut peer_leases = PeerLeases::among(3);
        peer_leases.note("b".into(), round(1));
        peer_leases.note("b".into(), round(1));
        assert_eq!(peer_leases.complete_as_of(), Some(round(0)));
        peer_leases.note("c".into(), round(1));
        assert_eq!(peer_leases.complete_as_of(), Some(round(1)));
    }
}
