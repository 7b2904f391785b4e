//! A researcher's batches with a long deadline enter the mesh only so many at a time.
//!
//! A burst is inside before any cut begins, and aggregators serve in order, so others would stand
//! behind all of it. These batches have the time to wait here instead.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use api::Problem;
use parking_lot::Mutex;
use spectra::SearchOptions;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::deadline::Deadline;

/// In default spectra: 8 full batches of the widest ordinary search, or 200 of the default one.
const WORK_FOR_ONE: usize = 40_000;
/// A batch with no more time than this has none to wait, and soon leaves the mesh anyway.
const USUAL_DEADLINE: Duration = Duration::from_secs(1);
/// A mesh that a batch has burdened shows it within this long.
const SHORTEST_TURN: Duration = Duration::from_millis(100);
/// The mesh keeps up under this backlog, which is half of what gateways allow a heavy researcher.
const KEEPS_UP_UNDER: f64 = 0.05;

/// It ends when it is dropped, or once its batch has had the usual deadline.
pub(super) struct Turn {
    end: oneshot::Sender<()>,
}

impl Turn {
    fn holding(room: OwnedSemaphorePermit, longest: Duration) -> Turn {
        let (end, ended) = oneshot::channel();
        tokio::spawn(async move {
            _ = tokio::time::timeout(longest, ended).await;
            drop(room);
        });
        Turn { end }
    }

    /// Waits for the batch's `answer`, and ends the turn as soon as the mesh keeps up. The batch then
    /// waits only for a few slow or far labs, for which nobody may be refused.
    pub async fn wait_for<T>(
        self,
        answer: impl Future<Output = T>,
        backlog: impl Fn() -> f64,
    ) -> T {
        let mut answer = pin!(answer);
        loop {
            match tokio::time::timeout(SHORTEST_TURN, &mut answer).await {
                Ok(answer) => return answer,
                Err(_) if self.end.is_closed() || backlog() < KEEPS_UP_UNDER => break,
                Err(_) => {}
            }
        }
        drop(self);
        answer.await
    }
}

pub(super) struct Pacing {
    /// One for each researcher who has ever set a long deadline here.
    rooms: Mutex<HashMap<Arc<str>, Arc<Semaphore>>>,
    longest_turn: Duration,
}

impl Default for Pacing {
    fn default() -> Pacing {
        Pacing { rooms: Mutex::default(), longest_turn: USUAL_DEADLINE }
    }
}

impl Pacing {
    /// The batch's turn, if it needs one. Costly searches have limits of their own.
    pub async fn wait_for_turn(
        &self,
        researcher: &Arc<str>,
        options: &SearchOptions,
        spectra: usize,
        deadline: Deadline,
    ) -> Result<Option<Turn>, Problem> {
        if deadline.length <= USUAL_DEADLINE || search::is_costly(options) {
            return Ok(None);
        }
        let new_room = || Arc::new(Semaphore::new(WORK_FOR_ONE));
        let room = self.rooms.lock().entry(researcher.clone()).or_insert_with(new_room).clone();
        let work = (search::relative_cost(options) * spectra as f64).ceil() as u32;
        let give_up = deadline.arrival + deadline.length / 2;
        match tokio::time::timeout_at(give_up.into(), room.acquire_many_owned(work)).await {
            Ok(room) => Ok(room.ok().map(|room| Turn::holding(room, self.longest_turn))),
            Err(_) => Err(Problem::too_many_requests(
                "this batch waited for half of its deadline behind your others, since one researcher \
                 may have the work of only 40,000 default spectra under way; send fewer at once \
                 (--parallel)",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use futures::FutureExt;
    use net::http::Outlet;
    use spectra::PrecursorTolerance;

    use super::*;

    /// For a full batch of nearly the widest ordinary search, which arrived so long `ago`.
    async fn turn(
        pacing: &Pacing,
        researcher: &str,
        seconds: u64,
        ago: u64,
    ) -> Result<Option<Turn>, Problem> {
        let options =
            SearchOptions { precursor: PrecursorTolerance::Ppm(490.0), ..SearchOptions::default() };
        let deadline = Deadline {
            arrival: Instant::now() - Duration::from_secs(ago),
            length: Duration::from_secs(seconds),
            outlet: Outlet { room: 1 << 20, ..Outlet::default() },
        };
        pacing.wait_for_turn(&researcher.into(), &options, 200, deadline).await
    }

    #[tokio::test]
    async fn a_burst_with_a_long_deadline_waits_behind_its_own_first_batches_and_nobody_else_does()
    {
        let pacing = Pacing { longest_turn: Duration::from_secs(3600), ..Pacing::default() };
        let at_once = |researcher, seconds| turn(&pacing, researcher, seconds, 0).now_or_never();
        let mut under_way = Vec::from_iter((0..100).map_while(|_| at_once("greedy", 60)));
        assert_eq!(under_way.len(), 8);
        assert!(at_once("other", 60).is_some() && at_once("greedy", 1).is_some());
        assert_eq!(turn(&pacing, "greedy", 2, 1).await.err().unwrap().status, 429);

        let mut next = pin!(turn(&pacing, "greedy", 60, 0));
        assert!(next.as_mut().now_or_never().is_none());
        under_way.pop();
        assert!(next.await.is_ok());
    }

    #[tokio::test]
    async fn batches_that_wait_for_a_slow_lab_get_none_of_the_next_ones_refused() {
        let (pacing, mut under_way) = (Pacing::default(), Vec::new());
        for _ in 0..9 {
            under_way.push(turn(&pacing, "ada", 60, 0).await.unwrap());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_waits_for_a_slow_lab_keeps_its_turn_only_while_the_mesh_is_behind() {
        for (backlog, has_room) in [(0.01, true), (0.2, false)] {
            let pacing = Pacing::default();
            for _ in 0..8 {
                let turn = turn(&pacing, "ada", 60, 0).await.unwrap().unwrap();
                tokio::spawn(turn.wait_for(std::future::pending::<()>(), move || backlog));
            }
            let next = tokio::time::timeout(2 * SHORTEST_TURN, turn(&pacing, "ada", 60, 0));
            assert_eq!(next.await.is_ok(), has_room);
        }
    }
}
