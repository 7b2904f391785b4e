//! The folder's records of who may log in, and of whose each name and address is. [`People`] joins
//! them with the directory's.
//!
//! [`People`]: crate::people::People

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Context;
use directory::{AddressHash, Enrolment, Owner};
use serde::{Deserialize, Serialize};

use crate::AdminFolder;
use crate::files::{files_in, is_present, read_text};

const OWNERS: &str = "owners";

/// Of every row that 0.5.0 wrote, whether the folder is the latest or comes from a backup.
pub(crate) const UNDATED_EDITION: u64 = 1;

/// By the researcher's name.
pub(crate) type LoginList = BTreeMap<String, Entry>;

/// Each address in lower case, with a name that has been given it. None is ever dropped.
pub(crate) type Addresses = BTreeSet<(String, String)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Entry {
    pub enrolment: Enrolment,
    /// In lower case. It is empty if only the directory's hash of it is left.
    pub address: String,
    /// The row's, for a directory that has forgotten the researcher. A restored folder may lack them.
    pub groups: Option<BTreeSet<String>>,
}

/// 0.5.0 reads and writes the first three fields alone, and takes everybody in the file as listed.
#[derive(Serialize, Deserialize)]
struct Stored {
    address: String,
    groups: Option<BTreeSet<String>>,
    until: Option<u64>,
    enrolment: Option<Enrolment>,
}

impl Stored {
    fn of(Entry { enrolment, address, groups }: Entry) -> Stored {
        let (address, until) =
            if enrolment.is_listed { (address, enrolment.until) } else { (String::new(), Some(0)) };
        Stored { address, groups, until, enrolment: Some(enrolment) }
    }

    fn into_entry(self, name: &str) -> Entry {
        let Stored { address, groups, until, enrolment } = self;
        let enrolment = enrolment.unwrap_or_else(|| Enrolment {
            name: name.to_owned(),
            edition: UNDATED_EDITION,
            address: Some(AddressHash::of(&address)),
            is_listed: !address.is_empty(),
            until,
            ..Enrolment::default()
        });
        Entry { enrolment, address, groups }
    }
}

/// Only the address is read again. The rest is for the administrator.
#[derive(Serialize)]
pub(crate) struct Account<'a> {
    pub issuer: &'a str,
    pub subject: &'a str,
    pub address: Option<&'a str>,
}

impl AdminFolder {
    pub(crate) fn login_list(&self) -> anyhow::Result<LoginList> {
        let path = self.login_list_file();
        if !is_present(&path)? {
            return Ok(LoginList::new());
        }
        let stored: BTreeMap<String, Stored> = serde_json::from_str(&read_text(&path)?)
            .with_context(|| {
                format!(
                    "{} is damaged; delete it, and repeat `admin add-researchers --login --replace`",
                    path.display()
                )
            })?;
        Ok(stored.into_iter().map(|(name, it)| (name.clone(), it.into_entry(&name))).collect())
    }

    /// The caller holds the folder's lock.
    pub(crate) fn save_login_list(&self, list: &LoginList) -> anyhow::Result<()> {
        let stored = list.iter().map(|(name, it)| (name, Stored::of(it.clone())));
        let text = serde_json::to_string_pretty(&BTreeMap::from_iter(stored))?;
        self.write(&self.login_list_file(), &text, 0o600)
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

    /// The address of each owner's latest login.
    pub(crate) fn login_addresses(&self) -> anyhow::Result<Addresses> {
        let mut all = Addresses::new();
        for owner in self.owners()? {
            let path = self.record(OWNERS, &owner);
            let mut account: BTreeMap<String, String> = toml::from_str(&read_text(&path)?)
                .with_context(|| format!("{} is damaged; empty it", path.display()))?;
            all.extend(account.remove("address").map(|it| (it.to_ascii_lowercase(), owner.name)));
        }
        Ok(all)
    }

    /// The directory gives back no `account`, but only its hash.
    pub(crate) fn note_owner(&self, owner: &Owner, account: Option<Account>) -> anyhow::Result<()> {
        let text = account.map(|it| toml::to_string_pretty(&it)).transpose()?;
        self.write(&self.record(OWNERS, owner), &text.unwrap_or_default(), 0o600)
    }

    fn addresses_file(&self) -> PathBuf {
        self.path.join("addresses.json")
    }

    fn login_list_file(&self) -> PathBuf {
        self.path.join("listed.json")
    }
}
