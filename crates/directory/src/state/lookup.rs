//! Changes that may concern a sealed record. The replica that is asked reads the volumes first, and
//! the entry carries what it found.
//!
//! Names are erased from entries that some replicas have applied and others have not. So nothing but
//! a name may depend on a name, and least of all which records stay at hand.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spectra::LabId;

use super::deposits::{Deposits, Nameless, VOLUME, volume_of};
use super::{Command, LabChange, Outcome, RecordBasis, State};
use crate::{DirectoryError, Era, Reading, RecordedDeposit, Revocation, SealedName};

/// Logs hold this type: add variants at the end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordsChange {
    ByLab(Option<Era>, LabChange),
    /// By the administrator.
    Retire(u32),
    /// Retirements that a node has given back, by digest.
    RetireAgain(Vec<[u8; 32]>),
    /// By the administrator, if the deposit's digest begins with these hexadecimal digits.
    RetireByDigest(u32, String),
}

impl RecordsChange {
    pub(super) fn weight(&self) -> usize {
        match self {
            RecordsChange::ByLab(_, change) => change.weight(),
            RecordsChange::Retire(_) | RecordsChange::RetireByDigest(..) => 0,
            RecordsChange::RetireAgain(digests) => size_of_val(&digests[..]),
        }
    }
}

/// The records that a change may read.
struct Concerned {
    numbers: Vec<u32>,
    digests: Vec<[u8; 32]>,
    /// The digests are known to be in no volume before this one.
    first_unchecked: u32,
}

/// What a search of a lab's first `volumes` has found. Logs hold this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    pub era: Era,
    pub volumes: u32,
    /// Without their names. A last one with the number 0 is a [mark](Search::finish).
    pub found: Vec<RecordedDeposit>,
}

impl Lookup {
    /// Whether the volumes that were searched still hold what they did.
    fn fits(&self, deposits: &Deposits) -> bool {
        let mark = self.found.last().filter(|last| last.number == 0);
        mark.is_none_or(|mark| deposits.volumes_up_to(&mark.digest) == self.volumes)
    }

    /// A replica of 0.3.0 lets go of a record if it gets the entry that named it without the name. It
    /// still decides as the others do, if each later entry brings that record again.
    fn bring_those_at_hand(&mut self, concerned: &Concerned, deposits: &Deposits) {
        let by_digest = concerned.digests.iter().filter_map(|digest| deposits.number_of(digest));
        let mut numbers = BTreeSet::from_iter(concerned.numbers.iter().copied().chain(by_digest));
        self.found.iter().for_each(|record| _ = numbers.remove(&record.number));
        let sealed = numbers.range(..=deposits.sealed_count());
        self.found.splice(..0, sealed.filter_map(|number| deposits.get(*number)).map(Into::into));
    }
}

/// A search that is under way.
pub struct Search {
    pub lookup: Lookup,
    numbers: BTreeSet<u32>,
    digests: BTreeSet<[u8; 32]>,
    /// The digests are known to be in no volume before this one.
    first_unchecked: u32,
    /// The volumes from this one on have been dealt with.
    done_from: u32,
    /// The running hash of the volumes, if they may be opened and sealed again with other records.
    mark: Option<[u8; 32]>,
}

impl Search {
    /// The newest first, since most changes concern a recent deposit.
    pub fn next_volume(&mut self) -> Option<u32> {
        let has_digests = !self.digests.is_empty() && self.done_from > self.first_unchecked;
        let for_digests = has_digests.then(|| self.done_from - 1);
        let mut for_numbers = self.numbers.iter().rev().map(|number| volume_of(*number));
        self.done_from = for_digests.max(for_numbers.find(|volume| *volume < self.done_from))?;
        Some(self.done_from)
    }

    /// The mark goes among the records, since a lookup can get no new field.
    pub fn finish(mut self) -> Lookup {
        let (name, reading) = (SealedName::default(), Reading::of(0));
        let mark = self.mark.map(|digest| RecordedDeposit { number: 0, digest, name, reading });
        self.lookup.found.extend(mark);
        self.lookup
    }

    pub fn look_through(&mut self, volume: &[RecordedDeposit]) {
        for record in volume {
            if self.numbers.remove(&record.number) | self.digests.remove(&record.digest) {
                self.lookup.found.push(Nameless::from(record).into());
            }
        }
    }
}

impl State {
    fn concerned(&self, id: LabId, deposits: &Deposits, change: &RecordsChange) -> Concerned {
        let (mut numbers, mut digests, mut first_unchecked) = (Vec::new(), Vec::new(), 0);
        match change {
            RecordsChange::Retire(number) | RecordsChange::RetireByDigest(number, _) => {
                numbers.push(*number)
            }
            RecordsChange::RetireAgain(all) => {
                digests.extend(all);
                // Nobody searches a former lab, and nobody could give back a file that it has lost.
                if self.member(id).is_err() {
                    first_unchecked = deposits.volumes();
                }
            }
            RecordsChange::ByLab(_, change) => match change {
                LabChange::Withdraw(number) => numbers.push(*number),
                LabChange::Settle(word) => numbers.push(word.dispute.number),
                LabChange::Name(names) => digests.extend(names.iter().map(|(digest, _)| digest)),
                LabChange::Record(new) | LabChange::RecordAndPublish(new) => {
                    digests.push(new.digest);
                }
                LabChange::RecordAfter(checked, new)
                | LabChange::RecordSince(RecordBasis { checked, .. }, new)
                | LabChange::Commit(RecordBasis { checked, .. }, _, new)
                | LabChange::CommitProvided(RecordBasis { checked, .. }, .., new) => {
                    digests.push(new.digest);
                    first_unchecked = deposits.volumes_up_to(checked);
                }
                // It continues the lab's ledger, in which no digest comes twice.
                LabChange::Restore(lost, _)
                | LabChange::TakeOver(lost, _)
                | LabChange::RestoreAndPublish(lost) => {
                    numbers.extend((lost.first..=u32::MAX).take(lost.deposits.len()));
                    numbers.extend(lost.retired.iter().chain(&lost.withdrawn));
                    digests.extend(lost.deposits.iter().map(|deposit| deposit.digest));
                    first_unchecked = deposits.volumes();
                }
                LabChange::DropUnpublished if self.may_unseal(id) => {
                    numbers.extend((1..=deposits.sealed_count()).rev().take(VOLUME as usize));
                }
                LabChange::DropUnpublished
                | LabChange::Leave
                | LabChange::Publish(_)
                | LabChange::Bar(_)
                | LabChange::Start => {}
            },
        }
        Concerned { numbers, digests, first_unchecked }
    }

    /// Begins to look for the sealed records that `change` concerns, going on from an `earlier`
    /// search for the same change if there was one.
    pub fn search(&self, id: LabId, change: &RecordsChange, earlier: Lookup) -> Search {
        let none = Deposits::default();
        let deposits = self.labs.get(&id).map_or(&none, |lab| &lab.deposits);
        let (concerned, volumes) = (self.concerned(id, deposits, change), deposits.volumes());
        let mut lookup = Lookup { era: self.eras.current, volumes, found: Vec::new() };
        lookup.bring_those_at_hand(&concerned, deposits);
        let Concerned { mut numbers, mut digests, first_unchecked } = concerned;
        // Open records may be sealed before the entry is applied. It is then refused, and made anew.
        numbers.retain(|number| *number <= deposits.count() && deposits.get(*number).is_none());
        digests.retain(|digest| deposits.number_of(digest).is_none());
        let mut search = Search {
            lookup,
            numbers: numbers.into_iter().collect(),
            digests: digests.into_iter().collect(),
            first_unchecked,
            done_from: volumes,
            mark: self.may_unseal(id).then(|| deposits.sealed_hash()),
        };
        if earlier.era == self.eras.current && earlier.fits(deposits) {
            search.first_unchecked = first_unchecked.max(earlier.volumes);
            search.look_through(&earlier.found);
        }
        search
    }

    fn has_outdated(&self, id: LabId, lookup: &Lookup) -> bool {
        let deposits = self.labs.get(&id).map(|lab| &lab.deposits);
        (lookup.era, lookup.volumes) != (self.eras.current, deposits.map_or(0, Deposits::volumes))
            || deposits.is_some_and(|deposits| !lookup.fits(deposits))
    }

    /// Only these entries seal volumes, so the logs of earlier releases still find all they need.
    pub(super) fn change_records(
        &mut self,
        id: LabId,
        lookup: Lookup,
        change: RecordsChange,
    ) -> Outcome {
        if self.has_outdated(id, &lookup) {
            self.note_late_names(id, &change);
            return Err(DirectoryError::Overtaken);
        }
        let mut loosened = Vec::new();
        for record in lookup.found.into_iter().filter(|_| lookup.volumes > 0) {
            let number = record.number;
            loosened.extend(self.lab_mut(id).deposits.loosen(record).then_some(number));
        }
        let gives_names = matches!(change, RecordsChange::ByLab(_, LabChange::Name(_)));
        let outcome = match change {
            RecordsChange::ByLab(era, change) => self.apply_for_lab(id, era, change),
            RecordsChange::Retire(number) => self.retire_for_good(id, number).map(|()| 0),
            RecordsChange::RetireByDigest(number, digits) => {
                self.retire_by_digest(id, number, &digits).map(|()| 0)
            }
            RecordsChange::RetireAgain(all) => {
                all.into_iter().for_each(|one| self.revoke(Revocation::Retirement(id, one)));
                Ok(0)
            }
        };
        if gives_names && outcome.is_ok() {
            // They stay at hand even if the entry has lost its names on the way here.
            loosened.clear();
        }
        if self.labs.contains_key(&id) {
            self.lab_mut(id).seal(loosened);
        }
        outcome
    }

    fn note_late_names(&mut self, id: LabId, change: &RecordsChange) {
        if let RecordsChange::ByLab(_, change) = change {
            self.erasures += u64::from(self.brings_erased_name(id, &mut change.clone()));
        }
    }

    /// Whether it comes without a [`Lookup`], as in the logs of earlier releases, and needs one.
    pub(super) fn lacks_lookup(&self, command: &Command) -> bool {
        let has_volumes = |id| self.labs.get(id).is_some_and(|lab| lab.deposits.volumes() > 0);
        match command {
            Command::ForLab {
                change:
                    LabChange::Publish(_) | LabChange::Leave | LabChange::Start | LabChange::Bar(_),
                ..
            } => false,
            Command::ForLab { lab, .. } | Command::RecordDeposit { lab, .. } => has_volumes(lab),
            Command::RetireDeposit { lab, .. } => self.lab_ids.get(lab).is_some_and(has_volumes),
            Command::RevokeAgain(all) => (all.iter())
                .any(|one| matches!(one, Revocation::Retirement(lab, _) if has_volumes(lab))),
            _ => false,
        }
    }
}
