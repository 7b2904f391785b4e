//! Searches that cost far more than their options say, as those for a very common peptide can.
//!
//! Only processor time counts, so a lab that is merely starved takes no search for one of these.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::niceness::thread_cpu_time;

/// For this long after an overrun, all its researcher's searches count as costly.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const LEAST_ALLOWANCE: Duration = Duration::from_millis(10);
/// For one query with the default options, in seconds: in any lab, and for each of its spectra.
/// Together they are over ten times what such a query takes.
const QUERY_ALLOWANCE: (f64, f64) = (4e-4, 5e-11);

/// The processor time that the work of so many default queries may take.
pub fn allowance(queries: f64, lab_spectra: u64) -> Duration {
    let each = QUERY_ALLOWANCE.0 + QUERY_ALLOWANCE.1 * lab_spectra as f64;
    LEAST_ALLOWANCE + Duration::from_secs_f64(queries * each)
}

/// The processor time that this thread has used since some moment.
pub struct CpuStopwatch {
    started: Instant,
    cpu_before: Duration,
    stopped_at: OnceCell<Duration>,
}

impl CpuStopwatch {
    pub fn start(now: Instant) -> CpuStopwatch {
        CpuStopwatch { started: now, cpu_before: thread_cpu_time(), stopped_at: OnceCell::new() }
    }

    /// The time that had been used when this was first called.
    pub fn stop(&self) -> Duration {
        *self.stopped_at.get_or_init(|| self.used())
    }

    fn used(&self) -> Duration {
        thread_cpu_time() - self.cpu_before
    }

    /// The processor's clock takes a system call, and cannot be ahead of the other.
    pub fn has_passed(&self, limit: Duration, now: Instant) -> bool {
        now - self.started > limit && self.used() > limit
    }
}

/// The researchers whose searches have overrun lately, and when.
#[derive(Default)]
pub struct Overruns(Mutex<HashMap<String, Instant>>);

impl Overruns {
    pub fn note(&self, researcher: &str) {
        let mut all = self.0.lock();
        all.retain(|_, at| at.elapsed() < REMEMBERED_FOR);
        all.entry(researcher.to_owned()).or_insert_with(Instant::now);
    }

    /// Nearly always there is nobody, which spares a look for each request.
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn is_recent(&self, researcher: &str) -> bool {
        self.0.lock().get(researcher).is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_off_the_core_does_not_count() {
        let (cpu, limit) = (CpuStopwatch::start(Instant::now()), Duration::from_millis(40));
        std::thread::sleep(2 * limit);
        assert!(!cpu.has_passed(limit, Instant::now()));
        while cpu.used() <= limit {}
        assert!(cpu.has_passed(limit, Instant::now()));
    }
}
