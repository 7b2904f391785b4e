//! Revoking keys, and the folder's own record of those that are revoked.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::Context;
use directory::Hearing;
use net::{Endpoint, Revoked};

use crate::AdminFolder;

impl AdminFolder {
    pub async fn revoke_certificate(&self, serial: u64) -> anyhow::Result<()> {
        self.directory().await?.revoke_certificate(serial).await?;
        self.remember(Revoked { serials: [serial].into(), ..Revoked::default() });
        Ok(())
    }

    /// Has `endpoint` shut out all whom the replicas do, and remembers them for when none answers.
    pub(crate) async fn hear_of_revocations(&self, endpoint: &Endpoint) {
        Hearing::new(endpoint, &self.settings.directory).ask().await;
        self.remember(endpoint.revoked());
    }

    pub(crate) fn known_revoked(&self) -> anyhow::Result<Revoked> {
        let path = self.revoked_file();
        let failure = || format!("cannot read {}; delete it if it is damaged", path.display());
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Revoked::default()),
            read => serde_json::from_slice(&read.with_context(failure)?).with_context(failure),
        }
    }

    /// A failure stops nothing, since the directory has it all, and `status` must work in a folder
    /// that cannot be written.
    pub(crate) fn remember(&self, mut revoked: Revoked) {
        let saved = self.known_revoked().and_then(|known| {
            revoked.merge(known.clone());
            if revoked != known {
                net::replace_file(&self.revoked_file(), &serde_json::to_string(&revoked)?, 0o644)?;
            }
            Ok(())
        });
        if let Err(error) = saved {
            tracing::warn!(%error, "cannot save the folder's copy of the revocations");
        }
    }

    fn revoked_file(&self) -> PathBuf {
        self.path.join("revoked.json")
    }
}
