//! A response that is written whole and in time, or else is refused.
//!
//! A handler can only look at the clock before it returns. On a starved machine its thread may then
//! wait seconds for a core. So such a response is gathered here, below TLS, and goes to the kernel
//! in one [timed write](super::timed_write). Until then none of it has left, and it can be taken back.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::http::Response;
use parking_lot::{Mutex, RwLock};
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::boot_clock::Moment;
use super::timed_write::write_before;

/// Each write shares it until its witnesses have been told.
static WRITING: RwLock<()> = RwLock::new(());
const LONGEST_WAIT_FOR_WITNESSES: Duration = Duration::from_millis(200);

/// An extension of a response. From `at` on, `refusal` goes in its place and the connection is
/// closed. A response that has been begun is finished, so it should [fit its socket](super::Outlet).
#[derive(Clone)]
pub struct Expiry {
    pub at: Instant,
    pub refusal: &'static Response<String>,
    /// Each is told the response's fate once, unless the client goes away first.
    pub witnesses: Vec<Arc<dyn Fn(Fate) + Send + Sync>>,
}

/// What became of a response with an [`Expiry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Written,
    /// It was replaced by its refusal.
    Expired,
}

/// Waits until witnesses know of every response that a client may have read by now.
pub fn wait_for_witnesses() {
    drop(WRITING.try_write_for(LONGEST_WAIT_FOR_WITNESSES));
}

/// The expiry of the response that is about to be written, and when its request was read.
pub(crate) type NextExpiry = Arc<Mutex<Option<(Expiry, Moment)>>>;

/// A response that expired before any of it had left.
pub(crate) struct TakenBack {
    /// As it would have gone into the socket.
    pub unsent: Vec<u8>,
    pub refusal: Vec<u8>,
}

/// Holds one connection's expiring response, from its first byte until it is flushed.
#[derive(Default)]
pub(crate) struct Gatherer {
    pub next: NextExpiry,
    gathered: Option<Gathered>,
    /// A refusal must not land inside an earlier response that a client has left unread.
    is_inside_response: bool,
}

struct Gathered {
    expiry: Expiry,
    asked: Moment,
    bytes: Vec<u8>,
    written: usize,
    follows_whole_response: bool,
}

impl Gatherer {
    /// Takes these bytes and returns their number, if they belong to a response that expires.
    pub fn poll_gather(
        &mut self,
        socket: &TcpStream,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<Option<usize>>> {
        if !self.is_inside_response {
            ready!(self.poll_write_out(socket, context))?;
        }
        let follows_whole_response = !std::mem::replace(&mut self.is_inside_response, true);
        if let Some((expiry, asked)) = self.next.lock().take() {
            let bytes = Vec::new();
            self.gathered.get_or_insert(Gathered {
                expiry,
                asked,
                bytes,
                written: 0,
                follows_whole_response,
            });
        }
        Poll::Ready(Ok(self.gathered.as_mut().map(|Gathered { bytes, .. }| {
            let length = slices.iter().map(|slice| slice.len()).sum();
            bytes.reserve(length);
            slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
            length
        })))
    }

    /// Call it at a flush, which is where a response ends.
    pub fn poll_write_out(
        &mut self,
        socket: &TcpStream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        self.is_inside_response = false;
        while let Some(Gathered { expiry, asked, bytes, written, .. }) = &mut self.gathered {
            ready!(socket.poll_write_ready(context))?;
            let write = || match *written {
                0 => write_before(socket, bytes, asked.advanced_to(expiry.at)),
                _ => socket.try_write(&bytes[*written..]),
            };
            // This kind of lock does not queue behind one who waits for the witnesses.
            let _writing = WRITING.read_recursive();
            match socket.try_io(Interest::WRITABLE, write) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    // The server may flush once more before it gives the connection up.
                    expiry.witnesses.drain(..).for_each(|witness| witness(Fate::Expired));
                    return Poll::Ready(Err(error));
                }
                outcome => *written += outcome?,
            }
            if *written == bytes.len() {
                expiry.witnesses.iter().for_each(|witness| witness(Fate::Written));
                self.gathered = None;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The response that could not be written, if not one byte of it has left.
    pub fn take_back(&mut self) -> Option<TakenBack> {
        let Gathered { expiry, bytes, written, follows_whole_response, .. } =
            self.gathered.take()?;
        (written == 0 && follows_whole_response)
            .then(|| TakenBack { unsent: bytes, refusal: encode(expiry.refusal) })
    }
}

/// The HTTP server has already encoded the late response, so its refusal is encoded here.
fn encode(refusal: &Response<String>) -> Vec<u8> {
    let (status, body) = (refusal.status(), refusal.body());
    let mut text = format!("HTTP/1.1 {status}\r\n");
    for (name, value) in refusal.headers() {
        text += &format!("{name}: {}\r\n", String::from_utf8_lossy(value.as_bytes()));
    }
    format!("{text}connection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
}
