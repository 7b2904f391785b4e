//! The policy as the lab's curators see it and change it.

use std::collections::BTreeMap;

use api::{LabPolicy, PolicyChange, Problem};
use compact_str::CompactString;
use search::{Permission, Policy};

use super::{AccessStore, PolicyVersion, VersionedPolicy, since_1970};

/// Keeps a policy within one frame between the lab's nodes.
const MAX_ENTRIES: usize = 3000;
/// The largest that a TOML file can hold.
const MAX_BUDGET: u64 = i64::MAX as u64;

impl AccessStore {
    pub fn describe(&self, lab: &str) -> LabPolicy {
        let listed = |entries: &BTreeMap<CompactString, Permission>| {
            entries.iter().map(|(name, given)| (name.to_string(), to_api(*given))).collect()
        };
        self.with(|access| LabPolicy {
            lab: lab.to_owned(),
            everyone: to_api(access.policy.everyone),
            groups: listed(&access.policy.groups),
            researchers: listed(&access.policy.researchers),
            daily_budget: access.budgets.limit,
            unreached_nodes: Vec::new(),
        })
    }

    /// Returns the new policy once it is saved and in force at this node.
    pub async fn change(&self, change: PolicyChange) -> Result<VersionedPolicy, Problem> {
        let _turn = self.saving_policy.lock().await;
        let VersionedPolicy { version, mut policy } = self.policy.borrow().clone();
        apply(change, &mut policy)?;
        let changed_at_ms = (since_1970().as_millis() as u64).max(version.changed_at_ms + 1);
        let version = PolicyVersion { changed_at_ms, node: self.node };
        let new = VersionedPolicy { version, policy };
        self.install(new.clone()).await.map_err(|error| {
            Problem::unavailable(format!(
                "the node cannot save the policy ({error:#}); set `policy_file` to a path that it \
                 can write"
            ))
        })?;
        Ok(new)
    }
}

fn apply(change: PolicyChange, policy: &mut Policy) -> Result<(), Problem> {
    let PolicyChange { everyone, groups, researchers, daily_budget } = change;
    for (changes, entries) in [(groups, &mut policy.groups), (researchers, &mut policy.researchers)]
    {
        for (name, permission) in changes {
            directory::check_name(&name).map_err(|error| {
                Problem::bad_request(format!("{name:.80} is not a valid name: {error}"))
            })?;
            match permission {
                Some(permission) => entries.insert(name.into(), from_api(permission)),
                None => entries.remove(name.as_str()),
            };
        }
    }
    if policy.groups.len() + policy.researchers.len() > MAX_ENTRIES {
        return Err(Problem::bad_request(format!(
            "a policy may name {MAX_ENTRIES} researchers and groups; ask the mesh's administrator \
             to put the researchers in a group"
        )));
    }
    policy.everyone = everyone.map_or(policy.everyone, from_api);
    policy.daily_budget = daily_budget.map(|budget| budget.min(MAX_BUDGET)).or(policy.daily_budget);
    Ok(())
}

fn from_api(permission: api::Permission) -> Permission {
    match permission {
        api::Permission::Blocked => Permission::Blocked,
        api::Permission::Standard => Permission::Standard,
        api::Permission::Trusted => Permission::Trusted,
    }
}

fn to_api(permission: Permission) -> api::Permission {
    match permission {
        Permission::Blocked => api::Permission::Blocked,
        Permission::Standard => api::Permission::Standard,
        Permission::Trusted => api::Permission::Trusted,
    }
}
