//! A lab's policy, as its curators read and change it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `blocked`: no search at all. `standard`: standard searches, within the daily budget.
/// `trusted`: any options, with no budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    Blocked,
    Standard,
    Trusted,
}

/// Which of the researchers that a lab answers get its sightings.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Sightings {
    Off,
    Trusted,
    #[default]
    Everyone,
}

/// Who may search a lab. A researcher's own entry counts first, then those of their groups, and
/// then `everyone`. Of several groups, a blocked one decides; otherwise the one that allows most does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LabPolicy {
    pub lab: String,
    pub everyone: Permission,
    pub groups: BTreeMap<String, Permission>,
    pub researchers: BTreeMap<String, Permission>,
    /// The spectra that a researcher who is not trusted may send the lab in a day (UTC).
    pub daily_budget: u64,
    #[serde(default)]
    pub sightings: Sightings,
    /// After a change: the lab's nodes that could not be told, by their addresses, or by their names
    /// if `peers` lacks them. Each follows the old policy until it reaches one of the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreached_nodes: Vec<String>,
    /// After a change that may take a right away: the directory has not noted it yet, so a node
    /// that is restored now would not know that it lacks it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unrecorded: bool,
    /// The node lacks changes that were once saved, and so answers nobody.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost_changes: bool,
}

/// What is not mentioned stays as it is. An entry of `null` is removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyChange {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub everyone: Option<Permission>,
    #[schema(value_type = Object, example = json!({"core": "trusted", "visitors": null}))]
    pub groups: BTreeMap<String, Option<Permission>>,
    #[schema(value_type = Object, example = json!({"ada": "trusted", "bo": null}))]
    pub researchers: BTreeMap<String, Option<Permission>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub daily_budget: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sightings: Option<Sightings>,
    /// Required if the change loosens the policy. It then loosens nothing that was decided since,
    /// however late it arrives.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub based_on: Option<PolicyVersion>,
}

impl PolicyChange {
    pub fn blocks_anyone(&self) -> bool {
        let mut given =
            self.groups.values().chain(self.researchers.values()).chain([&self.everyone]);
        given.any(|given| *given == Some(Permission::Blocked))
    }

    /// Whether somebody may have less than before it, if the `policy` holds now. A change that is
    /// in force already counts, since it may be a repeat, and nothing tells what it replaced.
    pub fn may_restrict(&self, policy: &LabPolicy) -> bool {
        // Where a name has no entry, any of these may decide.
        let others = || policy.groups.values().copied().chain([policy.everyone]);
        let restricts = |asked: Option<Permission>, held: Option<Permission>| {
            asked != Some(Permission::Trusted)
                && (asked == held || asked.or(others().min()) < held.or(others().max()))
        };
        let lists = [(&self.groups, &policy.groups), (&self.researchers, &policy.researchers)];
        self.daily_budget.is_some_and(|asked| asked <= policy.daily_budget)
            || self.sightings.is_some_and(|it| it <= policy.sightings.min(Sightings::Trusted))
            || self.everyone.is_some() && restricts(self.everyone, Some(policy.everyone))
            || lists.iter().any(|(asked, held)| {
                asked.iter().any(|(name, given)| restricts(*given, held.get(name).copied()))
            })
    }

    /// False if it only blocks.
    pub fn may_loosen(&self) -> bool {
        let mut entries = self.groups.values().chain(self.researchers.values());
        self.daily_budget.is_some()
            || self.sightings > Some(Sightings::Off)
            || self.everyone.is_some_and(|given| given != Permission::Blocked)
            || entries.any(|given| *given != Some(Permission::Blocked))
    }

    /// Whether it could allow anybody more than `policy` does. Any entry but a block may do so when
    /// it is made, and any entry but trust when it is removed, since another then decides.
    pub fn loosens(&self, policy: &LabPolicy) -> bool {
        let lists = [(&self.groups, &policy.groups), (&self.researchers, &policy.researchers)];
        let loosens_entry = |asked: Option<Permission>, held: Option<&Permission>| match asked {
            Some(asked) => asked > *held.unwrap_or(&Permission::Blocked),
            None => held.is_some_and(|held| *held != Permission::Trusted),
        };
        self.daily_budget > Some(policy.daily_budget)
            || self.sightings > Some(policy.sightings)
            || self.everyone > Some(policy.everyone)
            || lists.iter().any(|(asked, held)| {
                asked.iter().any(|(name, given)| loosens_entry(*given, held.get(name)))
            })
    }
}

/// Whether the mesh knows that the lab blocks somebody. A gateway or aggregator that does not may
/// still show a blocked researcher, in the coverage, where the lab has no precursor. It gives no hit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockSpread {
    /// Also true if the lab blocks nobody.
    pub heard_by_all: bool,
    /// The gateways and aggregators that are not known to have heard. Empty also if the directory
    /// cannot tell, so go by `heard_by_all`.
    pub unheard_nodes: Vec<String>,
}

/// Stands for all the changes of a lab's policy up to some moment. Pass it on as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyVersion(pub BTreeMap<String, u64>);

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn every_change_that_takes_a_right_away_may_restrict_and_so_may_its_repeat() {
        let restricts = |change, policy: &serde_json::Value| {
            let policy: LabPolicy = from_value(policy.clone()).unwrap();
            from_value::<PolicyChange>(change).unwrap().may_restrict(&policy)
        };
        let mut policy = json!({"lab": "hill", "everyone": "blocked", "daily_budget": 10,
            "groups": {"core": "standard"},
            "researchers": {"ada": "standard", "bo": "trusted", "cy": "blocked"}});
        for change in [
            json!({"researchers": {"ada": null}}),
            json!({"researchers": {"removed": null}}),
            json!({"researchers": {"bo": "standard"}}),
            json!({"researchers": {"cy": "blocked"}}),
            json!({"groups": {"core": null}}),
            json!({"groups": {"rivals": "blocked"}}),
            json!({"sightings": "trusted"}),
            json!({"sightings": "off"}),
            json!({"daily_budget": 9}),
            json!({"daily_budget": 10}),
        ] {
            assert!(restricts(change.clone(), &policy), "{change}");
        }
        for change in [
            json!({"everyone": "standard", "daily_budget": 11}),
            json!({"researchers": {"ada": "trusted", "bo": "trusted", "cy": null, "di": "standard"}}),
        ] {
            assert!(!restricts(change.clone(), &policy), "{change}");
        }
        policy["groups"]["core"] = "trusted".into();
        assert!(restricts(json!({"researchers": {"di": "standard"}}), &policy));
    }

    #[test]
    fn only_a_change_that_could_allow_somebody_more_loosens() {
        let policy = json!({"lab": "hill", "everyone": "standard", "daily_budget": 10,
            "sightings": "trusted", "groups": {"core": "trusted"}, "researchers": {"ada": "blocked", "bo": "standard"}});
        let policy: LabPolicy = from_value(policy).unwrap();
        let loosens = |change| from_value::<PolicyChange>(change).unwrap().loosens(&policy);
        for change in [
            json!({"everyone": "trusted"}),
            json!({"sightings": "everyone"}),
            json!({"daily_budget": 11}),
            json!({"researchers": {"ada": "standard", "bo": "blocked"}}),
            json!({"researchers": {"ada": null}}),
            json!({"researchers": {"bo": "trusted"}}),
            json!({"researchers": {"cy": "standard"}}),
            json!({"researchers": {"bo": null}}),
        ] {
            assert!(loosens(change.clone()), "{change}");
        }
        for change in [
            json!({}),
            json!({"sightings": "off"}),
            json!({"groups": {"core": null}}),
            json!({"everyone": "standard", "daily_budget": 10}),
            json!({"everyone": "blocked", "daily_budget": 9}),
            json!({"groups": {"core": "standard", "rivals": "blocked"}}),
            json!({"researchers": {"bo": "standard", "cy": null}}),
        ] {
            assert!(!loosens(change.clone()), "{change}");
        }
    }
}
