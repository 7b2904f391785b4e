//! Researchers, whom a restored directory may have forgotten. A backup can bring them back, so
//! their removal is recorded all the same. The folder tells such a name from one that is misspelt
//! or free.

use anyhow::{Context, ensure};
use directory::{Admission, DirectoryError, NewResearcher};

use crate::files::{is_present, read_text};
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
        ensure!(
            is_same_person || !self.has_added(name)?,
            DirectoryError::TakenName(name.to_owned())
        );
        let (earlier, token) = (self.token_hashes(name)?, Token::generate());
        let directory = self.directory().await?;
        let researcher = NewResearcher { name: name.to_owned(), token_hash: token.hash };
        directory.admit_researcher(Admission { researcher, is_same_person, expires }).await?;
        // Only now, so that a command that fails takes no name. Nobody has seen the token yet.
        self.save_token_hashes(name, self.token_hashes(name)?.iter().chain([&token.hash]))?;
        if !earlier.is_empty() {
            directory.revoke_tokens(name, earlier).await?;
        }
        Ok(token)
    }

    /// Changes nothing if a name is misspelt or revoked.
    pub async fn add_to_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        let all = directory.researchers().await?;
        for name in names {
            ensure!(
                all.binary_search_by(|one| one.name.cmp(name)).is_ok(),
                "no researcher is named {name}, or their token is revoked; `spectramesh admin \
                 researchers` lists them"
            );
        }
        Ok(directory.set_group(group, names, true).await?)
    }

    /// Afterwards no token works under this name, and it is in no group.
    pub async fn revoke_researcher(&self, name: &str) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        match directory.revoke_researcher(name).await {
            Err(DirectoryError::UnknownResearcher(_)) if self.has_added(name)? => {}
            outcome => outcome?,
        }
        let hashes = self.token_hashes(name)?;
        directory.revoke_tokens(name, hashes.clone()).await?;
        // Another administrator may have added the name, and this folder must not give it again.
        if !self.has_added(name)? {
            self.save_token_hashes(name, hashes.iter())?;
        }
        Ok(())
    }

    /// Changes nothing if a name is misspelt.
    pub async fn remove_from_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let (directory, mut names) = (self.directory().await?, names.to_vec());
        let mut forgotten = Vec::new();
        loop {
            match directory.set_group(group, &names, false).await {
                Err(DirectoryError::UnknownResearcher(name)) if self.has_added(&name)? => {
                    names.retain(|other| *other != name);
                    forgotten.push(name);
                }
                outcome => break outcome?,
            }
        }
        Ok(directory.exclude_forgotten(group, forgotten).await?)
    }

    fn has_added(&self, name: &str) -> anyhow::Result<bool> {
        is_present(&self.record("researchers", name))
    }

    /// Of the tokens that were made here for this name.
    fn token_hashes(&self, name: &str) -> anyhow::Result<Vec<[u8; 32]>> {
        let path = self.record("researchers", name);
        let text = if is_present(&path)? { read_text(&path)? } else { String::new() };
        let hashes = text.lines().map(|line| blake3::Hash::from_hex(line).map(Into::into));
        let failure = || format!("{} is damaged; empty it, and repeat the command", path.display());
        hashes.collect::<Result<_, _>>().with_context(failure)
    }

    fn save_token_hashes<'a>(
        &self,
        name: &str,
        hashes: impl Iterator<Item = &'a [u8; 32]>,
    ) -> net::Result<()> {
        let lines: String = hashes.map(|hash| format!("{}\n", blake3::Hash::from(*hash))).collect();
        net::replace_file(&self.record("researchers", name), &lines, 0o600)
    }
}
