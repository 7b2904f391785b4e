//! A catch-up hint tells a lab that is behind which of its deposits the directory has retired.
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
    /// In order of retirement.
    pub retired: Arc<[u32]>,
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::{ChildKind, Command, Coordinator, Down, ParentNode, Route, Tuning, Up, wire};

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
        let catch_up_hint = CatchUpHint { lab: LabId(1), era: EraId(4), retired: [2].into() };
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
