//! An aggregator's links to labs, which it does not trust: who may connect, and how much each may send.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{bail, ensure};
use bytes::Bytes;
use directory::Offence;
use net::{Connection, FrameReceiver, FrameSender, Received, striped};
use parking_lot::Mutex;
use search::wire::{self, WireError};
use search::{Aggregator, ChildId, InboundLimit, ParentNode, Up};
use spectra::LabId;
use tokio::sync::watch;

use crate::driver::Driver;

/// Decoding a larger frame would hold up the other labs, so another thread does it.
const LARGE_FRAME_BYTES: usize = 256 << 10;
/// A busy lab answers about so many requests in one frame, or fewer.
const USUAL_FRAME_MESSAGES: usize = 32;

pub struct LabLinks {
    driver: Arc<Driver<Aggregator>>,
    /// The setting `accepts_labs`.
    setting: Option<bool>,
    are_accepted: watch::Sender<bool>,
    /// By the name on the certificate, so only the authority can make it grow.
    shares: Mutex<HashMap<String, Arc<NodeShare>>>,
}

/// What all the links of one lab's node have together.
struct NodeShare {
    limit: Mutex<InboundLimit>,
    /// Held from before a frame is decoded until it has been paid for.
    turn: tokio::sync::Mutex<()>,
}

impl LabLinks {
    pub fn new(driver: Arc<Driver<Aggregator>>, setting: Option<bool>) -> LabLinks {
        let are_accepted = watch::Sender::new(setting.unwrap_or(true));
        LabLinks { driver, setting, are_accepted, shares: Mutex::default() }
    }

    /// Another aggregator has dialled this one, which is therefore no leaf.
    pub fn note_lower_tier(&self) {
        self.are_accepted.send_replace(self.setting.unwrap_or(false));
    }

    /// Serves the link until it fails.
    pub async fn serve(&self, lab: LabId, connection: Connection) -> anyhow::Result<()> {
        let (peer, now) = (connection.peer().clone(), Instant::now());
        let new_share =
            || Arc::new(NodeShare { limit: InboundLimit::new(now).into(), turn: ().into() });
        let share = self.shares.lock().entry(peer.name.clone()).or_insert_with(new_share).clone();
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
        share: &NodeShare,
    ) -> anyhow::Result<()> {
        while let Some(received) = receiver.next_or_part().await? {
            let Received::Frame(frame) = received else {
                // The lab's own heartbeats wait behind the long frame.
                self.driver
                    .handle(|leaf, now| leaf.handle_child_message(child, Up::Heartbeat, now));
                continue;
            };
            let _turn = tokio::select! {
                biased;
                turn = share.turn.lock() => turn,
                () = sender.closed() => break,
            };
            let frame_bytes = frame.len();
            let mut messages = match frame_bytes > LARGE_FRAME_BYTES {
                true => tokio::task::spawn_blocking(move || decode(&frame)).await?,
                false => decode(&frame),
            };
            let wait = self.driver.handle(|leaf, now| {
                // A frame that cannot be read is charged for too.
                let readable = messages.as_deref_mut().unwrap_or_default();
                let wait = share.limit.lock().admit_frame(frame_bytes, readable, now);
                messages?
                    .into_iter()
                    .for_each(|message| leaf.handle_child_message(child, message, now));
                Ok::<_, WireError>(wait)
            });
            if let Some(wait) = wait? {
                self.driver.note_offence(lab, Offence::Flooding);
                tokio::time::sleep(wait).await;
            }
        }
        Ok(())
    }
}

fn decode(frame: &Bytes) -> Result<Vec<Up>, WireError> {
    let mut messages = Vec::with_capacity(USUAL_FRAME_MESSAGES);
    for message in wire::decode_from_lab(frame) {
        messages.push(message?);
    }
    Ok(messages)
}
