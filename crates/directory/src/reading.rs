//! What a record says of how and when its deposit was read.

use std::fmt;
use std::num::NonZeroU16;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spectra::{Month, Provenance, Revision};

/// It is encoded as a number whose lower 32 bits are the count. One more bit names the second
/// revision, and another says that the provenance follows. The top 16 bits are the month. So the
/// records of every earlier format decode as they stand, in whichever log, snapshot or volume they lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    spectra: u32,
    pub provenance: Provenance,
    /// When it was deposited. Since level 17, and so for no link of an earlier version.
    pub month: Option<Month>,
}

const IS_SECOND: u64 = 1 << 32;
const HAS_PROVENANCE: u64 = 1 << 33;
const MONTH_SHIFT: u32 = 48;

impl Reading {
    /// An entry's index has 32 bits, so no deposit has more spectra.
    pub fn new(spectra: u64, provenance: Provenance) -> Reading {
        Reading { spectra: spectra.try_into().unwrap_or(u32::MAX), provenance, month: None }
    }

    pub fn dated(self, month: Option<Month>) -> Reading {
        Reading { month, ..self }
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
        let month = self.month.map_or(0, |month| month.0.get());
        let number = self.spectra() | u64::from(month) << MONTH_SHIFT;
        match self.provenance {
            bare if bare == Provenance::of(Revision::FIRST) => (number,).serialize(serializer),
            bare if bare == Provenance::of(Revision::SECOND) => {
                (number | IS_SECOND,).serialize(serializer)
            }
            provenance => (number | HAS_PROVENANCE, provenance).serialize(serializer),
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
        let provenance = match number & !u64::from(u32::MAX) & ((1 << MONTH_SHIFT) - 1) {
            0 => Provenance::of(Revision::FIRST),
            IS_SECOND => Provenance::of(Revision::SECOND),
            HAS_PROVENANCE => parts.next_element()?.ok_or_else(cut_short)?,
            _ => return Err(A::Error::custom("a deposit has too many spectra")),
        };
        let month = NonZeroU16::new((number >> MONTH_SHIFT) as u16).map(Month);
        Ok(Reading { spectra: number as u32, provenance, month })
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
        let dated = readings.map(|reading| reading.dated(Month::new(2026, 11)));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&dated).unwrap()), Ok(dated));
    }

    #[test]
    fn a_count_beyond_32_bits_is_refused() {
        let encoded = postcard::to_stdvec(&(1_u64 << 34)).unwrap();
        assert!(postcard::from_bytes::<Reading>(&encoded).is_err());
    }
}
