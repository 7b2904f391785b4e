//! An invitation is a guest's certificate and key: it proves each side to the other, and is good
//! for one thing, once. The lab's own key is made at the lab.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use net::{Credentials, Identity, Role};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::AdminFolder;
use crate::files::{parse_toml, read_text, write_toml};

/// Version 1 had no `hosts`.
const VERSION: u32 = 2;

/// What the administrator sends to the lab.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    version: u32,
    pub lab: String,
    pub registrar: String,
    pub directory: Vec<String>,
    pub leaves: Vec<String>,
    pub region: Option<String>,
    /// The names for which the node will be certified. An invitation of version 1 does not say.
    pub hosts: Option<Vec<String>>,
    pub guest: Credentials,
}

/// What the invitation is good for. They stay with the administrator.
#[derive(Serialize, Deserialize)]
pub struct InvitationTerms {
    pub lab: String,
    pub node: String,
    /// Without one, a lab that is already a member keeps its own.
    pub contact: Option<String>,
    /// The names by which curators reach the node over HTTPS.
    pub hosts: Vec<String>,
    pub days: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InvitationRecord {
    pub terms: InvitationTerms,
    made: SystemTime,
    pub redeemed: Option<Redemption>,
}

/// Kept so that a lab whose answer was lost can ask again, with the same key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Redemption {
    pub request: String,
    pub certificate: String,
}

impl InvitationRecord {
    pub fn has_expired(&self) -> bool {
        self.made.elapsed().is_ok_and(|age| age > Duration::from_hours(24) * self.terms.days.into())
    }
}

impl Invitation {
    pub fn load(path: &Path) -> anyhow::Result<Invitation> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        // It may be a pipe, which can be read only once.
        let text = read_text(path)?;
        let Versioned { version } = parse_toml(&text, path)?;
        ensure!(
            (1..=VERSION).contains(&version),
            "the invitation is in format {version}, but this release reads up to {VERSION}; \
             install the release that the mesh's administrator runs"
        );
        parse_toml(&text, path)
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        Ok(write_toml(path, self)?)
    }
}

impl AdminFolder {
    /// `registrar` defaults to the settings', and so do `leaves` unless a `region` is given.
    pub async fn invite(
        &self,
        terms: InvitationTerms,
        registrar: Option<String>,
        leaves: Vec<String>,
        region: Option<String>,
    ) -> anyhow::Result<Invitation> {
        let registrar = (registrar.or(self.settings.registrar.clone()))
            .context("give --registrar the address at which `spectramesh admin serve` listens")?;
        let is_unplaced = leaves.is_empty() && region.is_none();
        let leaves = if is_unplaced { self.settings.leaves.clone() } else { leaves };
        if let Some(region) = &region
            && let Some(chart) = self.directory().await?.chart().await
        {
            ensure!(
                chart.stations.iter().any(|it| it.takes_labs && it.region == *region),
                "no leaf runs in a region named {region}; `spectramesh status` lists the regions"
            );
        }
        // Bad names and hosts are better found now than when the lab tries to join.
        let authority = self.authority()?.lasting_days(terms.days);
        authority.issue(&Identity::lab(&terms.node, LabId(0), &terms.lab), &terms.hosts)?;

        let identity = self.new_identity(Role::Guest, &terms.node).await?;
        let (guest, lab) = (authority.issue(&identity, &[])?, terms.lab.clone());
        // Revoking the node by name then withdraws its invitation too.
        self.note_issued(&identity, &[])?;
        let hosts = Some(terms.hosts.clone());
        let stub = InvitationRecord { terms, made: SystemTime::now(), redeemed: None };
        self.write_toml(&self.record("invitations", identity.serial), &stub)?;
        let directory = self.replicas.in_use();
        Ok(Invitation { version: VERSION, lab, registrar, directory, leaves, region, hosts, guest })
    }
}
