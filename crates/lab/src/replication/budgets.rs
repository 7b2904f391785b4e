//! The nodes of a lab share the day's use of the budgets.
//!
//! Each node keeps a question open at each peer, which answers at once if it has urgent news and
//! otherwise within a second.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::link::{LinkError, Message, PeerLink};
use super::peer::Peer;
use crate::access::{AccessStore, Cursor, today};

const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// For how long a node that starts waits to hear from its peers.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1500);

/// Takes in all that the peer knows beyond `cursor`.
async fn pull(peer: &Peer, access: &AccessStore, cursor: &mut Cursor) -> Result<(), LinkError> {
    let mut is_partial = false;
    loop {
        let question = Message::AskUsage { cursor: *cursor, waits: !is_partial };
        let (link, answer) = peer.request(question).await?;
        let Message::Usage(news) = answer else { return Err(LinkError::Unexpected) };
        peer.put_back(link);
        is_partial = news.is_partial();
        *cursor = access.learn(*news);
        if !is_partial {
            return Ok(());
        }
    }
}

/// Takes in the budgets of each peer that answers soon.
pub async fn catch_up(peers: &[Arc<Peer>], access: &AccessStore) {
    let pulls = peers.iter().map(async |peer| pull(peer, access, &mut Cursor::default()).await);
    let _ = timeout(CATCH_UP_TIMEOUT, join_all(pulls)).await;
}

pub async fn follow_forever(peer: Arc<Peer>, access: Arc<AccessStore>) {
    let (mut cursor, mut day) = (Cursor::default(), today());
    loop {
        // The node may have had no room for what the peer said of this day while it was another.
        if day != today() {
            (cursor, day) = (Cursor::default(), today());
        }
        if let Err(error) = pull(&peer, &access, &mut cursor).await {
            tracing::debug!(peer = peer.address, %error, "cannot take in a peer's budgets");
            sleep(LONGEST_WAIT).await;
        }
    }
}

pub async fn answer(
    access: &AccessStore,
    link: &PeerLink,
    cursor: Cursor,
    waits: bool,
) -> Result<(), LinkError> {
    if waits {
        let _ = timeout(LONGEST_WAIT, access.urgent_news(cursor)).await;
    }
    link.send(Message::Usage(Box::new(access.news(cursor)))).await
}
