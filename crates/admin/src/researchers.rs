//! Researchers, whom a restored directory may have forgotten. A backup can bring them back, so
//! their removal is recorded all the same. The folder tells such a name from one that is misspelt
//! or free.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use directory::{AddressHash, Admission, DirectoryError, NewResearcher};

use crate::intake::second_name_advice;
use crate::{AdminFolder, Token};

impl AdminFolder {
    /// Gives the researcher a token, which ends at `expires`, in seconds since 1970. A name that
    /// anybody has or had is given only to the same person, whose earlier tokens then stop working.
    pub async fn add_researcher(
        &self,
        name: &str,
        is_same_person: bool,
        expires: Option<u64>,
    ) -> anyhow::Result<Token> {
        directory::check_name(name)?;
        let given = self.given_tokens()?;
        ensure!(is_same_person || !given.has(name)?, DirectoryError::TakenName(name.to_owned()));
        if !is_same_person && let Some(taken) = given.spellings()?.get(&name.to_ascii_lowercase()) {
            bail!(directory::misspelt(name, taken));
        }
        let (earlier, token) = (given.hashes_of(name)?, Token::generate());
        let directory = self.directory().await?;
        let researcher = NewResearcher { name: name.to_owned(), token_hash: token.hash };
        directory.admit_researcher(Admission { researcher, is_same_person, expires }).await?;
        // Only now, so that a command that fails takes no name. Nobody has seen the token yet.
        self.note_researcher(name, Some(token.hash))?;
        if !earlier.is_empty() {
            directory.revoke_tokens(name, earlier).await?;
        }
        Ok(token)
    }

    /// Says whose the address is, so that no claim admits them under a second name.
    pub async fn give_address(&self, name: &str, address: &str) -> anyhow::Result<()> {
        let _alone = self.lock()?;
        let mut register = self.register(self.directory().await?).await?;
        ensure!(register.is_known(name)?, DirectoryError::UnknownResearcher(name.to_owned()));
        register.note_addresses([(address.to_ascii_lowercase(), name.to_owned())].into())?;
        register.save().await
    }

    /// Fails if the address has another name already.
    pub async fn check_address(&self, name: &str, address: &str) -> anyhow::Result<()> {
        let people = self.register(self.directory().await?).await?.people;
        // A command that is repeated after a restore makes no new pair.
        if people.named_by(&AddressHash::of(address)).any(|it| it == name) {
            return Ok(());
        }
        if let Some(other) = people.second_name(name, address) {
            bail!(second_name_advice(name, &other));
        }
        match people.listed_with(&AddressHash::of(address)).find(|it| *it != name) {
            Some(other) => bail!("{other} is listed with that address"),
            None => Ok(()),
        }
    }

    /// Changes nothing if a name is misspelt or revoked.
    pub async fn add_to_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        let all = directory.researchers().await?;
        let is_absent = |name: &&String| all.binary_search_by(|one| one.name.cmp(name)).is_err();
        if names.iter().any(|name| is_absent(&name)) {
            let (register, mut forgotten) = (self.register(directory.clone()).await?, Vec::new());
            for name in BTreeSet::from_iter(names.iter().filter(is_absent)) {
                if register.records.lacks_only_token(name) && !register.is_revoked(name)? {
                    continue;
                }
                // Their next login would bring them back, and without this group.
                ensure!(
                    register.records.is_taken(name) && register.may_log_in(name)?,
                    "no researcher is named {name}, or their token is revoked; `spectramesh admin \
                     researchers` lists them"
                );
                forgotten.push(name);
            }
            register.hold_places(&forgotten).await?;
        }
        Ok(directory.set_group(group, names, true).await?)
    }

    /// Afterwards no token works under these names, and they are in no group. It returns a sentence
    /// for each way in which one of these people may still get in.
    pub async fn revoke_researchers(&self, names: &[String]) -> anyhow::Result<Vec<String>> {
        let (directory, given) = (self.directory().await?, self.given_tokens()?);
        for name in names {
            match directory.revoke_researcher(name).await {
                Err(DirectoryError::UnknownResearcher(_))
                    if given.has(name)? || directory.absentees().await?.is_taken(name) => {}
                outcome => outcome?,
            }
            directory.revoke_tokens(name, given.hashes_of(name)?).await?;
            directory.dismiss_by_name(name).await?;
            // Another administrator may have added the name, and this folder must not give it again.
            if !given.has(name)? {
                self.note_researcher(name, None)?;
            }
        }
        // Last, so that a sync which was cut short finds them again.
        let ended = self.end_logins(names).await;
        ended.context("the tokens are revoked, but a login may give new ones; repeat the command")
    }

    async fn end_logins(&self, names: &[String]) -> anyhow::Result<Vec<String>> {
        if !self.offers_logins()? && self.login_list()?.is_empty() {
            return Ok(Vec::new());
        }
        let _alone = self.lock()?;
        let mut register = self.register(self.directory().await?).await?;
        for name in names {
            if register.people.listing(name).is_some() {
                register.people.amend(name, |it| it.is_listed = false);
            }
        }
        register.save().await?;
        let names = BTreeSet::from_iter(names);
        // Or, once this folder is restored, a claim could admit them as newcomers, who are named by
        // their addresses. This only marks that name as taken, so whoever has it keeps their token.
        for (address, name) in self.addresses()? {
            if names.contains(&name) && directory::check_name(&address).is_ok() {
                register.directory.revoke_tokens(&address, Vec::new()).await?;
            }
        }

        let (people, mut unreached) = (&register.people, Vec::new());
        for (name, other) in people.sharing_an_address(&names) {
            let way = match register.may_log_in(other)? {
                true => "can log in",
                false if register.records.has_live_token(other) => "has a token",
                false => continue,
            };
            unreached.push(format!(
                "an address of {name} {way} as {other}, who is not revoked. If that is the same \
                 person, run `admin revoke-researcher {other}`"
            ));
        }
        // Settings that cannot be read may admit people too.
        if !matches!(self.groups_of_guests(), Ok(None)) {
            let known = people.with_an_address();
            let is_unknown = |name: &&String| {
                !known.contains(name) && !people.is_owned(name) && !name.contains('@')
            };
            unreached.extend(names.into_iter().filter(is_unknown).map(|name| {
                format!(
                    "the address of {name} is not known, so a claim may admit them under a new name. \
                     Run `admin revoke-researcher {name} --email ADDRESS`, unless that is no person"
                )
            }));
        }
        Ok(unreached)
    }

    /// Changes nothing if a name is misspelt.
    pub async fn remove_from_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let (directory, mut names) = (self.directory().await?, names.to_vec());
        let (given, mut forgotten) = (self.given_tokens()?, Vec::new());
        loop {
            match directory.set_group(group, &names, false).await {
                Err(DirectoryError::UnknownResearcher(name))
                    if given.has(&name)? || directory.absentees().await?.is_taken(&name) =>
                {
                    names.retain(|other| *other != name);
                    forgotten.push(name);
                }
                outcome => break outcome?,
            }
        }
        Ok(directory.exclude_forgotten(group, forgotten).await?)
    }
}
