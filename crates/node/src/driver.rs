//! The sockets and the clock around the search core, at a gateway or an aggregator.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::{NoticeBoard, Offence, PostedNotice};
use net::{Identity, Received};
use parking_lot::Mutex;
use search::{
    Aggregator, ChildId, ChildKind, Command, Down, ParentId, ParentNode, Route, Up, notice_frame,
    wire,
};
use spectra::LabId;
use tokio::sync::Notify;

use net::striped::{StripedLink, StripedSender};

/// For how long `spectramesh status` shows what a lab did.
const OFFENCES_KEPT: Duration = Duration::from_secs(600);
/// Over a round trip of at least this, each frame is sent on two stripes.
const TWO_COPIES_FROM: Duration = Duration::from_millis(120);

/// What may wait to be sent to one parent, and to all, before look-ups lose their counts. Nothing
/// else bounds those: every lab below may send a megabyte for each look-up.
const BACKLOG_FOR_ONE: usize = 48 << 20;
const BACKLOG_FOR_ALL: usize = 96 << 20;
/// A parent with less keeps up, and must not suffer for those that do not.
const SHORT_BACKLOG: usize = 2 << 20;
/// Counts of this size take no more than the hits of an ordinary batch.
const FEW_COUNT_BYTES: usize = 16 << 10;

/// A gateway's or an aggregator's state.
pub trait Machine: Send + 'static {
    fn node(&mut self) -> &mut impl ParentNode;

    /// Called after each poll, to hand out what it has finished.
    fn deliver(&mut self) {}
}

impl Machine for Aggregator {
    fn node(&mut self) -> &mut impl ParentNode {
        self
    }
}

pub struct Driver<M> {
    state: Mutex<State<M>>,
    alarm_moved: Notify,
    pub notices: Arc<NoticeBoard>,
}

struct State<M> {
    machine: M,
    children: HashMap<ChildId, Downlink>,
    parents: HashMap<ParentId, StripedSender>,
    alarm: Option<Instant>,
    to_labs: LabTraffic,
    /// When each was last seen.
    offences: HashMap<(LabId, Offence), Instant>,
}

struct Downlink {
    node: String,
    kind: ChildKind,
    sender: StripedSender,
    encoder: wire::DownEncoder,
}

impl Downlink {
    /// An older link would lose a newer option on the way. A node that has not heard the mesh's
    /// level, as after a restore, may have let in an aggregator that is too old.
    fn can_carry(&self, messages: &[Down]) -> bool {
        let is_too_new = |level| level > self.sender.version();
        !messages.iter().any(|message| match message {
            Down::Request(request) => request.params.level().is_some_and(is_too_new),
            _ => false,
        })
    }

    /// A lab is sent only its own.
    fn pass_on(&mut self, posted: &PostedNotice) {
        if !matches!(self.kind, ChildKind::Lab(lab) if posted.notice.for_lab(lab).is_none()) {
            send_notice(&mut self.sender, posted);
        }
    }
}

fn send_notice(sender: &mut StripedSender, posted: &PostedNotice) {
    sender.send(vec![notice_frame::encode(&posted.signed)]);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LabTraffic {
    pub frames: u64,
    pub bytes: u64,
}

impl<M: Machine> Driver<M> {
    pub fn start(machine: M, notices: Arc<NoticeBoard>) -> Arc<Self> {
        let (children, parents, to_labs, offences) = Default::default();
        let state =
            Mutex::new(State { machine, children, parents, alarm: None, to_labs, offences });
        let driver = Arc::new(Driver { state, alarm_moved: Notify::new(), notices });
        tokio::spawn(driver.clone().keep_time());
        tokio::spawn(driver.clone().pass_notices_on());
        driver
    }

    /// Hands the machine an event, and carries out what it commands.
    pub fn handle<T>(&self, event: impl FnOnce(&mut M, Instant) -> T) -> T {
        self.update(|state, now| event(&mut state.machine, now))
    }

    /// The labs that answer through this node.
    pub fn labs_up(&self) -> Vec<LabId> {
        let routes = self.handle(|machine, _| machine.node().routes()).into_iter();
        routes.filter(|route| route.cost < Route::DOWN).map(|route| route.lab).collect()
    }

    /// The labs that this node may rule out without asking them.
    pub fn labs_blocking_nobody(&self) -> Vec<LabId> {
        let routes = self.handle(|machine, _| machine.node().routes()).into_iter();
        routes
            .filter(|route| route.guard != search::GuardedSearches::Any)
            .map(|route| route.lab)
            .collect()
    }

    /// The names of the aggregators that this node has links down to.
    pub fn aggregators_below(&self) -> Vec<String> {
        let state = self.state.lock();
        let links = state.children.values().filter(|link| link.kind == ChildKind::Aggregator);
        links.map(|link| link.node.clone()).collect()
    }

    pub fn has_parent(&self) -> bool {
        !self.state.lock().parents.is_empty()
    }

    pub fn lab_traffic(&self) -> LabTraffic {
        self.state.lock().to_labs
    }

    pub fn note_offence(&self, lab: LabId, offence: Offence) {
        self.state.lock().offences.insert((lab, offence), Instant::now());
    }

    pub fn recent_offences(&self) -> Vec<(LabId, Offence)> {
        let offences = &mut self.state.lock().offences;
        offences.retain(|_, noted| noted.elapsed() < OFFENCES_KEPT);
        offences.keys().copied().collect()
    }

    pub fn add_child(&self, peer: &Identity, sender: StripedSender) -> ChildId {
        let kind = peer.lab_id().map_or(ChildKind::Aggregator, ChildKind::Lab);
        self.update(|state, now| {
            // A node has one link here: an older one is dead, or is a ploy to use up memory.
            let is_older = |link: &&Downlink| link.node == peer.name && link.kind == kind;
            state.children.values().filter(is_older).for_each(|link| link.sender.close());
            let child = state.machine.node().add_child(kind, now);
            state.machine.node().set_version(child, sender.version());
            let encoder = wire::DownEncoder::of_version(sender.version());
            let mut link = Downlink { node: peer.name.clone(), kind, sender, encoder };
            self.notices.all().iter().for_each(|posted| link.pass_on(posted));
            state.children.insert(child, link);
            child
        })
    }

    pub fn remove_child(&self, child: ChildId) {
        self.update(|state, now| {
            state.children.remove(&child).inspect(|link| link.sender.close());
            state.machine.node().remove_child(child, now);
        });
    }

    /// Takes in the messages of one frame.
    pub fn hear_child(&self, child: ChildId, messages: Vec<Up>) {
        self.update(|state, now| {
            if let Some(link) = state.children.get_mut(&child) {
                link.encoder.hear(&messages);
            }
            state.machine.node().handle_child_frame(child, messages, now);
        });
    }

    /// It stands for the child's heartbeats, which wait behind the long frame.
    pub fn hear_part_of_frame(&self, child: ChildId) {
        self.handle(|machine, now| machine.node().handle_child_message(child, Up::Heartbeat, now));
    }

    /// Serves the link to an aggregator below until it fails.
    pub async fn serve_child(
        self: Arc<Self>,
        peer: Identity,
        striped: StripedLink,
    ) -> anyhow::Result<()> {
        let (sender, receiver) = striped;
        let version = sender.version();
        let child = self.add_child(&peer, sender);
        let hear = |received| {
            let Received::Frame(frame) = received else {
                self.hear_part_of_frame(child);
                return Ok(());
            };
            if let Some(notice) = notice_frame::decode(&frame) {
                self.notices.post(notice);
                return Ok(());
            }
            self.hear_child(child, wire::decode_from_aggregator(&frame, version)?);
            Ok(())
        };
        let outcome = receiver.read(hear).await;
        self.remove_child(child);
        outcome
    }

    fn update<T>(&self, event: impl FnOnce(&mut State<M>, Instant) -> T) -> T {
        let mut state = self.state.lock();
        let now = Instant::now();
        let outcome = event(&mut state, now);
        for command in state.machine.node().poll(now) {
            state.carry_out(command);
        }
        state.machine.deliver();
        if let Some(due) = state.machine.node().wake_at()
            && state.alarm.is_none_or(|alarm| due < alarm)
        {
            state.alarm = Some(due);
            self.alarm_moved.notify_one();
        }
        outcome
    }

    /// A link that opens later is sent all that are on the board by then.
    async fn pass_notices_on(self: Arc<Self>) {
        let mut seen = 0;
        loop {
            let posted = self.notices.next(&mut seen).await;
            let mut state = self.state.lock();
            state.children.values_mut().for_each(|link| link.pass_on(&posted));
            state.parents.values_mut().for_each(|sender| send_notice(sender, &posted));
        }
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

impl Driver<Aggregator> {
    /// The nodes below that are linked and not stalled.
    pub fn children_heard(&self) -> Vec<directory::tree::Child> {
        let state = self.state.lock();
        let heard = state.children.iter().filter(|(id, _)| !state.machine.is_stalled(**id));
        let named = heard.map(|(_, link)| match link.kind {
            ChildKind::Lab(lab) => (Some(lab), link.node.clone()),
            ChildKind::Aggregator => (None, link.node.clone()),
        });
        named.collect()
    }

    /// Serves the link to a parent until it fails.
    pub async fn serve_parent(self: Arc<Self>, striped: StripedLink) -> anyhow::Result<()> {
        let (mut sender, receiver) = striped;
        let parent = self.update(|state, now| {
            self.notices.all().iter().for_each(|posted| send_notice(&mut sender, posted));
            let parent = state.machine.add_parent(now);
            state.parents.insert(parent, sender);
            parent
        });
        let decoder = Mutex::new(wire::DownDecoder::default());
        let hear = |received| {
            let Received::Frame(frame) = received else { return Ok(()) };
            if let Some(notice) = notice_frame::decode(&frame) {
                self.notices.post(notice);
                return Ok(());
            }
            let messages = decoder.lock().decode(&frame)?.into_iter();
            self.handle(|machine, now| {
                messages.for_each(|message| machine.handle_parent_message(parent, message, now));
            });
            Ok(())
        };
        let outcome = receiver.read(hear).await;
        self.update(|state, now| {
            state.parents.remove(&parent).inspect(StripedSender::close);
            state.machine.remove_parent(parent, now);
        });
        outcome
    }
}

impl<M: Machine> State<M> {
    fn shed_counts_beyond_backlog(&self, parent: ParentId, messages: &mut [Up]) {
        let mut added = 0;
        for message in messages {
            let Up::Reply(reply) = message else { continue };
            if reply.count_bytes() <= FEW_COUNT_BYTES {
                continue;
            }
            let own = added + self.parents.get(&parent).map_or(0, StripedSender::queued_bytes);
            let all = added + self.parents.values().map(StripedSender::queued_bytes).sum::<usize>();
            if own > BACKLOG_FOR_ONE || own > SHORT_BACKLOG && all > BACKLOG_FOR_ALL {
                reply.shed_counts();
            }
            added += reply.count_bytes();
        }
    }

    fn carry_out(&mut self, command: Command) {
        match command {
            Command::SendDown(child, messages) => {
                let Some(link) = self.children.get_mut(&child) else { return };
                if !link.can_carry(&messages) {
                    tracing::warn!(node = link.node, "dropped a node that is too old for a search");
                    return link.sender.close();
                }
                let parts = link.encoder.encode(&messages);
                if link.kind == ChildKind::Aggregator {
                    let node = self.machine.node();
                    let is_far = node.round_trip(child) >= Some(TWO_COPIES_FROM);
                    link.sender.set_doubled(is_far && !node.is_thin(child));
                } else {
                    self.to_labs.frames += 1;
                    self.to_labs.bytes += parts.iter().map(|part| part.len() as u64).sum::<u64>();
                }
                link.sender.send(parts);
            }
            Command::SendUp(parent, mut messages) => {
                self.shed_counts_beyond_backlog(parent, &mut messages);
                if let Some(sender) = self.parents.get_mut(&parent) {
                    sender.send(vec![wire::encode_from_aggregator(&messages, sender.version())]);
                }
            }
            Command::Disconnect(child) => {
                if let Some(link) = self.children.get(&child) {
                    tracing::warn!(node = link.node, "dropped a node that broke the protocol");
                    if let ChildKind::Lab(lab) = link.kind {
                        self.offences.insert((lab, Offence::Invalid), Instant::now());
                    }
                    link.sender.close();
                }
            }
        }
    }
}
