//! The mesh's level, and which commands must wait for it.

use net::Level;

use super::{Command, LabChange, RecordsChange, State};
use crate::{DirectoryError, Revocation};

impl Command {
    /// The level that brought it, or the latest of what it holds. Each is named, so that a new one
    /// cannot be overlooked.
    fn level(&self) -> u16 {
        match self {
            Command::ForLab { change: LabChange::Bar(_), .. } => Level::SECOND,
            Command::ForLab { change: LabChange::CommitProvided(..), .. }
            | Command::ChangeRecords {
                change: RecordsChange::ByLab(_, LabChange::CommitProvided(..)),
                ..
            } => Level::FOURTH,
            Command::ForLab { change: LabChange::Commit(..) | LabChange::TakeOver(..), .. }
            | Command::ChangeRecords {
                change: RecordsChange::ByLab(_, LabChange::Commit(..) | LabChange::TakeOver(..)),
                ..
            } => Level::THIRD,
            Command::ForLab { change: LabChange::Restore(lost, _), .. }
            | Command::ChangeRecords {
                change: RecordsChange::ByLab(_, LabChange::Restore(lost, _)),
                ..
            } if lost.deposits.iter().any(|it| it.reading.month.is_some()) => Level::THIRD,
            Command::RevokeAgain(all) => {
                all.iter().map(Revocation::level).fold(Level::FIRST, u16::max)
            }
            Command::RecordDeposit { .. }
            | Command::AddLabs(_)
            | Command::AddResearchers(_)
            | Command::RetireDeposit { .. }
            | Command::RevokeLab(_)
            | Command::RevokeResearcher(_)
            | Command::RevokeCertificate(_)
            | Command::SetGroup { .. }
            | Command::ForLab { .. }
            | Command::BeginEra(_)
            | Command::NoteLoss(_)
            | Command::SetSuspended { .. }
            | Command::AddNewLab(_)
            | Command::SetSealKey(_)
            | Command::RevokeName { .. }
            | Command::UseInvitation { .. }
            | Command::Amend { .. }
            | Command::ChangeRecords { .. }
            | Command::AdmitResearcher(_)
            | Command::AdmitResearchers(_)
            | Command::DismissResearcher(_)
            | Command::RaiseLevel(_) => Level::FIRST,
            Command::Vouch { .. } => Level::SECOND,
            Command::AddSealKey(_) => Level::THIRD,
        }
    }
}

impl State {
    /// A replica that has gone back to an earlier release could not read the log otherwise.
    pub fn check_level_of(&self, command: &Command) -> Result<(), DirectoryError> {
        let (needed, level) = (command.level(), self.level());
        super::require(
            needed <= level,
            format_args!(
                "to {command}, the mesh needs level {needed}, and it has {level}; see `spectramesh \
                 admin raise-level --help`"
            ),
        )
    }

    pub(super) fn raise_level(&mut self, level: u16) {
        if level > self.level() {
            self.revoke(Revocation::Level(level));
        }
    }
}
