//! An aggregator's links to labs, which it does not trust: who may connect, and how much each may send.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use directory::Offence;
use net::{Connection, FrameReceiver, FrameSender, Received, striped};
use parking_lot::Mutex;
use search::pieces::Joined;
use search::wire::{self, WireError};
use search::{Aggregator, ChildId, InboundLimit, Up, UplinkRation, notice_frame, pieces};
use spectra::LabId;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::JoinSet;

use crate::driver::Driver;

/// Decoding a larger frame would hold up the other labs, so another thread does it.
const LARGE_FRAME_BYTES: usize = 256 << 10;
/// A busy lab answers about so many requests in one frame, or fewer.
const USUAL_FRAME_MESSAGES: usize = 128;
/// A reply that waits for the uplink's ration tries so often, for five seconds in all.
const UPLINK_TRIES: usize = 250;
const UPLINK_PAUSE: Duration = Duration::from_millis(20);

pub struct LabLinks {
    driver: Arc<Driver<Aggregator>>,
    /// The setting `accepts_labs`.
    setting: Option<bool>,
    are_accepted: watch::Sender<bool>,
    /// By the lab and the name on the certificate, so only the authority can make it grow.
    shares: Mutex<HashMap<(LabId, String), Arc<NodeShare>>>,
    uplink: UplinkRation,
}

/// What all the links of one lab's node have together.
struct NodeShare {
    limit: Mutex<InboundLimit>,
    /// Held from before a frame is decoded until it has been paid for, or set aside.
    turn: tokio::sync::Mutex<()>,
    /// Held by the one reply that may wait for the uplink's ration.
    seat: Arc<tokio::sync::Mutex<()>>,
}

impl NodeShare {
    fn must_wait(&self, messages: &[Up]) -> bool {
        let [Up::Reply(reply)] = messages else { return false };
        self.limit.lock().must_wait_for_uplink(&reply.hits, Instant::now())
    }

    /// If this leaves the node in debt, it is paused after its next frame.
    async fn admit_later(&self, _seat: OwnedMutexGuard<()>, bytes: usize, messages: &mut [Up]) {
        for _ in 0..UPLINK_TRIES {
            tokio::time::sleep(UPLINK_PAUSE).await;
            if !self.must_wait(messages) {
                break;
            }
        }
        self.limit.lock().admit_frame(bytes, messages, Instant::now());
    }
}

impl LabLinks {
    pub fn new(driver: Arc<Driver<Aggregator>>, setting: Option<bool>) -> LabLinks {
        let are_accepted = watch::Sender::new(setting.unwrap_or(true));
        LabLinks {
            driver,
            setting,
            are_accepted,
            shares: Mutex::default(),
            uplink: UplinkRation::default(),
        }
    }

    /// Another aggregator has dialled this one, which is therefore no leaf.
    pub fn note_lower_tier(&self) {
        self.are_accepted.send_replace(self.setting.unwrap_or(false));
    }

    pub fn are_accepted(&self) -> bool {
        *self.are_accepted.borrow()
    }

    /// Serves the link until it fails.
    pub async fn serve(&self, lab: LabId, connection: Connection) -> anyhow::Result<()> {
        let (peer, now) = (connection.peer().clone(), Instant::now());
        let new_share = || {
            Arc::new(NodeShare {
                limit: InboundLimit::new(self.uplink.clone(), now).into(),
                turn: ().into(),
                seat: Arc::default(),
            })
        };
        let share =
            self.shares.lock().entry((lab, peer.name.clone())).or_insert_with(new_share).clone();
        ensure!(share.limit.lock().admit_connection(now), "it has sent too much lately");
        let mut are_accepted = self.are_accepted.subscribe();
        if !*are_accepted.borrow() {
            self.driver.note_offence(lab, Offence::WrongTier);
            bail!(
                "this aggregator is not a leaf; if labs should dial it, set `accepts_labs = true`"
            );
        }

        let (sender, receiver) = connection.split(wire::MAX_FRAME_BYTES);
        let child = self.driver.add_child(&peer, striped::plain_sender(sender.clone()));
        let outcome = tokio::select! {
            outcome = self.read(lab, child, receiver, &sender, &share) => outcome,
            _ = are_accepted.wait_for(|are| !are) => Ok(()),
        };
        self.driver.remove_child(child);
        outcome
    }

    async fn read(
        &self,
        lab: LabId,
        child: ChildId,
        mut receiver: FrameReceiver,
        sender: &FrameSender,
        share: &Arc<NodeShare>,
    ) -> anyhow::Result<()> {
        let mut joiner = pieces::Joiner::default();
        // A reply that waits ends with its link.
        let mut aside = JoinSet::new();
        while let Some(received) = receiver.next_or_part().await? {
            // The lab itself lets other frames overtake one that it sends in pieces.
            let may_wait = matches!(&received, Received::Frame(frame) if pieces::is_piece(frame));
            let joined = match received {
                Received::Frame(piece) if pieces::is_piece(&piece) => {
                    sender.send_or_close(Bytes::from_static(pieces::TAKEN));
                    joiner.add(&piece)?
                }
                Received::Frame(frame) => Joined::Frame(frame),
                _ => Joined::Part,
            };
            if joined == Joined::Part {
                self.driver.hear_part_of_frame(child);
                continue;
            }
            let _turn = tokio::select! {
                biased;
                turn = share.turn.lock() => turn,
                () = sender.closed() => break,
            };
            let aside = may_wait.then_some(&mut aside);
            let wait = match joined {
                Joined::Frame(frame) => self.take_in(frame, child, share, aside).await?,
                Joined::Abandoned(bytes) => {
                    share.limit.lock().admit_frame(bytes, &mut [], Instant::now())
                }
                Joined::Part => None,
            };
            if let Some(wait) = wait {
                self.driver.note_offence(lab, Offence::Flooding);
                tokio::time::sleep(wait).await;
            }
        }
        Ok(())
    }

    /// Returns how long nothing more may be read from the node, if it is now in debt.
    async fn take_in(
        &self,
        frame: Bytes,
        child: ChildId,
        share: &Arc<NodeShare>,
        aside: Option<&mut JoinSet<()>>,
    ) -> anyhow::Result<Option<Duration>> {
        let frame_bytes = frame.len();
        if let Some(notice) = notice_frame::decode(&frame) {
            self.driver.notices.post(notice);
            return Ok(share.limit.lock().admit_notice(frame_bytes, Instant::now()));
        }
        let mut messages = match frame_bytes > LARGE_FRAME_BYTES {
            true => tokio::task::spawn_blocking(move || decode(&frame)).await?,
            false => decode(&frame),
        };
        if let Some(aside) = aside
            && messages.as_ref().is_ok_and(|messages| share.must_wait(messages))
            && let Ok(seat) = share.seat.clone().try_lock_owned()
        {
            while aside.try_join_next().is_some() {}
            let (driver, share, mut messages) = (self.driver.clone(), share.clone(), messages?);
            aside.spawn(async move {
                share.admit_later(seat, frame_bytes, &mut messages).await;
                driver.hear_child(child, messages);
            });
            return Ok(None);
        }
        // A frame that cannot be read is charged for too.
        let readable = messages.as_deref_mut().unwrap_or_default();
        let wait = share.limit.lock().admit_frame(frame_bytes, readable, Instant::now());
        self.driver.hear_child(child, messages?);
        Ok(wait)
    }
}

fn decode(frame: &Bytes) -> Result<Vec<Up>, WireError> {
    let mut messages = Vec::with_capacity(USUAL_FRAME_MESSAGES.min(frame.len() / 4));
    for message in wire::decode_from_lab(frame) {
        messages.push(message?);
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use directory::NoticeBoard;
    use net::{Authority, Endpoint, Identity, Role, Service};
    use search::{BatchParams, Down, PackedBatch, Pin, QuerySubset, Request, Route, Target};
    use spectra::Query;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{sleep, timeout};

    use super::*;

    const LAB: LabId = LabId(0);

    /// Where to dial for a path that carries 200 KB a second towards `far`.
    async fn slow_path_to(far: SocketAddr) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut from_near, mut to_near) = listener.accept().await?.0.into_split();
            let (mut from_far, mut to_far) = TcpStream::connect(far).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut to_near).await });
            let mut piece = [0; 4000];
            while let size @ 1.. = from_near.read(&mut piece).await? {
                to_far.write_all(&piece[..size]).await?;
                sleep(Duration::from_millis(20)).await;
            }
            std::io::Result::Ok(())
        });
        address
    }

    fn request() -> Down {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        Down::Request(Request {
            id: 1,
            budget_ms: 60_000,
            is_first_wave: true,
            word: Default::default(),
            params: BatchParams::default().into(),
            targets: [Target::new(LAB, 0, Pin { deposits: 1, ..Pin::default() })].into(),
            entries: QuerySubset::all(Arc::new(packed)),
        })
    }

    #[tokio::test]
    async fn a_lab_whose_long_frame_keeps_coming_is_not_stalled() {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let members = [Identity::lab("n", LAB, "lab"), Identity::node(Role::Aggregator, "a")];
        let [lab, leaf] = members.map(|identity| {
            let credentials = authority.issue(&identity, &[]).unwrap();
            Endpoint::new(&credentials.save(&folder.path().join(&identity.name)).unwrap()).unwrap()
        });
        let mut listener = leaf.listen("127.0.0.1:0").await.unwrap();
        let dialled = lab.dial(&slow_path_to(listener.local_addr()).await, Service::Search).await;
        let (sender, _receiver) = dialled.unwrap().split(wire::MAX_FRAME_BYTES);
        let driver = Driver::start(Aggregator::new(Default::default()), NoticeBoard::new(leaf));
        let links = LabLinks::new(driver.clone(), None);
        tokio::spawn(async move { links.serve(LAB, listener.accept().await).await });
        let comes_to_be_up = async |is_up| {
            let watch = async {
                while driver.labs_up().contains(&LAB) != is_up {
                    sleep(Duration::from_millis(5)).await;
                }
            };
            timeout(Duration::from_secs(30), watch).await.is_ok()
        };

        let routes = vec![Route::new(LAB, 0)];
        sender.try_send(wire::encode_up(&[Up::Routes { version: 0, routes }])).unwrap();
        assert!(comes_to_be_up(true).await);
        driver.handle(|leaf, now| {
            let parent = leaf.add_parent(now);
            leaf.handle_parent_message(parent, request(), now);
        });
        assert!(comes_to_be_up(false).await, "a silent lab is stalled");
        // This takes over a minute.
        sender.try_send(vec![0; 16 << 20].into()).unwrap();
        assert!(comes_to_be_up(true).await);
    }
}
