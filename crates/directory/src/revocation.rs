//! What has been taken away from members, as records that can be merged in any order.
//!
//! The directory seals each record that it hands out. So any node can give one back after a
//! restore, and none can make one up. `docs/design/removals.md` has the rule.

use std::collections::{BTreeMap, BTreeSet};

use net::{Identity, Level, Revoked, Role};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::keepers::{self, Panel, Panels};
use crate::{Era, Stamp};

/// Snapshots of every release hold this type: add variants at the end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    /// By serial number.
    Certificate(u64),
    /// By the id on its certificates.
    Lab(LabId),
    /// The lab left by its own wish.
    Departure(LabId),
    /// By hash. A token that was replaced is revoked too.
    Token([u8; 32]),
    /// Its name says when it was made. No command that is sent later can get the same.
    Excluded(Exclusion, Stamp),
    /// Ends the exclusions of these names, and so none that was made after it. It grants nothing.
    Lifted(Exclusion, Vec<Stamp>),
    /// The administrator gave up the lab's deposit of this digest, perhaps while the lab was down.
    Retirement(LabId, [u8; 32]),
    /// Every certificate of this name whose generation is below the number. From level 17 on, it may
    /// be a [full name](Identity::full_name), which a lab of 0.4.0 keeps and passes on like any other.
    Name(String, u32),
    /// The invitation of this serial number has been used, for the request of this hash.
    Invitation(u64, [u8; 32]),
    /// The lab has lost numbers that gateways had counted, and gives them to other files. From then
    /// on, no deposit of it is removed by its number alone.
    Renumbered(LabId),
    /// A researcher has had this name, so it is not free for anybody else.
    TakenName(String),
    /// The token of this hash works until this time, in seconds since 1970.
    Expiry([u8; 32], u64),
    /// The token of this hash ended only because its owner got another, so they keep their groups.
    Replaced([u8; 32]),
    /// The mesh has reached this [level](net::Level), so its nodes can no longer go back to a release
    /// that lacks it.
    Level(u16),
    /// A lab of this name and contact has joined, so no answer is complete without it.
    Member(LabId, String, String),
    /// These panels of [keepers] take the place of all that have a lower number.
    Panels(u64, BTreeSet<Panel>),
    /// Enough keepers have handed over their records in this era.
    Opened(Era),
    /// A retirement of this lab came back without its deposit. No gateway can tell which number that
    /// had, so the lab is searched only while it has confirmed its records.
    Unplaced(LabId),
    /// The token of this hash works until this time, if that is after its [expiry](Self::Expiry).
    /// It revives no token that was revoked or replaced. Since level 17.
    Extension([u8; 32], u64),
}

/// A removal that the administrator can undo.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exclusion {
    Suspension(LabId),
    FromGroup {
        researcher: String,
        group: String,
    },
    /// No token works under this researcher's name, whoever knows of it. Since level 16.
    Dismissal(String),
}

impl From<Panels> for Revocation {
    fn from(Panels { number, all }: Panels) -> Revocation {
        Revocation::Panels(number, all)
    }
}

impl Revocation {
    /// The level that brought it.
    pub(crate) fn level(&self) -> u16 {
        match self {
            Revocation::Excluded(Exclusion::Dismissal(_), _)
            | Revocation::Lifted(Exclusion::Dismissal(_), _) => Level::SECOND,
            Revocation::Member(..)
            | Revocation::Panels(..)
            | Revocation::Opened(_)
            | Revocation::Unplaced(_) => keepers::LEVEL,
            Revocation::Extension(..) => Level::THIRD,
            _ => Level::FIRST,
        }
    }

    /// Ends every key that a lab's node had before this one, known or not.
    pub fn of_keys_before(key: &Identity) -> Option<Revocation> {
        let name = key.full_name().filter(|_| key.generation > 0)?;
        Some(Revocation::Name(name, key.generation))
    }

    /// A lifting that ends nothing by name, and says that the administrator undid the exclusion in
    /// this era. While that lasts, it is later than all that a directory with another key has done.
    pub(crate) fn lifted_in(era: Era, subject: Exclusion) -> Revocation {
        Revocation::Lifted(subject, vec![Stamp::end_of(era)])
    }

    /// Whether nodes of this role are told of it.
    pub(crate) fn concerns(&self, role: Role) -> bool {
        match self {
            Revocation::Certificate(_) | Revocation::Name(..) | Revocation::Lab(_) => true,
            Revocation::Level(_) => true,
            Revocation::Departure(_) => matches!(role, Role::Gateway | Role::Aggregator),
            _ => role == Role::Gateway,
        }
    }

    /// Adds the keys that it revokes, if any.
    pub(crate) fn add_to(&self, revoked: &mut Revoked) {
        match self {
            Revocation::Certificate(serial) => revoked.serials.extend([serial]),
            Revocation::Name(name, below) => revoked.add_name(name.clone(), *below),
            Revocation::Lab(id) => revoked.labs.extend([id]),
            _ => {}
        }
    }

    /// The lab of which it retires a deposit.
    pub(crate) fn retired_at(&self) -> Option<LabId> {
        match self {
            Revocation::Retirement(lab, _) => Some(*lab),
            _ => None,
        }
    }

    /// The lab whose membership it ends.
    pub fn former_lab(&self) -> Option<LabId> {
        match self {
            Revocation::Lab(id) | Revocation::Departure(id) => Some(*id),
            _ => None,
        }
    }
}

/// The names of the exclusions of `subject` among `all` that have not been lifted.
pub(crate) fn in_force<T>(all: &BTreeMap<Revocation, T>, subject: &Exclusion) -> Vec<Stamp> {
    let made = |name| Revocation::Excluded(subject.clone(), name);
    let lifted = |names| Revocation::Lifted(subject.clone(), names);
    let about = (all.range(made(Stamp::default())..=made(Stamp::LAST)))
        .chain(all.range(lifted(vec![])..=lifted(vec![Stamp::LAST])));
    let mut names = Vec::new();
    for (revocation, _) in about {
        match revocation {
            Revocation::Excluded(_, name) => names.push(*name),
            Revocation::Lifted(_, ended) => names.retain(|name| !ended.contains(name)),
            _ => unreachable!("the ranges hold only exclusions and liftings"),
        }
    }
    names
}

/// The time at which the token of this hash ends, if `all` has one.
pub(crate) fn expiry_of<T>(all: &BTreeMap<Revocation, T>, token: [u8; 32]) -> Option<u64> {
    let times = |kind: fn([u8; 32], u64) -> Revocation| {
        all.range(kind(token, 0)..=kind(token, u64::MAX)).map(|(record, _)| match record {
            Revocation::Expiry(_, time) | Revocation::Extension(_, time) => *time,
            _ => unreachable!("the range holds only one kind of record"),
        })
    };
    let first = times(Revocation::Expiry).next()?;
    Some(times(Revocation::Extension).fold(first, u64::max))
}

/// The highest level among `all`.
pub(crate) fn level_of<T>(all: &BTreeMap<Revocation, T>) -> u16 {
    match all.range(Revocation::Level(Level::FIRST)..=Revocation::Level(u16::MAX)).next_back() {
        Some((Revocation::Level(level), _)) => *level,
        _ => Level::FIRST,
    }
}

/// A revocation as the directory hands it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedRevocation {
    pub revocation: Revocation,
    pub(crate) seal: Seal,
}

impl SealedRevocation {
    /// What this one takes in a reply, once it is sealed.
    pub(crate) fn size_of(revocation: &Revocation) -> usize {
        let bare = postcard::experimental::serialized_size(revocation);
        bare.expect("a revocation is plain data") + size_of::<Seal>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal {
    /// That of the directory's first key. It tells one that began again on empty disks from the one before.
    pub(crate) key_id: [u8; 8],
    code: [u8; 32],
}

/// A directory has one, and a further one for each replica that was revoked. Only the replicas and
/// their backups keep them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealKey([u8; 32]);

impl SealKey {
    pub(crate) fn fresh() -> SealKey {
        SealKey(rand::random())
    }

    pub(crate) fn seal(&self, revocation: &Revocation) -> SealedRevocation {
        let encoded = postcard::to_stdvec(revocation).expect("a revocation is plain data");
        let id = blake3::derive_key("spectramesh id of a seal key 1", &self.0);
        let key_id = *id.first_chunk().expect("a hash is longer than an id");
        let seal = Seal { key_id, code: blake3::keyed_hash(&self.0, &encoded).into() };
        SealedRevocation { revocation: revocation.clone(), seal }
    }

    /// The same record under this further key.
    pub(crate) fn seal_again(&self, first: &SealedRevocation) -> SealedRevocation {
        let mut again = self.seal(&first.revocation);
        again.seal.key_id = first.seal.key_id;
        again
    }

    pub(crate) fn has_sealed(&self, given: &SealedRevocation) -> bool {
        // Hashes are compared in constant time.
        blake3::Hash::from(self.seal(&given.revocation).seal.code) == given.seal.code
    }
}

impl std::fmt::Debug for SealKey {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("SealKey")
    }
}
