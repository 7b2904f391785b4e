//! Checking in with the directory: a word for `spectramesh status` goes out, and revocations of
//! certificates and labs come back.

use std::time::Duration;

use net::{Endpoint, Revoked, Role};

use crate::{Cursor, DirectoryClient, News, NodeStatus};

/// A revocation ends the wait at once. This only says how often an idle node wakes, and how long a
/// stalled replica can go unnoticed.
const WAIT: Duration = Duration::from_secs(2);
const WAIT_AT_A_LAB: Duration = Duration::from_secs(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub async fn forever(
    endpoint: Endpoint,
    directory: DirectoryClient,
    report: impl Fn() -> NodeStatus,
) {
    forever_with_hooks(endpoint, directory, report, std::future::pending, |_| ()).await
}

/// When `report_changed` is ready, the report goes out without waiting for its turn. `on_reply` is
/// given all that the directory says.
pub async fn forever_with_hooks<Changed: Future<Output = ()>>(
    endpoint: Endpoint,
    directory: DirectoryClient,
    report: impl Fn() -> NodeStatus,
    report_changed: impl Fn() -> Changed,
    on_reply: impl Fn(&News),
) {
    let wait = if endpoint.identity().role == Role::Lab { WAIT_AT_A_LAB } else { WAIT };
    let (mut revoked, mut cursor) = (Revoked::default(), Cursor::default());
    let jitter = |time: Duration| time.mul_f64(rand::random_range(0.5..1.0));
    loop {
        let report = report();
        // So that the end of a problem is soon told.
        let wait = if report.problem.is_some() { WAIT } else { wait };
        let outcome = tokio::select! {
            outcome = directory.check_in(report, cursor, jitter(wait)) => outcome,
            () = report_changed() => continue,
        };
        match outcome {
            Ok(heard) => {
                on_reply(&heard);
                cursor = heard.cursor;
                if heard.has_gone_back {
                    tracing::error!("{}", crate::WENT_BACK);
                    let _ = directory.report_loss().await;
                }
                let new = heard.revocations;
                if new.add_to(&mut revoked) {
                    tracing::info!(certificates = ?new.certificates, labs = ?new.labs, "revoked");
                    endpoint.set_revoked(revoked.clone());
                }
            }
            Err(_) => tokio::time::sleep(jitter(PAUSE_AFTER_FAILURE)).await,
        }
    }
}
