//! A volume as a replica keeps it in memory: encoded, which takes under half the room of its records.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{RecordedDeposit, SealedName};

/// A snapshot has it as a plain list of records.
#[derive(Clone, Debug)]
pub struct PackedVolume {
    encoded: Arc<[u8]>,
    /// The numbers whose encoded names no longer count, so that a withdrawal need not unpack the volume.
    erased: Arc<BTreeSet<u32>>,
}

impl PackedVolume {
    pub fn of(records: &[RecordedDeposit]) -> PackedVolume {
        let encoded = postcard::to_stdvec(records).expect("records hold only plain data");
        PackedVolume { encoded: encoded.into(), erased: Arc::default() }
    }

    pub fn unpack(&self) -> Vec<RecordedDeposit> {
        let mut records: Vec<RecordedDeposit> =
            postcard::from_bytes(&self.encoded).expect("it was encoded here");
        for record in &mut records {
            if self.erased.contains(&record.number) {
                record.name = SealedName::default();
            }
        }
        records
    }

    pub fn erase_name(&mut self, number: u32) {
        Arc::make_mut(&mut self.erased).insert(number);
    }

    pub fn erase_names(&mut self) {
        let mut records = self.unpack();
        records.iter_mut().for_each(|record| record.name = SealedName::default());
        *self = PackedVolume::of(&records);
    }
}

impl PartialEq for PackedVolume {
    fn eq(&self, other: &PackedVolume) -> bool {
        self.unpack() == other.unpack()
    }
}

impl Serialize for PackedVolume {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.unpack().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PackedVolume {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PackedVolume, D::Error> {
        Ok(PackedVolume::of(&Vec::deserialize(deserializer)?))
    }
}
