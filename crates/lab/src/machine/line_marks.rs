//! What a ledger remembers beyond its records.
//!
//! A mark is kept among the withdrawn digests, as a digest that no file has. So it is saved and
//! passed on as a withdrawal is, and together with it, even by nodes of 0.3.0. From level 16 the
//! directory [keeps them too](super::bar_mirror). Ledgers have these bytes, so they must never
//! change.

use library::Digest;
use spectra::ShortDigest;

const TAG: &[u8; 8] = b"\0\0\0\0line";
/// A mark's bytes up to here tell its kind and its subject.
const SUBJECT_ENDS: usize = 20;

/// Each [`ShortDigest`] is one that a provenance may have in `replaces`.
#[derive(Clone, Copy)]
pub enum LineMark {
    /// The directory commits no replacement with this [link](super::chains) any more.
    Closed(ShortDigest),
    /// And it has none. One that turns up later was lost by then.
    Ended(ShortDigest),
    /// Release 0.4 has accepted that the file with this digest is to be such a replacement.
    Meant(Digest, ShortDigest),
    /// That release has seen it published.
    Published(Digest, ShortDigest),
}

/// A mark of which the ledger can tell what it [says](super::ledger::Ledger::notes_on).
#[derive(Clone, Copy)]
pub enum Topic {
    /// The files that were retired under a number which the ledger has given up.
    Retired,
    /// The files that have had such a number, and so perhaps a receipt.
    Displaced,
    /// The retired deposits whose records a restored directory was given without their bins.
    Binless,
    /// Some node has failed to save its [tip](super::tip) in time.
    TipUnsaved,
    /// Each time at which a curator has chosen to keep this deposit as its run's reading.
    Kept(Digest),
    /// Those of such times that came before this replacement was sent to release 0.4.
    Overrules(Digest),
    /// The versions of this deposit's context that a node has found to be lost.
    LostContext(Digest),
    /// The [changes of policy](super::policy_marks) that some node has saved.
    PolicyChanged,
    /// Those of them that a curator has given up for lost.
    PolicyGivenUp,
    /// The [losses](super::loss_marks) that some node has read in the directory.
    LossFound,
    /// Those of them that it has read to be mended or accepted.
    LossEnded,
}

/// What is said on a [`Topic`]. A digest goes by its start.
pub type Note = [u8; size_of::<Digest>() - SUBJECT_ENDS];

pub fn note_of(digest: &Digest) -> Note {
    *digest.first_chunk().expect("a note is shorter than a digest")
}

impl Topic {
    pub fn with(self, note: Note) -> Digest {
        let (kind, subject) = match self {
            Topic::Retired => (3, Digest::default()),
            // Old ledgers have notes of the kinds 4 and 7, which mean nothing now.
            Topic::Kept(digest) => (5, digest),
            Topic::Overrules(digest) => (6, digest),
            Topic::LostContext(digest) => (25, digest),
            Topic::PolicyChanged => (17, Digest::default()),
            Topic::PolicyGivenUp => (18, Digest::default()),
            Topic::LossFound => (50, Digest::default()),
            Topic::Displaced => (52, Digest::default()),
            Topic::Binless => (53, Digest::default()),
            Topic::TipUnsaved => (54, Digest::default()),
            Topic::LossEnded => (51, Digest::default()),
        };
        let mut mark =
            Digest::from(blake3::Hasher::new().update(&[kind]).update(&subject).finalize());
        mark[..TAG.len()].copy_from_slice(TAG);
        mark[SUBJECT_ENDS..].copy_from_slice(&note);
        mark
    }
}

impl LineMark {
    pub fn digest(self) -> Digest {
        let (kind, subject, replaces) = match &self {
            LineMark::Closed(link) => return directory::closing_of(link),
            LineMark::Ended(replaces) => (24, &replaces[..], replaces),
            LineMark::Meant(digest, replaces) => (1, &digest[..], replaces),
            LineMark::Published(digest, replaces) => (2, &digest[..], replaces),
        };
        let mut hasher = blake3::Hasher::new();
        let mut mark = Digest::from(hasher.update(&[kind]).update(subject).finalize());
        mark[..TAG.len()].copy_from_slice(TAG);
        hasher.update(replaces).finalize_xof().fill(&mut mark[SUBJECT_ENDS..]);
        mark
    }
}

/// Whether this digest stands for a mark, and for no file.
pub fn is_line_mark(digest: &Digest) -> bool {
    digest.starts_with(TAG)
}
