//! A digest of all that a deposit holds, which does not depend on how the log packs it.

use spectra::{DepositEntry, Entry, ShortDigest, shorten};

/// The hasher is fast only on long inputs.
const BUFFER_BYTES: usize = 64 << 10;
/// It stands for the length of a peptide that an entry does not have.
const UNIDENTIFIED: usize = u32::MAX as usize;

/// Records keep these digests for good, so what is hashed must never change.
#[derive(Default)]
pub struct EntriesDigest {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl EntriesDigest {
    pub fn push(&mut self, entry: &DepositEntry) {
        let (index, spectrum) = (entry.index(), entry.spectrum());
        let (peptide, usi, peptide_bytes) = match entry.identified() {
            Some(Entry { peptide, usi, .. }) => (&**peptide, usi.as_deref(), peptide.len()),
            None => ("", None, UNIDENTIFIED),
        };
        let (usi, charge) = (usi.unwrap_or(""), spectrum.charge.unwrap_or(0));
        let lengths = [peptide_bytes, usi.len(), spectrum.mz.len()].map(|length| length as u32);
        for number in [index, charge.into()].into_iter().chain(lengths) {
            self.buffer.extend(number.to_le_bytes());
        }
        self.buffer.extend_from_slice(peptide.as_bytes());
        self.buffer.extend_from_slice(usi.as_bytes());
        for values in [&[spectrum.precursor_mz][..], &spectrum.mz, &spectrum.intensity] {
            for values in values.chunks(BUFFER_BYTES / size_of::<f64>()) {
                self.buffer.extend(values.iter().flat_map(|value| value.to_le_bytes()));
                if self.buffer.len() >= BUFFER_BYTES {
                    self.hasher.update(&self.buffer);
                    self.buffer.clear();
                }
            }
        }
    }

    pub fn finish(&self) -> ShortDigest {
        shorten(self.hasher.clone().update(&self.buffer).finalize().as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use spectra::Spectrum;

    use super::*;

    #[test]
    fn the_digest_is_of_these_very_bytes() {
        let spectrum =
            Spectrum { precursor_mz: 2.0, charge: Some(3), mz: vec![1.0], intensity: vec![0.5] };
        let entry = Entry { index: 7, peptide: "AK".into(), usi: Some("u".into()), spectrum };
        let unidentified =
            DepositEntry::Unidentified { index: 7, spectrum: entry.spectrum.clone() };
        let entry = DepositEntry::Identified(entry);
        let bytes = [
            &b"\x07\0\0\0\x03\0\0\0\x02\0\0\0\x01\0\0\0\x01\0\0\0AKu"[..],
            b"\0\0\0\0\0\0\0\x40\0\0\0\0\0\0\xf0\x3f\0\0\0\0\0\0\xe0\x3f",
        ];
        let mut digest = EntriesDigest::default();
        (0..3000).for_each(|_| digest.push(&entry));
        assert_eq!(digest.finish(), blake3::hash(&bytes.concat().repeat(3000)).as_bytes()[..16]);

        let mut digest = EntriesDigest::default();
        digest.push(&unidentified);
        let head = b"\x07\0\0\0\x03\0\0\0\xff\xff\xff\xff\0\0\0\0\x01\0\0\0";
        assert_eq!(digest.finish(), blake3::hash(&[head, bytes[1]].concat()).as_bytes()[..16]);
    }
}
