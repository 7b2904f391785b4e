//! The policy as the lab's curators see it and change it.

use std::collections::BTreeMap;

use api::{LabPolicy, PolicyChange, Problem};
use compact_str::CompactString;
use search::{Decisions, Permission, PolicyEdit};

use super::AccessStore;

const MAX_ENTRIES: usize = 3000;
/// Removed entries are remembered too, and all must fit one frame between the lab's nodes.
const MAX_NAMES: usize = 10 * MAX_ENTRIES;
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

    /// Returns this node's decisions, once the edit is among them, saved and in force.
    pub async fn change(&self, edit: &PolicyEdit) -> Result<Decisions, Problem> {
        let _turn = self.saving_policy.lock().await;
        let old = self.decisions();
        let new = old.edited(edit, &format!("{:016x}", self.boot));
        check_size(&old, &new)?;
        self.install(new.clone()).await.map_err(|error| {
            Problem::unavailable(format!(
                "the node cannot save the policy ({error:#}); set `policy_file` to a path that it \
                 can write"
            ))
        })?;
        Ok(new)
    }
}

/// Fails on a name that no researcher or group could have.
pub fn to_edit(change: PolicyChange) -> Result<PolicyEdit, Problem> {
    let entry = |(name, permission): (String, Option<api::Permission>)| {
        directory::check_name(&name).map_err(|error| {
            Problem::bad_request(format!("{name:.80} is not a valid name: {error}"))
        })?;
        Ok((name.into(), permission.map(from_api)))
    };
    Ok(PolicyEdit {
        everyone: change.everyone.map(from_api),
        daily_budget: change.daily_budget.map(|budget| budget.min(MAX_BUDGET)),
        groups: change.groups.into_iter().map(entry).collect::<Result<_, Problem>>()?,
        researchers: change.researchers.into_iter().map(entry).collect::<Result<_, Problem>>()?,
    })
}

/// A merge can pass the limits, and must not stand in the way of an edit that adds nothing.
fn check_size(old: &Decisions, new: &Decisions) -> Result<(), Problem> {
    let entries = |decisions: &Decisions| {
        let policy = decisions.policy(Permission::default());
        policy.groups.len() + policy.researchers.len()
    };
    if entries(new) > entries(old).max(MAX_ENTRIES) || new.names() > old.names().max(MAX_NAMES) {
        return Err(Problem::bad_request(format!(
            "a policy may name {MAX_ENTRIES} researchers and groups, and {MAX_NAMES} with those \
             that were removed; ask the mesh's administrator to put the researchers in a group"
        )));
    }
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
