//! What a [change of context](super::context_change) must write. The node has just heard the
//! directory and its peers, so it knows every confirmed context.

use context::DepositContext;
use directory::ContextVersion;
use library::Digest;

use super::commit::refuse_removed;
use crate::machine::contexts::VersionedContext;
use crate::machine::inheritance::{line_from, recorded_heir, sources_for, waiting_heirs};
use crate::machine::inventory::Inventory;
use crate::machine::lines::Fate;
use crate::machine::protocol::ContextOf;
use crate::machine::refusal::Refusal;

pub enum Choice {
    /// With the version that it must outrank.
    Write(DepositContext, ContextVersion),
    /// What the deposit has stays, and is confirmed.
    Keep(VersionedContext),
    /// It takes the context of `source`, and replaces `old`.
    Inherit {
        old: Digest,
        source: Digest,
    },
    Nothing,
}

/// A correction must go to the deposit that will be searched. A replacement that a withdrawal has
/// barred must write nothing, since a revival has the same digest.
pub fn refuse_gone(
    subject: &ContextOf,
    digest: Digest,
    inventory: &Inventory,
) -> Result<(), Refusal> {
    if let ContextOf::Replacement { name, .. } = subject
        && inventory.lines().fate(digest, Some(*name)) == Fate::Discarded
    {
        return Err(Refusal::LineClosed);
    }
    match recorded_heir(digest, inventory).filter(|_| matches!(subject, ContextOf::Deposit(..))) {
        Some(new) => Err(Refusal::ContextMoved(new.number, new.digest)),
        None => refuse_removed(&digest, inventory.ledger()),
    }
}

pub fn choose(
    subject: &ContextOf,
    digest: Digest,
    given: &DepositContext,
    inventory: &Inventory,
) -> Result<Choice, Refusal> {
    refuse_gone(subject, digest, inventory)?;
    let (ledger, contexts) = (inventory.ledger(), inventory.ledger().contexts());
    let write = |context| Choice::Write(context, to_outrank(subject, digest, inventory));
    let (old, emptied) = match subject {
        ContextOf::Deposit(_, Some(seen)) if *seen != contexts.listed(&digest).version => {
            return Err(Refusal::ContextChanged(contexts.listed(&digest)));
        }
        ContextOf::Deposit(..) => return Ok(write(given.clone())),
        // A file that is sent again must not undo a correction, not even one that is lost.
        _ if ledger.number_of(&digest).is_some() && contexts.known(&digest).is_some() => {
            return Ok(contexts.latest(&digest).cloned().map_or(Choice::Nothing, Choice::Keep));
        }
        ContextOf::Replacement { old, emptied, .. } if given.is_empty() => (*old, emptied),
        _ => return Ok(write(given.clone())),
    };
    let line = sources_for(digest, old, inventory).into_iter();
    let own = contexts.known(&digest);
    let Some(source) = contexts.highest(line.filter(|it| !ledger.is_withdrawn(it))) else {
        // An earlier upload that failed may have left one. After a withdrawal, only a peer may have it.
        let may_have_one = own.is_some() || ledger.is_withdrawn(&old);
        return Ok(if may_have_one { write(given.clone()) } else { Choice::Nothing });
    };
    let is_outranked = own <= contexts.known(&source);
    match contexts.latest(&source).map(|it| &it.context) {
        Some(whole) if !is_outranked || whole.without(emptied) != *whole => {
            Ok(write(whole.without(emptied)))
        }
        None if !is_outranked || !emptied.is_empty() => Err(Refusal::ContextLost),
        _ => Ok(Choice::Inherit { old, source }),
    }
}

/// The highest version that the deposit has, or that its run could get from another of its files.
pub fn to_outrank(subject: &ContextOf, digest: Digest, inventory: &Inventory) -> ContextVersion {
    let (ledger, contexts) = (inventory.ledger(), inventory.ledger().contexts());
    let others = match subject {
        ContextOf::Upload(_) => Vec::new(),
        ContextOf::Replacement { old, .. } => line_from(*old, inventory),
        ContextOf::Deposit(..) => {
            let own = ledger.number_of(&digest).and_then(|number| ledger.record(number));
            let earlier = own.into_iter().flat_map(|own| inventory.lines().earlier(own));
            let line = earlier.map(|it| it.digest).chain([digest]);
            // A replacement that was retired before it took over may still pass its context on.
            let recorded = line_from(digest, inventory);
            line.flat_map(|old| waiting_heirs(old, ledger)).chain(recorded).collect()
        }
    };
    others.iter().chain([&digest]).filter_map(|it| contexts.known(it)).max().unwrap_or_default()
}
