//! A *notice* tells a lab that is cut off from the directory of the administrator's retirements.
//!
//! A replica signs it with the key of its certificate. So any node can pass it on, and none can make
//! one up. A replayed one can only name files that the directory has once retired.

use net::{Endpoint, Signed};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::{DirectoryError, Era, extend_running_hash};

/// The end of a lab's list of retired deposits, with its own withdrawals, since pins depend on the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetirementNotice {
    pub lab: LabId,
    pub era: Era,
    /// That of the administrator's latest retirement at the lab.
    pub revision: u64,
    /// So many earlier ones are left out.
    pub skipped: u32,
    /// In order of retirement.
    pub retired: Vec<u32>,
    /// The [hash](Self::hash_of) of their digests, since a restore may give a number to another file.
    pub files: [u8; 32],
}

impl RetirementNotice {
    pub(crate) const MAX_RETIRED: usize = 256;

    pub fn hash_of(digests: impl IntoIterator<Item = [u8; 32]>) -> [u8; 32] {
        digests.into_iter().fold([0; 32], |hash, digest| extend_running_hash(&hash, &digest))
    }

    /// The bytes that nodes pass on.
    pub fn sign(&self, replica: &Endpoint) -> Result<Vec<u8>, DirectoryError> {
        let content = postcard::to_stdvec(self).expect("a notice is plain data");
        let signed = replica
            .sign(content)
            .map_err(|error| DirectoryError::Unavailable(error.to_string()))?;
        Ok(postcard::to_stdvec(&signed).expect("so is a signature"))
    }

    /// What such bytes claim. The signature is not checked here.
    pub(crate) fn read(bytes: &[u8]) -> Option<(RetirementNotice, Signed)> {
        let signed: Signed = postcard::from_bytes(bytes).ok()?;
        Some((postcard::from_bytes(&signed.content).ok()?, signed))
    }
}
