//! How much of its work a lab gets done, for its operator.
//!
//! The leaves shed on an overloaded lab's behalf, and tell it how much. From that and its own use of
//! CPU, the lab works out how many cores would do.

use std::time::{Duration, Instant};

use net::Metrics;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use search::{Request, ShedCounts};

/// The figures are those of the last one to two periods.
const PERIOD: Duration = Duration::from_secs(5);
/// A smaller share of shed batches is left out of the health report.
const WORTH_A_WARNING: f64 = 0.005;

/// The recent counts from which the report is made.
pub struct CapacityReport(Mutex<History>);

struct History {
    total: Counts,
    /// The totals at the start of the last period, and of this one.
    marks: [Mark; 2],
}

#[derive(Clone, Copy, Default)]
struct Counts {
    batches_taken: u64,
    spectra_taken: u64,
    batches_shed: u64,
    spectra_shed: u64,
}

#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    cpu_seconds: f64,
    counts: Counts,
}

#[derive(Debug, PartialEq)]
struct Figures {
    shed_share: f64,
    cores_used: f64,
    cores_needed: f64,
}

impl Default for CapacityReport {
    fn default() -> CapacityReport {
        let total = Counts::default();
        CapacityReport(Mutex::new(History { total, marks: [Mark::now(total); 2] }))
    }
}

impl CapacityReport {
    /// Counts the searches that one frame brings, and what its leaf has shed meanwhile.
    pub fn note_frame(&self, searches: &[Vec<Request>], shed: ShedCounts) {
        let mut history = self.0.lock();
        history.start_period_if_due();
        let total = &mut history.total;
        for request in searches.iter().flatten().filter(|request| !request.entries.is_empty()) {
            total.batches_taken += 1;
            total.spectra_taken += request.entries.len() as u64;
        }
        total.batches_shed += u64::from(shed.batches);
        total.spectra_shed += u64::from(shed.spectra);
    }

    pub fn warning(&self) -> Option<String> {
        let Figures { shed_share, cores_used, cores_needed } = self.figures();
        (shed_share >= WORTH_A_WARNING).then(|| {
            format!(
                "the lab is overloaded and sheds {:.0}% of batches. It uses {cores_used:.2} \
                 cores, and would need {cores_needed:.2} to search them all. If the machine has \
                 that many idle cores, raise lab.search_threads or give the lab a faster network \
                 link",
                100.0 * shed_share
            )
        })
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let Figures { shed_share, cores_used, cores_needed } = self.figures();
        let total = self.0.lock().total;
        metrics.counter("batches_received", "Batches taken on.", total.batches_taken);
        metrics.counter("batches_shed", "Batches shed for this lab.", total.batches_shed);
        metrics.gauge("shed_share", "The share of batches shed lately.", shed_share);
        metrics.gauge("cores_used", "Cores in use lately.", cores_used);
        metrics.gauge("cores_needed", "Cores that all batches would keep busy.", cores_needed);
    }

    fn figures(&self) -> Figures {
        let mut history = self.0.lock();
        history.start_period_if_due();
        Figures::between(history.marks[0], Mark::now(history.total))
    }
}

impl History {
    fn start_period_if_due(&mut self) {
        let length = self.marks[1].at.elapsed();
        if length >= PERIOD {
            let mark = Mark::now(self.total);
            // After a quiet spell, what came before it is no news.
            self.marks = [if length < 2 * PERIOD { self.marks[1] } else { mark }, mark];
        }
    }
}

impl Mark {
    fn now(counts: Counts) -> Mark {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        Mark { at: Instant::now(), cpu_seconds: cpu.as_secs_f64(), counts }
    }
}

impl Figures {
    fn between(start: Mark, end: Mark) -> Figures {
        let rise = |count: fn(Counts) -> u64| (count(end.counts) - count(start.counts)) as f64;
        let (taken, shed) = (rise(|c| c.batches_taken), rise(|c| c.batches_shed));
        let undone = rise(|c| c.spectra_shed) / rise(|c| c.spectra_taken).max(1.0);
        let seconds = (end.at - start.at).as_secs_f64().max(0.1);
        let cores_used = (end.cpu_seconds - start.cpu_seconds) / seconds;
        Figures {
            shed_share: shed / (taken + shed).max(1.0),
            cores_used,
            cores_needed: cores_used * (1.0 + undone),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lab_that_searches_a_quarter_of_the_spectra_on_half_a_core_needs_two() {
        let start = Mark { at: Instant::now(), cpu_seconds: 7.0, counts: Counts::default() };
        let counts =
            Counts { batches_taken: 40, spectra_taken: 1000, batches_shed: 60, spectra_shed: 3000 };
        let end = Mark { at: start.at + Duration::from_secs(4), cpu_seconds: 9.0, counts };
        let expected = Figures { shed_share: 0.6, cores_used: 0.5, cores_needed: 2.0 };
        assert_eq!(Figures::between(start, end), expected);
    }
}
