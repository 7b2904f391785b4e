//! Work that gives way to searches, this lab's or those of others on the same machine.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// It leaves the work a tenth of a core that a search wants too. More would starve a rebuild, during
/// which the lab answers nobody: niceness 19 leaves 1.4%, and the idle policy 0.3%.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// A thread that [paces](pace) itself looks this often whether others want its core,
const STRETCH: Duration = Duration::from_millis(2);
/// and then rests so many times as long as it was kept from that,
const REST_PER_WAIT: u32 = 16;
/// but keeps one part in this many of a core.
const LEAST_SHARE: u32 = 20;

thread_local! {
    /// When the thread's stretch of work began, by the wall clock and by its own.
    static STRETCH_BEGAN: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Linux weighs niceness only within one scheduling group, and each daemon or container has its own.
/// So from now on this thread also rests in [`give_way`]. Call it anew after waiting for work.
pub fn pace() {
    STRETCH_BEGAN.set(Some((Instant::now(), thread_cpu_time())));
}

/// Rests, if this thread paces itself and has lately had to wait for a core.
pub fn give_way(now: Instant) {
    if let Some((began, cpu_before)) = STRETCH_BEGAN.get()
        && now >= began + STRETCH
    {
        let used = thread_cpu_time() - cpu_before;
        std::thread::sleep(rest(used, (now - began).saturating_sub(used)));
        pace();
    }
}

/// Interrupts and the two clocks make for short waits on an idle machine too.
fn rest(used: Duration, waited: Duration) -> Duration {
    let most = (used * (LEAST_SHARE - 1)).saturating_sub(waited);
    (waited.saturating_sub(used / 20) * REST_PER_WAIT).min(most)
}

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
    fn a_thread_rests_only_on_a_busy_core_and_keeps_a_share_of_that() {
        let micros = Duration::from_micros;
        let rests = [0, 50, 600, 6000, 90_000].map(|waited| rest(micros(2000), micros(waited)));
        assert_eq!(rests, [0, 0, 8000, 32_000, 0].map(micros));
    }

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
