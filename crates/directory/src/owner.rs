//! To which account at a provider of logins a researcher's name belongs, until that is
//! [undone](crate::Enrolment::unbound_at).
//!
//! The directory keeps that among its sealed records, so that it outlasts a restore. Like a
//! [loss](crate::Loss), it is written as a [taken name](Revocation::TakenName) that no researcher can
//! have. So it needs no level, and nodes of any release keep it and pass it on.

use std::fmt;
use std::str::FromStr;

use crate::Revocation;

/// No member's name has a space.
const PREFIX: &str = "owner ";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub account: [u8; 32],
    pub name: String,
    /// When it got the name, in milliseconds since 1970. It is 0 before level 18.
    pub since: u64,
}

impl Owner {
    /// Records hold this hash, so it must never change.
    pub fn account_of(issuer: &str, subject: &str) -> [u8; 32] {
        let both = postcard::to_stdvec(&(issuer, subject)).expect("they are plain data");
        blake3::derive_key("spectramesh account at a provider 1", &both)
    }

    pub(crate) fn record(&self) -> Revocation {
        Revocation::TakenName(format!("{PREFIX}{self}"))
    }

    pub(crate) fn read(record: &Revocation) -> Option<Owner> {
        let Revocation::TakenName(text) = record else { return None };
        text.strip_prefix(PREFIX)?.parse().ok()
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", blake3::Hash::from(self.account), self.name)?;
        // No name has a plus.
        if self.since > 0 { write!(out, "+{}", self.since) } else { Ok(()) }
    }
}

impl FromStr for Owner {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Owner, Self::Err> {
        let (account, name) = text.split_once('-').unwrap_or_default();
        let (name, since) = name.split_once('+').unwrap_or((name, "0"));
        let account = blake3::Hash::from_hex(account)?.into();
        Ok(Owner { account, name: name.to_owned(), since: since.parse()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_read_back_and_no_researcher_can_be_named_like_one() {
        let account = Owner::account_of("https://id", "7");
        let owner = Owner { account, name: "a-b".into(), since: 0 };
        let dated = Owner { since: 5, ..owner.clone() };
        assert!(owner.to_string().ends_with("-a-b") && dated.to_string().ends_with("-a-b+5"));
        assert_eq!(Owner::read(&dated.record()), Some(dated));
        assert_eq!(Owner::read(&owner.record()), Some(owner.clone()));
        assert_eq!(Owner::read(&Revocation::TakenName(owner.to_string())), None);
        assert!(crate::check_name(&format!("{PREFIX}a")).is_err());
        // It is a stored format.
        let stored =
            blake3::derive_key("spectramesh account at a provider 1", b"\x0ahttps://id\x017");
        assert_eq!(owner.account, stored);
    }
}
