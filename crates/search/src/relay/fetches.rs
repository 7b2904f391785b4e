//! A fetch's way through a relay: down to the best child for its lab, and back to who sent it.

use std::time::Instant;

use rustc_hash::FxHashMap;
use spectra::MAX_PEAKS;

use super::{ChildId, ParentId, Relay};
use crate::{Down, PeaksFetch, PeaksReply, Up};

const MAX_FETCHES: usize = 1024;

/// Who waits for a fetch of peaks, and under which number.
type Sender = (ParentId, u64);

/// The fetches of peaks that a relay has passed down, by the number that it gave them.
#[derive(Default)]
pub(super) struct PendingFetches(FxHashMap<u64, (Sender, ChildId, Instant)>);

impl PendingFetches {
    /// Returns false if too many are under way.
    fn send(&mut self, id: u64, sender: Sender, child: ChildId, now: Instant) -> bool {
        self.0.retain(|_, (.., sent)| now < *sent + PeaksFetch::TIMEOUT);
        self.0.len() < MAX_FETCHES && self.0.insert(id, (sender, child, now)).is_none()
    }

    /// Only the child that was sent is heard, so no lab can show peaks in another's name.
    fn hear(
        &mut self,
        id: u64,
        child: ChildId,
        peaks_reply: PeaksReply,
    ) -> Option<(Sender, PeaksReply)> {
        let &(sender, ..) = self.0.get(&id).filter(|(_, sent_to, _)| *sent_to == child)?;
        self.0.remove(&id);
        let is_oversized =
            matches!(&peaks_reply, PeaksReply::Peaks(peaks) if peaks.len() > MAX_PEAKS);
        Some((sender, if is_oversized { PeaksReply::Unavailable } else { peaks_reply }))
    }
}

impl Relay {
    pub(super) fn pass_on(&mut self, sender: Sender, fetch: PeaksFetch, now: Instant) {
        let id = self.fresh_id();
        match self.children.best(fetch.lab, |_| true) {
            Some((child, _)) if self.fetches.send(id, sender, child, now) => {
                let fetch = Down::PeaksFetch(id, fetch);
                self.children.by_id.entry(child).and_modify(|child| child.post(fetch, now));
            }
            _ => self.show(sender, PeaksReply::Unavailable),
        }
    }

    pub(super) fn pass_back(&mut self, child: ChildId, id: u64, peaks_reply: PeaksReply) {
        if let Some((sender, peaks_reply)) = self.fetches.hear(id, child, peaks_reply) {
            self.show(sender, peaks_reply);
        }
    }

    fn show(&mut self, (parent, id): Sender, peaks_reply: PeaksReply) {
        self.parents
            .entry(parent)
            .and_modify(|parent| parent.outbox.push(Up::Peaks(id, peaks_reply)));
    }
}

#[cfg(test)]
mod tests {
    use spectra::LabId;

    use super::*;
    use crate::{ChildKind, Command, Route, Tuning};

    #[test]
    fn a_fetch_goes_to_its_lab_alone_and_only_that_lab_is_heard() {
        let (mut relay, now) = (Relay::new(Tuning::default()), Instant::now());
        let parent = relay.add_parent(now);
        let [asked, other] = [LabId(1), LabId(2)].map(|lab| {
            let child = relay.add_child(ChildKind::Lab(lab), now);
            relay.handle_child_message(
                child,
                Up::Routes { version: 0, routes: vec![Route::new(lab, 0)] },
                now,
            );
            child
        });
        relay.poll(now);
        let fetch = |lab| PeaksFetch {
            researcher: "ada".into(),
            groups: Vec::new(),
            lab: LabId(lab),
            deposit: 1,
            index: 0,
        };
        let shown = |commands: Vec<Command>| match &commands[..] {
            [Command::SendUp(_, up)] if let [Up::Peaks(id, peaks_reply)] = &up[..] => {
                Some((*id, peaks_reply.clone()))
            }
            _ => None,
        };

        relay.handle_parent_message(parent, Down::PeaksFetch(70, fetch(1)), now);
        let id = match &relay.poll(now)[..] {
            [Command::SendDown(to, down)]
                if *to == asked
                    && let [_, Down::PeaksFetch(id, _)] = down[..] =>
            {
                id
            }
            commands => panic!("{commands:?}"),
        };
        relay.handle_child_message(
            other,
            Up::Peaks(id, PeaksReply::Peaks(vec![(200_000, 255)])),
            now,
        );
        assert_eq!(shown(relay.poll(now)), None);
        relay.handle_child_message(asked, Up::Peaks(id, PeaksReply::Withheld), now);
        assert_eq!(shown(relay.poll(now)), Some((70, PeaksReply::Withheld)));

        relay.handle_parent_message(parent, Down::PeaksFetch(71, fetch(3)), now);
        assert_eq!(shown(relay.poll(now)), Some((71, PeaksReply::Unavailable)));
    }
}
