//! A connection to a known peer.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use tokio::net::TcpStream;

use crate::identity::hosts_of;
use crate::link::{Link, LinkEnd};
use crate::records::Inbox;
use crate::silence::SilenceWatch;
use crate::{FrameReceiver, FrameSender, Identity, Pulse, Result, Service};

pub struct Connection {
    pub(crate) socket: TcpStream,
    pub(crate) link: Arc<Link>,
    pub(crate) service: Service,
    /// At the end that dialled, which must notice a dead path and dial again.
    pub(crate) dialled_at: Option<String>,
    pub(crate) peer_certificate: Vec<u8>,
    /// What arrived together with the greeting.
    pub(crate) inbox: Inbox,
}

impl Connection {
    pub fn peer(&self) -> &Identity {
        &self.link.peer
    }

    /// The host names on the certificate that the peer showed.
    pub fn peer_hosts(&self) -> Result<Vec<String>> {
        hosts_of(&self.peer_certificate)
    }

    /// The address that this end dialled, if it did.
    pub fn dialled_at(&self) -> Option<&str> {
        self.dialled_at.as_deref()
    }

    /// What that address stood for, unless the connection goes through a proxy.
    pub fn direct_address(&self) -> Option<SocketAddr> {
        let is_direct = matches!(proxy::Proxy::for_target(self.dialled_at()?), Ok(None));
        self.socket.peer_addr().ok().filter(|_| is_direct)
    }

    /// Only the end that dialled keeps it up.
    pub fn pulse(&self) -> Arc<Pulse> {
        self.link.pulse.clone()
    }

    pub fn peer_ip(&self) -> Result<IpAddr> {
        Ok(self.socket.peer_addr()?.ip().to_canonical())
    }

    /// Closes the connection when it is called, whoever has its halves by then.
    pub fn closer(&self) -> impl FnOnce() + Send + use<> {
        let link = self.link.clone();
        move || link.end(LinkEnd::Closed)
    }

    pub fn service(&self) -> Service {
        self.service
    }

    /// The highest wire version that both ends speak.
    pub fn version(&self) -> u16 {
        self.link.version
    }

    /// From now on it is the caller's runtime that waits for its socket.
    pub fn moved_here(self) -> Result<Connection> {
        Ok(Connection { socket: TcpStream::from_std(self.socket.into_std()?)?, ..self })
    }

    /// A received frame over `max_frame` bytes ends the connection.
    ///
    /// Dropping every sender ends the peer's stream after the frames already queued. Receiving
    /// goes on until the peer does the same.
    pub fn split(self, max_frame: usize) -> (FrameSender, FrameReceiver) {
        let (read_half, write_half) = self.socket.into_split();
        let sender = FrameSender::start(write_half, self.link.clone());
        let watch = self.dialled_at.is_some().then(SilenceWatch::new);
        (sender, FrameReceiver::new(read_half, self.link, watch, max_frame, self.inbox))
    }
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} connection with {}", self.service, self.peer())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use nix::{libc, setsockopt_impl, sockopt_impl};
    use spectra::LabId;
    use tokio::io::AsyncWriteExt;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Authority, Endpoint, NetError, Received, Role};

    sockopt_impl!(LowestTtl, SetOnly, libc::IPPROTO_IP, libc::IP_MINTTL, u32);

    async fn lab_and_leaf() -> (Connection, Connection) {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let members = [Identity::lab("n", LabId(1), "lab"), Identity::node(Role::Aggregator, "a")];
        let [lab, leaf] = members.map(|identity| {
            let credentials = authority.issue(&identity, &[]).unwrap();
            Endpoint::new(&credentials.save(&folder.path().join(&identity.name)).unwrap()).unwrap()
        });
        let mut listener = leaf.listen("127.0.0.1:0").await.unwrap();
        let dialled = lab.dial(&listener.local_addr().to_string(), Service::Search).await;
        (dialled.unwrap(), listener.accept().await)
    }

    #[tokio::test]
    async fn a_dead_path_is_noticed_before_the_kernel_gives_up_even_after_a_write() {
        let (lab, leaf) = lab_and_leaf().await;
        // From now on the kernel drops all that comes to either end, without a word.
        for socket in [&lab.socket, &leaf.socket] {
            nix::sys::socket::setsockopt(socket, LowestTtl, &255).unwrap();
        }
        let (sender, mut receiver) = lab.split(100);
        sleep(Duration::from_secs(2)).await;
        sender.try_send(Bytes::from("news")).unwrap();
        // The kernel's own time-out would be an error of the socket, 8 s after that write.
        assert!(matches!(receiver.next().await, Err(NetError::TimedOut)));
    }

    #[tokio::test]
    async fn a_peer_that_only_does_not_run_keeps_its_link() {
        let kept_after_sending = async |bytes| {
            let (lab, _leaf) = lab_and_leaf().await;
            let (sender, mut receiver) = lab.split(100);
            sender.try_send(vec![0; bytes].into()).unwrap();
            timeout(Duration::from_secs(5), receiver.next()).await.is_err()
        };
        assert_eq!(tokio::join!(kept_after_sending(1), kept_after_sending(16 << 20)), (true, true));
    }

    #[tokio::test]
    async fn frames_of_any_length_stay_whole_while_their_buffer_is_read_into() {
        let (lab, leaf) = lab_and_leaf().await;
        let ((sender, _unread), (_idle, mut receiver)) = (lab.split(0), leaf.split(4 << 20));
        let kilobytes = [0, 16, 23, 24, 100, 224, 256, 1, 3000, 30, 257, 255, 0];
        let lengths = (0..9).flat_map(|more| kilobytes.map(|it| it * 1024 + more));
        let frame = |length| Bytes::from_iter((0..length).map(|at| ((at + length) % 251) as u8));
        let frames = Vec::from_iter(lengths.map(frame));
        for is_kept in [true, false] {
            let send = async {
                for frame in &frames {
                    sender.send(frame.clone()).await.unwrap();
                }
            };
            let receive = async {
                let mut kept = Vec::new();
                for sent in &frames {
                    let frame = receiver.next().await.unwrap().unwrap();
                    assert!(frame == sent);
                    kept.extend(is_kept.then_some(frame));
                }
                kept
            };
            assert!(tokio::join!(send, receive).1 == frames || !is_kept);
        }
    }

    #[tokio::test]
    async fn the_first_half_of_a_frame_is_a_sign_of_life() {
        let (mut lab, leaf) = lab_and_leaf().await;
        let (_sender, mut receiver) = leaf.split(100);
        let halves =
            [(&b"\x04\0\0\0ab"[..], Received::Part), (b"cd", Received::Frame("abcd".into()))];
        for (half, expected) in halves {
            let mut sealed = Vec::new();
            lab.link.records.lock().seal(&mut sealed, |record| record.extend(half)).unwrap();
            lab.socket.write_all(&sealed).await.unwrap();
            let received = timeout(Duration::from_secs(5), receiver.next_or_part()).await;
            assert_eq!(received.unwrap().unwrap(), Some(expected));
        }
    }
}
