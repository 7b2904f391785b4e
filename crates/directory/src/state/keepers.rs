//! The records that exist for the sake of [keepers].

use net::Role;
use spectra::LabId;

use super::State;
use crate::keepers::{self, Keeper, Panels};
use crate::{NewLab, Revocation};

impl State {
    pub(crate) fn has_keepers(&self) -> bool {
        self.level() >= keepers::LEVEL
    }

    /// A keeper is told of every record, as gateways always are.
    pub(crate) fn told_as(&self, role: Role) -> Role {
        if self.has_keepers() && keepers::is_keeper(role) { Role::Gateway } else { role }
    }

    pub(crate) fn panels(&self) -> Panels {
        self.revocations.panels()
    }

    pub(crate) fn ever_seated(&self) -> impl Iterator<Item = &Keeper> {
        self.revocations.all_panels().flat_map(|(_, panels)| panels).flatten()
    }

    pub(crate) fn has_revoked_name(&self, name: &str) -> bool {
        self.revocations.generation_for(name) > 0
    }

    /// Two keys that have had a seat each in one panel are two nodes, whatever their names.
    pub(crate) fn have_sat_together(&self, one: &Keeper, other: &Keeper) -> bool {
        let mut ever = self.revocations.all_panels().flat_map(|(_, panels)| panels);
        ever.any(|panel| panel.contains(one) && panel.contains(other))
    }

    pub(crate) fn has_opened(&self) -> bool {
        self.holds(&Revocation::Opened(self.eras.current))
    }

    /// Whether it may lack a removal that was confirmed.
    pub(crate) fn awaits_keepers(&self) -> bool {
        !self.has_opened() && self.revocations.latest_panels().any(|panel| !panel.is_empty())
    }

    pub(crate) fn has_revoked_keeper(&self, keeper: &Keeper) -> bool {
        self.has_revoked_key(&keeper.name, keeper.serial, keeper.generation)
    }

    /// The revision of the last sealed record up to that one.
    pub(crate) fn last_record_by(&self, revision: u64) -> u64 {
        self.revocations.made_in(..=revision).next_back().map_or(0, |(made, _)| made)
    }

    pub(super) fn note_members(&mut self) {
        Vec::from_iter(self.labs.keys().copied()).into_iter().for_each(|id| self.note_member(id));
    }

    pub(super) fn note_member(&mut self, id: LabId) {
        if self.has_keepers() {
            let lab = &self.labs[&id];
            self.note(Revocation::Member(id, lab.name.clone(), lab.contact.clone()));
        }
    }

    /// A lab that has since got the id, the name or another contact keeps it.
    pub(super) fn recall_member(&mut self, id: LabId, name: String, contact: String) {
        if self.labs.get(&id).is_none_or(|lab| lab.contact.is_empty()) {
            let _ = self.add_lab(NewLab { id, name, contact });
        }
    }
}
