//! What a replica's disk needs to know of the sealed records.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spectra::LabId;

use super::State;
use super::deposits::{Bounds, Sealed, volume_of};
use crate::RecordedDeposit;

/// A lab's volumes are counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeId {
    pub lab: LabId,
    pub index: u32,
}

/// The part of a snapshot that [`State`]'s own encoding leaves out.
pub type SealedParts = BTreeMap<LabId, Sealed>;

/// Which of a lab's names must be in no file.
#[derive(Default)]
pub struct Erased {
    pub is_total: bool,
    /// By number and digest, since a record may be dropped and its number given to another file.
    pub records: BTreeSet<(u32, [u8; 32])>,
}

impl Erased {
    /// Says whether it found any.
    pub fn apply(&self, records: &mut [RecordedDeposit]) -> bool {
        let mut has_found = false;
        for record in records {
            if self.is_total || self.records.contains(&(record.number, record.digest)) {
                has_found |= !std::mem::take(&mut record.name).0.is_empty();
            }
        }
        has_found
    }
}

impl State {
    pub fn sealed_parts(&self) -> BTreeMap<LabId, &Sealed> {
        self.labs.iter().map(|(id, lab)| (*id, &lab.deposits.sealed)).collect()
    }

    /// Call [`State::rebuild_lookups`] next.
    pub fn put_back(&mut self, parts: SealedParts) {
        for (id, sealed) in parts {
            if self.labs.contains_key(&id) {
                self.lab_mut(id).deposits.sealed = sealed;
            }
        }
    }

    /// Nothing if there is no such volume.
    pub fn bounds(&self, id: VolumeId) -> Option<Bounds> {
        self.labs.get(&id.lab)?.deposits.bounds(id.index)
    }

    pub fn recent_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.labs
            .iter()
            .flat_map(|(&lab, of)| of.deposits.recent().map(move |index| VolumeId { lab, index }))
    }

    /// The volumes that only a file has.
    pub fn filed_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.labs.iter().flat_map(|(&lab, of)| {
            let is_filed = |index: &u32| !of.deposits.is_recent(*index);
            (0..of.deposits.volumes()).filter(is_filed).map(move |index| VolumeId { lab, index })
        })
    }

    /// For a volume whose file is durable.
    pub fn leave_to_file(&mut self, id: VolumeId) {
        if self.recent_volume(id).is_some() {
            self.lab_mut(id.lab).deposits.leave_to_file(id.index);
        }
    }

    pub fn erased_names(&self) -> impl Iterator<Item = (LabId, Erased)> {
        self.labs.iter().map(|(id, lab)| {
            let withdrawn = lab.withdrawn.iter().filter_map(|number| lab.deposits.get(*number));
            let records = withdrawn.map(|record| (record.number, record.digest)).collect();
            (*id, Erased { is_total: lab.revoked, records })
        })
    }

    /// Nobody reads the records of a lab that is no longer a member.
    pub fn is_read(&self, id: VolumeId) -> bool {
        self.member(id.lab).is_ok()
    }

    /// The volume in which the page after this number begins, if it is sealed.
    pub fn volume_after(&self, lab: LabId, after: u32) -> Option<VolumeId> {
        let id = VolumeId { lab, index: volume_of(after.saturating_add(1)) };
        self.bounds(id).map(|_| id)
    }
}
