//! The revocations in the order in which they were made, with an index by what they say.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::keepers::{Panel, Panels};
use crate::revocation::{expiry_of, in_force, level_of};
use crate::{Exclusion, Loss, LossMark, Revocation, Stamp};

/// A snapshot holds only the order, and the index is made again from that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<u64, Revocation>")]
pub(super) struct RevocationList {
    by_revision: BTreeMap<u64, Revocation>,
    #[serde(skip)]
    revisions: BTreeMap<Revocation, u64>,
}

impl From<BTreeMap<u64, Revocation>> for RevocationList {
    fn from(by_revision: BTreeMap<u64, Revocation>) -> RevocationList {
        let revisions = by_revision.iter().map(|(at, one)| (one.clone(), *at)).collect();
        RevocationList { by_revision, revisions }
    }
}

impl RevocationList {
    pub fn push(&mut self, revision: u64, revocation: Revocation) {
        self.revisions.insert(revocation.clone(), revision);
        self.by_revision.insert(revision, revocation);
    }

    pub fn contains(&self, revocation: &Revocation) -> bool {
        self.revisions.contains_key(revocation)
    }

    pub fn revision_of(&self, revocation: &Revocation) -> Option<u64> {
        self.revisions.get(revocation).copied()
    }

    /// In an order that does not depend on when they were made.
    pub fn sorted(&self) -> impl ExactSizeIterator<Item = &Revocation> {
        self.revisions.keys()
    }

    /// Oldest first, each with its revision.
    pub fn made_in(
        &self,
        revisions: impl RangeBounds<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, &Revocation)> {
        self.by_revision.range(revisions).map(|(revision, one)| (*revision, one))
    }

    /// The first generation of the name that is not revoked.
    pub fn generation_for(&self, name: &str) -> u32 {
        let revoked = |below| Revocation::Name(name.to_owned(), below);
        match self.revisions.range(revoked(0)..=revoked(u32::MAX)).next_back() {
            Some((Revocation::Name(_, below), _)) => *below,
            _ => 0,
        }
    }

    pub fn level(&self) -> u16 {
        level_of(&self.revisions)
    }

    /// With their numbers, the highest first.
    pub fn all_panels(&self) -> impl Iterator<Item = (u64, &BTreeSet<Panel>)> {
        let numbered = |number| Revocation::from(Panels { number, ..Panels::default() });
        let records = self.revisions.range(numbered(0)..numbered(u64::MAX)).rev();
        records.filter_map(|(record, _)| match record {
            Revocation::Panels(number, all) => Some((*number, all)),
            _ => None,
        })
    }

    pub fn panels(&self) -> Panels {
        Panels { number: self.panel_number(), all: self.latest_panels().cloned().collect() }
    }

    /// Two histories may each have given the highest number to other panels. Then all of them count.
    pub fn latest_panels(&self) -> impl Iterator<Item = &Panel> {
        let number = self.panel_number();
        self.all_panels().take_while(move |(its, _)| *its == number).flat_map(|(_, all)| all)
    }

    fn panel_number(&self) -> u64 {
        self.all_panels().next().map_or(0, |(number, _)| number)
    }

    pub fn losses_of(&self, lab: LabId) -> Vec<(Loss, LossMark)> {
        Loss::of_lab(&self.revisions, lab)
    }

    pub fn expiry_of(&self, token: [u8; 32]) -> Option<u64> {
        expiry_of(&self.revisions, token)
    }

    /// The names of the exclusions of `subject` that have not been lifted.
    pub fn in_force(&self, subject: &Exclusion) -> Vec<Stamp> {
        in_force(&self.revisions, subject)
    }
}
