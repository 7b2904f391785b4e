//! How every command that removes something ends: it says who has not confirmed that.

use std::collections::BTreeSet;
use std::process::ExitCode;

use admin::AdminFolder;
use anyhow::Context;
use directory::{Era, Unheard};

/// The exit status when a removal is recorded, and is not yet in force everywhere or safe from a restore.
pub const NOT_EVERYWHERE: u8 = 3;

/// `era` is the directory's before the removal was made.
pub async fn await_it(
    folder: &AdminFolder,
    era: Era,
    retired_at: Option<&str>,
) -> anyhow::Result<Unheard> {
    folder.await_removals(era, retired_at).await.context(
        "the removal was recorded, but other nodes may not have heard of it, and a restore could \
         undo it; repeat this command when the directory answers again, and before you give out a \
         new key or token",
    )
}

pub fn listed(names: &BTreeSet<String>) -> String {
    match names.is_empty() {
        true => "none".to_owned(),
        false => Vec::from_iter(names.iter().map(String::as_str)).join(", "),
    }
}

/// Warns if too few have saved it. The caller speaks of those that have not heard.
pub fn exit_code(unheard: &Unheard) -> ExitCode {
    if !unheard.keepers.is_empty() {
        eprintln!(
            "warning: too few gateways and aggregators have saved this, so a restore of the \
             directory could undo it. These have not: {}. Each saves it by itself once it is \
             connected again. Check with `spectramesh admin check-removals`. If they are revoked or \
             gone for good, see `spectramesh admin recover --help`.",
            listed(&unheard.keepers)
        );
    }
    if unheard.is_settled() { ExitCode::SUCCESS } else { ExitCode::from(NOT_EVERYWHERE) }
}

/// Each of the `unreached` says whom a command has missed, which makes its `code` 3.
pub fn name_unreached(unreached: &[String], code: ExitCode) -> ExitCode {
    unreached.iter().for_each(|it| eprintln!("warning: {}.", client::printable(it)));
    if unreached.is_empty() { code } else { ExitCode::from(NOT_EVERYWHERE) }
}

/// For all but retirements.
pub async fn finish(folder: &AdminFolder, era: Era) -> anyhow::Result<ExitCode> {
    let unheard = await_it(folder, era, None).await?;
    if !unheard.have_hits_stopped {
        eprintln!(
            "warning: this is recorded, but these gateways have not confirmed it, and may go on as \
             before: {}. Each hears by itself once it is connected again. Stop them if you cannot \
             wait, or check with `spectramesh admin check-removals`.",
            listed(&unheard.gateways)
        );
    }
    Ok(exit_code(&unheard))
}
