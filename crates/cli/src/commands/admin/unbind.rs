//! `spectramesh admin unbind-account`.

use admin::{AdminFolder, Unbinding, moment};
use anyhow::ensure;

use super::log::in_brackets;

#[derive(clap::Args)]
pub struct Unbind {
    /// The names to take from their accounts.
    #[arg(value_name = "RESEARCHER", required_unless_present = "all")]
    names: Vec<String>,
    /// Take every name, as after a change of the provider or of its client.
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// Let the accounts that have had these names get them again. This undoes a mistaken unbinding.
    #[arg(long)]
    allow_again: bool,
    /// Spare the accounts that got their names from this moment on, in milliseconds since 1970.
    /// `admin log` adds it, so that a repeat leaves the new owners alone.
    #[arg(long, value_name = "MOMENT")]
    before: Option<u64>,
}

impl Unbind {
    /// Returns the names that wait for an account. The logged `command` gets its moment.
    pub async fn run(
        self,
        folder: &AdminFolder,
        command: &mut Vec<String>,
    ) -> anyhow::Result<Vec<String>> {
        let now = moment();
        let before = self.before.unwrap_or(now);
        ensure!(before <= now, "--before is in the future; leave it out");
        command.extend(self.before.is_none().then(|| format!("--before={before}")));
        let order = Unbinding { names: self.names, before, allows_former: self.allow_again };
        let names = folder.unbind_accounts(&order).await?;
        println!(
            "Names that go to the next account with their address: {}{}.",
            names.len(),
            in_brackets(&names)
        );
        Ok(names)
    }
}
