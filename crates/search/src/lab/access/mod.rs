//! What a lab allows each researcher: its policy, and the daily budgets.

mod budget;
mod decisions;
mod policy;
mod recent_batches;

pub use budget::{Budgets, Usage, UsageOfFormat1};
pub use decisions::{Decisions, PolicyEdit, PolicyVersion};
pub use policy::{Permission, Policy, SightingsFor};

use crate::{BatchParams, Decline, PeaksFetch, Work};

/// All that one node of a lab needs in order to decide whether it answers.
pub struct Access {
    pub policy: Policy,
    pub budgets: Budgets,
}

impl Access {
    /// Whether the researcher may make such a search at all. If so, whether it costs budget.
    pub(crate) fn check(&self, params: &BatchParams) -> Result<bool, Decline> {
        let permission = self.policy.permission(&params.researcher, &params.groups);
        let is_shown = || self.policy.sightings().unwrap_or_default().includes(permission);
        match (permission, &params.work) {
            (Permission::Blocked, _) => Err(Decline::Access),
            (_, Work::Sightings(_)) if !is_shown() => Err(Decline::Sightings),
            (Permission::Trusted, _) => Ok(false),
            (_, Work::Sightings(own)) if own.is_standard(&params.options) => Ok(true),
            (_, Work::Sightings(_)) => Err(Decline::Options),
            _ if params.options.is_standard() => Ok(true),
            _ => Err(Decline::Options),
        }
    }

    /// What is left of today's budget, unless such a search costs none.
    pub(crate) fn left_for(&self, params: &BatchParams) -> Option<u64> {
        let left = self.budgets.limit.saturating_sub(self.budgets.used(&params.researcher));
        (self.check(params) == Ok(true)).then_some(left)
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
