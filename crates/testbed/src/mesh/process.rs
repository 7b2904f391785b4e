//! A node's process, which must not outlive its launcher.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};

use super::Cores;

/// Holds the launcher's process id. It is not in a node's `argv`, so a node that someone starts
/// again by hand is theirs.
const LAUNCHER: &str = "SPECTRAMESH_LAUNCHER";

/// Holds how far the node should lower its priority.
const NICENESS: &str = "SPECTRAMESH_NICENESS";

/// Called by every node as it starts: if a launcher started it, it dies when that launcher does.
pub fn follow_launcher() {
    let Some(launcher) = std::env::var(LAUNCHER).ok().and_then(|pid| pid.parse().ok()) else {
        return;
    };
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
    if rustix::process::getppid() != Pid::from_raw(launcher) {
        std::process::exit(1);
    }
    if let Some(niceness) = std::env::var(NICENESS).ok().and_then(|text| text.parse().ok()) {
        let _ = rustix::process::nice(niceness);
    }
}

/// Many labs on one machine give way to its other nodes. Those would have machines of their own,
/// and they run the simulated network, which must not queue for a core behind a thousand searches.
///
/// They give way to every other program on the machine too, so they do it no further than they must:
/// until those of one core together weigh as much as one process. And with still less weight each,
/// Linux would queue a hundred labs on one core while the next is idle.
///
/// A machine that `is_one_of_many` is taken to run nothing else, so even a few labs give way there. A
/// large one has many threads and its leaf only one, which would starve just when cores are short.
pub(super) fn lab_niceness(labs: usize, cores: usize, is_one_of_many: bool) -> i32 {
    const FEW_LABS: usize = 24;
    const BESIDE_A_LEAF: i32 = 5;
    const MOST: i32 = 12;
    const WEIGHT_PER_STEP: f64 = 1.25;
    let steps = (labs as f64 / cores as f64).log(WEIGHT_PER_STEP).ceil();
    let least = if is_one_of_many { BESIDE_A_LEAF } else { 0 };
    if labs <= FEW_LABS { least } else { (steps as i32).clamp(least, MOST) }
}

pub(super) fn spawn(
    argv: &[String],
    log: &Path,
    niceness: i32,
    cores: &Cores,
    shares_addresses: bool,
) -> io::Result<Child> {
    // The kernel signals a child when the *thread* that started it ends, so one that never ends
    // starts them all.
    type Order = (Command, Cores, bool, mpsc::SyncSender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
        let (orders, queue) = mpsc::sync_channel::<Order>(0);
        std::thread::spawn(move || {
            for (mut command, cores, shares_addresses, reply) in queue {
                // A child begins on the cores of this thread.
                cores.hold_this_thread();
                fix_addresses(shares_addresses);
                let _ = reply.send(command.spawn());
            }
        });
        orders
    });

    let log = File::options().create(true).append(true).open(log)?;
    let mut command = Command::new(&argv[0]);
    // A trial's nodes dial each other directly, whatever proxy the user has for the internet.
    command.env("no_proxy", "*");
    command.args(&argv[1..]).env(LAUNCHER, std::process::id().to_string());
    command.env(NICENESS, niceness.to_string());
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let (reply, child) = mpsc::sync_channel(1);
    PARENT.send((command, cores.clone(), shares_addresses, reply)).expect("the thread never ends");
    child.recv().expect("the thread never ends")
}

/// Has the programs that this thread starts load at the same addresses, or at random ones as usual.
///
/// A processor predicts branches by their addresses. Labs that take turns on a core each find it
/// untrained, unless their code lies at the same place. That is a tenth of a thin lab's time.
fn fix_addresses(_are_fixed: bool) {
    #[cfg(target_os = "linux")]
    {
        use nix::sys::personality::{self, Persona};
        static USUAL: LazyLock<nix::Result<Persona>> = LazyLock::new(personality::get);
        let more = if _are_fixed { Persona::ADDR_NO_RANDOMIZE } else { Persona::empty() };
        let _ = USUAL.and_then(|usual| personality::set(usual | more));
    }
}

/// Whether there was such a process.
pub(super) fn signal(pid: u32, signal: Signal) -> bool {
    Pid::from_raw(pid as i32).is_some_and(|pid| rustix::process::kill_process(pid, signal).is_ok())
}

/// SIGSTOP goes to one thread, and the others run on until that one has had a core.
pub(super) fn await_stop(pid: u32) {
    let Some(pid) = Pid::from_raw(pid as i32) else { return };
    let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let _ = rustix::io::retry_on_intr(|| rustix::process::waitid(WaitId::Pid(pid), until));
}

/// A directory replica has a connection from every lab. Nodes inherit the limit.
pub(super) fn allow_many_files() {
    let most = rustix::process::getrlimit(Resource::Nofile).maximum;
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labs_give_way_only_as_far_as_they_outnumber_the_cores() {
        let niceness = [25, 50, 200, 2000, 20_000].map(|labs| lab_niceness(labs, 32, false));
        assert_eq!(niceness, [0, 2, 9, 12, 12]);
        assert_eq!(lab_niceness(10, 2, false), 0);
    }

    #[test]
    fn on_one_machine_of_many_even_a_few_labs_give_way_to_their_leaf() {
        assert_eq!([8, 50, 200].map(|labs| lab_niceness(labs, 32, true)), [5, 5, 9]);
    }
}
