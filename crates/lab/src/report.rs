//! What a lab's node tells the mesh's administrator, through its check-ins with the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use directory::tree::Tree;
use directory::{
    Cause, DirectoryClient, HeldRevocations, LabFigures, News, NodeStatus, Symptom, Vitals,
    check_in,
};
use net::Endpoint;
use parking_lot::Mutex;

use crate::ailments::ailments;
use crate::health::{LACKS_PEER, half_replaced};
use crate::machine::{Event, Health, LabMachine, SearchStatus};
use crate::serving::lab::Lab;

type Complaint = (Cause, String);

/// Checks in with the directory, and at once whenever the node's health changes.
pub async fn report_forever(
    lab: Arc<Lab>,
    endpoint: Endpoint,
    directory: DirectoryClient,
    revocations: Arc<HeldRevocations>,
    tree: Arc<Tree>,
) {
    let (driver, onsets) = (&lab.driver, Mutex::new(Onsets::default()));
    let report = || NodeStatus { tree: tree.query(), ..status_of(&lab, &mut onsets.lock()) };
    let report_changed = || {
        let reported = summary(&driver.status().borrow());
        let mut warning = driver.storage().memory.warning();
        let mut loss = lab.losses.complaint();
        async move {
            tokio::select! {
                () = driver.until(move |status| summary(status) != reported) => {}
                _ = warning.changed() => {}
                _ = loss.changed() => {}
            }
        }
    };
    let on_reply = |news: &News| {
        lab.notices.hear_directory(news);
        lab.losses.hear(news);
        tree.hear(&news.tree);
        let News { cursor, withdrawn, retired, has_left, bars, .. } = *news;
        driver.send(Event::CheckedIn { era: cursor.era, withdrawn, retired, has_left, bars });
    };
    check_in::forever_with_hooks(
        endpoint,
        directory,
        revocations,
        report,
        report_changed,
        on_reply,
    )
    .await;
}

fn status_of(lab: &Lab, onsets: &mut Onsets) -> NodeStatus {
    let (driver, storage) = (&lab.driver, lab.driver.storage());
    // That of the links has its own place below.
    let ailments = ailments(lab).into_iter().filter(|it| it.cause != Cause::NoLeaf);
    let ailments = Vec::from_iter(ailments.map(|it| (it.cause, it.summary)));
    let of_peers = of_peers(lab);
    let alone = of_peers.as_ref().filter(|(cause, _)| *cause == Cause::NoPeer);
    let problem = ailments.first().or(alone).cloned();
    let (warning, space) = (storage.memory.warning().borrow().clone(), storage.space.latest());
    let complaints = [
        of_peers,
        half_replaced(&driver.query(LabMachine::report)).map(|text| (Cause::HalfReplaced, text)),
        lab.link_health.complaint(),
        warning.clone().map(|text| (Cause::MemoryFull, text)),
        space.and_then(|free| Some((Cause::DiskFull, free.warning()?))),
        lab.load.warning().map(|text| (Cause::Overloaded, text)),
    ];
    let per_mille = |share: f64| (share * 1000.0) as u16;
    let figures = LabFigures {
        leaves: lab.link_health.count(),
        memory_full_per_mille: per_mille(storage.memory.full_share()),
        shed_per_mille: per_mille(lab.load.shed_share()),
        disk_free_bytes: space.map(|free| free.0),
    };
    let complaints = ailments.into_iter().chain(complaints.into_iter().flatten());
    let mut symptoms = onsets.date(complaints, Instant::now());
    // A node lacks a link for a moment whenever it starts or moves.
    let is_of_links = |it: &Symptom| matches!(it.cause.parse(), Ok(Cause::NoLeaf | Cause::OneLeaf));
    symptoms.retain(|it| it.age_s > 0 || !is_of_links(it));
    let warning = warning.or_else(|| {
        storage.read_alike.warning(&driver.query(LabMachine::read_by_earlier_revisions))
    });
    let vitals = Vitals { symptoms, lab: Some(figures), ..Vitals::default() };
    NodeStatus { problem: problem.map(|(_, text)| text), warning, vitals, ..NodeStatus::default() }
}

fn of_peers(lab: &Lab) -> Option<Complaint> {
    let SearchStatus { health, lacks_peer, .. } = *lab.driver.status().borrow();
    if lacks_peer && health == Health::Sound {
        return Some((Cause::NoPeer, LACKS_PEER.to_owned()));
    }
    let missing = lab.driver.peers().iter().filter(|peer| peer.is_missing()).count();
    let text = format!(
        "it does not reach {missing} of the nodes in its `peers`, and after a power cut the lab \
         waits for all of them"
    );
    (missing > 0).then_some((Cause::MissingPeer, text))
}

/// A change of this is reported at once.
fn summary(status: &SearchStatus) -> impl PartialEq + Send + Sync + use<> {
    (status.dispute, status.health, status.has_lost_policy, status.lacks_peer, status.is_open)
}

/// Since when each complaint has been in every report.
#[derive(Default)]
struct Onsets(BTreeMap<Cause, Instant>);

impl Onsets {
    fn date(&mut self, complaints: impl Iterator<Item = Complaint>, now: Instant) -> Vec<Symptom> {
        let earlier = std::mem::take(&mut self.0);
        let symptom = |(cause, text): Complaint| {
            let onset = *self.0.entry(cause).or_insert(*earlier.get(&cause).unwrap_or(&now));
            let age_s = (now - onset).as_secs() as u32;
            Symptom { cause: <&str>::from(cause).to_owned(), text, age_s }
        };
        complaints.map(symptom).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_complaint_that_comes_back_is_dated_anew() {
        let (mut onsets, start) = (Onsets::default(), Instant::now());
        let mut ages = |causes: &[Cause], second| {
            let complaints = causes.iter().map(|&cause| (cause, format!("at {second}")));
            let dated = onsets.date(complaints, start + Duration::from_secs(second));
            Vec::from_iter(dated.iter().map(|symptom| symptom.age_s))
        };
        assert_eq!(ages(&[Cause::OneLeaf, Cause::DiskFull], 0), [0, 0]);
        assert_eq!(ages(&[Cause::DiskFull], 4), [4]);
        assert_eq!(ages(&[Cause::OneLeaf, Cause::DiskFull], 9), [0, 9]);
    }
}
