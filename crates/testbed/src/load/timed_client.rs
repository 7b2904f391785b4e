//! An HTTP client that times each reply at its socket.
//!
//! The client shares its cores with the mesh, and may read an answer long after it came. So the
//! time runs from just before the request's first write to the kernel's stamp on the reply's last
//! byte. That is never less than the gateway took.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context as _;
use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Uri, header};
use hyper_util::rt::TokioIo;
use net::http::receive_timestamped;
use nix::sys::socket::{MsgFlags, setsockopt, sockopt};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_rustls::TlsConnector;

use crate::http::{self, Http, IDLE_LIMIT, NoReply, Reply};

/// Room for a whole answer, whose last byte would otherwise wait for the client to read its first.
const RECEIVE_BYTES: u32 = 1 << 20;

pub struct TimedClient {
    url: String,
    tls: TlsConnector,
    idle: Mutex<Vec<(Line, Instant)>>,
}

struct Line {
    sender: SendRequest<Full<Bytes>>,
    stamps: Arc<Mutex<Stamps>>,
}

#[derive(Default)]
struct Stamps {
    first_sent: Option<SystemTime>,
    last_received: Option<SystemTime>,
}

impl TimedClient {
    /// It trusts the certificates that `http` does.
    pub fn new(url: &str, http: &Http) -> TimedClient {
        TimedClient { url: url.to_owned(), tls: http.tls.clone().into(), idle: Mutex::default() }
    }

    /// The reply, and how long it took.
    pub async fn post(
        &self,
        path: &str,
        token: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<(Reply, Duration), NoReply> {
        http::within(limit, async {
            let mut request = http::request(Method::POST, path, token, body)?;
            let url: Uri = self.url.parse()?;
            let address = url.authority().context("the gateway's URL has no host")?.as_str();
            request.headers_mut().insert(header::HOST, address.parse()?);
            let (response, line) = loop {
                let (mut line, is_new) = match self.reuse() {
                    Some(line) => (line, false),
                    None => (self.dial(&url, address).await?, true),
                };
                // An idle line may have been closed. Only what was never written is sent again.
                let _ = line.sender.ready().await;
                match line.sender.try_send_request(request).await {
                    Ok(response) => break (response, line),
                    Err(mut error) => match error.take_message().filter(|_| !is_new) {
                        Some(unsent) => request = unsent,
                        None => return Err(error.into_error().into()),
                    },
                }
            };
            let reply = Reply::read(response).await?;
            let Stamps { first_sent, last_received } = std::mem::take(&mut *lock(&line.stamps));
            let Some((sent, received)) = first_sent.zip(last_received) else {
                anyhow::bail!("a reply came before the request");
            };
            lock(&self.idle).push((line, Instant::now()));
            Ok((reply, received.duration_since(sent)?))
        })
        .await
    }

    fn reuse(&self) -> Option<Line> {
        let mut idle = lock(&self.idle);
        idle.retain(|(_, since)| since.elapsed() < IDLE_LIMIT);
        idle.pop().map(|(line, _)| line)
    }

    async fn dial(&self, url: &Uri, address: &str) -> anyhow::Result<Line> {
        let address = lookup_host(address).await?.next().context("the gateway has no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        socket.set_recv_buffer_size(RECEIVE_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        let (socket, stamps) = (socket.connect(address).await?, Arc::<Mutex<_>>::default());
        let stream = StampedStream { socket, stamps: stamps.clone() };
        let sender = if url.scheme_str() == Some("https") {
            let name =
                ServerName::try_from(url.host().unwrap_or_default().trim_matches(['[', ']']))?;
            speak_http(self.tls.connect(name.to_owned(), stream).await?).await?
        } else {
            speak_http(stream).await?
        };
        // The request's time begins after the handshake, in which this client may have been slow.
        *lock(&stamps) = Stamps::default();
        Ok(Line { sender, stamps })
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> hyper::Result<SendRequest<Full<Bytes>>> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

fn lock<T>(shared: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().expect("no holder panics")
}

struct StampedStream {
    socket: TcpStream,
    stamps: Arc<Mutex<Stamps>>,
}

impl StampedStream {
    /// Bytes that the kernel did not date count as having come just now.
    fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let (bytes, came) = receive_timestamped(&self.socket, buffer, MsgFlags::empty())?;
        if bytes > 0 {
            lock(&self.stamps).last_received = Some(came.unwrap_or_else(SystemTime::now));
        }
        Ok(bytes)
    }
}

impl AsyncRead for StampedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(context))?;
            let receive = || self.receive(buffer.initialize_unfilled());
            match self.socket.try_io(Interest::READABLE, receive) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                received => return Poll::Ready(received.map(|bytes| buffer.advance(bytes))),
            }
        }
    }
}

impl AsyncWrite for StampedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_write_ready(context))?;
        lock(&self.stamps).first_sent.get_or_insert_with(SystemTime::now);
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc::channel;
    use std::thread::sleep;

    use super::*;

    const DELAY: Duration = Duration::from_millis(300);

    #[tokio::test]
    async fn a_servers_delay_counts_to_its_last_byte_and_the_clients_own_does_not() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // The kernel starts dating packets in the background.
        setsockopt(&listener, sockopt::ReceiveTimestamp, &true).unwrap();
        sleep(DELAY);
        let client = TimedClient::new(
            &format!("http://{}", listener.local_addr().unwrap()),
            &Http::default(),
        );
        let (asked, mut was_asked) = tokio::sync::mpsc::unbounded_channel();
        let (answered, was_answered) = channel();
        std::thread::spawn(move || {
            let mut socket = listener.accept().unwrap().0;
            socket.set_nodelay(true).unwrap();
            while socket.read(&mut [0; 4096]).unwrap() > 0 {
                asked.send(()).unwrap();
                socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{").unwrap();
                sleep(DELAY);
                socket.write_all(b"}").unwrap();
                answered.send(Instant::now()).unwrap();
            }
        });
        // The second time is on a line that has been used.
        for _ in 0..2 {
            let start = Instant::now();
            let dawdle = async {
                was_asked.recv().await;
                let written = was_answered.recv().unwrap();
                sleep(DELAY);
                written
            };
            let post = client.post("/", "", Bytes::new(), Duration::from_secs(60));
            let (reply, written) = tokio::join!(post, dawdle);
            let (reply, took) = reply.unwrap();
            assert_eq!(reply.body, "{}");
            assert!((DELAY..=written - start).contains(&took), "{took:?}");
        }
    }
}
