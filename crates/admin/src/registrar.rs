//! The one process that holds the authority's key and listens: it honours invitations, renews
//! certificates, and may offer logins. Searches and deposits never need it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use directory::{DirectoryClient, Era, Handover, Hearing, NewLab, Roster};
use net::enrolment::{MAX_MESSAGE, SignReply, SignRequest, WHERE_ARE_THE_REPLICAS};
use net::{Authority, Endpoint, Identity, Role, Service, rpc};
use spectra::LabId;
use tokio::sync::Mutex;

use crate::calls_under_way::CallsUnderWay;
use crate::invitation::{InvitationRecord, Redemption, TOO_OLD};
use crate::lab_ids::id_for;
use crate::purpose::{InvitationTerms, Purpose, Standing};
use crate::{ActLog, AdminFolder, Unconfirmed, login, peer_count, unconfirmed};

const CHECK_OWN_CERTIFICATE: Duration = Duration::from_secs(3600);
const HEAR_EVERY: Duration = Duration::from_secs(2);
const LONGEST_VISIT: Duration = Duration::from_secs(60);
/// Half of the time for which `join` waits for its answer.
const LONGEST_WAIT_FOR_REVOCATION: Duration = Duration::from_secs(15);

pub(crate) const ALREADY_USED: &str = "the invitation has been used; ask for another";

struct Registrar {
    folder: AdminFolder,
    authority: Authority,
    directory: DirectoryClient,
    /// One lab joins at a time, so that no id is given twice and no invitation used twice.
    joining: Mutex<()>,
    calls: Mutex<CallsUnderWay>,
}

/// Returns only if it cannot go on. The certificates that it signs last `days`.
pub async fn serve(folder: AdminFolder, listen: &str, days: u16) -> anyhow::Result<()> {
    let (endpoint, authority) = (folder.endpoint()?, folder.authority()?.lasting_days(days));
    let directory = DirectoryClient::new(endpoint.clone(), folder.replicas.clone());
    let registrar = Arc::new(Registrar {
        folder,
        authority,
        directory,
        joining: Mutex::default(),
        calls: Mutex::default(),
    });
    registrar.folder.hear_of_revocations(&endpoint).await;
    tokio::spawn(registrar.clone().keep_hearing(endpoint.clone()));
    net::raise_open_file_limit();
    let folder = AdminFolder::open(&registrar.folder.path)?;
    login::start(folder, &endpoint, registrar.directory.clone()).await?;
    let mut listener = endpoint.listen(listen).await?;
    tracing::info!(address = %listener.local_addr(), "the registrar is listening");
    let mut hours = tokio::time::interval(CHECK_OWN_CERTIFICATE);
    loop {
        let connection = tokio::select! {
            connection = listener.accept() => connection,
            _ = hours.tick() => {
                registrar.folder.keep_current(&endpoint)?;
                continue;
            }
        };
        debug_assert_eq!(connection.service(), Service::Enrolment, "net admits no other");
        let (registrar, caller) = (registrar.clone(), connection.peer().clone());
        let Ok(hosts) = connection.peer_hosts() else { continue };
        let visit = rpc::serve(connection, MAX_MESSAGE, move |application| {
            registrar.clone().decide(caller.clone(), hosts.clone(), application)
        });
        tokio::spawn(tokio::time::timeout(LONGEST_VISIT, visit));
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Founding {
    /// TOML has no number that is large enough.
    era: String,
}

impl Registrar {
    /// A revoked replica could otherwise hand it a roster that lacks other revocations.
    async fn keep_hearing(self: Arc<Self>, endpoint: Endpoint) {
        let hearing = Hearing::new(&endpoint, self.folder.replicas.clone());
        let mut noted = self.folder.replicas.candidates();
        loop {
            tokio::time::sleep(HEAR_EVERY).await;
            // A command or the administrator may have noted a move that this process has missed.
            if let Ok(now) = AdminFolder::open(&self.folder.path) {
                let before = std::mem::replace(&mut noted, now.replicas.candidates());
                let new = (noted.iter().zip(&before))
                    .map(|(now, before)| now.iter().rfind(|it| !before.contains(it)).cloned());
                self.folder.replicas.learn(&Vec::from_iter(new));
            }
            self.folder.hear_through(&hearing, &endpoint).await;
        }
    }

    async fn decide(
        self: Arc<Self>,
        caller: Identity,
        hosts: Vec<String>,
        application: SignRequest,
    ) -> SignReply {
        let _call = self.calls.lock().await.begin(caller.serial)?;
        if caller.role != Role::Guest && application.request == WHERE_ARE_THE_REPLICAS {
            return Ok(serde_json::json!(self.folder.replicas.candidates()).to_string());
        }
        let certificate = match caller.role {
            Role::Guest => self.admit(&caller, &application.request).await,
            _ => self.renew(&caller, &hosts, &application.request).await,
        };
        let decision = certificate.map_err(|error| format!("{error:#}"));
        match &decision {
            Ok(_) => tracing::info!(%caller, "signed a certificate"),
            Err(reason) => tracing::warn!(%caller, reason, "refused to sign"),
        }
        decision
    }

    async fn renew(
        &self,
        caller: &Identity,
        hosts: &[String],
        request: &str,
    ) -> anyhow::Result<String> {
        self.roster_for(caller).await?;
        Ok(self.authority.sign(request, caller, &self.folder.hosts_of(caller, hosts)?)?)
    }

    async fn admit(&self, guest: &Identity, request: &str) -> anyhow::Result<String> {
        let (peers, request) =
            peer_count::detach(request).context("the request names no count of peers")?;
        let (certificate, revoked_in) = self.redeem(guest, peers, request).await?;
        let Some((era, others)) = revoked_in else { return Ok(certificate) };
        let mut awaited = self.await_revocation(guest, era).await;
        // Nodes with two peers or more vouch in pairs. Only the new key can ask whether they have heard.
        if peers > 1 && !others.is_empty() {
            awaited.get_or_insert_default().extend(others.iter().map(Handover::entry_for_peer));
        }
        Ok(match awaited {
            Some(nodes) => unconfirmed::attach(&nodes, &certificate),
            None => certificate,
        })
    }

    /// Until a gateway has heard, the replaced machine can speak for the lab there. Nothing if it is settled.
    async fn await_revocation(&self, guest: &Identity, era: Era) -> Option<Unconfirmed> {
        let waiting = self.folder.await_removals(era, None);
        let nodes = match tokio::time::timeout(LONGEST_WAIT_FOR_REVOCATION, waiting).await {
            Ok(Ok(unheard)) if unheard.is_settled() => return None,
            Ok(Ok(unheard)) => &unheard.gateways | &unheard.keepers,
            Ok(Err(_)) | Err(_) => Unconfirmed::new(),
        };
        tracing::warn!(
            node = guest.name,
            ?nodes,
            "not all have confirmed that its earlier key is revoked; see `admin check-removals`"
        );
        Some(nodes)
    }

    /// The certificate, and if it may follow a revoked key, the directory's era before the invitation was used
    /// and the keys of the lab's other nodes.
    async fn redeem(
        &self,
        guest: &Identity,
        peers: usize,
        request: &str,
    ) -> anyhow::Result<(String, Option<(Era, Vec<Identity>)>)> {
        let _alone = self.joining.lock().await;
        let roster = self.roster_for(guest).await?;
        // The guest is sent the error, and the parser's would quote the file.
        let stub = self.folder.invitation_record(guest).map_err(|error| {
            tracing::error!(error = format!("{error:#}"), "cannot read an invitation's record");
            anyhow!("it cannot read its record of the invitation; tell the mesh's administrator")
        })?;
        let mut stub = stub.context(
            "the invitation is unknown to this registrar; ask the mesh's administrator for another",
        )?;
        let purpose = stub.purpose.context(TOO_OLD)?;
        // Also for a repeated request, since the first may have been cut short after it had revoked.
        let is_new_key = purpose == Purpose::NewKey;
        // A further node may take the place of one that was revoked under another name.
        let standing = self.folder.standing_of(&stub.terms.lab, &roster, &self.directory).await?;
        let follows_a_key = is_new_key || standing.has_revoked_key;
        let era = if follows_a_key { Some(self.directory.era().await?) } else { None };
        let era = era.map(|era| (era, standing.keys_beside(&stub.terms.node)));
        if let Some(earlier) = stub.redeemed {
            ensure!(earlier.request == request, ALREADY_USED);
            return Ok((earlier.certificate, era));
        }
        // A restored folder may have forgotten that.
        let hash: [u8; 32] = blake3::hash(request.as_bytes()).into();
        let is_other_use =
            |(serial, used_for): &(u64, [u8; 32])| *serial == guest.serial && *used_for != hash;
        ensure!(!roster.used_invitations.iter().any(is_other_use), ALREADY_USED);
        ensure!(!stub.has_expired(), "the invitation has expired; ask for another");

        let serial = serial_for(guest.serial);
        // A try that was cut short may have added the lab, but only after it had noted its key.
        // A restored folder may know no key at all.
        let is_repeated = roster.used_invitations.contains(&(guest.serial, hash));
        let has_passed = is_repeated
            && (standing.keys().any(|key| key.serial == serial)
                || standing.keys().next().is_none());
        if !has_passed {
            require_the_lab_that_was_meant(&stub, purpose, &standing)?;
            require_peers(&stub.terms, peers, &standing)?;
        }
        let mut earlier_keys = standing.live_keys_of(&stub.terms.node);
        earlier_keys.retain(|key| *key != serial);
        let lab = seat_for(&stub.terms, &roster, &self.folder.certified_labs()?);
        let identity = Identity::lab(&stub.terms.node, lab.id, &lab.name);
        let identity = Identity { serial, generation: guest.generation, ..identity };
        // The directory tells of a later key even if this folder has forgotten it.
        let latest = identity.full_name().and_then(|name| roster.revoked_names.get(&name));
        let is_overtaken = is_new_key && !is_repeated && latest >= Some(&identity.generation);
        ensure!(
            earlier_keys.is_subset(&stub.replaces) && !is_overtaken,
            "{} already has a key that this invitation was not written to replace; ask for another",
            stub.terms.node
        );
        ensure!(!roster.revoked().covers(&identity), "{identity} has been revoked");
        let certificate = self.authority.sign(request, &identity, &stub.terms.hosts)?;
        let certificate = match self.founding_era(lab.id, standing.is_member).await? {
            Some(era) => directory::founding::add_to(&certificate, era),
            None => certificate,
        };
        self.directory.use_invitation(guest.serial, hash).await?;
        self.folder.note_issued(&identity, &stub.terms.hosts)?;
        // Only now is it a member: every answer would list an invited lab as missing.
        // Its nodes must confirm it, since a lab that seems new may have been forgotten in a restore.
        self.directory.add_labs(vec![lab]).await?;
        // Or a machine that was replaced could wake up, and speak for the lab.
        if is_new_key {
            self.directory.revoke_keys_before(&identity, &earlier_keys).await?;
        }
        stub.redeemed =
            Some(Redemption { request: request.to_owned(), certificate: certificate.clone() });
        self.folder.write_toml(&self.folder.record("invitations", guest.serial), &stub)?;
        for serial in earlier_keys {
            self.note(["revoke-certificate", &serial.to_string()], vec![identity.name.clone()]);
        }
        self.note(["admit", &identity.name], vec![stub.terms.lab, identity.serial.to_string()]);
        Ok((certificate, era))
    }

    /// That of a lab which neither the directory, its keepers nor this folder knows is the present one.
    async fn founding_era(&self, lab: LabId, is_member: bool) -> anyhow::Result<Option<Era>> {
        let file = self.folder.record("foundings", lab.0);
        if !is_member {
            let era = self.directory.era().await?.number().to_string();
            self.folder.write_toml(&file, &Founding { era })?;
        }
        // Without it the lab only waits for all its nodes.
        let noted = crate::files::read_toml::<Founding>(&file).ok();
        Ok(noted.and_then(|it| it.era.parse().ok()).map(Era::numbered))
    }

    fn note(&self, command: [&str; 2], subjects: Vec<String>) {
        ActLog::in_folder(&self.folder.path).note_by_registrar(command, subjects);
    }

    /// A fresh read, so that nothing is signed for a caller revoked a moment ago.
    async fn roster_for(&self, caller: &Identity) -> anyhow::Result<Roster> {
        let roster = self.directory.roster().await?;
        ensure!(!roster.revoked().covers(caller), "{caller} has been revoked");
        Ok(roster)
    }
}

/// Another lab may have taken the name since the invitation was written.
fn require_the_lab_that_was_meant(
    stub: &InvitationRecord,
    purpose: Purpose,
    standing: &Standing,
) -> anyhow::Result<()> {
    let InvitationTerms { lab, contact, .. } = &stub.terms;
    let has_contact = standing.has_contact(contact.as_deref());
    let is_meant = match (purpose, stub.follows) {
        (_, Some(first)) => {
            ensure!(
                standing.is_member,
                "this invitation is for a further node of {lab}; use it once the lab's first node has joined"
            );
            has_contact || standing.keys().any(|key| key.serial == serial_for(first))
        }
        _ if !standing.is_member => true,
        (Purpose::NewLab, _) => has_contact,
        (Purpose::FurtherNode | Purpose::NewKey, _) => true,
    };
    ensure!(
        is_meant,
        "a lab named {lab} is already a member. If that is your lab, ask for an invitation with \
         --add-node or --replace. If not, ask for one under another name"
    );
    Ok(())
}

/// Nodes may have joined since the invitation was written, or since the folder was backed up.
fn require_peers(terms: &InvitationTerms, peers: usize, standing: &Standing) -> anyhow::Result<()> {
    let others = standing.nodes_beside(&terms.node);
    ensure!(
        peers >= others.len(),
        "{} already has other nodes ({}), so give --peer-listen, and a --peer for each, or list them \
         in the node.toml that this node already has. If one is gone for good, ask the administrator to revoke it",
        terms.lab,
        others.join(", ")
    );
    Ok(())
}

/// A restored folder may honour an invitation again, and one revocation must cover both certificates.
pub(crate) fn serial_for(invitation: u64) -> u64 {
    let hash = blake3::derive_key("spectramesh invited node 1", &invitation.to_le_bytes());
    // 63 bits, like any other serial number.
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer")) >> 1
}

/// A member keeps its id when another of its nodes joins.
fn seat_for(terms: &InvitationTerms, roster: &Roster, certified: &[(LabId, String)]) -> NewLab {
    let member = roster.labs.iter().find(|lab| lab.name == terms.lab);
    let contact = terms.contact.clone().or(member.map(|lab| lab.contact.clone()));
    NewLab {
        id: member.map_or_else(|| id_for(&terms.lab, roster, certified), |lab| lab.id),
        name: terms.lab.clone(),
        contact: contact.unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id_of(lab: &str, certified: &[(LabId, String)]) -> LabId {
        let (lab, node) = (lab.to_owned(), lab.to_owned());
        let terms = InvitationTerms {
            lab,
            node,
            is_node_named: false,
            contact: None,
            hosts: Vec::new(),
            days: 1,
        };
        seat_for(&terms, &Roster::default(), certified).id
    }

    #[test]
    fn a_lab_that_the_directory_has_forgotten_keeps_its_id_to_itself() {
        // Even the id that the other lab would have got.
        for id in [LabId(0), id_of("dale", &[])] {
            let certified = [(id, "hill".into())];
            assert_eq!(id_of("hill", &certified), id);
            assert_ne!(id_of("dale", &certified), id);
        }
    }

    #[test]
    fn a_lab_that_the_folder_has_forgotten_too_keeps_its_id_to_itself() {
        assert_ne!(id_of("hill", &[]), id_of("dale", &[]));
        assert_eq!(id_of("hill", &[]), id_of("hill", &[(LabId(7), "dale".into())]));
    }
}
