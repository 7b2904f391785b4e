//! How much a lab may send beyond what ordinary hits take.
//!
//! The longest peptides and USIs make a hit forty times its usual size. With top scores, one lab's
//! would fill the links that all labs share.

use std::time::{Duration, Instant};

use crate::Hits;

/// Room for a modified peptide and a long USI.
const ORDINARY_HIT_BYTES: usize = 300;
/// No more than one second's worth can be saved up.
const EXTRA_BYTES_A_SECOND: f64 = (8 << 20) as f64;

pub(super) struct ByteRateLimit {
    spent_until: Instant,
}

impl ByteRateLimit {
    pub fn new(now: Instant) -> ByteRateLimit {
        ByteRateLimit { spent_until: now }
    }

    /// Returns false, and spends nothing, if too little is left.
    pub fn spend(&mut self, hits: &Hits, now: Instant) -> bool {
        let Some(extra) = hits.byte_count().checked_sub(hits.len() * ORDINARY_HIT_BYTES) else {
            return true;
        };
        let cost = Duration::from_secs_f64(extra as f64 / EXTRA_BYTES_A_SECOND);
        let spent_until = self.spent_until.max(now) + cost;
        let is_affordable = spent_until <= now + Duration::from_secs(1);
        if is_affordable {
            self.spent_until = spent_until;
        }
        is_affordable
    }
}
