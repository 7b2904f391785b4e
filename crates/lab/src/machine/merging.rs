//! Taking what a peer says into the ledger.
//!
//! Withdrawals, contexts and a departure are always taken, for they name no number. All else
//! is taken only from a peer with the same history. A peer never makes a node drop anything. A
//! replacement's publication and its predecessor's retirement are taken together, or not at all.

use directory::RecordedDeposit;

use super::bars::marks_first;
use super::chains::link_of;
use super::inventory::Inventory;
use super::ledger::absent_from;
use super::sync_message::SyncMessage;
use super::turn::Turn;

/// How the ledger stands to a peer's, after it has taken in what it could.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LedgerAgreement {
    /// It has all of the peer's records.
    Includes,
    /// The peer has more than its message could bring.
    Lacks,
    /// The two give some number up to this one to different files, or readings of a file.
    Differs(u32),
}

pub struct MergeOutcome {
    pub agreement: LedgerAgreement,
    /// The peer told of a removal, or the two disagree. Either way the directory should be read.
    pub needs_read: bool,
}

pub fn merge(
    inventory: &mut Inventory,
    theirs: &SyncMessage,
    takes_records: bool,
    turn: &mut Turn,
) -> MergeOutcome {
    let has_withdrawals = theirs.withdrawn.is_some()
        || theirs.summary.withdrawn_sum == inventory.ledger().withdrawn_sum();
    let progress = inventory.ledger().contexts().held().progress();
    let has_contexts = progress.includes_with(&theirs.summary.contexts, &theirs.contexts);
    // A deposit would be searched without its context. A revival would inherit that of a deposit whose
    // withdrawal this node has missed.
    let is_early = |it: &RecordedDeposit| {
        it.number > inventory.ledger().count()
            && (!has_contexts || !has_withdrawals && link_of(it).is_some())
    };
    let agreement = match takes_records && !theirs.records.iter().any(is_early) {
        true => merge_records(inventory, theirs, turn),
        false => LedgerAgreement::Lacks,
    };
    let mut needs_read = matches!(agreement, LedgerAgreement::Differs(_));
    let bars = theirs.withdrawn.iter().flat_map(|all| all.iter());
    for bar in marks_first(bars.filter(|it| !inventory.ledger().bars().contains(it))) {
        needs_read |= inventory.take_bar(bar);
    }
    if agreement == LedgerAgreement::Includes {
        for it in &theirs.agreements {
            let through = it.through.min(theirs.summary.count);
            inventory.ledger_mut().note_agreement(it.era, &it.earlier, through);
        }
        let published = theirs.summary.published.min(theirs.summary.count);
        let (own, retired) = (inventory.ledger().retired().clone(), &theirs.summary.retired);
        // Without its withdrawal, a retired number would pass for the administrator's act. Which of
        // two orders is right, only the directory can say.
        if retired.len() > own.len()
            && has_withdrawals
            && !inventory.chains().leaves_a_gap(retired, published)
        {
            inventory.set_retired(retired, turn);
        }
        let whole = inventory.chains().without_doubles(published);
        let ledger = inventory.ledger_mut();
        ledger.note_published(whole);
        ledger.published_at_peer = ledger.published_at_peer.max(published);
        needs_read |= whole < published || !absent_from(&own, retired).is_empty();
    }
    let ledger = inventory.ledger_mut();
    theirs.contexts.contexts.iter().for_each(|context| ledger.take_context(context));
    ledger.contexts_mut().held_mut().note_read(&theirs.summary.contexts, &theirs.contexts);
    needs_read |= theirs.summary.has_left && inventory.leave();
    MergeOutcome { agreement, needs_read }
}

fn merge_records(
    inventory: &mut Inventory,
    theirs: &SyncMessage,
    turn: &mut Turn,
) -> LedgerAgreement {
    let (ledger, (base, base_hash)) = (inventory.ledger(), theirs.base);
    let differs = LedgerAgreement::Differs(ledger.count().min(theirs.summary.count));
    match ledger.running_hash_at(base) {
        None => return LedgerAgreement::Lacks,
        Some(own) if own != base_hash => return differs,
        Some(_) => {}
    }
    // The peer's name for a known record may be older than this node's.
    let fits = |record: &RecordedDeposit| {
        inventory.ledger().has_record(record) || inventory.append(record.clone(), turn)
    };
    if !theirs.records.iter().all(fits) {
        return differs;
    }
    match inventory.ledger().running_hash_at(theirs.summary.count) {
        None => LedgerAgreement::Lacks,
        Some(own) if own != theirs.summary.running_hash => differs,
        Some(_) => LedgerAgreement::Includes,
    }
}
