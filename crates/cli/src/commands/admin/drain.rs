//! `spectramesh admin drain`: moving all work off an aggregator or a region.

use std::process::ExitCode;
use std::time::Duration;

use admin::{AdminFolder, Draining};

/// Nodes leave within about 15 s.
const PATIENCE: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Drain {
    /// The name of a leaf or a regional.
    #[arg(group = "what")]
    aggregator: Option<String>,
    /// All the running aggregators of this region.
    #[arg(long, group = "what", value_name = "NAME")]
    region: Option<String>,
    /// End the draining, so that nodes come back.
    #[arg(long)]
    undo: bool,
}

impl Drain {
    pub async fn run(self, folder: &AdminFolder) -> anyhow::Result<ExitCode> {
        let is_region = self.region.is_some();
        let what = self.aggregator.or(self.region).expect("one of them is required");
        let Draining { is_done, states, stranded_gateways } =
            folder.drain(&what, is_region, !self.undo, PATIENCE).await?;
        for state in states {
            let (name, children) = (state.name, state.children.join(", "));
            if state.is_draining == self.undo {
                println!("{name} has not obeyed. Repeat the command.");
            } else if self.undo {
                println!("{name} takes work again.");
            } else if children.is_empty() && !stranded_gateways.is_empty() {
                println!("{name} is draining.");
            } else if children.is_empty() {
                println!("{name} is drained, and can be stopped.");
            } else {
                println!(
                    "{name} is draining. These have found no other that they may dial: {children}."
                );
            }
        }
        if !stranded_gateways.is_empty() {
            println!(
                "These gateways reach some labs through no other regional, and may lack them now: {}. \
                 Let them dial another, or repeat the command with --undo.",
                stranded_gateways.join(", ")
            );
        }
        Ok(ExitCode::from(if is_done { 0 } else { 3 }))
    }
}
