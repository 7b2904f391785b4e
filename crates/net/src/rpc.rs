//! Typed calls, many at a time over one connection.
//!
//! A request or a reply is one frame: the call's number, then the message, both in postcard.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

use crate::{
    Address, Connection, Endpoint, FrameReceiver, FrameSender, Identity, NetError, Received,
    Result, Service,
};

/// Further requests of a connection wait in its socket.
const MAX_CALLS_SERVED: usize = 256;
/// A connection that has answered nothing for this long is replaced when a call times out: after a
/// partition, a new one gets through long before TCP's backed-off retransmissions do.
const SILENCE: Duration = Duration::from_secs(3);
/// A long reply of which nothing more has come for this long has stalled.
const STALLED: Duration = Duration::from_secs(2);
/// A request shows its sender no progress. One of over a second on this line is *long*.
const THINNEST_LINE_BYTES_PER_S: usize = 8 << 10;
const LONGEST_JOURNEY: Duration = Duration::from_secs(60);

/// Answers the peer's calls concurrently, until it hangs up or sends something malformed.
/// A call that has begun runs to its end, whatever becomes of the connection.
pub async fn serve<Request, Reply, Answer>(
    connection: Connection,
    max_frame: usize,
    mut handler: impl FnMut(Request) -> Answer,
) -> Result<()>
where
    Request: DeserializeOwned,
    Reply: Serialize,
    Answer: Future<Output = Reply> + Send + 'static,
{
    serve_charging(connection, max_frame, |request| handler(request).map(|reply| (reply, ()))).await
}

/// Like [`serve`]. With its reply an answer gives what the peer is charged for it, such as a permit.
/// That is kept until the reply has left this process's queue, or the connection has ended.
pub async fn serve_charging<Request, Reply, Charge, Answer>(
    connection: Connection,
    max_frame: usize,
    mut handler: impl FnMut(Request) -> Answer,
) -> Result<()>
where
    Request: DeserializeOwned,
    Reply: Serialize,
    Charge: Send + 'static,
    Answer: Future<Output = (Reply, Charge)> + Send + 'static,
{
    let (sender, mut receiver) = connection.split(max_frame);
    let calls = Arc::new(Semaphore::new(MAX_CALLS_SERVED));
    loop {
        let permit = calls.clone().acquire_owned().await.expect("the semaphore is never closed");
        let Some(frame) = receiver.next().await? else { return Ok(()) };
        let (number, request): (u64, Request) = decode(&frame).inspect_err(|_| sender.close())?;
        let (answer, sender) = (handler(request), sender.clone());
        tokio::spawn(async move {
            let frame = {
                let (reply, charge) = answer.await;
                ChargedFrame { bytes: encode(number, &reply), _charge: (permit, charge) }
            };
            let _ = sender.send(Bytes::from_owner(frame)).await;
        });
    }
}

struct ChargedFrame<Charge> {
    bytes: Bytes,
    _charge: Charge,
}

impl<Charge> AsRef<[u8]> for ChargedFrame<Charge> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Calls one address. It dials on first use and again after a failure, and never repeats a call.
pub struct Client<Request, Reply> {
    dialer: Arc<Dialer>,
    messages: PhantomData<fn(Request) -> Reply>,
}

struct Dialer {
    endpoint: Endpoint,
    address: Address,
    service: Service,
    max_frame: usize,
    /// Where its connections are read and written, if not where the first call is made.
    threads: Option<Handle>,
    state: tokio::sync::Mutex<DialState>,
    /// The last long request had no quick reply.
    may_be_thin: AtomicBool,
}

#[derive(Default)]
struct DialState {
    channel: Option<Arc<Channel>>,
    /// Outlives the call that began it, whose time limit may be shorter than a handshake.
    dialling: Option<JoinHandle<Result<Arc<Channel>>>>,
}

impl<Request, Reply> Clone for Client<Request, Reply> {
    fn clone(&self) -> Self {
        Self { dialer: self.dialer.clone(), messages: PhantomData }
    }
}

impl<Request: Serialize, Reply: DeserializeOwned> Client<Request, Reply> {
    pub fn new(
        endpoint: Endpoint,
        address: impl Into<Address>,
        service: Service,
        max_frame: usize,
    ) -> Self {
        Self::on_threads(None, endpoint, address, service, max_frame)
    }

    /// Its connections are read and written on these `threads`, whoever makes the calls.
    pub fn on_threads(
        threads: Option<Handle>,
        endpoint: Endpoint,
        address: impl Into<Address>,
        service: Service,
        max_frame: usize,
    ) -> Self {
        let dialer = Dialer {
            threads,
            endpoint,
            address: address.into(),
            service,
            max_frame,
            state: Default::default(),
            may_be_thin: AtomicBool::new(false),
        };
        Self { dialer: Arc::new(dialer), messages: PhantomData }
    }

    pub fn address(&self) -> String {
        self.dialer.address.in_use()
    }

    /// That of the link, which is dialled if need be.
    pub async fn version(&self, limit: Duration) -> Result<u16> {
        let channel = tokio::time::timeout(limit, self.dialer.channel()).await;
        Ok(channel.map_err(|_| NetError::TimedOut)??.sender.version())
    }

    /// `limit` includes any dialling. After an error the peer may or may not have acted.
    pub async fn call(&self, request: &Request, limit: Duration) -> Result<Reply> {
        Ok(self.exchange(request, limit, Duration::ZERO).await?.1)
    }

    /// Like [`Client::call`], but it goes on past `limit` while a long reply keeps coming, or while
    /// a long request may be crossing a thin line. Either may be that of another call, ahead of this one.
    pub async fn call_patiently(&self, request: &Request, limit: Duration) -> Result<Reply> {
        Ok(self.exchange(request, limit, STALLED).await?.1)
    }

    /// Like [`Client::call`], and says who replied.
    pub async fn call_and_identify(
        &self,
        request: &Request,
        limit: Duration,
    ) -> Result<(Identity, Reply)> {
        let (channel, reply) = self.exchange(request, limit, Duration::ZERO).await?;
        Ok((channel.peer.clone(), reply))
    }

    /// For when the wrong node has answered. The next call dials again, and prefers another address.
    pub async fn hang_up(&self) {
        self.dialer.address.doubt();
        self.dialer.state.lock().await.channel.take().inspect(|channel| channel.sender.close());
    }

    /// Each part of a long reply earns the call `grace`, counted from its arrival.
    async fn exchange(
        &self,
        request: &Request,
        limit: Duration,
        grace: Duration,
    ) -> Result<(Arc<Channel>, Reply)> {
        let deadline = tokio::time::Instant::now() + limit;
        let channel = tokio::time::timeout_at(deadline, self.dialer.channel()).await;
        let channel = channel.map_err(|_| NetError::TimedOut)??;
        let (began, (request, reply)) = (Instant::now(), channel.prepare(request));
        let is_long = !grace.is_zero() && request.len() > THINNEST_LINE_BYTES_PER_S;
        // The first gets no more time, so that a peer which has stalled is given up as soon as ever.
        if is_long && self.dialer.may_be_thin.swap(true, Relaxed) {
            channel.allow_time_for(request.len());
        }
        let exchange = async {
            channel.sender.send(request).await.map_err(|_| NetError::Closed)?;
            reply.await.map_err(|_| NetError::Closed)
        };
        let frame = tokio::select! {
            biased;
            frame = exchange => frame?,
            () = channel.overdue(deadline, grace) => {
                if channel.close_if_silent() {
                    self.dialer.endpoint.note_silent_link();
                }
                return Err(NetError::TimedOut);
            }
        };
        if is_long && began.elapsed() < STALLED / 2 {
            self.dialer.may_be_thin.store(false, Relaxed);
        }
        let (_, reply): (u64, Reply) = decode(&frame)?;
        Ok((channel, reply))
    }
}

impl Dialer {
    async fn channel(&self) -> Result<Arc<Channel>> {
        let mut state = self.state.lock().await;
        loop {
            if let Some(channel) =
                state.channel.as_ref().filter(|channel| !channel.sender.is_closed())
            {
                return Ok(channel.clone());
            }
            let is_stale = state.dialling.as_ref().is_some_and(JoinHandle::is_finished);
            let outcome = state.dialling.get_or_insert_with(|| self.dial()).await;
            state.dialling = None;
            match outcome.unwrap_or(Err(NetError::Closed)) {
                Ok(channel) if is_stale => state.channel = Some(channel),
                Ok(channel) => return Ok(state.channel.insert(channel).clone()),
                Err(_) if is_stale => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn dial(&self) -> JoinHandle<Result<Arc<Channel>>> {
        let (endpoint, address) = (self.endpoint.clone(), self.address.clone());
        let (service, max_frame) = (self.service, self.max_frame);
        self.threads.clone().unwrap_or_else(Handle::current).spawn(async move {
            let connection = address.dial(&endpoint, service).await?;
            let peer = connection.peer().clone();
            let (sender, receiver) = connection.split(max_frame);
            let calls = Arc::new(Mutex::new(Calls::default()));
            tokio::spawn(route_replies(receiver, sender.clone(), calls.clone()));
            Ok(Arc::new(Channel { peer, sender, calls }))
        })
    }
}

/// One connection and the calls waiting on it.
struct Channel {
    peer: Identity,
    sender: FrameSender,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    waiting: HashMap<u64, oneshot::Sender<Bytes>>,
    /// When the first request since the last reply was sent, or a part of a reply came after that.
    silent_since: Option<Instant>,
    last_part: Option<tokio::time::Instant>,
    /// By then the long requests so far have crossed even the thinnest line.
    sent_by: Option<tokio::time::Instant>,
    /// A reply to this call or a later one shows that they have.
    last_long: u64,
}

impl Channel {
    /// The request's frame, and where its reply will come.
    fn prepare(&self, request: &impl Serialize) -> (Bytes, oneshot::Receiver<Bytes>) {
        let (reply_to, reply) = oneshot::channel();
        let number = {
            let mut calls = self.calls.lock();
            calls.waiting.retain(|_, caller| !caller.is_closed());
            calls.silent_since.get_or_insert_with(Instant::now);
            calls.last_number += 1;
            let number = calls.last_number;
            calls.waiting.insert(number, reply_to);
            number
        };
        (encode(number, request), reply)
    }

    fn allow_time_for(&self, bytes: usize) {
        let (mut calls, now) = (self.calls.lock(), tokio::time::Instant::now());
        let journey = Duration::from_secs(bytes.div_ceil(THINNEST_LINE_BYTES_PER_S) as u64);
        let start = calls.sent_by.map_or(now, |earlier| earlier.max(now));
        calls.sent_by = Some((start + journey).min(now + LONGEST_JOURNEY));
        calls.last_long = calls.last_number;
    }

    async fn overdue(&self, mut deadline: tokio::time::Instant, grace: Duration) {
        loop {
            tokio::time::sleep_until(deadline).await;
            let calls = self.calls.lock();
            match calls.last_part.max(calls.sent_by) {
                Some(came) if came.elapsed() < grace => deadline = came + grace,
                _ => return,
            }
        }
    }

    /// Says whether it was.
    fn close_if_silent(&self) -> bool {
        let calls = self.calls.lock();
        let is_silent = calls.silent_since.is_some_and(|since| since.elapsed() >= SILENCE)
            && calls.sent_by < Some(tokio::time::Instant::now());
        drop(calls);
        if is_silent {
            self.sender.close();
        }
        is_silent
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.sender.close();
    }
}

async fn route_replies(mut receiver: FrameReceiver, sender: FrameSender, calls: Arc<Mutex<Calls>>) {
    while let Ok(Some(received)) = receiver.next_or_part().await {
        let mut calls = calls.lock();
        let Received::Frame(frame) = received else {
            calls.silent_since = Some(Instant::now());
            calls.last_part = Some(tokio::time::Instant::now());
            continue;
        };
        let Ok(number) = decode::<u64>(&frame) else { break };
        calls.silent_since = None;
        if let Some(caller) = calls.waiting.remove(&number) {
            let _ = caller.send(frame);
        }
        if number >= calls.last_long {
            calls.sent_by = None;
        }
    }
    // In this order, so that a call registered after the clearing fails to send.
    sender.close();
    calls.lock().waiting.clear();
}

fn encode(number: u64, message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(number, message)).expect("messages are plain data of known length").into()
}

pub(crate) fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    postcard::from_bytes(frame).map_err(|_| NetError::Protocol("a malformed call or reply"))
}
