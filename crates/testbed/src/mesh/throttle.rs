//! Takes CPU away from processes, with no privilege: by holding them to some cores, and by stopping
//! them whenever they have used their share.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::process::signal;
use super::{Cores, Pinned};

/// How often a throttled process's use of CPU is read.
const PERIOD: Duration = Duration::from_millis(4);
/// An idle process saves up its share of at most this time.
const SAVINGS: Duration = Duration::from_millis(20);

/// Stops processes for several reasons at once. A process runs again when the last has ended.
#[derive(Clone, Default)]
pub struct Stopper(Arc<Mutex<HashMap<u32, u32>>>);

/// The process is stopped until this is dropped.
pub struct Stop {
    stopper: Stopper,
    pid: u32,
}

impl Stopper {
    pub fn stop(&self, pid: u32) -> Stop {
        let mut reasons = self.0.lock().expect("signalling does not panic");
        *reasons.entry(pid).or_default() += 1;
        signal(pid, Signal::STOP);
        Stop { stopper: self.clone(), pid }
    }
}

impl Drop for Stop {
    fn drop(&mut self) {
        let mut reasons = self.stopper.0.lock().expect("signalling does not panic");
        let left = reasons.entry(self.pid).or_insert(1);
        *left -= 1;
        if *left == 0 {
            signal(self.pid, Signal::CONT);
        }
    }
}

/// Holds processes to their shares of CPU until it is dropped.
pub struct Throttle {
    lifted: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
    _pins: Vec<Pinned>,
}

struct Account {
    pid: u32,
    cores: f64,
    /// The seconds of CPU that the process may have used by now.
    allowed: f64,
    used: f64,
    stop: Option<Stop>,
}

impl Throttle {
    /// Takes each process's id, and how many cores it may use. `home` is where they run otherwise.
    pub fn start(stopper: &Stopper, home: &Cores, shares: &[(u32, f64)]) -> Throttle {
        // On all cores at once, a process would spend a long time's share within one period.
        let pins = shares.iter().map(|&(pid, cores)| {
            Pinned::to(pid, &home.some(cores.ceil() as usize, pid as usize), home)
        });
        let pins = pins.collect();
        let accounts = shares.iter().map(|&(pid, cores)| {
            let used = cpu_time(pid).as_secs_f64();
            Account { pid, cores, allowed: used, used, stop: None }
        });
        let mut accounts: Vec<Account> = accounts.collect();
        let (stopper, lifted) = (stopper.clone(), Arc::new(AtomicBool::new(false)));
        let is_lifted = lifted.clone();
        let thread = std::thread::spawn(move || {
            let mut last = Instant::now();
            while !is_lifted.load(Ordering::Relaxed) {
                std::thread::sleep(PERIOD);
                let passed = std::mem::replace(&mut last, Instant::now()).elapsed();
                accounts.iter_mut().for_each(|account| account.update(passed, &stopper));
            }
        });
        Throttle { lifted, thread: Some(thread), _pins: pins }
    }
}

impl Account {
    fn update(&mut self, passed: Duration, stopper: &Stopper) {
        if self.stop.is_none() {
            self.used = cpu_time(self.pid).as_secs_f64();
        }
        let most = self.used + self.cores * SAVINGS.as_secs_f64();
        self.allowed = (self.allowed + self.cores * passed.as_secs_f64()).min(most);
        if self.used <= self.allowed {
            self.stop = None;
        } else if self.stop.is_none() {
            self.stop = Some(stopper.stop(self.pid));
        }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.lifted.store(true, Ordering::Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// All the CPU time that a process has used; zero if there is no such process.
#[cfg(target_os = "linux")]
pub fn cpu_time(pid: u32) -> Duration {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32));
    clock.and_then(nix::time::clock_gettime).map_or(Duration::ZERO, Duration::from)
}

#[cfg(not(target_os = "linux"))]
pub fn cpu_time(_: u32) -> Duration {
    Duration::ZERO
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_throttle_limits_a_busy_process_and_does_not_end_a_stop() {
        let mut busy = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let (pid, stopper) = (busy.id(), Stopper::default());
        let share_over = |ms| {
            let (began, before) = (Instant::now(), cpu_time(pid));
            std::thread::sleep(Duration::from_millis(ms));
            (cpu_time(pid) - before).div_duration_f64(began.elapsed())
        };
        let throttle = Throttle::start(&stopper, &Cores::ours(), &[(pid, 0.05)]);
        let throttled = share_over(1000);
        let stop = stopper.stop(pid);
        drop(throttle);
        share_over(100);
        let stopped = share_over(100);
        drop(stop);
        let runs_again = (0..100).any(|_| share_over(50) > 0.0);
        busy.kill().and_then(|()| busy.wait()).unwrap();
        assert!(throttled < 0.4 && stopped == 0.0 && runs_again, "{throttled}, {stopped}");
    }
}
