//! How a deposit's entries came from its curator's files.

use serde::{Deserialize, Serialize};

/// The first half of a BLAKE3 hash.
pub type ShortDigest = [u8; 16];

const HALF: usize = size_of::<ShortDigest>() / 2;

pub fn shorten(digest: &[u8; 32]) -> ShortDigest {
    *digest.first_chunk().expect("it has 32 bytes")
}

/// A revision of the readers. Each release that reads any file in a new way has the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u16);

impl Revision {
    /// That of every release before 0.2.0.
    pub const FIRST: Revision = Revision(1);
    /// That of 0.2.0, the last to record neither a digest of the entries nor a run's sources.
    pub const SECOND: Revision = Revision(2);
    pub const CURRENT: Revision = Revision(5);

    /// How a lab's warning about the deposits of earlier revisions begins.
    pub const WARNING: &str = "an earlier release may have misread some deposits";

    pub fn has_digests(self) -> bool {
        self > Revision::SECOND
    }
}

/// A deposit keeps this for good, in its file and in its record. Two copies are the same deposit
/// only if they agree in it. Stored data has this type, so no field may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub revision: Revision,
    /// The digest of all the entries, if the revision [has one](Revision::has_digests).
    pub entries: Option<ShortDigest>,
    /// The digest of the bytes that were sent, if a client converted the curator's files into them.
    /// From level 16, its second half may stand for their origin: see [`Provenance::name_conversion`].
    pub converted: Option<ShortDigest>,
    /// The digest of the deposit that was withdrawn in favour of this one.
    pub replaces: Option<ShortDigest>,
}

impl Provenance {
    /// With nothing but the revision.
    pub const fn of(revision: Revision) -> Provenance {
        Provenance { revision, entries: None, converted: None, replaces: None }
    }

    /// What `converted` has for these `bytes`. The `origin` is the digest of the run's or library's
    /// own file. It takes the second half, since a record has no other room that outlasts a withdrawal.
    pub fn name_conversion(bytes: &[u8; 32], origin: Option<&[u8; 32]>) -> ShortDigest {
        let mut name = shorten(bytes);
        if let Some(origin) = origin {
            name[HALF..].copy_from_slice(&origin[..HALF]);
        }
        name
    }

    /// `bytes` is a digest, or the `converted` of another deposit.
    pub fn was_converted_into(&self, bytes: &ShortDigest) -> bool {
        self.converted.is_some_and(|own| own[..HALF] == bytes[..HALF])
    }

    pub fn was_converted_from(&self, origin: &[u8; 32]) -> bool {
        self.converted.is_some_and(|own| own[HALF..] == origin[..HALF])
    }

    /// Whether both were converted from one file.
    pub fn has_origin_of(&self, other: &Provenance) -> bool {
        self.converted.zip(other.converted).is_some_and(|(own, its)| own[HALF..] == its[HALF..])
    }
}

impl Default for Provenance {
    fn default() -> Provenance {
        Provenance::of(Revision::CURRENT)
    }
}
