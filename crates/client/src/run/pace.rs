//! How many batches a run has in flight, and how large they are. See journal/whole-runs.md.
//!
//! The window follows the waits, as FAST TCP's does: it is the number of batches at which each would
//! queue for a short, fixed time. A refusal, a late answer or a busy lab halves it.

use std::time::Duration;

use api::MAX_BATCH_SPECTRA;

const FIRST_WINDOW: f64 = 8.0;
/// So few batches build no queue of their own, so waits alone never take the window lower.
const SMALL_WINDOW: f64 = 4.0;
/// Once the window has been cut, an answer widens it by no more than this.
const CAREFUL_STEP: f64 = 0.25;
/// Others stand in the same queues, and most of them have a second in all.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// Batches that leave together share the uplink, and each uses up its deadline meanwhile.
const LONGEST_GAP: Duration = Duration::from_millis(25);

/// A sign that the run sends too much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Strain {
    /// The mesh or a lab has no room.
    Full,
    /// The deadline was too short, which a smaller batch may mend.
    OutOfTime,
}

pub(super) struct Pace {
    window: f64,
    widest: f64,
    size: f64,
    largest: usize,
    deadline: Duration,
    /// The running mean of the waits.
    wait: Option<Duration>,
    /// What that mean is without a queue.
    idle_wait: Duration,
    last_cut: Option<Duration>,
}

impl Pace {
    pub fn new(most_in_flight: usize, deadline: Duration) -> Pace {
        let widest = most_in_flight.max(1) as f64;
        Pace {
            window: FIRST_WINDOW.min(widest),
            widest,
            size: MAX_BATCH_SPECTRA as f64,
            largest: MAX_BATCH_SPECTRA,
            deadline,
            wait: None,
            idle_wait: Duration::MAX,
            last_cut: None,
        }
    }

    /// How many batches may be in flight.
    pub fn window(&self) -> usize {
        self.window as usize
    }

    /// How many spectra a batch may have.
    pub fn size(&self) -> usize {
        (self.size as usize).clamp(1, self.largest)
    }

    /// The least time from one batch to the next.
    pub fn gap(&self) -> Duration {
        self.wait.map_or(LONGEST_GAP, |wait| wait.div_f64(2.0 * self.window).min(LONGEST_GAP))
    }

    /// A batch for all labs, which left as one of `in_flight`, was answered without strain.
    pub fn note_wait(&mut self, took: Duration, in_flight: usize) {
        let wait = self.wait.map_or(took, |mean| (mean * 3 + took) / 4);
        self.wait = Some(wait);
        self.idle_wait = if self.window <= SMALL_WINDOW { wait } else { self.idle_wait.min(wait) };
        if self.size() < self.largest {
            return self.grow_size(took);
        }
        let queue = (self.deadline.saturating_sub(self.idle_wait) / 2).min(LONGEST_QUEUE);
        let in_flight = (in_flight as f64).max(self.window.min(FIRST_WINDOW));
        let rate = in_flight / took.as_secs_f64().max(1e-6);
        let wanted = (rate * (self.idle_wait + queue).as_secs_f64()).max(SMALL_WINDOW);
        let longest_step = if self.last_cut.is_some() { CAREFUL_STEP } else { 1.0 };
        let step = (wanted - self.window).clamp(-0.5, longest_step);
        self.window = (self.window + step).min(self.widest);
    }

    /// The same for a batch that asked only some labs, whose wait cannot be compared with the others.
    pub fn note_supplement(&mut self, took: Duration) {
        if self.size() < self.largest {
            self.grow_size(took);
        } else if self.window < FIRST_WINDOW {
            self.window = (self.window + CAREFUL_STEP).min(self.widest);
        }
    }

    fn grow_size(&mut self, took: Duration) {
        self.size *= if took < self.deadline / 2 { 1.5 } else { 1.05 };
    }

    /// Batches that were `sent` before the last cut say nothing about its effect.
    pub fn note_strain(&mut self, strain: Strain, spectra: usize, sent: Duration, now: Duration) {
        if self.last_cut.is_some_and(|cut| sent < cut) {
            return;
        }
        if self.window() == 1 && strain == Strain::OutOfTime {
            self.size = (spectra as f64 / 2.0).max(self.size / 4.0).max(1.0);
        }
        (self.window, self.last_cut) = ((self.window / 2.0).max(1.0), Some(now));
    }

    /// A larger batch has been refused for its size.
    pub fn limit_size(&mut self, spectra: usize) {
        self.largest = self.largest.min(spectra);
    }

    /// Smaller batches did not bring a lab within the deadline, so the uplink was not the cause.
    pub fn restore_size(&mut self) {
        self.size = MAX_BATCH_SPECTRA as f64;
    }
}
