//! Work that gives way to searches, this lab's or those of others on the same machine.

/// How far a thread gives way. Neither is ever starved: Linux leaves each its share of a busy core.
#[derive(Clone, Copy)]
pub enum Niceness {
    /// A tenth of a core that a search wants too.
    Moderate = 10,
    /// A seventieth of it.
    Highest = 19,
}

impl Niceness {
    /// Holds for the calling thread and those that it starts, and cannot be undone.
    pub fn adopt(self) {
        // Linux gives each thread a priority of its own. Elsewhere this would slow the whole lab.
        if cfg!(target_os = "linux") {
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
}
