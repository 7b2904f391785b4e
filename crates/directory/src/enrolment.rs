//! What the administrator has last said of a researcher's logins.
//!
//! From level 18 on, the directory keeps each edition among its sealed records, so that no restore of
//! it or of the administrator's folder brings an earlier one back. Like an [owner](crate::Owner), it
//! is written as a [taken name](Revocation::TakenName) that no researcher can have. Only the
//! administrator's commands and the registrar read it.

use serde::{Deserialize, Serialize};

use crate::Revocation;

const PREFIX: &str = "enrolled ";

/// Stands for an address, which gateways and aggregators need not learn.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AddressHash(String);

impl AddressHash {
    /// Records hold this hash, so it must never change.
    pub fn of(address: &str) -> AddressHash {
        let lower = address.to_ascii_lowercase();
        let hash = blake3::derive_key("spectramesh address of a researcher 1", lower.as_bytes());
        AddressHash(blake3::Hash::from(hash).to_hex()[..32].to_owned())
    }
}

/// Records hold its fields in this order. It has no groups, since a record must stay small.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Enrolment {
    pub name: String,
    /// The highest counts. Edition 0 only says that the name has or had the address.
    pub edition: u64,
    pub address: Option<AddressHash>,
    /// Whether a sheet lets them log in.
    pub is_listed: bool,
    /// No token of a login lasts beyond this time, in seconds since 1970.
    pub until: Option<u64>,
    /// Accounts that got the name [before](crate::Owner::since) this time have lost it.
    pub unbound_at: u64,
    /// Whether those may get it again.
    pub allows_former: bool,
}

impl Enrolment {
    pub(crate) fn record(&self) -> Revocation {
        let Enrolment { name, edition, address, is_listed, until, unbound_at, allows_former } =
            self;
        let fields = (name, edition, address, is_listed, until, unbound_at, allows_former);
        Revocation::TakenName(format!("{PREFIX}{}", serde_json::json!(fields)))
    }

    pub(crate) fn read(record: &Revocation) -> Option<Enrolment> {
        let Revocation::TakenName(text) = record else { return None };
        serde_json::from_str(text.strip_prefix(PREFIX)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_a_stored_format() {
        let address = Some(AddressHash::of("Ada@x"));
        let one = Enrolment { name: "ada".into(), edition: 7, address, ..Enrolment::default() };
        let stored = r#"enrolled ["ada",7,"6bb420fe2009a08211032bed12ee6a25",false,null,0,false]"#;
        assert_eq!(one.record(), Revocation::TakenName(stored.into()));
        assert_eq!(Enrolment::read(&one.record()), Some(one));
    }
}
