//! Records that no history has committed, and what keeps them from doing harm.
//!
//! A leader that is cut off logs entries that never commit, while the others give the same numbers
//! to other files. If the directory later goes on from that leader's folder, the entries commit after
//! all. So a record is *final* only if it is published, or its lab has confirmed this era:
//!
//! - A leader logs an entry that names a number only if that record is final in its own state, or a
//!   majority still follows it. So no such tail publishes, withdraws or retires the wrong file.
//!   Nor does it commit an upload that was judged against records which it lacks.
//! - A lab whose ledger differs from records that are not final has them dropped, if it is the later.

use spectra::{Bins, LabId};

use super::lab::Lab;
use super::{Command, LabChange, RecordsChange, State, VOLUME, VolumeId};
use crate::DirectoryError;

impl Lab {
    /// The records up to this one never change in this history, unless an operator settles a dispute.
    pub fn final_count(&self) -> u32 {
        if self.confirmed_at.is_some() { self.count() } else { self.published }
    }

    /// Whether a volume holds records that are not final.
    pub fn may_unseal(&self) -> bool {
        self.final_count() < self.deposits.sealed_count()
    }
}

impl State {
    /// If so, its sender may have the number from a later leader, and mean another file by it. Other
    /// requests that name a number wait for a majority in any case.
    pub fn may_misread(&self, command: &Command) -> bool {
        let (Command::ForLab { lab, change, .. }
        | Command::ChangeRecords { lab, change: RecordsChange::ByLab(_, change), .. }) = command
        else {
            return false;
        };
        let named = match change {
            LabChange::Publish(count) => *count,
            LabChange::Commit(_, condition, _) => condition.records.unwrap_or(0),
            LabChange::CommitProvided(_, condition, proviso, _) => {
                condition.records.max(proviso.compared.as_ref().map(|it| it.count)).unwrap_or(0)
            }
            _ => 0,
        };
        named > self.labs.get(lab).map_or(0, |lab| lab.final_count())
    }

    pub(super) fn may_unseal(&self, id: LabId) -> bool {
        self.labs.get(&id).is_some_and(|lab| lab.may_unseal())
    }

    /// The volume in which the records would end, if the unpublished ones were dropped.
    pub fn volume_to_reopen(&self, id: LabId) -> Option<VolumeId> {
        self.volume_after(id, self.labs.get(&id)?.final_count())
    }

    /// It opens at most one volume, whose records the entry has brought. The lab asks again for more.
    /// Bins stay, since too many of them do no harm.
    pub(super) fn drop_unpublished(&mut self, id: LabId) -> Result<(), DirectoryError> {
        let lab = &self.labs[&id];
        let kept = lab.final_count().max(lab.deposits.sealed_count().saturating_sub(VOLUME));
        if kept == lab.count() {
            return Ok(());
        }
        if lab.may_unseal() && !self.lab_mut(id).deposits.unseal() {
            return Err(DirectoryError::Overtaken);
        }
        self.change_lab(id, |lab| {
            lab.truncate(kept);
            Bins::default()
        });
        Ok(())
    }
}
