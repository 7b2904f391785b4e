//! `spectramesh admin raise-level`: the step that ends an upgrade.

use std::collections::BTreeSet;
use std::time::Duration;

use admin::{AdminFolder, NodeRelease, Releases};
use anyhow::{Context, ensure};
use directory::{DirectoryClient, LastCheckIn};
use net::Role;
use tokio::time::{sleep, timeout};

const WAIT_FOR_SEATS: Duration = Duration::from_secs(30);
/// A lab that reaches the directory checks in sooner than this.
const WAIT_FOR_LABS: Duration = Duration::from_secs(5);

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
            return if self.dry_run { Ok(()) } else { await_keepers(&directory, &releases).await };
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
            let _ = timeout(WAIT_FOR_LABS, await_labs(&directory, &releases)).await;
            println!(
                "The mesh is now at level {level}. No node can go back to a release without it."
            );
        }
        println!("{}", left_out(&releases, level));
        if self.dry_run { Ok(()) } else { await_keepers(&directory, &releases).await }
    }
}

/// A lab refuses what needs the level until it has heard of that, and a script may ask at once.
async fn await_labs(directory: &DirectoryClient, releases: &Releases) -> anyhow::Result<()> {
    let labs = releases.nodes.iter().filter(|node| node.role == Role::Lab.as_str() && !node.silent);
    let running = BTreeSet::from_iter(labs.map(|node| &node.name));
    let raised = directory.cursor().await?;
    let is_unaware = |LastCheckIn { node, heard, .. }: &LastCheckIn| {
        running.contains(&node.name)
            && (heard.era != raised.era || heard.revision < raised.revision)
    };
    while directory.last_check_ins().await.iter().any(is_unaware) {
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// A backup is the upgrade's next step. Its restore waits only for the keepers that it knows.
async fn await_keepers(directory: &DirectoryClient, releases: &Releases) -> anyhow::Result<()> {
    let roles = [Role::Gateway, Role::Aggregator].map(Role::as_str);
    let keepers = releases.nodes.iter().filter(|node| roles.contains(&node.role));
    let all = BTreeSet::from_iter(keepers.clone().map(|node| node.name.clone()));
    let running = keepers.filter(|node| !node.silent).map(|node| node.name.clone()).collect();
    let advice = "repeat this command before you back up the directory";
    let awaited = directory.await_seats(&all, &running, WAIT_FOR_SEATS).await.context(advice)?;
    ensure!(
        awaited.is_empty(),
        "a restore would not yet wait for what these nodes have saved: {}; see that they run and \
         can write to their disks, and {advice}",
        Vec::from_iter(awaited).join(", ")
    );
    Ok(())
}

fn obstacle(node: &NodeRelease) -> String {
    let NodeRelease { role, name, .. } = node;
    if !node.silent {
        format!("  {role} {name} runs {}; upgrade it", node.runs())
    } else if *role == Role::Directory.as_str() {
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
