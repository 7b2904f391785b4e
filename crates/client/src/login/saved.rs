//! The file in which `spectramesh login` leaves a token for the command and for Python.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use files::Access;
use serde::{Deserialize, Serialize};

use super::Grant;
use crate::{Credentials, Error};

const FILE: &str = "login.json";
/// The authorities of the gateways: the mesh's, and any that the researcher has named.
const AUTHORITIES: &str = "authorities.pem";

#[derive(Serialize, Deserialize)]
pub struct SavedLogin {
    /// The login service's address.
    pub service: String,
    /// The authority that the researcher has named for it.
    pub ca: Option<PathBuf>,
    #[serde(flatten)]
    pub grant: Grant,
}

impl SavedLogin {
    /// `$XDG_CONFIG_HOME/spectramesh`, or else `~/.config/spectramesh`.
    fn folder() -> Option<PathBuf> {
        let named = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from);
        let usual = || Some(std::env::home_dir()?.join(".config"));
        Some(named.filter(|it| it.is_absolute()).or_else(usual)?.join("spectramesh"))
    }

    /// Nothing if this user has never logged in.
    pub fn load() -> Result<Option<SavedLogin>, Error> {
        use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
        let Some(path) = Self::folder().map(|it| it.join(FILE)) else { return Ok(None) };
        match fs::read(&path) {
            // A service's user may have no home of its own.
            Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
                Ok(None)
            }
            Err(error) => Err(Error::File(path, error)),
            Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(|_| {
                let advice = "run `spectramesh login URL` again";
                Error::Login(format!("{} is damaged; {advice}", path.display()))
            }),
        }
    }

    /// Makes the folder. A login ends the earlier token, so call this before it too.
    pub fn prepare() -> Result<PathBuf, Error> {
        let homeless = || Error::Login("set HOME or XDG_CONFIG_HOME, to save the login in".into());
        let folder = Self::folder().ok_or_else(homeless)?;
        (fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder))
            .and_then(|()| tempfile::tempfile_in(&folder))
            .map_err(|error| unwritable(&folder, error))?;
        Ok(folder)
    }

    /// Returns the file, which only this user can read.
    pub fn save(&self) -> Result<PathBuf, Error> {
        let (folder, mut authorities) = (Self::prepare()?, self.grant.authority.clone());
        if let Some(ca) = &self.ca {
            authorities += &fs::read_to_string(ca).map_err(|it| Error::File(ca.clone(), it))?;
        }
        let text = serde_json::to_string_pretty(self).map_err(|it| Error::Login(it.to_string()))?;
        for (name, text) in [(AUTHORITIES, authorities), (FILE, text)] {
            files::replace(&folder.join(name), text.as_bytes(), Access::Secret)
                .map_err(|error| unwritable(&folder, error))?;
        }
        Ok(folder.join(FILE))
    }

    /// For these gateways, or else for all of the login's. Nothing if one of them is not the
    /// login's, since its token is sent nowhere else.
    pub fn credentials(&self, urls: Option<Vec<String>>) -> Result<Option<Credentials>, Error> {
        let Grant { token, gateways, expires, .. } = &self.grant;
        let urls = urls.unwrap_or_else(|| gateways.clone());
        if !urls.iter().all(|url| gateways.iter().any(|own| own == url.trim_end_matches('/'))) {
            return Ok(None);
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        if now.cast_signed() >= *expires {
            return Err(Error::Login("your login has ended; run `spectramesh login`".into()));
        }
        let authority = Self::folder().map(|it| it.join(AUTHORITIES));
        Ok(Some(Credentials { authority, ..Credentials::new(urls, token) }))
    }

    /// Likewise, of the login that is saved, if there is one.
    pub fn find(urls: Option<Vec<String>>) -> Result<Option<Credentials>, Error> {
        Self::load()?.map_or(Ok(None), |login| login.credentials(urls))
    }
}

fn unwritable(folder: &Path, error: io::Error) -> Error {
    Error::Login(format!("cannot save the login in {}: {error}", folder.display()))
}
