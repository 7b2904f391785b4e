//! The logins that are under way. Anybody can begin one, so they are bounded.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::Problem;
use tokio::time::Instant;

const MOST: usize = 4096;
/// A class may sit behind one address.
const MOST_FROM_ONE_ADDRESS: usize = 64;
/// An attempt holds its place for so long before it has a code, even if it gets none. That also
/// bounds how often a provider that fails is asked.
const WITHOUT_A_CODE: Duration = Duration::from_secs(30);
const LONGEST: Duration = Duration::from_mins(30);

/// Each by the hash of its ticket.
pub(super) struct Attempts<T>(Mutex<HashMap<[u8; 32], Place<T>>>);

struct Place<T> {
    from: IpAddr,
    ends: Instant,
    attempt: Option<Arc<T>>,
}

impl<T> Attempts<T> {
    pub fn new() -> Self {
        Attempts(Mutex::default())
    }

    pub fn reserve(&self, ticket: [u8; 32], from: IpAddr) -> Result<(), Problem> {
        let from = match from.to_canonical() {
            // One machine has all the addresses of its network.
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
            address => address,
        };
        let mut places = self.live();
        let own = places.values().filter(|it| it.from == from).count();
        if places.len() >= MOST || own >= MOST_FROM_ONE_ADDRESS {
            let advice = "too many logins are under way; try again in a few minutes";
            return Err(Problem::too_many_requests(advice).with_retry_after(60));
        }
        places.insert(ticket, Place { from, ends: Instant::now() + WITHOUT_A_CODE, attempt: None });
        Ok(())
    }

    pub fn fill(&self, ticket: [u8; 32], attempt: T, life: Duration) {
        if let Some(place) = self.live().get_mut(&ticket) {
            place.ends = Instant::now() + life.min(LONGEST);
            place.attempt = Some(Arc::new(attempt));
        }
    }

    pub fn get(&self, ticket: [u8; 32]) -> Option<Arc<T>> {
        self.live().get(&ticket)?.attempt.clone()
    }

    pub fn end(&self, ticket: [u8; 32]) {
        self.live().remove(&ticket);
    }

    fn live(&self) -> std::sync::MutexGuard<'_, HashMap<[u8; 32], Place<T>>> {
        let (mut places, now) = (self.0.lock().expect("nothing here panics"), Instant::now());
        places.retain(|_, place| now < place.ends);
        places
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_network_cannot_take_every_place_and_an_expired_attempt_frees_its_own() {
        let attempts = Attempts::new();
        let reserve = |n: u8, from: String| attempts.reserve([n; 32], from.parse().unwrap());
        (0..64).for_each(|n| reserve(n, format!("2001:db8::{n}")).unwrap());
        assert_eq!(reserve(64, "2001:db8::ff".into()).unwrap_err().status, 429);
        reserve(65, "2001:db8:0:1::1".into()).unwrap();
        attempts.fill([0; 32], "brief", Duration::ZERO);
        attempts.fill([1; 32], "lasting", LONGEST);
        assert_eq!([0, 1, 2].map(|n| attempts.get([n; 32])), [None, Some("lasting".into()), None]);
        reserve(64, "2001:db8::ff".into()).unwrap();
    }
}
