//! A lab's word that it has searched deposits beyond its pin.
//!
//! Invariant: that word is in every reply which has hits or a count of such a search.

use spectra::History;

use crate::{BatchParams, Outcome, Reply, Request, Work};

impl BatchParams {
    /// With `as_of` the researcher chose the counts, and a refresh asks for nothing but the counts.
    pub(crate) fn allows_extension(&self) -> bool {
        self.may_extend_pins && self.require_lease && !self.as_of && self.work != Work::LeaseRefresh
    }
}

impl Reply {
    /// Says that a lab has searched the request's pin, which its [`LeafLink`](crate::LeafLink) may
    /// have extended.
    pub fn covering(request: &Request) -> Reply {
        let targets = request.targets.iter().filter(|_| request.params.allows_extension());
        // A history beyond the pin means that the pin has not moved.
        let targets = targets.filter(|target| target.history.deposits == target.pin.deposits);
        let extended = targets.map(|target| (target.ordinal, target.history)).collect();
        Reply { extended, ..Reply::saying(request, Outcome::Covered) }
    }

    pub(crate) fn covers_a_lab(&self) -> bool {
        self.outcomes.iter().any(|(_, outcome)| *outcome == Outcome::Covered)
    }

    pub(crate) fn extension_of(&self, lab: u16) -> Option<History> {
        let place = self.extended.binary_search_by_key(&lab, |&(ordinal, _)| ordinal).ok()?;
        Some(self.extended[place].1)
    }

    /// Drops all that goes with the coverage of its labs.
    pub(crate) fn drop_findings(&mut self) {
        (self.hits, self.counts, self.extended) = Default::default();
    }
}

/// Orders the numbers by lab, and keeps each lab's highest. A hedge's twin brings one again, and
/// may have searched more.
pub(crate) fn keep_highest<Number: Ord>(numbers: &mut Vec<(u16, Number)>) {
    numbers.sort_unstable_by(|one, other| one.0.cmp(&other.0).then_with(|| other.1.cmp(&one.1)));
    numbers.dedup_by_key(|(lab, _)| *lab);
}
