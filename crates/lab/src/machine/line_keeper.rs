//! The two rules of a [line](super::lines). They are standing rules and not steps of a request, so
//! they hold whoever finishes a replacement, and whenever.
//!
//! 1. **A line has one live deposit.** A node that holds a published, live replacement withdraws the
//!    deposits that it replaces. Before it is published, that would leave a gap.
//! 2. **A deposit that was withdrawn, retired or replaced takes no more replacements.** One that is
//!    not published by then never is. If it has a number it is withdrawn, and otherwise its file is
//!    discarded. One that 0.3.0 may have accepted and recorded is spared, since it may be a revival.
//!
//! A withdrawal is confirmed only when two nodes have its mark, and a number is published only after
//! two nodes have compared their ledgers. Of three nodes, one is in both pairs. If it had the mark
//! first, the publisher learns of that in time. If it had the record first, the withdrawal's last
//! read of the directory shows that record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::RecordedDeposit;
use library::Digest;
use spectra::{ShortDigest, shorten};

use super::directory_reconciler::DirectoryReconciler;
use super::inheritance;
use super::inventory::Inventory;
use super::ledger::absent_from;
use super::line_marks::{LineMark, Topic};
use super::lines::{is_live, next_revival, successor};
use super::peers::Peers;
use super::services::Services;
use super::turn::Turn;

/// Most contexts have their file by then, and are never looked at.
const SWEEP_CONTEXTS_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct LineKeeper {
    sweep_at: Option<Instant>,
    /// The retirements that have been looked at.
    retired: Arc<[u32]>,
}

impl LineKeeper {
    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) {
        let Services { inventory, reconciler, .. } = services;
        // Before its first read, a node does not know which of its records are published.
        if !reconciler.has_read() || inventory.ledger().has_left() {
            return;
        }
        self.close_retired(inventory);
        inheritance::step(services);
        let Services { inventory, reconciler, peers, .. } = services;
        let mut has_withdrawn = false;
        for number in std::mem::take(inventory.unfinished_replacements()) {
            let (doomed, is_finished) = judge(number, reconciler, peers, inventory);
            doomed.into_iter().for_each(|digest| has_withdrawn |= inventory.withdraw(digest));
            inventory.unfinished_replacements().extend((!is_finished).then_some(number));
        }
        if has_withdrawn || holds_up_publishing(inventory, peers) {
            reconciler.request();
        }
        if awaits_read(inventory, reconciler) {
            reconciler.ticket();
        }
        self.sweep_contexts(inventory, turn);
    }

    /// The administrator leaves no mark, so each node does when it hears of a retirement.
    fn close_retired(&mut self, inventory: &mut Inventory) {
        let (ledger, lines) = (inventory.ledger(), inventory.lines());
        let known = std::mem::replace(&mut self.retired, ledger.retired().clone());
        if Arc::ptr_eq(&known, &self.retired) {
            return;
        }
        let new = absent_from(&known, &self.retired).into_iter().filter_map(|it| ledger.record(it));
        let line = new.filter(|it| !ledger.is_withdrawn(&it.digest)).flat_map(|own| {
            lines.earlier(own).into_iter().filter(|it| !is_live(it, ledger)).chain([own])
        });
        for name in Vec::from_iter(line.map(|it| shorten(&it.digest))) {
            inventory.ledger_mut().mark(LineMark::Closed(name));
        }
    }

    /// A replacement's context is saved before its file, which may never come.
    fn sweep_contexts(&mut self, inventory: &mut Inventory, turn: &mut Turn) {
        let ledger = inventory.ledger();
        if self.sweep_at.take_if(|time| turn.has_reached(*time)).is_some() && inventory.uploads == 0
        {
            let strays = ledger.contexts().unnumbered().iter().filter(|it| !inventory.holds(it));
            for digest in of_closed_lines(strays.copied().collect(), inventory) {
                inventory.ledger_mut().discard_context(&digest);
            }
        }
        if !inventory.ledger().contexts().unnumbered().is_empty() {
            let due = *self.sweep_at.get_or_insert(turn.after(SWEEP_CONTEXTS_EVERY));
            turn.has_reached(due);
        }
    }
}

/// Gives what must be withdrawn on account of this replacement, and whether that is all for good.
fn judge(
    number: u32,
    reconciler: &DirectoryReconciler,
    peers: &Peers,
    inventory: &mut Inventory,
) -> (Vec<Digest>, bool) {
    let (ledger, lines) = (inventory.ledger(), inventory.lines());
    let own = ledger.record(number).expect("the index is of this ledger");
    let (digest, Some(replaces)) = (own.digest, own.reading.provenance.replaces) else {
        return (Vec::new(), true);
    };
    if number > ledger.published() {
        // In the history that was lost, it may have been replaced in its turn.
        let has_ended = ledger.has_mark(LineMark::Ended(replaces));
        if (has_ended || !ledger.is_withdrawn(&digest))
            && must_stop(own, inventory, peers)
            && !reconciler.has_yet_to_read(number)
        {
            close(digest, inventory);
            if has_ended {
                inventory.ledger_mut().mark(LineMark::Ended(shorten(&digest)));
            }
        }
        return (Vec::new(), false);
    }
    if ledger.is_withdrawn(&digest) {
        return (Vec::new(), true);
    }
    let mut verdict = (Vec::new(), !is_live(own, ledger));
    if reconciler.is_reconciled() && is_live(own, ledger) && inventory.holds(&digest) {
        let earlier = lines.earlier(own);
        // The record of a predecessor may still come, and so may a mark.
        let is_whole = earlier.iter().chain([&own]).all(|it| {
            it.reading.provenance.replaces.is_none()
                || lines.taken_over_by(it).is_some()
                || lines.predecessor(it).is_some_and(|old| ledger.is_withdrawn(&old.digest))
        });
        // A deposit that a curator has revived is erased like any that is replaced. So are those
        // before it, which are still live if it was removed before it took over.
        let revived = lines.predecessor(own).filter(|old| {
            !is_live(old, ledger) && ledger.has_mark(LineMark::Meant(digest, replaces))
        });
        let revived =
            revived.into_iter().flat_map(|old| lines.earlier(old).into_iter().chain([old]));
        verdict = (earlier.into_iter().chain(revived).map(|it| it.digest).collect(), is_whole);
    }
    inventory.ledger_mut().mark(LineMark::Published(digest, replaces));
    verdict
}

/// The mark comes first, since a power cut may keep only the start of what is written.
pub fn close(digest: Digest, inventory: &mut Inventory) {
    inventory.ledger_mut().mark(LineMark::Closed(shorten(&digest)));
    inventory.withdraw(digest);
}

/// A revival is also marked under the plain name of its predecessor.
pub fn mean_to_replace(digest: Digest, replaces: ShortDigest, inventory: &mut Inventory) {
    if let Some(old) = inventory.lines().named_by(digest, replaces).map(|it| it.digest) {
        for time in Vec::from_iter(inventory.ledger().notes_on(Topic::Kept(old))) {
            inventory.ledger_mut().note(Topic::Overrules(digest), time);
        }
        inventory.ledger_mut().mark(LineMark::Meant(digest, shorten(&old)));
    }
    inventory.ledger_mut().mark(LineMark::Meant(digest, replaces));
}

/// While a peer runs 0.3.0, any such record may be that of a revival which is about to get its receipt.
fn must_stop(record: &RecordedDeposit, inventory: &Inventory, peers: &Peers) -> bool {
    let (lines, replaces) = (inventory.lines(), record.reading.provenance.replaces);
    !peers.has_one_of_030() && lines.is_stopped(record)
        || replaces.is_some_and(|it| lines.is_outrun(record.digest, it))
}

/// Whether a replacement has got its number since the latest read, which may so have missed that its
/// run is retired.
pub fn awaits_read(inventory: &Inventory, reconciler: &DirectoryReconciler) -> bool {
    let mut unpublished = inventory.ledger().records_after(inventory.ledger().published());
    unpublished
        .any(|it| it.reading.provenance.replaces.is_some() && reconciler.has_yet_to_read(it.number))
}

/// Whether the directory has yet to hear that a file is retired, or that an unpublished replacement
/// is withdrawn or will be.
pub fn holds_up_publishing(inventory: &Inventory, peers: &Peers) -> bool {
    let ledger = inventory.ledger();
    if inventory.lines().to_retire_again().next().is_some() {
        return true;
    }
    ledger.records_after(ledger.published()).any(|it| {
        it.reading.provenance.replaces.is_some()
            && (ledger.is_withdrawn(&it.digest) || must_stop(it, inventory, peers))
            && !ledger.is_retired(it.number)
    })
}

/// Those of the `strays` that were to replace a deposit whose line is closed, and are no revival.
fn of_closed_lines(strays: BTreeSet<Digest>, inventory: &Inventory) -> Vec<Digest> {
    let ledger = inventory.ledger();
    let is_meant = |it: &&Digest| ledger.has_mark_like(LineMark::Meant(**it, Default::default()));
    let (meant, mut found) = (Vec::from_iter(strays.iter().filter(is_meant).copied()), Vec::new());
    for old in ledger.withdrawn_files().take_while(|_| !strays.is_empty()) {
        let is_meant = |new: &Digest, replaces| ledger.has_mark(LineMark::Meant(*new, replaces));
        let heirs = meant.iter().copied().filter(|new| is_meant(new, shorten(old)));
        // The files of a race's loser come back under that digest, to replace the winner.
        let next = Some(successor(old)).filter(|next| {
            let replaces = |it: &RecordedDeposit| is_meant(next, shorten(&it.digest));
            strays.contains(next) && !inventory.lines().searched_later(*old).any(replaces)
        });
        found.extend(heirs.chain(next).filter(|new| {
            inventory.lines().is_barred(*new, shorten(old))
                && !next_revival(old, ledger).is_some_and(|revival| is_meant(new, revival))
        }));
    }
    found
}
