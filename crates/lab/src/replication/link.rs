//! A connection between two nodes of one lab, and what they say on it.
//!
//! The node that dialled asks, the other answers, and then the link is free for the next question.
//! The messages are those of the link's wire version.

use std::fs::File;
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use library::{Digest, TempFile};
use net::{Connection, FrameReceiver, FrameSender, Identity, Received};
use serde::{Deserialize, Serialize};
use spectra::Provenance;
use tokio::time::{Instant, timeout};

use super::sent_bars::SentBars;
use crate::access::{Cursor, UsageNews};
use crate::machine::SyncMessage;
use crate::storage::disk_watch::DiskHangs;
use crate::storage::name_keys::NameKey;
use crate::storage::{MAX_DEPOSIT_BYTES, Storage};

const CHUNK_BYTES: u64 = 256 << 10;
/// Room for the digests of a lab that has withdrawn every deposit that it may record, and two marks
/// for each.
const MAX_FRAME_BYTES: usize = 144 << 20;
/// How long a peer may be silent when it owes a message.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// How long the next chunk of a file may take, on a slow link or from a slow disk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// "This is what I know. What do you?" Answered in kind. With the key to the sender's names,
    /// and the bytes of memory that it has for an index.
    Compare(Box<SyncMessage>, NameKey, u64),
    /// "Keep this deposit." Answered by `Kept`, or by `Lacking` and after the file by `Kept`.
    /// With the provenance in its record, if it has one: another reading must then give way.
    Offer(Digest, Option<Provenance>),
    /// "Send me this deposit." Answered by the file, or by `Lacking`.
    Fetch(Digest),
    Lacking,
    /// The deposit is whole and durable on the sender's disk, with this provenance.
    Kept(Provenance),
    /// A file is any number of these, and then `End`.
    Chunk(Bytes),
    End,
    /// Sent each second by a node that owes a message and is waiting for its disk, or for a file.
    Working,
    /// "What do you know of the budgets beyond this?" Answered by `Usage`; if the asker `waits`,
    /// only once there is urgent news or a second has passed.
    AskUsage {
        cursor: Cursor,
        waits: bool,
    },
    Usage(Box<UsageNews>),
    /// "Send me every notice that you have or get." Answered by `Notice`s until the link ends.
    FollowNotices,
    /// Empty if there has been none for a second.
    Notice(Option<Vec<u8>>),
    /// "Send me the spectrum hashes of these withdrawn deposits." Answered by `Hashes` for each that
    /// the node has, and then `End`. From version 17.
    WantHashes(Vec<Digest>),
    Hashes(Digest, Bytes),
    /// "These are all the keys that open our names. Which have you?" Answered in kind. Since level 17.
    NameKeys(Vec<NameKey>),
    /// From version 18, in place of `Hashes`: the file of this deposit's hashes follows. A node that
    /// has learnt some sends it unasked, and is answered by `End`.
    HashFile(Digest),
}

impl Message {
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a Vec takes any message").into()
    }

    pub fn decode(frame: &[u8]) -> Result<Message, LinkError> {
        postcard::from_bytes(frame).map_err(|_| LinkError::Unexpected)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the connection failed: {0}")]
    Connection(String),
    #[error("the peer did not answer in time")]
    Silent,
    #[error("the peer runs, and its disk is slow or hangs")]
    Busy,
    #[error("{0} is not another node of this lab; correct the list of peers")]
    Stranger(String),
    #[error("{0} has been revoked")]
    Revoked(String),
    #[error("the peer sent an unexpected message")]
    Unexpected,
    #[error("the deposit may have been withdrawn, or too many are waiting for the directory")]
    Withheld,
    #[error(transparent)]
    Library(#[from] library::Error),
    #[error(transparent)]
    Disk(#[from] DiskHangs),
}

impl LinkError {
    pub fn connection(reason: impl ToString) -> LinkError {
        LinkError::Connection(reason.to_string())
    }
}

pub struct PeerLink {
    /// The name on the other node's certificate.
    pub peer: String,
    sender: FrameSender,
    receiver: FrameReceiver,
    sent_bars: SentBars,
}

impl PeerLink {
    /// Both ends make this check, so spectra never leave the lab, and one disk never counts as two.
    pub fn new(connection: Connection, own: &Identity) -> Result<PeerLink, LinkError> {
        let peer = connection.peer().clone();
        if peer.lab != own.lab || peer.name == own.name {
            return Err(LinkError::Stranger(peer.name));
        }
        let (sender, receiver) = connection.split(MAX_FRAME_BYTES);
        Ok(PeerLink { peer: peer.name, sender, receiver, sent_bars: SentBars::default() })
    }

    pub fn version(&self) -> u16 {
        self.sender.version()
    }

    pub async fn send(&self, mut message: Message) -> Result<(), LinkError> {
        if let Message::Compare(own, ..) = &mut message {
            self.sent_bars.leave_out(own);
        }
        let sent = timeout(CHUNK_TIMEOUT, self.sender.send(message.encode())).await;
        sent.map_err(|_| LinkError::Silent)?.map_err(LinkError::connection)
    }

    /// The peer has queued a long question long before its end arrives, and is kept waiting meanwhile.
    pub async fn next_question(&mut self, time_limit: Duration) -> Result<Message, LinkError> {
        let (PeerLink { sender, receiver, .. }, mut spoke_at) = (self, Instant::now());
        let keep_waiting = || {
            if spoke_at.elapsed() >= TIMEOUT / 6 {
                spoke_at = Instant::now();
                let _ = sender.try_send(Message::Working.encode());
            }
        };
        receive(receiver, time_limit, keep_waiting).await
    }

    /// The next message other than `Working`.
    pub async fn receive(&mut self, time_limit: Duration) -> Result<Message, LinkError> {
        receive(&mut self.receiver, time_limit, || ()).await
    }

    pub async fn request(&mut self, question: Message) -> Result<Message, LinkError> {
        self.send(question).await?;
        self.receive(TIMEOUT).await
    }

    /// Keeps the peer waiting for as long as `work` takes, which for a large deposit is minutes.
    pub async fn while_working<T>(&self, work: impl Future<Output = T>) -> T {
        while_working(&self.sender, work).await
    }

    pub async fn send_file(&self, storage: &Arc<Storage>, digest: Digest) -> Result<(), LinkError> {
        let file = storage.blocking(move |disk| disk.library.export(&digest)).await?;
        self.send_chunks(storage, file).await
    }

    pub async fn send_chunks(&self, storage: &Arc<Storage>, file: File) -> Result<(), LinkError> {
        let file = Arc::new(file);
        loop {
            let (file, mut chunk) = (file.clone(), Vec::new());
            let read = storage
                .blocking(move |_| file.take(CHUNK_BYTES).read_to_end(&mut chunk).map(|_| chunk));
            match self.while_working(read).await.map_err(library::Error::from)? {
                chunk if chunk.is_empty() => return self.send(Message::End).await,
                chunk => self.send(Message::Chunk(chunk.into())).await?,
            }
        }
    }

    /// Receives a file, of which the `first` message may have been read already.
    ///
    /// The peer has queued the file's end long before that arrives, and is kept waiting meanwhile.
    pub async fn receive_file(
        &mut self,
        storage: &Arc<Storage>,
        mut first: Option<Message>,
    ) -> Result<TempFile, LinkError> {
        let PeerLink { sender, receiver, .. } = self;
        let copy = async {
            let create = storage.blocking(|disk| disk.library.temp_file());
            let mut file = storage.unless_hung(0, create).await??;
            let mut length = 0;
            loop {
                let message = match first.take() {
                    Some(message) => message,
                    // `Working` does not extend this, or a disk that hangs would hold the node up.
                    None => timeout(CHUNK_TIMEOUT, receive(receiver, CHUNK_TIMEOUT, || ()))
                        .await
                        .map_err(|_| LinkError::Silent)??,
                };
                let chunk = match message {
                    Message::Chunk(chunk) => chunk,
                    Message::End => return Ok(file),
                    _ => return Err(LinkError::Unexpected),
                };
                length += chunk.len() as u64;
                if chunk.is_empty() || length > MAX_DEPOSIT_BYTES {
                    return Err(LinkError::Unexpected);
                }
                let write = storage.blocking(move |_| file.append(&chunk).map(|()| file));
                file = storage.unless_hung(length, write).await?.map_err(library::Error::from)?;
            }
        };
        while_working(sender, copy).await
    }
}

/// `time_limit` is for silence. A frame that keeps coming is not given up, since it would only come again.
async fn receive(
    receiver: &mut FrameReceiver,
    time_limit: Duration,
    mut on_part: impl FnMut(),
) -> Result<Message, LinkError> {
    loop {
        let received = timeout(time_limit, receiver.next_or_part()).await;
        let received = received.map_err(|_| LinkError::Silent)?.map_err(LinkError::connection)?;
        match received.ok_or_else(|| LinkError::connection("it was closed"))? {
            Received::Frame(frame) => match Message::decode(&frame)? {
                Message::Working => {}
                message => return Ok(message),
            },
            Received::Part => on_part(),
        }
    }
}

async fn while_working<T>(sender: &FrameSender, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        match timeout(TIMEOUT / 3, &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => drop(sender.try_send(Message::Working.encode())),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    fn messages() -> Vec<Message> {
        let name = directory::SealedName(vec![7]);
        let record = directory::RecordedDeposit {
            number: 7,
            digest: [7; 32],
            name,
            reading: directory::Reading::of(9),
        };
        let (records, withdrawn) = (vec![record; 2], Some(vec![[7; 32]].into()));
        let state = SyncMessage { records, withdrawn, ..SyncMessage::default() };
        vec![
            Message::Compare(Box::default(), [3; 32], 0),
            Message::Compare(Box::new(state), [3; 32], 1 << 33),
            Message::Offer([1; 32], Some(Provenance::default())),
            Message::Chunk(vec![200; 40].into()),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_mangled_frame_is_refused_or_is_a_message(
            message in select(messages()),
            changes in vec((any::<Index>(), any::<u8>()), 0..5),
        ) {
            let mut frame = message.encode().to_vec();
            prop_assert_eq!(Message::decode(&frame).unwrap(), message);
            for (place, byte) in changes {
                *place.get_mut(&mut frame) = byte;
            }
            if let Ok(message) = Message::decode(&frame) {
                prop_assert_eq!(Message::decode(&message.encode()).unwrap(), message);
            }
        }
    }
}
