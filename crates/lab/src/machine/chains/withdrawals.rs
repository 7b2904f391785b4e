//! **A withdrawn run comes back only by a replacement whose sender knew of that very withdrawal.**
//!
//! Two histories of a lab can withdraw one run and close the same links, so a revival from the one
//! would pass in the other. Each withdrawal therefore leaves a [mark](RunWithdrawal) of its own. It
//! *stands* from the end of its link until it is *overridden*, which a
//! [commit](crate::machine::requests::commit) secures before it sends its record. A live reading
//! behind one that stands is [reported](crate::machine::chain_losses).
//!
//! **A revival builds only on a withdrawal that has ended.** Until then, a peer that has not heard of
//! it would leave the very same marks for a later withdrawal, and call nothing off.

use directory::{Era, RecordedDeposit};
use library::Digest;
use spectra::ShortDigest;

use super::{Chains, is_link_to, is_revival, link_of, reach, stem};
use crate::machine::ledger::Ledger;
use crate::machine::marks::{Mark, RunWithdrawal, start_of};

impl RunWithdrawal {
    pub fn overriding(self) -> Mark {
        Mark::Overridden(start_of(blake3::hash(&[&self.link[..], &self.tag].concat()).as_bytes()))
    }

    pub fn stands(&self, ledger: &Ledger) -> bool {
        let marks = ledger.marks();
        marks.has_exactly(Mark::Ended(self.link)) && !marks.has_exactly(self.overriding())
    }

    pub fn standing(ledger: &Ledger) -> impl Iterator<Item = RunWithdrawal> {
        ledger.marks().withdrawals(ShortDigest::default()).filter(|it| it.stands(ledger))
    }

    /// For one that a tip has kept.
    pub fn give_back(self, ledger: &mut Ledger) {
        for mark in [Mark::Withdrawal(self), Mark::Closed(self.link), Mark::Ended(self.link)] {
            ledger.mark(mark);
        }
    }
}

impl<'a> Chains<'a> {
    /// Those of the deposits that come before the file `new` in its run.
    fn withdrawals_before(self, new: Digest, link: ShortDigest) -> Vec<RunWithdrawal> {
        let before = reach(self.named_by(new, link), |it| self.predecessor(it));
        before.iter().flat_map(|it| self.withdrawals_of(it.digest)).collect()
    }

    pub fn withdrawals_of(self, file: Digest) -> impl Iterator<Item = RunWithdrawal> {
        let first = directory::replacement_link(&file, 0);
        self.ledger.marks().withdrawals(first).take_while(move |it| stem(&it.link) == stem(&first))
    }

    /// Whether the sender of this replacement knew that its predecessor was gone. A link of 0.4 does not tell.
    pub(super) fn revives(self, new: &RecordedDeposit) -> bool {
        link_of(new).is_some_and(|link| {
            is_revival(link) && !self.predecessor(new).is_some_and(|old| is_link_to(link, old))
        })
    }

    /// Whether this file's run was brought back after a removal, and is still live.
    pub fn is_revived(self, file: Digest) -> bool {
        let mut revivals = self.later(file).into_iter().filter(|it| self.revives(it));
        revivals.any(|it| self.is_live(it) || self.heir(it.digest).is_some())
    }

    /// Every node hears of a retirement from the directory, before it withdraws anything.
    fn is_under_way(self, it: RunWithdrawal) -> bool {
        !self.ledger.marks().has_exactly(Mark::Ended(it.link))
            && self.user_of(it.link).is_none()
            && it != RunWithdrawal::new(it.link, Era::default())
    }

    /// Whether the latest withdrawal of this file has yet to end.
    pub fn is_being_withdrawn(self, file: Digest) -> bool {
        self.withdrawals_of(file).last().is_some_and(|it| self.is_under_way(it))
    }

    /// The links that have been closed by withdrawals which have yet to end.
    pub fn withdrawals_under_way(self) -> impl Iterator<Item = ShortDigest> {
        let all = self.ledger.marks().withdrawals(ShortDigest::default());
        all.filter(move |&it| self.is_under_way(it)).map(|it| it.link)
    }

    /// What must be secured before the file `new` is recorded with this link.
    pub fn overridings(self, new: Digest, link: ShortDigest) -> Vec<Mark> {
        self.withdrawals_before(new, link).into_iter().map(RunWithdrawal::overriding).collect()
    }

    pub fn would_defy_a_withdrawal(self, new: Digest, link: ShortDigest) -> bool {
        self.withdrawals_before(new, link).iter().any(|it| it.stands(self.ledger))
    }

    /// The live deposits beyond this number that a standing withdrawal has not known.
    pub fn live_despite_withdrawal(self, after: u32) -> impl Iterator<Item = &'a RecordedDeposit> {
        // Release 0.4 overrides nothing when it revives a run.
        let is_excused = move |new: &RecordedDeposit, link| {
            self.predecessor(new).is_some_and(|old| is_link_to(link, old)) && !self.is_ended(link)
        };
        let defies = move |new: &&RecordedDeposit| {
            link_of(new).is_some_and(|link| {
                self.is_live(new)
                    && !self.is_stopped(new)
                    && !is_excused(new, link)
                    && self.would_defy_a_withdrawal(new.digest, link)
            })
        };
        self.ledger.records_after(after).filter(defies)
    }
}
