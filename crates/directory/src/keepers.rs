//! Who keeps the sealed records for the directory, and how many of them are enough. No I/O and no clock.
//!
//! Gateways and aggregators are *keepers*. A removal is safe once more than half have saved it, and a
//! new era opens once half have handed over all that they hold. So one keeper has done both.
//! `docs/design/removals.md` has the whole rule.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use net::{Identity, Role, Signed};
use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::{Cursor, DirectoryError, Era};

/// The [level](net::Level) that brought keepers.
pub const LEVEL: u16 = net::Level::SECOND;

/// The longest that a keeper puts off its stop, to save the panel that goes on without it.
pub(crate) const TIME_TO_LEAVE: Duration = Duration::from_secs(1);

pub fn is_keeper(role: Role) -> bool {
    matches!(role, Role::Gateway | Role::Aggregator)
}

pub(crate) fn has_restarted() -> DirectoryError {
    DirectoryError::Invalid("the directory has restarted meanwhile, perhaps from a backup".into())
}

/// A key, which has a seat in a [`Panel`]. A new key of the same name may take the seat over.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Keeper {
    pub name: String,
    pub serial: u64,
    pub generation: u32,
    pub is_gateway: bool,
}

impl From<Identity> for Keeper {
    fn from(Identity { name, serial, generation, role, .. }: Identity) -> Keeper {
        Keeper { name, serial, generation, is_gateway: role == Role::Gateway }
    }
}

impl Keeper {
    /// Every key that has this one's name.
    pub(crate) fn namesakes(&self) -> RangeInclusive<Keeper> {
        let key = |serial, generation, is_gateway| Keeper {
            name: self.name.clone(),
            serial,
            generation,
            is_gateway,
        };
        key(0, 0, false)..=key(u64::MAX, u32::MAX, true)
    }
}

/// The keepers among whom a quorum is counted.
pub type Panel = BTreeSet<Keeper>;

/// What a keeper tells the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// It counts in no other.
    pub era: Era,
    /// Once it has handed over all else in this era: the labs whose retirements are still to be taken.
    pub owes: Option<BTreeSet<LabId>>,
    /// Its disk has every record up to here, which was in an open era. An empty disk has no such point.
    pub saved: Option<Cursor>,
}

/// Any replica passes these on to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeeperCall {
    /// A signed [`Word`], which another keeper may bring.
    Word(Signed),
    /// Asks who has saved the records up to here.
    WhoHasSaved(Cursor),
    /// The administrator gives up the keepers that are silent.
    GoOnWithoutTheRest,
    /// The caller is stopping on purpose. The reply waits while a change of the panel needs it.
    Leaving(Keeper),
    /// Asks which of these names do not yet count in every quorum.
    WhoIsUnseated(Awaited),
    /// Asks which gateways, by key, have neither saved the records up to here, nor spoken for so long.
    SilentGateways(Cursor, Duration),
    /// A lab asks which gateways have not saved every record so far. It may name some that have never
    /// been heard. Since level 17.
    GatewaysLacking(Awaited),
}

/// The keepers that a quorum still waits for, by name. It is empty if the quorum is there.
pub type Awaited = BTreeSet<String>;

/// The panels in force. There are two while one takes over from the other, and then both must agree.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Panels {
    pub number: u64,
    pub all: BTreeSet<Panel>,
}

/// How far one keeper has come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Standing {
    Counts,
    Awaited,
    /// It is revoked, or its disk was empty. Waiting for it would bring nothing.
    Spent,
}

impl Panels {
    pub fn awaited_to_open(&self, standing: impl Fn(&Keeper) -> Standing) -> Awaited {
        self.awaited(|size| size.div_ceil(2), standing)
    }

    /// Nobody is spent here, since a backup in which a keeper is not yet revoked lets it open an era.
    pub fn awaited_to_save(&self, standing: impl Fn(&Keeper) -> Standing) -> Awaited {
        let strictly = |keeper: &Keeper| match standing(keeper) {
            Standing::Counts => Standing::Counts,
            Standing::Awaited | Standing::Spent => Standing::Awaited,
        };
        self.awaited(|size| size / 2 + 1, strictly)
    }

    pub fn unseated_among(&self, mut names: Awaited) -> Awaited {
        let lacks = |panel: &Panel, name: &String| panel.iter().all(|one| one.name != *name);
        names.retain(|name| self.all.is_empty() || self.all.iter().any(|it| lacks(it, name)));
        names
    }

    fn awaited(
        &self,
        quorum: fn(usize) -> usize,
        standing: impl Fn(&Keeper) -> Standing,
    ) -> Awaited {
        let is_short = |panel: &&Panel| {
            panel.iter().filter(|one| standing(one) == Standing::Counts).count()
                < quorum(panel.len())
        };
        let of_short_panels = self.all.iter().filter(is_short).flatten();
        let awaited = of_short_panels.filter(|one| standing(one) == Standing::Awaited);
        awaited.map(|one| one.name.clone()).collect()
    }

    /// The next step towards `wanted`. It shares a panel with this one, and may be taken only once
    /// this one has been saved. So the quorum of any old backup leads to the panels of today.
    pub fn step_towards(&self, wanted: Panel) -> Option<Panels> {
        let nearest = self.all.iter().min_by_key(|it| it.symmetric_difference(&wanted).count());
        let all = match nearest.cloned() {
            None if wanted.is_empty() => return None,
            None => [wanted].into(),
            Some(nearest) if self.all.len() > 1 => [nearest].into(),
            Some(only) if only == wanted => return None,
            Some(only) => [only, wanted].into(),
        };
        Some(Panels { number: self.number + 1, all })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn panel(bits: u32) -> Panel {
        let keeper = |serial: u64| Keeper {
            name: serial.to_string(),
            serial,
            generation: 0,
            is_gateway: true,
        };
        (0..6).filter(|serial| bits >> serial & 1 == 1).map(keeper).collect()
    }

    fn only(bits: u32) -> impl Fn(&Keeper) -> Standing {
        move |one| if bits >> one.serial & 1 == 1 { Standing::Counts } else { Standing::Awaited }
    }

    #[test]
    fn whoever_opens_by_one_step_meets_a_keeper_that_has_saved_by_that_or_the_next() {
        for (from, to) in [(0b1, 0b11), (0b11, 0b111111), (0b111, 0b111000), (0b111111, 0b10001)] {
            let mut steps = vec![Panels::default().step_towards(panel(from)).unwrap()];
            while let Some(next) = steps.last().unwrap().step_towards(panel(to)) {
                steps.push(next);
            }
            assert_eq!(steps.last().unwrap().all, [panel(to)].into());
            for (backup, present) in [(0, 0), (0, 1), (1, 1), (1, 2)] {
                for heard in
                    (0..64).filter(|it| steps[backup].awaited_to_open(only(*it)).is_empty())
                {
                    assert!(!steps[present].awaited_to_save(only(!heard)).is_empty());
                }
            }
        }
    }

    #[test]
    fn half_are_enough_to_open_and_empty_disks_count_only_once_all_are_heard() {
        let panels = Panels { number: 1, all: [panel(0b1111)].into() };
        assert!(panels.awaited_to_open(only(0b0011)).is_empty());
        let with_last = |last| {
            let all = [Standing::Counts, Standing::Spent, Standing::Spent, last];
            panels.awaited_to_open(|one| all[one.serial as usize])
        };
        assert_eq!(with_last(Standing::Awaited), ["3".to_owned()].into());
        assert!(with_last(Standing::Spent).is_empty());
    }
}
