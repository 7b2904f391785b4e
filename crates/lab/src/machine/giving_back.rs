//! When a node may believe the directory's marks and contexts.
//!
//! A node on an old disk learns from them what it lacks, and a restore may have taken some away. So:
//!
//! - A node confirms its lab only after it has given back all that its [quorum](super::quorum) has,
//!   and each node has [reported what it has lost](super::loss_reporter).
//! - Any other node that starts relies only on reads that began after it had seen the lab confirmed.

use directory::DirectoryError;

use super::loss_reporter::Progress;
use super::services::Services;
use super::turn::Turn;
use super::{chain_losses, lost_contexts};

/// Lets a pass confirm the lab once the directory has the ledger's marks and contexts, and knows
/// what the nodes have lost.
pub fn step(services: &mut Services, turn: &mut Turn) {
    let has_caught_up = services.has_caught_up();
    let Services { inventory, reconciler, bars, mirror, peers, loss_reporter, .. } = services;
    let Some(era) = reconciler.era_of_mirrors() else { return };
    let progress = Progress {
        era,
        is_confirmed: reconciler.era().is_some(),
        has_found_unconfirmed: reconciler.has_found_unconfirmed(),
        has_read_contexts: mirror.has_read(),
    };
    if let Some(page) = reconciler.page_to_confirm()
        && let Some(lost) = chain_losses::unreported(inventory, &reconciler.losses, page)
        && !loss_reporter.suspect(lost)
    {
        // The directory has more records than the ledger.
        return reconciler.on_mirror_failed(DirectoryError::Outdated, turn);
    }
    loss_reporter.step(progress, inventory, turn);
    if progress.is_confirmed {
        mirror.on_confirmed();
    }
    let are_losses_known =
        loss_reporter.has_reported() && !peers.does_any_suspect_a_loss(has_caught_up);
    if let Some([marks, contexts]) = reconciler.awaited(|| [bars.ticket(), mirror.read_again()])
        && (bars.outcome(marks) == Some(true)
            && mirror.has_given_back(contexts)
            && are_losses_known
            || inventory.ledger().has_left())
    {
        if !mirror.has_found_confirmed() {
            reconciler.vouching.on_unconfirmed(era);
        }
        lost_contexts::recall(inventory.ledger_mut());
        reconciler.confirm(inventory, turn);
    }
}
