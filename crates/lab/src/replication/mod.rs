//! The other nodes of the same lab. They need no leader: the directory orders the deposits, so all
//! that is left to do is to copy immutable files and pass records on.
//!
//! In a lab of one node, everything here succeeds at once.

mod access;
mod answering;
pub mod lease;
pub mod link;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use directory::RecordedDeposit;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use library::{Digest, TempFile};
use net::{DualClockInstant, NetError, Service};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub use self::access::follow_access_forever;
pub use self::answering::serve;
use self::link::{Link, LinkError, Message, Shared, TIMEOUT};
use crate::deposits::error::DepositError;
use crate::store::DepositStore;

const COMPARE_EVERY: Duration = Duration::from_secs(1);
const WAIT_FOR_THE_REST: Duration = Duration::from_millis(500);
const MAX_IDLE_LINKS: usize = 4;
/// Bounds the work that piles up for a peer that is slow, while another acknowledges.
const MAX_TASKS: usize = 48;

pub struct Peer {
    address: String,
    idle: Mutex<Vec<Link>>,
    tasks: Arc<Semaphore>,
}

impl Peer {
    pub fn at(address: &str) -> Arc<Peer> {
        let tasks = Arc::new(Semaphore::new(MAX_TASKS));
        Arc::new(Peer { address: address.to_owned(), idle: Mutex::default(), tasks })
    }

    /// Asks on an idle link, or on a new one if the peer has closed those.
    async fn request(
        &self,
        store: &DepositStore,
        question: Message,
    ) -> Result<(Link, Message), LinkError> {
        let idle = self.idle.lock().unwrap().pop();
        if let Some(mut link) = idle {
            match link.request(question.clone()).await {
                Ok(answer) => return Ok((link, answer)),
                Err(error) => {
                    self.idle.lock().unwrap().clear();
                    if !matches!(error, LinkError::Connection(_)) {
                        return Err(error);
                    }
                }
            }
        }
        let connection = store.endpoint.dial(&self.address, Service::Replication).await;
        let connection = connection.map_err(|error| match error {
            NetError::NotListening(_) => LinkError::NotRunning,
            error => LinkError::connection(error),
        });
        let mut link = Link::new(connection?, store.endpoint.identity())?;
        let answer = link.request(question).await?;
        Ok((link, answer))
    }

    /// Only for a link whose last exchange was finished.
    fn put_back(&self, link: Link) {
        let mut idle = self.idle.lock().unwrap();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
    }

    /// Gives the peer `news`, and takes in the records that it has and this node lacks. Says
    /// whether the peer has saved what it was told.
    async fn compare(
        &self,
        store: &DepositStore,
        news: Option<RecordedDeposit>,
    ) -> Result<bool, LinkError> {
        let asked_at = DualClockInstant::now();
        let (listed, resets) = store.state().position();
        let question = Message::Compare { listed, news, shared: Shared::of(store) };
        let (link, answer) = self.request(store, question).await?;
        let Message::Records { reconciled, records, shared, is_saved } = answer else {
            return Err(LinkError::Unexpected);
        };
        store.learn(records);
        shared.take_in(store).await;
        let mut state = store.state();
        if reconciled && state.resets == resets {
            state.peer_leases.note(link.peer.clone(), asked_at);
        }
        self.put_back(link);
        Ok(is_saved)
    }

    async fn offer(&self, store: &Arc<DepositStore>, digest: Digest) -> Result<(), LinkError> {
        let (mut link, mut answer) = self.request(store, Message::Offer(digest)).await?;
        if store.state().ledger.is_withdrawn(&digest) {
            return Err(LinkError::Withheld);
        }
        if answer == Message::Lacking {
            link.send_file(store, digest).await?;
            answer = link.receive(TIMEOUT).await?;
        }
        (answer == Message::Kept).then(|| self.put_back(link)).ok_or(LinkError::Unexpected)
    }

    /// Says whether the peer had the deposit.
    async fn fetch(&self, store: &Arc<DepositStore>, digest: Digest) -> Result<bool, LinkError> {
        let (mut link, answer) = self.request(store, Message::Fetch(digest)).await?;
        let has_it = answer != Message::Lacking;
        if has_it {
            let copy = link.receive_file(store, answer).await?;
            store.blocking(move |library| library.restore(digest, copy)).await?;
            store.take_note_of(digest);
        }
        self.put_back(link);
        Ok(has_it)
    }
}

impl DepositStore {
    async fn import(
        self: &Arc<Self>,
        digest: Digest,
        copy: TempFile,
    ) -> Result<(), library::Error> {
        let _turn = self.permits.importing.acquire().await;
        self.blocking(move |library| library.import(digest, copy)).await?;
        self.take_note_of(digest);
        Ok(())
    }
}

/// Returns once a second node has answered.
pub async fn find_one(store: &Arc<DepositStore>) -> Result<(), DepositError> {
    first_of(store, |store, peer| async move { peer.compare(&store, None).await.map(drop) }).await
}

/// Returns once the deposit is durable on a second disk.
pub async fn copy_to_one(store: &Arc<DepositStore>, digest: Digest) -> Result<(), DepositError> {
    first_of(store, |store, peer| async move { peer.offer(&store, digest).await }).await
}

/// Returns once a second node knows the record, which `lease` relies on.
pub async fn tell_one(
    store: &Arc<DepositStore>,
    record: &RecordedDeposit,
) -> Result<(), DepositError> {
    let tell = |store: Arc<DepositStore>, peer: Arc<Peer>| {
        let news = Some(record.clone());
        async move { peer.compare(&store, news).await.map(drop) }
    };
    first_of(store, tell).await
}

/// Returns once this node's withdrawals and departure are on a second node's disk. The only other
/// node may instead be stopped: before it counts again it reads a confirmed directory, or hears from
/// this node.
pub async fn tell_retirements(store: &Arc<DepositStore>) -> Result<(), DepositError> {
    let tell = |store: Arc<DepositStore>, peer: Arc<Peer>| async move {
        match peer.compare(&store, None).await {
            Err(LinkError::NotRunning) if store.peers.len() == 1 => Ok(()),
            outcome => outcome?.then_some(()).ok_or(LinkError::Unsaved),
        }
    };
    first_of(store, tell).await
}

/// Takes in all that `needed` peers know, and says whether so many answered. The others are given a
/// moment, for one of the first may have an old disk.
pub async fn hear_from(store: &Arc<DepositStore>, needed: usize) -> bool {
    let hear_out = async |peer: &Arc<Peer>| loop {
        let before = store.state().position();
        peer.compare(store, None).await?;
        if store.state().position() == before {
            return Ok::<_, LinkError>(());
        }
    };
    let mut answers: FuturesUnordered<_> = store.peers.iter().map(hear_out).collect();
    let mut heard = 0;
    while heard < needed {
        let Some(outcome) = answers.next().await else { return false };
        heard += usize::from(outcome.is_ok());
    }
    let _ = timeout(WAIT_FOR_THE_REST, answers.count()).await;
    true
}

/// Runs a task for every peer, and returns at the first success. The others run on.
async fn first_of<Task>(
    store: &Arc<DepositStore>,
    task: impl Fn(Arc<DepositStore>, Arc<Peer>) -> Task,
) -> Result<(), DepositError>
where
    Task: Future<Output = Result<(), LinkError>> + Send + 'static,
{
    let mut running = FuturesUnordered::new();
    for peer in &store.peers {
        let Ok(place) = peer.tasks.clone().try_acquire_owned() else { continue };
        let task = task(store.clone(), peer.clone());
        running.push(tokio::spawn(async move { (task.await, place).0 }));
    }
    while let Some(Ok(outcome)) = running.next().await {
        match outcome {
            Ok(()) => return Ok(()),
            Err(error) => tracing::debug!(%error, "a request to another node of the lab failed"),
        }
    }
    if store.peers.is_empty() { Ok(()) } else { Err(DepositError::NoPeer) }
}

/// Catches up on records that this node was not told, and keeps its peer leases fresh.
pub async fn compare_forever(store: Arc<DepositStore>, peer: Arc<Peer>) {
    let mut was_up = true;
    loop {
        let outcome = peer.compare(&store, None).await;
        match (&outcome, was_up) {
            (Err(error), true) => tracing::warn!(peer = peer.address, %error, "lost a peer"),
            (Ok(_), false) => tracing::info!(peer = peer.address, "reached a peer"),
            _ => {}
        }
        was_up = outcome.is_ok();
        sleep(COMPARE_EVERY).await;
    }
}

/// The peers that a refill can still ask. One that fails is not waited for again.
pub struct Sources {
    store: Arc<DepositStore>,
    peers: Vec<Arc<Peer>>,
    failure: Option<String>,
}

impl Sources {
    pub fn all(store: &Arc<DepositStore>) -> Sources {
        Sources { store: store.clone(), peers: store.peers.clone(), failure: None }
    }

    /// Says whether the log now has the deposit. It is a no only if every peer said so, and
    /// otherwise an error that tells the operator what is in the way.
    pub async fn fetch(&mut self, digest: Digest) -> Result<bool, String> {
        // A peer with an idle link has answered lately.
        self.peers.sort_by_cached_key(|peer| peer.idle.lock().unwrap().is_empty());
        for peer in self.peers.clone() {
            match peer.fetch(&self.store, digest).await {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(error) => {
                    let failure = explain(&peer.address, error);
                    tracing::warn!(failure, "cannot refill");
                    self.failure = Some(failure);
                    self.peers.retain(|other| !Arc::ptr_eq(other, &peer));
                }
            }
        }
        self.failure.clone().map_or(Ok(false), Err)
    }
}

fn explain(peer: &str, error: LinkError) -> String {
    match error {
        LinkError::Library(error) => format!("it cannot store the copy from {peer}: {error}"),
        error => format!(
            "it cannot ask {peer} ({error}); bring that node back with its disk, which may hold the \
             only copy"
        ),
    }
}
