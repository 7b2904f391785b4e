//! The [withdrawals that stand](RunWithdrawal::standing), kept up with a ledger's new marks.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use super::marks::{Mark, RunWithdrawal};

#[derive(Default)]
pub struct StandingWithdrawals {
    /// Sorted.
    all: Vec<RunWithdrawal>,
    /// Those again, each by the mark that would override it.
    by_overriding: BTreeMap<Mark, RunWithdrawal>,
    /// So many of the ledger's bars have been looked at.
    seen: usize,
}

impl StandingWithdrawals {
    /// Always for the same ledger.
    pub fn of(&mut self, ledger: &Ledger) -> &[RunWithdrawal] {
        for mark in ledger.bars().in_order().after(self.seen).filter_map(Mark::unpack) {
            if let Mark::Withdrawal(RunWithdrawal { link, .. }) | Mark::Ended(link) = mark {
                let of_link = ledger.marks().withdrawals(link).take_while(|it| it.link == link);
                for new in of_link.filter(|it| it.stands(ledger)) {
                    if let Err(place) = self.all.binary_search(&new) {
                        self.all.insert(place, new);
                        self.by_overriding.insert(new.overriding(), new);
                    }
                }
            } else if let Some(overridden) = self.by_overriding.remove(&mark) {
                self.all.retain(|it| *it != overridden);
            }
        }
        self.seen = ledger.bar_count();
        debug_assert!(RunWithdrawal::standing(ledger).eq(self.all.iter().copied()));
        &self.all
    }
}
