//! Which version of the messages a link carries.
//!
//! The dialer names its newest version. The acceptor answers with the lower of that and its own
//! newest, and each end refuses a version that is older than it can speak. The same numbers name the
//! mesh's [levels](crate::Level). `docs/design/levels.md` has the rules for adding one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The versions that a node speaks. One number covers every message between nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WireVersions {
    pub oldest: u16,
    pub newest: u16,
}

impl WireVersions {
    /// Raise `newest` when a release changes any message or file. `oldest` is the newest of the
    /// release before, since a lab may lag by one release.
    pub const SPOKEN: WireVersions = WireVersions { oldest: 17, newest: 18 };
}

impl fmt::Display for WireVersions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(out, "{}", self.newest),
            false => write!(out, "{} to {}", self.oldest, self.newest),
        }
    }
}

/// What a node runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub versions: WireVersions,
    pub release: String,
}

impl Build {
    pub fn supports(&self, level: u16) -> bool {
        level <= self.versions.newest
    }
}

impl fmt::Display for Build {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} (level {})", self.release, self.versions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Endpoint, Identity, Result, Role, Service};

    /// The version at both ends, or the dialer's error.
    async fn link(dialer: (u16, u16), acceptor: (u16, u16)) -> Result<u16> {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let node = |role, name: &str, (oldest, newest)| {
            let credentials = authority.issue(&Identity::node(role, name), &[]).unwrap();
            let config = credentials.save(&folder.path().join(name)).unwrap();
            Endpoint::speaking(WireVersions { oldest, newest }, &config).unwrap()
        };
        let (dialer, acceptor) =
            (node(Role::Gateway, "g", dialer), node(Role::Aggregator, "a", acceptor));
        let mut listener = acceptor.listen("127.0.0.1:0").await?;
        let dialled = dialer.dial(&listener.local_addr().to_string(), Service::Search).await?;
        assert_eq!(listener.accept().await.version(), dialled.version());
        Ok(dialled.version())
    }

    #[tokio::test]
    async fn a_link_takes_the_highest_version_that_both_ends_have() {
        for (one, other, common) in
            [((15, 15), (15, 15), 15), ((15, 17), (15, 16), 16), ((15, 19), (17, 17), 17)]
        {
            assert_eq!(link(one, other).await.unwrap(), common);
            assert_eq!(link(other, one).await.unwrap(), common);
        }
    }

    #[tokio::test]
    async fn ends_that_have_no_version_in_common_name_their_versions() {
        let error = link((14, 15), (16, 17)).await.unwrap_err().to_string();
        assert!(
            error.contains("too old for the peer, which speaks wire version 16 to 17"),
            "{error}"
        );
        let error = link((16, 17), (14, 15)).await.unwrap_err().to_string();
        assert!(error.contains("wire version 15 and this node 16 to 17"), "{error}");
    }
}
