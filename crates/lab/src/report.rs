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

use crate::health::{DISK_HANGS, LACKS_PEER, LOST_POLICY, damaged_by, half_replaced};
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
        let News { cursor, withdrawn, retired, has_left, .. } = *news;
        driver.send(Event::CheckedIn { era: cursor.era, withdrawn, retired, has_left });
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
    let hangs = storage.watch.check().err().map(|_| (Cause::DiskHangs, DISK_HANGS.to_owned()));
    let loss = lab.losses.complaint().borrow().clone().map(|text| (Cause::Damaged, text));
    let problem = hangs.or(loss).or_else(|| summary(&driver.status().borrow())).or_else(|| {
        let unsaved = driver.query(LabMachine::report).cannot_save_policy;
        unsaved.map(|_| (Cause::PolicyUnsaved, "it cannot save its policy".to_owned()))
    });
    let (warning, space) = (storage.memory.warning().borrow().clone(), storage.space.latest());
    let complaints = [
        problem.clone(),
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
    let mut symptoms = onsets.date(complaints.into_iter().flatten(), Instant::now());
    // A node lacks a link for a moment whenever it starts or moves.
    let is_of_links = |it: &Symptom| matches!(it.cause.parse(), Ok(Cause::NoLeaf | Cause::OneLeaf));
    symptoms.retain(|it| it.age_s > 0 || !is_of_links(it));
    let warning = warning.or_else(|| {
        storage.read_alike.warning(&driver.query(LabMachine::read_by_earlier_revisions))
    });
    let vitals = Vitals { symptoms, lab: Some(figures), ..Vitals::default() };
    NodeStatus { problem: problem.map(|(_, text)| text), warning, vitals, ..NodeStatus::default() }
}

/// `/healthz` has the details.
fn summary(status: &SearchStatus) -> Option<Complaint> {
    if let Some(dispute) = status.dispute {
        return Some((Cause::Damaged, damaged_by(dispute)));
    }
    let (cause, text) = match status.health {
        _ if status.has_lost_policy => (Cause::Damaged, LOST_POLICY),
        Health::Sound => status.lacks_peer.then_some((Cause::NoPeer, LACKS_PEER))?,
        Health::CatchingUp => (Cause::Behind, "it is starting, refilling or rebuilding its index"),
        Health::Stuck => (Cause::Stuck, "it lacks deposits, and cannot catch up"),
        Health::Damaged => (Cause::Damaged, "deposits must be restored"),
    };
    Some((cause, text.to_owned()))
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
