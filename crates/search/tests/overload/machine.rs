//! Finite, noisy CPU: machines, and the processes that take turns on their cores.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::ms;

/// A thread keeps its core for no longer than this.
const SLICE: Duration = ms(3);
/// A machine's speed is drawn again this often, within this share of its mean.
const SPEED_CHANGES: Duration = ms(200);
const SPEED_NOISE: f64 = 0.1;
/// A throttled process runs for this long before it is stopped, as under `--slow-cpu`.
const THROTTLE_PERIOD: Duration = ms(4);

pub struct Machine {
    /// When each core is free.
    cores: Vec<Option<Instant>>,
    mean_speed: f64,
    speed: (f64, Option<Instant>),
    /// One entry for each thread that waits for a core. Relays sleep often, so they go first.
    relays: VecDeque<usize>,
    labs: Vec<usize>,
}

impl Machine {
    pub fn new(cores: usize, speed: f64) -> Machine {
        let (relays, labs) = Default::default();
        Machine { cores: vec![None; cores], mean_speed: speed, speed: (speed, None), relays, labs }
    }

    pub fn set_speed(&mut self, speed: f64) {
        self.mean_speed = speed;
    }

    pub fn wake(&mut self, node: usize, is_lab: bool) {
        if is_lab { self.labs.push(node) } else { self.relays.push_back(node) }
    }

    /// Labs are picked at random, so that on a full machine some wait far longer than most.
    pub fn next_thread(&mut self, now: Instant, random: &mut StdRng) -> Option<usize> {
        self.cores.iter().find(|free_at| **free_at <= Some(now))?;
        let lab = (!self.labs.is_empty()).then(|| random.random_range(0..self.labs.len()));
        self.relays.pop_front().or_else(|| Some(self.labs.swap_remove(lab?)))
    }

    /// Takes a free core for so much work, and returns how long that lasts.
    pub fn run(&mut self, work: Duration, now: Instant, random: &mut StdRng) -> Duration {
        if self.speed.1.is_none_or(|until| until <= now) {
            let noise = random.random_range(-SPEED_NOISE..SPEED_NOISE);
            self.speed = (self.mean_speed * (1.0 + noise), Some(now + SPEED_CHANGES));
        }
        let time = work.div_f64(self.speed.0);
        let core = self.cores.iter_mut().find(|free_at| **free_at <= Some(now));
        *core.expect("the thread was given a core") = Some(now + time);
        time
    }
}

/// A node's work, which its threads do oldest first, unless it gives way.
pub struct Process<Task> {
    pub machine: usize,
    pub stopped_until: Instant,
    /// The share of one core that it may use.
    pub throttle: Option<f64>,
    /// When the CPU that it has used so far is paid for, and when it began to run.
    paid_at: Instant,
    running_since: Instant,
    max_threads: usize,
    /// Those that run, or wait for a core.
    threads: usize,
    /// Each with the work that no thread has begun.
    pub tasks: VecDeque<(Task, Duration)>,
}

impl<Task> Process<Task> {
    pub fn new(machine: usize, max_threads: usize, now: Instant) -> Self {
        Process {
            machine,
            stopped_until: now,
            throttle: None,
            paid_at: now,
            running_since: now,
            max_threads,
            threads: 0,
            tasks: VecDeque::new(),
        }
    }

    pub fn add(&mut self, task: Task, work: Duration) {
        self.tasks.push_back((task, work));
    }

    pub fn add_first(&mut self, task: Task, work: Duration) {
        self.tasks.push_front((task, work));
    }

    pub fn is_busy(&self) -> bool {
        self.threads > 0
    }

    /// Whether one more thread should wait for a core. If so, it is counted.
    pub fn wake_thread(&mut self) -> bool {
        let is_needed = self.threads < self.max_threads && !self.tasks.is_empty();
        self.threads += usize::from(is_needed);
        is_needed
    }

    pub fn rest_thread(&mut self) {
        self.threads -= 1;
    }

    /// The next slice of the task at `place`, and that task if the slice is its last. No work is done
    /// on a task that `is_void`.
    pub fn take_slice(
        &mut self,
        place: usize,
        is_void: impl Fn(&Task) -> bool,
    ) -> Option<(Duration, Option<Task>)> {
        let (task, left) = self.tasks.get_mut(place)?;
        if is_void(task) {
            *left = Duration::ZERO;
        }
        let slice = SLICE.min(*left);
        *left -= slice;
        let finished = if left.is_zero() { self.tasks.remove(place) } else { None };
        Some((slice, finished.map(|(task, _)| task)))
    }

    /// Stops a throttled process that has used more than its share.
    pub fn charge(&mut self, used: Duration, now: Instant) {
        let Some(share) = self.throttle else { return };
        if self.paid_at <= now - used {
            (self.paid_at, self.running_since) = (now - used, now - used);
        }
        self.paid_at += used.div_f64(share);
        if self.tasks.is_empty() || now >= self.running_since + THROTTLE_PERIOD {
            self.stopped_until = self.stopped_until.max(self.paid_at);
        }
    }
}
