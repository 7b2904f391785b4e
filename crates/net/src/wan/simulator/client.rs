//! The time that a client's request and its reply would take, worked out and not waited for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;

use super::{Line, Path, Pipe, Profile, SlowStart, bytes_per_s};

/// One each for TCP and TLS.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// In windows for each round trip, up and down. Nothing restarts a client's BBR, which soon paces at
/// the rate that it has seen. A gateway's stays in start-up.
const PACING: [f64; 2] = [0.5, 2.89];

/// One HTTPS connection between a researcher and a gateway. The default is one not yet made.
#[derive(Default)]
pub struct ClientConnection {
    /// Up and down.
    windows: Option<[SlowStart; 2]>,
    /// Its own time, which passes only while it is in use.
    clock: Option<Instant>,
}

impl ClientConnection {
    /// The time on the network for a request and a reply of so many bytes. Unless the profile has
    /// `client_transfers`, that is one round trip.
    pub fn exchange(
        &mut self,
        profile: &Profile,
        round_trip: Duration,
        bytes: [usize; 2],
    ) -> Duration {
        self.exchange_with(profile, round_trip, bytes, &mut rand::rng())
    }

    fn exchange_with(
        &mut self,
        profile: &Profile,
        round_trip: Duration,
        bytes: [usize; 2],
        rng: &mut impl Rng,
    ) -> Duration {
        if !profile.client_transfers || round_trip.is_zero() {
            return round_trip;
        }
        let start = self.clock.unwrap_or_else(Instant::now);
        let mut now = start + round_trip * HANDSHAKE_ROUND_TRIPS * self.windows.is_none().into();
        let new_windows = || [(); 2].map(|()| SlowStart::new(profile.initial_window_bytes));
        let windows = self.windows.get_or_insert_with(new_windows);
        for ((window, bytes), pacing) in windows.iter_mut().zip(bytes).zip(PACING) {
            let (shared, rate) = (Pipe::new(f64::INFINITY), bytes_per_s(profile.lab_mbit_per_s));
            let path = Path::new(profile, round_trip, shared.into(), rate);
            let path = Arc::new(Path { slow_start: Mutex::new(window.clone()), ..path });
            let mut line = Line::new(Some(path.clone()));
            line.push_with((), bytes, now, rng);
            now = line.next_arrival().expect("the line has a frame");
            *window = path.slow_start.lock().clone();
            now += round_trip.mul_f64((window.share_used() / pacing).min(1.0));
        }
        self.clock = Some(now + round_trip);
        now - start
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);
    /// A batch of 200 spectra, and its answer.
    const FULL_BATCH: [usize; 2] = [500_000, 290_000];

    /// The medians, in milliseconds, of a connection's first three exchanges.
    fn medians(profile: &Profile, bytes: [usize; 2]) -> [u128; 3] {
        let mut rng = StdRng::seed_from_u64(1);
        let mut connections: Vec<ClientConnection> = (0..201).map(|_| Default::default()).collect();
        [(); 3].map(|()| {
            let mut times: Vec<_> = (connections.iter_mut())
                .map(|it| it.exchange_with(profile, ROUND_TRIP, bytes, &mut rng).as_millis())
                .collect();
            times.sort_unstable();
            times[100]
        })
    }

    #[test]
    fn a_full_batch_takes_within_a_quarter_of_its_time_on_real_packets() {
        // As in `docs/design/wan.md`.
        const REAL: [u128; 3] = [642, 148, 105];
        let simulated = medians(&Profile::measured(), FULL_BATCH);
        for (ms, real) in simulated.into_iter().zip(REAL) {
            assert!(ms.abs_diff(real) <= real / 4, "{simulated:?} against {REAL:?}");
        }
    }

    #[test]
    fn global_charges_one_round_trip_whatever_the_size() {
        assert_eq!(medians(&Profile::global(), FULL_BATCH), [40; 3]);
    }
}
