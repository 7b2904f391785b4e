//! What an upload's commit asks of the directory.
//!
//! It is outdated by any removal that it has not seen. So steady withdrawals would
//! starve it while the directory is slow. Once it has lost, it is compared with every live deposit,
//! and minds only the removals of those that it may repeat.

use directory::{Compared, Proviso};
use library::Digest;

use crate::machine::inventory::Inventory;
use crate::machine::services::Services;
use crate::machine::upload_protocol::{Comparison, Objection, Upload};
use crate::machine::verdict::{links_to_revived, refuse_unseen};

/// The deposits that concern an upload whose scans allow it to be saved.
pub struct Alike<'a> {
    /// The one that its files have been.
    pub own: Digest,
    pub replaced: Option<Digest>,
    pub comparison: &'a Comparison,
}

impl Alike<'_> {
    /// Fails unless they are as its sender saw them. `earlier` is the proviso of its last try.
    pub fn proviso(
        self,
        upload: &Upload,
        earlier: &Proviso,
        scope: Option<&Scope>,
        services: &Services,
    ) -> Result<Proviso, Objection> {
        refuse_unseen(upload, self.replaced, services)?;
        // The directory's word of a closing may come before the rest of its withdrawal.
        if earlier.open.iter().any(|&it| services.inventory.chains().is_closed(it)) {
            return Err(Objection::MayBeWithdrawn);
        }
        let withdrawn = self.comparison.withdrawn.keys().copied().chain([self.own]);
        let live = self.comparison.held.keys().copied().chain(self.replaced);
        Ok(Proviso {
            open: links_to_revived(&upload.answer, withdrawn, services),
            compared: scope.and_then(|it| it.compared(live, &services.inventory)),
        })
    }
}

/// What a comparison with all the deposits of the log can tell.
pub struct Scope {
    count: u32,
    /// The live deposits that the log lacks.
    absent: Vec<u32>,
    removals: (usize, usize),
}

fn removals(inventory: &Inventory) -> (usize, usize) {
    (inventory.ledger().withdrawn().len(), inventory.ledger().retired().len())
}

impl Scope {
    pub fn of(inventory: &Inventory) -> Scope {
        let ledger = inventory.ledger();
        let absent = inventory.unsearchable().filter(|(number, digest)| {
            !inventory.holds(digest) && !ledger.is_withdrawn(digest) && !ledger.is_retired(*number)
        });
        let absent = absent.map(|it| it.0).collect();
        Scope { count: ledger.count(), absent, removals: removals(inventory) }
    }

    /// Nothing if a deposit was removed during the comparison, which may then have missed its file.
    fn compared(
        &self,
        alike: impl Iterator<Item = Digest>,
        inventory: &Inventory,
    ) -> Option<Compared> {
        let ledger = inventory.ledger();
        let alike =
            alike.filter_map(|it| ledger.number_of(&it)).filter(|&it| !ledger.is_retired(it));
        let alike = Vec::from_iter(alike.chain(self.absent.iter().copied()));
        (self.removals == removals(inventory) && alike.len() <= Proviso::MOST)
            .then_some(Compared { count: self.count, alike })
    }
}
