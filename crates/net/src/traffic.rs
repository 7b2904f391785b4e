//! What an endpoint has sent and received, and how late its WAN simulator ran.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Metrics;
use crate::metrics::Counted;

/// Totals since the node started. Wire bytes include TLS, and leave out TCP and IP headers.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub frames_sent: u64,
    pub frames_received: u64,
    pub wire_bytes_sent: u64,
    pub wire_bytes_received: u64,
    pub simulator_lag: SimulatorLag,
}

/// How long after their simulated arrival frames were really handed on.
#[derive(Clone, Debug, Default)]
pub struct SimulatorLag {
    /// Frames per bucket of [`SimulatorLag::BOUNDS_MS`], then those later than all.
    pub buckets: [u64; BUCKETS],
    pub total: Duration,
    pub max: Duration,
}

const BUCKETS: usize = SimulatorLag::BOUNDS_MS.len() + 1;

impl SimulatorLag {
    pub const BOUNDS_MS: [u64; 8] = [1, 2, 5, 10, 20, 50, 100, 250];

    pub fn frames(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

impl Traffic {
    pub(crate) fn measure(&self, metrics: &mut Metrics) {
        metrics.counter("frames_sent", "Frames sent.", self.frames_sent);
        metrics.counter("frames_received", "Frames received.", self.frames_received);
        metrics.counter("wire_bytes_sent", "Bytes sent.", self.wire_bytes_sent);
        metrics.counter("wire_bytes_received", "Bytes received.", self.wire_bytes_received);
        let SimulatorLag { buckets, total, max } = &self.simulator_lag;
        let bounds = SimulatorLag::BOUNDS_MS.map(|bound_ms| bound_ms as f64 / 1e3);
        let help = "How late the WAN simulator handed frames on.";
        let buckets = bounds.into_iter().chain([f64::INFINITY]).zip(*buckets).collect();
        metrics.add("wan_lateness_seconds", help, Counted { buckets, sum: total.as_secs_f64() });
        metrics.gauge("wan_lateness_max_seconds", "The worst of those.", max.as_secs_f64());
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub frames_sent: AtomicU64,
    pub frames_received: AtomicU64,
    pub wire_bytes_sent: AtomicU64,
    pub wire_bytes_received: AtomicU64,
    late_frames: [AtomicU64; BUCKETS],
    late_micros: AtomicU64,
    latest_micros: AtomicU64,
}

impl Counters {
    #[cfg(feature = "simulator")]
    pub fn record_lag(&self, lag: Duration) {
        let micros = lag.as_micros() as u64;
        let bucket = SimulatorLag::BOUNDS_MS.partition_point(|bound_ms| bound_ms * 1000 < micros);
        self.late_frames[bucket].fetch_add(1, Relaxed);
        self.late_micros.fetch_add(micros, Relaxed);
        self.latest_micros.fetch_max(micros, Relaxed);
    }

    pub fn read(&self) -> Traffic {
        Traffic {
            frames_sent: self.frames_sent.load(Relaxed),
            frames_received: self.frames_received.load(Relaxed),
            wire_bytes_sent: self.wire_bytes_sent.load(Relaxed),
            wire_bytes_received: self.wire_bytes_received.load(Relaxed),
            simulator_lag: SimulatorLag {
                buckets: self.late_frames.each_ref().map(|count| count.load(Relaxed)),
                total: Duration::from_micros(self.late_micros.load(Relaxed)),
                max: Duration::from_micros(self.latest_micros.load(Relaxed)),
            },
        }
    }
}
