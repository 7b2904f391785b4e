//! Asking another node of the lab.

use std::sync::Arc;

use library::Digest;
use net::{Endpoint, Service};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::link::{LinkError, Message, PeerLink, TIMEOUT};
use crate::machine::SyncMessage;
use crate::storage::Storage;

const MAX_IDLE_LINKS: usize = 4;
/// Bounds the files that pile up for a peer that is slow, while another acknowledges.
const MAX_OFFERS: usize = 48;

pub struct Peer {
    pub address: String,
    endpoint: Endpoint,
    storage: Arc<Storage>,
    idle: Mutex<Vec<PeerLink>>,
    offers: Semaphore,
}

impl Peer {
    pub fn at(address: &str, endpoint: &Endpoint, storage: &Arc<Storage>) -> Arc<Peer> {
        let (address, endpoint, storage) = (address.to_owned(), endpoint.clone(), storage.clone());
        let (idle, offers) = (Mutex::default(), Semaphore::new(MAX_OFFERS));
        Arc::new(Peer { address, endpoint, storage, idle, offers })
    }

    /// Asks on an idle link, or on a new one if the peer has closed those.
    pub(super) async fn request(
        &self,
        question: Message,
    ) -> Result<(PeerLink, Message), LinkError> {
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
        let connection = self.endpoint.dial(&self.address, Service::Replication).await;
        let mut link =
            PeerLink::new(connection.map_err(LinkError::connection)?, self.endpoint.identity())?;
        let answer = link.request(question).await?;
        Ok((link, answer))
    }

    /// Only for a link whose last exchange was finished.
    pub(super) fn put_back(&self, link: PeerLink) {
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
    }

    /// Returns the name on the peer's certificate, and its answer.
    pub async fn compare(&self, own: SyncMessage) -> Result<(String, SyncMessage), String> {
        let names = &self.storage.names;
        let error = match self.request(Message::Compare(Box::new(own), names.own_key)).await {
            Ok((link, Message::Compare(theirs, name_key))) => {
                let name = link.peer.clone();
                names.add_peers_key(name_key);
                self.put_back(link);
                return Ok((name, *theirs));
            }
            Ok(_) => LinkError::Unexpected,
            Err(error) => error,
        };
        Err(format!("{}: {error}", self.address))
    }

    /// Returns once the deposit is durable on the peer's disk.
    pub async fn offer(&self, digest: Digest) -> Result<(), LinkError> {
        let _place = self.offers.try_acquire().map_err(|_| LinkError::Silent)?;
        let (mut link, mut answer) = self.request(Message::Offer(digest)).await?;
        if answer == Message::Lacking {
            link.send_file(&self.storage, digest).await?;
            answer = link.receive(TIMEOUT).await?;
        }
        (answer == Message::Kept).then(|| self.put_back(link)).ok_or(LinkError::Unexpected)
    }

    /// Says whether the peer had the deposit. An error tells the operator what is in the way.
    pub async fn fetch(&self, digest: Digest) -> Result<bool, String> {
        let peer = &self.address;
        self.try_to_fetch(digest).await.map_err(|error| match error {
            LinkError::Library(error) => format!("it cannot store the copy from {peer}: {error}"),
            error => format!(
                "it cannot ask {peer} ({error}); bring that node back with its disk, which may hold \
                 the only copy"
            ),
        })
    }

    async fn try_to_fetch(&self, digest: Digest) -> Result<bool, LinkError> {
        let (mut link, answer) = self.request(Message::Fetch(digest)).await?;
        let has_it = answer != Message::Lacking;
        if has_it {
            let copy = link.receive_file(&self.storage, answer).await?;
            self.storage.blocking(move |disk| disk.library.restore(digest, copy)).await?;
        }
        self.put_back(link);
        Ok(has_it)
    }
}
