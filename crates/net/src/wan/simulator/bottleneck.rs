//! A limit on a connection's rate that can come and go while frames are under way.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Bytes a second, or 0 for no limit. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Bottleneck(Arc<AtomicU64>);

impl Bottleneck {
    pub fn set(&self, mbit_per_s: Option<f64>) {
        let bytes_per_s = mbit_per_s.map(super::bytes_per_s).filter(|rate| rate.is_finite());
        self.0.store(bytes_per_s.unwrap_or(0.0) as u64, Relaxed);
    }

    /// How long these bytes take to pass, if there is a limit.
    pub fn time_for(&self, bytes: usize) -> Option<Duration> {
        let bytes_per_s = self.0.load(Relaxed);
        (bytes_per_s > 0).then(|| Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64))
    }
}
