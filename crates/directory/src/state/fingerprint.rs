//! A digest of all that decides answers and rights, by which replicas compare their states.

use serde::{Deserialize, Serialize};

use super::State;

/// Replicas of different releases compare these, so what goes into the digest must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub revision: u64,
    pub revocations: u64,
    pub digest: [u8; 16],
}

impl Fingerprint {
    /// Whether that state has certainly applied something that the other has not.
    pub fn has_more_than(&self, other: &Fingerprint) -> bool {
        self.revision > other.revision || self.revocations > other.revocations
    }
}

impl State {
    /// It leaves out what sound replicas may hold differently: names, which records are at hand or in
    /// files, the encoding of bins, and what the snapshots of earlier formats lack.
    pub fn fingerprint(&self) -> Fingerprint {
        fn add(hasher: &mut blake3::Hasher, part: impl Serialize) {
            hasher.update(&postcard::to_stdvec(&part).expect("the state holds only plain data"));
        }
        let (hasher, revocations) = (&mut blake3::Hasher::new(), self.revocations.sorted());
        let (revision, count) = (self.revision, revocations.len() as u64);
        add(hasher, (self.eras.current, self.labs.len(), self.researchers.len()));
        for (id, lab) in &self.labs {
            let standing = (lab.suspended, lab.revoked, lab.has_left, lab.confirmed_at.is_some());
            let records = (lab.deposits.running_hash, lab.published, &lab.retired, &lab.withdrawn);
            add(hasher, (id, &lab.name, standing, records));
        }
        for (name, one) in &self.researchers {
            add(hasher, (name, one.token_hash, one.revoked, &one.groups));
        }
        revocations.for_each(|one| add(hasher, one));
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        Fingerprint { revision, revocations: count, digest }
    }
}
