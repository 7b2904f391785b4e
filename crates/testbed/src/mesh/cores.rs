//! The cores that processes may run on. Only Linux lets us choose them.

use std::collections::BTreeSet;

/// A set of cores, by the numbers that `taskset` gives them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(BTreeSet<usize>);

impl Cores {
    /// Those of the calling thread.
    pub fn ours() -> Cores {
        let count = || std::thread::available_parallelism().map_or(1, usize::from);
        system::get(0).unwrap_or_else(|| Cores((0..count()).collect()))
    }

    /// Those on which any of these processes may run, or ours if that cannot be told.
    pub fn of(pids: impl IntoIterator<Item = u32>) -> Cores {
        let sets = pids.into_iter().filter(|&pid| pid != 0).filter_map(system::get);
        sets.reduce(|all, one| all.and(&one)).unwrap_or_else(Cores::ours)
    }

    /// Takes the last `count` cores from the calling thread, and so from every thread and process
    /// that it starts, and returns them.
    pub fn set_aside(count: usize) -> anyhow::Result<Cores> {
        anyhow::ensure!(cfg!(target_os = "linux"), "only Linux can keep cores apart");
        let ours = Cores::ours();
        let all = ours.count();
        anyhow::ensure!((1..all).contains(&count), "{count} of {all} cores cannot be set aside");
        ours.some(all - count, 0).hold_this_thread();
        Ok(ours.some(count, all - count))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, core: usize) -> bool {
        self.0.contains(&core)
    }

    pub fn is_apart_from(&self, other: &Cores) -> bool {
        self.0.is_disjoint(&other.0)
    }

    /// The cores of both.
    pub fn and(&self, other: &Cores) -> Cores {
        Cores(&self.0 | &other.0)
    }

    /// At least one and at most `count` of them, from the place `first` on and round again.
    pub fn some(&self, count: usize, first: usize) -> Cores {
        let from_first = self.0.iter().cycle().skip(first % self.count());
        Cores(from_first.take(count.clamp(1, self.count())).copied().collect())
    }

    pub(super) fn hold_this_thread(&self) {
        system::set(0, self);
    }

    /// Holds all threads of a process to these cores.
    pub fn hold(&self, pid: u32) {
        // The second pass catches the threads that began during the first.
        for _ in 0..2 {
            let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
            let ids = tasks.flatten().filter_map(|task| task.file_name().to_str()?.parse().ok());
            ids.for_each(|id| system::set(id, self));
        }
    }
}

/// A process is held to some cores until this is dropped.
pub struct Pinned {
    pid: u32,
    home: Cores,
}

impl Pinned {
    /// The process goes to `home` afterwards.
    pub fn to(pid: u32, cores: &Cores, home: &Cores) -> Pinned {
        cores.hold(pid);
        Pinned { pid, home: home.clone() }
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.home.hold(self.pid);
    }
}

/// The thread 0 is the calling one.
#[cfg(target_os = "linux")]
mod system {
    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    use super::Cores;

    pub fn get(thread: u32) -> Option<Cores> {
        let set = sched_getaffinity(Pid::from_raw(thread as i32)).ok()?;
        Some(Cores((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    pub fn set(thread: u32, cores: &Cores) {
        let mut set = CpuSet::new();
        cores.0.iter().for_each(|&core| set.set(core));
        // The thread may have ended.
        let _ = sched_setaffinity(Pid::from_raw(thread as i32), &set);
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::Cores;

    pub fn get(_: u32) -> Option<Cores> {
        None
    }

    pub fn set(_: u32, _: &Cores) {}
}
