//! Labs whose numbers have been given anew, so that a number alone may name the wrong deposit.
//!
//! If a lab and the directory both go back to a backup, neither knows it. A gateway does: the lab's
//! records no longer begin with those that it has seen.

use spectra::{History, LabId};

use super::deposits::{Bounds, volume_of};
use super::rules::require;
use super::{State, VolumeId};
use crate::{DirectoryError, Revocation, Sighting};

pub enum Comparison {
    Known {
        has_lost: bool,
    },
    /// The history ends inside this sealed volume, so only that can tell.
    InVolume(History, VolumeId, Bounds),
}

impl State {
    /// Whether the lab's records have what a gateway has `seen`, however long ago.
    pub fn compare_sighting(
        &self,
        id: LabId,
        seen: Sighting,
    ) -> Result<Comparison, DirectoryError> {
        let lab = self.labs.get(&id).filter(|lab| lab.confirmed_at.is_some()).ok_or_else(|| {
            DirectoryError::unavailable("a lab may still give some of its records back")
        })?;
        let seen = match seen {
            Sighting::Deposits(history) => history,
            Sighting::Removal(number) => {
                return Ok(Comparison::Known { has_lost: !lab.retired_set.contains(&number) });
            }
        };
        if lab.count() < seen.deposits {
            return Ok(Comparison::Known { has_lost: true });
        }
        // Until then the gateway would cover the lab without deposits that it has seen.
        if lab.published < seen.deposits {
            return Err(DirectoryError::unavailable("a lab has yet to publish its records again"));
        }
        if Sighting::Deposits(seen) == Sighting::of_count(seen.deposits) {
            return Ok(Comparison::Known { has_lost: false });
        }
        let (own, index) = (lab.deposits.history_with(seen.deposits), volume_of(seen.deposits));
        Ok(match lab.deposits.bounds(index).filter(|_| own.deposits != seen.deposits) {
            Some(bounds) => Comparison::InVolume(seen, VolumeId { lab: id, index }, bounds),
            None => Comparison::Known { has_lost: own != seen },
        })
    }

    pub fn is_renumbered(&self, id: LabId) -> bool {
        self.holds(&Revocation::Renumbered(id))
    }

    pub fn needs_digest(&self, id: LabId, number: u32) -> bool {
        self.is_renumbered(id) || self.numbers_in_doubt(id).is_some_and(|all| all.contains(&number))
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
