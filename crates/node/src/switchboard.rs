//! The sockets and the clock around a relay, at a gateway or an aggregator.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use net::{Connection, FrameReceiver, FrameSender};
use parking_lot::Mutex;
use search::{ChildId, ChildKind, Command, ParentId, Relay, Route, wire};
use spectra::LabId;
use tokio::sync::Notify;

/// A state machine with a relay in it.
pub trait Machine: Send + 'static {
    fn relay(&mut self) -> &mut Relay;
    fn poll(&mut self, now: Instant) -> Vec<Command>;
    fn wake_at(&self) -> Option<Instant>;
}

impl Machine for Relay {
    fn relay(&mut self) -> &mut Relay {
        self
    }

    fn poll(&mut self, now: Instant) -> Vec<Command> {
        Relay::poll(self, now)
    }

    fn wake_at(&self) -> Option<Instant> {
        Relay::wake_at(self)
    }
}

pub struct Switchboard<M> {
    state: Mutex<State<M>>,
    alarm_moved: Notify,
}

struct State<M> {
    machine: M,
    children: HashMap<ChildId, Downlink>,
    parents: HashMap<ParentId, FrameSender>,
    alarm: Option<Instant>,
    to_labs: LabTraffic,
}

/// The connections to one child, used in turn: a lost packet then holds up only its own lane.
struct Downlink {
    node: String,
    kind: ChildKind,
    lanes: Vec<FrameSender>,
    frames: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LabTraffic {
    pub frames: u64,
    pub bytes: u64,
}

impl<M: Machine> Switchboard<M> {
    pub fn start(machine: M) -> Arc<Self> {
        let (children, parents, to_labs) = Default::default();
        let state = Mutex::new(State { machine, children, parents, alarm: None, to_labs });
        let switchboard = Arc::new(Switchboard { state, alarm_moved: Notify::new() });
        tokio::spawn(switchboard.clone().keep_time());
        switchboard
    }

    /// Hands the machine an event, and carries out what it commands.
    pub fn tell<T>(&self, event: impl FnOnce(&mut M, Instant) -> T) -> T {
        self.update(|state, now| event(&mut state.machine, now))
    }

    /// The labs that answer through this node.
    pub fn labs_up(&self) -> Vec<LabId> {
        let reach = self.tell(|machine, _| machine.relay().reach()).into_iter();
        reach.filter(|route| route.cost < Route::DOWN).map(|route| route.lab).collect()
    }

    pub fn has_parent(&self) -> bool {
        !self.state.lock().parents.is_empty()
    }

    pub fn lab_traffic(&self) -> LabTraffic {
        self.state.lock().to_labs
    }

    /// Serves the lanes to one child, until any of them fails.
    pub async fn serve_child(self: Arc<Self>, lanes: Vec<Connection>) -> anyhow::Result<()> {
        let Some(peer) = lanes.first().map(|lane| lane.peer().clone()) else { return Ok(()) };
        let kind = peer.lab_id().map_or(ChildKind::Aggregator, ChildKind::Lab);
        let (lanes, receivers): (_, Vec<_>) =
            lanes.into_iter().map(|lane| lane.split(wire::MAX_FRAME_BYTES)).unzip();
        let child = self.update(|state, now| {
            // A node has one link here: an older one is dead, or is a ploy to use up memory.
            let is_older = |link: &&Downlink| link.node == peer.name && link.kind == kind;
            state.children.values().filter(is_older).for_each(Downlink::close);
            let child = state.machine.relay().add_child(kind, now);
            state.children.insert(child, Downlink { node: peer.name, kind, lanes, frames: 0 });
            child
        });

        let readers = receivers.into_iter().map(|lane| Box::pin(self.read_child(child, lane)));
        let (outcome, ..) = futures::future::select_all(readers).await;
        self.update(|state, now| {
            state.children.remove(&child).inspect(Downlink::close);
            state.machine.relay().remove_child(child, now);
        });
        outcome
    }

    async fn read_child(&self, child: ChildId, mut lane: FrameReceiver) -> anyhow::Result<()> {
        while let Some(frame) = lane.next().await? {
            self.tell(|machine, now| {
                wire::decode_up(&frame).try_for_each(|message| {
                    message.map(|up| machine.relay().hear_child(child, up, now))
                })
            })?;
        }
        Ok(())
    }

    pub async fn serve_parent(self: Arc<Self>, connection: Connection) -> anyhow::Result<()> {
        let (sender, mut receiver) = connection.split(wire::MAX_FRAME_BYTES);
        let parent = self.update(|state, now| {
            let parent = state.machine.relay().add_parent(now);
            state.parents.insert(parent, sender);
            parent
        });
        let read = async {
            while let Some(frame) = receiver.next().await? {
                let messages = wire::decode_down(&frame)?.into_iter();
                self.tell(|machine, now| {
                    messages.for_each(|message| machine.relay().hear_parent(parent, message, now));
                });
            }
            Ok(())
        };
        let outcome = read.await;
        self.update(|state, _| {
            state.parents.remove(&parent).inspect(FrameSender::close);
            state.machine.relay().remove_parent(parent);
        });
        outcome
    }

    fn update<T>(&self, event: impl FnOnce(&mut State<M>, Instant) -> T) -> T {
        let mut state = self.state.lock();
        let now = Instant::now();
        let outcome = event(&mut state, now);
        for command in state.machine.poll(now) {
            state.carry_out(command);
        }
        if let Some(due) = state.machine.wake_at()
            && state.alarm.is_none_or(|alarm| due < alarm)
        {
            state.alarm = Some(due);
            self.alarm_moved.notify_one();
        }
        outcome
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            let Some(alarm) = self.state.lock().alarm else {
                self.alarm_moved.notified().await;
                continue;
            };
            if tokio::time::timeout_at(alarm.into(), self.alarm_moved.notified()).await.is_err() {
                self.update(|state, _| state.alarm = None);
            }
        }
    }
}

impl<M> State<M> {
    fn carry_out(&mut self, command: Command) {
        match command {
            Command::SendDown(child, messages) => {
                let Some(link) = self.children.get_mut(&child) else { return };
                let frame = wire::encode_down(&messages);
                if link.kind != ChildKind::Aggregator {
                    self.to_labs.frames += 1;
                    self.to_labs.bytes += frame.len() as u64;
                }
                link.frames += 1;
                send_or_close(&link.lanes[link.frames % link.lanes.len()], frame);
            }
            Command::SendUp(parent, messages) => {
                if let Some(sender) = self.parents.get(&parent) {
                    send_or_close(sender, wire::encode_up(&messages));
                }
            }
            Command::Disconnect(child) => {
                if let Some(link) = self.children.get(&child) {
                    tracing::warn!(node = link.node, "dropped a node that broke the protocol");
                    link.close();
                }
            }
        }
    }
}

impl Downlink {
    fn close(&self) {
        self.lanes.iter().for_each(FrameSender::close);
    }
}

/// A link never skips a frame: if the peer is too far behind, both ends learn that it is broken.
pub fn send_or_close(sender: &FrameSender, frame: Bytes) {
    if sender.try_send(frame).is_err() {
        sender.close();
    }
}
