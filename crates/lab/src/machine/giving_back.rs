//! When a node may believe the directory's marks and contexts.
//!
//! A node on an old disk learns from them what it lacks, and a restore may have taken some away. So:
//!
//! - A node confirms its lab only after it has given back all that its [quorum](super::quorum) has.
//! - Any other node that starts relies only on reads that began after it had seen the lab confirmed.

use super::services::Services;
use super::turn::Turn;

/// Lets a pass confirm the lab once the directory has the ledger's marks and contexts, and knows
/// what the node has lost.
pub fn step(services: &mut Services, turn: &mut Turn) {
    let Services { inventory, reconciler, bars, mirror, loss_reporter, .. } = services;
    loss_reporter.step(reconciler, inventory, turn);
    if reconciler.era().is_some() {
        mirror.on_confirmed();
    }
    if let Some([marks, contexts]) = reconciler.awaited(|| [bars.ticket(), mirror.read_again()])
        && (bars.outcome(marks) == Some(true)
            && mirror.has_given_back(contexts)
            && loss_reporter.is_done()
            || inventory.ledger().has_left())
    {
        reconciler.confirm(inventory.ledger(), turn);
    }
}
