//! A context moves along a [line](super::lines) with its version.
//!
//! Versions count along the line, and a replacement takes the highest **unchanged**. So it does not
//! matter who copies it, or when, or how often: a stale copy never wins. It is a standing rule.
//!
//! A correction is not confirmed if its last read of the directory shows a replacement. Any other was
//! on two nodes before the replacement had its record. The publisher compares with one of those two,
//! and publishes only when the directory has what the replacement has inherited.

use directory::RecordedDeposit;
use library::Digest;
use spectra::shorten;

use super::contexts::VersionedContext;
use super::contexts::versions::uncopied;
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::line_marks::LineMark;
use super::lines::{is_live, successor};
use super::rounds::Ticket;
use super::services::Services;

/// Comes before the replaced deposits are withdrawn, which erases their contexts.
pub fn step(Services { inventory, peers, .. }: &mut Services) {
    let has_heard = peers.have_given_contexts(Ticket::FIRST) == Some(true);
    for number in inventory.unfinished_replacements().clone() {
        let (ledger, lines) = (inventory.ledger(), inventory.lines());
        let new = ledger.record(number).expect("the index is of this ledger");
        let old = lines.predecessor(new).filter(|old| lines.is_reading_of(new, old));
        let Some(old) = old.map(|it| it.digest) else { continue };
        let is_old_kept = lines.taken_over_by(new).is_none();
        let (new, replaces) = (new.digest, shorten(&old));
        // 0.3.0 counted the versions of each deposit apart, so a context that it gave must stay.
        let counts_along = ledger.has_mark(LineMark::Inherits(new, replaces))
            || ledger.contexts().known(&new).is_none() && has_heard;
        if !counts_along || ledger.is_withdrawn(&new) || ledger.has_mark(LineMark::Closed(replaces))
        {
            continue;
        }
        // Two readings of one run are corrected apart, once both are searched.
        let is_published =
            number <= ledger.published() || ledger.has_mark(LineMark::Published(new, replaces));
        if is_published && is_old_kept {
            continue;
        }
        let sources = if is_published { vec![old] } else { sources_for(new, old, inventory) };
        let own = line_from(new, inventory);
        // A withdrawal by 0.3.0 leaves no mark, and its context is erased only some seconds later.
        let sources =
            sources.into_iter().filter(|it| !own.contains(it) && !ledger.is_withdrawn(it));
        if let Some(source) = ledger.contexts().highest(sources) {
            inherit(new, old, source, inventory.ledger_mut());
        }
    }
}

/// Gives `new`, which replaces `old`, the context of `source`. One that is lost is inherited as lost.
pub fn inherit(new: Digest, old: Digest, source: Digest, ledger: &mut Ledger) {
    ledger.mark(LineMark::Inherits(new, shorten(&old)));
    if let Some(held) = ledger.contexts().get(&source).cloned() {
        ledger.take_context(&VersionedContext { digest: new, ..held });
    }
    let lacking = ledger.contexts().lacking().get(&source).copied();
    if let Some(version) = lacking.filter(|_| ledger.number_of(&new).is_some()) {
        ledger.contexts_mut().expect(new, version);
    }
}

/// Those from which `new` may take a context. A rival that is numbered after it and was never
/// published has no receipt, and may be refused. The numbers show that even to a node which has yet
/// to get the marks.
pub fn sources_for(new: Digest, old: Digest, inventory: &Inventory) -> Vec<Digest> {
    let (ledger, mut line) = (inventory.ledger(), line_from(old, inventory));
    let last = ledger.number_of(&new).unwrap_or(u32::MAX).max(ledger.published());
    let was_published = |it: &RecordedDeposit| {
        let replaces = it.reading.provenance.replaces;
        replaces.is_some_and(|name| ledger.has_mark(LineMark::Published(it.digest, name)))
    };
    let is_slower = |it: &RecordedDeposit| it.number > last && !was_published(it);
    let record = |digest: &Digest| ledger.record(ledger.number_of(digest)?);
    line.retain(|it| *it == old || !record(it).is_some_and(is_slower));
    line
}

/// The deposit and all that have replaced it.
pub fn line_from(old: Digest, inventory: &Inventory) -> Vec<Digest> {
    let (lines, mut line, mut done) = (inventory.lines(), vec![old], 0);
    while let Some(&next) = line.get(done) {
        let heirs = lines.replacements(next).filter(|it| lines.taken_over_by(it).is_some());
        line.extend(heirs.map(|it| it.digest).filter(|it| *it != old));
        done += 1;
    }
    line
}

/// The uploads that have been given a context to replace this deposit, and have no number yet.
pub fn waiting_heirs(old: Digest, ledger: &Ledger) -> impl Iterator<Item = Digest> {
    let is_heir = move |new: &Digest| {
        *new == successor(&old) || ledger.has_mark(LineMark::Inherits(*new, shorten(&old)))
    };
    ledger.contexts().unnumbered().iter().copied().filter(is_heir)
}

/// The live deposit that has taken over from this one, published or not.
pub fn recorded_heir(old: Digest, inventory: &Inventory) -> Option<&RecordedDeposit> {
    let lines = inventory.lines();
    lines
        .replacements(old)
        .find(|it| is_live(it, inventory.ledger()) && lines.taken_over_by(it).is_some())
}

/// Has the directory given the contexts of the unpublished replacements, and says whether it has them.
pub fn record_inherited(Services { inventory, mirror, reconciler, .. }: &mut Services) -> bool {
    let (ledger, mut has_all) = (inventory.ledger(), true);
    let all = ledger.records_after(ledger.published()).filter(|it| is_live(it, ledger));
    for new in all.filter(|it| it.reading.provenance.replaces.is_some()) {
        let contexts = ledger.contexts();
        let lacking = contexts.lacking().get(&new.digest).copied().map(uncopied);
        let latest = lacking.max(contexts.get(&new.digest).map(|it| it.version));
        let is_at_rest = mirror.written_in(&new.digest) == reconciler.era();
        let is_behind = latest > new.name.context_version();
        if is_at_rest && is_behind {
            mirror.write(new.digest);
        }
        has_all &= is_at_rest && !is_behind;
    }
    has_all
}
