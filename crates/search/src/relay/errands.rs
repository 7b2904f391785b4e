//! An errand's way through a relay: down to the best child for its lab, and back to who sent it.

use std::time::Instant;

use rustc_hash::FxHashMap;
use spectra::MAX_PEAKS;

use super::{ChildId, ParentId, Relay};
use crate::{Down, Errand, Showing, Up};

const MAX_ERRANDS: usize = 1024;

/// Who waits for an errand, and under which number.
type Sender = (ParentId, u64);

/// The errands that a relay has passed down, by the number that it gave them.
#[derive(Default)]
pub(super) struct Errands(FxHashMap<u64, (Sender, ChildId, Instant)>);

impl Errands {
    /// Returns false if too many are under way.
    fn send(&mut self, id: u64, sender: Sender, child: ChildId, now: Instant) -> bool {
        self.0.retain(|_, (.., sent)| now < *sent + Errand::PATIENCE);
        self.0.len() < MAX_ERRANDS && self.0.insert(id, (sender, child, now)).is_none()
    }

    /// Only the child that was sent is heard, so no lab can show peaks in another's name.
    fn hear(&mut self, id: u64, child: ChildId, showing: Showing) -> Option<(Sender, Showing)> {
        let &(sender, ..) = self.0.get(&id).filter(|(_, sent_to, _)| *sent_to == child)?;
        self.0.remove(&id);
        let is_oversized = matches!(&showing, Showing::Peaks(peaks) if peaks.len() > MAX_PEAKS);
        Some((sender, if is_oversized { Showing::Unavailable } else { showing }))
    }
}

impl Relay {
    pub(super) fn pass_on(&mut self, sender: Sender, errand: Errand, now: Instant) {
        let id = self.fresh_id();
        match self.children.best(errand.lab, |_| true) {
            Some((child, _)) if self.errands.send(id, sender, child, now) => {
                let errand = Down::Errand(id, errand);
                self.children.by_id.entry(child).and_modify(|child| child.post(errand, now));
            }
            _ => self.show(sender, Showing::Unavailable),
        }
    }

    pub(super) fn pass_back(&mut self, child: ChildId, id: u64, showing: Showing) {
        if let Some((sender, showing)) = self.errands.hear(id, child, showing) {
            self.show(sender, showing);
        }
    }

    fn show(&mut self, (parent, id): Sender, showing: Showing) {
        self.parents.entry(parent).and_modify(|parent| parent.outbox.push(Up::Shown(id, showing)));
    }
}

#[cfg(test)]
mod tests {
    use spectra::LabId;

    use super::*;
    use crate::{ChildKind, Command, Route, Tuning};

    #[test]
    fn an_errand_goes_to_its_lab_alone_and_only_that_lab_is_heard() {
        let (mut relay, now) = (Relay::new(Tuning::default()), Instant::now());
        let parent = relay.add_parent(now);
        let [asked, other] = [LabId(1), LabId(2)].map(|lab| {
            let child = relay.add_child(ChildKind::Lab(lab), now);
            relay.hear_child(
                child,
                Up::Reach { version: 0, routes: vec![Route::new(lab, 0)] },
                now,
            );
            child
        });
        relay.poll(now);
        let errand = |lab| Errand {
            researcher: "ada".into(),
            groups: Vec::new(),
            lab: LabId(lab),
            deposit: 1,
            index: 0,
        };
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
