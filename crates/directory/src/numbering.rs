//! When each of a lab's numbers was given, by which a lab tells whose history is the later.

use serde::{Deserialize, Serialize};

use crate::{DepositPage, Era};

/// What the directory knows of how a lab's records came by their numbers. Snapshots hold this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// The last number of each run that an earlier era gave, or that the lab confirmed in it.
    runs: Vec<(u32, Era)>,
    /// It holds until the lab is confirmed, or the record is dropped.
    pub settlement: Option<Settlement>,
}

/// An operator's word on a number that the directory and a ledger give to different files. Logs hold
/// this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub dispute: Dispute,
    pub keep: Side,
}

/// The first number on which two histories differ, and the digest that each has for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub number: u32,
    pub in_directory: [u8; 32],
    pub in_ledger: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Directory,
    Ledger,
}

impl Numbering {
    /// For a lab that has `count` records when the era ends.
    pub(crate) fn end_era(&mut self, era: Era, count: u32, is_confirmed: bool) {
        if is_confirmed {
            *self = Numbering::default();
        }
        if self.runs.last().map_or(0, |(last, _)| *last) < count {
            self.runs.push((count, era));
        }
    }

    pub(crate) fn truncate(&mut self, count: u32) {
        self.runs.iter_mut().for_each(|(last, _)| *last = count.min(*last));
        self.runs.dedup_by_key(|(last, _)| *last);
        self.settlement.take_if(|settlement| settlement.dispute.number > count);
    }
}

impl DepositPage {
    /// The era that gave this number, or in which the lab last confirmed it.
    pub fn era_of(&self, number: u32) -> Era {
        let run = self.numbering.runs.iter().find(|(last, _)| number <= *last);
        run.map_or(self.era, |(_, era)| *era)
    }

    /// Whether `one` is known to have ended before `other` changed anything.
    pub fn is_before(&self, one: Era, other: Era) -> bool {
        let end = |era| self.earlier_eras.iter().find(|it| it.0 == era).map(|it| it.1);
        end(one).zip(end(other)).is_some_and(|(one, other)| one < other)
    }
}
