//! Where one lab stands in one fan-out. Every tier has one for each lab of each batch, so it is small.

use smallvec::SmallVec;

use crate::{ChildId, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LabProgress {
    Awaited,
    /// Still hoped for, but no longer a reason to hold the others' results back.
    Late,
    Missing,
    Covered,
}

pub(crate) struct Slot {
    pub target: Target,
    pub progress: LabProgress,
    tries: SmallVec<[Try; 2]>,
    /// A leaf that had not found the lab silent has shed it, so no other path makes it stalled.
    pub was_shed: bool,
    /// One leaf has given that verdict, and it stands once the others call the lab late.
    pub was_called_stalled: bool,
    /// This node has looked for the lab's ceilings.
    pub was_weighed: bool,
    /// The lab was not sent the query entries that only deposits beyond this could match.
    pub entries_suit_through: u32,
    pub has_ceilings: bool,
}

/// A child that was asked, above two flags.
#[derive(Clone, Copy)]
struct Try(u64);

impl Try {
    /// Its outcome is still to come.
    const AWAITED: u64 = 1;
    /// It has called the lab late.
    const LATE: u64 = 2;

    fn child(self) -> ChildId {
        ChildId(self.0 >> 2)
    }

    fn is(self, flag: u64) -> bool {
        self.0 & flag != 0
    }
}

impl Slot {
    pub fn new(target: Target) -> Slot {
        Slot {
            target,
            progress: LabProgress::Awaited,
            tries: SmallVec::new(),
            was_shed: false,
            was_called_stalled: false,
            was_weighed: false,
            entries_suit_through: u32::MAX,
            has_ceilings: false,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.progress, LabProgress::Awaited | LabProgress::Late)
    }

    #[inline]
    pub fn add_try(&mut self, child: ChildId, is_awaited: bool) {
        self.tries.push(Try(child.0 << 2 | if is_awaited { Try::AWAITED } else { 0 }));
    }

    /// Each child that was asked, and whether its outcome is still to come.
    pub fn tries(&self) -> impl Iterator<Item = (ChildId, bool)> {
        self.tries.iter().map(|one| (one.child(), one.is(Try::AWAITED)))
    }

    pub fn has_tried(&self, child: ChildId) -> bool {
        self.tries.iter().any(|one| one.child() == child)
    }

    /// The children whose outcome is still to come.
    pub fn awaited(&self) -> impl Iterator<Item = ChildId> {
        self.tries.iter().filter(|one| one.is(Try::AWAITED)).map(|one| one.child())
    }

    pub fn awaits_any(&self) -> bool {
        self.awaited().next().is_some()
    }

    pub fn note_late_at(&mut self, child: ChildId) {
        self.tries.iter_mut().filter(|one| one.child() == child).for_each(|one| one.0 |= Try::LATE);
    }

    /// Whether children are awaited, and each of them has called the lab late.
    pub fn is_late_wherever_awaited(&self) -> bool {
        self.awaits_any() && self.tries.iter().all(|one| !one.is(Try::AWAITED) || one.is(Try::LATE))
    }

    /// Returns whether the child was awaited.
    #[inline]
    pub fn stop_awaiting(&mut self, child: ChildId) -> bool {
        let awaited =
            self.tries.iter_mut().find(|one| one.child() == child && one.is(Try::AWAITED));
        awaited.map(|one| one.0 &= !Try::AWAITED).is_some()
    }
}
