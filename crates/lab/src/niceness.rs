//! Work that gives way to searches, this lab's or those of others on the same machine.

/// How far a thread gives way. Neither is ever starved: Linux leaves each its share of a busy core.
#[derive(Clone, Copy)]
pub enum Niceness {
    /// A tenth of a core that a search wants too.
    Moderate = 10,
    /// Next to none of it. Linux also takes the core for idle, and so gives it to a search at once.
    Highest = 19,
}

impl Niceness {
    /// Holds for the calling thread and those that it starts, and cannot be undone.
    pub fn adopt(self) {
        // Linux gives each thread a priority of its own. Elsewhere this would slow the whole lab.
        #[cfg(target_os = "linux")]
        {
            if let Niceness::Highest = self {
                adopt_idle_policy();
            }
            let _ = rustix::process::nice(self as i32);
        }
    }

    /// Blocks while a thread of this niceness does the work.
    pub fn run<T: Send>(self, work: impl FnOnce() -> T + Send) -> T {
        let work = || {
            self.adopt();
            work()
        };
        std::thread::scope(|scope| scope.spawn(work).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// With niceness alone, searches queue behind one another while cores run only this work.
#[cfg(target_os = "linux")]
fn adopt_idle_policy() {
    use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
    let idle = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
    let thread = thread_priority::thread_native_id();
    let _ = thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, idle);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_work_and_its_threads_give_way_and_the_caller_does_not() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        assert_eq!(Niceness::Highest.run(|| std::thread::spawn(niceness).join().unwrap()), 19);
        assert_eq!(niceness(), before);
    }

    #[test]
    fn only_the_highest_niceness_and_its_threads_take_the_idle_policy() {
        let is_idle = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            // proc(5): the 41st field is the policy, and the third is the first after the name.
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(41 - 3) == Some("5")
        };
        assert!(Niceness::Highest.run(|| std::thread::spawn(is_idle).join().unwrap()));
        assert!(!Niceness::Moderate.run(is_idle) && !is_idle());
    }
}
