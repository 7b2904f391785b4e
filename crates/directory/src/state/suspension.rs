//! Leaving a lab out of all searches for a time. Unlike a revocation, this can be undone.

use spectra::Bins;

use super::State;
use crate::{DirectoryError, Exclusion};

impl State {
    pub(super) fn set_suspended(
        &mut self,
        name: &str,
        suspended: bool,
    ) -> Result<(), DirectoryError> {
        let id = self.id_of(name)?;
        let is_change = self.member(id)?.suspended != suspended;
        self.set_excluded(Exclusion::Suspension(id), suspended);
        if is_change {
            self.change_lab(id, |lab| {
                lab.suspended = suspended;
                Bins::default()
            });
        }
        Ok(())
    }
}
