//! Keeps BBR in its start-up phase for as long as the path has room.
//!
//! Once BBR has left start-up, it paces a connection at the best rate of its last ten round trips.
//! That suits a sender who always has more to send. Ours send a burst now and then, so that rate is
//! what they happened to offer, or a fraction of it, and the next burst waits in the kernel on an
//! empty link. Start-up does not hold bursts back, but neither does it yield to others. So BBR is
//! started anew every few round trips, which keeps its window, until the path shows that it is
//! full. Then it is left alone, for longer each time, and paced as if it had left start-up, which
//! between bursts it may never do. `journal/real-network.md` has the numbers.

use std::time::{Duration, Instant};

use tokio::net::TcpStream;

/// BBR needs three round trips to leave start-up. On a short path, bursts set the pace.
const LOOK_EVERY_ROUND_TRIPS: u32 = 2;
const LOOK_EVERY_AT_LEAST: Duration = Duration::from_millis(100);
/// A full path loses more than one segment in this many, and more than a stray few,
const FULL_LOSES_ONE_IN: u32 = 50;
const STRAY_LOSSES: u32 = 2;
/// or queues segments for half a round trip and this much, while more are waiting to be sent.
const STRAY_DELAY: Duration = Duration::from_millis(5);
/// The first pause is short, because a busy machine can look like a full path for a moment.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(64);
/// A path that is full again this soon after a pause gets a longer one.
const STILL_FULL_WITHIN: Duration = Duration::from_secs(3);

/// What the kernel knows of a connection.
#[derive(Clone, Copy, Debug, Default)]
struct TcpStats {
    /// Smoothed.
    round_trip: Duration,
    least_round_trip: Duration,
    /// Both count from the connection's start, and wrap.
    segments_sent: u32,
    segments_sent_again: u32,
    has_unsent: bool,
    is_repairing_loss: bool,
    since_last_ack: Duration,
    unanswered_probes: u8,
    has_unacknowledged: bool,
}

impl TcpStats {
    fn shows_full_path(&self, earlier: &TcpStats) -> bool {
        let sent = self.segments_sent.wrapping_sub(earlier.segments_sent);
        let lost = self.segments_sent_again.wrapping_sub(earlier.segments_sent_again);
        let is_queued = self.round_trip > self.least_round_trip * 3 / 2 + STRAY_DELAY;
        lost > STRAY_LOSSES + sent / FULL_LOSES_ONE_IN || (is_queued && self.has_unsent)
    }
}

/// As the kernel has measured it, if it tells.
pub(crate) fn round_trip(socket: &TcpStream) -> Option<Duration> {
    kernel::read(socket).map(|stats| stats.round_trip)
}

/// For how long the peer's machine has not answered. One whose process does not read is probed ever
/// more rarely, so a long quiet without a second probe is no silence.
pub(crate) fn silence_of(socket: &TcpStream) -> Option<Duration> {
    let stats = kernel::read(socket)?;
    let is_overdue = stats.has_unacknowledged || stats.unanswered_probes > 1;
    (is_overdue || !stats.has_unsent).then_some(stats.since_last_ack)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum BbrAction {
    Restart,
    Wait,
    /// The path is full, or lately was.
    Yield,
}

/// Decides when one connection's BBR starts anew.
pub(crate) struct BbrRestarts {
    next_look: Instant,
    last_stats: TcpStats,
    /// The end and the length of the latest pause.
    pause: Option<(Instant, Duration)>,
}

impl BbrRestarts {
    /// Absent on loopback, and wherever the kernel did not grant BBR.
    pub fn of(socket: &TcpStream) -> Option<Self> {
        let is_remote = socket.peer_addr().is_ok_and(|peer| !peer.ip().is_loopback());
        (is_remote && kernel::runs_bbr(socket)).then(|| Self::new(Instant::now()))
    }

    fn new(now: Instant) -> Self {
        Self { next_look: now, last_stats: TcpStats::default(), pause: None }
    }

    /// Call it before each burst. Most calls only read the clock.
    pub fn before_burst(&mut self, socket: &TcpStream) {
        let now = Instant::now();
        if now < self.next_look {
            return;
        }
        match kernel::read(socket).map(|stats| self.judge(stats, now)) {
            Some(BbrAction::Restart) => kernel::restart_bbr(socket),
            Some(BbrAction::Yield) => kernel::cap_pacing(socket),
            Some(BbrAction::Wait) | None => {}
        }
    }

    fn judge(&mut self, stats: TcpStats, now: Instant) -> BbrAction {
        self.next_look = now + (stats.round_trip * LOOK_EVERY_ROUND_TRIPS).max(LOOK_EVERY_AT_LEAST);
        let earlier = std::mem::replace(&mut self.last_stats, stats);
        if self.pause.is_some_and(|(end, _)| now < end) {
            return BbrAction::Yield;
        }
        if stats.shows_full_path(&earlier) {
            let length = match self.pause {
                Some((end, length)) if now < end + STILL_FULL_WITHIN => length * PAUSE_GROWTH,
                _ => FIRST_PAUSE,
            };
            let length = length.min(LONGEST_PAUSE);
            self.pause = Some((now + length, length));
            return BbrAction::Yield;
        }
        // During a repair the window is small, and a new BBR would not know what it was before.
        if stats.is_repairing_loss { BbrAction::Wait } else { BbrAction::Restart }
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::time::Duration;

    use nix::sys::socket::{getsockopt, setsockopt};
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
    use socket2::SockRef;
    use tokio::net::TcpStream;

    use super::TcpStats;

    /// `struct tcp_info` as far as Linux 4.9 has it, which is the first with BBR.
    type Words = [u32; 40];
    const STATES: usize = 0;
    const UNACKED: usize = 6;
    const LAST_DATA_RECV: usize = 13;
    const LAST_ACK_RECV: usize = 14;
    const RTT: usize = 17;
    const TOTAL_RETRANS: usize = 25;
    const NOTSENT_BYTES: usize = 36;
    const MIN_RTT: usize = 37;
    const DATA_SEGS_OUT: usize = 39;
    /// The only state above it is that after a time-out.
    const CA_RECOVERY: u8 = 3;

    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Words);
    // `struct tcp_bbr_info` begins with the halves of its estimate, in bytes a second.
    sockopt_impl!(BbrInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_CC_INFO, [u32; 2]);
    sockopt_impl!(MaxPacingRate, Both, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);

    pub fn runs_bbr(socket: &TcpStream) -> bool {
        SockRef::from(socket).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
    }

    pub fn read(socket: &TcpStream) -> Option<TcpStats> {
        let words = getsockopt(socket, TcpInfo).ok()?;
        let [_, ca_state, _, unanswered_probes] = words[STATES].to_ne_bytes();
        Some(TcpStats {
            round_trip: Duration::from_micros(words[RTT].into()),
            least_round_trip: Duration::from_micros(words[MIN_RTT].into()),
            segments_sent: words[DATA_SEGS_OUT],
            segments_sent_again: words[TOTAL_RETRANS],
            has_unsent: words[NOTSENT_BYTES] > 0,
            is_repairing_loss: ca_state >= CA_RECOVERY,
            since_last_ack: Duration::from_millis(
                words[LAST_ACK_RECV].min(words[LAST_DATA_RECV]).into(),
            ),
            unanswered_probes,
            has_unacknowledged: words[UNACKED] > 0,
        })
    }

    /// Asking for the algorithm in use does nothing, and Reno is the one that is always allowed.
    pub fn restart_bbr(socket: &TcpStream) {
        let _ = setsockopt(socket, MaxPacingRate, &u32::MAX);
        let options = SockRef::from(socket);
        let _ = options.set_tcp_congestion(b"reno");
        let _ = options.set_tcp_congestion(b"bbr");
    }

    /// To a quarter above BBR's estimate, which is the most that it sends after start-up.
    pub fn cap_pacing(socket: &TcpStream) {
        if runs_bbr(socket)
            && let Ok([estimate @ 1..=u32::MAX, 0]) = getsockopt(socket, BbrInfo)
        {
            let _ = setsockopt(socket, MaxPacingRate, &estimate.saturating_add(estimate / 4));
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use tokio::net::TcpStream;

    use super::TcpStats;

    pub fn runs_bbr(_: &TcpStream) -> bool {
        false
    }

    pub fn read(_: &TcpStream) -> Option<TcpStats> {
        None
    }

    pub fn restart_bbr(_: &TcpStream) {}

    pub fn cap_pacing(_: &TcpStream) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// The times, in tenths of a second, at which BBR is restarted on a path of 40 ms that carries
    /// 1,000 segments in each tenth. `disturb` changes a tenth's figures.
    fn restarts(tenths: u32, disturb: impl Fn(u32, &mut TcpStats)) -> Vec<u32> {
        let start = Instant::now();
        let (mut restarts, mut lost) = (BbrRestarts::new(start), 0);
        let is_due = |&tenth: &u32| {
            let mut stats = TcpStats {
                round_trip: ms(41),
                least_round_trip: ms(40),
                segments_sent: 1000 * (tenth + 1),
                segments_sent_again: lost + 1,
                ..TcpStats::default()
            };
            disturb(tenth, &mut stats);
            lost = stats.segments_sent_again;
            restarts.judge(stats, start + ms(100) * tenth) == BbrAction::Restart
        };
        (0..tenths).filter(is_due).collect()
    }

    #[test]
    fn neither_random_loss_nor_a_late_reader_nor_a_backlog_alone_means_a_full_path() {
        assert_eq!(restarts(50, |_, _| {}).len(), 50);
        assert_eq!(restarts(50, |_, stats| stats.round_trip = ms(80)).len(), 50);
        assert_eq!(restarts(50, |_, stats| stats.has_unsent = true).len(), 50);
    }

    #[test]
    fn a_repair_is_not_interrupted() {
        assert_eq!(restarts(4, |tenth, stats| stats.is_repairing_loss = tenth == 2), [0, 1, 3]);
    }

    #[test]
    fn a_path_that_stays_full_is_left_alone() {
        assert_eq!(restarts(2000, |_, stats| stats.segments_sent_again += 50).len(), 0);
        let queued = |_, it: &mut TcpStats| (it.round_trip, it.has_unsent) = (ms(80), true);
        assert_eq!(restarts(2000, queued).len(), 0);
    }

    #[test]
    fn a_path_that_each_restart_fills_is_tried_ever_more_rarely() {
        let expected = [0, 11, 52, 213, 854, 1495];
        let after_a_restart = |tenth: u32, stats: &mut TcpStats| {
            stats.segments_sent_again +=
                300 * u32::from(expected.map(|at| at + 1).contains(&tenth));
        };
        assert_eq!(restarts(2000, after_a_restart), expected);
    }

    #[test]
    fn troubles_that_lie_far_apart_cost_a_second_each() {
        let now_and_then = |tenth: u32, stats: &mut TcpStats| {
            stats.segments_sent_again += 300 * u32::from(tenth % 100 == 5);
        };
        assert_eq!(restarts(1000, now_and_then).len(), 900);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_kernels_figures_are_read_from_the_right_places() {
        use nix::sys::socket::{getsockopt, setsockopt};

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let _unread = listener.accept().await.unwrap();
        let has_bbr = socket2::SockRef::from(&socket).set_tcp_congestion(b"bbr").is_ok();
        assert_eq!(kernel::runs_bbr(&socket), has_bbr);
        assert!(BbrRestarts::of(&socket).is_none(), "loopback is left alone");

        socket.writable().await.unwrap();
        socket.try_write(b"one segment").unwrap();
        let first = kernel::read(&socket).unwrap();
        assert_eq!((first.segments_sent - first.segments_sent_again, first.has_unsent), (1, false));
        assert!(Duration::ZERO < first.least_round_trip);
        assert!(first.least_round_trip <= first.round_trip && first.round_trip < ms(60_000));

        while socket.try_write(&[0; 1 << 16]).is_ok() {}
        assert!(kernel::read(&socket).unwrap().has_unsent);
        let cap = || getsockopt(&socket, kernel::MaxPacingRate).unwrap();
        kernel::cap_pacing(&socket);
        assert!(has_bbr || cap() == u32::MAX, "only BBR has an estimate");
        setsockopt(&socket, kernel::MaxPacingRate, &1000).unwrap();
        kernel::restart_bbr(&socket);
        assert_eq!(cap(), u32::MAX);
        assert_eq!(kernel::runs_bbr(&socket), has_bbr);
    }
}
