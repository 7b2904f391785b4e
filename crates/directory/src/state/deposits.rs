//! A lab's records, most of which lie in files.
//!
//! The oldest are *sealed* into volumes. Of a volume the state needs only the running hash at its
//! end, for applying an entry never reads one: an entry [brings](super::Lookup) the sealed records
//! that it concerns. So all replicas decide alike, whatever files each has at the moment.

mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spectra::{History, HistoryHash};

use super::packed_volume::PackedVolume;
use crate::{Reading, RecordedDeposit, SealedName, extend_running_hash};

/// The records in a volume. The crate's own tests have small ones, so that every fault meets some.
pub const VOLUME: u32 = if cfg!(test) { 4 } else { 1024 };

pub type Volume = Arc<[RecordedDeposit]>;

/// All that an entry's outcome may depend on, of a deposit's record. See [`names`].
#[derive(Clone, Copy)]
pub struct Nameless {
    pub number: u32,
    pub digest: [u8; 32],
    pub reading: Reading,
}

impl From<&RecordedDeposit> for Nameless {
    fn from(&RecordedDeposit { number, digest, reading, .. }: &RecordedDeposit) -> Nameless {
        Nameless { number, digest, reading }
    }
}

impl From<Nameless> for RecordedDeposit {
    fn from(Nameless { number, digest, reading }: Nameless) -> RecordedDeposit {
        RecordedDeposit { number, digest, name: SealedName::default(), reading }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deposits {
    /// Those after the last volume.
    open: Vec<RecordedDeposit>,
    pub running_hash: [u8; 32],
    /// A snapshot has this after the state, which so keeps the shape of earlier formats.
    #[serde(skip)]
    pub sealed: Sealed,
    /// Of the open and the loose records. A lab that lies may have a digest twice.
    #[serde(skip)]
    numbers: BTreeSet<([u8; 32], u32)>,
    /// The hash up to each open record.
    #[serde(skip)]
    open_hashes: Vec<HistoryHash>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// The running hash at the end of each volume.
    ends: Vec<[u8; 32]>,
    /// The sealed records that are retired or have got a new name, which amends the name in their
    /// volume.
    loose: BTreeMap<u32, RecordedDeposit>,
    /// The volumes that this replica does not yet leave to their files.
    recent: BTreeMap<u32, PackedVolume>,
}

/// What a volume must hold: the records that lead from one running hash to the other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bounds {
    pub before: [u8; 32],
    pub after: [u8; 32],
}

impl Bounds {
    pub fn fit(&self, records: &[RecordedDeposit]) -> bool {
        running_hash(self.before, records) == self.after
    }

    /// That of the lab's first so many `deposits`, of which the last is among the volume's `records`.
    pub fn history_within(&self, records: &[RecordedDeposit], deposits: u32) -> History {
        let first = &records[..records.partition_point(|record| record.number <= deposits)];
        History { deposits, hash: History::shorten(&running_hash(self.before, first)) }
    }
}

fn running_hash(before: [u8; 32], records: &[RecordedDeposit]) -> [u8; 32] {
    records.iter().fold(before, |hash, record| extend_running_hash(&hash, &record.digest))
}

/// The volume that a deposit is in, or will be.
pub fn volume_of(number: u32) -> u32 {
    number.saturating_sub(1) / VOLUME
}

impl Deposits {
    pub fn unsealed(open: Vec<RecordedDeposit>, running_hash: [u8; 32]) -> Deposits {
        Deposits { open, running_hash, ..Deposits::default() }
    }

    pub fn rebuild_lookup(&mut self) {
        let at_hand = self.open.iter().chain(self.sealed.loose.values());
        self.numbers = at_hand.map(|each| (each.digest, each.number)).collect();
        self.hash_open_records();
    }

    /// Returns the running hash after the last.
    fn hash_open_records(&mut self) -> [u8; 32] {
        let mut hash = self.sealed_hash();
        let extend = |record: &RecordedDeposit| {
            hash = extend_running_hash(&hash, &record.digest);
            History::shorten(&hash)
        };
        self.open_hashes = self.open.iter().map(extend).collect();
        hash
    }

    /// The shortest that has the first `count` records, and needs no volume's file.
    pub fn history_with(&self, count: u32) -> History {
        if let Some(place) = count.checked_sub(self.sealed_count() + 1) {
            return History { deposits: count, hash: self.open_hashes[place as usize] };
        }
        let volumes = count.div_ceil(VOLUME);
        let end = self.sealed.ends[..volumes as usize].last();
        History { deposits: volumes * VOLUME, hash: end.map(History::shorten).unwrap_or_default() }
    }

    pub fn count(&self) -> u32 {
        self.sealed_count() + self.open_count()
    }

    pub fn open_count(&self) -> u32 {
        self.open.len() as u32
    }

    pub fn loose_count(&self) -> usize {
        self.sealed.loose.len()
    }

    pub fn volumes(&self) -> u32 {
        self.sealed.ends.len() as u32
    }

    pub fn sealed_count(&self) -> u32 {
        self.volumes() * VOLUME
    }

    /// The running hash at the end of the last volume.
    pub fn sealed_hash(&self) -> [u8; 32] {
        self.sealed.ends.last().copied().unwrap_or_default()
    }

    pub fn bounds(&self, volume: u32) -> Option<Bounds> {
        let end = |volume: u32| self.sealed.ends.get(volume as usize).copied();
        let before = volume.checked_sub(1).and_then(end).unwrap_or_default();
        Some(Bounds { before, after: end(volume)? })
    }

    /// How many volumes lead to this running hash. None do to one that is not known.
    pub fn volumes_up_to(&self, running_hash: &[u8; 32]) -> u32 {
        self.sealed.ends.iter().rposition(|end| end == running_hash).map_or(0, |at| at as u32 + 1)
    }

    /// Nothing for a record that is only in its volume.
    pub fn get(&self, number: u32) -> Option<Nameless> {
        self.with_name(number).map(Nameless::from)
    }

    fn with_name(&self, number: u32) -> Option<&RecordedDeposit> {
        match number.checked_sub(self.sealed_count() + 1) {
            Some(place) => self.open.get(place as usize),
            None => self.sealed.loose.get(&number),
        }
    }

    /// Nothing for a record that is only in its volume.
    pub fn number_of(&self, digest: &[u8; 32]) -> Option<u32> {
        self.numbers.range((*digest, 0)..=(*digest, u32::MAX)).next().map(|(_, number)| *number)
    }

    /// Nothing if the next record is sealed.
    fn open_after(&self, number: u32) -> &[RecordedDeposit] {
        let place = number.checked_sub(self.sealed_count());
        place.and_then(|place| self.open.get(place as usize..)).unwrap_or_default()
    }

    pub fn push(&mut self, digest: [u8; 32], reading: Reading) {
        let number = self.count() + 1;
        self.open.push(Nameless { number, digest, reading }.into());
        self.numbers.insert((digest, number));
        self.running_hash = extend_running_hash(&self.running_hash, &digest);
        self.open_hashes.push(History::shorten(&self.running_hash));
    }

    /// For a record that is at hand.
    pub fn erase_name(&mut self, number: u32) {
        if let Some(volume) = self.sealed.recent.get_mut(&volume_of(number)) {
            volume.erase_name(number);
        }
        *self.name_mut(number) = SealedName::default();
    }

    fn name_mut(&mut self, number: u32) -> &mut SealedName {
        let record = match number.checked_sub(self.sealed_count() + 1) {
            Some(place) => self.open.get_mut(place as usize),
            None => self.sealed.loose.get_mut(&number),
        };
        &mut record.expect("the caller has looked the record up").name
    }

    pub fn erase_names(&mut self) {
        let Sealed { loose, recent, .. } = &mut self.sealed;
        recent.values_mut().for_each(PackedVolume::erase_names);
        let all = self.open.iter_mut().chain(loose.values_mut());
        all.for_each(|record| record.name = SealedName::default());
    }

    /// Puts a sealed record at hand, and says whether it was not.
    pub fn loosen(&mut self, record: RecordedDeposit) -> bool {
        let number = record.number;
        let is_new = (1..=self.sealed_count()).contains(&number) && self.get(number).is_none();
        if is_new {
            self.numbers.insert((record.digest, number));
            self.sealed.loose.insert(number, record);
        }
        is_new
    }

    /// Undoes [`Deposits::loosen`].
    pub fn leave_to_volume(&mut self, number: u32) {
        if let Some(record) = self.sealed.loose.remove(&number) {
            self.numbers.remove(&(record.digest, number));
        }
    }

    /// Seals every full volume. The retired records stay at hand.
    pub fn seal(&mut self, retired: &BTreeSet<u32>) {
        let full = self.open.len() / VOLUME as usize * VOLUME as usize;
        if full == 0 {
            return;
        }
        let rest = self.open.split_off(full);
        self.open_hashes.drain(..full);
        for records in std::mem::replace(&mut self.open, rest).chunks(VOLUME as usize) {
            for record in records {
                if retired.contains(&record.number) {
                    self.sealed.loose.insert(record.number, record.clone());
                } else {
                    self.numbers.remove(&(record.digest, record.number));
                }
            }
            let before = self.sealed_hash();
            self.sealed.recent.insert(self.volumes(), PackedVolume::of(records));
            self.sealed.ends.push(running_hash(before, records));
        }
    }

    /// Opens the last volume again, and says no if some of its records are not at hand.
    pub fn unseal(&mut self) -> bool {
        let first = self.sealed_count() - VOLUME + 1;
        if self.sealed.loose.range(first..).count() < VOLUME as usize {
            return false;
        }
        self.open.splice(..0, self.sealed.loose.split_off(&first).into_values());
        self.sealed.ends.pop();
        self.sealed.recent.remove(&self.volumes());
        self.hash_open_records();
        true
    }

    /// Drops the records beyond `count`, which must all be open, and returns them.
    pub fn truncate(&mut self, count: u32) -> Vec<RecordedDeposit> {
        let dropped = self.open.split_off((count - self.sealed_count()) as usize);
        dropped.iter().for_each(|record| _ = self.numbers.remove(&(record.digest, record.number)));
        self.running_hash = self.hash_open_records();
        dropped
    }

    pub fn recent(&self) -> impl Iterator<Item = u32> {
        self.sealed.recent.keys().copied()
    }

    pub fn is_recent(&self, volume: u32) -> bool {
        self.sealed.recent.contains_key(&volume)
    }

    /// For a volume whose file is durable. No entry's outcome depends on it.
    pub fn leave_to_file(&mut self, volume: u32) {
        self.sealed.recent.remove(&volume);
    }

    /// So many records, whose volumes nobody could read.
    #[cfg(test)]
    pub fn of_unread_volumes(count: u32) -> Deposits {
        let sealed = Sealed { ends: vec![[0; 32]; (count / VOLUME) as usize], ..Sealed::default() };
        Deposits { sealed, ..Deposits::default() }
    }
}
