//! A connection between two nodes of one lab, and what they say on it.
//!
//! The node that dialled asks, the other answers, and then the link is free for the next question.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use directory::RecordedDeposit;
use library::{Digest, TempFile};
use net::{Connection, FrameReceiver, FrameSender, Identity};
use search::Decisions;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::access::{AccessNews, Cursor};
use crate::deposits::names::NameKey;
use crate::deposits::upload;
use crate::store::DepositStore;

const VERSION: u8 = 5;
const CHUNK_BYTES: u64 = 256 << 10;
/// Room for the digests of a lab that has withdrawn every deposit that it may record.
const MAX_FRAME_BYTES: usize = 72 << 20;
/// How long a peer may be silent when it owes a message.
pub const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// "I have records 1 to `listed`, and this is news. What have you?" Answered by `Records`.
    Compare {
        listed: u32,
        news: Option<RecordedDeposit>,
        shared: Shared,
    },
    /// Some of the records that the asker lacks, among them the highest.
    Records {
        reconciled: bool,
        records: Vec<RecordedDeposit>,
        shared: Shared,
        /// What the asker told is in the sender's ledger file.
        is_saved: bool,
    },
    /// "Keep this deposit." Answered by `Kept`, or by `Lacking` and after the file by `Kept`.
    Offer(Digest),
    /// "Send me this deposit." Answered by the file, or by `Lacking`.
    Fetch(Digest),
    Lacking,
    /// The deposit is whole and durable on the sender's disk.
    Kept,
    /// A file is any number of these, and then `End`.
    Chunk(Bytes),
    End,
    /// Sent each second by a node that owes a message and is waiting for its disk.
    Working,
    /// "What do you know of the policy and the budgets beyond this?" Answered by `Access`; if the
    /// asker `waits`, only once there is urgent news or a second has passed.
    AskAccess {
        cursor: Cursor,
        waits: bool,
    },
    Access(Box<AccessNews>),
    /// Answered by `PolicySaved`, with the decisions that the peer then has.
    MergePolicy(Box<Decisions>),
    PolicySaved(Box<Decisions>),
}

/// What each node tells the other whenever they compare their records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shared {
    /// In order of retirement. Not by number, for one of the two may be from before a restore.
    pub retired: Vec<Digest>,
    pub withdrawn: Vec<Digest>,
    has_left: bool,
    name_key: NameKey,
}

impl Shared {
    pub fn of(store: &DepositStore) -> Shared {
        let ledger = &store.state().ledger;
        let retired = ledger.digests_of(ledger.retired());
        let withdrawn = ledger.withdrawn().iter().copied().collect();
        Shared { retired, withdrawn, has_left: ledger.has_left(), name_key: store.names.own_key }
    }

    /// After the records that came with it. Says whether both are now in the ledger file.
    pub async fn take_in(self, store: &DepositStore) -> bool {
        if self.has_left {
            store.note_departure().await;
        }
        store.names.add_peers_key(self.name_key);
        let retired = store.state().ledger.numbers_of(&self.retired);
        store.learn_retirements(&retired, &self.withdrawn);
        store.save_ledger().await
    }
}

impl Message {
    fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![VERSION]).expect("a Vec takes any message").into()
    }

    pub fn decode(frame: &[u8]) -> Result<Message, LinkError> {
        match frame.split_first() {
            Some((&VERSION, body)) => postcard::from_bytes(body).map_err(|_| LinkError::Unexpected),
            Some((&version, _)) => Err(LinkError::Version(version)),
            None => Err(LinkError::Unexpected),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the connection failed: {0}")]
    Connection(String),
    #[error("the peer is not running")]
    NotRunning,
    #[error("the peer cannot write to its disk")]
    Unsaved,
    #[error("the peer did not answer in time")]
    Silent,
    #[error("{0} is not another node of this lab; correct the list of peers")]
    Stranger(String),
    #[error("the peer speaks version {0} and this node {VERSION}; run one release on both")]
    Version(u8),
    #[error("the peer sent an unexpected message")]
    Unexpected,
    #[error("the deposit may have been withdrawn")]
    Withheld,
    #[error(transparent)]
    Library(#[from] library::Error),
}

impl LinkError {
    pub fn connection(reason: impl ToString) -> LinkError {
        LinkError::Connection(reason.to_string())
    }
}

pub struct Link {
    /// The name on the other node's certificate.
    pub peer: String,
    sender: FrameSender,
    receiver: FrameReceiver,
}

impl Link {
    /// Both ends make this check, so spectra never leave the lab, and one disk never counts as two.
    pub fn new(connection: Connection, own: &Identity) -> Result<Link, LinkError> {
        let peer = connection.peer().clone();
        if peer.lab != own.lab || peer.name == own.name {
            return Err(LinkError::Stranger(peer.name));
        }
        let (sender, receiver) = connection.split(MAX_FRAME_BYTES);
        Ok(Link { peer: peer.name, sender, receiver })
    }

    pub async fn send(&self, message: Message) -> Result<(), LinkError> {
        // The receiver may be waiting for its disk.
        let sent = timeout(TIMEOUT * 4, self.sender.send(message.encode())).await;
        sent.map_err(|_| LinkError::Silent)?.map_err(LinkError::connection)
    }

    /// The next message other than `Working`.
    pub async fn receive(&mut self, time_limit: Duration) -> Result<Message, LinkError> {
        loop {
            let frame = timeout(time_limit, self.receiver.next()).await;
            let frame = frame.map_err(|_| LinkError::Silent)?.map_err(LinkError::connection)?;
            match Message::decode(&frame.ok_or_else(|| LinkError::connection("it was closed"))?)? {
                Message::Working => {}
                message => return Ok(message),
            }
        }
    }

    pub async fn request(&mut self, question: Message) -> Result<Message, LinkError> {
        self.send(question).await?;
        self.receive(TIMEOUT).await
    }

    /// Keeps the peer waiting for as long as `work` takes, which for a large deposit is minutes.
    pub async fn while_working<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout(TIMEOUT / 3, &mut work).await {
                Ok(outcome) => return outcome,
                Err(_) => drop(self.sender.try_send(Message::Working.encode())),
            }
        }
    }

    pub async fn send_file(
        &self,
        store: &Arc<DepositStore>,
        digest: Digest,
    ) -> Result<(), LinkError> {
        let file = Arc::new(store.blocking(move |library| library.export(&digest)).await?);
        loop {
            let (file, mut chunk) = (file.clone(), Vec::new());
            let read = store
                .blocking(move |_| file.take(CHUNK_BYTES).read_to_end(&mut chunk).map(|_| chunk));
            match self.while_working(read).await.map_err(library::Error::from)? {
                chunk if chunk.is_empty() => return self.send(Message::End).await,
                chunk => self.send(Message::Chunk(chunk.into())).await?,
            }
        }
    }

    /// Receives the file that begins with `message`.
    pub async fn receive_file(
        &mut self,
        store: &Arc<DepositStore>,
        mut message: Message,
    ) -> Result<TempFile, LinkError> {
        let mut file = store.blocking(|library| library.temp_file()).await?;
        let mut length = 0;
        while let Message::Chunk(chunk) = message {
            length += chunk.len() as u64;
            if chunk.is_empty() || length > upload::MAX_BYTES {
                return Err(LinkError::Unexpected);
            }
            let write = store.blocking(move |_| file.append(&chunk).map(|()| file));
            file = self.while_working(write).await.map_err(library::Error::from)?;
            message = self.receive(TIMEOUT).await?;
        }
        if message == Message::End { Ok(file) } else { Err(LinkError::Unexpected) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    fn messages() -> Vec<Message> {
        let record = RecordedDeposit {
            number: 7,
            digest: [7; 32],
            name: directory::SealedName(vec![7]),
            spectra: 9,
        };
        vec![
            Message::Compare { listed: 6, news: Some(record.clone()), shared: Shared::default() },
            Message::Records {
                reconciled: true,
                records: vec![record; 2],
                shared: Shared::default(),
                is_saved: true,
            },
            Message::Offer([1; 32]),
            Message::Chunk(vec![200; 40].into()),
        ]
    }

    #[test]
    fn another_version_is_named() {
        let mut frame = Message::Kept.encode().to_vec();
        frame[0] += 1;
        assert!(
            matches!(Message::decode(&frame), Err(LinkError::Version(named)) if named == VERSION + 1)
        );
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
