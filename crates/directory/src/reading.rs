//! What a record says of how its deposit was read.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spectra::{Provenance, Revision};

/// It is encoded as a number whose lower 32 bits are the count. One more bit names the second
/// revision, and another says that the provenance follows. So the records of every earlier format
/// decode as they stand, in whichever log, snapshot or volume they lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    spectra: u32,
    pub provenance: Provenance,
}

const IS_SECOND: u64 = 1 << 32;
const HAS_PROVENANCE: u64 = 1 << 33;

impl Reading {
    /// An entry's index has 32 bits, so no deposit has more spectra.
    pub fn new(spectra: u64, provenance: Provenance) -> Reading {
        Reading { spectra: spectra.try_into().unwrap_or(u32::MAX), provenance }
    }

    /// By the current revision, with no digest.
    pub fn of(spectra: u64) -> Reading {
        Reading::new(spectra, Provenance::default())
    }

    pub fn spectra(self) -> u64 {
        self.spectra.into()
    }
}

impl Serialize for Reading {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.provenance {
            bare if bare == Provenance::of(Revision::FIRST) => {
                (self.spectra(),).serialize(serializer)
            }
            bare if bare == Provenance::of(Revision::SECOND) => {
                (self.spectra() | IS_SECOND,).serialize(serializer)
            }
            provenance => (self.spectra() | HAS_PROVENANCE, provenance).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Reading {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Reading, D::Error> {
        deserializer.deserialize_tuple(2, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Reading;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a count of spectra, and perhaps their provenance")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Reading, A::Error> {
        let cut_short = || A::Error::custom("a deposit's record is cut short");
        let number: u64 = parts.next_element()?.ok_or_else(cut_short)?;
        let provenance = match number & !u64::from(u32::MAX) {
            0 => Provenance::of(Revision::FIRST),
            IS_SECOND => Provenance::of(Revision::SECOND),
            HAS_PROVENANCE => parts.next_element()?.ok_or_else(cut_short)?,
            _ => return Err(A::Error::custom("a deposit has too many spectra")),
        };
        Ok(Reading { spectra: number as u32, provenance })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_readings_of_every_format_decode_side_by_side() {
        let digests = Provenance {
            revision: Revision(3),
            entries: Some([1; 16]),
            converted: None,
            replaces: Some([2; 16]),
        };
        let readings = [Provenance::of(Revision::FIRST), digests, Provenance::of(Revision::SECOND)]
            .map(|provenance| Reading::new(5, provenance));
        let stored: [&[u8]; 6] = [
            &[5],
            &[0x85, 0x80, 0x80, 0x80, 0x20, 3, 1],
            &[1; 16],
            &[0, 1],
            &[2; 16],
            &[0x85, 0x80, 0x80, 0x80, 0x10],
        ];
        assert_eq!(postcard::to_stdvec(&readings).unwrap(), stored.concat());
        assert_eq!(postcard::from_bytes(&stored.concat()), Ok(readings));
    }

    #[test]
    fn a_count_beyond_32_bits_is_refused() {
        let encoded = postcard::to_stdvec(&(1_u64 << 34)).unwrap();
        assert!(postcard::from_bytes::<Reading>(&encoded).is_err());
    }
}
