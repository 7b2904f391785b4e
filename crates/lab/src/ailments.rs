//! What keeps a lab's node from doing its job. `/healthz` and the node's reports both draw on this
//! list, so `status`, `lab doctor` and the alerts know whatever `/healthz` does.

use directory::{Cause, Dispute};

use crate::machine::{Health, OperatorReport, Refusal, SearchStatus};
use crate::serving::lab::Lab;
use crate::unlisted_nodes::reason_to_hold_changes;

/// How many deposits the details name.
const MAX_NAMED: usize = 20;
const LOST_POLICY: &str = "it lacks changes of the lab's policy, and so answers nobody; start the \
                           other nodes, or see `spectramesh policy accept-loss --help`";
const MARKED_LOSS: &str = "the lab is damaged: one of its nodes has heard that a restore lost something, \
                           and this node must reach the directory to learn what";

pub struct Ailment {
    pub cause: Cause,
    /// What the directory is told.
    pub summary: String,
    /// For `/healthz`. Every user of the machine can read that, so they give the numbers of deposits and not their names.
    pub details: Option<String>,
}

impl Ailment {
    fn new(cause: Cause, summary: impl ToString) -> Ailment {
        Ailment { cause, summary: summary.to_string(), details: None }
    }

    fn detailed(self, details: impl ToString) -> Ailment {
        Ailment { details: Some(details.to_string()), ..self }
    }
}

/// The one to mend first comes first.
pub fn ailments(lab: &Lab) -> Vec<Ailment> {
    let (report, status) = lab.driver.query(|machine| (machine.report(), machine.status()));
    let storage = lab.driver.storage();
    let hangs = storage.watch.check().err();
    let all = [
        report.has_left.then(|| Ailment::new(Cause::Left, Refusal::Left)),
        // A node that cannot catch up needs its peer first, which may only have a new address.
        reason_to_hold_changes(&lab.driver)
            .filter(|_| {
                !status.lacks_peer
                    || status.health == Health::Sound
                    || storage.old_machines.open_handover().is_some()
            })
            .map(|text| Ailment::new(Cause::Handover, text)),
        hangs.map(|_| Ailment::new(Cause::DiskHangs, "its disk hangs, and so it refuses deposits")),
        report.cannot_erase.as_ref().map(|reason| {
            let summary = "a withdrawn deposit cannot be erased";
            Ailment::new(Cause::DiskFails, summary).detailed(format!("{summary}: {reason}"))
        }),
        status.has_lost_policy.then(|| Ailment::new(Cause::Damaged, LOST_POLICY)),
        lost_contexts(&report),
        report.cannot_save_policy.clone().map(|reason| {
            Ailment::new(Cause::PolicyUnsaved, "it cannot save its policy")
                .detailed(Refusal::PolicyUnsaved(reason))
        }),
        status.dispute.map(disputed),
        lab.losses.complaint().borrow().as_ref().map(|text| Ailment::new(Cause::Damaged, text)),
        status.has_open_loss.then(|| Ailment::new(Cause::Damaged, MARKED_LOSS)),
        lost_deposits(&report.lost),
        report.cannot_catch_up.clone().map(|reason| {
            Ailment::new(Cause::Stuck, "it lacks deposits, and cannot catch up")
                .detailed(Refusal::Stuck(reason))
        }),
        storage.writes.failure().map(|reason| {
            let summary = "its disk takes no writes, and so it refuses deposits";
            Ailment::new(Cause::DiskFails, summary).detailed(format!("{summary}: {reason}"))
        }),
        report.cannot_save_tip.as_ref().map(|reason| {
            let summary = "it cannot write its tip beside its policy, and so confirms no change";
            let step = "mend that disk, or set `policy_file` to a place that the node can write";
            Ailment::new(Cause::DiskFails, summary)
                .detailed(format!("{summary} ({reason}); {step}"))
        }),
        lab.link_health.problem().map(|text| Ailment::new(Cause::NoLeaf, text)),
        unready(&status),
        storage.library.unidentified_failure().map(|reason| {
            let summary =
                "it cannot index some unidentified spectra, and so is behind for sightings";
            Ailment::new(Cause::Stuck, summary).detailed(format!("{summary}: {reason}"))
        }),
    ];
    let mut kept = Vec::<Ailment>::new();
    for ailment in all.into_iter().flatten() {
        if !kept.iter().any(|earlier| explains(earlier.cause, ailment.cause)) {
            kept.push(ailment);
        }
    }
    kept
}

fn explains(earlier: Cause, later: Cause) -> bool {
    use Cause::{Behind, Damaged, Stuck};
    earlier == later || matches!((earlier, later), (Damaged, Stuck | Behind) | (Stuck, Behind))
}

fn lost_contexts(OperatorReport { lost_contexts, lost, .. }: &OperatorReport) -> Option<Ailment> {
    (!lost_contexts.is_empty() && lost.is_empty()).then(|| {
        let numbers = &lost_contexts[..lost_contexts.len().min(MAX_NAMED)];
        let summary = "it lacks the contexts of some deposits, and so answers no search with a filter";
        Ailment::new(Cause::LostContexts, summary).detailed(format!(
            "it lacks the contexts of deposits such as {numbers:?}, and so answers no search with a \
             filter; start the lab's other nodes, or give those contexts again with \
             `spectramesh lab context`"
        ))
    })
}

/// Without the digests, which only curators may see.
fn disputed(Dispute { number, .. }: Dispute) -> Ailment {
    let summary = format!(
        "the lab is damaged: it and the directory give the number {number} to different files; \
         `spectramesh lab deposits` names both, and `spectramesh lab settle` chooses"
    );
    Ailment::new(Cause::Damaged, summary)
}

fn lost_deposits(lost: &[u32]) -> Option<Ailment> {
    (!lost.is_empty()).then(|| {
        let named = Vec::from_iter(lost.iter().take(MAX_NAMED).map(u32::to_string));
        Ailment::new(Cause::Damaged, "deposits must be restored").detailed(format!(
            "the lab is damaged: {} of its deposits must be restored ({}{}); \
             `spectramesh lab deposits` names their files, to be deposited again in any order",
            lost.len(),
            named.join(", "),
            if lost.len() > MAX_NAMED { ", ..." } else { "" },
        ))
    })
}

fn unready(status: &SearchStatus) -> Option<Ailment> {
    let behind = Ailment::new(Cause::Behind, "it is starting, refilling or rebuilding its index");
    match (status.is_open, status.health) {
        (true, Health::Sound) => None,
        (true, _) => Some(behind.detailed("the lab is refilling or rebuilding its index")),
        (false, _) => Some(behind.detailed(Refusal::NotReconciled)),
    }
}
