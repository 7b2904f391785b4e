//! What a node does for the other nodes of its lab.

use std::sync::Arc;
use std::time::Duration;

use directory::RecordedDeposit;
use library::Digest;
use net::Listener;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::access;
use super::link::{Link, LinkError, Message, PATIENCE, Shared};
use crate::lab::custody::Custody;
use crate::lab::custody::MAX_UNSETTLED;

const MAX_LINKS: usize = 128;
const IDLE: Duration = Duration::from_secs(30);
const RECORDS_PER_ANSWER: usize = 512;

pub async fn serve(custody: Arc<Custody>, mut listener: Listener) {
    let room = Arc::new(Semaphore::new(MAX_LINKS));
    loop {
        let connection = listener.accept().await;
        let link = match Link::new(connection, custody.endpoint.identity()) {
            Ok(link) => link,
            Err(error) => {
                tracing::warn!(%error, "turned a node away");
                continue;
            }
        };
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let custody = custody.clone();
        tokio::spawn(async move {
            match answer_all(&custody, link).await {
                LinkError::Connection(_) | LinkError::Silent | LinkError::Withheld => {}
                error => tracing::warn!(%error, "could not answer a peer"),
            }
            drop(place);
        });
    }
}

async fn answer_all(custody: &Arc<Custody>, mut link: Link) -> LinkError {
    loop {
        if let Err(error) = answer(custody, &mut link).await {
            return error;
        }
    }
}

async fn answer(custody: &Arc<Custody>, link: &mut Link) -> Result<(), LinkError> {
    match link.receive(IDLE).await? {
        Message::Compare { listed, news, shared } => {
            link.send(link.while_working(compare(custody, listed, news, shared)).await?).await
        }
        Message::Offer(digest) => keep(custody, link, digest).await,
        Message::Fetch(digest) => match link.while_working(may_send(custody, digest)).await? {
            true => link.send_file(custody, digest).await,
            false => link.send(Message::Lacking).await,
        },
        Message::AskAccess { cursor, waits } => {
            access::answer_question(custody, link, cursor, waits).await
        }
        Message::SetPolicy(policy) => access::save_policy(custody, link, policy).await,
        _ => Err(LinkError::Unexpected),
    }
}

async fn compare(
    custody: &Custody,
    listed: u32,
    news: Option<RecordedDeposit>,
    shared: Shared,
) -> Result<Message, LinkError> {
    if !custody.learn(news) {
        return Err(LinkError::Unexpected);
    }
    shared.take_in(custody).await;
    let shared = Shared::of(custody);
    let state = custody.state();
    let mut later = state.ledger.records_after(listed);
    let highest = later.next_back();
    let records = later.take(RECORDS_PER_ANSWER).chain(highest).cloned().collect();
    Ok(Message::Records { reconciled: state.ledger.is_reconciled(), records, shared })
}

async fn keep(custody: &Arc<Custody>, link: &mut Link, digest: Digest) -> Result<(), LinkError> {
    if custody.state().ledger.is_withdrawn(&digest) {
        return Err(LinkError::Withheld);
    }
    if !link.while_working(secure(custody, digest)).await? {
        if custody.state().unsettled.len() >= 2 * MAX_UNSETTLED {
            return Err(LinkError::connection("too many deposits are unsettled"));
        }
        link.send(Message::Lacking).await?;
        let first = link.receive(PATIENCE).await?;
        let copy = link.receive_file(custody, first).await?;
        link.while_working(custody.adopt(digest, copy)).await?;
    }
    link.send(Message::Kept).await
}

/// A node that has not read the directory since it started cannot know what was withdrawn. Neither
/// case is answered with `Lacking`, which would have the peer call the deposit lost.
async fn may_send(custody: &Arc<Custody>, digest: Digest) -> Result<bool, LinkError> {
    if custody.library.holds(&digest) && !custody.state().ledger.is_reconciled() {
        let mut era = custody.era.subscribe();
        let has_read = timeout(PATIENCE, era.wait_for(Option::is_some)).await.is_ok();
        has_read.then_some(()).ok_or(LinkError::Withheld)?;
    }
    let is_held = secure(custody, digest).await?;
    if custody.state().ledger.is_withdrawn(&digest) {
        Err(LinkError::Withheld)
    } else {
        Ok(is_held)
    }
}

/// Whether the deposit is whole and durable here. The file's mere presence proves neither.
async fn secure(custody: &Arc<Custody>, digest: Digest) -> Result<bool, library::Error> {
    if !custody.library.holds(&digest) {
        return Ok(false);
    }
    match custody.on_disk(move |library| library.secure(&digest)).await {
        Err(library::Error::Damaged(_)) => {
            custody.take_note_of(digest);
            Ok(false)
        }
        secured => secured.map(|_| true),
    }
}
