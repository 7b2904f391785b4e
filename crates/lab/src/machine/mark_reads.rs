//! Sees to it that a node has read the directory's marks [late enough](super::giving_back).

use directory::{DepositPage, Era};

/// Decides which reads of the directory must bring its marks along.
#[derive(Default)]
pub struct MarkReads {
    /// The latest era in which a read has found the lab confirmed.
    confirmed_in: Option<Era>,
    /// That era, even if a later read has found the lab unconfirmed.
    last_confirmed_in: Option<Era>,
    /// The era of the latest marks, and whether the lab was confirmed before they were read. Nothing
    /// if the directory keeps none.
    read: Option<(Era, bool)>,
    are_due: bool,
}

impl MarkReads {
    pub fn are_due(&self) -> bool {
        self.are_due
    }

    pub fn on_marks(&mut self, era: Option<Era>, was_confirmed: bool) {
        self.read = era.map(|era| (era, was_confirmed || self.confirmed_in == Some(era)));
    }

    /// Whether the marks that were read go with this page. If not, both must be read again.
    /// A node that has been reconciled since it started knows all that it has ever saved. It lacks
    /// only the marks of records that another node has put back.
    pub fn suffice_for(&mut self, page: &DepositPage, is_reconciled: bool) -> bool {
        self.confirmed_in = page.is_confirmed.then_some(page.era);
        self.last_confirmed_in = self.confirmed_in.or(self.last_confirmed_in);
        let may_be_put_back = !page.is_confirmed
            && page.count > 0
            && Some(page.era_of(page.count)) != self.last_confirmed_in;
        let are_early =
            |(era, are_all): (Era, bool)| era != page.era || page.is_confirmed && !are_all;
        self.are_due = (!is_reconciled || may_be_put_back) && self.read.is_some_and(are_early);
        !self.are_due
    }
}
