//! Which researcher somebody is, whether they may log in, and their new token.

use anyhow::{Context, bail, ensure};
use api::Problem;
use directory::{AddressHash, Admission, DirectoryClient, Entrant, NewResearcher, Owner};

use super::provider::Person;
use super::settings::LoginSettings;
use crate::login_records::Account;
use crate::people::{People, moment};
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

/// The name that the person's account has, or else the one that their address stands for.
fn name_of<'a>(person: &'a Person, people: &'a People) -> Result<&'a String, Problem> {
    let (account, address) = (person.account(), person.address.as_deref().map(AddressHash::of));
    let mut own =
        Vec::from_iter(people.owners().filter(|it| it.account == account).map(|it| &it.name));
    own.dedup();
    let listed = address.as_ref().and_then(|it| people.listed_with(it).next());
    let has_address_of = |name: &String| match people.listing(name) {
        Some(listing) => listing.address == address,
        None => person.address.as_ref() == Some(name),
    };
    match (&own[..], listed) {
        // Two histories of the directory may each have given it one.
        ([_, _, ..], _) => Err(refusal("your account has several names")),
        ([own], Some(listed)) if *own != listed => Err(refusal(format_args!(
            "your account is that of {own}, but your address is that of {listed}"
        ))),
        ([own], _) if person.may_share_subject() && !has_address_of(own) => Err(refusal(
            format_args!("your user name is or was that of {own}, who is known by another address"),
        )),
        ([own], _) => Ok(own),
        ([], _) => (listed.or(person.address.as_ref()))
            .ok_or_else(|| refusal("the provider gives no verified address of yours")),
    }
}

fn seat_of(person: &Person, people: &People) -> Result<Seat, Problem> {
    let (account, name) = (person.account(), name_of(person, people)?);
    let is_own = people.owners().any(|it| it.account == account);
    let address = person.address.as_deref().map(AddressHash::of);
    let is_listed = people.listing(name).is_some_and(|it| is_own || it.address == address);
    if !is_listed && !person.has_admitting_claim {
        return Err(match person.is_claim_left_out {
            true => {
                refusal("you have more groups than the provider tells, so a sheet must list you")
            }
            false => refusal(format_args!("{name} is not among those who may log in")),
        });
    }
    if people.owners().any(|it| it.name.eq_ignore_ascii_case(name) && it.account != account) {
        return Err(refusal(format_args!("the name {name} belongs to another account")));
    }
    let allows_former = people.enrolment(name).is_some_and(|it| it.allows_former);
    if !is_own && !allows_former && people.all_owners_of(name).any(|it| it.account == account) {
        return Err(refusal(format_args!("the name {name} has been taken from your account")));
    }
    directory::check_name(name)
        .map_err(|why| refusal(format_args!("{name} cannot be your name, since {why}")))?;
    if is_own || is_listed {
        return Ok(Seat { name: name.clone(), is_new: false });
    }
    // A second name would escape the first one's revocation, and the labs that block it.
    if let Some(first) = people.named_by(&AddressHash::of(name)).find(|it| *it != name) {
        return Err(refusal(format_args!("your address is that of {first}, who may not log in")));
    }
    if let Some(first) = people.all_names_of(account).find(|it| *it != name) {
        return Err(refusal(format_args!(
            "your account was that of {first}, so a sheet must list you"
        )));
    }
    // A guest's name that was taken from its account waits for the next one with that address.
    let waits = people.logs_in(name) && people.listing(name).is_none();
    Ok(Seat { name: name.clone(), is_new: !waits })
}

impl AdminFolder {
    /// As far as the folder knows.
    pub(super) fn is_listed(&self, person: &Person) -> bool {
        self.people().is_ok_and(|people| seat_of(person, &people).is_ok())
    }

    /// An error that is a [`Problem`] is for the person. It ends their earlier token.
    pub(super) async fn grant(
        &self,
        person: &Person,
        settings: &LoginSettings,
        directory: &DirectoryClient,
        count: impl FnOnce(&str) -> Result<(), Problem>,
    ) -> anyhow::Result<Granted> {
        // The provider may vouch for anybody in the world, and a stranger must cost the directory nothing.
        if !person.has_admitting_claim {
            seat_of(person, &self.people()?)?;
        }
        let register = self.register(directory.clone()).await?;
        let (people, records) = (&register.people, &register.records);
        let Seat { name, is_new } = seat_of(person, people)?;

        let is_taken = records.is_taken_in_any_spelling(&name)
            || register.given.spellings()?.contains_key(&name.to_ascii_lowercase());
        if is_taken && is_new {
            bail!(refusal(format_args!("somebody has or had the name {name}")));
        }
        if !is_new && !register.may_log_in(&name)? {
            bail!(refusal(format_args!("{name} has been revoked, and not listed since")));
        }
        // It has begun again on empty disks.
        if is_taken && !records.is_taken(&name) {
            bail!(refusal(format_args!("the directory cannot tell whether {name} was revoked")));
        }
        let now = moment() / 1000;
        let until = people.listing(&name).and_then(|it| it.until).unwrap_or(u64::MAX);
        if until <= now {
            bail!(refusal(format_args!("the time for which {name} was listed has ended")));
        }
        let Some(mut groups) = register.groups_of(&name)? else {
            bail!(refusal(format_args!("the sheet of {name} must be repeated after a restore")));
        };
        // The directory keeps the groups of those whom it knows.
        groups.retain(|_| records.last_token(&name).is_none());
        count(&name)?;

        // First, so that no token is ever given under a name that another account could still get.
        let (account, enrolment) = (person.account(), people.enrolment(&name));
        let owner =
            people.owners().find(|it| it.account == account).cloned().unwrap_or_else(|| {
                let since = if register.keeps_enrolments() { moment() } else { 0 };
                let since = since.max(enrolment.map_or(0, |it| it.unbound_at));
                Owner { account, name: name.clone(), since }
            });
        let Person { issuer, subject, address, .. } = person;
        self.note_owner(&owner, Some(Account { issuer, subject, address: address.as_deref() }))?;
        directory.record_owner(&owner).await?;
        if let Some(address) = address {
            register.record_address(&name, address).await?;
        }
        let (token, expires) = (Token::generate(), until.min(now + DAY * u64::from(settings.days)));
        let researcher = NewResearcher { name: name.clone(), token_hash: token.hash };
        let admission = Admission { researcher, is_same_person: is_taken, expires: Some(expires) };
        // As from a sheet, since that never lifts a revocation.
        directory.admit_researchers(register.read, vec![Entrant { admission, groups }]).await?;
        self.note_researcher(&name, Some(token.hash)).context("cannot note the token")?;

        // A command saves its change before it looks for tokens to end, so one of the two sees the other.
        let (now, judged) = (self.people()?, enrolment.map_or(0, |it| it.edition));
        let is_later = now.enrolment(&name).is_some_and(|it| it.edition > judged);
        let is_given = is_new && now.named_by(&AddressHash::of(&name)).any(|it| *it != name);
        ensure!(!is_later && !is_given, "{name} has been changed during the login");
        Ok(Granted { name, token, expires })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::login_records::Entry;

    /// `ada` and `bo@x` are listed, and `ada` and `cy@x` have logged in. An error is its first words.
    fn seat(issuer: &str, subject: &str, address: Option<&str>, has_claim: bool) -> String {
        let mut people = People::default();
        for (name, address) in [("ada", "ada@x"), ("bo@x", "b@y"), ("fay", "fay@x")] {
            let (name, address) = (name.into(), Some(AddressHash::of(address)));
            let listed = directory::Enrolment { edition: 1, is_listed: true, ..Default::default() };
            let enrolment = directory::Enrolment { name, address, ..listed };
            people.add(Entry { enrolment, ..Entry::default() });
        }
        for (subject, name) in
            [("1", "ada"), ("3", "cy@x"), ("4", "one"), ("4", "two"), ("f:7:user17", "fay")]
        {
            let account = Owner::account_of("here", subject);
            people.add_owner(Owner { account, name: name.into(), since: 0 });
        }
        let person = Person {
            issuer: issuer.into(),
            subject: subject.into(),
            address: address.map(Into::into),
            has_admitting_claim: has_claim,
            is_claim_left_out: false,
        };
        match seat_of(&person, &people) {
            Ok(Seat { name, is_new }) => format!("{}{name}", if is_new { "new " } else { "" }),
            Err(problem) => problem.detail,
        }
    }

    #[test]
    fn a_name_follows_the_account_and_never_the_address() {
        for address in [Some("ada@x"), Some("moved@x"), None] {
            assert_eq!(seat("here", "1", address, false), "ada");
        }
        for (issuer, subject) in [("here", "2"), ("there", "1"), ("her", "e1")] {
            assert!(seat(issuer, subject, Some("ada@x"), true).contains("another account"));
        }
        assert!(seat("here", "4", Some("b@y"), true).contains("several names"));
    }

    #[test]
    fn an_account_that_may_be_of_two_people_gets_no_name() {
        for subject in ["1", "3"] {
            assert!(seat("here", subject, Some("b@y"), true).contains("address is that of bo@x"));
        }
        assert_eq!(seat("here", "f:7:user17", Some("fay@x"), false), "fay");
        for address in [Some("newcomer@x"), None] {
            assert!(seat("here", "f:7:user17", address, true).contains("known by another address"));
        }
    }

    #[test]
    fn only_the_list_or_the_claim_admits() {
        assert_eq!(seat("here", "2", Some("b@y"), false), "bo@x");
        assert_eq!(seat("here", "2", Some("dee@x"), true), "new dee@x");
        assert_eq!(seat("here", "3", None, true), "cy@x");
        // An address that is the name of somebody listed is not theirs for that.
        assert_eq!(seat("here", "2", Some("bo@x"), true), "new bo@x");
        for (subject, address) in [("2", "bo@x"), ("2", "dee@x"), ("3", "cy@x")] {
            assert!(seat("here", subject, Some(address), false).contains("not among those"));
        }
        assert!(seat("here", "2", None, true).contains("no verified address"));
        assert!(seat("here", "2", Some("../d+e@x"), true).contains("cannot be your name"));
    }
}
