//! Work that gives way to searches, this lab's or those of others on the same machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// It leaves the work a tenth of a core that a search wants too. More would starve a rebuild, during
/// which the lab answers nobody: niceness 19 leaves 1.4%, and the idle policy 0.3%.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Holds for the calling thread and those that it starts, and cannot be undone.
pub fn adopt() {
    // Linux gives each thread a priority of its own. Elsewhere this would slow the whole lab.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(NICENESS);
}

/// Blocks while a thread that gives way does the work.
pub fn run<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        adopt();
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_work_and_its_threads_give_way_and_the_caller_does_not() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        assert_eq!(run(|| std::thread::spawn(niceness).join().unwrap()), (before + 10).min(19));
        assert_eq!(niceness(), before);
    }

    #[test]
    fn the_work_and_its_threads_keep_the_policy_that_gives_them_a_share_of_a_busy_core() {
        let policy = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            // proc(5): the 41st field is the policy, and the third is the first after the name.
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(41 - 3).unwrap().to_owned()
        };
        assert_eq!(run(|| std::thread::spawn(policy).join().unwrap()), policy());
    }
}
