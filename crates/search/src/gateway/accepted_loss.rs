//! Covering a lab again whose loss was accepted while the gateway could not read the directory.
//!
//! The view then has a pin that the lab can never meet. The directory's word on the acceptance comes
//! by way of the aggregators, and moves that pin to what the lab has had since. Only what was given up
//! may be lacking there.

use std::collections::BTreeSet;

use spectra::{History, LabId};

use crate::{EraId, Member};

/// What a replica has signed of a lab that has no open loss.
#[derive(Clone, Debug)]
pub struct AcceptedLoss {
    pub lab: LabId,
    /// Some of the eras that were over before the loss was found. A view of any other may be later than the acceptance.
    pub earlier_eras: Vec<EraId>,
    /// Every history of at most so many deposits is given up.
    pub lost_deposits: u32,
    pub lost_removals: Vec<u32>,
    /// What the lab had published afterwards.
    pub history: History,
    /// The lab's retirements afterwards, in their order, without the first `skipped`.
    pub retired: Vec<u32>,
    pub skipped: u32,
}

impl AcceptedLoss {
    /// The pin from which the lab must vouch now. Nothing if a removal that the gateway has `seen`
    /// is gone, and was not given up: the directory has yet to hear of that one.
    pub(super) fn leaves_of(&self, seen: &Member) -> Option<Member> {
        // The lab's checksum shows whether the skipped ones are the same.
        let retired = [seen.retired.get(..self.skipped as usize)?, &self.retired].concat();
        let accounted_for = BTreeSet::from_iter(retired.iter().chain(&self.lost_removals));
        if !seen.retired.iter().all(|number| accounted_for.contains(number)) {
            return None;
        }
        let (deposits, history) = match seen.history.deposits <= self.lost_deposits {
            true => (self.history.deposits, self.history),
            false => (seen.deposits, seen.history),
        };
        let retired = retired.into();
        Some(Member { deposits, history, retired, is_confirmed: false, ..seen.clone() })
    }
}
