//! Who may search a lab, and with which options.

use std::collections::BTreeMap;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::GuardedSearches;

/// What a lab allows a researcher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    /// No search at all.
    Blocked,
    /// Standard searches, within the daily budget.
    #[default]
    Standard,
    /// Any options, with no budget.
    Trusted,
}

/// Which of the researchers that a lab answers get its sightings.
///
/// The choice is kept as the entry of a group that cannot exist. So it merges as any other does, and
/// a node of level 16 passes it on. That node would take a setting which it lacks for replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SightingsFor {
    Nobody,
    Trusted,
    #[default]
    Everyone,
}

const SIGHTINGS_ENTRY: &str = "(sightings)";

impl SightingsFor {
    /// For a [`PolicyEdit`](super::PolicyEdit)'s groups. The stricter choice has the stricter permission.
    pub fn as_entry(self) -> (CompactString, Option<Permission>) {
        let permission = match self {
            SightingsFor::Nobody => Permission::Blocked,
            SightingsFor::Trusted => Permission::Standard,
            SightingsFor::Everyone => Permission::Trusted,
        };
        (SIGHTINGS_ENTRY.into(), Some(permission))
    }

    pub(super) fn includes(self, permission: Permission) -> bool {
        match self {
            SightingsFor::Nobody => false,
            SightingsFor::Trusted => permission == Permission::Trusted,
            SightingsFor::Everyone => true,
        }
    }
}

/// The default is that of a guarded lab: standard searches for everyone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// For the researchers whom neither list concerns.
    pub everyone: Permission,
    /// Replaces the budget in the node's configuration.
    pub daily_budget: Option<u64>,
    pub groups: BTreeMap<CompactString, Permission>,
    pub researchers: BTreeMap<CompactString, Permission>,
}

impl Policy {
    pub fn for_everyone(everyone: Permission) -> Policy {
        Policy { everyone, ..Policy::default() }
    }

    /// A researcher's own entry counts first, and then those of their groups. Of several groups, a
    /// blocked one decides; otherwise the one that allows most does.
    pub fn permission(&self, researcher: &str, groups: &[CompactString]) -> Permission {
        let of_groups = || {
            let listed = groups.iter().filter_map(|group| self.groups.get(group));
            listed.max_by_key(|permission| match permission {
                Permission::Standard => 0,
                Permission::Trusted => 1,
                Permission::Blocked => 2,
            })
        };
        *self.researchers.get(researcher).or_else(of_groups).unwrap_or(&self.everyone)
    }

    /// Nothing until a curator has chosen.
    pub fn sightings(&self) -> Option<SightingsFor> {
        self.groups.get(SIGHTINGS_ENTRY).map(|entry| match entry {
            Permission::Blocked => SightingsFor::Nobody,
            Permission::Standard => SightingsFor::Trusted,
            Permission::Trusted => SightingsFor::Everyone,
        })
    }

    /// Without the entry that stands for [`SightingsFor`].
    pub fn real_groups(&self) -> impl Iterator<Item = (&CompactString, &Permission)> {
        self.groups.iter().filter(|(name, _)| *name != SIGHTINGS_ENTRY)
    }

    /// What the lab tells the tiers above it.
    pub fn guard(&self) -> GuardedSearches {
        let is_given = |permission| {
            let mut listed = self.real_groups().chain(&self.researchers);
            self.everyone == permission || listed.any(|(_, given)| *given == permission)
        };
        if is_given(Permission::Blocked) {
            GuardedSearches::Any
        } else if is_given(Permission::Standard) {
            GuardedSearches::NonStandard
        } else {
            GuardedSearches::None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Permission::{Blocked, Standard, Trusted};
    use super::*;

    #[test]
    fn a_name_counts_before_groups_and_groups_before_everyone() {
        let groups = [("students", Standard), ("core", Trusted), ("rivals", Blocked)];
        let policy = Policy {
            everyone: Blocked,
            groups: groups.map(|(group, permission)| (group.into(), permission)).into(),
            researchers: [("ada".into(), Standard)].into(),
            daily_budget: None,
        };
        let of = |researcher, groups: &[&str]| {
            policy.permission(researcher, &Vec::from_iter(groups.iter().map(|&one| one.into())))
        };
        assert_eq!(of("bo", &["unlisted"]), Blocked);
        assert_eq!(of("bo", &["students"]), Standard);
        assert_eq!(of("bo", &["core", "students"]), Trusted);
        assert_eq!(of("bo", &["rivals", "core"]), Blocked);
        assert_eq!([of("ada", &["rivals"]), of("ada", &["core"])], [Standard; 2]);
    }
}
