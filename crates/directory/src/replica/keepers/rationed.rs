//! Work that grows with the mesh, and that any of its nodes can ask for.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// After the work, it rests for so many times as long.
const REST: u32 = 9;
const LONGEST_REST: Duration = Duration::from_millis(100);

/// Holds such work to a tenth of a core. In a small mesh the rests are microseconds.
#[derive(Default)]
pub struct Rationed<T>(Mutex<Option<(T, Instant)>>);

impl<T: Clone> Rationed<T> {
    /// Gives the last result again during a rest.
    pub fn recent(&self, work: impl FnOnce() -> T) -> T {
        let mut last = self.last();
        match &*last {
            Some((result, until)) if Instant::now() < *until => result.clone(),
            _ => last.insert(timed(work)).0.clone(),
        }
    }

    /// Await [`rested`](Self::rested) first.
    pub fn fresh(&self, work: impl FnOnce() -> T) -> T {
        let done = timed(work);
        self.last().insert(done).0.clone()
    }

    pub async fn rested(&self) {
        let until = self.last().as_ref().map(|(_, until)| *until);
        if let Some(until) = until.filter(|until| Instant::now() < *until) {
            tokio::time::sleep_until(until.into()).await;
        }
    }

    fn last(&self) -> MutexGuard<'_, Option<(T, Instant)>> {
        self.0.lock().expect("the work does not panic")
    }
}

/// Its result, and the end of the rest. A thread that was held up earns no long one.
fn timed<T>(work: impl FnOnce() -> T) -> (T, Instant) {
    let began = Instant::now();
    let result = work();
    (result, Instant::now() + (REST * began.elapsed()).min(LONGEST_REST))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_is_not_repeated_until_it_has_rested() {
        let rationed = Rationed(Mutex::new(Some((1, Instant::now() + Duration::from_secs(3600)))));
        assert_eq!(rationed.recent(|| 2), 1);
        assert_eq!(rationed.fresh(|| 3), 3);
        rationed.rested().await;
        assert_eq!(rationed.recent(|| 4), 4);
    }
}
