//! Taking names from the accounts that have logged in under them.

use anyhow::{Context, ensure};
use net::Level;

use crate::AdminFolder;
use crate::people::Register;

pub struct Unbinding {
    /// Every name, if there is none.
    pub names: Vec<String>,
    /// Accounts that got their names from this [moment](crate::moment) on keep them. So a repeated
    /// command leaves the rightful owner alone.
    pub before: u64,
    /// Whether the same accounts may get the names again.
    pub allows_former: bool,
}

impl AdminFolder {
    /// Ends their tokens too. Returns the names that now wait for an account.
    pub async fn unbind_accounts(&self, order: &Unbinding) -> anyhow::Result<Vec<String>> {
        let _alone = self.lock()?;
        let mut register = self.register(self.directory().await?).await?;
        self.require_logins()?;
        ensure!(
            register.keeps_enrolments(),
            "an account can be unbound only from level {} on; see `spectramesh admin raise-level \
             --help`. Until then, revoke the researcher",
            Level::FOURTH
        );
        let people = &mut register.people;
        let has_had_owner = |name: &String| people.all_owners_of(name).next().is_some();
        if let Some(name) = order.names.iter().find(|name| !has_had_owner(name)) {
            anyhow::bail!("nobody has logged in as {name}, so nothing was changed");
        }
        let mut names = order.names.clone();
        if names.is_empty() {
            names.extend(people.who_log_in().into_iter().cloned());
        }
        names.sort_unstable();
        names.dedup();
        names.retain(|name| people.all_owners_of(name).any(|it| it.since < order.before));
        for name in &names {
            people.amend(name, |it| {
                if it.unbound_at <= order.before {
                    (it.unbound_at, it.allows_former) = (order.before, order.allows_former);
                }
            });
        }
        register.save().await?;

        // Read again, since the account may have logged in meanwhile.
        let Register { directory, given, .. } = register;
        let register = self.register(directory).await.context(UNFINISHED)?;
        names.retain(|name| !register.people.is_owned(name));
        let holders = names.iter().filter(|name| register.records.has_live_token(name));
        register.hold_places(&Vec::from_iter(holders)).await.context(UNFINISHED)?;
        register.end_forgotten_tokens(&Vec::from_iter(&names), &given).await.context(UNFINISHED)?;
        Ok(names)
    }
}

const UNFINISHED: &str = "the accounts are unbound, but their tokens may work; repeat the command";
