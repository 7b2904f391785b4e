//! An errand fetches the peaks of one hit from its lab, over the links that searches use.
//!
//! Someone is looking at a plot, and can ask again: so an errand takes the best path once, and is
//! neither hedged nor retried.

use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use spectra::{LabId, MAX_PEAKS};

use crate::{ChildId, ParentId};

const MAX_ERRANDS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    pub researcher: CompactString,
    pub lab: LabId,
    pub deposit: u32,
    pub index: u32,
}

impl Errand {
    /// After this long nobody waits for it any more.
    pub const PATIENCE: Duration = Duration::from_secs(3);
}

/// What an errand brings back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Showing {
    /// Prepared (position, weight) pairs.
    Peaks(Vec<(u32, u8)>),
    /// The lab shows no peaks.
    Withheld,
    /// The lab shows no more peaks for so many seconds.
    Rationed(u32),
    NotHeld,
    Unavailable,
}

/// Who waits for an errand, and under which number.
pub(crate) type Sender = (ParentId, u64);

/// The errands that a relay has passed down, by the number that it gave them.
#[derive(Default)]
pub(crate) struct Errands(FxHashMap<u64, (Sender, ChildId, Instant)>);

impl Errands {
    /// Returns false if too many are under way.
    pub fn send(&mut self, id: u64, sender: Sender, child: ChildId, now: Instant) -> bool {
        self.0.retain(|_, (.., sent)| now < *sent + Errand::PATIENCE);
        self.0.len() < MAX_ERRANDS && self.0.insert(id, (sender, child, now)).is_none()
    }

    /// Only the child that was sent is heard, so no lab can show peaks in another's name.
    pub fn hear(&mut self, id: u64, child: ChildId, showing: Showing) -> Option<(Sender, Showing)> {
        let &(sender, ..) = self.0.get(&id).filter(|(_, sent_to, _)| *sent_to == child)?;
        self.0.remove(&id);
        let is_oversized = matches!(&showing, Showing::Peaks(peaks) if peaks.len() > MAX_PEAKS);
        Some((sender, if is_oversized { Showing::Unavailable } else { showing }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChildKind, Command, Down, Relay, Route, Tuning, Up};

    #[test]
    fn an_errand_goes_to_its_lab_alone_and_only_that_lab_is_heard() {
        let (mut relay, now) = (Relay::new(Tuning::default()), Instant::now());
        let parent = relay.add_parent(now);
        let [asked, other] = [LabId(1), LabId(2)].map(|lab| {
            let child = relay.add_child(ChildKind::Lab(lab), now);
            relay.hear_child(
                child,
                Up::Reach { version: 0, routes: vec![Route { lab, cost: 0 }] },
                now,
            );
            child
        });
        relay.poll(now);
        let errand =
            |lab| Errand { researcher: "ada".into(), lab: LabId(lab), deposit: 1, index: 0 };
        let shown = |commands: Vec<Command>| match &commands[..] {
            [Command::SendUp(_, up)] if let [Up::Shown(id, showing)] = &up[..] => {
                Some((*id, showing.clone()))
            }
            _ => None,
        };

        relay.hear_parent(parent, Down::Errand(70, errand(1)), now);
        let id = match &relay.poll(now)[..] {
            [Command::SendDown(to, down)]
                if *to == asked
                    && let [_, Down::Errand(id, _)] = down[..] =>
            {
                id
            }
            commands => panic!("{commands:?}"),
        };
        relay.hear_child(other, Up::Shown(id, Showing::Peaks(vec![(200_000, 255)])), now);
        assert_eq!(shown(relay.poll(now)), None);
        relay.hear_child(asked, Up::Shown(id, Showing::Withheld), now);
        assert_eq!(shown(relay.poll(now)), Some((70, Showing::Withheld)));

        relay.hear_parent(parent, Down::Errand(71, errand(3)), now);
        assert_eq!(shown(relay.poll(now)), Some((71, Showing::Unavailable)));
    }
}
