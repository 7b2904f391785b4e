//! Checking in with the directory: a word for `spectramesh status` goes out, and revocations of
//! certificates and labs come back.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, Report};
use net::{Endpoint, Revoked, Role};
use tokio::sync::Notify;

/// A revocation ends the wait at once. This only says how often an idle node wakes, and how long a
/// stalled replica can go unnoticed.
const WAIT: Duration = Duration::from_secs(2);
const WAIT_AT_A_LAB: Duration = Duration::from_secs(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// `news` says that the report has changed, and should not wait for its turn.
pub async fn forever(
    endpoint: Endpoint,
    directory: DirectoryClient,
    news: Arc<Notify>,
    report: impl Fn() -> Report,
) {
    let wait = if endpoint.identity().role == Role::Lab { WAIT_AT_A_LAB } else { WAIT };
    let (mut revoked, mut revision) = (Revoked::default(), 0);
    let jitter = |time: Duration| time.mul_f64(rand::random_range(0.5..1.0));
    loop {
        let report = report();
        // So that the end of a trouble is soon told.
        let wait = if report.trouble.is_some() { WAIT } else { wait };
        let outcome = tokio::select! {
            outcome = directory.check_in(report, revision, jitter(wait)) => outcome,
            () = news.notified() => continue,
        };
        match outcome {
            Ok(new) => {
                revision = new.revision;
                if new.add_to(&mut revoked) {
                    tracing::info!(certificates = ?new.certificates, labs = ?new.labs, "revoked");
                    endpoint.set_revoked(revoked.clone());
                }
            }
            Err(_) => tokio::time::sleep(jitter(PAUSE_AFTER_FAILURE)).await,
        }
    }
}
