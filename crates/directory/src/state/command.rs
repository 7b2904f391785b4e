//! The changes that go through the log, and the limits on them.

use serde::{Deserialize, Serialize};
use spectra::LabId;

use super::researchers::{check_entrants, size_of_entrants};
use super::rules::{MAX_MEMBER_NAME, check_name, require};
use super::{Amendment, LabChange, Lookup, RecordsChange};
use crate::revocation::SealKey;
use crate::{
    Admission, Cursor, DirectoryError, Entrant, Era, NewDeposit, NewLab, NewResearcher, Revocation,
    SealedName,
};

/// Labs or researchers in one command.
pub const MAX_MEMBERS_AT_ONCE: usize = 1000;
const MAX_CONTACT: usize = 255;
/// What any entry weighs, with room for a deposit's digest and name.
pub const ENTRY_BYTES: usize = 512;

/// Logs of every release decode as this type: add variants at the end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Only in logs of release 0.1.
    RecordDeposit {
        lab: LabId,
        deposit: NewDeposit,
    },
    AddLabs(Vec<NewLab>),
    AddResearchers(Vec<NewResearcher>),
    RetireDeposit {
        lab: String,
        number: u32,
    },
    RevokeLab(String),
    /// Only in logs of earlier releases.
    RevokeResearcher(String),
    RevokeCertificate(u64),
    SetGroup {
        group: String,
        researchers: Vec<String>,
        is_member: bool,
    },
    ForLab {
        lab: LabId,
        era: Option<Era>,
        change: LabChange,
    },
    /// Written by a recovery, just before the entry that names the new replicas.
    BeginEra(Era),
    /// The node of this name has found that the directory went back.
    NoteLoss(String),
    SetSuspended {
        lab: String,
        suspended: bool,
    },
    /// Only in logs of earlier releases: a lab that was taken to have no records to confirm.
    AddNewLab(NewLab),
    /// Only the first counts.
    SetSealKey(SealKey),
    /// What a node has given back, after a replica has checked the seals. Or the liftings that
    /// follow an amendment.
    RevokeAgain(Vec<Revocation>),
    /// See [`Revocation::Name`]. The name's known `serials` go in the same command, since there may
    /// be no leader for a moment after it.
    RevokeName {
        name: String,
        below: u32,
        serials: Vec<u64>,
    },
    /// See [`Revocation::Invitation`].
    UseInvitation {
        serial: u64,
        request: [u8; 32],
    },
    /// How a replica logs the commands that an [`Amendment`] can be.
    Amend {
        #[serde(serialize_with = "Cursor::write_stamp", deserialize_with = "Cursor::read_stamp")]
        read: Cursor,
        amendment: Amendment,
    },
    /// How a replica logs a change that may concern a lab's sealed records.
    ChangeRecords {
        lab: LabId,
        lookup: Lookup,
        change: RecordsChange,
    },
    AdmitResearcher(Admission),
    /// Revokes the researcher's token, and ends their memberships of groups.
    DismissResearcher(String),
    /// See [`Revocation::Level`].
    RaiseLevel(u16),
    /// Admits all of them, or none.
    AdmitResearchers(Vec<Entrant>),
    /// A node that has run `since` one era finds in this `era` all that it has seen of these labs.
    Vouch {
        since: Era,
        era: Era,
        labs: Vec<LabId>,
    },
    /// Follows the revocation of a replica, which knows the keys so far. Since level 17.
    AddSealKey(SealKey),
}

/// The deposit's number if one was recorded, and otherwise 0.
pub type Outcome = Result<u32, DirectoryError>;

impl Command {
    /// Checks all that can be checked without the state, so that nothing oversized is logged.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        match self {
            Command::ForLab { change, .. }
            | Command::ChangeRecords { change: RecordsChange::ByLab(_, change), .. } => {
                change.validate()
            }
            Command::ChangeRecords { .. } => Ok(()),
            Command::Amend { amendment, .. } => amendment.to_command().validate(),
            Command::RecordDeposit { .. } | Command::BeginEra(_) => {
                Err(DirectoryError::Forbidden(self.to_string()))
            }
            Command::Vouch { labs, .. } => {
                require(labs.len() <= MAX_MEMBERS_AT_ONCE, "too many labs in one call")
            }
            Command::NoteLoss(node) => check_text("a node's name", node, MAX_CONTACT),
            Command::AddLabs(labs) => {
                require(labs.len() <= MAX_MEMBERS_AT_ONCE, "too many labs in one call")?;
                labs.iter().try_for_each(|lab| {
                    check_name(&lab.name)?;
                    check_text("a lab's contact", &lab.contact, MAX_CONTACT)
                })
            }
            Command::AddResearchers(researchers) => {
                require(researchers.len() <= MAX_MEMBERS_AT_ONCE, "too many researchers at once")?;
                researchers.iter().try_for_each(|researcher| check_name(&researcher.name))
            }
            Command::RetireDeposit { lab: name, .. }
            | Command::SetSuspended { lab: name, .. }
            | Command::RevokeName { name, .. }
            | Command::RevokeLab(name)
            | Command::DismissResearcher(name)
            | Command::RevokeResearcher(name) => check_name(name),
            Command::AdmitResearcher(admission) => check_name(&admission.researcher.name),
            Command::AdmitResearchers(all) => check_entrants(all),
            Command::AddNewLab(lab) => Command::AddLabs(vec![lab.clone()]).validate(),
            Command::RevokeCertificate(_)
            | Command::UseInvitation { .. }
            | Command::SetSealKey(_)
            | Command::AddSealKey(_)
            | Command::RaiseLevel(_)
            | Command::RevokeAgain(_) => Ok(()),
            Command::SetGroup { group, researchers, .. } => {
                require(researchers.len() <= MAX_MEMBERS_AT_ONCE, "too many researchers at once")?;
                researchers.iter().chain([group]).try_for_each(|name| check_name(name))
            }
        }
    }

    /// Empties the names of the deposits that `is_erased` picks.
    pub fn erase_names(&mut self, is_erased: impl Fn(LabId, &[u8; 32]) -> bool) {
        self.visit_names(|lab, digest, name| {
            if is_erased(lab, digest) {
                *name = SealedName::default();
            }
        });
    }

    pub(super) fn visit_names(&mut self, mut visit: impl FnMut(LabId, &[u8; 32], &mut SealedName)) {
        let (lab, names) = match self {
            Command::RecordDeposit { lab, deposit } => {
                (*lab, vec![(&deposit.digest, &mut deposit.name)])
            }
            Command::ForLab { lab, change, .. }
            | Command::ChangeRecords { lab, change: RecordsChange::ByLab(_, change), .. } => {
                (*lab, change.names_mut())
            }
            _ => return,
        };
        names.into_iter().for_each(|(digest, name)| visit(lab, digest, name));
    }

    /// Whether it gave a sealed record a name that has been erased since.
    pub fn has_lost_a_sealed_records_name(&self) -> bool {
        let Command::ChangeRecords { lookup, change, .. } = self else { return false };
        let RecordsChange::ByLab(_, LabChange::Name(names)) = change else { return false };
        !lookup.found.is_empty() && names.iter().any(|(_, name)| name.0.is_empty())
    }

    /// Roughly its size, encoded or in memory, for the limits on bytes in flight and in the log.
    pub fn weight(&self) -> usize {
        ENTRY_BYTES
            + match self {
                Command::RecordDeposit { deposit, .. } => deposit.bins.serialized_size(),
                Command::ForLab { change, .. } => change.weight(),
                Command::ChangeRecords { lookup, change, .. } => {
                    size_of_val(&lookup.found[..]) + change.weight()
                }
                Command::Amend { amendment, .. } => amendment.to_command().weight(),
                Command::AddLabs(labs) => labs.len() * (MAX_MEMBER_NAME + MAX_CONTACT),
                Command::AddResearchers(researchers) => researchers.len() * (MAX_MEMBER_NAME + 32),
                Command::SetGroup { researchers, .. } => researchers.len() * MAX_MEMBER_NAME,
                Command::AdmitResearchers(all) => size_of_entrants(all),
                Command::Vouch { labs, .. } => size_of_val(&labs[..]),
                Command::RevokeName { serials, .. } => serials.len() * size_of::<u64>(),
                Command::RevokeAgain(all) => all.len() * 3 * MAX_MEMBER_NAME,
                _ => 0,
            }
    }
}

impl std::fmt::Display for Command {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Command::RecordDeposit { lab, .. } => write!(out, "record a deposit of lab {}", lab.0),
            Command::ForLab { lab, .. } | Command::ChangeRecords { lab, .. } => {
                write!(out, "change the records of lab {}", lab.0)
            }
            Command::Amend { amendment, .. } => amendment.to_command().fmt(out),
            Command::Vouch { labs, .. } => {
                write!(out, "vouch for the numbers of {} labs", labs.len())
            }
            Command::BeginEra(_) => write!(out, "begin an era"),
            Command::RaiseLevel(level) => write!(out, "raise the level to {level}"),
            Command::SetSealKey(_) => write!(out, "set the key that seals revocations"),
            Command::AddSealKey(_) => write!(out, "add a key that seals revocations"),
            Command::RevokeAgain(all) => write!(out, "record {} revocations again", all.len()),
            Command::NoteLoss(node) => write!(out, "note the loss that {node} found"),
            Command::AddLabs(labs) => write!(out, "add {} labs", labs.len()),
            Command::AddResearchers(all) => write!(out, "add {} researchers", all.len()),
            Command::RetireDeposit { lab, number } => write!(out, "retire {number} of {lab}"),
            Command::AddNewLab(lab) => write!(out, "add the new lab {}", lab.name),
            Command::RevokeLab(name) => write!(out, "revoke lab {name}"),
            Command::SetSuspended { lab, suspended: true } => write!(out, "suspend lab {lab}"),
            Command::SetSuspended { lab, .. } => write!(out, "reinstate lab {lab}"),
            Command::AdmitResearchers(all) => write!(out, "add {} researchers", all.len()),
            Command::AdmitResearcher(new) => write!(out, "add researcher {}", new.researcher.name),
            Command::RevokeResearcher(name) | Command::DismissResearcher(name) => {
                write!(out, "revoke researcher {name}")
            }
            Command::RevokeCertificate(serial) => write!(out, "revoke certificate {serial}"),
            Command::RevokeName { name, .. } => write!(out, "revoke the certificates of {name}"),
            Command::UseInvitation { serial, .. } => write!(out, "use invitation {serial}"),
            Command::SetGroup { group, researchers, is_member } => {
                let (verb, way) = if *is_member { ("add", "to") } else { ("remove", "from") };
                write!(out, "{verb} {} researchers {way} group {group}", researchers.len())
            }
        }
    }
}

/// Control characters are refused because these texts end up on other people's terminals.
fn check_text(what: &str, text: &str, limit: usize) -> Result<(), DirectoryError> {
    require(
        text.len() <= limit && !text.chars().any(char::is_control),
        format_args!("{what} has at most {limit} bytes and no control characters"),
    )
}
