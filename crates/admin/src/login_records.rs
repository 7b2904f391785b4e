//! The folder's records of who may log in, and of whose each name and address is.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Context;
use directory::Owner;
use serde::{Deserialize, Serialize};

use crate::AdminFolder;
use crate::files::{files_in, is_present, read_text};

const OWNERS: &str = "owners";

/// By the researcher's name.
pub(crate) type LoginList = BTreeMap<String, Listed>;

/// Each address in lower case, with a name that a sheet has given it. None is ever dropped.
type Addresses = BTreeSet<(String, String)>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listed {
    /// In lower case. It matters only until the first login.
    pub address: String,
    /// For a directory that has forgotten the researcher.
    pub groups: BTreeSet<String>,
    /// No token lasts beyond this time, in seconds since 1970.
    pub until: Option<u64>,
}

/// For the administrator to read. The file's name has all that is used.
#[derive(Serialize)]
struct Account<'a> {
    issuer: &'a str,
    subject: &'a str,
}

impl AdminFolder {
    pub(crate) fn login_list(&self) -> anyhow::Result<LoginList> {
        let path = self.login_list_file();
        if !is_present(&path)? {
            return Ok(LoginList::new());
        }
        serde_json::from_str(&read_text(&path)?).with_context(|| {
            format!(
                "{} is damaged; delete it, and repeat `admin add-researchers --login --replace`",
                path.display()
            )
        })
    }

    /// The caller holds the folder's lock.
    pub(crate) fn save_login_list(&self, list: &LoginList) -> anyhow::Result<()> {
        self.write(&self.login_list_file(), &serde_json::to_string_pretty(list)?, 0o600)
    }

    pub(crate) fn unlist(&self, names: &[String]) -> anyhow::Result<()> {
        if !is_present(&self.login_list_file())? {
            return Ok(());
        }
        let (_alone, mut list) = (self.lock()?, self.login_list()?);
        list.retain(|name, _| !names.contains(name));
        self.save_login_list(&list)
    }

    pub(crate) fn addresses(&self) -> anyhow::Result<Addresses> {
        let path = self.addresses_file();
        if !is_present(&path)? {
            return Ok(Addresses::new());
        }
        serde_json::from_str(&read_text(&path)?)
            .with_context(|| format!("{} is damaged; restore it, or delete it", path.display()))
    }

    /// So that no claim gives these people a second name. The caller holds the folder's lock.
    pub(crate) fn note_addresses(&self, new: Addresses) -> anyhow::Result<()> {
        let mut all = self.addresses()?;
        if new.is_subset(&all) {
            return Ok(());
        }
        all.extend(new);
        self.write(&self.addresses_file(), &serde_json::to_string(&all)?, 0o600)
    }

    pub(crate) fn owners(&self) -> anyhow::Result<BTreeSet<Owner>> {
        let files = files_in(&self.path.join(OWNERS))?;
        let names = files.iter().filter_map(|it| it.file_name()?.to_str()?.strip_suffix(".toml"));
        Ok(names.filter_map(|name| name.parse().ok()).collect())
    }

    pub(crate) fn note_owner(
        &self,
        name: &str,
        issuer: &str,
        subject: &str,
    ) -> anyhow::Result<Owner> {
        let owner = Owner { account: Owner::account_of(issuer, subject), name: name.to_owned() };
        self.write_toml(&self.record(OWNERS, &owner), &Account { issuer, subject })?;
        Ok(owner)
    }

    fn addresses_file(&self) -> PathBuf {
        self.path.join("addresses.json")
    }

    fn login_list_file(&self) -> PathBuf {
        self.path.join("listed.json")
    }
}
