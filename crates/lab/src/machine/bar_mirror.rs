//! Gives the directory the ledger's withdrawn digests, with its [marks](super::marks). A node
//! [takes them back](super::giving_back) when it starts, so a lost disk forgets none.
//! That needs level 16.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use directory::{DirectoryError, Era};
use library::Digest;

use super::bars::marks_first;
use super::directory_reconciler::DirectoryReconciler;
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::protocol::Action;
use super::rounds::{Rounds, Ticket};
use super::turn::{RETRY, Turn};

/// While the directory keeps none. Its level may have been raised meanwhile.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct BarMirror {
    /// The era in which the directory has the `recorded`. The ledger has them all too.
    era: Option<Era>,
    recorded: BTreeSet<Digest>,
    /// The first so many of the ledger's bars are among those.
    compared: usize,
    writing: Vec<Digest>,
    writing_in: Option<Era>,
    writes: Rounds,
    pause_until: Option<Instant>,
    is_declined: bool,
}

impl BarMirror {
    /// For the write after which the directory has all that the ledger has now, or has declined it.
    pub fn ticket(&mut self) -> Ticket {
        self.writes.ask()
    }

    pub fn outcome(&self, ticket: Ticket) -> Option<bool> {
        self.writes.outcome(ticket)
    }

    /// The one in which it was last written to.
    pub fn era(&self) -> Option<Era> {
        self.era
    }

    /// Whether the ledger has all of the `count` that the directory keeps in this era.
    pub fn has_all(&self, era: Era, count: u32) -> bool {
        count == 0 || self.era == Some(era) && count as usize <= self.recorded.len()
    }

    pub fn is_declined(&self) -> bool {
        self.is_declined
    }

    pub fn on_read(&mut self, era: Option<Era>, digests: Vec<Digest>, inventory: &mut Inventory) {
        digests.iter().for_each(|digest| _ = inventory.take_bar(*digest));
        (self.era, self.recorded, self.compared) = (era, digests.into_iter().collect(), 0);
    }

    /// It waits for the `era` in which the directory lacks no record, so that no withdrawal gets
    /// there before the replacement that has caused it.
    pub fn step(&mut self, era: Option<Era>, ledger: &Ledger, turn: &mut Turn) {
        let Some(era) = era.filter(|_| self.writing.is_empty() && !ledger.has_left()) else {
            return;
        };
        if self.era.replace(era) != Some(era) {
            (self.recorded, self.compared) = Default::default();
        }
        let is_due = self.recorded.len() < ledger.bar_count() || self.writes.is_awaited();
        self.pause_until.take_if(|_| self.is_declined && self.writes.is_awaited());
        if !is_due || self.pause_until.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        self.writes.begin();
        let (bars, is_recorded) = (ledger.bars().in_order(), |it| self.recorded.contains(it));
        self.compared += bars.after(self.compared).take_while(|it| is_recorded(*it)).count();
        debug_assert!(bars.iter().take(self.compared).all(is_recorded));
        self.writing = marks_first(bars.after(self.compared).filter(|it| !is_recorded(*it)));
        if self.writing.is_empty() {
            self.writes.end(true);
            turn.wake_at = Some(turn.now.monotonic);
        } else {
            self.writing_in = Some(era);
            turn.act(Action::Bar(era, self.writing.clone()));
        }
    }

    pub fn on_written(
        &mut self,
        outcome: Result<bool, DirectoryError>,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        let written = std::mem::take(&mut self.writing);
        self.writes.end(outcome.is_ok());
        self.is_declined = outcome == Ok(false);
        match outcome {
            Ok(true) if self.writing_in == self.era => self.recorded.extend(written),
            Ok(true) => {}
            Ok(false) => self.pause_until = Some(turn.after(OFFER_AGAIN_AFTER)),
            Err(error) => {
                self.pause_until = Some(turn.after(RETRY));
                reconciler.on_mirror_failed(error, turn);
            }
        }
    }
}
