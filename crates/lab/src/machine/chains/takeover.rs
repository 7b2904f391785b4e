//! **Only a replacement that can be searched takes over.** Until it is published it has no receipt,
//! and the deposit that it replaces has one. So that deposit stays whole, while the replacement's
//! file is lacking and once it is retired.

use std::ops::RangeInclusive;

use directory::{Publication, RecordedDeposit};
use library::Digest;

use super::{Chains, is_link_to, is_revival, link_of, run_link_for};
use crate::machine::marks::run_link;

impl<'a> Chains<'a> {
    /// For a directory that has these retirements, which the ledger may not have been able to take.
    pub fn with_retired(self, also_retired: &'a [u32]) -> Chains<'a> {
        Chains { also_retired, ..self }
    }

    /// If its predecessor is not withdrawn by then, it was retired before it could take over.
    pub(super) fn is_stopped(self, new: &RecordedDeposit) -> bool {
        self.ledger.is_retired(new.number)
            || self.also_retired.contains(&new.number)
            || self.ledger.marks().is_retired(&new.digest)
    }

    /// It and its own replacements, as far as they could be searched among so many deposits.
    fn candidates(self, new: &'a RecordedDeposit, count: u32) -> Vec<&'a RecordedDeposit> {
        let mut all = self.later(new.digest);
        all.push(new);
        all.retain(|it| it.number <= count && self.is_live(it) && !self.is_stopped(it));
        all
    }

    /// Whether `old` stays, although `new` is published among so many deposits.
    pub(super) fn spares(self, new: &RecordedDeposit, old: &RecordedDeposit, count: u32) -> bool {
        // A release up to 0.4 may have withdrawn a live run by its replacement alone.
        let is_run_withdrawn = || {
            self.ledger.is_withdrawn(&new.digest)
                && (!self.is_live(old) || link_of(new).is_some_and(|link| is_link_to(link, old)))
        };
        self.is_stopped(new)
            && !self.ledger.is_withdrawn(&old.digest)
            && !is_run_withdrawn()
            && self.candidates(new, count).is_empty()
    }

    /// Whether the step that publishes so many deposits is the first to withdraw its predecessor.
    fn displaces(self, new: &RecordedDeposit, count: u32) -> bool {
        self.taken_over_by(new).is_some_and(|old| {
            !self.ledger.is_withdrawn(&old.digest) && !self.spares(new, old, count)
        })
    }

    /// As many of so many deposits as a node may publish, if it has the files that are `is_whole`.
    pub fn publishable(self, mut count: u32, is_whole: impl Fn(&Digest) -> bool) -> u32 {
        let published = self.ledger.published();
        for new in Vec::from_iter(self.unfinished(count)).into_iter().rev() {
            // One that has gone since, and not by a curator or the administrator, was taken over.
            let is_taken_over = |old: &RecordedDeposit| {
                !self.is_live(old)
                    && link_of(new)
                        .is_some_and(|it| !self.is_closed(run_link_for(it, old)) && !is_revival(it))
            };
            if new.number <= published || self.taken_over_by(new).is_some_and(is_taken_over) {
                break;
            }
            if self.is_live(new)
                && !self.is_stopped(new)
                && self.displaces(new, count)
                && !self.candidates(new, count).iter().any(|it| is_whole(&it.digest))
            {
                count = new.number - 1;
            }
        }
        count
    }

    /// The deposit whose corrections it still takes. A curator's withdrawal may yet lose against it.
    pub fn inherits_from(self, new: &RecordedDeposit) -> Option<&'a RecordedDeposit> {
        let (link, old) = (link_of(new)?, self.taken_over_by(new)?);
        let is_overtaking =
            new.number > self.ledger.published() && self.is_closed(run_link_for(link, old));
        let is_revival = is_revival(link) && !is_link_to(link, old);
        (!is_revival && (is_overtaking || !self.ledger.is_withdrawn(&old.digest))).then_some(old)
    }

    /// The deposit that has just been withdrawn for this one's sake.
    pub fn just_replaced_by(self, new: &RecordedDeposit) -> Option<Digest> {
        let (link, old) = (link_of(new)?, self.taken_over_by(new)?);
        (self.ledger.is_withdrawn(&old.digest) && !is_link_to(link, old)).then_some(old.digest)
    }

    /// The last replacement that must have been published, since nothing else has withdrawn its
    /// predecessor.
    pub fn proved_published(self) -> u32 {
        let is_proved = |new: &&RecordedDeposit| {
            !link_of(new).is_some_and(is_revival)
                && self.just_replaced_by(new).is_some_and(|old| !self.is_closed(run_link(&old)))
        };
        self.unpublished().filter(is_proved).last().map_or(0, |it| it.number)
    }

    /// See [`chain_losses`](crate::machine::chain_losses).
    pub fn replaced_by_nothing(self) -> impl Iterator<Item = Digest> {
        let replaced = self.recorded_among(self.ledger.marks().replaced()).map(|it| it.digest);
        replaced.filter(move |&old| {
            self.ledger.is_withdrawn(&old)
                && !self.is_closed(run_link(&old))
                && self.replacements(old).all(|new| self.taken_over_by(new).is_none())
        })
    }

    /// The deposits that are gone for the sake of the replacements with these numbers.
    pub fn gone_for(self, numbers: RangeInclusive<u32>) -> impl Iterator<Item = u32> {
        let last = *numbers.end();
        let replaced = numbers.filter_map(move |it| self.taken_over_by(self.ledger.record(it)?));
        replaced.filter(move |old| old.number <= last && self.is_gone(old)).map(|old| old.number)
    }

    /// What the step that publishes so many deposits must withdraw, and for whose sake.
    pub fn publication(self, count: u32) -> (Vec<u32>, Publication) {
        let both = self.unfinished(count).flat_map(|new| {
            let old = self.taken_over_by(new).filter(|old| !self.spares(new, old, count));
            [old, self.ledger.is_withdrawn(&new.digest).then_some(new)]
        });
        let due = both.flatten().filter(|it| it.number <= count && !self.is_gone(it));
        // Below level 17 the directory takes no condition.
        let is_heir = |new: &&RecordedDeposit| {
            self.ledger.is_typed() && self.displaces(new, count) && !self.is_stopped(new)
        };
        let heirs = self.unfinished(count).filter(is_heir).map(|it| it.number).collect();
        (due.map(|it| it.number).collect(), Publication { count, heirs })
    }
}
