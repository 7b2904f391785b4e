//! Labs whose numbers have been given anew, so that a number alone may name the wrong deposit.
//!
//! If a lab and the directory both go back to a backup, neither knows it. A gateway that ran meanwhile
//! does: it has counted more deposits than the lab had when it confirmed the restored directory.

use spectra::LabId;

use super::State;
use super::command::require;
use crate::{DirectoryError, Revocation};

impl State {
    /// The news in the `counts` that a gateway had before the directory went back.
    pub fn renumbered_among(&self, counts: &[(LabId, u32)]) -> Vec<Revocation> {
        let kept = |id: &LabId| self.labs.get(id)?.published_when_confirmed();
        let lost = counts.iter().filter(|(id, count)| kept(id).is_some_and(|kept| kept < *count));
        lost.map(|(id, _)| Revocation::Renumbered(*id)).filter(|it| !self.holds(it)).collect()
    }

    pub fn is_renumbered(&self, id: LabId) -> bool {
        self.holds(&Revocation::Renumbered(id))
    }

    /// Retires the deposit only if its digest, in hexadecimal, begins with these `digits`.
    pub(super) fn retire_by_digest(
        &mut self,
        id: LabId,
        number: u32,
        digits: &str,
    ) -> Result<(), DirectoryError> {
        let record = self.labs.get(&id).and_then(|lab| lab.deposits.get(number));
        require(
            record.is_none_or(|it| blake3::Hash::from(it.digest).to_hex().starts_with(digits)),
            format_args!(
                "deposit {number} is another file than the digest names, so nothing was retired; \
                 the lab's `spectramesh lab deposits` lists its numbers and digests"
            ),
        )?;
        self.retire_for_good(id, number)
    }
}
