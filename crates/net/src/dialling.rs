//! From a host's name to one connection, though a name server or some of its addresses are silent.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use proxy::{Proxy, TunnelError};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{NetError, Result, socket};

pub(crate) const NO_ADDRESS: &str = "it has no address";
pub(crate) const NO_ANSWER: &str = "it did not answer in time";

/// After this, a name's last known addresses are used, while the look-up goes on.
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(500);
/// Each address has so long to itself before the next is tried as well, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);

/// What each name that this node dials last stood for.
#[derive(Clone, Default)]
pub(crate) struct KnownHosts(Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>);

pub(crate) fn unreachable(address: &str, problem: impl ToString) -> NetError {
    NetError::Dial { address: address.into(), problem: problem.to_string() }
}

impl KnownHosts {
    /// Connects to `address`, through its proxy if it has one, and `secure`s the connection. Also
    /// says when the `limit` ends, which begins once the name has been looked up.
    pub async fn reach<T, Securing: Future<Output = Result<T>>>(
        &self,
        address: &str,
        limit: Duration,
        secure: impl Fn(TcpStream) -> Securing,
    ) -> Result<(T, Instant)> {
        let at_proxy = |problem| NetError::Proxy { address: address.into(), problem };
        let proxy = &Proxy::for_target(address).map_err(|error| at_proxy(error.to_string()))?;
        let failed = |error: io::Error| match proxy {
            Some(proxy) => at_proxy(format!("{proxy} {}", TunnelError::from(error))),
            None if error.kind() == io::ErrorKind::ConnectionRefused => {
                NetError::NotListening(address.into())
            }
            None => unreachable(address, error),
        };
        let first_hop = proxy.as_ref().map_or(address, Proxy::address);
        let (found, secure) = (self.resolve(first_hop).await.map_err(failed)?, &secure);
        let attempt = |each| async move {
            let mut socket = socket::connect(each).await.map_err(failed)?;
            if let Some(proxy) = proxy
                && let Err(error) = proxy.tunnel(&mut socket, address).await
            {
                let problem = format!("{proxy} {error}");
                let is_beyond = matches!(error, TunnelError::Failed(_));
                return Err(if is_beyond {
                    unreachable(address, problem)
                } else {
                    at_proxy(problem)
                });
            }
            secure(socket).await.map_err(|error| match (proxy, error) {
                (Some(proxy), NetError::Tls(error @ rustls::Error::InvalidCertificate(_))) => {
                    at_proxy(format!(
                        "{error}; if {proxy} inspects TLS, ask its operator to exempt this host"
                    ))
                }
                (_, error) => error,
            })
        };
        let deadline = Instant::now() + limit;
        let first = timeout_at(deadline, race(found, attempt)).await.map_err(|_| match proxy {
            Some(proxy) => unreachable(address, format!("{NO_ANSWER} through {proxy}")),
            None => unreachable(address, NO_ANSWER),
        })?;
        Ok((first.ok_or_else(|| unreachable(address, NO_ADDRESS))??, deadline))
    }

    /// The system's resolver has its own time limits, and waits 5 s for each silent server.
    async fn resolve(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        let name = host.to_owned();
        self.resolve_by(host, async { Ok(tokio::net::lookup_host(name).await?.collect()) }).await
    }

    async fn resolve_by(
        &self,
        host: &str,
        look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let (hosts, name) = (self.0.clone(), host.to_owned());
        let mut looking_up = tokio::spawn(async move {
            look_up.await.inspect(|found| drop(hosts.lock().insert(name, found.clone())))
        });
        if let Ok(found) = timeout(LOOK_UP_PATIENCE, &mut looking_up).await {
            return found?;
        }
        let known = self.0.lock().get(host).cloned();
        match known {
            Some(addresses) => Ok(addresses),
            None => looking_up.await?,
        }
    }
}

/// The first attempt that succeeds, or the last failure. `None` if there is no address.
async fn race<T, E, Attempt: Future<Output = Result<T, E>>>(
    addresses: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> Attempt,
) -> Option<Result<T, E>> {
    race_with(HEAD_START, addresses, attempt).await
}

pub(crate) async fn race_with<To, T, E, Attempt: Future<Output = Result<T, E>>>(
    head_start: Duration,
    addresses: Vec<To>,
    attempt: impl Fn(To) -> Attempt,
) -> Option<Result<T, E>> {
    let (mut untried, mut under_way) = (addresses.into_iter(), FuturesUnordered::new());
    loop {
        under_way.extend(untried.next().map(&attempt));
        let has_untried = untried.len() > 0;
        tokio::select! {
            outcome = under_way.next() => match outcome? {
                Err(_) if has_untried || !under_way.is_empty() => {}
                outcome => return Some(outcome),
            },
            () = sleep(head_start), if has_untried => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ports: &[u16]) -> Vec<SocketAddr> {
        ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_does_not_keep_the_next_from_being_tried() {
        let attempt = |address: SocketAddr| async move {
            match address.port() {
                1 => std::future::pending().await,
                2 => Err("refused"),
                port => Ok(port),
            }
        };
        let outcome = timeout(Duration::from_secs(1), race(at(&[1, 2, 3]), attempt)).await;
        assert_eq!(outcome, Ok(Some(Ok(3))));
        assert_eq!(race(at(&[2, 2]), attempt).await, Some(Err("refused")));
        assert_eq!(race(at(&[]), attempt).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_name_server_is_waited_for_once_and_a_move_is_still_noticed() {
        let (hosts, slow) = (KnownHosts::default(), Duration::from_secs(6));
        let says = |port| async move {
            sleep(slow).await;
            Ok(at(&[port]))
        };
        assert_eq!(hosts.resolve_by("leaf", says(1)).await.unwrap(), at(&[1]));
        let began = Instant::now();
        assert_eq!(hosts.resolve_by("leaf", says(2)).await.unwrap(), at(&[1]));
        assert!(began.elapsed() < Duration::from_secs(1));
        sleep(slow).await;
        assert_eq!(hosts.resolve_by("leaf", says(2)).await.unwrap(), at(&[2]));
    }
}
