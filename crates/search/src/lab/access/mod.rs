//! What a lab allows each researcher: its policy, and the daily budgets.

mod budget;
mod decisions;
mod policy;
mod recent_batches;

pub use budget::{Budgets, Usage, UsageOfFormat1};
pub use decisions::{Decisions, PolicyEdit, PolicyVersion};
pub use policy::{Permission, Policy};

use crate::{BatchParams, Decline, PeaksFetch};

/// All that one node of a lab needs in order to decide whether it answers.
pub struct Access {
    pub policy: Policy,
    pub budgets: Budgets,
}

impl Access {
    /// Whether the researcher may make such a search at all. If so, whether it costs budget.
    pub(crate) fn check(&self, params: &BatchParams) -> Result<bool, Decline> {
        match self.policy.permission(&params.researcher, &params.groups) {
            Permission::Trusted => Ok(false),
            Permission::Standard if params.options.is_standard() => Ok(true),
            Permission::Standard => Err(Decline::Options),
            Permission::Blocked => Err(Decline::Access),
        }
    }

    /// One fetch of peaks gives away what a hundred standard searches would, so it takes trust.
    pub(crate) fn check_fetch(&self, fetch: &PeaksFetch) -> Result<(), Decline> {
        match self.policy.permission(&fetch.researcher, &fetch.groups) {
            Permission::Trusted => Ok(()),
            Permission::Standard => Err(Decline::Options),
            Permission::Blocked => Err(Decline::Access),
        }
    }
}
