//! Waiting until what the ledger has now is in this node's ledger file and, in a lab of several
//! nodes, in a second node's. From then on the lab can give it back to a restored directory.

use std::time::{Duration, Instant};

use super::ledger::Ledger;
use super::peers::Peers;
use super::refusal::Refusal;
use super::rounds::Ticket;
use super::saver::LedgerSaver;
use super::turn::Turn;

/// A silent peer fails sooner. This is for one that answers, and cannot take what it is told.
const PEER_TIMEOUT: Duration = Duration::from_secs(15);

/// What the second node must have.
#[derive(Clone, Copy)]
pub enum Needed {
    /// Two nodes may differ in their retirements until the lab is confirmed.
    Records,
    /// Records and removals.
    Everything,
    Contexts,
}

#[derive(Clone, Copy)]
pub struct LedgerCopies {
    /// The ledger's count when the wait began.
    pub count: u32,
    needed: Needed,
    saved: Ticket,
    told: Ticket,
    deadline: Instant,
    truncations: u64,
}

impl LedgerCopies {
    pub fn begin(
        needed: Needed,
        ledger: &Ledger,
        saver: &mut LedgerSaver,
        peers: &mut Peers,
        turn: &Turn,
    ) -> Self {
        LedgerCopies {
            count: ledger.count(),
            needed,
            saved: saver.ticket(ledger),
            told: peers.ask_all(),
            deadline: turn.after(PEER_TIMEOUT),
            truncations: ledger.truncations(),
        }
    }

    /// Nothing, until the copies are there or cannot be had.
    pub fn outcome(
        &self,
        ledger: &Ledger,
        saver: &LedgerSaver,
        peers: &Peers,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        if ledger.truncations() != self.truncations {
            return Some(Err(Refusal::NotReconciled));
        }
        if !saver.outcome(self.saved)? {
            return Some(Err(Refusal::Unsaved));
        }
        let is_copied = match self.needed {
            Needed::Records => peers.has_any_copied(self.told),
            Needed::Contexts => peers.has_any_copied_contexts(self.told),
            Needed::Everything => peers.is_any_told(self.told),
        };
        if peers.count() == 0 || is_copied {
            return Some(Ok(()));
        }
        let has_failed = peers.have_all_failed(self.told) || turn.has_reached(self.deadline);
        has_failed.then_some(Err(Refusal::NoPeer))
    }
}
