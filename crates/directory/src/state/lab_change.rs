//! What a lab may change about itself.

use std::sync::Arc;

use net::Level;
use serde::{Deserialize, Serialize};
use spectra::{Bins, LabId, ShortDigest};

use super::rules::require;
use super::{CommitCondition, MAX_BARS_AT_ONCE, Outcome, Proviso, State, VOLUME};
use crate::restoration::{MAX_DEPOSITS_AT_ONCE, MAX_RETIREMENTS_AT_ONCE};
use crate::{
    DirectoryError, Era, MAX_SEALED_CONTEXT, MAX_SEALED_NAME, NewDeposit, Publication,
    RecordedDeposit, Restoration, Revocation, SealedName, Settlement,
};

/// With room to spare in a member's largest request.
pub const MAX_NAMES_AT_ONCE: usize = 128;
/// Bounds what one lab can make every replica keep in memory, and every gateway be told.
const MAX_CHANGED: usize = 1 << 20;
/// A deposit's number, encoded.
const LONGEST_NUMBER_BYTES: usize = 5;

/// What a node had read when it asked for a deposit's number. Logs hold this type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBasis {
    /// The digest is in none of the records that lead to this running hash. That spares the
    /// directory a search of them, if they are a multiple of [`VOLUME`].
    pub checked: [u8; 32],
    /// See [`DepositPage::starts`](crate::DepositPage::starts).
    pub starts: u64,
}

/// Logs of every release decode as this type: add variants at the end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LabChange {
    /// Only in logs before format 5.
    RecordAndPublish(NewDeposit),
    /// Likewise.
    RestoreAndPublish(Restoration),
    /// Names for deposits that have none, by digest.
    Name(Vec<([u8; 32], SealedName)>),
    Withdraw(u32),
    Leave,
    /// Gives a deposit its number, of which gateways do not hear yet.
    Record(NewDeposit),
    /// The lab's disks have the numbers up to this one, and could give them back after a restore.
    /// So gateways may count those deposits.
    Publish(u32),
    /// With the number up to which it publishes, before it confirms the lab. From level 17 it
    /// publishes and removes in one step, which is how a replacement takes over.
    Restore(Restoration, u32),
    /// As `Record`, from a node that knows the digest to be in none of the records that lead to this
    /// running hash. If a volume ends there, the directory reads only the later ones.
    RecordAfter([u8; 32], NewDeposit),
    /// Drops records that are not published, unless the lab is confirmed. Since format 9.
    DropUnpublished,
    /// Only for a lab that is not confirmed. Since format 10.
    Settle(Settlement),
    /// A node of the lab has started. Its former self may still have requests on their way, and
    /// from here on those get no number. Since format 10.
    Start,
    /// As `RecordAfter`, unless a node of the lab has started since the sender read the directory.
    RecordSince(RecordBasis, NewDeposit),
    /// Digests that the lab has withdrawn, for it to read again. Since level 16.
    Bar(Vec<[u8; 32]>),
    /// As `RecordSince`, if the condition holds. Since level 17.
    Commit(RecordBasis, CommitCondition, NewDeposit),
    /// As `Restore`, unless one of the heirs is retired. Since level 17.
    TakeOver(Restoration, Publication),
    /// As `Commit`, if the proviso holds. Since level 18.
    CommitProvided(RecordBasis, CommitCondition, Box<Proviso>, NewDeposit),
}

impl LabChange {
    /// The deposit for which it asks the next number. No variant is left to a default, so that a new
    /// one cannot pass the guards of numbers unnoticed.
    pub(crate) fn deposit_to_number(&self) -> Option<&NewDeposit> {
        use LabChange::*;
        match self {
            RecordSince(_, deposit) | Commit(.., deposit) | CommitProvided(.., deposit) => {
                Some(deposit)
            }
            // Only old logs have these.
            RecordAndPublish(_) | Record(_) | RecordAfter(..) => None,
            RestoreAndPublish(_) | Name(_) | Withdraw(_) | Leave | Publish(_) | Restore(..)
            | DropUnpublished | Settle(_) | Start | Bar(_) | TakeOver(..) => None,
        }
    }
}

impl Publication {
    /// The change that makes it after this restoration.
    pub fn with(self, restoration: Restoration) -> LabChange {
        match self.heirs.is_empty() {
            true => LabChange::Restore(restoration, self.count),
            false => LabChange::TakeOver(restoration, self),
        }
    }
}

impl LabChange {
    /// It needs level 18 only if the proviso asks anything.
    pub fn commit(
        basis: RecordBasis,
        condition: CommitCondition,
        proviso: Proviso,
        deposit: NewDeposit,
    ) -> LabChange {
        match proviso == Proviso::default() {
            true => LabChange::Commit(basis, condition, deposit),
            false => LabChange::CommitProvided(basis, condition, proviso.into(), deposit),
        }
    }

    pub fn validate(&self) -> Result<(), DirectoryError> {
        let check_name = |name: &SealedName| {
            let (name, context) = name.parts();
            require(name.len() <= MAX_SEALED_NAME, "a deposit's encrypted name is too long")?;
            let fits = context.is_none_or(|(_, context)| context.len() <= MAX_SEALED_CONTEXT);
            require(fits, "a deposit's encrypted context is too long")
        };
        let check = |deposit: &NewDeposit| check_name(&deposit.name);
        match self {
            LabChange::RecordAndPublish(_) | LabChange::RestoreAndPublish(_) => {
                Err(DirectoryError::Forbidden("publish a number that the lab has not saved".into()))
            }
            LabChange::CommitProvided(_, _, it, _) if it.longest_list() > Proviso::MOST => {
                require(false, "too many deposits in one proviso")
            }
            LabChange::Record(deposit)
            | LabChange::RecordAfter(_, deposit)
            | LabChange::RecordSince(_, deposit)
            | LabChange::Commit(.., deposit)
            | LabChange::CommitProvided(.., deposit) => check(deposit),
            LabChange::TakeOver(_, it) if it.heirs.len() > MAX_RETIREMENTS_AT_ONCE => {
                require(false, "too many replacements in one call")
            }
            LabChange::Restore(restoration, _) | LabChange::TakeOver(restoration, _) => {
                let Restoration { deposits, retired, withdrawn, .. } = restoration;
                let fits = deposits.len() <= MAX_DEPOSITS_AT_ONCE
                    && retired.len() + withdrawn.len() <= MAX_RETIREMENTS_AT_ONCE;
                require(fits, "too many records in one call")?;
                require(
                    deposits.iter().all(|deposit| deposit.bins.is_empty()),
                    "a restoration has one set of bins, and its deposits may have none of their own",
                )?;
                deposits.iter().try_for_each(check)
            }
            LabChange::Name(names) => {
                require(names.len() <= MAX_NAMES_AT_ONCE, "too many names in one call")?;
                // A replica of 0.3.0 would not keep that record at hand, and the others would.
                require(names.iter().all(|(_, name)| !name.0.is_empty()), "a name is empty")?;
                names.iter().try_for_each(|(_, name)| check_name(name))
            }
            LabChange::Bar(all) => {
                require(all.len() <= MAX_BARS_AT_ONCE, "too many digests in one call")
            }
            _ => Ok(()),
        }
    }

    /// No less than its lists and bins take, encoded or in memory.
    pub fn weight(&self) -> usize {
        match self {
            LabChange::Record(deposit)
            | LabChange::RecordAfter(_, deposit)
            | LabChange::RecordSince(_, deposit)
            | LabChange::Commit(.., deposit)
            | LabChange::CommitProvided(.., deposit)
            | LabChange::RecordAndPublish(deposit) => {
                let context = deposit.name.0.len() - deposit.name.parts().0.len();
                let listed = match self {
                    LabChange::CommitProvided(_, _, it, _) => it.longest_list(),
                    _ => 0,
                };
                let proviso = listed * (size_of::<ShortDigest>() + LONGEST_NUMBER_BYTES);
                deposit.bins.size_in_use() + context + proviso
            }
            LabChange::Restore(restoration, _)
            | LabChange::TakeOver(restoration, _)
            | LabChange::RestoreAndPublish(restoration) => {
                let Restoration { deposits, bins, retired, withdrawn, .. } = restoration;
                let each = |deposit: &NewDeposit| {
                    size_of::<NewDeposit>() + deposit.name.0.len() + deposit.bins.serialized_size()
                };
                let heirs = if let LabChange::TakeOver(_, it) = self { it.heirs.len() } else { 0 };
                let numbers = (retired.len() + withdrawn.len() + heirs) * LONGEST_NUMBER_BYTES;
                bins.size_in_use() + deposits.iter().map(each).sum::<usize>() + numbers
            }
            LabChange::Name(names) => {
                names.iter().map(|named| size_of_val(named) + named.1.0.len()).sum()
            }
            // Its entry may bring a whole volume.
            LabChange::DropUnpublished => VOLUME as usize * size_of::<RecordedDeposit>(),
            LabChange::Withdraw(_)
            | LabChange::Leave
            | LabChange::Publish(_)
            | LabChange::Start => 0,
            LabChange::Settle(_) => 0,
            LabChange::Bar(digests) => size_of_val(&digests[..]),
        }
    }

    /// The names that it carries, each with its deposit's digest.
    pub(super) fn names_mut(&mut self) -> Vec<(&[u8; 32], &mut SealedName)> {
        match self {
            LabChange::Record(deposit)
            | LabChange::RecordAfter(_, deposit)
            | LabChange::RecordSince(_, deposit)
            | LabChange::Commit(.., deposit)
            | LabChange::CommitProvided(.., deposit)
            | LabChange::RecordAndPublish(deposit) => {
                vec![(&deposit.digest, &mut deposit.name)]
            }
            LabChange::Restore(Restoration { deposits, .. }, _)
            | LabChange::TakeOver(Restoration { deposits, .. }, _)
            | LabChange::RestoreAndPublish(Restoration { deposits, .. }) => {
                deposits.iter_mut().map(|deposit| (&deposit.digest, &mut deposit.name)).collect()
            }
            LabChange::Name(names) => names.iter_mut().map(|(key, name)| (&*key, name)).collect(),
            _ => Vec::new(),
        }
    }
}

impl State {
    /// `era` is the one in which the lab's node last compared its records with these.
    pub(super) fn apply_for_lab(
        &mut self,
        id: LabId,
        era: Option<Era>,
        mut change: LabChange,
    ) -> Outcome {
        if change == LabChange::Leave && self.labs.get(&id).is_some_and(|lab| lab.has_left) {
            return Ok(0);
        }
        self.erasures += u64::from(self.brings_erased_name(id, &mut change));
        self.member(id)?;
        if era.is_some_and(|era| era != self.eras.current) {
            return Err(DirectoryError::NewEra);
        }
        match change {
            LabChange::Start => {
                let starts = self.starts.entry(id).or_default();
                *starts = starts.wrapping_add(1);
            }
            // As after a restart of the directory, a sender that still runs reads and asks again.
            LabChange::RecordSince(basis, _)
            | LabChange::Commit(basis, ..)
            | LabChange::CommitProvided(basis, ..)
                if basis.starts != self.starts_of(id) =>
            {
                return Err(DirectoryError::NewEra);
            }
            LabChange::Commit(_, condition, deposit) => {
                return self.commit(id, (condition, Proviso::default()), deposit);
            }
            LabChange::CommitProvided(_, condition, proviso, deposit) => {
                return self.commit(id, (condition, *proviso), deposit);
            }
            LabChange::Record(deposit)
            | LabChange::RecordAfter(_, deposit)
            | LabChange::RecordSince(_, deposit) => {
                return self.record_deposit(id, deposit, false);
            }
            LabChange::Publish(count) => self.publish(id, count)?,
            LabChange::Restore(restoration, count) => self.restore(id, restoration, Some(count))?,
            LabChange::TakeOver(restoration, Publication { count, heirs }) => {
                self.refuse_retired(id, &heirs)?;
                self.restore(id, restoration, Some(count))?
            }
            LabChange::RecordAndPublish(deposit) => return self.record_deposit(id, deposit, true),
            LabChange::RestoreAndPublish(restoration) => self.restore(id, restoration, None)?,
            LabChange::Name(_) => {
                require(
                    self.labs[&id].deposits.loose_count() <= MAX_CHANGED,
                    format_args!(
                        "a lab may rename or withdraw at most {MAX_CHANGED} older deposits"
                    ),
                )?;
            }
            LabChange::Bar(digests) => self.bar(id, digests)?,
            LabChange::DropUnpublished => self.drop_unpublished(id)?,
            LabChange::Settle(word) => self.settle(id, word)?,
            LabChange::Withdraw(number) => self.withdraw(id, number)?,
            LabChange::Leave => {
                self.lab_mut(id).has_left = true;
                self.note(Revocation::Departure(id));
                self.end_membership(id);
            }
        }
        Ok(0)
    }

    pub(super) fn starts_of(&self, id: LabId) -> u64 {
        self.starts.get(&id).copied().unwrap_or(0)
    }

    fn check_removal(&self, id: LabId, number: u32) -> Result<(), DirectoryError> {
        let retired = &self.labs[&id].retired_set;
        require(
            retired.len() < MAX_CHANGED || retired.contains(&number),
            format_args!(
                "a lab may withdraw at most {MAX_CHANGED} deposits, and can then only leave"
            ),
        )?;
        self.check_number(id, number)
    }

    fn retire_own(&mut self, id: LabId, number: u32) -> Result<(), DirectoryError> {
        self.check_removal(id, number)?;
        self.retire_deposit(id, number)
    }

    fn withdraw(&mut self, id: LabId, number: u32) -> Result<(), DirectoryError> {
        self.retire_own(id, number)?;
        self.erasures += u64::from(self.lab_mut(id).withdraw(number));
        Ok(())
    }

    fn check_count(&self, id: LabId, count: u32) -> Result<(), DirectoryError> {
        let is_recorded = count <= self.labs[&id].count();
        require(is_recorded, format_args!("deposit {count} has not been recorded"))
    }

    fn publish(&mut self, id: LabId, count: u32) -> Result<(), DirectoryError> {
        self.check_count(id, count)?;
        self.retire_and_publish(id, Vec::new(), count);
        Ok(())
    }

    /// Several of a lab's nodes may each send the same records. An entry of an old log names no
    /// count to publish, and publishes each deposit as it records it.
    fn restore(
        &mut self,
        id: LabId,
        restoration: Restoration,
        published: Option<u32>,
    ) -> Result<(), DirectoryError> {
        let Restoration { first, deposits, bins, retired, mut withdrawn, confirms } = restoration;
        let new_bins = self.labs[&id].unknown_bins(bins);
        if !new_bins.is_empty() {
            self.change_lab(id, |_| new_bins);
        }
        for (number, deposit) in (u64::from(first)..).zip(deposits) {
            let lab = &self.labs[&id];
            let due = lab.number_of(&deposit.digest).unwrap_or(lab.count() + 1);
            require(
                number == u64::from(due),
                format_args!(
                    "deposit {number} cannot be recorded again, because it would get the number \
                     {due}"
                ),
            )?;
            if due > lab.count() {
                self.note_restored_record(id, due);
            }
            self.record_deposit(id, deposit, published.is_none())?;
        }
        if self.level() >= Level::THIRD {
            let count = published.unwrap_or(0);
            self.check_count(id, count)?;
            self.drop_overtaken(id, &mut withdrawn, &retired, count);
            let all = [&retired[..], &withdrawn].concat();
            all.iter().try_for_each(|&number| self.check_removal(id, number))?;
            self.retire_and_publish(id, all, count);
        }
        retired.into_iter().try_for_each(|number| self.retire_own(id, number))?;
        withdrawn.into_iter().try_for_each(|number| self.withdraw(id, number))?;
        self.publish(id, published.unwrap_or(0))?;
        if confirms {
            self.confirm(id);
        }
        Ok(())
    }

    pub(super) fn confirm(&mut self, id: LabId) {
        if self.labs[&id].confirmed_at.is_none() {
            let next_revision = self.revision + 1;
            self.change_lab(id, |lab| {
                lab.confirmed_at = Some(next_revision);
                Bins::default()
            });
        }
    }

    /// The directory may have lost records, so every lab is in doubt until it says otherwise.
    pub(super) fn begin_era(&mut self, era: Era) {
        let published = self.labs.values().map(|lab| (lab.name.clone(), lab.published));
        Arc::make_mut(&mut self.era_ends).push(self.eras.current, published.collect());
        for lab in self.labs.values_mut().map(Arc::make_mut) {
            lab.numbering.end_era(self.eras.current, lab.count(), lab.confirmed_at.is_some());
        }
        self.doubt_later_numbers();
        self.eras.begin(era, self.revision);
        self.loss_reported_by = None;
        let confirmed = self.labs.iter().filter(|(_, lab)| lab.confirmed_at.is_some());
        for id in confirmed.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.change_lab(id, |lab| {
                lab.confirmed_at = None;
                Bins::default()
            });
        }
    }

    /// If so, a withdrawal overtook this change, which has brought the name back into the log.
    pub(super) fn brings_erased_name(&self, id: LabId, change: &mut LabChange) -> bool {
        change.names_mut().iter().any(|(digest, _)| self.is_name_erased(id, digest))
    }

    /// Whether a deposit's name must be in none of the directory's files.
    pub fn is_name_erased(&self, id: LabId, digest: &[u8; 32]) -> bool {
        self.labs.get(&id).is_some_and(|lab| lab.revoked || lab.is_withdrawn(digest))
    }
}
