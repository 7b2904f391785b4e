//! Checking in with the directory: a word for `spectramesh status` goes out, and revocations come
//! back. In each new era, the node gives back those that it holds and the directory lacks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use net::{Endpoint, Role};
use tokio::time::Instant;

use crate::{Cursor, DirectoryClient, HeldRevocations, News, NodeStatus, Revocation, keepers};

/// A revocation ends the wait at once. This only says how often an idle node wakes, and how long a
/// stalled replica can go unnoticed. Giving one up takes 2 s more, and a node must get past two of
/// five within the 10 s that a revocation may take.
const WAIT: Duration = Duration::from_secs(2);
const WAIT_AT_A_LAB: Duration = Duration::from_secs(4);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Renewal begins with 90 days left, so by now it has failed for a long time.
pub const LAST_DAYS_OF_A_CERTIFICATE: u64 = 14;

/// What `spectramesh status` says of a node whose certificate is about to end.
pub(crate) fn certificate_problem(endpoint: &Endpoint) -> Option<String> {
    let left = endpoint.expires().duration_since(SystemTime::now()).unwrap_or_default();
    let days = left.as_secs().div_ceil(24 * 3600);
    (days <= LAST_DAYS_OF_A_CERTIFICATE)
        .then(|| format!("its certificate ends within {days} days, and has not been renewed"))
}

#[cfg(test)]
pub(crate) async fn forever(
    endpoint: Endpoint,
    directory: DirectoryClient,
    held: Arc<HeldRevocations>,
    notices: Arc<crate::NoticeBoard>,
    report: impl Fn() -> NodeStatus,
) {
    let on_reply = |news: &News| notices.hear_directory(news);
    forever_with_hooks(endpoint, directory, held, report, std::future::pending, on_reply).await
}

/// When `report_changed` is ready, the report goes out without waiting for its turn. `on_reply` is
/// given all that the directory says.
pub async fn forever_with_hooks<Changed: Future<Output = ()>>(
    endpoint: Endpoint,
    directory: DirectoryClient,
    held: Arc<HeldRevocations>,
    report: impl Fn() -> NodeStatus,
    report_changed: impl Fn() -> Changed,
    on_reply: impl Fn(&News),
) {
    let wait = if endpoint.identity().role == Role::Lab { WAIT_AT_A_LAB } else { WAIT };
    let (mut cursor, mut has_failed) = (None::<Cursor>, false);
    // Where the last page ended if it was full, and what it and those before it have listed.
    let (mut resumes_at, mut listed) = (None::<Cursor>, Vec::new());
    let (is_keeper, mut is_open) = (keepers::is_keeper(endpoint.identity().role), false);
    let jitter = |time: Duration| time.mul_f64(rand::random_range(0.5..1.0));
    loop {
        let mut report = NodeStatus { build: endpoint.build(), ..report() };
        report.vitals = report.vitals.of(&endpoint);
        report.problem = report.problem.or_else(|| certificate_problem(&endpoint));
        // So that the end of a problem is soon told.
        let wait = if report.problem.is_some() { WAIT } else { wait };
        // The first reply is not waited for, since the directory may lack something. Nor is that
        // of the next replica after a failure, which may be stalled too.
        let is_idle = cursor.is_some() && resumes_at.is_none() && !has_failed;
        let wait = if is_idle { jitter(wait) } else { Duration::ZERO };
        let (began, from) = (Instant::now(), resumes_at.or(cursor).unwrap_or_default());
        let outcome = tokio::select! {
            outcome = directory.check_in(report, from, wait) => outcome,
            () = report_changed() => continue,
        };
        has_failed = outcome.is_err();
        match outcome {
            Ok(heard) => {
                on_reply(&heard);
                held.merge(&heard.revocations);
                if heard.has_gone_back {
                    tracing::error!("{}", crate::WENT_BACK);
                    let _ = directory.report_loss().await;
                }
                let (era, is_first_page) = (heard.cursor.era, resumes_at.is_none());
                let brings = |record| heard.revocations.iter().any(|one| one.revocation == record);
                if from.era != era {
                    (listed, is_open) = (Vec::new(), false);
                    held.note_handover(era, None);
                } else if is_keeper && is_first_page && held.take_strays() {
                    cursor = None;
                    continue;
                }
                is_open |= brings(Revocation::Opened(era));
                let is_same_era = cursor.is_some_and(|seen| seen.era == era);
                if is_open && is_same_era && !heard.revocations.is_empty() {
                    held.note_whole(heard.cursor);
                }
                held.save().await;
                resumes_at = heard.is_full().then_some(heard.cursor);
                listed.extend(heard.revocations);
                if resumes_at.is_some() {
                    continue;
                }
                held.missed.note_caught_up(heard.cursor);
                let listed = std::mem::take(&mut listed);
                // A node that knows of a later level gives that back.
                if endpoint.level().heard() < endpoint.build().versions.oldest {
                    endpoint.level().find_dropped();
                }
                if !is_same_era {
                    let missing = held.missing_from(&listed);
                    held.note_handover(era, Some(&missing));
                    if directory.give_back(&missing).await.is_err() {
                        tokio::time::sleep(jitter(PAUSE_AFTER_FAILURE)).await;
                        continue;
                    }
                    held.note_handover(era, Some(&[]));
                    if is_open {
                        held.note_whole(heard.cursor);
                        held.save().await;
                    }
                }
                cursor = Some(heard.cursor);
            }
            Err(_) => tokio::time::sleep_until(began + jitter(PAUSE_AFTER_FAILURE)).await,
        }
    }
}
