//! A bound on each certificate's calls at the registrar.
//!
//! Labs join one at a time, and a call runs to its end even if its connection has gone. Without a
//! bound, one invitation could queue hours of work ahead of everybody else.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

/// One, and a second from a caller who gave up on the first.
const MAX_CALLS: usize = 2;

/// By the certificate's serial number. Each call holds one strong reference.
#[derive(Default)]
pub(crate) struct CallsUnderWay(HashMap<u64, Weak<()>>);

impl CallsUnderWay {
    /// The call counts until the result is dropped.
    pub fn begin(&mut self, serial: u64) -> Result<Arc<()>, String> {
        self.0.retain(|_, calls| calls.strong_count() > 0);
        let call = self.0.get(&serial).and_then(Weak::upgrade).unwrap_or_default();
        if Arc::strong_count(&call) > MAX_CALLS {
            return Err(format!(
                "this invitation or certificate already has {MAX_CALLS} requests under way; try again"
            ));
        }
        self.0.insert(serial, Arc::downgrade(&call));
        Ok(call)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_certificate_cannot_queue_more_than_two_calls_ahead_of_another() {
        let mut calls = CallsUnderWay::default();
        let mut queued: Vec<_> = (0..100).filter_map(|_| calls.begin(1).ok()).collect();
        assert_eq!(queued.len(), 2);
        assert!(calls.begin(2).is_ok());
        queued.pop();
        assert!(calls.begin(1).is_ok());
    }
}
