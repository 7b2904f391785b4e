//! This is a program of its own, with one test, because it lowers the limit on timers.
#![cfg(target_os = "linux")]

use net::http::{check_all_timers, check_timer};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// N11.
#[test]
fn a_timer_that_another_thread_was_denied_is_missed_until_there_is_room() {
    check_timer().unwrap();
    let usual = getrlimit(Resource::Sigpending);
    setrlimit(Resource::Sigpending, Rlimit { current: Some(0), ..usual }).unwrap();
    check_all_timers().unwrap();

    std::thread::spawn(check_timer).join().unwrap().unwrap_err();
    check_timer().unwrap();
    check_all_timers().unwrap_err();

    setrlimit(Resource::Sigpending, usual).unwrap();
    check_all_timers().unwrap();
}
