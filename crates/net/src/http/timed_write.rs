//! A write that does not begin after a given moment, however long its thread is held up.
//!
//! A look at the clock is not enough, because the thread may be stopped right after it. But a thread
//! handles its pending signals before it goes on. So a timer sends it one at that moment, and the
//! handler empties the buffer that the system call is about to be given.

use std::io;
use std::os::fd::AsFd;

use super::boot_clock::Moment;

/// Fails if the system denies this thread the timer without which it writes no response that expires.
pub fn check_timer() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return Ok(alarm::with_timer(|_| Ok(()))?);
    #[cfg(not(target_os = "linux"))]
    Err(io::Error::new(io::ErrorKind::Unsupported, "only Linux has one, so run gateways there"))
}

/// Fails also while another thread, which has been denied its timer, would be denied it again.
pub fn check_all_timers() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    alarm::retry_after_denial()?;
    check_timer()
}

/// Fails with `TimedOut` if it is too late, or if the system gives no timer to make sure that it is not.
pub(crate) fn write_before(socket: impl AsFd, bytes: &[u8], limit: Moment) -> io::Result<usize> {
    write_after_look(socket, bytes, limit, || {})
}

/// Tests hold the thread up in `after_look`.
fn write_after_look(
    socket: impl AsFd,
    bytes: &[u8],
    limit: Moment,
    after_look: impl Fn(),
) -> io::Result<usize> {
    let look = || {
        let is_in_time = !limit.has_passed();
        after_look();
        if is_in_time { Ok(()) } else { Err(io::Error::from(io::ErrorKind::TimedOut)) }
    };
    #[cfg(target_os = "linux")]
    let written = alarm::write(socket.as_fd(), bytes, limit.since_boot, look)?;
    #[cfg(not(target_os = "linux"))]
    let written = look().map(|()| 0)?;
    if written > 0 { Ok(written) } else { Err(io::ErrorKind::TimedOut.into()) }
}

/// POSIX has no timer that signals one chosen thread.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe interface lets a signal change a system call's argument")]
mod alarm {
    use std::cell::RefCell;
    use std::io;
    use std::os::fd::{AsRawFd, BorrowedFd};
    use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering::SeqCst};
    use std::time::Duration;

    use nix::libc;
    use nix::sys::signal::{
        SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
    };
    use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
    use nix::time::ClockId;

    /// Nothing else here uses it, and by default it is ignored.
    const SIGNAL: Signal = Signal::SIGURG;

    /// Laid out as `iovec`.
    #[repr(C)]
    struct Buffer {
        start: AtomicPtr<u8>,
        length: AtomicUsize,
    }

    thread_local! {
        /// Constant and without a destructor, so that reaching it in a signal's handler runs no code.
        static BUFFER: Buffer = const {
            Buffer { start: AtomicPtr::new(std::ptr::null_mut()), length: AtomicUsize::new(0) }
        };
        static TIMER: RefCell<Option<Timer>> = const { RefCell::new(None) };
    }

    extern "C" fn empty_buffer(_: libc::c_int) {
        BUFFER.with(|buffer| buffer.length.store(0, SeqCst));
    }

    fn timer_for_this_thread() -> nix::Result<Timer> {
        let handler = SigHandler::Handler(empty_buffer);
        // SAFETY: the handler only stores to an atomic, and the previous one is not used.
        unsafe {
            sigaction(SIGNAL, &SigAction::new(handler, SaFlags::SA_RESTART, SigSet::empty()))
        }?;
        // Whoever started this process may have blocked it.
        SigSet::from(SIGNAL).thread_unblock()?;
        // `nix` offers `SigevThreadId` only with some C libraries, though it is the kernel's.
        let mut event =
            SigEvent::new(SigevNotify::SigevSignal { signal: SIGNAL, si_value: 0 }).sigevent();
        event.sigev_notify = libc::SIGEV_THREAD_ID;
        event.sigev_notify_thread_id = nix::unistd::gettid().as_raw();
        Timer::new(ClockId::CLOCK_BOOTTIME, SigEvent::from(&event))
    }

    /// Writes nothing if the alarm rings first, or cannot be set.
    pub fn write(
        socket: BorrowedFd<'_>,
        bytes: &[u8],
        since_boot: Duration,
        look: impl Fn() -> io::Result<()>,
    ) -> io::Result<usize> {
        BUFFER.with(|buffer| {
            buffer.start.store(bytes.as_ptr().cast_mut(), SeqCst);
            buffer.length.store(bytes.len(), SeqCst);
            if !set_timer(since_boot) {
                return Ok(0);
            }
            let written = look().and_then(|()| {
                let vector = std::ptr::from_ref(buffer).cast();
                // SAFETY: `vector` is one `iovec`, for all of `bytes` or for none, which is only read.
                let written = unsafe { libc::writev(socket.as_raw_fd(), vector, 1) };
                usize::try_from(written).map_err(|_| io::Error::last_os_error())
            });
            set_timer(Duration::ZERO);
            written
        })
    }

    /// To a reading of the boot clock. Zero stops it.
    fn set_timer(moment: Duration) -> bool {
        let (moment, absolute) =
            (Expiration::OneShot(moment.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME);
        with_timer(|timer| timer.set(moment, absolute)).is_ok()
    }

    pub fn with_timer(act: impl FnOnce(&mut Timer) -> nix::Result<()>) -> nix::Result<()> {
        TIMER.with_borrow_mut(|kept| {
            // Timers count against a limit that all the user's processes share, so a failure may pass.
            let timer = kept.take().map_or_else(timer_for_this_thread, Ok);
            act(kept.insert(timer.inspect_err(|_| WAS_DENIED.store(true, SeqCst))?))
        })
    }

    static WAS_DENIED: AtomicBool = AtomicBool::new(false);

    pub fn retry_after_denial() -> nix::Result<()> {
        if WAS_DENIED.load(SeqCst) {
            timer_for_this_thread()?;
            WAS_DENIED.store(false, SeqCst);
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;
    use std::time::{Duration, Instant};

    use super::*;

    fn after(time: Duration) -> Moment {
        Moment::now().advanced_to(Instant::now() + time)
    }

    #[test]
    fn nothing_is_written_once_the_limit_has_passed_on_the_boot_clock_alone() {
        let (near, _far) = UnixStream::pair().unwrap();
        let instant = Instant::now() + Duration::from_secs(600);
        let limit = Moment { instant, ..after(Duration::from_millis(50)) };
        let suspend = || std::thread::sleep(Duration::from_millis(150));
        let after_the_look = write_after_look(&near, b"late", limit, suspend);
        for late in [after_the_look, write_before(&near, b"late", limit)] {
            assert_eq!(late.unwrap_err().kind(), io::ErrorKind::TimedOut);
        }
    }

    #[test]
    fn a_thread_that_is_held_up_after_its_look_at_the_clock_writes_nothing() {
        let (near, mut far) = UnixStream::pair().unwrap();
        let limit = after(Duration::from_millis(200));
        let hold_up = || std::thread::sleep(Duration::from_millis(300));
        let late = write_after_look(&near, b"late", limit, hold_up);
        assert_eq!(late.unwrap_err().kind(), io::ErrorKind::TimedOut);

        let limit = after(Duration::from_secs(600));
        assert_eq!(write_before(&near, b"in time", limit).unwrap(), 7);
        drop(near);
        let mut received = String::new();
        far.read_to_string(&mut received).unwrap();
        assert_eq!(received, "in time");
    }

    #[test]
    fn the_alarm_rings_in_a_thread_that_began_with_all_signals_blocked() {
        let blocked = std::thread::spawn(|| {
            nix::sys::signal::SigSet::all().thread_block().unwrap();
            a_thread_that_is_held_up_after_its_look_at_the_clock_writes_nothing();
        });
        blocked.join().unwrap();
    }
}
