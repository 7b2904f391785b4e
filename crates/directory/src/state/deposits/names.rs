//! The names of deposits, with the contexts in them. Nothing else in the state can get at one.
//!
//! Names are erased from entries that some replicas have applied and others have not, so nothing but
//! a name may depend on a name. Every entry is therefore *decided* as if all its names were erased,
//! over records that show [none](super::Nameless), and the names are filed afterwards.

use std::collections::BTreeMap;

use spectra::LabId;

use super::{Deposits, PackedVolume, Volume, volume_of};
use crate::state::{Command, LabChange, Outcome, RecordsChange, State, VolumeId};
use crate::{DepositPage, DirectoryError, RecordedDeposit, SealedName};

/// Each takes under 1 KB.
const DEPOSITS_PER_PAGE: usize = 1024;

type Names = Vec<([u8; 32], SealedName)>;

impl Command {
    /// Otherwise its names are only for the records that it adds.
    fn amends_names(&self) -> bool {
        match self {
            Command::ForLab { change, .. }
            | Command::ChangeRecords { change: RecordsChange::ByLab(_, change), .. } => {
                matches!(change, LabChange::Name(_))
            }
            _ => false,
        }
    }
}

impl Deposits {
    /// For those that are at hand. A volume keeps the name that it was sealed with, since that may
    /// have the later context. [`State::ledger_from`] joins the two.
    fn amend_names(&mut self, names: Names) {
        for (digest, name) in names {
            if let Some(number) = self.number_of(&digest) {
                let held = self.name_mut(number);
                *held = held.amended_by(name);
            }
        }
    }

    /// For the records beyond `count`, which the entry that added them may have sealed as well.
    fn give_first_names(&mut self, count: u32, names: Names) {
        // Of two names for one digest, the first counts.
        let names = BTreeMap::from_iter(names.into_iter().rev());
        let give = |record: &mut RecordedDeposit| {
            if let Some(name) = names.get(&record.digest).filter(|_| record.number > count) {
                record.name.clone_from(name);
            }
        };
        let earlier = count.saturating_sub(self.sealed_count()) as usize;
        self.open.iter_mut().skip(earlier).for_each(give);
        self.sealed.loose.range_mut(count + 1..).for_each(|(_, record)| give(record));
        for (_, volume) in self.sealed.recent.range_mut(volume_of(count + 1)..) {
            let mut records = volume.unpack();
            records.iter_mut().for_each(give);
            *volume = PackedVolume::of(&records);
        }
    }
}

impl State {
    /// Every command may be applied twice, for a caller that got no answer asks again.
    pub fn apply(&mut self, mut command: Command) -> Outcome {
        let (mut named_lab, mut names) = (None, Names::new());
        command.visit_names(|lab, digest, name| {
            named_lab = Some(lab);
            names.push((*digest, std::mem::take(name)));
        });
        let before = named_lab.and_then(|id| Some((id, self.labs.get(&id)?.count())));
        let amends = command.amends_names();
        let outcome = self.decide(command);
        if let Some((id, count)) = before {
            names.retain(|(digest, _)| !self.is_name_erased(id, digest));
            let deposits = &mut self.lab_mut(id).deposits;
            if !amends {
                // Even a restoration that fails may have added some.
                deposits.give_first_names(count, names);
            } else if outcome.is_ok() {
                deposits.amend_names(names);
            }
        }
        outcome
    }

    pub fn recent_volume(&self, id: VolumeId) -> Option<Volume> {
        Some(self.labs.get(&id.lab)?.deposits.sealed.recent.get(&id.index)?.unpack().into())
    }

    /// A page that would begin among the sealed records has none; see [`State::ledger_from`].
    pub fn ledger(&self, id: LabId, after: u32) -> Result<DepositPage, DirectoryError> {
        let lab = self.member(id)?;
        let later = lab.deposits.open_after(after).iter().take(DEPOSITS_PER_PAGE);
        Ok(DepositPage {
            deposits: later.cloned().collect(),
            is_renumbered: self.is_renumbered(id),
            ..lab.page_without_records(self.starts_of(id), &self.eras)
        })
    }

    /// As [`State::ledger`], for a page that begins in `volume`.
    pub fn ledger_from(
        &self,
        id: LabId,
        after: u32,
        volume: &[RecordedDeposit],
    ) -> Result<DepositPage, DirectoryError> {
        let lab = self.member(id)?;
        let latest = volume.iter().filter(|sealed| sealed.number > after).map(|sealed| {
            let name = match lab.deposits.with_name(sealed.number).map(|loose| &loose.name) {
                _ if lab.withdrawn.contains(&sealed.number) => SealedName::default(),
                Some(later) if !later.0.is_empty() => sealed.name.amended_by(later.clone()),
                _ => sealed.name.clone(),
            };
            RecordedDeposit { name, ..*sealed }
        });
        Ok(DepositPage { deposits: latest.collect(), ..self.ledger(id, u32::MAX)? })
    }

    /// A volume is opened again from the records at hand, and an entry brings those without names. So
    /// these names must be given anew before that.
    pub fn names_only_in(
        &self,
        id: LabId,
        volume: &[RecordedDeposit],
    ) -> Result<Vec<([u8; 32], SealedName)>, DirectoryError> {
        let (deposits, none) = (&self.member(id)?.deposits, SealedName::default());
        let at_hand = |number| deposits.with_name(number).map_or(&none, |loose| &loose.name);
        let latest = self.ledger_from(id, 0, volume)?.deposits.into_iter();
        Ok(latest
            .filter(|it| it.name != *at_hand(it.number))
            .map(|it| (it.digest, it.name))
            .collect())
    }
}

#[cfg(test)]
impl Deposits {
    /// What 0.3.0 went by.
    pub fn is_at_hand_without_name(&self, number: u32) -> bool {
        self.with_name(number).is_some_and(|it| it.name.0.is_empty())
    }
}
