//! An operator's word on which of two files has a number.

use std::collections::BTreeMap;
use std::sync::Arc;

use spectra::{Bins, LabId};

use super::State;
use super::rules::require;
use crate::{DirectoryError, Numbering, Revocation, Settlement, Side};

impl State {
    /// Only notes it, for all the lab's nodes to read. If the ledger's file is to stay, the records
    /// from its number on count as unpublished, and so the lab can have them dropped.
    pub(super) fn settle(&mut self, id: LabId, word: Settlement) -> Result<(), DirectoryError> {
        let (lab, number) = (&self.labs[&id], word.dispute.number);
        let recorded = lab.deposits.get(number).map(|record| record.digest);
        require(
            lab.confirmed_at.is_none() && recorded == Some(word.dispute.in_directory),
            format_args!("deposit {number} is no longer in dispute"),
        )?;
        if word.keep == Side::Ledger {
            Arc::make_mut(&mut self.era_ends).lower(&lab.name, number - 1);
            self.change_lab(id, |lab| {
                lab.unpublish_after(number - 1);
                Bins::default()
            });
        }
        self.lab_mut(id).numbering.settlement = Some(word);
        self.revoke(Revocation::Renumbered(id));
        Ok(())
    }

    /// A snapshot has these after the state. No entry's outcome depends on them.
    pub fn numberings(&self) -> BTreeMap<LabId, Numbering> {
        self.labs.iter().map(|(id, lab)| (*id, lab.numbering.clone())).collect()
    }

    pub fn put_back_numberings(&mut self, all: BTreeMap<LabId, Numbering>) {
        for (id, numbering) in all {
            if self.labs.contains_key(&id) {
                self.lab_mut(id).numbering = numbering;
            }
        }
    }
}
