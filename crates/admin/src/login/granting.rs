//! Which researcher somebody is, whether they may log in, and their new token.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, bail};
use api::Problem;
use directory::{Absence, Admission, DirectoryClient, Entrant, NewResearcher, Owner};

use super::provider::Person;
use super::settings::LoginSettings;
use crate::login_records::LoginList;
use crate::{AdminFolder, Token};

const DAY: u64 = 24 * 3600;

pub(super) struct Granted {
    pub name: String,
    pub token: Token,
    /// In seconds since 1970.
    pub expires: u64,
}

/// The name under which somebody may log in, unless it is revoked.
#[derive(Debug, PartialEq)]
struct Seat {
    name: String,
    /// Neither the list nor an earlier login makes it theirs, so it must be free.
    is_new: bool,
}

fn refusal(why: impl std::fmt::Display) -> Problem {
    Problem::forbidden(format!("{why}; ask the mesh's administrator"))
}

fn seat_of(person: &Person, list: &LoginList, owners: &BTreeSet<Owner>) -> Result<Seat, Problem> {
    let account = Owner::account_of(&person.issuer, &person.subject);
    let own = Vec::from_iter(owners.iter().filter(|it| it.account == account));
    let listed = list.iter().find(|(_, entry)| Some(&entry.address) == person.address.as_ref());
    let name = match (&own[..], listed, &person.address) {
        ([own], ..) => &own.name,
        // Two histories of the directory may each have given it one.
        ([_, _, ..], ..) => return Err(refusal("your account has several names")),
        ([], Some((name, _)), _) | ([], None, Some(name)) => name,
        ([], None, None) => return Err(refusal("the provider gives no verified address of yours")),
    };
    let is_listed =
        listed.is_some() && own.is_empty() || !own.is_empty() && list.contains_key(name);
    if !is_listed && !person.has_admitting_claim {
        return Err(refusal(format_args!("{name} is not among those who may log in")));
    }
    if owners.iter().any(|it| it.name.eq_ignore_ascii_case(name) && it.account != account) {
        return Err(refusal(format_args!("the name {name} belongs to another account")));
    }
    directory::check_name(name)
        .map_err(|why| refusal(format_args!("{name} cannot be your name, since {why}")))?;
    Ok(Seat { name: name.clone(), is_new: own.is_empty() && !is_listed })
}

impl AdminFolder {
    /// An error that is a [`Problem`] is for the person. It ends their earlier token.
    pub(super) async fn grant(
        &self,
        person: &Person,
        settings: &LoginSettings,
        directory: &DirectoryClient,
        count: impl FnOnce(&str) -> Result<(), Problem>,
    ) -> anyhow::Result<Granted> {
        // The provider may vouch for anybody in the world, and a stranger must cost the directory nothing.
        let mut owners = self.owners()?;
        if !person.has_admitting_claim {
            seat_of(person, &self.login_list()?, &owners)?;
        }
        // Before all that the login is judged by, so that a later revocation makes it fail.
        let read = directory.cursor().await?;
        let (records, list) = (directory.absentees().await?, self.login_list()?);
        // Either may have been restored from a backup.
        owners.extend(records.owners());
        let Seat { name, is_new } = seat_of(person, &list, &owners)?;

        let given = self.given_tokens()?;
        let is_taken = records.is_taken_in_any_spelling(&name)
            || given.spellings()?.contains_key(&name.to_ascii_lowercase());
        if is_taken && is_new {
            bail!(refusal(format_args!("somebody has or had the name {name}")));
        }
        // A second name would escape the first one's revocation, and the labs that block it.
        if is_new && let Some((_, first)) = self.addresses()?.iter().find(|it| it.0 == name) {
            bail!(refusal(format_args!("your address is that of {first}, who may not log in")));
        }
        if is_taken && !records.has_live_token(&name) {
            if records.reason(&name, &given.hashes_of(&name)?) == Absence::Revoked {
                bail!(refusal(format_args!("{name} has been revoked")));
            }
            // It has begun again on empty disks.
            if !records.is_taken(&name) {
                bail!(refusal(format_args!(
                    "the directory cannot tell whether {name} was revoked"
                )));
            }
        }
        let (entry, now) = (list.get(&name), SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        let until = entry.and_then(|it| it.until).unwrap_or(u64::MAX);
        if until <= now {
            bail!(refusal(format_args!("the time for which {name} was listed has ended")));
        }
        count(&name)?;

        // First, so that no token is ever given under a name that another account could still get.
        let owner = self.note_owner(&name, &person.issuer, &person.subject)?;
        directory.record_owner(&owner).await?;
        // The directory keeps the groups of those whom it knows, and a login undoes no removal.
        let first_groups =
            entry.map(|it| &it.groups).or(settings.admit.as_ref().map(|it| &it.groups));
        let mut groups = first_groups.cloned().unwrap_or_default();
        groups.retain(|it| {
            records.last_token(&name).is_none() && !records.was_removed_from(&name, it)
        });
        let (token, expires) = (Token::generate(), until.min(now + DAY * u64::from(settings.days)));
        let researcher = NewResearcher { name: name.clone(), token_hash: token.hash };
        let admission = Admission { researcher, is_same_person: is_taken, expires: Some(expires) };
        // As from a sheet, since that never lifts a revocation.
        directory.admit_researchers(read, vec![Entrant { admission, groups }]).await?;
        self.note_researcher(&name, Some(token.hash)).context("cannot note the token")?;
        Ok(Granted { name, token, expires })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::login_records::Listed;

    /// `ada` and `bo@x` are listed, and `ada` and `cy@x` have logged in. An error is its first words.
    fn seat(issuer: &str, subject: &str, address: Option<&str>, has_claim: bool) -> String {
        let entry = |address: &str| Listed { address: address.into(), ..Listed::default() };
        let list = LoginList::from([("ada".into(), entry("ada@x")), ("bo@x".into(), entry("b@y"))]);
        let owners =
            [("1", "ada"), ("3", "cy@x"), ("4", "one"), ("4", "two")].map(|(subject, name)| {
                Owner { account: Owner::account_of("here", subject), name: name.into() }
            });
        let person = Person {
            issuer: issuer.into(),
            subject: subject.into(),
            address: address.map(Into::into),
            has_admitting_claim: has_claim,
        };
        match seat_of(&person, &list, &owners.into()) {
            Ok(Seat { name, is_new }) => format!("{}{name}", if is_new { "new " } else { "" }),
            Err(problem) => problem.detail,
        }
    }

    #[test]
    fn a_name_follows_the_account_and_never_the_address() {
        for address in [Some("ada@x"), Some("b@y"), Some("moved@x"), None] {
            assert_eq!(seat("here", "1", address, false), "ada");
        }
        for (issuer, subject) in [("here", "2"), ("there", "1"), ("her", "e1")] {
            assert!(seat(issuer, subject, Some("ada@x"), true).contains("another account"));
        }
        assert!(seat("here", "4", Some("b@y"), true).contains("several names"));
    }

    #[test]
    fn only_the_list_or_the_claim_admits() {
        assert_eq!(seat("here", "2", Some("b@y"), false), "bo@x");
        assert_eq!(seat("here", "2", Some("dee@x"), true), "new dee@x");
        assert_eq!(seat("here", "3", None, true), "cy@x");
        // An address that is the name of somebody listed is not theirs for that.
        assert_eq!(seat("here", "2", Some("bo@x"), true), "new bo@x");
        for (subject, address) in [("2", "bo@x"), ("2", "dee@x"), ("3", "cy@x"), ("3", "b@y")] {
            assert!(seat("here", subject, Some(address), false).contains("not among those"));
        }
        assert!(seat("here", "2", None, true).contains("no verified address"));
        assert!(seat("here", "2", Some("../d+e@x"), true).contains("cannot be your name"));
    }
}
