//! What the guide promises, for a mesh that never forgets anything.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
pub struct Row {
    pub name: String,
    pub address: String,
    pub groups: BTreeSet<String>,
    /// In days from today.
    pub last_day: Option<i64>,
}

#[derive(Clone, Debug, Default)]
pub struct Researcher {
    pub row: Option<Row>,
    /// From commands and from logins.
    pub addresses: BTreeSet<String>,
    /// That of their latest row, which outlasts a revocation.
    pub listed_address: Option<String>,
    pub groups: BTreeSet<String>,
    /// The groups that a revocation has taken them out of.
    pub left: BTreeSet<String>,
    pub is_revoked: bool,
    pub was_revoked: bool,
    pub owner: Option<String>,
    pub former_owners: BTreeSet<String>,
    pub allows_former: bool,
}

impl Researcher {
    pub fn has_logged_in(&self) -> bool {
        self.owner.is_some() || !self.former_owners.is_empty()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Model(pub BTreeMap<String, Researcher>);

impl Model {
    pub fn is_second_name(&self, name: &str, address: &str) -> bool {
        let mut owned = self.0.iter().filter(|it| it.0 != name && it.1.owner.is_some());
        owned.any(|(other, it)| {
            other == address || it.row.is_none() && it.addresses.contains(address)
        })
    }

    /// Whether a command has given the address to somebody else, who is not listed now.
    fn is_held_by_another(&self, name: &str, address: &str) -> bool {
        let holds = |it: &Researcher| match &it.listed_address {
            Some(listed) => listed == address,
            None => it.addresses.contains(address) && !it.has_logged_in(),
        };
        self.0.get(name).is_none_or(|it| !it.addresses.contains(address))
            && self.0.values().any(|it| it.row.is_none() && holds(it))
    }

    pub fn listed_with(&self, address: &str) -> Vec<&String> {
        let has_it = |one: &Researcher| one.row.as_ref().is_some_and(|it| it.address == address);
        self.0.iter().filter(|it| has_it(it.1)).map(|it| it.0).collect()
    }

    /// Nothing if the sheet is refused.
    pub fn after_sheet(&self, rows: &[Row], replaces: bool) -> Option<Model> {
        let mut next = self.clone();
        for row in rows {
            let (is_known, one) =
                (self.0.contains_key(&row.name), next.0.entry(row.name.clone()).or_default());
            one.addresses.insert(row.address.clone());
            let is_repeated = one
                .row
                .as_ref()
                .is_some_and(|it| it.address == row.address || replaces && one.owner.is_some());
            if !is_repeated && is_known && !replaces {
                continue;
            }
            let is_late = row.last_day < Some(0) && row.last_day.is_some();
            let is_faulty = one.is_revoked
                || self.is_second_name(&row.name, &row.address)
                || self.is_held_by_another(&row.name, &row.address)
                || is_late && one.row.is_none() && !one.has_logged_in();
            if !is_repeated && is_faulty {
                return None;
            }
            let is_listed = one.row.is_some();
            one.left.retain(|group| is_listed || !row.groups.contains(group));
            one.groups.extend(row.groups.difference(&one.left).cloned());
            (one.row, one.listed_address) = (Some(row.clone()), Some(row.address.clone()));
        }
        rows.iter().all(|row| next.listed_with(&row.address).len() < 2).then_some(next)
    }

    pub fn revoke(&mut self, name: &str) {
        let one = self.0.get_mut(name).unwrap();
        (one.is_revoked, one.was_revoked, one.row) = (true, true, None);
        one.left.append(&mut one.groups);
    }

    /// The name that the login gets.
    pub fn name_of(&self, subject: &str, address: &str, has_claim: bool) -> Option<String> {
        let own = self.0.iter().find(|it| it.1.owner.as_deref() == Some(subject)).map(|it| it.0);
        let listed = self.listed_with(address).pop();
        if own.zip(listed).is_some_and(|(own, listed)| own != listed) {
            return None;
        }
        let name = own.or(listed).map_or(address, String::as_str);
        let is_seen =
            |it: &Researcher| it.addresses.contains(address) || it.former_owners.contains(subject);
        let is_anothers = self.0.iter().any(|it| it.0 != name && is_seen(it.1));
        let is_guest = has_claim && (own.is_some() || !is_anothers);
        let Some(one) = self.0.get(name) else { return is_guest.then(|| name.to_owned()) };
        let is_admitted = match &one.row {
            Some(row) => row.last_day.is_none_or(|it| it >= 0) && own.or(listed).is_some(),
            None => is_guest && one.has_logged_in() && !one.was_revoked,
        };
        let is_free =
            one.owner.is_none() && (one.allows_former || !one.former_owners.contains(subject));
        (is_admitted && (own.is_some() || is_free)).then(|| name.to_owned())
    }

    pub fn bind(&mut self, name: &str, subject: &str, address: &str) {
        let guest = || Researcher { groups: ["guests".to_owned()].into(), ..Researcher::default() };
        let one = self.0.entry(name.to_owned()).or_insert_with(guest);
        one.owner = Some(subject.to_owned());
        one.addresses.insert(address.to_owned());
    }
}
