//! The nodes of a lab pass the directory's notices on to each other, since a node may reach no leaf
//! that has heard them. Each keeps a link open to each peer for that.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use directory::NoticeBoard;
use tokio::time::{sleep, timeout};

use super::link::{LinkError, Message, PeerLink, TIMEOUT};
use super::peer::Peer;

const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub async fn follow_forever(peer: Arc<Peer>, notices: Arc<NoticeBoard>) {
    loop {
        let Err(error) = follow(&peer, &notices).await;
        tracing::debug!(peer = peer.address, %error, "cannot take in a peer's notices");
        sleep(LONGEST_WAIT).await;
    }
}

async fn follow(peer: &Peer, notices: &NoticeBoard) -> Result<Infallible, LinkError> {
    let (mut link, mut message) = peer.request(Message::FollowNotices).await?;
    loop {
        let Message::Notice(signed) = message else { return Err(LinkError::Unexpected) };
        signed.inspect(|signed| notices.post(signed));
        message = link.receive(TIMEOUT).await?;
    }
}

/// It goes on until the link fails.
pub async fn answer(notices: &NoticeBoard, link: &PeerLink) -> Result<(), LinkError> {
    let mut seen = 0;
    loop {
        let posted = timeout(LONGEST_WAIT, notices.next(&mut seen)).await.ok();
        link.send(Message::Notice(posted.map(|posted| posted.signed.clone()))).await?;
    }
}
