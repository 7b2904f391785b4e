//! An invitation is a guest's certificate and key: it proves each side to the other, and is good
//! for one thing, once. The lab's own key is made at the lab.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use directory::tree::Chart;
use directory::{Command, DirectoryClient, NewLab, Roster};
use net::{Authority, Credentials, Identity, Role};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::AdminFolder;
use crate::files::{is_present, parse_toml, read_text, read_toml, write_toml};
use crate::purpose::{InvitationTerms, Purpose, Standing};

const VERSION: u32 = 3;
/// Release 0.4.0 wrote this one too.
const OLDEST_VERSION: u32 = 2;

pub(crate) const TOO_OLD: &str = "release 0.3.0 or an earlier one wrote this invitation; ask the mesh's \
                                  administrator for another";

/// What the administrator sends to the lab.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    version: u32,
    pub lab: String,
    pub registrar: String,
    pub directory: Vec<String>,
    pub leaves: Vec<String>,
    pub region: Option<String>,
    /// The names for which the node will be certified.
    pub hosts: Vec<String>,
    /// How many other nodes the lab has at least. A node that knew of fewer would speak for the lab
    /// without them.
    #[serde(default)]
    pub peers: usize,
    /// Nothing but the node's folder can show that the bearer is the member of this name.
    #[serde(default)]
    pub needs_old_folder: bool,
    /// The serial number of the key that this revokes though the administrator did not say so. Only the
    /// folder that holds that key may use it.
    pub old_key: Option<u64>,
    pub guest: Credentials,
}

/// An invitation, and what its use will do.
pub struct Invited {
    pub invitation: Invitation,
    pub purpose: Purpose,
    /// The serial numbers of the keys that will be revoked.
    pub replaces: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InvitationRecord {
    pub terms: InvitationTerms,
    made: Made,
    /// Releases up to 0.3.0 did not note it, and their invitations are refused.
    pub purpose: Option<Purpose>,
    /// The node's live keys when this was written. It may take the place of no other.
    #[serde(default)]
    pub replaces: BTreeSet<u64>,
    /// The invitation of the lab's first node, if that had not joined when this was written.
    pub follows: Option<u64>,
    pub redeemed: Option<Redemption>,
}

/// When an invitation was written.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Made {
    At(SystemTime),
    /// Only release 0.4.0 wrote this.
    ToReplace {
        to_replace: SystemTime,
    },
}

/// Kept so that a lab whose answer was lost can ask again, with the same key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Redemption {
    pub request: String,
    pub certificate: String,
}

impl InvitationRecord {
    pub fn new(terms: InvitationTerms, purpose: Purpose) -> InvitationRecord {
        let (made, purpose) = (Made::At(SystemTime::now()), Some(purpose));
        let replaces = BTreeSet::new();
        InvitationRecord { terms, made, purpose, replaces, follows: None, redeemed: None }
    }

    pub fn made(&self) -> SystemTime {
        let (Made::At(made) | Made::ToReplace { to_replace: made }) = self.made;
        made
    }

    pub fn ends(&self) -> SystemTime {
        self.made() + Duration::from_hours(24) * self.terms.days.into()
    }

    pub fn has_expired(&self) -> bool {
        SystemTime::now() > self.ends()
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
        ensure!(version >= OLDEST_VERSION, TOO_OLD);
        ensure!(
            version <= VERSION,
            "the invitation is in format {version}, but this release reads up to {VERSION}; \
             install the release that the mesh's administrator runs"
        );
        parse_toml(&text, path)
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        Ok(write_toml(path, self)?)
    }
}

impl InvitationTerms {
    /// Bad names, contacts and hosts are better found now than when the lab tries to join.
    pub(crate) fn check(&self, authority: &Authority) -> anyhow::Result<()> {
        authority.issue(&Identity::lab(&self.node, LabId(0), &self.lab), &self.hosts)?;
        let (name, contact) = (self.lab.clone(), self.contact.clone().unwrap_or_default());
        Ok(Command::AddLabs(vec![NewLab { id: LabId(0), name, contact }]).validate()?)
    }
}

/// Without a `chart`, as before the mesh runs, any region passes.
pub(crate) fn check_region(region: &str, chart: Option<&Chart>) -> anyhow::Result<()> {
    ensure!(
        chart.is_none_or(|all| all.stations.iter().any(|it| it.takes_labs && it.region == region)),
        "no leaf runs in a region named {region}; `spectramesh status` lists the regions"
    );
    Ok(())
}

impl AdminFolder {
    /// Whether it may still be waiting to be used. A restored folder may have no record of it.
    pub fn awaits(&self, invitation: &Invitation) -> anyhow::Result<bool> {
        let record = self.invitation_record(&Identity::from_pem(&invitation.guest.certificate)?)?;
        Ok(record.is_none_or(|stub| stub.redeemed.is_none() && !stub.has_expired()))
    }

    /// `registrar` defaults to the settings', and so do `leaves` unless a `region` is given.
    pub async fn invite(
        &self,
        mut terms: InvitationTerms,
        said: Option<Purpose>,
        registrar: Option<String>,
        leaves: Vec<String>,
        region: Option<String>,
    ) -> anyhow::Result<Invited> {
        let registrar = self.registrar_or_usual(registrar)?;
        let directory = self.directory().await?;
        if let Some(region) = &region {
            check_region(region, directory.chart().await.as_deref())?;
        }
        let authority = self.authority()?.lasting_days(terms.days);
        terms.check(&authority)?;

        let roster = match directory.roster().await {
            // A new lab may be invited before the mesh runs. The registrar checks its name again.
            Err(_) if said != Some(Purpose::NewKey) && !self.has_certified(&terms.lab)? => {
                Roster::default()
            }
            read => read?,
        };
        let standing = self.standing_of(&terms.lab, &roster, &directory).await?;
        let purpose = standing.purpose(&terms, said)?;
        let (follows, first) =
            self.invitation_to_follow(&terms, purpose, &standing, &roster)?.unzip();
        // The contact still tells the lab if the first node's invitation is written again.
        terms.contact = terms.contact.or(first.and_then(|first| first.contact));
        let (node, contact) = (&terms.node, terms.contact.as_deref());
        let replaces = standing.live_keys_of(node);
        // A contact tells which lab is meant, but not that one of its machines is to be shut out.
        let old_key = replaces.first().copied().filter(|_| said.is_none());
        let needs_old_folder = old_key.is_some()
            || (standing.is_member && said.is_none() && !standing.has_contact(contact));

        // The node's key will have the guest's generation.
        let mut identity = self.new_identity(Role::Guest, node).await?;
        identity.generation = identity.generation.max(roster.revoked().generation_for(node));
        if purpose == Purpose::NewKey {
            let known = standing.keys().filter(|key| key.name == *node).map(|key| key.generation);
            identity.generation = known.fold(identity.generation, u32::max).saturating_add(1);
        }
        let guest = authority.issue(&identity, &[])?;
        let invitation = Invitation {
            peers: standing.nodes_beside(node).len().max(follows.is_some().into()),
            needs_old_folder,
            old_key,
            ..self.first_invitation(&terms, registrar, leaves, region, guest)
        };
        let stub = InvitationRecord::new(terms, purpose);
        let stub = InvitationRecord { follows, replaces: replaces.clone(), ..stub };
        self.note_invitation(&identity, &stub)?;
        Ok(Invited { invitation, purpose, replaces })
    }

    pub(crate) fn registrar_or_usual(&self, registrar: Option<String>) -> anyhow::Result<String> {
        (registrar.or(self.settings.registrar.clone()))
            .context("give --registrar the address at which `spectramesh admin serve` listens")
    }

    /// For the first node of a new lab.
    pub(crate) fn first_invitation(
        &self,
        terms: &InvitationTerms,
        registrar: String,
        leaves: Vec<String>,
        region: Option<String>,
        guest: Credentials,
    ) -> Invitation {
        let is_unplaced = leaves.is_empty() && region.is_none();
        Invitation {
            version: VERSION,
            lab: terms.lab.clone(),
            registrar,
            directory: self.replicas.in_use(),
            leaves: if is_unplaced { self.settings.leaves.clone() } else { leaves },
            region,
            hosts: terms.hosts.clone(),
            peers: 0,
            needs_old_folder: false,
            old_key: None,
            guest,
        }
    }

    /// From now on the registrar honours it.
    pub(crate) fn note_invitation(
        &self,
        guest: &Identity,
        stub: &InvitationRecord,
    ) -> anyhow::Result<()> {
        // Revoking the node by name then withdraws its invitation too.
        self.note_issued(guest, &[])?;
        self.write_toml(&self.record("invitations", guest.serial), stub)
    }

    fn has_certified(&self, lab: &str) -> anyhow::Result<bool> {
        Ok(self.all_certified()?.iter().flat_map(|key| &key.lab).any(|(_, name)| name == lab))
    }

    pub(crate) async fn standing_of(
        &self,
        lab: &str,
        roster: &Roster,
        directory: &DirectoryClient,
    ) -> anyhow::Result<Standing> {
        let mut keys = self.all_certified()?;
        // A restored folder may have forgotten these.
        keys.extend(directory.last_check_ins().await.into_iter().map(|seen| seen.node));
        Standing::of(lab, roster, keys)
    }

    /// A restored folder may have none.
    pub(crate) fn invitation_record(
        &self,
        guest: &Identity,
    ) -> anyhow::Result<Option<InvitationRecord>> {
        let path = self.record("invitations", guest.serial);
        is_present(&path)?.then(|| read_toml(&path)).transpose()
    }
}
