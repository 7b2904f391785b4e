//! What a replica has found by comparing its state with the others', and what follows from that.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::state::Fingerprint;
use crate::storage::file;

/// In the replica's folder, and only while another replica is known to hold more.
const FILE: &str = "rivals";

/// The file holds this type.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Agrees,
    Differs { own: Fingerprint, theirs: Fingerprint },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// Too few of the others have been heard since this replica started.
    Uncompared,
    Sound,
    InDoubt,
}

/// The latest finding for each other slot. It stands while that slot is silent.
#[derive(Default, PartialEq)]
pub struct Findings {
    slots: usize,
    by_slot: BTreeMap<usize, Finding>,
}

impl Findings {
    /// The folder may be a copy of another slot's.
    pub fn open(folder: &Path, own_slot: usize, slots: usize) -> io::Result<Findings> {
        let bytes = file::read_if_present(&folder.join(FILE))?;
        let by_slot = file::take_record(&mut file::body(&bytes)?.1).unwrap_or_default();
        let mut findings = Findings { slots, by_slot };
        findings.by_slot.remove(&own_slot);
        Ok(findings)
    }

    pub fn save(&self, folder: &Path) -> io::Result<()> {
        if self.by_slot.is_empty() {
            return file::remove_if_present(&folder.join(FILE));
        }
        let mut bytes = file::header();
        file::push_record(&mut bytes, &self.by_slot);
        file::replace(&folder.join(FILE), &bytes).map(drop)
    }

    /// Says whether this is a new difference. Only an agreement ends one.
    pub fn note(&mut self, slot: usize, finding: Finding) -> bool {
        let has_differed = self.differences().any(|(other, ..)| other == slot);
        self.by_slot.insert(slot, finding);
        !has_differed && matches!(finding, Finding::Differs { .. })
    }

    /// A state is sound if a majority has it, and no other is known to hold more.
    pub fn verdict(&self) -> Verdict {
        let differing = self.differences().count();
        let holders = 1 + self.by_slot.len() - differing;
        match differing {
            _ if 2 * holders > self.slots && self.rivals().by_slot.is_empty() => Verdict::Sound,
            0 => Verdict::Uncompared,
            _ => Verdict::InDoubt,
        }
    }

    /// Those that hold more. No majority outweighs them, so a restart must not forget them.
    pub fn rivals(&self) -> Findings {
        let rivals = self.differences().filter(|(_, own, theirs)| theirs.has_more_than(own));
        let by_slot = rivals.map(|(slot, ..)| (slot, self.by_slot[&slot])).collect();
        Findings { slots: self.slots, by_slot }
    }

    pub fn agrees(&self, slot: usize) -> bool {
        self.by_slot.get(&slot) == Some(&Finding::Agrees)
    }

    pub fn describe(&self) -> String {
        let each = self.differences().map(|(slot, own, theirs)| {
            format!("slot {slot} (revision {} here, {} there)", own.revision, theirs.revision)
        });
        Vec::from_iter(each).join(" and ")
    }

    fn differences(&self) -> impl Iterator<Item = (usize, &Fingerprint, &Fingerprint)> {
        self.by_slot.iter().filter_map(|(slot, finding)| match finding {
            Finding::Differs { own, theirs } => Some((*slot, own, theirs)),
            Finding::Agrees => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict of the first of these replicas, each of which has a revision and a digest.
    fn verdict(slots: usize, states: &[(u64, u8)]) -> Verdict {
        let of = |(revision, digit)| Fingerprint { revision, revocations: 0, digest: [digit; 16] };
        let finding = |state: &(u64, u8)| match *state == states[0] {
            true => Finding::Agrees,
            false => Finding::Differs { own: of(states[0]), theirs: of(*state) },
        };
        let by_slot = states.iter().map(finding).enumerate().skip(1).collect();
        Findings { slots, by_slot }.verdict()
    }

    #[test]
    fn a_state_needs_a_majority_and_no_rival_that_holds_more() {
        let (whole, short, reordered) = ((9, 1), (8, 2), (9, 3));
        assert_eq!(verdict(1, &[whole]), Verdict::Sound);
        assert_eq!(verdict(3, &[whole, whole]), Verdict::Sound);
        assert_eq!(verdict(5, &[whole, whole]), Verdict::Uncompared);
        assert_eq!(verdict(3, &[whole, whole, short]), Verdict::Sound);
        assert_eq!(verdict(3, &[whole, whole, reordered]), Verdict::Sound);
        assert_eq!(verdict(3, &[reordered, whole, whole]), Verdict::InDoubt);
        assert_eq!(verdict(3, &[short, short, whole]), Verdict::InDoubt);
        assert_eq!(verdict(3, &[whole, short, short]), Verdict::InDoubt);
    }

    #[test]
    fn a_rival_that_is_silent_after_a_restart_still_counts() {
        let of = |revision| Fingerprint { revision, revocations: 0, digest: [0; 16] };
        let folder = tempfile::tempdir().unwrap();
        let mut findings = Findings::open(folder.path(), 0, 3).unwrap();
        findings.note(2, Finding::Differs { own: of(8), theirs: of(9) });
        findings.rivals().save(folder.path()).unwrap();

        let mut findings = Findings::open(folder.path(), 0, 3).unwrap();
        findings.note(1, Finding::Agrees);
        assert_eq!(findings.verdict(), Verdict::InDoubt);
        findings.note(2, Finding::Agrees);
        assert_eq!(findings.verdict(), Verdict::Sound);
    }
}
