//! A node that never had a withdrawn deposit, or has lost its disk, gets the deposit's spectrum
//! hashes from its peers.

use std::sync::Arc;

use futures::future::join_all;
use library::{Digest, Error, SpectrumHashes};
use net::Level;

use super::link::{LinkError, Message, PeerLink, TIMEOUT};
use super::peer::Peer;
use crate::storage::Storage;

/// They must fit a frame. That is a deposit of over six million spectra.
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Gathered {
    /// The deposits whose hashes neither this node has, nor any peer that has answered.
    pub lacking: Vec<Digest>,
    /// The addresses of the peers that have not said whether they have those.
    pub silent: Vec<String>,
}

/// Gets the hashes of the `withdrawn` deposits from the log, or else from the peers.
///
/// A peer that has said that it lacks them is not asked twice, unless this `asks_again`.
pub async fn gather(
    storage: &Arc<Storage>,
    peers: &[Arc<Peer>],
    mut withdrawn: Vec<Digest>,
    asks_again: bool,
) -> Result<Gathered, Error> {
    let store = &storage.withdrawn_hashes;
    withdrawn.retain(|it| !store.has(it));
    for &digest in withdrawn.iter().filter(|it| storage.library.holds(it)) {
        storage
            .blocking(move |disk| disk.withdrawn_hashes.keep_from(&disk.library, &digest))
            .await?;
    }
    withdrawn.retain(|it| !store.has(it));
    if withdrawn.is_empty() {
        return Ok(Gathered::default());
    }
    let are_all_missing = peers.iter().all(|peer| peer.is_missing());
    let lacking = &withdrawn;
    let answers = peers.iter().map(async |peer| {
        let has_answered = lacking.iter().all(|it| peer.lacks_hashes.lock().contains(it));
        let is_worth_asking =
            (asks_again || !has_answered) && (are_all_missing || !peer.is_missing());
        let answers = is_worth_asking && fetch(peer, storage, lacking).await.is_ok();
        (!answers && !has_answered).then(|| peer.address.clone())
    });
    let silent = join_all(answers).await.into_iter().flatten().collect();
    withdrawn.retain(|it| !store.has(it));
    Ok(Gathered { lacking: withdrawn, silent })
}

async fn fetch(peer: &Peer, storage: &Arc<Storage>, wanted: &[Digest]) -> Result<(), LinkError> {
    // A link of its own, since an idle one may be from before the peer's upgrade.
    let mut link = peer.dial().await?;
    if link.version() >= Level::THIRD {
        let mut message = link.request(Message::WantHashes(wanted.to_vec())).await?;
        while let Message::Hashes(digest, bytes) = message {
            let hashes = SpectrumHashes::decode(&digest, &bytes).ok_or(LinkError::Unexpected)?;
            storage.blocking(move |disk| disk.withdrawn_hashes.keep(&digest, &hashes)).await?;
            message = link.receive(TIMEOUT).await?;
        }
    }
    let lacking = wanted.iter().filter(|it| !storage.withdrawn_hashes.has(it));
    peer.lacks_hashes.lock().extend(lacking);
    Ok(())
}

pub async fn answer(
    storage: &Arc<Storage>,
    link: &PeerLink,
    wanted: Vec<Digest>,
) -> Result<(), LinkError> {
    let store = &storage.withdrawn_hashes;
    let waived = std::collections::HashSet::<_>::from_iter(store.list().1);
    let is_here = |it: &Digest| store.has(it) || storage.library.holds(it) || waived.contains(it);
    for digest in wanted.into_iter().filter(is_here) {
        let reading = storage.blocking(move |disk| {
            // The withdrawal may not have reached this node yet.
            let from_log =
                || disk.library.spectrum_hashes(&digest).map(SpectrumHashes::into_sample);
            let kept = disk.withdrawn_hashes.read(&digest);
            let hashes = if kept.as_ref().is_ok_and(|it| !it.is_empty()) {
                kept
            } else {
                from_log().or(kept)
            };
            hashes.map(|it| it.encode(&digest))
        });
        match link.while_working(reading).await {
            Ok(bytes) if bytes.len() <= MAX_BYTES => {
                link.send(Message::Hashes(digest, bytes.into())).await?;
            }
            Ok(_) | Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    link.send(Message::End).await
}
