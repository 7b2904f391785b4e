//! Covering a lab again whose loss was accepted while the gateway could not read the directory.
//!
//! The view then has a pin that the lab can never meet. The directory's word on the acceptance comes
//! by way of the aggregators, and moves that pin to what the lab has had since. Only what was given up
//! may be lacking there.

use spectra::{History, LabId};

use crate::EraId;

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
