//! The record of what was taken away, and its effect on members when a node gives it back.

use std::ops::RangeBounds;

use net::{Identity, Revoked, Role};
use spectra::{Bins, LabId};

use super::{Command, State};
use crate::revocation::SealKey;
use crate::{Exclusion, Revocation, SealedRevocation};

impl State {
    pub fn has_seal_key(&self) -> bool {
        self.seal_key.is_some()
    }

    pub fn level(&self) -> u16 {
        self.revocations.level()
    }

    /// The revision of the latest revocation of which nodes of this role are told.
    pub fn last_revocation(&self, role: Role) -> u64 {
        let last = self.revocations.made_in(..).rfind(|(_, one)| one.concerns(role));
        last.map_or(0, |(revision, _)| revision)
    }

    pub(crate) fn revocations_after(&self, revision: u64) -> impl Iterator<Item = &Revocation> {
        self.revocations.made_in(revision.saturating_add(1)..).map(|(_, one)| one)
    }

    /// Whom a replica turns away. A lab that has left may still call, to be told so.
    pub fn shut_out(&self) -> Revoked {
        let mut revoked = Revoked::default();
        self.revocations.made_in(..).for_each(|(_, revocation)| revocation.add_to(&mut revoked));
        revoked
    }

    /// Likewise, once `log` has been applied. A replica that starts does not know how much of its
    /// log is committed, but an administrator has asked for every revocation in it.
    pub fn shut_out_after(&self, log: impl Iterator<Item = Command>) -> Revoked {
        let (mut revoked, mut lab_ids) = (self.shut_out(), self.lab_ids.clone());
        let mut added = Vec::new();
        for command in log {
            match command {
                Command::AddLabs(labs) => added = labs,
                Command::AddNewLab(lab) => added = vec![lab],
                Command::RevokeLab(name) => revoked.labs.extend(lab_ids.get(&name)),
                Command::RevokeCertificate(serial) => revoked.serials.extend([serial]),
                Command::RevokeName { name, below, serials } => {
                    revoked.add_name(name, below);
                    revoked.serials.extend(serials);
                }
                Command::RevokeAgain(all) => all.iter().for_each(|one| one.add_to(&mut revoked)),
                _ => {}
            }
            for lab in added.drain(..) {
                lab_ids.entry(lab.name).or_insert(lab.id);
            }
        }
        revoked
    }

    /// Whether [`State::shut_out`] covers it.
    pub fn has_revoked(&self, node: &Identity) -> bool {
        self.has_revoked_key(&node.name, node.serial, node.generation)
            || node
                .full_name()
                .is_some_and(|it| node.generation < self.revocations.generation_for(&it))
            || node.lab_id().is_some_and(|id| self.holds(&Revocation::Lab(id)))
    }

    pub(super) fn has_revoked_key(&self, name: &str, serial: u64, generation: u32) -> bool {
        self.holds(&Revocation::Certificate(serial))
            || generation < self.revocations.generation_for(name)
    }

    pub(super) fn used_invitations(&self) -> Vec<(u64, [u8; 32])> {
        let used = self.revocations.made_in(..).filter_map(|(_, one)| match one {
            Revocation::Invitation(serial, request) => Some((*serial, *request)),
            _ => None,
        });
        used.collect()
    }

    /// Those of `given` that this directory once made, and has lost. All that it can have lost was
    /// sealed with its newest key too, which no replica knows that it has revoked.
    pub fn lost_among(&self, given: Vec<SealedRevocation>) -> Vec<Revocation> {
        let newest = self.further_seal_keys.values().next_back().or(self.seal_key.as_ref());
        let is_genuine = |one: &_| newest.is_some_and(|key| key.has_sealed(one));
        let genuine = given.into_iter().filter(is_genuine).map(|sealed| sealed.revocation);
        genuine.filter(|revocation| !self.holds(revocation)).collect()
    }

    pub(crate) fn sealed(&self, record: &Revocation) -> Option<SealedRevocation> {
        Some(self.seal_key?.seal(record))
    }

    /// Each comes once for every key that a backup which lacks it may have as its newest.
    pub(super) fn sealed_in(
        &self,
        revisions: impl RangeBounds<u64>,
        is_wanted: impl Fn(&Revocation) -> bool,
    ) -> Vec<SealedRevocation> {
        let mut all = Vec::new();
        for (revision, one) in self.revocations.made_in(revisions).filter(|it| is_wanted(it.1)) {
            let Some(first) = self.sealed(one) else { break };
            all.push(first.clone());
            let further = self.further_seal_keys.range(..revision);
            all.extend(further.map(|(_, key)| key.seal_again(&first)));
        }
        all
    }

    /// What the record of that revision takes in a reply.
    pub(super) fn sealed_size(&self, revision: u64, record: &Revocation) -> usize {
        SealedRevocation::size_of(record) * (1 + self.further_seal_keys.range(..revision).count())
    }

    /// A repeat adds none, unless a certificate has been revoked since.
    pub(super) fn add_seal_key(&mut self, key: SealKey) {
        let newest = self.further_seal_keys.keys().next_back().copied().unwrap_or(0);
        let ends_a_key = |one: &_| matches!(one, Revocation::Certificate(_) | Revocation::Name(..));
        if self.revocations_after(newest).any(ends_a_key) {
            self.further_seal_keys.insert(self.revision, key);
        }
    }

    /// Also records the removals that came before the key.
    pub(super) fn set_seal_key(&mut self, key: SealKey) {
        if self.has_seal_key() {
            return;
        }
        self.seal_key = Some(key);
        for researcher in self.researchers.clone().into_values().filter(|one| one.revoked) {
            self.note(Revocation::Token(researcher.token_hash));
        }
        for (id, lab) in self.labs.clone() {
            for number in lab.retired.iter().filter(|number| !lab.withdrawn.contains(number)) {
                self.note_retirement(id, *number);
            }
            if lab.has_left {
                self.note(Revocation::Departure(id));
            } else if lab.suspended {
                self.set_excluded(Exclusion::Suspension(id), true);
            }
        }
        self.note_members();
    }

    pub(crate) fn holds(&self, revocation: &Revocation) -> bool {
        self.revocations.contains(revocation)
    }

    /// Says whether it was new.
    pub(super) fn note(&mut self, revocation: Revocation) -> bool {
        // Logs from before there was a key must count their revisions as they did then.
        let is_counted = self.has_seal_key()
            || matches!(revocation, Revocation::Certificate(_) | Revocation::Lab(_));
        let is_new = is_counted && !self.holds(&revocation);
        if is_new {
            self.revision += 1;
            self.revocations.push(self.revision, revocation);
        }
        is_new
    }

    pub(super) fn note_retirement(&mut self, id: LabId, number: u32) {
        let digest = self.labs[&id].deposits.get(number).expect("it is retired").digest;
        self.note(Revocation::Retirement(id, digest));
    }

    /// An exclusion that is repeated gets a new name, which no lifting from before can hold.
    pub(super) fn set_excluded(&mut self, subject: Exclusion, is_excluded: bool) {
        if is_excluded {
            self.note(Revocation::Excluded(subject, self.cursor().stamp()));
        } else {
            let names = self.revocations.in_force(&subject);
            self.revoke(Revocation::Lifted(subject, names));
        }
    }

    /// Records it, and makes the members' records agree.
    pub(super) fn revoke(&mut self, revocation: Revocation) {
        if !self.note(revocation.clone()) {
            return;
        }
        match revocation {
            Revocation::Certificate(_) | Revocation::Name(..) | Revocation::Invitation(..) => {}
            Revocation::Renumbered(_) | Revocation::Unplaced(_) => {}
            Revocation::Panels(..) | Revocation::Opened(_) => {}
            Revocation::Level(_) => self.note_members(),
            Revocation::Member(id, name, contact) => self.recall_member(id, name, contact),
            Revocation::TakenName(_) | Revocation::Expiry(..) | Revocation::Replaced(_) => {}
            Revocation::Extension(..) => {}
            Revocation::Lab(id) | Revocation::Departure(id) => self.enforce_on_lab(id),
            Revocation::Token(hash) => {
                let owner = self.researchers.iter().find(|(_, one)| one.token_hash == hash);
                if let Some((name, _)) = owner {
                    self.change_researcher(name.clone(), |researcher| researcher.revoked = true);
                }
            }
            Revocation::Excluded(subject, _) | Revocation::Lifted(subject, _) => {
                self.enforce(subject);
            }
            // A deposit that the directory has forgotten is retired when it is recorded again.
            Revocation::Retirement(id, digest) => {
                if let Some(number) = self.labs.get(&id).and_then(|lab| lab.number_of(&digest)) {
                    self.retire_deposit(id, number).expect("the deposit is recorded");
                } else if self.has_keepers() {
                    self.note(Revocation::Unplaced(id));
                }
            }
        }
    }

    /// For a lab that the directory may have forgotten when its revocations came back.
    pub(super) fn enforce_on_lab(&mut self, id: LabId) {
        if !self.labs.contains_key(&id) {
            return;
        }
        if self.holds(&Revocation::Departure(id)) {
            self.lab_mut(id).has_left = true;
        }
        if self.labs[&id].has_left || self.holds(&Revocation::Lab(id)) {
            self.end_membership(id);
        } else if self.excludes(&Exclusion::Suspension(id)) {
            self.enforce(Exclusion::Suspension(id));
        }
    }

    /// It is a change even if nothing differs, so that gateways look at the member again.
    fn enforce(&mut self, subject: Exclusion) {
        let is_excluded = self.excludes(&subject);
        match subject {
            Exclusion::Suspension(id) if self.labs.contains_key(&id) => {
                self.change_lab(id, |lab| {
                    lab.suspended |= is_excluded;
                    Bins::default()
                });
            }
            Exclusion::FromGroup { researcher, group }
                if self.researchers.contains_key(&researcher) =>
            {
                self.change_researcher(researcher, |one| {
                    one.groups.retain(|name| !is_excluded || *name != group);
                });
            }
            Exclusion::Dismissal(name) if self.researchers.contains_key(&name) => {
                if is_excluded {
                    self.revoke_researcher(name).expect("the researcher is known");
                } else {
                    self.change_researcher(name, |_| {});
                }
            }
            _ => {}
        }
    }

    fn excludes(&self, subject: &Exclusion) -> bool {
        !self.revocations.in_force(subject).is_empty()
    }
}
