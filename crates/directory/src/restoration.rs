//! What a lab sends a directory that has restarted: all that it finds missing there, in few calls.
//! One call for each record would keep a far lab out of answers for half a second a deposit.

use serde::{Deserialize, Serialize};
use spectra::Bins;

use crate::{NewDeposit, RecordedDeposit};

/// These, with every bin, fit in a member's largest request.
pub const MAX_DEPOSITS_AT_ONCE: usize = 128;
pub const MAX_RETIREMENTS_AT_ONCE: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The number that the first of the deposits must get. The others follow it.
    pub first: u32,
    /// Without their bins, which are all in `bins`.
    pub deposits: Vec<NewDeposit>,
    pub bins: Bins,
    pub retired: Vec<u32>,
    pub withdrawn: Vec<u32>,
    /// With this, the directory has all that the lab has ever acknowledged.
    pub confirms: bool,
}

/// Up to which number a restoration publishes. Logs hold this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub count: u32,
    /// The replacements for whose sake it withdraws deposits. It fails if one of them is retired.
    pub heirs: Vec<u32>,
}

impl From<u32> for Publication {
    fn from(count: u32) -> Publication {
        Publication { count, heirs: Vec::new() }
    }
}

impl Restoration {
    pub fn push(&mut self, mut deposit: NewDeposit) {
        self.bins.union_with(&std::mem::take(&mut deposit.bins));
        self.deposits.push(deposit);
    }

    pub fn has_records(&self) -> bool {
        self.deposits.len() + self.retired.len() + self.withdrawn.len() > 0
    }

    /// What the directory will have, if it accepts this.
    pub fn records(&self) -> Vec<RecordedDeposit> {
        let record = |(number, deposit): (u32, &NewDeposit)| {
            let NewDeposit { digest, name, reading, .. } = deposit.clone();
            RecordedDeposit { number, digest, name, reading }
        };
        (self.first..).zip(&self.deposits).map(record).collect()
    }

    /// Splits off what one call can take. Deposits come before retirements, which may concern them,
    /// and only the last part confirms.
    pub(crate) fn take_part(&mut self) -> Restoration {
        fn take<T>(from: &mut Vec<T>, most: usize) -> Vec<T> {
            from.drain(..most.min(from.len())).collect()
        }
        let (first, deposits) = (self.first, take(&mut self.deposits, MAX_DEPOSITS_AT_ONCE));
        self.first += deposits.len() as u32;
        let room = if self.deposits.is_empty() { MAX_RETIREMENTS_AT_ONCE } else { 0 };
        let retired = take(&mut self.retired, room);
        let withdrawn = take(&mut self.withdrawn, room - retired.len());
        let (bins, confirms) =
            (std::mem::take(&mut self.bins), self.confirms && !self.has_records());
        Restoration { first, deposits, bins, retired, withdrawn, confirms }
    }
}
