//! The lab's side of an invitation.

use std::fs;
use std::path::PathBuf;

use net::{CertificateRequest, Credentials, Endpoint, NetConfig};
use node::config::{LabConfig, NodeConfig, RoleConfig};

use crate::{Invitation, Token};

/// Where the lab's node is to live.
pub struct Placement {
    /// For the key, the certificate and `node.toml`.
    pub dir: PathBuf,
    /// By default `data` inside `dir`.
    pub data_dir: Option<PathBuf>,
    /// All but the leaves and the curators, which joining fills in.
    pub lab: LabConfig,
}

pub struct Joined {
    pub config: PathBuf,
    /// Nothing if the node had joined before.
    pub curator_token: Option<Token>,
}

/// Makes the node's key, has it certified, and writes its configuration. If this is cut short at
/// any point, running it again finishes it.
pub async fn join(invitation: Invitation, placement: Placement) -> anyhow::Result<Joined> {
    let dir = std::path::absolute(&placement.dir)?;
    let (config, files) = (dir.join("node.toml"), NetConfig::in_dir(&dir));
    if config.exists() {
        let lab = Endpoint::new(&NodeConfig::load(&config)?.net)?.identity().lab.clone();
        let is_same = lab.is_some_and(|(_, name)| name == invitation.lab);
        anyhow::ensure!(is_same, "{} belongs to another node; choose a new --dir", dir.display());
        return Ok(Joined { config, curator_token: None });
    }

    let request_file = dir.join("node.csr");
    if !request_file.exists() {
        let CertificateRequest { request, key } = CertificateRequest::generate()?;
        net::replace_file(&files.key, &key, 0o600)?;
        net::replace_file(&request_file, &request, 0o644)?;
    }
    let guest_dir = tempfile::tempdir_in(&dir)?;
    let guest = Endpoint::new(&invitation.guest.save(guest_dir.path())?)?;
    let request = fs::read_to_string(&request_file)?;
    let certificate = node::enrolment::apply(&guest, &invitation.registrar, request).await?;
    let (authority, key) = (invitation.guest.authority, fs::read_to_string(&files.key)?);

    let token = Token::generate();
    let lab = LabConfig {
        leaves: invitation.leaves,
        curator_token_hashes: vec![token.hash_in_hex()],
        ..placement.lab
    };
    let node = NodeConfig {
        data_dir: std::path::absolute(placement.data_dir.unwrap_or_else(|| dir.join("data")))?,
        directory: invitation.directory,
        registrar: Some(invitation.registrar),
        net: Credentials { authority, certificate, key }.save(&dir)?,
        role: RoleConfig::Lab(lab),
        tuning: Default::default(),
    };
    // Without the tuning, so that the lab gets the defaults of whichever release it runs.
    let mut table = toml::Table::try_from(node)?;
    table.remove("tuning");
    crate::folder::write_toml(&config, &table)?;
    Ok(Joined { config, curator_token: Some(token) })
}
