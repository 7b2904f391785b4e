//! A catch-up hint tells a lab that is behind, or soon may be, which of its deposits the directory has retired.
//!
//! A lab normally asks the directory. But if that falls silent just after a retirement, gateways pin
//! their batches to one that the lab does not know. A hint may be older than a restore of the
//! directory, and it passes through aggregators. So a lab never retires a deposit on its word.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::EraId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpHint {
    pub lab: LabId,
    pub era: EraId,
    /// So many of the lab's earliest retirements are left out.
    pub skipped: u32,
    /// The rest, in order of retirement.
    pub retired: Arc<[u32]>,
}

impl CatchUpHint {
    /// A lab can ask for a hint every second, and it travels on the links that all batches share.
    const MAX_RETIRED: usize = 4096;
    /// A lab that keeps withdrawing is sent one ahead of the batches at every read of the directory.
    const MAX_RETIRED_AHEAD: usize = 256;

    pub fn new(lab: LabId, era: EraId, retired: &[u32]) -> CatchUpHint {
        Self::of_latest(lab, era, retired, Self::MAX_RETIRED)
    }

    /// For retirements that no batch is pinned to yet.
    pub(crate) fn ahead_of_batches(lab: LabId, era: EraId, retired: &[u32]) -> CatchUpHint {
        Self::of_latest(lab, era, retired, Self::MAX_RETIRED_AHEAD)
    }

    fn of_latest(lab: LabId, era: EraId, retired: &[u32], most: usize) -> CatchUpHint {
        let skipped = retired.len().saturating_sub(most);
        CatchUpHint { lab, era, skipped: skipped as u32, retired: retired[skipped..].into() }
    }

    /// The whole list, if the lab's `own` has what was left out. A pin's checksum tells if it is right.
    pub fn completed_from(&self, own: &[u32]) -> Option<Arc<[u32]>> {
        Some([own.get(..self.skipped as usize)?, &self.retired].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::{
        ChildKind, Command, Coordinator, Down, Member, ParentNode, Route, Tuning, Up, View, wire,
    };

    #[test]
    fn a_hint_is_short_and_its_lab_has_the_rest() {
        let retired = Vec::from_iter((1..=100_000).rev());
        let hint = CatchUpHint::new(LabId(1), EraId(4), &retired);
        assert!(wire::encode_down(&[Down::CatchUpHint(hint.clone())]).concat().len() < 16_000);
        assert_eq!(hint.completed_from(&retired[..96_000]).unwrap()[..], retired);
        assert_eq!(hint.completed_from(&retired[..95_000]), None);
    }

    #[test]
    fn a_lab_is_told_ahead_of_the_retirements_that_the_view_lacks() {
        let member = |retired: &[u32]| {
            let (name, contact, retired) = ("lab".into(), "".into(), retired.into());
            Member {
                id: LabId(1),
                name,
                contact,
                deposits: 9,
                history: Default::default(),
                retired,
                is_confirmed: true,
            }
        };
        let mut view = View::default();
        view.set_member(member(&[4]));
        assert_eq!(view.hint_ahead(EraId(0), &member(&[4])), None);
        let hint = view.hint_ahead(EraId(0), &member(&[4, 2])).unwrap();
        assert_eq!(hint.completed_from(&[4]).unwrap()[..], [4, 2]);
    }

    #[test]
    fn a_hint_reaches_every_node_of_its_lab_and_no_other_at_most_once_a_second() {
        let now = Instant::now();
        let mut coordinator = Coordinator::new(Tuning::default());
        let [first, second, _] = [1, 1, 2].map(LabId).map(|lab| {
            let child = coordinator.add_child(ChildKind::Aggregator, now);
            let routes = vec![Route::new(lab, 0)];
            coordinator.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            child
        });
        let catch_up_hint = CatchUpHint::new(LabId(1), EraId(4), &[2]);
        let mut hinted_at = |now| {
            coordinator.hint_catch_up(catch_up_hint.clone(), now);
            let mut hinted = Vec::new();
            for command in coordinator.poll(now) {
                let Command::SendDown(child, messages) = command else { continue };
                let frame = wire::encode_down(&messages).concat().into();
                if let [_, Down::CatchUpHint(sent)] = &wire::decode_down(&frame).unwrap()[..] {
                    assert_eq!(*sent, catch_up_hint);
                    hinted.push(child);
                }
            }
            hinted.sort();
            hinted
        };
        assert_eq!(hinted_at(now), [first, second]);
        assert_eq!(hinted_at(now + Duration::from_millis(500)), []);
        assert_eq!(hinted_at(now + Duration::from_secs(1)), [first, second]);
    }
}
