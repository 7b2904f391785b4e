//! Why a researcher has no token that works. That alone proves nothing, since a restored directory
//! has forgotten the tokens that were given after its backup.

use std::collections::BTreeMap;

use super::DirectoryClient;
use crate::revocation::{expiry_of, in_force, level_of};
use crate::{Delta, DirectoryError, Enrolment, Exclusion, Owner, Revocation, Stamp};

/// What the directory has on record of those whom [`DirectoryClient::researchers`] does not list.
#[derive(Default)]
pub struct Absentees {
    last_tokens: BTreeMap<String, [u8; 32]>,
    groups: BTreeMap<String, Vec<String>>,
    records: BTreeMap<Revocation, ()>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    Revoked,
    /// The directory has heard of them, and has lost a token that was not revoked.
    Forgotten,
    /// It could not tell if they had been revoked, as when it has begun again on empty disks.
    Unexplained,
}

impl DirectoryClient {
    /// It reads all changes, which a replica of any release gives. So ask only if it matters.
    pub async fn absentees(&self) -> Result<Absentees, DirectoryError> {
        let mut all = Delta::default();
        self.read_on(&mut all).await?;
        Ok(Absentees {
            last_tokens: all
                .researchers
                .iter()
                .map(|it| (it.name.clone(), it.token_hash))
                .collect(),
            groups: all.researchers.into_iter().map(|it| (it.name, it.groups)).collect(),
            records: all.revocations.into_iter().map(|sealed| (sealed.revocation, ())).collect(),
        })
    }

    /// Ends these exclusions, also those that came back after a restore. It grants nothing.
    pub async fn lift(&self, subjects: Vec<Exclusion>) -> Result<(), DirectoryError> {
        let records = self.absentees().await?.records;
        let lifting = |subject| {
            let names = in_force(&records, &subject);
            (!names.is_empty()).then_some(Revocation::Lifted(subject, names))
        };
        self.record_revocations(subjects.into_iter().filter_map(lifting).collect()).await
    }
}

impl Absentees {
    pub fn was_removed_from(&self, name: &str, group: &str) -> bool {
        let removal = Exclusion::FromGroup { researcher: name.into(), group: group.into() };
        !in_force(&self.records, &removal).is_empty()
    }

    /// `given` has the hashes of the tokens that they are known to have got.
    pub fn reason(&self, name: &str, given: &[[u8; 32]]) -> Absence {
        let was_revoked = |token: &[u8; 32]| self.has_ended(token) && !self.was_replaced(token);
        let last = self.last_tokens.get(name);
        let dismissals = in_force(&self.records, &Exclusion::Dismissal(name.to_owned()));
        let has_token = !given.iter().all(|token| self.has_ended(token));
        if !dismissals.is_empty()
            || last.is_some_and(was_revoked)
            || !has_token && given.iter().any(was_revoked)
        {
            Absence::Revoked
        } else if has_token && self.is_taken(name) {
            Absence::Forgotten
        } else {
            Absence::Unexplained
        }
    }

    /// The hash of the latest token of this name, which may have ended.
    pub fn last_token(&self, name: &str) -> Option<[u8; 32]> {
        self.last_tokens.get(name).copied()
    }

    /// Whether anybody has or had the name.
    pub fn is_taken(&self, name: &str) -> bool {
        self.last_tokens.contains_key(name)
            || self.records.contains_key(&Revocation::TakenName(name.to_owned()))
    }

    pub fn is_taken_in_any_spelling(&self, name: &str) -> bool {
        let noted = self.records.keys().filter_map(|record| match record {
            Revocation::TakenName(taken) => Some(taken),
            _ => None,
        });
        self.last_tokens.keys().chain(noted).any(|taken| taken.eq_ignore_ascii_case(name))
    }

    /// Whether they have a token that is not revoked. It may have expired.
    pub fn has_live_token(&self, name: &str) -> bool {
        self.last_tokens.get(name).is_some_and(|last| !self.has_ended(last))
            && in_force(&self.records, &Exclusion::Dismissal(name.to_owned())).is_empty()
    }

    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        self.records.keys().filter_map(Owner::read)
    }

    /// Every edition, in no order.
    pub fn enrolments(&self) -> impl Iterator<Item = Enrolment> {
        self.records.keys().filter_map(Enrolment::read)
    }

    pub fn level(&self) -> u16 {
        level_of(&self.records)
    }

    /// Nothing if the directory does not have the researcher.
    pub fn groups_of(&self, name: &str) -> Option<&[String]> {
        self.groups.get(name).map(Vec::as_slice)
    }

    /// When the latest token of this name ends, if it has an end.
    pub fn expiry_of(&self, name: &str) -> Option<u64> {
        expiry_of(&self.records, self.last_token(name)?)
    }

    /// Whether they have been revoked, even if that was undone.
    pub fn was_ever_dismissed(&self, name: &str) -> bool {
        let made = |at| Revocation::Excluded(Exclusion::Dismissal(name.to_owned()), at);
        self.records.range(made(Stamp::default())..=made(Stamp::LAST)).next().is_some()
    }

    /// Whether the directory has them and their groups, and has lost only their latest token.
    pub fn lacks_only_token(&self, name: &str) -> bool {
        self.last_tokens.get(name).is_some_and(|last| self.was_replaced(last))
    }

    /// Whether the token has been revoked or replaced.
    pub fn has_ended(&self, token: &[u8; 32]) -> bool {
        self.records.contains_key(&Revocation::Token(*token)) || self.was_replaced(token)
    }

    pub fn was_replaced(&self, token: &[u8; 32]) -> bool {
        self.records.contains_key(&Revocation::Replaced(*token))
    }
}
