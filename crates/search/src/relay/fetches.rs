//! A fetch's way through a relay: down to the best child for its lab, and back.

use std::time::Instant;

use rustc_hash::FxHashMap;
use spectra::MAX_PEAKS;

use super::tier::Tier;
use super::{Relay, RelayOutput};
use crate::{ChildId, Down, PeaksFetch, PeaksReply};

const MAX_FETCHES: usize = 1024;

/// By number: the child that each fetch of peaks was passed to, and when.
pub(super) type PendingFetches = FxHashMap<u64, (ChildId, Instant)>;

impl<T: Tier> Relay<T> {
    pub fn fetch_peaks(&mut self, id: u64, fetch: PeaksFetch, now: Instant) {
        self.fetches.retain(|_, (_, sent)| now < *sent + PeaksFetch::TIMEOUT);
        match self.children.best(fetch.lab, |_| true) {
            Some((child, _)) if self.fetches.len() < MAX_FETCHES => {
                self.fetches.insert(id, (child, now));
                self.children.post(child, Down::PeaksFetch(id, fetch), now);
            }
            _ => self.outputs.push(RelayOutput::Peaks(id, PeaksReply::Unavailable)),
        }
    }

    /// Only the child that was asked is heard, so no lab can show peaks in another's name.
    pub(super) fn pass_back(&mut self, child: ChildId, id: u64, reply: PeaksReply) {
        if self.fetches.get(&id).is_some_and(|(asked, _)| *asked == child) {
            self.fetches.remove(&id);
            let is_oversized =
                matches!(&reply, PeaksReply::Peaks(peaks) if peaks.len() > MAX_PEAKS);
            let reply = if is_oversized { PeaksReply::Unavailable } else { reply };
            self.outputs.push(RelayOutput::Peaks(id, reply));
        }
    }
}

#[cfg(test)]
mod tests {
    use spectra::LabId;

    use super::*;
    use crate::{Aggregator, ChildKind, Command, ParentNode, Route, Tuning, Up};

    #[test]
    fn a_fetch_goes_to_its_lab_alone_and_only_that_lab_is_heard() {
        let (mut relay, now) = (Aggregator::new(Tuning::default()), Instant::now());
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
