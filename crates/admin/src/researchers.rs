//! Researchers, whom a restored directory may have forgotten. Their tokens then do not work, so
//! there is nothing to take away. The folder tells such a name from one that is misspelt.

use directory::{DirectoryError, NewResearcher};

use crate::files::is_present;
use crate::{AdminFolder, Token};

impl AdminFolder {
    /// Gives the researcher a new token, which replaces any earlier one.
    pub async fn add_researcher(&self, name: &str) -> anyhow::Result<Token> {
        directory::check_name(name)?;
        net::replace_file(&self.record("researchers", name), "", 0o600)?;
        let token = Token::generate();
        let researcher = NewResearcher { name: name.to_owned(), token_hash: token.hash };
        self.directory().await?.add_researchers(vec![researcher]).await?;
        Ok(token)
    }

    /// Afterwards no token works under this name.
    pub async fn revoke_researcher(&self, name: &str) -> anyhow::Result<()> {
        match self.directory().await?.revoke_researcher(name).await {
            Err(DirectoryError::UnknownResearcher(_)) if self.has_added(name)? => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Changes nothing if a name is misspelt.
    pub async fn remove_from_group(&self, group: &str, names: &[String]) -> anyhow::Result<()> {
        let (directory, mut names) = (self.directory().await?, names.to_vec());
        loop {
            match directory.set_group(group, &names, false).await {
                Err(DirectoryError::UnknownResearcher(name)) if self.has_added(&name)? => {
                    names.retain(|other| *other != name);
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    fn has_added(&self, name: &str) -> anyhow::Result<bool> {
        is_present(&self.record("researchers", name))
    }
}
