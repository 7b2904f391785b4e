//! Revoking keys, and the folder's own record of those that are revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use directory::{DirectoryClient, Hearing};
use net::{Endpoint, Identity, Revoked, Role};

use crate::registrar::serial_for;
use crate::{AdminFolder, Invitation};

impl AdminFolder {
    /// Revokes what `what` stands for: a node's name, a PEM file, an invitation or a serial number.
    /// Returns the serial numbers that are known; a name covers its other certificates too. With each
    /// comes whether anybody here knows of such a certificate.
    pub async fn revoke_certificates(&self, what: &str) -> anyhow::Result<BTreeMap<u64, bool>> {
        let directory = self.directory().await?;
        let mut named = self.certified_as(what)?;
        let running =
            Vec::from_iter(directory.last_check_ins().await.into_iter().map(|it| it.node));
        named.extend(running.iter().filter(|node| node.name == what).cloned());
        self.require_one_owner(what, &named)?;
        let serials = self.serials_of(what, &named, &directory).await?;
        let own = self.endpoint()?.identity().clone();
        ensure!(
            own.name != what && !serials.contains(&own.serial),
            "revoking the administrator's own certificate would lock you out of the mesh"
        );

        let mut revoked = Revoked { serials: serials.clone(), ..Revoked::default() };
        if let Some(known) = named.iter().map(|node| node.generation).max() {
            let current = directory.roster().await?.revoked().generation_for(what);
            let latest = known.max(current).max(self.known_revoked()?.generation_for(what));
            let below = latest.saturating_add(1);
            directory.revoke_name(what, below, serials.iter().copied().collect()).await?;
            revoked.add_name(what.to_owned(), below);
        } else if let Some(serial) = serials.first() {
            directory.revoke_certificate(*serial).await?;
        }
        self.remember(revoked);
        let certified = self.all_certified().unwrap_or_default();
        // A key that nobody here knows may be a replica's.
        let role_of = |serial| certified.iter().chain(&running).find(|it| it.serial == serial);
        if serials.iter().any(|it| role_of(*it).is_none_or(|node| node.role == Role::Directory)) {
            self.directory().await?.add_seal_key().await.context(
                "it is revoked, but a replica's disk still has the key that seals revocations; \
                 repeat this command",
            )?;
        }
        let is_known = |serial: u64| what.parse() != Ok(serial) || role_of(serial).is_some();
        Ok(serials.into_iter().map(|serial| (serial, is_known(serial))).collect())
    }

    /// A new identity, which no revocation of its name so far covers. It needs no directory, which
    /// may not exist yet.
    pub async fn new_identity(&self, role: Role, name: &str) -> anyhow::Result<Identity> {
        if let Ok(endpoint) = self.endpoint() {
            self.hear_of_revocations(&endpoint).await;
        }
        let generation = self.known_revoked()?.generation_for(name);
        Ok(Identity { generation, ..Identity::node(role, name) })
    }

    /// Has `endpoint` shut out all whom the replicas do, and remembers them for when none answers.
    pub(crate) async fn hear_of_revocations(&self, endpoint: &Endpoint) {
        let hearing = Hearing::new(endpoint, self.replicas.clone());
        self.hear_through(&hearing, endpoint).await;
    }

    /// It also learns where the replicas are, and asks again if one has moved.
    pub(crate) async fn hear_through(&self, hearing: &Hearing, endpoint: &Endpoint) {
        hearing.ask().await;
        let chart = hearing.chart().await.inspect(|chart| self.note_aggregators(chart));
        if chart.is_some_and(|chart| self.follow_replicas(&chart)) {
            hearing.ask().await;
        }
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
                self.write(&self.revoked_file(), &serde_json::to_string(&revoked)?, 0o644)?;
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

    /// Two labs may each have a node of one name, or an invitation for one. A revocation of that name
    /// would shut both out.
    fn require_one_owner(&self, name: &str, named: &[Identity]) -> anyhow::Result<()> {
        let revoked = self.known_revoked()?;
        let mut owners: BTreeMap<String, BTreeSet<u64>> = BTreeMap::new();
        for node in named.iter().filter(|node| !revoked.covers(node)) {
            let owner = match (&node.lab, node.role) {
                (Some((_, lab)), _) => format!("lab {lab}"),
                (None, Role::Guest) => match self.invitation_record(node)? {
                    Some(stub) if stub.redeemed.is_none() => format!("lab {}", stub.terms.lab),
                    _ => continue,
                },
                (None, role) => role.to_string(),
            };
            owners.entry(owner).or_default().insert(node.serial);
        }
        ensure!(
            owners.len() < 2,
            "several nodes are named {name}, or are invited under that name; revoke the right one by \
             each of its serial numbers: {owners:?}"
        );
        Ok(())
    }

    /// The serial number of the node that has used this invitation, if it is one.
    async fn key_given_for(
        &self,
        guest: &Identity,
        directory: &DirectoryClient,
    ) -> anyhow::Result<Option<u64>> {
        if guest.role != Role::Guest {
            return Ok(None);
        }
        if let Some(used) = self.invitation_record(guest)?.and_then(|stub| stub.redeemed) {
            return Ok(Some(Identity::from_pem(&used.certificate)?.serial));
        }
        // A restored folder may have forgotten that.
        let used = directory.roster().await?.used_invitations;
        Ok(used.iter().any(|(serial, _)| *serial == guest.serial).then(|| serial_for(guest.serial)))
    }

    async fn serials_of(
        &self,
        what: &str,
        named: &[Identity],
        directory: &DirectoryClient,
    ) -> anyhow::Result<BTreeSet<u64>> {
        let mut serials: BTreeSet<_> = named.iter().map(|node| node.serial).collect();
        if let Ok(text) = fs::read_to_string(what) {
            let pem = toml::from_str::<Invitation>(&text).map_or(text, |it| it.guest.certificate);
            let holder = Identity::from_pem(&pem)?;
            // A file may bear its node's name, which covers the node's key too.
            if serials.insert(holder.serial)
                && let Some(node) = self.key_given_for(&holder, directory).await?
            {
                bail!("{what} has been used; to shut out the node that used it, revoke {node}");
            }
        }
        if serials.is_empty() {
            let unknown = || {
                format!("{what} is not the name of a node, a serial number or a certificate file")
            };
            serials.insert(what.parse().ok().with_context(unknown)?);
        }
        Ok(serials)
    }
}
