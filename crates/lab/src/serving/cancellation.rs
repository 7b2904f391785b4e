//! The costly searches that one leaf has under way at this lab, so that it can cancel them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// Dropping this cancels them all: their replies could no longer be sent.
#[derive(Default)]
pub struct Cancellations {
    by_request: HashMap<u64, Weak<AtomicBool>>,
}

impl Cancellations {
    /// Returns a flag that is set when the request is cancelled.
    pub fn register(&mut self, request: u64) -> Arc<AtomicBool> {
        self.by_request.retain(|_, flag| flag.strong_count() > 0);
        let flag = Arc::default();
        self.by_request.insert(request, Arc::downgrade(&flag));
        flag
    }

    pub fn cancel(&mut self, request: u64) {
        self.by_request.remove(&request).iter().for_each(set);
    }
}

impl Drop for Cancellations {
    fn drop(&mut self) {
        self.by_request.values().for_each(set);
    }
}

fn set(flag: &Weak<AtomicBool>) {
    if let Some(flag) = flag.upgrade() {
        flag.store(true, Relaxed);
    }
}
