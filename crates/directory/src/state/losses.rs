//! What follows from a lab's [losses](crate::Loss). No entry's outcome depends on any of it.

use spectra::LabId;

use super::{LabChange, State};
use crate::{Cursor, DirectoryError, Loss, LossMark, Losses, Revocation, Sighting};

/// A lab with so many records of losses may add no more, so it cannot fill the state with them.
const MAX_OWN_LOSSES: usize = 512;

impl State {
    pub fn losses_of(&self, id: LabId) -> Vec<(Loss, LossMark)> {
        self.revocations.losses_of(id)
    }

    pub(crate) fn was_confirmed_by(&self, id: LabId, then: Cursor) -> bool {
        let confirmed_at = self.labs.get(&id).and_then(|lab| lab.confirmed_at);
        then.era == self.eras.current && confirmed_at.is_some_and(|it| it <= then.revision)
    }

    pub(crate) fn has_found(&self, loss: Loss) -> bool {
        self.holds(&loss.record(LossMark::Found))
    }

    pub(crate) fn takes_own_losses_of(&self, id: LabId) -> bool {
        self.losses_of(id).len() < MAX_OWN_LOSSES
    }

    /// Whether a suspicion of the lab's own counts without a comparison. The node that is about to
    /// confirm a lab names the era, and has all the records that the directory will get.
    pub fn takes_word_for(&self, loss: Loss) -> bool {
        loss.era == self.eras.current
            && (loss, LossMark::Suspected) != Loss::enquiry(loss.lab)
            && self.labs.get(&loss.lab).is_some_and(|lab| lab.confirmed_at.is_none())
    }

    /// What to record of a loss that was asked about, now that the lab is known to lack it or not.
    pub fn verdict_on(&self, (loss, mark): (Loss, LossMark), is_lacking: bool) -> Vec<Revocation> {
        let new = Loss { era: self.eras.current, ..loss };
        // A restore from before that era may have lost more than was accepted in it.
        let goes_on = || self.eras.latest_ended().iter().any(|(era, _)| *era == loss.era);
        let is_accepted =
            || self.has_accepted_as_much(new) || goes_on() && self.has_accepted_as_much(loss);
        let (loss, mark) = match (mark, is_lacking) {
            (LossMark::Suspected, true) if !is_accepted() => (new, LossMark::Found),
            (LossMark::Suspected, _) => return Vec::new(),
            (LossMark::Accepted, _) => (loss, mark),
            (_, false) if self.has_published(loss) => (loss, LossMark::Mended),
            _ => (loss, LossMark::Found),
        };
        let is_renumbered = mark == LossMark::Found && matches!(loss.what, Sighting::Deposits(_));
        let all =
            [Some(loss.record(mark)), is_renumbered.then_some(Revocation::Renumbered(loss.lab))];
        all.into_iter().flatten().filter(|record| !self.holds(record)).collect()
    }

    /// Until then, gateways would cover the lab without the deposits that it has recorded again.
    fn has_published(&self, loss: Loss) -> bool {
        let Sighting::Deposits(seen) = loss.what else { return true };
        self.labs.get(&loss.lab).is_some_and(|lab| lab.published >= seen.deposits)
    }

    /// A gateway that was away may tell of a part of the same loss, after it has been accepted.
    fn has_accepted_as_much(&self, loss: Loss) -> bool {
        self.losses_of(loss.lab).into_iter().any(|(other, mark)| {
            mark == LossMark::Accepted
                && other.era == loss.era
                && other.includes(loss.lab, loss.what)
        })
    }

    /// A number that a receipt may have goes to no other file, until its loss is accepted. Only the
    /// last of the lost files can be recognised, since a gateway keeps one hash of them all.
    pub fn refuse_lost_number(&self, id: LabId, change: &LabChange) -> Result<(), DirectoryError> {
        let (Some(deposit), Some(lab)) = (change.deposit_to_number(), self.labs.get(&id)) else {
            return Ok(());
        };
        let losses = Losses::from_iter(self.losses_of(id));
        let is_admitted = losses.admitted((lab.count(), lab.deposits.running_hash), [deposit]) > 0;
        match is_admitted || lab.number_of(&deposit.digest).is_some() {
            true => Ok(()),
            false => Err(DirectoryError::for_lost_number(&losses)),
        }
    }

    /// A retirement would call off a lost replacement, which may have a receipt.
    pub fn refuse_retiring(&self, id: LabId, number: u32) -> Result<(), DirectoryError> {
        let losses = Losses::from_iter(self.losses_of(id));
        match losses.may_hide_replacement_of(number) {
            false => Ok(()),
            true => Err(DirectoryError::Invalid(format!(
                "deposit {number} may have a replacement that is lost, so nothing was retired. Its \
                 curator can withdraw it. Otherwise settle this first: {}",
                losses.complaint().unwrap_or_default()
            ))),
        }
    }
}
