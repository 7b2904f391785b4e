//! What a lab allows each researcher: its policy, and the daily budgets.

mod budget;
mod policy;

pub use budget::{Budgets, Usage};
pub use policy::{Permission, Policy};

use crate::{Decline, Errand, Terms};

/// All that one node of a lab needs in order to decide whether it answers.
pub struct Access {
    pub policy: Policy,
    pub budgets: Budgets,
}

impl Access {
    /// Whether the researcher may make such a search at all. If so, whether it costs budget.
    pub(crate) fn check(&self, terms: &Terms) -> Result<bool, Decline> {
        match self.policy.permission(&terms.researcher, &terms.groups) {
            Permission::Trusted => Ok(false),
            Permission::Standard if terms.options.is_standard() => Ok(true),
            Permission::Standard => Err(Decline::Options),
            Permission::Blocked => Err(Decline::Access),
        }
    }

    /// One errand gives away what a hundred standard searches would, so it takes trust.
    pub(crate) fn check_errand(&self, errand: &Errand) -> Result<(), Decline> {
        match self.policy.permission(&errand.researcher, &errand.groups) {
            Permission::Trusted => Ok(()),
            Permission::Standard => Err(Decline::Options),
            Permission::Blocked => Err(Decline::Access),
        }
    }
}
