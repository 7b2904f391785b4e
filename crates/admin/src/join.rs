//! The lab's side of an invitation.

use std::net::ToSocketAddrs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use directory::{DirectoryClient, Handover, Hearing};
use net::{CertificateRequest, Credentials, Endpoint, Identity, NetConfig};
use node::config::{LabConfig, NodeConfig, RoleConfig};
use node::enrolment;

use crate::files::{is_present, parse_toml, read_text, write_node_config};
use crate::registrar::ALREADY_USED;
use crate::{Invitation, Placement, Token, Unconfirmed, peer_count, unconfirmed};

/// The curators' token lies in this file from when it is made until it has been shown.
const UNSHOWN_TOKEN: &str = "unshown.token";

pub struct Joined {
    pub config: PathBuf,
    pub outcome: JoinOutcome,
}

impl Joined {
    /// Those that the node's [`Handover`] waits for, unless it is over or the operator ends it.
    pub async fn awaited_nodes(&self, is_stopped: bool) -> anyhow::Result<Option<Unconfirmed>> {
        let NodeConfig { net: files, directory: replicas, .. } = NodeConfig::load(&self.config)?;
        let handover = Handover::of_key(&files);
        if is_stopped {
            handover.end().context("cannot end the handover")?;
        }
        if handover.unconfirmed().is_none() {
            return Ok(None);
        }
        let endpoint = Endpoint::new(&files)?;
        Hearing::new(&endpoint, &replicas).ask().await;
        Ok(handover.review(&DirectoryClient::new(endpoint, replicas)).await)
    }

    /// Erases the copy from which a `join` that was cut short would show the token again.
    pub fn token_was_shown(&self) -> io::Result<()> {
        fs::remove_file(self.config.with_file_name(UNSHOWN_TOKEN))
    }
}

fn peers_of(role: &RoleConfig) -> usize {
    if let RoleConfig::Lab(lab) = role { lab.peers.len() } else { 0 }
}

/// What `join` found in the folder, and so what it did.
pub enum JoinOutcome {
    /// With the token of its curators. Show it, and then call [`Joined::token_was_shown`].
    New(Token),
    /// The node had joined on an earlier invitation. It has a new key, and perhaps a new place.
    /// It keeps all else.
    NewKey(Move),
    /// It had joined on this very invitation. With the flags that its file contradicts.
    Repeated(Vec<&'static str>),
}

/// What became of the `leaves` and `region` of a node that got a new key.
pub enum Move {
    NotAsked,
    Made,
    /// The node could not start with the invitation's, for this reason, and so keeps its own.
    Declined(anyhow::Error),
}

/// Makes the node's key, has it certified, and writes its configuration. If this is cut short at
/// any point, running it again finishes it.
pub async fn join(invitation: Invitation, placement: Placement) -> anyhow::Result<Joined> {
    let dir = std::path::absolute(&placement.dir)?;
    let config = dir.join("node.toml");
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let guest_dir = tempfile::tempdir_in(&dir)?;
    let guest = Endpoint::new(&invitation.guest.save(guest_dir.path())?)?;
    let application = Application::in_dir(&dir, guest.identity().serial);
    if is_present(&config)? {
        let outcome = join_again(&invitation, &guest, &application, &config, &placement).await?;
        let outcome = unshown_token(&dir)?.map_or(outcome, JoinOutcome::New);
        return Ok(Joined { config, outcome });
    }
    let files = NetConfig::in_dir(&dir);
    if is_present(&files.certificate)? {
        own_identity(&files, &invitation, &guest, &dir)?;
    }
    check_new_folder(&invitation, &placement.lab)?;
    check_reachable(&invitation, &placement.lab.http_listen)?;

    let (token, peers) = (Token::generate(), placement.lab.peers.len());
    let lab = LabConfig {
        leaves: invitation.leaves.clone(),
        region: invitation.region.clone(),
        curator_token_hashes: vec![token.hash_in_hex()],
        ..placement.lab
    };
    let node = NodeConfig {
        data_dir: std::path::absolute(placement.data_dir.unwrap_or_else(|| dir.join("data")))?,
        directory: invitation.directory.clone(),
        registrar: Some(invitation.registrar.clone()),
        net: files,
        role: RoleConfig::Lab(lab),
        tuning: Default::default(),
    };
    node.check().context("the node could not start, so nothing was sent to the registrar")?;
    let credentials = application.submit(&invitation, &guest, peers, &node.net).await?;
    keep_name_key(&node.net, &credentials)?;
    credentials.save(&dir)?;
    net::replace_file(&dir.join(UNSHOWN_TOKEN), &token.secret, 0o600)?;
    write_node_config(&config, &node)?;
    application.finish()?;
    Ok(Joined { config, outcome: JoinOutcome::New(token) })
}

/// Whose certificate lies at `place`. It must be the invited node's, since its key will be replaced.
fn own_identity(
    files: &NetConfig,
    invitation: &Invitation,
    guest: &Endpoint,
    place: &Path,
) -> anyhow::Result<Identity> {
    // A try that was cut short may have left half a pair of files, so the key is not read.
    let found = Identity::from_pem(&read_text(&files.certificate)?)
        .with_context(|| format!("cannot read {}", files.certificate.display()))?;
    let is_same_mesh = !is_present(&files.authority)?
        || read_text(&files.authority)? == invitation.guest.authority;
    let is_same_lab = found.lab.as_ref().is_some_and(|(_, name)| *name == invitation.lab);
    let (place, node, invited) = (place.display(), &found.name, &guest.identity().name);
    ensure!(is_same_lab, "{place} belongs to another node; choose a new --dir");
    ensure!(
        is_same_mesh,
        "{} differs from this invitation's authority, so it is damaged or of another mesh. If it is \
         damaged, replace it with that file of any other node of this mesh, and keep the rest of the \
         folder. Nothing was sent to the registrar.",
        files.authority.display()
    );
    ensure!(
        node == invited,
        "{place} belongs to the node {node}, but this invitation is for {invited}; ask for one with \
         `--node {node} --replace`. Nothing was sent to the registrar."
    );
    Ok(found)
}

/// The key that is about to be replaced may be all that opens the lab's contexts and file names.
fn keep_name_key(files: &NetConfig, new: &Credentials) -> anyhow::Result<()> {
    if !is_present(&files.key)? || fs::read(&files.key).is_ok_and(|key| key == new.key.as_bytes()) {
        return Ok(());
    }
    let former = files.former_name_keys_path();
    files.keep_name_key().with_context(|| format!("cannot write {}", former.display()))
}

/// The paths in a `node.toml` that was copied or restored elsewhere still lead to its old folder.
fn check_not_moved(files: &NetConfig, config: &Path) -> anyhow::Result<()> {
    let beside = NetConfig::in_dir(config.parent().expect("it is in a folder")).key;
    ensure!(
        !is_present(&beside)? || beside.canonicalize().ok() == files.key.canonicalize().ok(),
        "{} names the key {}, and not the one beside it. If the folder has moved, correct `data_dir` \
         and the other paths in that file. Nothing was sent to the registrar.",
        config.display(),
        files.key.display()
    );
    Ok(())
}

fn unshown_token(dir: &Path) -> anyhow::Result<Option<Token>> {
    let path = dir.join(UNSHOWN_TOKEN);
    match fs::read_to_string(&path) {
        Ok(secret) => Ok(Some(Token::of(secret))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn check_new_folder(invitation: &Invitation, config: &LabConfig) -> anyhow::Result<()> {
    let Invitation { lab, peers, needs_old_folder, .. } = invitation;
    ensure!(
        !needs_old_folder,
        "{lab} is already a member, and this invitation gives its node a new key, so give --dir that \
         node's folder. Ask for an invitation with --replace if this machine takes that node's place, \
         or with --node and --add-node if it is a further one. If yours is another lab, ask for one \
         under another name. Nothing was sent to the registrar."
    );
    ensure!(
        config.peers.len() >= *peers,
        "{lab} already has other nodes ({peers}), so give --peer-listen, and a --peer for each. If one \
         is gone for good, ask the administrator to revoke it, and then for another invitation. \
         Nothing was sent to the registrar."
    );
    Ok(())
}

/// Off loopback the node serves HTTPS, and no curator accepts a certificate that names no host.
fn check_reachable(invitation: &Invitation, listen: &str) -> anyhow::Result<()> {
    let mut addresses = listen.to_socket_addrs().with_context(|| {
        format!("cannot listen on {listen}; give --listen an address such as 127.0.0.1:7500")
    })?;
    ensure!(
        !invitation.hosts.is_empty() || addresses.all(|address| address.ip().is_loopback()),
        "no curator could connect to {listen}, because this invitation names no host for the \
         node's certificate. Ask the administrator for an invitation with `--host NAME`, or have \
         the node listen on 127.0.0.1. Nothing was sent to the registrar."
    );
    Ok(())
}

/// The old key is not certified again: it may have been revoked because it was stolen.
async fn join_again(
    invitation: &Invitation,
    guest: &Endpoint,
    application: &Application,
    config: &Path,
    placement: &Placement,
) -> anyhow::Result<JoinOutcome> {
    let file = NodeConfig::load(config)?;
    let contradicted = placement.flags_against(&file);
    let NodeConfig { net: files, role, .. } = file;
    // A service may repeat its first command at every start, wherever the key has been put since.
    if !is_present(&application.request)? || !is_present(&files.certificate)? {
        check_not_moved(&files, config)?;
    }
    // This path writes no authority, so the node could not start without its own.
    read_text(&files.authority)?;
    let Identity { name: node, serial, .. } = own_identity(&files, invitation, guest, config)?;
    if !is_present(&application.key)? {
        if is_present(&application.request)? {
            return Ok(JoinOutcome::Repeated(contradicted));
        }
        ensure!(
            invitation.old_key.is_none_or(|key| key == serial),
            "the key of {node} that this invitation replaces is not in this folder. If this machine is \
             to be that node, ask for an invitation with --replace. Nothing was sent to the registrar."
        );
        ensure!(
            contradicted.is_empty(),
            "a node that joins again keeps its settings, and {} does not agree with {}. Edit that \
             file, or leave those flags out. Nothing was sent to the registrar.",
            config.display(),
            contradicted.join(", ")
        );
        if let RoleConfig::Lab(lab) = &role {
            check_reachable(invitation, &lab.http_listen)?;
        }
    }
    let credentials = match application.submit(invitation, guest, peers_of(&role), &files).await {
        Err(error) if error.to_string().ends_with(ALREADY_USED) => {
            application.abandon()?;
            return Err(error);
        }
        submitted => submitted?,
    };
    keep_name_key(&files, &credentials)?;
    net::replace_file(&files.key, &credentials.key, 0o600)?;
    net::replace_file(&files.certificate, &credentials.certificate, 0o644)?;
    let names_a_place = !invitation.leaves.is_empty() || invitation.region.is_some();
    let is_other_place = names_a_place
        && matches!(&role, RoleConfig::Lab(lab) if lab.leaves != invitation.leaves || lab.region != invitation.region);
    let moved = if is_other_place { move_lab(config, invitation)? } else { Move::NotAsked };
    application.finish()?;
    Ok(JoinOutcome::NewKey(moved))
}

/// The rest of the file stays as its operator wrote it, comments too.
fn move_lab(config: &Path, invitation: &Invitation) -> anyhow::Result<Move> {
    let mut file: toml_edit::DocumentMut = read_text(config)?.parse()?;
    let lab = &mut file["role"]["lab"];
    lab["leaves"] = toml_edit::value(toml_edit::Array::from_iter(&invitation.leaves));
    lab["region"] = invitation.region.as_ref().map(toml_edit::value).unwrap_or_default();
    let text = file.to_string();
    if let Err(reason) = parse_toml::<NodeConfig>(&text, config)?.check() {
        return Ok(Move::Declined(reason));
    }
    net::replace_file(config, &text, config.metadata()?.mode() & 0o777)?;
    Ok(Move::Made)
}

/// The files of one invitation's request. The registrar answers the same request again, so they
/// are written before it is asked. Once the key is in its place, the request alone stays, and
/// shows that this invitation was used here.
struct Application {
    request: PathBuf,
    key: PathBuf,
}

impl Application {
    fn in_dir(dir: &Path, invitation: u64) -> Application {
        let file = |ending| dir.join(format!("invitation-{invitation}.{ending}"));
        Application { request: file("csr"), key: file("key") }
    }

    /// It begins the handover, if there is one, before the new key can be among the node's `files`.
    async fn submit(
        &self,
        invitation: &Invitation,
        guest: &Endpoint,
        peers: usize,
        files: &NetConfig,
    ) -> anyhow::Result<Credentials> {
        let key_in_place = NetConfig::in_dir(self.key.parent().expect("it is in a folder")).key;
        if !is_present(&self.request)? {
            let CertificateRequest { request, key } = CertificateRequest::generate()?;
            net::replace_file(&self.key, &key, 0o600)?;
            net::replace_file(&self.request, &request, 0o644)?;
        }
        let key =
            fs::read_to_string(if is_present(&self.key)? { &self.key } else { &key_in_place })?;
        let request = peer_count::attach(peers, &fs::read_to_string(&self.request)?);
        let reply = enrolment::apply(guest, &invitation.registrar, request).await?;
        let (unconfirmed, certificate) = unconfirmed::detach(&reply);
        unconfirmed.map(|nodes| Handover::of_key(files).begin(&nodes)).transpose()?;
        let authority = invitation.guest.authority.clone();
        Ok(Credentials { authority, certificate: certificate.to_owned(), key })
    }

    fn finish(&self) -> anyhow::Result<()> {
        if is_present(&self.key)? { Ok(fs::remove_file(&self.key)?) } else { Ok(()) }
    }

    fn abandon(&self) -> anyhow::Result<()> {
        fs::remove_file(&self.request)?;
        self.finish()
    }
}
