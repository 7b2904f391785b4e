//! What a node does for the other nodes of its lab.

use std::sync::Arc;
use std::time::Duration;

use directory::RecordedDeposit;
use library::Digest;
use net::Listener;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::access;
use super::link::{Link, LinkError, Message, Shared, TIMEOUT};
use crate::store::{DepositStore, MAX_UNCOMMITTED};

const MAX_LINKS: usize = 128;
const IDLE: Duration = Duration::from_secs(30);
const RECORDS_PER_ANSWER: usize = 512;

pub async fn serve(store: Arc<DepositStore>, mut listener: Listener) {
    let room = Arc::new(Semaphore::new(MAX_LINKS));
    loop {
        let connection = listener.accept().await;
        let link = match Link::new(connection, store.endpoint.identity()) {
            Ok(link) => link,
            Err(error) => {
                tracing::warn!(%error, "turned a node away");
                continue;
            }
        };
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let store = store.clone();
        tokio::spawn(async move {
            match answer_all(&store, link).await {
                LinkError::Connection(_) | LinkError::Silent | LinkError::Withheld => {}
                error => tracing::warn!(%error, "could not answer a peer"),
            }
            drop(place);
        });
    }
}

async fn answer_all(store: &Arc<DepositStore>, mut link: Link) -> LinkError {
    loop {
        if let Err(error) = answer(store, &mut link).await {
            return error;
        }
    }
}

async fn answer(store: &Arc<DepositStore>, link: &mut Link) -> Result<(), LinkError> {
    match link.receive(IDLE).await? {
        Message::Compare { listed, news, shared } => {
            link.send(link.while_working(compare(store, listed, news, shared)).await?).await
        }
        Message::Offer(digest) => keep(store, link, digest).await,
        Message::Fetch(digest) => match link.while_working(may_send(store, digest)).await? {
            true => link.send_file(store, digest).await,
            false => link.send(Message::Lacking).await,
        },
        Message::AskAccess { cursor, waits } => {
            access::answer_question(store, link, cursor, waits).await
        }
        Message::MergePolicy(theirs) => access::save_policy(store, link, &theirs).await,
        _ => Err(LinkError::Unexpected),
    }
}

async fn compare(
    store: &DepositStore,
    listed: u32,
    news: Option<RecordedDeposit>,
    shared: Shared,
) -> Result<Message, LinkError> {
    if !store.learn(news) {
        return Err(LinkError::Unexpected);
    }
    let is_saved = shared.take_in(store).await;
    let shared = Shared::of(store);
    let state = store.state();
    let mut later = state.ledger.records_after(listed);
    let highest = later.next_back();
    let records = later.take(RECORDS_PER_ANSWER).chain(highest).cloned().collect();
    Ok(Message::Records { reconciled: state.ledger.is_reconciled(), records, shared, is_saved })
}

async fn keep(store: &Arc<DepositStore>, link: &mut Link, digest: Digest) -> Result<(), LinkError> {
    if store.state().ledger.is_withdrawn(&digest) {
        return Err(LinkError::Withheld);
    }
    if !link.while_working(verify_and_sync(store, digest)).await? {
        if store.state().uncommitted.len() >= 2 * MAX_UNCOMMITTED {
            return Err(LinkError::connection("too many deposits are not yet committed"));
        }
        link.send(Message::Lacking).await?;
        let first = link.receive(TIMEOUT).await?;
        let copy = link.receive_file(store, first).await?;
        link.while_working(store.import(digest, copy)).await?;
    }
    link.send(Message::Kept).await
}

/// A node that has not read the directory since it started cannot know what was withdrawn. Neither
/// case is answered with `Lacking`, which would have the peer call the deposit lost.
async fn may_send(store: &Arc<DepositStore>, digest: Digest) -> Result<bool, LinkError> {
    if store.library.holds(&digest) && !store.state().ledger.is_reconciled() {
        let mut era = store.era.subscribe();
        let has_read = timeout(TIMEOUT, era.wait_for(Option::is_some)).await.is_ok();
        has_read.then_some(()).ok_or(LinkError::Withheld)?;
    }
    let is_held = verify_and_sync(store, digest).await?;
    if store.state().ledger.is_withdrawn(&digest) { Err(LinkError::Withheld) } else { Ok(is_held) }
}

/// Whether the deposit is whole and durable here. The file's mere presence proves neither.
async fn verify_and_sync(
    store: &Arc<DepositStore>,
    digest: Digest,
) -> Result<bool, library::Error> {
    if !store.library.holds(&digest) {
        return Ok(false);
    }
    match store.blocking(move |library| library.verify_and_sync(&digest)).await {
        Err(library::Error::Damaged(_)) => {
            store.take_note_of(digest);
            Ok(false)
        }
        secured => secured.map(|_| true),
    }
}
