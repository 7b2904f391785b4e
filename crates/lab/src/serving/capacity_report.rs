//! How much of its work a lab gets done, for its operator.
//!
//! The leaves shed on an overloaded lab's behalf, and tell it how much. From that and what a
//! spectrum takes to search, the lab works out how many cores would do.

use std::sync::Arc;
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

/// The query spectra of ordinary searches since the start, and the processor time that they took.
#[derive(Default)]
pub struct Effort(Mutex<(u64, Duration)>);

impl Effort {
    pub fn add(&self, spectra: usize, cpu: Duration) {
        let mut total = self.0.lock();
        *total = (total.0 + spectra as u64, total.1 + cpu);
    }
}

struct History {
    effort: Arc<Effort>,
    total: Counts,
    /// The totals at the start of the last period, and of this one.
    marks: [Mark; 2],
}

#[derive(Clone, Copy, Default)]
struct Counts {
    batches_taken: u64,
    batches_shed: u64,
    spectra_shed: u64,
}

#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    cpu_seconds: f64,
    effort: (u64, Duration),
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
        let (total, effort) = (Counts::default(), Arc::default());
        let marks = [Mark::now(total, &effort); 2];
        CapacityReport(Mutex::new(History { effort, total, marks }))
    }
}

impl CapacityReport {
    pub fn effort(&self) -> Arc<Effort> {
        self.0.lock().effort.clone()
    }

    /// Counts the searches that one frame brings, and what its leaf has shed meanwhile.
    pub fn note_frame(&self, searches: &[Vec<Request>], shed: ShedCounts) {
        let mut history = self.0.lock();
        history.start_period_if_due();
        let total = &mut history.total;
        let taken = searches.iter().flatten().filter(|request| !request.entries.is_empty());
        total.batches_taken += taken.count() as u64;
        total.batches_shed += u64::from(shed.batches);
        total.spectra_shed += u64::from(shed.spectra);
    }

    pub fn shed_share(&self) -> f64 {
        self.figures().shed_share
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
        Figures::between(history.marks[0], Mark::now(history.total, &history.effort))
    }
}

impl History {
    fn start_period_if_due(&mut self) {
        let length = self.marks[1].at.elapsed();
        if length >= PERIOD {
            let mark = Mark::now(self.total, &self.effort);
            // After a quiet spell, what came before it is no news.
            self.marks = [if length < 2 * PERIOD { self.marks[1] } else { mark }, mark];
        }
    }
}

impl Mark {
    fn now(counts: Counts, effort: &Effort) -> Mark {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        Mark {
            at: Instant::now(),
            cpu_seconds: cpu.as_secs_f64(),
            effort: *effort.0.lock(),
            counts,
        }
    }
}

impl Figures {
    fn between(start: Mark, end: Mark) -> Figures {
        let rise = |count: fn(Counts) -> u64| (count(end.counts) - count(start.counts)) as f64;
        let (taken, shed) = (rise(|c| c.batches_taken), rise(|c| c.batches_shed));
        // The rest of the process's time goes to its links and chores, whatever is shed.
        let (searched, cpu) = match end.effort.0 - start.effort.0 {
            0 => end.effort,
            lately => (lately, end.effort.1 - start.effort.1),
        };
        let undone = rise(|c| c.spectra_shed) * cpu.as_secs_f64() / searched.max(1) as f64;
        let seconds = (end.at - start.at).as_secs_f64().max(0.1);
        let cores_used = (end.cpu_seconds - start.cpu_seconds) / seconds;
        Figures {
            shed_share: shed / (taken + shed).max(1.0),
            cores_used,
            cores_needed: cores_used + undone / seconds,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four seconds on half a core, in which 3,000 spectra were shed. Earlier ones took 1 ms each.
    fn figures(searched: u64, search_seconds: u64) -> Figures {
        let effort = (8000, Duration::from_secs(8));
        let start =
            Mark { at: Instant::now(), cpu_seconds: 9.0, effort, counts: Counts::default() };
        let end = Mark {
            at: start.at + Duration::from_secs(4),
            cpu_seconds: 11.0,
            effort: (effort.0 + searched, effort.1 + Duration::from_secs(search_seconds)),
            counts: Counts { batches_taken: 40, batches_shed: 60, spectra_shed: 3000 },
        };
        Figures::between(start, end)
    }

    #[test]
    fn a_lab_that_searches_a_quarter_of_the_spectra_on_half_a_core_needs_two() {
        let expected = Figures { shed_share: 0.6, cores_used: 0.5, cores_needed: 2.0 };
        assert_eq!(figures(1000, 2), expected);
    }

    #[test]
    fn time_that_did_not_go_into_searching_is_not_scaled_up() {
        assert_eq!(figures(1000, 1).cores_needed, 1.25);
        assert_eq!(figures(0, 0).cores_needed, 1.25);
    }
}
