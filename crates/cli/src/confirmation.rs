//! Asking before a step that cannot be undone.

use std::io::stdin;

use anyhow::ensure;

#[derive(clap::Args)]
pub struct Confirmation {
    /// Do not ask first.
    #[arg(short, long)]
    yes: bool,
}

impl Confirmation {
    pub fn is_needed(&self) -> bool {
        !self.yes
    }

    /// Fails unless the answer is yes, and so also when nobody is there to answer.
    pub fn ask(&self, question: &str) -> anyhow::Result<()> {
        if self.yes {
            return Ok(());
        }
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        stdin().read_line(&mut answer)?;
        let is_yes = ["y", "yes"].contains(&answer.trim().to_ascii_lowercase().as_str());
        ensure!(is_yes, "nothing was changed; answer y, or pass --yes in a script");
        Ok(())
    }
}
