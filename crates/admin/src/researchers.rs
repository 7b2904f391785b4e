//! Researchers, whom a restored directory may have forgotten. A backup can bring them back, so
//! their removal is recorded all the same. The folder tells such a name from one that is misspelt
//! or free.

use anyhow::{bail, ensure};
use directory::{Admission, DirectoryError, NewResearcher};

use crate::files::is_present;
use crate::login::SETTINGS_FILE;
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

    /// Changes nothing if a name is misspelt or revoked.
    pub async fn add_to_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        let all = directory.researchers().await?;
        let is_absent = |name: &&String| all.binary_search_by(|one| one.name.cmp(name)).is_err();
        if names.iter().any(|name| is_absent(&name)) {
            let absentees = directory.absentees().await?;
            for name in names.iter().filter(is_absent) {
                ensure!(
                    absentees.lacks_only_token(name),
                    "no researcher is named {name}, or their token is revoked; `spectramesh admin \
                     researchers` lists them"
                );
            }
        }
        Ok(directory.set_group(group, names, true).await?)
    }

    /// Afterwards no token works under these names, and they are in no group.
    pub async fn revoke_researchers(&self, names: &[String]) -> anyhow::Result<()> {
        let (directory, given) = (self.directory().await?, self.given_tokens()?);
        for name in names {
            match directory.revoke_researcher(name).await {
                Err(DirectoryError::UnknownResearcher(_)) if given.has(name)? => {}
                outcome => outcome?,
            }
            directory.revoke_tokens(name, given.hashes_of(name)?).await?;
            directory.dismiss_by_name(name).await?;
            // Another administrator may have added the name, and this folder must not give it again.
            if !given.has(name)? {
                self.note_researcher(name, None)?;
            }
        }
        // Or, once this folder is restored, a claim could admit them as newcomers, who are named by
        // their addresses. This only marks that name as taken, so whoever has it keeps their token.
        if is_present(&self.path.join(SETTINGS_FILE))? {
            for (address, name) in self.addresses()? {
                if names.contains(&name) && directory::check_name(&address).is_ok() {
                    directory.revoke_tokens(&address, Vec::new()).await?;
                }
            }
        }
        // Last, so that a sync which was cut short finds them again.
        self.unlist(names)
    }

    /// Changes nothing if a name is misspelt.
    pub async fn remove_from_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let (directory, mut names) = (self.directory().await?, names.to_vec());
        let (given, mut forgotten) = (self.given_tokens()?, Vec::new());
        loop {
            match directory.set_group(group, &names, false).await {
                Err(DirectoryError::UnknownResearcher(name)) if given.has(&name)? => {
                    names.retain(|other| *other != name);
                    forgotten.push(name);
                }
                outcome => break outcome?,
            }
        }
        Ok(directory.exclude_forgotten(group, forgotten).await?)
    }
}
