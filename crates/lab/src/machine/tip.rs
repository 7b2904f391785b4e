//! The *tip*: what the lab is known to have confirmed, in few bytes. A node keeps it beside its key, so
//! it outlasts a `data_dir` that goes back together with the directory. The node then
//! [reports what is lost](super::loss_reporter).
//!
//! A curator is told that something is safe only once the tip has it, unless that cannot be written.
//! The lab then gets a mark with its count. So a number that no tip and no such mark has has no receipt.

use std::collections::BTreeMap;
use std::sync::Arc;

use directory::ContextVersion;
use library::Digest;
use spectra::History;

use super::ledger::Ledger;
use super::marks::Mark;
use super::protocol::{Action, Tip};
use super::rounds::{Rounds, Ticket};
use super::standing_withdrawals::StandingWithdrawals;
use super::turn::Turn;

/// A disk that hangs for good would leave a mark for each deposit.
const MOST_LATE_TIPS: usize = 64;

/// A curator may be told of the deposits up to this one, although no tip has them.
pub fn distrust_tips(through: u32, ledger: &mut Ledger) {
    let is_usual = ledger.marks().unsaved_tips().count() >= MOST_LATE_TIPS;
    if would_tips_have(through, ledger) {
        ledger.mark(Mark::TipUnsaved(if is_usual { u32::MAX } else { through }));
    }
}

/// No curator may be told of anything until this is over, or a restart could forget the mark.
pub fn is_distrust_unsaved(ledger: &Ledger) -> bool {
    ledger.marks().unsaved_tips().any(|it| ledger.is_unsaved(&Mark::TipUnsaved(it).packed()))
}

/// Whether some tip has this number if it has a receipt.
pub fn would_tips_have(number: u32, ledger: &Ledger) -> bool {
    ledger.marks().unsaved_tips().all(|through| through < number)
}

/// Keeps the tip's file up to date.
pub struct TipKeeper {
    written: Option<Tip>,
    corrections: BTreeMap<Digest, ContextVersion>,
    /// The ledger's published deposits, retirements and count of bars at the latest look.
    seen: Option<(History, Arc<[u32]>, usize)>,
    standing: StandingWithdrawals,
    writes: Rounds,
    is_writing: bool,
    has_failed: bool,
}

impl TipKeeper {
    pub fn new(found: Option<Tip>) -> TipKeeper {
        let corrections = found.iter().flat_map(|it| &it.corrections).copied().collect();
        let (seen, standing, writes, is_writing, has_failed) = Default::default();
        TipKeeper { written: found, corrections, seen, standing, writes, is_writing, has_failed }
    }

    pub fn correction_of(&self, digest: Digest) -> Option<(Digest, ContextVersion)> {
        self.corrections.get(&digest).map(|version| (digest, *version))
    }

    pub fn note_correction(&mut self, digest: Digest, version: ContextVersion) {
        self.corrections.insert(digest, version);
        self.seen = None;
    }

    /// For the write after which the tip has all that the ledger has now.
    pub fn ticket(&mut self) -> Ticket {
        self.writes.ask()
    }

    pub fn is_over(&self, ticket: Ticket) -> bool {
        self.writes.outcome(ticket).is_some()
    }

    /// Only for a ledger that agrees with a confirmed directory, and has made good the earlier tip or
    /// reported what it lacks of that.
    pub fn step(&mut self, ledger: &Ledger, turn: &mut Turn) {
        if self.is_writing {
            return;
        }
        let is_awaited = self.writes.is_awaited();
        let published = ledger.history_at(ledger.published()).expect("it is within the ledger");
        let is_seen = self.seen.as_ref().is_some_and(|(history, retired, withdrawn)| {
            (*history, *withdrawn) == (published, ledger.bar_count())
                && Arc::ptr_eq(retired, ledger.retired())
        });
        if is_seen && !is_awaited {
            return;
        }
        self.seen = Some((published, ledger.retired().clone(), ledger.bar_count()));
        let is_withdrawn = |&it: &u32| it <= published.deposits && ledger.is_withdrawn_number(it);
        let withdrawn = Vec::from_iter(ledger.retired().iter().copied().filter(is_withdrawn));
        let tip = Tip {
            published,
            withdrawn,
            standing: self.standing.of(ledger).to_vec(),
            corrections: self.corrections.iter().map(|(digest, it)| (*digest, *it)).collect(),
        };
        self.writes.begin();
        if Some(&tip) != self.written.as_ref() || self.has_failed && is_awaited {
            (self.written, self.is_writing) = (Some(tip.clone()), true);
            turn.act(Action::SaveTip(tip));
        } else {
            self.writes.end(true);
            if is_awaited {
                turn.wake_at = Some(turn.now.monotonic);
            }
        }
    }

    pub fn on_saved(&mut self, outcome: Result<(), String>, ledger: &mut Ledger) {
        assert!(std::mem::take(&mut self.is_writing), "only a write that began can end");
        self.writes.end(outcome.is_ok());
        let had_failed = std::mem::replace(&mut self.has_failed, outcome.is_err());
        if let (Err(error), false) = (outcome, had_failed) {
            distrust_tips(u32::MAX, ledger);
            tracing::warn!(
                error,
                "cannot save the lab's tip, so a restore of both `data_dir` and the directory may go \
                 unnoticed; set `policy_file` to a place outside `data_dir` that the node can write"
            );
        }
    }
}
