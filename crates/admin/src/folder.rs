//! The administrator's folder. `spectramesh up` leaves the first three in its own.
//!
//! ```text
//! admin.toml           where the mesh is
//! authority/           the certificate authority; guard its key
//! admin/               the administrator's certificate
//! revoked.json         the keys that are known here to be revoked
//! replicas.json        where the replicas last said that they are
//! issued/SERIAL.toml   each certificate handed out, for renewing and revoking it
//! invitations/SERIAL.toml
//! researchers/NAME.toml  the hashes of the tokens that this name was given, one on each line
//! intakes/HASH.txt     the same for researchers who were added together, each with the name
//! addresses.json       each address that a sheet has given a researcher
//! login.toml           the provider of logins, if there is one
//! listed.json          who may log in
//! owners/HASH-NAME.toml  the account at the provider to which a name belongs
//! acts.jsonl           what was done with this folder
//! ```

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use directory::{DirectoryClient, NewLab, Replicas};
use files::Access;
use net::{Authority, CertificateRequest, Endpoint, Identity, NetConfig, NetError, Role};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::files::{files_in, is_present, other_owner_of, read_text, read_toml, write_toml};
use crate::{lab_ids, moved_replicas};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Each directory replica's address, in order of slot.
    pub directory: Vec<String>,
    /// Where nodes and invited labs reach `spectramesh admin serve`.
    pub registrar: Option<String>,
    /// Where that listens, unless it is told otherwise.
    pub registrar_listen: Option<String>,
    /// The leaf aggregators of a lab whose invitation names none.
    #[serde(default)]
    pub leaves: Vec<String>,
}

impl Settings {
    pub(crate) const FILE: &str = "admin.toml";

    pub fn save(&self, folder: &Path) -> net::Result<()> {
        write_toml(&folder.join(Settings::FILE), self)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Issued {
    pub identity: Identity,
    pub hosts: Vec<String>,
    /// The serial numbers of the node's earlier keys, over which `admin found` has written this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<u64>,
}

pub struct AdminFolder {
    pub(crate) path: PathBuf,
    pub settings: Settings,
    pub(crate) replicas: Replicas,
}

impl AdminFolder {
    /// Makes a new mesh's authority, and its administrator's certificate.
    pub fn found(path: &Path, settings: Settings) -> anyhow::Result<AdminFolder> {
        ensure!(
            [3, 5].contains(&settings.directory.len()),
            "give --directory the addresses of 3 or 5 directory replicas"
        );
        let (folder, mark) = (AdminFolder::at(path, settings), path.join("unfinished"));
        // No command opens a folder without the settings, so nobody has used that authority.
        let was_cut_short = is_present(&mark)? && !is_present(&path.join(Settings::FILE))?;
        ensure!(
            was_cut_short || !is_present(&folder.authority_dir())?,
            "{} already holds a mesh; give --mesh a new folder",
            path.display()
        );
        net::replace_file(&mark, "", 0o600)?;
        let (authority, own) = (Authority::generate()?, Identity::node(Role::Admin, "admin"));
        authority.save(&folder.authority_dir())?;
        authority.issue(&own, &[])?.save(&path.join("admin"))?;
        folder.note_issued(&own, &[])?;
        folder.settings.save(path)?;
        fs::remove_file(mark)?;
        Ok(folder)
    }

    pub fn open(path: &Path) -> anyhow::Result<AdminFolder> {
        let settings = read_toml(&path.join(Settings::FILE)).context(
            "give --mesh the folder that `spectramesh admin init` or `spectramesh up` made",
        )?;
        Ok(AdminFolder::at(path, settings))
    }

    fn at(path: &Path, settings: Settings) -> AdminFolder {
        let replicas = moved_replicas::known_replicas(path, &settings.directory);
        AdminFolder { path: path.to_owned(), settings, replicas }
    }

    pub fn authority(&self) -> anyhow::Result<Authority> {
        Ok(Authority::load(&self.authority_dir())?)
    }

    /// Acts as the administrator.
    pub fn endpoint(&self) -> anyhow::Result<Endpoint> {
        let endpoint = Endpoint::new(&NetConfig::in_dir(&self.path.join("admin")))?;
        endpoint.shut_out(self.known_revoked()?);
        self.keep_current(&endpoint)?;
        Ok(endpoint)
    }

    /// It calls no replica that the others have revoked.
    pub async fn directory(&self) -> anyhow::Result<DirectoryClient> {
        let endpoint = self.endpoint()?;
        self.hear_of_revocations(&endpoint).await;
        Ok(DirectoryClient::new(endpoint, self.replicas.clone()))
    }

    /// The administrator needs no registrar, so long as the authority's key is at hand.
    pub(crate) fn keep_current(&self, endpoint: &Endpoint) -> anyhow::Result<()> {
        // An earlier release may have left one that is not valid yet.
        if (node::enrolment::is_due(endpoint.expires()) || !endpoint.is_valid())
            && let Ok(authority) =
                self.authority().inspect_err(|error| tracing::warn!(%error, "cannot renew"))
        {
            let files = endpoint.config();
            let request = CertificateRequest::for_key(&fs::read_to_string(&files.key)?)?.request;
            let certificate = authority.sign(&request, endpoint.identity(), &[])?;
            match endpoint.install(&certificate) {
                Err(NetError::Certificate(reason)) => tracing::warn!(reason, "cannot renew"),
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Writes a key and a certificate for one of the administrator's own nodes into `out`.
    pub fn certify(&self, identity: &Identity, hosts: &[String], out: &Path) -> anyhow::Result<()> {
        ensure!(
            !is_present(&NetConfig::in_dir(out).key)?,
            "{} already holds a key; give --out a new folder",
            out.display()
        );
        let credentials = self.authority()?.issue(identity, hosts)?;
        self.note_issued(identity, hosts)?;
        credentials.save(out)?;
        Ok(())
    }

    /// The certificates of this name that the folder knows of. A restored folder may lack some.
    pub(crate) fn certified_as(&self, name: &str) -> anyhow::Result<Vec<Identity>> {
        let mut all = self.issued()?;
        all.retain(|identity| identity.name == name);
        all.extend(self.started_by_up(name)?);
        Ok(all)
    }

    /// The same, of any name.
    pub(crate) fn all_certified(&self) -> anyhow::Result<Vec<Identity>> {
        let (mut all, nodes) = (self.issued()?, self.path.join("nodes"));
        if is_present(&nodes)? {
            for entry in fs::read_dir(nodes)? {
                all.extend(self.started_by_up(&entry?.file_name().to_string_lossy())?);
            }
        }
        Ok(all)
    }

    fn started_by_up(&self, node: &str) -> anyhow::Result<Option<Identity>> {
        let file = NetConfig::in_dir(&self.path.join("nodes").join(node)).certificate;
        is_present(&file)?.then(|| Ok(Identity::from_pem(&read_text(&file)?)?)).transpose()
    }

    /// Adds a lab that was certified here to a directory that has forgotten it, so that it can be
    /// revoked or suspended before it comes back by itself.
    ///
    /// If the folder has forgotten it too, only the administrator can say that it `has_joined`.
    /// It then has the id that the registrar draws from its name.
    pub async fn recall_lab(&self, name: &str, has_joined: bool) -> anyhow::Result<()> {
        let directory = self.directory().await?;
        let roster = directory.roster().await?;
        if roster.labs.iter().any(|lab| lab.name == name) {
            return Ok(());
        }
        let mut certified = self.certified_labs()?;
        certified.extend(self.started_by_up(name)?.and_then(|node| node.lab));
        ensure!(
            has_joined || certified.iter().any(|(_, lab)| lab == name),
            "no lab is named {name}; if it joined after the backups that were restored, and the \
             name is spelt right, repeat the command with --forgotten"
        );
        let id = lab_ids::id_for(name, &roster, &certified);
        let lab = NewLab { id, name: name.to_owned(), contact: String::new() };
        Ok(directory.add_labs(vec![lab]).await?)
    }

    /// Every lab that has been given a certificate here.
    pub(crate) fn certified_labs(&self) -> anyhow::Result<Vec<(LabId, String)>> {
        Ok(self.issued()?.into_iter().filter_map(|identity| identity.lab).collect())
    }

    fn issued(&self) -> anyhow::Result<Vec<Identity>> {
        Ok(self.issued_with_hosts()?.into_iter().map(|it| it.identity).collect())
    }

    pub(crate) fn issued_with_hosts(&self) -> anyhow::Result<Vec<Issued>> {
        let mut files = files_in(&self.path.join("issued"))?;
        // Another command's draft may be gone in a moment.
        files.retain(|file| file.extension().is_some_and(|it| it == "toml"));
        files.iter().map(|file| read_toml(file)).collect()
    }

    pub(crate) fn note_issued(&self, identity: &Identity, hosts: &[String]) -> anyhow::Result<()> {
        self.note(&Issued {
            identity: identity.clone(),
            hosts: hosts.to_vec(),
            replaces: Vec::new(),
        })
    }

    pub(crate) fn note(&self, issued: &Issued) -> anyhow::Result<()> {
        self.write_toml(&self.record("issued", issued.identity.serial), issued)
    }

    /// For every file in this folder. What root writes goes to the folder's owner, or the registrar,
    /// which runs as that user, could not read it.
    pub(crate) fn write(&self, path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
        let (owner, inner) = (other_owner_of(&self.path)?, path.parent().unwrap_or(&self.path));
        if let Some((user, group)) = owner
            && fs::create_dir(inner).is_ok()
        {
            std::os::unix::fs::lchown(inner, Some(user), Some(group))?;
        }
        let given = |(user, group)| Access::Given { mode, user, group };
        Ok(net::replace_file_for(owner.map_or(Access::Mode(mode), given), path, text)?)
    }

    pub(crate) fn write_toml(&self, path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
        self.write(path, &toml::to_string_pretty(value)?, 0o600)
    }

    /// Waits for any other command that holds this lock, which ends when the file is dropped.
    pub(crate) fn lock(&self) -> io::Result<fs::File> {
        let folder = fs::File::open(&self.path)?;
        folder.lock().map(|()| folder)
    }

    /// The host names for a renewal. They never come from the node's request, which could ask for
    /// a gateway's. A restored folder learns them again from the certificate that was `shown`.
    pub(crate) fn hosts_of(
        &self,
        node: &Identity,
        shown: &[String],
    ) -> anyhow::Result<Vec<String>> {
        let record = self.record("issued", node.serial);
        if !is_present(&record)? {
            self.note_issued(node, shown)?;
        }
        Ok(read_toml::<Issued>(&record)?.hosts)
    }

    pub(crate) fn record(&self, kind: &str, key: impl Display) -> PathBuf {
        self.path.join(kind).join(format!("{key}.toml"))
    }

    fn authority_dir(&self) -> PathBuf {
        self.path.join("authority")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Not even root can read a link to itself.
    fn make_unreadable(path: &Path) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(path, path).unwrap();
    }

    fn new_folder() -> (tempfile::TempDir, AdminFolder) {
        let (dir, directory) = (tempfile::tempdir().unwrap(), vec![String::new(); 3]);
        let settings =
            Settings { directory, registrar: None, registrar_listen: None, leaves: Vec::new() };
        let folder = AdminFolder::found(dir.path(), settings).unwrap();
        (dir, folder)
    }

    #[test]
    fn an_authority_is_not_replaced_though_its_settings_are_lost() {
        let (dir, folder) = new_folder();
        fs::remove_file(dir.path().join(Settings::FILE)).unwrap();
        assert!(AdminFolder::found(dir.path(), folder.settings).is_err());
    }

    #[test]
    fn a_key_that_cannot_be_read_is_not_replaced() {
        let (dir, folder) = new_folder();
        let out = dir.path().join("gateway");
        make_unreadable(&NetConfig::in_dir(&out).key);
        folder.certify(&Identity::node(Role::Gateway, "gateway"), &[], &out).unwrap_err();
        assert!(NetConfig::in_dir(&out).key.is_symlink());
    }

    #[test]
    fn a_certificate_that_cannot_be_read_is_not_left_out() {
        let (dir, folder) = new_folder();
        let file = NetConfig::in_dir(&dir.path().join("nodes/gateway")).certificate;
        assert!(folder.certified_as("gateway").unwrap().is_empty());
        make_unreadable(&file);
        folder.certified_as("gateway").unwrap_err();
        // An administrator may give a file in place of a name.
        let some_file = dir.path().join(Settings::FILE);
        assert!(folder.certified_as(some_file.to_str().unwrap()).unwrap().is_empty());
    }
}
