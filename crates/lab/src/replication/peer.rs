//! Asking another node of the lab.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, WeakShared};
use library::Digest;
use net::{Endpoint, Identity, Service};
use parking_lot::Mutex;
use spectra::Provenance;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::link::{LinkError, Message, PeerLink, TIMEOUT};
use crate::machine::SyncMessage;
use crate::storage::Storage;

const MAX_IDLE_LINKS: usize = 4;
/// Bounds the files that pile up for a peer that is slow, while another acknowledges.
const MAX_OFFERS: usize = 48;
/// A peer checks a file before it sends any of it. After this long, the next peer is asked.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// A restart takes less.
const MISSING_AFTER: Duration = Duration::from_secs(2);

type Offer = WeakShared<BoxFuture<'static, Result<Provenance, String>>>;
type Question = JoinHandle<Result<(PeerLink, Message), LinkError>>;

pub struct Peer {
    pub address: String,
    endpoint: Endpoint,
    storage: Arc<Storage>,
    idle: Mutex<Vec<PeerLink>>,
    shown_key: Mutex<Option<Identity>>,
    /// Those that are under way. A second copy of a file would only take bandwidth from the first.
    offers: Mutex<HashMap<Digest, Offer>>,
    /// A fetch that the peer has not begun to answer. The next try goes on waiting for the same
    /// one, since a large file takes minutes to check.
    unanswered: Mutex<Option<(Digest, Question)>>,
    /// How many keys of names this node had when the two last merged theirs.
    merged_keys: AtomicUsize,
    /// Since when every comparison has failed.
    failing_since: Mutex<Option<Instant>>,
    /// The withdrawn deposits whose spectrum hashes it has said that it lacks, with whether each was
    /// marked as hashed then.
    pub(super) lacks_hashes: Mutex<HashMap<Digest, bool>>,
}

impl Peer {
    pub fn at(address: &str, endpoint: &Endpoint, storage: &Arc<Storage>) -> Arc<Peer> {
        let (address, endpoint, storage) = (address.to_owned(), endpoint.clone(), storage.clone());
        let (idle, offers, unanswered, merged_keys, failing_since, lacks_hashes) =
            Default::default();
        Arc::new(Peer {
            address,
            endpoint,
            storage,
            idle,
            shown_key: Mutex::default(),
            offers,
            unanswered,
            merged_keys,
            failing_since,
            lacks_hashes,
        })
    }

    /// That of the latest connection to this address, even if no answer came on it.
    pub fn shown_key(&self) -> Option<Identity> {
        self.shown_key.lock().clone()
    }

    pub fn is_missing(&self) -> bool {
        self.failing_since.lock().is_some_and(|since| since.elapsed() >= MISSING_AFTER)
    }

    /// Asks on an idle link, or on a new one if the peer has closed those.
    pub(super) async fn request(
        &self,
        question: Message,
    ) -> Result<(PeerLink, Message), LinkError> {
        if self.storage.old_machines.open_handover().is_some() {
            return Err(LinkError::connection("this node's handover is not over"));
        }
        let idle = self.idle.lock().pop();
        if let Some(mut link) = idle {
            match link.request(question.clone()).await {
                Ok(answer) => return Ok((link, answer)),
                Err(error) => {
                    self.idle.lock().clear();
                    if !matches!(error, LinkError::Connection(_)) {
                        return Err(error);
                    }
                }
            }
        }
        let mut link = self.dial().await?;
        let answer = link.request(question).await?;
        Ok((link, answer))
    }

    pub(super) async fn dial(&self) -> Result<PeerLink, LinkError> {
        let connection = self.endpoint.dial(&self.address, Service::Replication).await;
        let connection = connection.map_err(|error| match error {
            net::NetError::Revoked(peer) => LinkError::Revoked(peer),
            other => LinkError::connection(other),
        })?;
        *self.shown_key.lock() = Some(connection.peer().clone());
        PeerLink::new(connection, self.endpoint.identity())
    }

    /// Only for a link whose last exchange was finished.
    pub(super) fn put_back(&self, link: PeerLink) {
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
    }

    /// A peer that restarts without its keys asks by itself.
    async fn merge_name_keys(&self, link: &mut PeerLink) -> Result<(), LinkError> {
        let keys = &self.storage.names.keys;
        if self.merged_keys.load(Relaxed) == keys.count() {
            return Ok(());
        }
        let own = keys.all();
        let count = own.len();
        let Message::NameKeys(theirs) = link.request(Message::NameKeys(own)).await? else {
            return Err(LinkError::Unexpected);
        };
        self.storage.add_name_keys(&theirs);
        self.merged_keys.store(count, Relaxed);
        Ok(())
    }

    /// `on_version` is told that of the link. Then `on_answer` gets the name on the peer's certificate
    /// and its answer, which it must take in at once: the link's next answer
    /// [builds on it](super::sent_bars).
    pub async fn compare(
        &self,
        own: SyncMessage,
        on_version: impl FnOnce(u16),
        on_answer: impl FnOnce((String, SyncMessage)),
    ) -> Result<(), LinkError> {
        let Storage { names, memory, .. } = &*self.storage;
        let question = Message::Compare(Box::new(own), names.keys.own, memory.capacity());
        let error = match self.request(question).await {
            Ok((mut link, Message::Compare(theirs, name_key, capacity))) => {
                memory.note_peer(&self.address, Some(capacity));
                on_version(link.version());
                self.storage.add_name_keys(&[name_key]);
                self.merge_name_keys(&mut link).await?;
                *self.failing_since.lock() = None;
                on_answer((link.peer.clone(), *theirs));
                self.put_back(link);
                return Ok(());
            }
            Ok(_) => LinkError::Unexpected,
            Err(error) => error,
        };
        memory.note_peer(&self.address, None);
        self.failing_since.lock().get_or_insert_with(Instant::now);
        Err(error)
    }

    /// Returns once the deposit is durable on the peer's disk, with the provenance of that copy.
    pub async fn offer(
        self: &Arc<Self>,
        digest: Digest,
        recorded: Option<Provenance>,
    ) -> Result<Provenance, String> {
        let offer = {
            let mut offers = self.offers.lock();
            offers.retain(|_, offer| offer.upgrade().is_some_and(|it| it.peek().is_none()));
            match offers.get(&digest).and_then(Offer::upgrade) {
                Some(under_way) => under_way,
                None if offers.len() >= MAX_OFFERS => return Err("too many wait for it".into()),
                None => {
                    let peer = self.clone();
                    let copy = async move {
                        peer.copy(digest, recorded).await.map_err(|it| it.to_string())
                    };
                    let offer = copy.boxed().shared();
                    offers.extend(offer.downgrade().map(|weak| (digest, weak)));
                    offer
                }
            }
        };
        offer.await
    }

    async fn copy(
        &self,
        digest: Digest,
        recorded: Option<Provenance>,
    ) -> Result<Provenance, LinkError> {
        let (mut link, mut answer) = self.request(Message::Offer(digest, recorded)).await?;
        if answer == Message::Lacking {
            link.send_file(&self.storage, digest).await?;
            answer = link.receive(TIMEOUT).await?;
        }
        let Message::Kept(provenance) = answer else { return Err(LinkError::Unexpected) };
        self.put_back(link);
        Ok(provenance)
    }

    /// Says whether the peer had the deposit. An error tells the operator what is in the way.
    pub async fn fetch(self: &Arc<Self>, digest: Digest) -> Result<bool, String> {
        let peer = &self.address;
        self.try_to_fetch(digest).await.map_err(|error| match error {
            LinkError::Library(error) => format!("it cannot store the copy from {peer}: {error}"),
            LinkError::Disk(error) => format!("it cannot store the copy from {peer}: {error}"),
            error => format!(
                "it cannot ask {peer} ({error}); bring that node back with its disk, which may hold \
                 the only copy"
            ),
        })
    }

    async fn ask_for(self: &Arc<Self>, digest: Digest) -> Result<(PeerLink, Message), LinkError> {
        let earlier = self.unanswered.lock().take();
        let is_resumed = earlier.as_ref().is_some_and(|(file, _)| *file == digest);
        let mut question = match earlier {
            Some((_, question)) if is_resumed => question,
            other => {
                if let Some((_, question)) = other {
                    question.abort();
                }
                let peer = self.clone();
                tokio::spawn(async move { peer.request(Message::Fetch(digest)).await })
            }
        };
        let Ok(answer) = timeout(FIRST_CHUNK_TIMEOUT, &mut question).await else {
            *self.unanswered.lock() = Some((digest, question));
            return Err(LinkError::Busy);
        };
        match answer.map_err(LinkError::connection)?? {
            // It may have lain unread for long, and would make the file count as lost.
            (_, Message::Lacking) if is_resumed => Err(LinkError::Busy),
            answer => Ok(answer),
        }
    }

    async fn try_to_fetch(self: &Arc<Self>, digest: Digest) -> Result<bool, LinkError> {
        let (mut link, answer) = self.ask_for(digest).await?;
        let has_it = answer != Message::Lacking;
        if has_it {
            let copy = link.receive_file(&self.storage, Some(answer)).await?;
            self.storage.blocking(move |disk| disk.library.restore(digest, copy)).await?;
        }
        self.put_back(link);
        Ok(has_it)
    }
}
