//! What an endpoint has sent and received, and how late its WAN simulator ran.

use std::fmt::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Totals since the node started. Wire bytes include TLS, and leave out TCP and IP headers.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub frames_sent: u64,
    pub frames_received: u64,
    pub wire_bytes_sent: u64,
    pub wire_bytes_received: u64,
    pub lateness: Lateness,
}

/// How long after their simulated arrival frames were really handed on.
#[derive(Clone, Debug, Default)]
pub struct Lateness {
    /// Frames per bucket of [`Lateness::BOUNDS_MS`], then those later than all.
    pub buckets: [u64; BUCKETS],
    pub total: Duration,
    pub max: Duration,
}

const BUCKETS: usize = Lateness::BOUNDS_MS.len() + 1;

impl Lateness {
    pub const BOUNDS_MS: [u64; 8] = [1, 2, 5, 10, 20, 50, 100, 250];

    pub fn frames(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

impl Traffic {
    /// In Prometheus's text format.
    pub fn to_prometheus(&self) -> String {
        let mut text = String::new();
        self.write_prometheus(&mut text).expect("a string takes any text");
        text
    }

    fn write_prometheus(&self, text: &mut String) -> std::fmt::Result {
        for (name, value) in [
            ("frames_sent", self.frames_sent),
            ("frames_received", self.frames_received),
            ("wire_bytes_sent", self.wire_bytes_sent),
            ("wire_bytes_received", self.wire_bytes_received),
        ] {
            writeln!(
                text,
                "# TYPE spectramesh_{name}_total counter\nspectramesh_{name}_total {value}"
            )?;
        }
        let (name, lateness) = ("spectramesh_wan_lateness_seconds", &self.lateness);
        writeln!(text, "# TYPE {name} histogram")?;
        let mut frames = 0;
        for (bound_ms, count) in Lateness::BOUNDS_MS.into_iter().zip(lateness.buckets) {
            frames += count;
            writeln!(text, "{name}_bucket{{le=\"{}\"}} {frames}", bound_ms as f64 / 1e3)?;
        }
        writeln!(text, "{name}_bucket{{le=\"+Inf\"}} {}", lateness.frames())?;
        writeln!(
            text,
            "{name}_sum {}\n{name}_count {}",
            lateness.total.as_secs_f64(),
            lateness.frames()
        )?;
        let name = "spectramesh_wan_lateness_max_seconds";
        writeln!(text, "# TYPE {name} gauge\n{name} {}", lateness.max.as_secs_f64())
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
    pub fn record_lateness(&self, lateness: Duration) {
        let micros = lateness.as_micros() as u64;
        let bucket = Lateness::BOUNDS_MS.partition_point(|bound_ms| bound_ms * 1000 < micros);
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
            lateness: Lateness {
                buckets: self.late_frames.each_ref().map(|count| count.load(Relaxed)),
                total: Duration::from_micros(self.late_micros.load(Relaxed)),
                max: Duration::from_micros(self.latest_micros.load(Relaxed)),
            },
        }
    }
}
