//! What one caller may take of a replica: calls under way, pages of its records, and room in the log.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::DirectoryError;
use crate::protocol::{Request, TIMEOUT};
use crate::state::ENTRY_BYTES;

/// For all of a lab's nodes together, so that no lab crowds the others out.
pub const CALLS_PER_LAB: usize = 32;
pub const CALLS_PER_OTHER_CONNECTION: usize = 64;
/// A page can take megabytes. Each of a lab's nodes reads one at a time.
const PAGES: usize = 4;
/// At this rate all of a lab's calls together wait for about a second, so none is ever refused.
const LOG_BYTES_A_SECOND: f64 = (4 << 20) as f64;
const MAX_SAVINGS: Duration = Duration::from_secs(4);

pub struct Allowance {
    most_calls: usize,
    calls: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    /// When all that the caller has sent to the log will be paid for.
    log_paid_at: Mutex<Instant>,
}

/// What a call holds until its reply has left.
pub struct Charge {
    _call: OwnedSemaphorePermit,
    _page: Option<OwnedSemaphorePermit>,
}

impl Allowance {
    pub fn new(most_calls: usize) -> Arc<Allowance> {
        let [calls, pages] = [most_calls, PAGES].map(Semaphore::new).map(Arc::new);
        Arc::new(Allowance { most_calls, calls, pages, log_paid_at: Instant::now().into() })
    }

    /// Returns once the caller can afford the request, whether or not that will be accepted.
    pub async fn charge(&self, request: &Request) -> Result<Charge, DirectoryError> {
        let busy = |most, what| {
            DirectoryError::unavailable(format!("a member may have {most} {what} under way"))
        };
        let call = self.calls.clone().try_acquire_owned();
        let mut charge =
            Charge { _call: call.map_err(|_| busy(self.most_calls, "calls"))?, _page: None };
        match request {
            Request::DepositPage { .. }
            | Request::Bars { .. }
            | Request::BarsUpTo { .. }
            | Request::BarSums { .. }
            | Request::MarkedPage { .. } => {
                if let Request::MarkedPage { notes_start: true, .. } = request {
                    self.pay_for_log(ENTRY_BYTES).await;
                }
                let page = timeout(TIMEOUT / 2, self.pages.clone().acquire_owned()).await;
                charge._page = page.map_err(|_| busy(PAGES, "pages of its records"))?.ok();
            }
            Request::ForLab(_, change) => {
                // An invalid one is never logged, and must not make the lab's other calls wait.
                change.validate()?;
                self.pay_for_log(ENTRY_BYTES + change.weight()).await;
            }
            _ => {}
        }
        Ok(charge)
    }

    async fn pay_for_log(&self, bytes: usize) {
        let now = Instant::now();
        let debt = {
            let mut paid_at = self.log_paid_at.lock().expect("adding times does not panic");
            *paid_at =
                now.max(*paid_at) + Duration::from_secs_f64(bytes as f64 / LOG_BYTES_A_SECOND);
            paid_at.checked_duration_since(now + MAX_SAVINGS)
        };
        if let Some(debt) = debt {
            sleep(debt).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use spectra::Bins;

    use super::*;
    use crate::Restoration;
    use crate::state::LabChange;

    #[tokio::test(start_paused = true)]
    async fn a_lab_that_writes_much_is_slowed_and_never_refused() {
        let restoration = Restoration { bins: Bins::all(), ..Restoration::default() };
        let request = Request::ForLab(None, LabChange::Restore(restoration, 0));
        let (allowance, began) = (Allowance::new(CALLS_PER_LAB), Instant::now());
        for _ in 0..100 {
            let calls = try_join_all((0..CALLS_PER_LAB).map(|_| allowance.charge(&request)));
            timeout(Duration::from_secs(1), calls).await.unwrap().unwrap();
        }
        // 150 MiB, of which 16 were saved up.
        assert!((33..36).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn unread_pages_stop_further_pages_and_nothing_else() {
        let (allowance, page) = (Allowance::new(CALLS_PER_LAB), Request::DepositPage { after: 0 });
        let unread = try_join_all((0..PAGES).map(|_| allowance.charge(&page))).await.unwrap();
        assert!(allowance.charge(&page).await.is_err_and(|error| error.is_transient()));
        assert!(allowance.charge(&Request::Status).await.is_ok());
        drop(unread);
        assert!(allowance.charge(&page).await.is_ok());
    }
}
