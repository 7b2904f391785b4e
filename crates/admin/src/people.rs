//! Who is who: each researcher's address, account and date, however they came in.
//!
//! The folder and the directory both keep that, and either may have been restored from a backup. So
//! every command and every login goes by the two joined, and a command gives each what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::Context;
use directory::{
    Absence, Absentees, AddressHash, Admission, Cursor, DirectoryClient, Enrolment, Entrant,
    NewResearcher, Owner,
};
use net::Level;

use crate::given_tokens::GivenTokens;
use crate::login_records::{Addresses, Entry, LoginList};
use crate::{AdminFolder, Token};

#[derive(Default)]
pub(crate) struct People {
    entries: LoginList,
    /// By name. They include those who have lost it.
    owners: BTreeMap<String, BTreeSet<Owner>>,
    /// The names that have or had each, by a command or at a login.
    addresses: BTreeMap<AddressHash, BTreeSet<String>>,
}

/// In milliseconds since 1970.
pub fn moment() -> u64 {
    let passed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    passed.as_millis().try_into().unwrap_or(u64::MAX)
}

impl People {
    /// Takes in what the directory has.
    pub fn join(&mut self, records: &Absentees) {
        records.owners().for_each(|owner| self.add_owner(owner));
        records
            .enrolments()
            .for_each(|enrolment| self.add(Entry { enrolment, ..Entry::default() }));
    }

    pub fn add_owner(&mut self, owner: Owner) {
        self.owners.entry(owner.name.clone()).or_default().insert(owner);
    }

    /// Of two equal editions, the first stays.
    pub fn add(&mut self, entry: Entry) {
        let Enrolment { name, edition, address, .. } = entry.enrolment.clone();
        address.into_iter().for_each(|address| self.add_address(address, &name));
        if edition > self.enrolment(&name).map_or(0, |held| held.edition) {
            self.entries.insert(name, entry);
        }
    }

    fn add_addresses(&mut self, all: &Addresses) {
        all.iter().for_each(|(address, name)| self.add_address(AddressHash::of(address), name));
    }

    fn add_address(&mut self, address: AddressHash, name: &str) {
        self.addresses.entry(address).or_default().insert(name.to_owned());
    }

    pub fn entry(&self, name: &str) -> Option<&Entry> {
        self.entries.get(name)
    }

    pub fn enrolment(&self, name: &str) -> Option<&Enrolment> {
        self.entry(name).map(|it| &it.enrolment)
    }

    pub fn listing(&self, name: &str) -> Option<&Enrolment> {
        self.enrolment(name).filter(|it| it.is_listed)
    }

    /// Makes a new edition, unless nothing differs.
    pub fn amend(&mut self, name: &str, change: impl FnOnce(&mut Enrolment)) -> &mut Entry {
        let entry = self.entries.entry(name.to_owned()).or_insert_with(|| Entry {
            enrolment: Enrolment { name: name.to_owned(), ..Enrolment::default() },
            ..Entry::default()
        });
        let before = entry.enrolment.clone();
        change(&mut entry.enrolment);
        if entry.enrolment != before {
            // By the clock, so that it also follows an edition which both have lost.
            entry.enrolment.edition = moment().max(before.edition + 1);
        }
        if let Some(address) = entry.enrolment.address.clone() {
            self.addresses.entry(address).or_default().insert(name.to_owned());
        }
        entry
    }

    /// Every account that has or had the name.
    pub fn all_owners_of(&self, name: &str) -> impl Iterator<Item = &Owner> {
        self.owners.get(name).into_iter().flatten()
    }

    /// Every name that the account has or had.
    pub fn all_names_of(&self, account: [u8; 32]) -> impl Iterator<Item = &String> {
        self.owners.values().flatten().filter(move |it| it.account == account).map(|it| &it.name)
    }

    fn still_owns(&self, owner: &Owner) -> bool {
        self.enrolment(&owner.name).is_none_or(|it| it.unbound_at <= owner.since)
    }

    pub fn owners(&self) -> impl Iterator<Item = &Owner> {
        self.owners.values().flatten().filter(|it| self.still_owns(it))
    }

    pub fn is_owned(&self, name: &str) -> bool {
        self.all_owners_of(name).any(|it| self.still_owns(it))
    }

    /// Whether they are listed, or have ever logged in.
    pub fn logs_in(&self, name: &str) -> bool {
        self.listing(name).is_some() || self.owners.contains_key(name)
    }

    pub fn who_log_in(&self) -> BTreeSet<&String> {
        self.entries.keys().chain(self.owners.keys()).filter(|it| self.logs_in(it)).collect()
    }

    /// The names that have or had the address.
    pub fn named_by(&self, address: &AddressHash) -> impl Iterator<Item = &String> {
        self.addresses.get(address).into_iter().flatten()
    }

    pub fn listed_with(&self, address: &AddressHash) -> impl Iterator<Item = &String> {
        let has_it = |it: &Enrolment| it.address.as_ref() == Some(address);
        self.named_by(address).filter(move |name| self.listing(name).is_some_and(has_it))
    }

    /// Each of `names` with every other name that has or had one of its addresses.
    pub fn sharing_an_address<'a>(
        &'a self,
        names: &BTreeSet<&String>,
    ) -> BTreeSet<(&'a String, &'a String)> {
        let mut pairs = BTreeSet::new();
        let mut pair = |all: &'a BTreeSet<String>, other: &'a String| {
            let meant = all.iter().filter(|it| names.contains(it) && *it != other);
            pairs.extend(meant.map(|name| (name, other)));
        };
        for all in self.addresses.values() {
            all.iter().for_each(|other| pair(all, other));
        }
        // A guest is named by their first address, which 0.5.0 did not note.
        for guest in self.owners.keys().filter(|it| self.listing(it).is_none()) {
            self.addresses.get(&AddressHash::of(guest)).into_iter().for_each(|it| pair(it, guest));
        }
        pairs
    }

    pub fn with_an_address(&self) -> BTreeSet<&String> {
        self.addresses.values().flatten().collect()
    }

    /// The other name under which an account with this address has logged in. A claim gives that.
    pub fn second_name(&self, name: &str, address: &str) -> Option<String> {
        let (other, hash) = (address.to_ascii_lowercase(), AddressHash::of(address));
        // A sheet may have given that name to another address.
        let is_theirs = |it: &Enrolment| it.address.as_ref() == Some(&hash);
        let guest = self.listing(&other).is_none_or(is_theirs).then_some(&other);
        let unlisted = self.named_by(&hash).filter(|it| self.listing(it).is_none());
        guest.into_iter().chain(unlisted).find(|it| *it != name && self.is_owned(it)).cloned()
    }

    /// The other names that a command has given the address to, unless one has given it to `name` too.
    pub fn other_holders(&self, name: &str, address: &AddressHash) -> Vec<&String> {
        let holds = |other: &&String| match self.enrolment(other).and_then(|it| it.address.as_ref())
        {
            Some(latest) => latest == address,
            None => !self.logs_in(other),
        };
        let is_settled = self.named_by(address).any(|it| it == name);
        self.named_by(address).filter(|it| !is_settled && holds(it)).collect()
    }
}

/// All that one command judges by.
pub(crate) struct Register<'a> {
    folder: &'a AdminFolder,
    pub directory: DirectoryClient,
    /// From before the rest was read, so that a later revocation makes an admission fail.
    pub read: Cursor,
    pub records: Absentees,
    pub given: GivenTokens<'a>,
    pub people: People,
}

impl AdminFolder {
    /// As far as the folder knows.
    pub(crate) fn people(&self) -> anyhow::Result<People> {
        let mut people = People::default();
        self.login_list()?.into_values().for_each(|entry| people.add(entry));
        self.owners()?.into_iter().for_each(|owner| people.add_owner(owner));
        people.add_addresses(&self.addresses()?);
        Ok(people)
    }

    pub(crate) async fn register(
        &self,
        directory: DirectoryClient,
    ) -> anyhow::Result<Register<'_>> {
        let read = directory.cursor().await?;
        let (records, mut people) = (directory.absentees().await?, self.people()?);
        people.join(&records);
        people.add_addresses(&self.login_addresses()?);
        Ok(Register { folder: self, directory, read, records, given: self.given_tokens()?, people })
    }
}

impl Register<'_> {
    pub fn keeps_enrolments(&self) -> bool {
        self.records.level() >= Level::FOURTH
    }

    pub fn is_known(&self, name: &str) -> anyhow::Result<bool> {
        Ok(self.records.is_taken(name) || self.given.has(name)?)
    }

    pub fn is_revoked(&self, name: &str) -> anyhow::Result<bool> {
        // Since there are logins, every revocation has a record by name. An old token proves nothing
        // then, since it may have been revoked before the person came back.
        let given =
            if self.people.logs_in(name) { Vec::new() } else { self.given.hashes_of(name)? };
        Ok(!self.records.has_live_token(name)
            && self.records.reason(name, &given) == Absence::Revoked)
    }

    /// A new token by hand ends a revocation. Only a new listing lets the person log in again.
    pub fn may_log_in(&self, name: &str) -> anyhow::Result<bool> {
        let is_listed = self.people.listing(name).is_some();
        let is_guest = self.people.logs_in(name) && !self.records.was_ever_dismissed(name);
        Ok((is_listed || is_guest) && !self.is_revoked(name)?)
    }

    /// The groups that somebody who logs in is in, or gets as soon as the directory hears of them.
    pub fn groups_of(&self, name: &str) -> anyhow::Result<Option<BTreeSet<String>>> {
        if let Some(held) = self.records.groups_of(name) {
            return Ok(Some(held.iter().cloned().collect()));
        }
        let mut groups = match self.people.entry(name).filter(|it| it.enrolment.is_listed) {
            Some(entry) => entry.groups.clone(),
            None => Some(self.folder.groups_of_guests()?.unwrap_or_default()),
        };
        groups.iter_mut().for_each(|all| all.retain(|it| !self.records.was_removed_from(name, it)));
        Ok(groups)
    }

    /// Gives each a token that nobody has, in place of any other. So the directory has them and their
    /// groups, and they can be revoked, before their next login.
    pub async fn hold_places(&self, names: &[&String]) -> anyhow::Result<()> {
        let mut entrants = Vec::new();
        for name in names {
            let mut groups = self.groups_of(name)?.with_context(|| {
                format!(
                    "the groups of {name} are lost; repeat `admin add-researchers --login` first"
                )
            })?;
            groups.retain(|_| self.records.last_token(name).is_none());
            let researcher =
                NewResearcher { name: name.to_string(), token_hash: Token::generate().hash };
            let (is_same_person, expires) = (self.is_known(name)?, Some(moment() / 1000));
            let admission = Admission { researcher, is_same_person, expires };
            entrants.push(Entrant { admission, groups });
        }
        for some in entrants.chunks(directory::MAX_ENTRANTS) {
            directory::check_entrants(some)?;
            self.directory.admit_researchers(self.read, some.to_vec()).await?;
            let admitted = some.iter().map(|it| it.admission.researcher.clone());
            self.folder.note_intake(&Vec::from_iter(admitted))?;
        }
        Ok(())
    }

    /// Ends the tokens that a restored directory has forgotten, since a later backup may have them.
    /// `given` must have been read before this register, so that it has no token that is newer.
    pub async fn end_forgotten_tokens(
        &self,
        names: &[&String],
        given: &GivenTokens<'_>,
    ) -> anyhow::Result<()> {
        let mut forgotten = Vec::new();
        for name in names {
            let last = self.records.last_token(name);
            let others = given.hashes_of(name)?.into_iter().filter(|it| Some(*it) != last);
            forgotten.extend(others.filter(|it| !self.records.has_ended(it)));
        }
        Ok(self.directory.supersede_tokens(forgotten).await?)
    }

    /// So that the address gets no second name after a restore of the folder.
    pub async fn record_address(&self, name: &str, address: &str) -> anyhow::Result<()> {
        let address = Some(AddressHash::of(address));
        let is_held = self.records.enrolments().any(|it| it.name == name && it.address == address);
        if self.keeps_enrolments() && !is_held {
            let pair = Enrolment { name: name.to_owned(), address, ..Enrolment::default() };
            self.directory.record_enrolments(&[pair]).await?;
        }
        Ok(())
    }

    /// So that no claim gives these people a second name. [`Register::save`] must follow.
    pub fn note_addresses(&mut self, new: Addresses) -> anyhow::Result<()> {
        self.people.add_addresses(&new);
        self.folder.note_addresses(new)
    }

    /// Gives the folder and the directory what each lacks. The caller holds the folder's lock.
    pub async fn save(&self) -> anyhow::Result<()> {
        let People { entries, owners, addresses } = &self.people;
        if self.keeps_enrolments() && self.folder.offers_logins()? {
            let mut held = People::default();
            held.join(&self.records);
            let is_later = |new: &&Enrolment| {
                new.edition > held.enrolment(&new.name).map_or(0, |old| old.edition)
            };
            let latest = entries.values().map(|it| &it.enrolment);
            let mut new = Vec::from_iter(latest.filter(is_later).cloned());
            for enrolment in new.clone() {
                held.add(Entry { enrolment, ..Entry::default() });
            }
            for (address, names) in addresses {
                let lacking = names.iter().filter(|it| !held.named_by(address).any(|n| n == *it));
                new.extend(lacking.map(|name| Enrolment {
                    name: name.clone(),
                    address: Some(address.clone()),
                    ..Enrolment::default()
                }));
            }
            self.directory.record_enrolments(&new).await?;
        }
        if *entries != self.folder.login_list()? {
            self.folder.save_login_list(entries)?;
        }
        let noted = self.folder.owners()?;
        let mut lacking = owners.values().flatten().filter(|it| !noted.contains(it));
        lacking.try_for_each(|owner| self.folder.note_owner(owner, None))
    }
}
