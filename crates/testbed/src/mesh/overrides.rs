//! `--set WHO.KEY=VALUE`: any setting of any node, without a flag for each.

use node::config::NodeConfig;
use toml::{Table, Value};

use super::{LaunchError, Plan, PlannedNode};

struct Override<'a> {
    who: &'a str,
    key: &'a str,
    value: Value,
}

impl Override<'_> {
    fn parse(setting: &str) -> Result<Override<'_>, LaunchError> {
        let parts = setting.split_once('=').and_then(|(name, value)| {
            let (who, key) = name.split_once('.')?;
            Some(Override { who, key, value: value.parse().unwrap_or_else(|_| value.into()) })
        });
        parts.ok_or_else(|| LaunchError::Options(format!("--set {setting} is not WHO.KEY=VALUE")))
    }

    fn concerns(&self, node: &PlannedNode) -> bool {
        ["all", node.duty.name(), &node.name].contains(&self.who)
    }
}

pub(super) fn check_targets(plan: &Plan) -> Result<(), LaunchError> {
    for setting in &plan.options.set {
        let change = Override::parse(setting)?;
        if !plan.nodes.iter().any(|node| change.concerns(node)) {
            return Err(LaunchError::Options(format!("--set {setting} names no node")));
        }
    }
    Ok(())
}

/// The node's configuration file. A key goes under `[tuning]` if it is known there, and under the
/// node's role if not.
pub(super) fn apply(
    settings: &[String],
    node: &PlannedNode,
    config: &NodeConfig,
) -> Result<String, LaunchError> {
    let refusal = |error: &dyn std::fmt::Display| {
        LaunchError::Options(format!("cannot configure {}: {error}", node.name))
    };
    let mut file = Table::try_from(config).map_err(|error| refusal(&error))?;
    for setting in settings {
        let change = Override::parse(setting)?;
        if !change.concerns(node) {
            continue;
        }
        let section = match file["tuning"].get(change.key).is_some() {
            true => file["tuning"].as_table_mut(),
            false => (file["role"].as_table_mut())
                .and_then(|roles| roles.iter_mut().next()?.1.as_table_mut()),
        };
        section.expect("both are tables").insert(change.key.to_owned(), change.value);
    }
    let changed: NodeConfig = file.clone().try_into().map_err(|error| refusal(&error))?;
    changed.check().map_err(|error| refusal(&error))?;
    Ok(file.to_string())
}
