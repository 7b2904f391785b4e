//! Retired deposits, which an answer lists only while they are few.
//!
//! Invariant: a lab's list is in `retired` whole, or stands in `retired_omitted`, and never both.
//! Within an era a list only grows, so the longer of two has all that the shorter has.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Coverage;

/// An answer lists at most so many retired deposits, and all of them if there are no more.
pub const MAX_LISTED_RETIREMENTS: usize = 10_000;

/// A lab, and the `version` that an answer's `retired_omitted` gives for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RetiredRequest {
    pub lab: String,
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetiredList {
    /// In order of retirement. Some may lie beyond the count that the lab was covered at.
    pub retired: Vec<u32>,
}

impl Coverage {
    /// How many of the covered deposits of `lab` are retired, be they listed or not.
    pub fn retired_count(&self, lab: &str) -> usize {
        let omitted = self.retired_omitted.get(lab).map(|list| list.count);
        omitted.or(self.retired.get(lab).map(Vec::len)).unwrap_or(0)
    }

    /// Whether both say the same of what `lab` has retired.
    pub fn has_same_retired(&self, lab: &str, other: &Coverage) -> bool {
        self.retired.get(lab) == other.retired.get(lab)
            && self.retired_omitted.get(lab) == other.retired_omitted.get(lab)
    }

    /// Whether `later` has as retired a deposit of `lab` that was searched for this answer. If
    /// `later` omits the list, any new retirement counts, though it may be of a newer deposit.
    pub fn may_have_lost_deposits(&self, lab: &str, later: &Coverage) -> bool {
        let Some(&covered @ 1..) = self.covered.get(lab) else { return false };
        let omitted = self.retired_omitted.get(lab);
        if let Some(now) = later.retired_omitted.get(lab) {
            return omitted.is_none_or(|then| then.version != now.version)
                && now.count > self.retired_count(lab);
        }
        let retired = later.retired.get(lab).into_iter().flatten();
        let mut retired = retired.filter(|&&deposit| deposit <= covered);
        if let Some(then) = omitted {
            return retired.count() > then.count;
        }
        let mut known = self.retired.get(lab).cloned().unwrap_or_default();
        known.sort_unstable();
        retired.any(|deposit| known.binary_search(deposit).is_err())
    }

    /// Takes in what `other` knows of retirements. The lists that it adds to are then ascending.
    pub fn merge_retired(&mut self, other: &Coverage) {
        for (lab, deposits) in &other.retired {
            if self.retired_omitted.get(lab).is_none_or(|own| own.count <= deposits.len()) {
                self.retired_omitted.remove(lab);
                let known = self.retired.entry(lab.clone()).or_default();
                known.extend(deposits);
                known.sort();
                known.dedup();
            }
        }
        for (lab, list) in &other.retired_omitted {
            if list.count > self.retired_count(lab) {
                self.retired.remove(lab);
                self.retired_omitted.insert(lab.clone(), list.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OmittedList;

    fn listing(covered: u32, retired: &[u32]) -> Coverage {
        let retired = [("hill".to_owned(), retired.to_vec())].into();
        Coverage { covered: [("hill".to_owned(), covered)].into(), retired, ..Coverage::default() }
    }

    fn omitting(covered: u32, count: usize, version: &str) -> Coverage {
        let list = OmittedList { count, version: version.to_owned() };
        let retired_omitted = [("hill".to_owned(), list)].into();
        Coverage { retired_omitted, retired: [].into(), ..listing(covered, &[]) }
    }

    #[test]
    fn a_loss_is_noticed_whichever_answer_omits_the_list() {
        let is_lost = |then: &Coverage, now| then.may_have_lost_deposits("hill", &now);
        for then in [listing(5, &[4, 1]), omitting(5, 2, "a")] {
            assert!(!is_lost(&then, listing(9, &[4, 1, 8])));
            assert!(!is_lost(&then, omitting(9, 2, "a")));
            assert!(!is_lost(&then, omitting(4, 1, "of a gateway that lags")));
            assert!(is_lost(&then, listing(9, &[4, 1, 2])));
            assert!(is_lost(&then, omitting(9, 3, "b")));
        }
        assert!(!is_lost(&omitting(5, 2, "a"), omitting(9, 3, "a")), "as with `as_of`");
    }

    #[test]
    fn merging_keeps_whichever_knows_of_more() {
        let merged = |mut one: Coverage, other| {
            one.merge_retired(&other);
            one
        };
        assert_eq!(merged(listing(5, &[4]), listing(5, &[4, 1])), listing(5, &[1, 4]));
        assert_eq!(merged(listing(5, &[4]), omitting(5, 2, "a")), omitting(5, 2, "a"));
        assert_eq!(merged(omitting(5, 2, "a"), listing(5, &[4])), omitting(5, 2, "a"));
        assert_eq!(merged(omitting(5, 2, "a"), listing(5, &[4, 1])), listing(5, &[1, 4]));
    }
}
