//! `admin retire`, which says who has not heard of it.

use std::process::ExitCode;

use admin::AdminFolder;
use directory::Unheard;

use super::removal::{self, listed};
use crate::confirmation::Confirmation;

#[derive(clap::Args)]
pub struct Retirement {
    lab: String,
    deposit: u32,
    /// At least 12 digits of the deposit's digest, as the lab's `lab deposits` shows it. It is
    /// required once the lab's numbers have been given anew after a restore.
    #[arg(long)]
    digest: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl Retirement {
    pub async fn run(self, folder: &AdminFolder) -> anyhow::Result<ExitCode> {
        let Retirement { lab, deposit, digest, confirmation, json } = self;
        if confirmation.is_needed() {
            confirmation.ask(&question_before_retiring(folder, &lab, deposit).await?)?;
        }
        let directory = folder.directory().await?;
        let era = directory.era().await?;
        match digest {
            Some(digits) => directory.retire_by_digest(&lab, deposit, &digits).await?,
            None => directory.retire_deposit(&lab, deposit).await?,
        }
        let unheard = removal::await_it(folder, era, Some(&lab)).await?;
        let Unheard { have_hits_stopped, gateways, lab_nodes, .. } = &unheard;
        if json {
            let outcome = serde_json::json!({"lab": lab, "deposit": deposit, "hits_stopped": have_hits_stopped,
                "unheard_gateways": gateways, "unheard_lab_nodes": lab_nodes});
            println!("{outcome}");
        } else {
            println!("Retired deposit {deposit} of {lab}.");
        }
        let names = format!(
            "Gateways that have not confirmed it: {}. Nodes of {lab} that have not: {}.",
            listed(gateways),
            listed(lab_nodes)
        );
        if *have_hits_stopped {
            eprintln!("Enough nodes have heard to stop its hits everywhere. {names}");
        } else {
            eprintln!(
                "warning: the retirement is recorded, but its hits may go on. {names} Each hears by \
             itself once it is connected again. If you cannot wait, stop those gateways, or those nodes \
             and any machine of {lab} that was revoked or replaced. Repeat this command to check."
            );
        }
        Ok(removal::exit_code(&unheard))
    }
}

/// Says whether the lab has reported a loss, since a deposit that it still has can be mended.
async fn question_before_retiring(
    folder: &AdminFolder,
    lab: &str,
    deposit: u32,
) -> anyhow::Result<String> {
    let labs = folder.overview().await?.labs.unwrap_or_default();
    let report = match labs.into_iter().find(|line| line.name == lab).map(|line| line.trouble) {
        Some(Some(trouble)) => format!("The state of {lab} is \"{trouble}\".\n"),
        Some(None) => format!("{lab} reports NO lost deposit.\n"),
        None => String::new(),
    };
    Ok(format!(
        "{report}A retired deposit is never searched again, and its file cannot be deposited \
         again.\nRetire deposit {deposit} of {lab} for good?"
    ))
}
