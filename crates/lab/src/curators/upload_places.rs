//! How many uploads a node takes at once. An upload may last for days, so no curator may hold all.

use std::collections::HashMap;
use std::sync::Arc;

use api::Problem;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const OWN_PLACES: usize = 2;
const SHARED_PLACES: usize = 30;

pub struct UploadPlaces {
    /// By curator, so only the node's configuration can make it grow.
    own: Mutex<HashMap<Arc<str>, Arc<Semaphore>>>,
    shared: Arc<Semaphore>,
}

impl UploadPlaces {
    pub fn new() -> Self {
        Self { own: Mutex::default(), shared: Arc::new(Semaphore::new(SHARED_PLACES)) }
    }

    pub fn take(&self, curator: Arc<str>) -> Result<OwnedSemaphorePermit, Problem> {
        let new_places = || Arc::new(Semaphore::new(OWN_PLACES));
        let own = self.own.lock().entry(curator).or_insert_with(new_places).clone();
        own.try_acquire_owned().or_else(|_| self.shared.clone().try_acquire_owned()).map_err(|_| {
            Problem::unavailable(format!(
                "the lab is busy with other deposits: your own {OWN_PLACES} places for uploads are \
                 taken, and so are the {SHARED_PLACES} that all curators share; try again"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_curator_who_takes_all_that_they_can_leaves_places_for_another() {
        let places = UploadPlaces::new();
        let take_all = |curator: &str| -> Vec<_> {
            std::iter::from_fn(|| places.take(curator.into()).ok()).collect()
        };
        let greedy = take_all("greedy");
        assert_eq!((greedy.len(), take_all("other").len()), (32, 2));
        drop(greedy);
        assert_eq!(take_all("other").len(), 32);
    }
}
