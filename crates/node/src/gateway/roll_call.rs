//! Finding out which labs this gateway covers, whenever `spectramesh status` asks.
//!
//! A link that is up proves little, and there may be no search to learn from. So the gateway sends
//! every lab a batch without spectra, on the same paths and with the same pins as a search.

use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::RollCall;
use parking_lot::Mutex;
use search::{Batch, BatchParams, PackedBatch, Reason, Selection, Work};
use tokio::sync::{Notify, watch};

use super::directory_cache::DirectoryCache;
use super::{Gateway, lease_refresh};

/// About what a search with the default deadline leaves the labs.
const BUDGET: Duration = Duration::from_millis(900);
/// By then, whoever asked has stopped waiting.
const REPORTED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct RollCalls {
    /// The number of the latest that was asked for.
    asked: watch::Sender<u64>,
    /// With the time at which it began.
    latest: Mutex<Option<(Instant, RollCall)>>,
    pub ended: Notify,
}

impl RollCalls {
    /// For the reply to each check-in. A replica that nobody has asked says 0.
    pub fn hear(&self, number: u64) {
        self.asked.send_if_modified(|own| number != 0 && std::mem::replace(own, number) != number);
    }

    pub fn heard(&self) -> u64 {
        *self.asked.borrow()
    }

    pub fn report(&self) -> Option<RollCall> {
        let latest = self.latest.lock();
        let (began, roll_call) =
            latest.as_ref().filter(|(began, _)| began.elapsed() < REPORTED_FOR)?;
        Some(RollCall { age: began.elapsed(), ..roll_call.clone() })
    }
}

/// One at a time, however many ask.
pub(super) async fn hold_when_asked(gateway: Arc<Gateway>) {
    let own = &gateway.roll_calls;
    let (mut asked, mut held) = (own.asked.subscribe(), 0);
    while let Ok(number) = asked.wait_for(|&number| number != held).await.map(|number| *number) {
        held = number;
        let began = Instant::now();
        let batch = ask_everybody(&gateway.directory_cache.read());
        let (_, answer) =
            gateway.driver.handle(|waiters, now| waiters.submit(batch, now + BUDGET, now));
        let Ok(answer) = answer.await else { continue };
        lease_refresh::follow_up(&gateway, &answer);
        let mut roll_call = RollCall::default();
        for (member, ordinal) in answer.roster.iter().zip(0..=u16::MAX) {
            match answer.missing.get(&ordinal) {
                // A search would follow the lab to its newer pin.
                None | Some(Reason::Ahead) => roll_call.covered.push(member.id),
                Some(reason) => {
                    roll_call.missing.entry(reason.to_string()).or_default().push(member.id)
                }
            }
        }
        roll_call.absent_s = gateway.absences.beside(&roll_call.covered);
        *own.latest.lock() = Some((began, roll_call));
        own.ended.notify_one();
    }
}

/// As in a search, the labs must vouch for their pins only if the view has expired.
fn ask_everybody(cache: &DirectoryCache) -> Batch {
    let params = BatchParams {
        work: Work::LeaseRefresh,
        require_lease: !cache.is_fresh(),
        ..BatchParams::default()
    };
    cache.view.route(params, PackedBatch::new(&[]), &Selection::default())
}
