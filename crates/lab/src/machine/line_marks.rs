//! What a ledger remembers about a [line](super::lines), beyond its records.
//!
//! A mark is kept among the withdrawn digests, as a digest that no file has. So it is saved and
//! passed on as a withdrawal is, and together with it, even by nodes of 0.3.0. The directory keeps
//! none. Ledgers have these bytes, so they must never change.

use std::ops::RangeInclusive;

use library::Digest;
use spectra::ShortDigest;

const TAG: &[u8; 8] = b"\0\0\0\0line";
/// A mark's bytes up to here tell its kind and its subject.
const SUBJECT_ENDS: usize = 20;

/// Each [`ShortDigest`] is one that a provenance may have in `replaces`.
#[derive(Clone, Copy)]
pub enum LineMark {
    /// A curator has withdrawn the run, so no such replacement may be published any more.
    Closed(ShortDigest),
    /// The lab has accepted that the file with this digest is to be such a replacement.
    Meant(Digest, ShortDigest),
    /// That replacement has been published. It stands, whatever becomes of its number.
    Published(Digest, ShortDigest),
    /// The versions of its context count on from those of the deposit that it replaces.
    Inherits(Digest, ShortDigest),
}

impl LineMark {
    pub fn digest(self) -> Digest {
        let (kind, subject, replaces) = match &self {
            LineMark::Closed(replaces) => (0, &replaces[..], replaces),
            LineMark::Meant(digest, replaces) => (1, &digest[..], replaces),
            LineMark::Published(digest, replaces) => (2, &digest[..], replaces),
            LineMark::Inherits(digest, replaces) => (16, &digest[..], replaces),
        };
        let mut hasher = blake3::Hasher::new();
        let mut mark = Digest::from(hasher.update(&[kind]).update(subject).finalize());
        mark[..TAG.len()].copy_from_slice(TAG);
        hasher.update(replaces).finalize_xof().fill(&mut mark[SUBJECT_ENDS..]);
        mark
    }

    /// The marks of this kind and this file, whatever they say that it replaces.
    pub fn and_its_like(self) -> RangeInclusive<Digest> {
        let (mut first, mut last) = (self.digest(), self.digest());
        first[SUBJECT_ENDS..].fill(0);
        last[SUBJECT_ENDS..].fill(u8::MAX);
        first..=last
    }
}

/// Whether this digest stands for a mark, and for no file.
pub fn is_line_mark(digest: &Digest) -> bool {
    digest.starts_with(TAG)
}
