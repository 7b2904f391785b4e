//! What keeps TLS from tipping a busy server over.
//!
//! A client whose connections are all waiting opens another, and a handshake costs three times what a
//! refusal does. If the two shared the threads evenly, replies would get slower and bring ever more
//! handshakes. So handshakes give way, and an open connection needs few passes for its body.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;

use super::give_way::{WaitingHandshake, give_way};

/// One for each thread. None is held while a client is waited for.
#[derive(Clone)]
pub(super) struct HandshakeTurns(Arc<Semaphore>);

impl HandshakeTurns {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(tokio::runtime::Handle::current().metrics().num_workers())))
    }

    /// Returns once the earlier handshakes have begun, and the thread has done all else that was ready.
    pub async fn wait(&self) {
        let _waiting = WaitingHandshake::new();
        let _turn = self.0.acquire().await;
        give_way().await;
    }
}

/// A TLS stream gives one record for each read, and each read is a pass through all ready tasks.
pub(super) fn in_large_reads(
    stream: impl AsyncRead + AsyncWrite,
) -> impl AsyncRead + AsyncWrite + Unpin {
    let (reader, writer) = tokio::io::split(stream);
    tokio::io::join(Filling(reader), writer)
}

struct Filling<Reader>(Reader);

impl<Reader: AsyncRead + Unpin> AsyncRead for Filling<Reader> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        loop {
            let before = buffer.remaining();
            match Pin::new(&mut self.0).poll_read(context, buffer) {
                Poll::Ready(Ok(())) if (1..before).contains(&buffer.remaining()) => {}
                // A stream that has failed or ended does so again at the next read.
                _ if buffer.remaining() < room => return Poll::Ready(Ok(())),
                outcome => return outcome,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_read_takes_all_the_records_that_have_come() {
        let mut records = Filling((&b"one "[..]).chain(&b"two"[..]));
        assert_eq!(records.read(&mut [0; 100]).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn an_open_connection_gets_several_passes_between_any_two_handshakes() {
        let (turns, passes) = (HandshakeTurns::new(), Cell::new(0));
        let handshakes = futures::future::join_all((0..20).map(async |_| turns.wait().await));
        let open_connection = async {
            loop {
                passes.set(passes.get() + 1);
                std::thread::sleep(std::time::Duration::from_micros(100));
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { biased; () = open_connection => {}, _ = handshakes => {} }
        assert!(passes.get() >= 20 * 8);
    }
}
