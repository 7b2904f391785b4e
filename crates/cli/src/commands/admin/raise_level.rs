//! `spectramesh admin raise-level`: the step that ends an upgrade.

use admin::{AdminFolder, NodeRelease, Releases};
use anyhow::{Context, ensure};

#[derive(clap::Args)]
pub struct RaiseLevel {
    /// By default, the highest that any replica, gateway or aggregator supports.
    level: Option<u16>,
    /// Only say whether it could be raised, and which labs would be left out.
    #[arg(long)]
    dry_run: bool,
}

impl RaiseLevel {
    pub async fn run(self, folder: &AdminFolder) -> anyhow::Result<()> {
        let directory = folder.directory().await?;
        let releases = folder.present_releases(&directory).await?;
        let present = releases.level.context("the directory has no majority")?;
        let level = self.level.unwrap_or(releases.highest_level().unwrap_or(present).max(present));
        ensure!(level >= present, "the mesh is at level {present}, and a level never falls");
        if level == present {
            println!("The mesh is at level {level} already. Nothing was changed.");
            return Ok(());
        }
        let obstacles = Vec::from_iter(releases.in_the_way_of(level).into_iter().map(obstacle));
        ensure!(
            obstacles.is_empty(),
            "the mesh stays at level {present}, since these nodes are not ready for level \
             {level}:\n{}\n{}",
            obstacles.join("\n"),
            left_out(&releases, level)
        );
        if self.dry_run {
            println!("The mesh can rise from level {present} to {level}. Nothing was changed.");
        } else {
            directory.raise_level(level).await?;
            println!(
                "The mesh is now at level {level}. No node can go back to a release without it."
            );
        }
        println!("{}", left_out(&releases, level));
        Ok(())
    }
}

fn obstacle(node: &NodeRelease) -> String {
    let NodeRelease { role, name, .. } = node;
    if !node.silent {
        format!("  {role} {name} runs {}; upgrade it", node.runs())
    } else if *role == net::Role::Directory.as_str() {
        format!("  {role} {name} is silent; start it, or replace it")
    } else {
        format!(
            "  {role} {name} is silent; start it, or if it is gone for good, run `spectramesh admin \
             revoke-certificate {name}`"
        )
    }
}

fn left_out(releases: &Releases, level: u16) -> String {
    let labs = releases.labs_below(level);
    if labs.is_empty() {
        return format!("Every lab supports level {level}.");
    }
    let lines = Vec::from_iter(labs.iter().map(|(lab, node)| match node.silent {
        true => format!("  {lab} is silent, and last ran {}", node.runs()),
        false => format!("  {lab} runs {}", node.runs()),
    }));
    format!(
        "Searches with the new options of level {level} will leave these labs out as `outdated`, \
         until they upgrade. All other searches still cover them.\n{}",
        lines.join("\n")
    )
}
