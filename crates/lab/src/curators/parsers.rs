//! Whose file is read next. Each parser takes a thread, and memory for a run of the index.
//!
//! A large file can keep its parser for minutes. So one parser is kept for small work, and of the
//! files that wait, only one of each curator stands in the queue.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const FOR_SMALL_FILES: usize = 1;

/// A curator, and whether their files in it are large.
type Lane = (Arc<str>, bool);

pub struct Parsers {
    for_any: Arc<Semaphore>,
    for_small: Arc<Semaphore>,
    /// Only the node's configuration can make it grow.
    places_in_queue: Mutex<HashMap<Lane, Arc<Semaphore>>>,
}

impl Parsers {
    pub fn new(for_any_file: usize) -> Parsers {
        let [for_any, for_small] =
            [for_any_file, FOR_SMALL_FILES].map(|count| Arc::new(Semaphore::new(count)));
        Parsers { for_any, for_small, places_in_queue: Mutex::default() }
    }

    pub async fn take(&self, curator: &Arc<str>, is_large: bool) -> OwnedSemaphorePermit {
        let (key, new_place) = ((curator.clone(), is_large), || Arc::new(Semaphore::new(1)));
        let place = self.places_in_queue.lock().entry(key).or_insert_with(new_place).clone();
        let _place = place.acquire().await;
        let parser = tokio::select! {
            biased;
            parser = self.for_small.clone().acquire_owned(), if !is_large => parser,
            parser = self.for_any.clone().acquire_owned() => parser,
        };
        parser.expect("nothing closes them")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn one_curators_large_files_hold_up_no_small_one_and_take_turns_with_anothers() {
        let (parsers, busy, other) = (Parsers::new(2), "busy".into(), "other".into());
        let mut running = vec![parsers.take(&busy, true).await, parsers.take(&busy, true).await];
        let order = [&busy, &busy, &busy, &other];
        let mut waiting = order.map(|curator| parsers.take(curator, true).boxed().fuse());
        let mut begin = || {
            waiting
                .iter_mut()
                .map(|it| it.now_or_never())
                .enumerate()
                .find_map(|(nth, parser)| Some((nth, parser?)))
        };
        assert!(begin().is_none());
        assert!(parsers.take(&other, false).now_or_never().is_some());
        assert!(parsers.take(&busy, false).now_or_never().is_some());

        let turns = [(); 4].map(|()| {
            drop(running.remove(0));
            let (nth, parser) = begin().unwrap();
            running.push(parser);
            nth
        });
        assert_eq!(turns, [0, 3, 1, 2]);
    }
}
