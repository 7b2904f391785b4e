//! Researchers, whom a restored directory may have forgotten. A backup can bring them back, so
//! their removal is recorded all the same. The folder tells such a name from one that is misspelt.

use anyhow::Context;
use directory::{DirectoryError, NewResearcher};

use crate::files::{is_present, read_text};
use crate::{AdminFolder, Token};

impl AdminFolder {
    /// Gives the researcher a new token, which replaces any earlier one.
    pub async fn add_researcher(&self, name: &str) -> anyhow::Result<Token> {
        directory::check_name(name)?;
        let (earlier, token) = (self.token_hashes(name)?, Token::generate());
        self.save_token_hashes(name, earlier.iter().chain([&token.hash]))?;
        let directory = self.directory().await?;
        let researcher = NewResearcher { name: name.to_owned(), token_hash: token.hash };
        directory.add_researchers(vec![researcher]).await?;
        directory.revoke_tokens(earlier).await?;
        Ok(token)
    }

    /// Afterwards no token works under this name.
    pub async fn revoke_researcher(&self, name: &str) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        match directory.revoke_researcher(name).await {
            Err(DirectoryError::UnknownResearcher(_)) if self.has_added(name)? => {}
            outcome => outcome?,
        }
        Ok(directory.revoke_tokens(self.token_hashes(name)?).await?)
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
