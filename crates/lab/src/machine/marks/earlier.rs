//! The marks of release 0.4 that have their kind and their subject in one hash.

use directory::ContextVersion;
use library::Digest;
use spectra::ShortDigest;

use super::{Mark, Marks};

/// Every packed mark begins so.
pub(super) const TAG: &[u8; 8] = b"\0\0\0\0line";

/// What follows the hash.
type Detail = [u8; 12];

pub(super) fn prefix(kind: u8, subject: &[u8]) -> [u8; 20] {
    let hash = blake3::Hasher::new().update(&[kind]).update(subject).finalize();
    std::array::from_fn(|at| *TAG.get(at).unwrap_or(&hash.as_bytes()[at]))
}

fn mark(kind: u8, subject: &[u8], detail: Detail) -> Mark {
    let bytes = [&prefix(kind, subject)[TAG.len()..], &detail].concat();
    Mark::Earlier(bytes.try_into().expect("both have 12 bytes"))
}

fn about_link(kind: u8, subject: &[u8], link: &ShortDigest) -> Mark {
    let hash = blake3::Hasher::new().update(&[kind]).update(subject).update(link).finalize();
    mark(kind, subject, super::start_of(hash.as_bytes()))
}

/// What says the same to a node of that release, if the mark itself does not.
pub fn form_of(mark: Mark) -> Option<Mark> {
    match mark {
        Mark::Closed(link) => Some(about_link(0, &link, &link)),
        Mark::Ended(link) => Some(about_link(24, &link, &link)),
        _ => None,
    }
}

/// That release has accepted that this file is to be a replacement with this link.
pub fn meant(file: &Digest, link: ShortDigest) -> Mark {
    about_link(1, file, &link)
}

/// It has seen it published.
pub fn published(file: &Digest, link: ShortDigest) -> Mark {
    about_link(2, file, &link)
}

/// This replacement was sent after that [keeping](Marks::earlier_keepings).
pub fn overrules(file: &Digest, keeping: Detail) -> Mark {
    mark(6, file, keeping)
}

pub(super) fn version_in(detail: Detail) -> ContextVersion {
    let both = detail.iter().rfold(0, |sum, byte| sum << 8 | u128::from(*byte));
    ContextVersion { counter: both as u64, author: (both >> 64) as u32 }
}

impl Marks {
    fn details(&self, kind: u8, file: &Digest) -> impl Iterator<Item = Detail> {
        let all = self.0.range(mark(kind, file, [0; 12])..=mark(kind, file, [u8::MAX; 12]));
        all.filter_map(|it| it.packed().last_chunk().copied())
    }

    /// One for each time that a curator has chosen to keep this deposit.
    pub fn earlier_keepings(&self, file: &Digest) -> impl Iterator<Item = Detail> {
        self.details(5, file)
    }

    pub(super) fn earlier_lost_contexts(
        &self,
        file: &Digest,
    ) -> impl Iterator<Item = ContextVersion> {
        self.details(25, file).map(version_in)
    }
}
