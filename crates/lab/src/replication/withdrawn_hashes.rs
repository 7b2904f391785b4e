//! A node that never had a withdrawn or retired deposit, or has lost its disk, gets the deposit's
//! spectrum hashes from its peers.
//!
//! **A peer that has hashes and cannot send them breaks the link,** and so counts as silent.

use std::sync::Arc;

use futures::future::join_all;
use library::{Digest, Error, SpectrumHashes, TempFile};
use net::Level;
use spectra::Provenance;

use super::link::{LinkError, Message, PeerLink, TIMEOUT};
use super::peer::Peer;
use crate::machine::LabMachine;
use crate::storage::Storage;

/// From this version on they are sent in pieces.
const IN_PIECES: u16 = Level::FOURTH;
/// Before that they must fit a frame, and a node says nothing of those that do not.
const FRAME_BYTES: u64 = 128 << 20;
/// What such a node keeps of a spectrum at most.
const BYTES_PER_SPECTRUM: u64 = 21;

/// A removed deposit whose hashes this node lacks.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub digest: Digest,
    /// See [`LabMachine::is_hashed`]. What a peer said before that became true no longer counts.
    pub is_hashed: bool,
    pub spectra: u64,
    pub recorded: Option<Provenance>,
    /// Whether a peer is asked that has said that it lacks them. It may have been shown the file since.
    pub asks_again: bool,
}

impl Wanted {
    pub fn of(digest: Digest, machine: &LabMachine, asks_again: bool) -> Wanted {
        let reading = machine.record_of(&digest).map(|it| it.reading);
        let (spectra, recorded) =
            (reading.map_or(0, |it| it.spectra()), reading.map(|it| it.provenance));
        Wanted { digest, is_hashed: machine.is_hashed(&digest), spectra, recorded, asks_again }
    }
}

#[derive(Default)]
pub struct Gathered {
    /// Neither this node has their hashes, nor any peer that has answered.
    pub lacking: Vec<Wanted>,
    /// The addresses of the peers that have not said whether they have those.
    pub silent: Vec<String>,
}

/// Gets the `wanted` hashes from the log, or else from the peers.
pub async fn gather(
    storage: &Arc<Storage>,
    peers: &[Arc<Peer>],
    mut wanted: Vec<Wanted>,
) -> Result<Gathered, Error> {
    let is_lacking = |it: &Wanted| !storage.withdrawn_hashes.has(&it.digest);
    let mut kept = Ok(());
    for it in &wanted {
        kept = kept.and(storage.clone().keep_hashes(it.digest, it.recorded).await);
    }
    kept?;
    wanted.retain(is_lacking);
    let are_all_missing = peers.iter().all(|peer| peer.is_missing());
    let has_said = |peer: &Peer, it: &Wanted| {
        peer.lacks_hashes.lock().get(&it.digest).is_some_and(|was| *was >= it.is_hashed)
    };
    let reachable = peers.iter().filter(|peer| are_all_missing || !peer.is_missing());
    let asking = reachable.map(async |peer| {
        let open = wanted.iter().filter(|it| it.asks_again || !has_said(peer, it));
        if let Err(error) = fetch(peer, storage, open.copied().collect()).await {
            tracing::debug!(%error, "cannot get spectrum hashes from a peer");
        }
    });
    join_all(asking).await;
    wanted.retain(is_lacking);
    let silent = peers.iter().filter(|peer| !wanted.iter().all(|it| has_said(peer, it)));
    Ok(Gathered { silent: silent.map(|peer| peer.address.clone()).collect(), lacking: wanted })
}

async fn fetch(peer: &Peer, storage: &Arc<Storage>, wanted: Vec<Wanted>) -> Result<(), LinkError> {
    if wanted.is_empty() {
        return Ok(());
    }
    let question = Message::WantHashes(wanted.iter().map(|it| it.digest).collect());
    let (mut link, mut message) = peer.request(question).await?;
    while message != Message::End {
        let (Message::Hashes(digest, _) | Message::HashFile(digest)) = message else {
            return Err(LinkError::Unexpected);
        };
        // Its word is void, even if they do not arrive.
        if !storage.withdrawn_hashes.is_waived(&digest) {
            peer.lacks_hashes.lock().remove(&digest);
        }
        take(storage, &mut link, message).await?;
        message = link.receive(TIMEOUT).await?;
    }
    let may_be_unsent = |it: &Wanted| {
        link.version() < IN_PIECES && it.is_hashed && it.spectra * BYTES_PER_SPECTRUM > FRAME_BYTES
    };
    let lacking = wanted.iter().filter(|it| !storage.withdrawn_hashes.has(&it.digest));
    let lacking = lacking.filter(|it| !may_be_unsent(it));
    peer.lacks_hashes.lock().extend(lacking.map(|it| (it.digest, it.is_hashed)));
    peer.put_back(link);
    Ok(())
}

/// Keeps the hashes that this `message` has or announces.
pub async fn take(
    storage: &Arc<Storage>,
    link: &mut PeerLink,
    message: Message,
) -> Result<(), LinkError> {
    let (digest, file) = match message {
        Message::HashFile(digest) => (digest, link.receive_file(storage, None).await?),
        Message::Hashes(digest, bytes) => {
            let write = move |disk: &Storage| {
                let mut file = disk.library.temp_file()?;
                file.append(&bytes)?;
                Ok::<TempFile, Error>(file)
            };
            (digest, storage.blocking(write).await?)
        }
        _ => return Err(LinkError::Unexpected),
    };
    let keep = move |disk: &Storage| {
        disk.withdrawn_hashes.keep(&digest, &SpectrumHashes::open(&digest, file.read()?)?)
    };
    Ok(link.while_working(storage.blocking(keep)).await?)
}

/// Gives the peers that can be reached the hashes that this node has just learnt.
pub async fn spread(storage: &Arc<Storage>, peers: &[Arc<Peer>], digest: Digest) {
    let give = async |peer: &Peer| {
        let mut link = peer.dial().await?;
        if link.version() >= IN_PIECES {
            send(storage, &link, digest).await?;
            link.receive(TIMEOUT).await?;
        }
        Ok::<_, LinkError>(())
    };
    // The others ask for them.
    join_all(peers.iter().filter(|it| !it.is_missing()).map(|it| give(it))).await;
}

pub async fn answer(
    storage: &Arc<Storage>,
    link: &PeerLink,
    wanted: Vec<Digest>,
) -> Result<(), LinkError> {
    let store = &storage.withdrawn_hashes;
    let is_here = |it: &Digest| store.has(it) || storage.library.holds(it) || store.is_waived(it);
    for digest in wanted.into_iter().filter(is_here) {
        match send(storage, link, digest).await {
            Err(LinkError::Library(Error::Damaged(_))) if !is_here(&digest) => {}
            outcome => outcome?,
        }
    }
    link.send(Message::End).await
}

async fn send(storage: &Arc<Storage>, link: &PeerLink, digest: Digest) -> Result<(), LinkError> {
    let in_pieces = link.version() >= IN_PIECES;
    let reading = storage.blocking(move |disk| {
        let store = &disk.withdrawn_hashes;
        // The withdrawal may not have reached this node yet, or may come meanwhile.
        let hashes = match !store.has(&digest) && disk.library.holds(&digest) {
            true => disk.hashes_of(&digest).or_else(|error| store.read(&digest).or(Err(error)))?,
            false => store.read(&digest)?,
        };
        Ok::<_, Error>(hashes.into_file(&digest, || disk.library.scratch_file())?)
    });
    let file = link.while_working(reading).await?;
    if in_pieces {
        link.send(Message::HashFile(digest)).await?;
        return link.send_chunks(storage, file).await;
    }
    let whole = storage.blocking(move |_| {
        let mut bytes = Vec::new();
        if file.metadata()?.len() > FRAME_BYTES {
            return Err(std::io::Error::other(
                "a peer of 0.5.0 cannot take so many hashes; upgrade it",
            ));
        }
        std::io::Read::read_to_end(&mut &file, &mut bytes).map(|_| bytes)
    });
    let bytes = link.while_working(whole).await.map_err(Error::from)?;
    link.send(Message::Hashes(digest, bytes.into())).await
}
