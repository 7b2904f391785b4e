//! A machine's cores, each of which Linux shares fairly among its threads, and its host takes away.

use std::f64::consts::TAU;
use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::ms;

pub const CORES: usize = 8;
/// A thread keeps a core that others want for no longer than this.
const SLICE: Duration = ms(3);
/// The mean time for which a host takes a core.
const GAP: Duration = ms(10);
/// Work takes so much longer if all other cores work too. It fits the first run at full size, in which
/// a query cost the same at every load, although frames grew.
const CROWDING: f64 = 0.35;
/// Costs are measured with this share of the other cores at work.
const USUAL_CROWD: f64 = 0.65;

/// The standard deviation of the logarithm of a wake-up's delay. One in a hundred is eight times the mean.
const WAKE_UPS_VARY: f64 = 1.2;

/// What a host takes from each core.
#[derive(Clone, Copy, Default)]
pub struct Steal {
    /// Of the time that the core wants.
    pub share: f64,
    /// The mean delay of a core that was idle.
    pub at_wake_up: Duration,
}

pub struct Thread<Task> {
    pub task: Task,
    /// Of the task's work.
    pub left: Duration,
    /// The CPU time that the task has had.
    used: Duration,
    /// Its share of a core, against that of a thread with the usual priority.
    pub weight: f64,
    /// By its core's clock. The earliest runs next.
    deadline: f64,
}

struct Core<Task> {
    /// With the work that it is doing.
    running: Option<(Thread<Task>, Duration)>,
    /// Of the running thread's slice.
    spent: Duration,
    waiting: Vec<Thread<Task>>,
    /// The time that a thread of weight 1 has been due.
    clock: f64,
    is_idle: bool,
}

pub struct Machine<Task> {
    cores: [Core<Task>; CORES],
    speed: f64,
    pub steal: Steal,
    /// In all, by its host.
    pub stolen: Duration,
    /// No core begins a slice before this.
    pub stopped_until: Option<Instant>,
}

impl<Task> Core<Task> {
    fn load(&self) -> f64 {
        let running = self.running.iter().map(|(thread, _)| thread);
        running.chain(&self.waiting).map(|thread| thread.weight).sum()
    }

    fn add(&mut self, thread: Thread<Task>) {
        let deadline = self.clock + SLICE.as_secs_f64() / thread.weight;
        self.waiting.push(Thread { deadline, ..thread });
    }
}

impl<Task> Machine<Task> {
    pub fn new(speed: f64) -> Self {
        let cores = std::array::from_fn(|_| {
            let (running, spent, waiting, clock) = Default::default();
            Core { running, spent, waiting, clock, is_idle: true }
        });
        let (steal, stolen, stopped_until) = Default::default();
        Machine { cores, speed, steal, stolen, stopped_until }
    }

    /// A thread wakes on an idle core, or else on the emptier of two. Returns that core.
    pub fn wake(&mut self, task: Task, left: Duration, weight: f64, random: &mut StdRng) -> usize {
        let idle = self.cores.iter().position(|core| core.running.is_none());
        let core = idle.unwrap_or_else(|| {
            let [one, other] = [(); 2].map(|()| random.random_range(0..CORES));
            if self.cores[one].load() <= self.cores[other].load() { one } else { other }
        });
        self.cores[core].add(Thread { task, left, used: Duration::ZERO, weight, deadline: 0.0 });
        core
    }

    /// The task of the core's thread, and its CPU time, if this turn completes it.
    pub fn completed(&mut self, core: usize) -> Option<(&mut Task, Duration)> {
        let (thread, work) = self.cores[core].running.as_mut()?;
        (thread.left == *work).then(|| (&mut thread.task, std::mem::take(&mut thread.used)))
    }

    /// Takes the thread whose turn on the core has ended.
    pub fn end_turn(&mut self, core: usize) -> Thread<Task> {
        let core = &mut self.cores[core];
        let load = core.load();
        let (mut thread, work) = core.running.take().expect("a turn ends only once");
        core.clock += work.as_secs_f64() / load;
        core.spent += work;
        thread.left -= work;
        thread
    }

    /// Gives the core back a thread that has more to do.
    pub fn go_on(&mut self, core: usize, mut thread: Thread<Task>) {
        let core = &mut self.cores[core];
        if core.spent < SLICE {
            return core.running = Some((thread, Duration::ZERO));
        }
        thread.deadline += SLICE.as_secs_f64() / thread.weight;
        core.waiting.push(thread);
    }

    /// If the core is free and has a thread to run: that one's task, the CPU time of its turn, and when that ends.
    pub fn begin_turn(
        &mut self,
        place: usize,
        now: Instant,
        random: &mut StdRng,
    ) -> Option<(&Task, Duration, Instant)> {
        match &self.cores[place].running {
            Some((_, work)) if !work.is_zero() => return None,
            Some(_) => {}
            None => self.choose_thread(place),
        }
        let others = self.cores.iter().filter(|core| core.running.is_some()).count().max(1) - 1;
        let crowd = others as f64 / (CORES - 1) as f64;
        let slowness = (1.0 + CROWDING * crowd) / (1.0 + CROWDING * USUAL_CROWD) / self.speed;
        let core = &mut self.cores[place];
        let was_idle = std::mem::replace(&mut core.is_idle, core.running.is_none());
        let (thread, work) = core.running.as_mut()?;
        thread.left = thread.left.max(Duration::from_micros(1));
        *work = thread.left.min(SLICE - core.spent);
        let used = work.mul_f64(slowness);
        thread.used += used;
        let stolen = self.steal.draw(used, was_idle, random);
        self.stolen += stolen;
        Some((&thread.task, used, now.max(self.stopped_until.unwrap_or(now)) + used + stolen))
    }

    /// A core with fewer threads than another first takes one of that one's.
    fn choose_thread(&mut self, place: usize) {
        let waiting = |core: &usize| self.cores[*core].waiting.len();
        let fullest = (0..CORES).max_by_key(waiting).unwrap_or(place);
        if waiting(&fullest) > waiting(&place) {
            let thread = self.cores[fullest].waiting.remove(0);
            self.cores[place].add(thread);
        }
        let core = &mut self.cores[place];
        let deadline = |place: &usize| core.waiting[*place].deadline;
        let next = (0..core.waiting.len()).min_by(|a, b| deadline(a).total_cmp(&deadline(b)));
        core.running = next.map(|next| (core.waiting.remove(next), Duration::ZERO));
        core.spent = Duration::ZERO;
    }
}

impl Steal {
    /// What a turn loses. Gaps come at random, so that they make up the share.
    fn draw(self, used: Duration, was_idle: bool, random: &mut StdRng) -> Duration {
        let mut stolen = match was_idle && !self.at_wake_up.is_zero() {
            true => self.at_wake_up.mul_f64(log_normal(WAKE_UPS_VARY, random)),
            false => Duration::ZERO,
        };
        let mut gaps = used.div_duration_f64(GAP) * self.share / (1.0 - self.share);
        loop {
            gaps -= exponential(random);
            if gaps <= 0.0 {
                return stolen;
            }
            stolen += GAP.mul_f64(exponential(random));
        }
    }
}

/// With a mean of 1.
pub fn exponential(random: &mut StdRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

/// With a mean of 1, and this standard deviation of its logarithm.
pub fn log_normal(deviation: f64, random: &mut StdRng) -> f64 {
    let normal = (2.0 * exponential(random)).sqrt() * (TAU * random.random::<f64>()).cos();
    (deviation * normal - deviation * deviation / 2.0).exp()
}
