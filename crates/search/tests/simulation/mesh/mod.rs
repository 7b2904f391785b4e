//! A gateway, tiers of relays and model labs, joined by links in virtual time. Messages cross each
//! link as bytes, with random delays.

mod links;
mod records;

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use spectramesh_search::*;

use self::links::Link;
use crate::lab::{self, Lab};
use crate::slowness::Slowness;

pub type NodeId = usize;
pub const GATEWAY: NodeId = 0;

pub enum Role {
    Gateway(Box<Coordinator>),
    Aggregator(Box<Aggregator>),
    /// One node of the lab at this place in `Mesh::labs`.
    Lab(usize),
}

pub struct Node {
    pub role: Role,
    /// First choice first.
    pub parents: Vec<NodeId>,
    pub is_dead: bool,
    pub is_hostile: bool,
    pub paused_until: Instant,
    /// Only a lab's node heeds it.
    pub slowness: Slowness,
    /// At a lab's node: the records that it has caught up with.
    held: Pin,
    /// At a lab's node. The nodes of a lab do not share their budgets here.
    pub access: Access,
    alarm: Option<Instant>,
}

enum Event {
    Frame {
        link: usize,
        upward: bool,
        frame: Bytes,
    },
    Closed {
        link: usize,
        upward: bool,
    },
    /// A slow node has finished a search, or is still at it.
    Say(usize, Up),
    Alarm,
    /// A lab's node catches up with the directory.
    Sync,
}

pub struct Mesh {
    pub random: StdRng,
    pub now: Instant,
    pub tuning: Tuning,
    pub labs: Vec<Lab>,
    pub nodes: Vec<Node>,
    pub answers: HashMap<BatchId, (Instant, Answer)>,
    /// The share of frames that a lost packet holds up.
    pub loss: f64,
    /// How many query entries each lab has been sent.
    pub entries_seen: HashMap<usize, usize>,
    /// How often the gateway has heard that a lab is ahead of its pin.
    pub labs_ahead: usize,
    /// Their nodes know what is published, but cannot vouch.
    pub labs_without_peers: Vec<usize>,
    /// All nodes hear of each record at once, and keep retired deposits for older pins.
    pub labs_keep_up: bool,
    /// The share of new links that are of level 16.
    pub old_links: f64,
    /// The peptide of each bar that has reached a lab.
    pub bars_seen: Vec<Vec<u8>>,
    /// How often a lab has been asked for a batch again.
    pub repeats: usize,
    links: Vec<Link>,
    events: BTreeMap<(Instant, u64), (NodeId, Event)>,
    sequence: u64,
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn is_ahead((_, outcome): &&(u16, Outcome)) -> bool {
    matches!(outcome, Outcome::Missing(Reason::Ahead))
}

fn bars_of(request: &Request) -> impl Iterator<Item = &[u8]> {
    request.entries.pack().iter().flat_map(|entry| entry.bars.iter()).map(|(peptide, _)| peptide)
}

impl Mesh {
    pub fn new(random: StdRng, tuning: Tuning) -> Mesh {
        let now = Instant::now();
        let (labs, nodes, answers, entries_seen, links, events) = Default::default();
        let mut mesh = Mesh {
            random,
            now,
            tuning,
            labs,
            nodes,
            answers,
            loss: 0.0,
            entries_seen,
            labs_ahead: 0,
            labs_keep_up: false,
            old_links: 0.0,
            bars_seen: Vec::new(),
            repeats: 0,
            labs_without_peers: Vec::new(),
            links,
            events,
            sequence: 0,
        };
        mesh.add(Role::Gateway(Box::new(Coordinator::new(mesh.tuning.clone()))), Vec::new());
        mesh
    }

    pub fn add_aggregator(&mut self, parents: Vec<NodeId>) -> NodeId {
        self.add(Role::Aggregator(Box::new(Aggregator::new(self.tuning.clone()))), parents)
    }

    pub fn add(&mut self, role: Role, parents: Vec<NodeId>) -> NodeId {
        let (is_dead, is_hostile, paused_until) = (false, false, self.now);
        let held = match role {
            Role::Lab(lab) => self.labs[lab].recorded(),
            _ => Pin::default(),
        };
        self.nodes.push(Node {
            role,
            parents,
            is_dead,
            is_hostile,
            paused_until,
            slowness: Slowness::default(),
            held,
            access: lab::access(Policy::for_everyone(Permission::Trusted)),
            alarm: None,
        });
        self.connect_all();
        self.nodes.len() - 1
    }

    /// Dials every link that should exist and does not.
    pub fn connect_all(&mut self) {
        for child in 0..self.nodes.len() {
            for (cost, parent) in self.nodes[child].parents.clone().into_iter().enumerate() {
                let exists =
                    |link: &Link| link.is_open && (link.parent, link.child) == (parent, child);
                let is_awake = |node: &Node| !node.is_dead && node.paused_until <= self.now;
                if is_awake(&self.nodes[parent])
                    && is_awake(&self.nodes[child])
                    && !self.links.iter().any(exists)
                {
                    self.connect(parent, child, cost as u8);
                }
            }
        }
    }

    fn connect(&mut self, parent: NodeId, child: NodeId, cost: u8) {
        let (now, held, mut leaf_link) = (self.now, self.nodes[child].held, None);
        let guard = self.nodes[child].access.policy.guard();
        let (kind, parent_id, greeting) = match &mut self.nodes[child].role {
            Role::Lab(lab) => {
                let lab = &self.labs[*lab];
                leaf_link = Some(LeafLink::new(lab.id));
                let route = Route { guard, node: child as u32, ..Route::new(lab.id, cost) };
                let routes = Up::Routes { version: 0, routes: vec![route] };
                (ChildKind::Lab(lab.id), None, vec![lab.publish(0, held), routes])
            }
            Role::Aggregator(relay) => (ChildKind::Aggregator, Some(relay.add_parent(now)), vec![]),
            Role::Gateway(_) => unreachable!("a gateway has no parent"),
        };
        let child_id = self.parent_node(parent).add_child(kind, now);
        let is_far = parent == GATEWAY && self.random.random_bool(0.5);
        let latency = ms(self.random.random_range(2..if is_far { 125 } else { 20 }));
        let busy_until = [now; 2];
        let is_old = self.old_links > 0.0 && self.random.random_bool(self.old_links);
        self.links.push(Link {
            parent,
            child,
            child_id,
            parent_id,
            leaf_link,
            is_old,
            encoder: wire::DownEncoder::of_version(if is_old { 16 } else { 17 }),
            decoder: Default::default(),
            latency,
            busy_until,
            heartbeats_until: now,
            is_open: true,
        });
        self.send(self.links.len() - 1, true, wire::encode_up(&greeting));
        self.poll(parent);
        self.poll(child);
    }

    pub fn submit(&mut self, mut batch: Batch, cut_off: Instant) -> BatchId {
        self.at_gateway(|coordinator, now| {
            let params = std::sync::Arc::make_mut(&mut batch.params);
            // What a gateway refuses is the subject of the simulation of overload.
            params.priority = coordinator.admit(&params.researcher, now).unwrap_or_default();
            coordinator.submit(batch, cut_off, now)
        })
    }

    pub fn at_gateway<T>(&mut self, act: impl FnOnce(&mut Coordinator, Instant) -> T) -> T {
        let Role::Gateway(coordinator) = &mut self.nodes[GATEWAY].role else { unreachable!() };
        let outcome = act(coordinator, self.now);
        self.poll(GATEWAY);
        outcome
    }

    pub fn kill(&mut self, node: NodeId) {
        self.links_of(node).into_iter().for_each(|link| self.close(link));
        // A node reads the directory when it starts again, so it loses no `Sync`.
        self.events.retain(|_, (to, event)| *to != node || matches!(event, Event::Sync));
        let node = &mut self.nodes[node];
        (node.is_dead, node.alarm) = (true, None);
        if let Role::Aggregator(relay) = &mut node.role {
            **relay = Aggregator::new(self.tuning.clone());
        }
    }

    /// Holds up one direction of one of the node's links.
    pub fn cut(&mut self, node: NodeId, duration: Duration) {
        if let Some(&link) = self.links_of(node).choose(&mut self.random) {
            let busy_until = &mut self.links[link].busy_until[self.random.random_range(0..2)];
            *busy_until = (*busy_until).max(self.now + duration);
        }
    }

    pub fn reset(&mut self, node: NodeId) {
        if let Some(&link) = self.links_of(node).choose(&mut self.random) {
            self.close(link);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((due, sequence), (node, event)) = entry.remove_entry();
            self.now = due;
            if self.nodes[node].paused_until > due {
                // Its old sequence number keeps it ahead of whatever its link carries later.
                self.events.insert((self.nodes[node].paused_until, sequence), (node, event));
            } else {
                self.handle(node, event);
                self.poll(node);
            }
        }
        self.now = end;
    }

    fn handle(&mut self, node: NodeId, event: Event) {
        let now = self.now;
        match event {
            Event::Alarm => self.nodes[node].alarm = None,
            Event::Say(link, message) => self.send(link, true, wire::encode_up(&[message])),
            Event::Sync => self.sync(node),
            Event::Frame { link, upward: true, frame } => {
                let child = self.links[link].child_id;
                for message in wire::decode_up(&frame) {
                    if let (GATEWAY, Ok(Up::Reply(reply))) = (node, &message) {
                        self.labs_ahead += reply.outcomes.iter().filter(is_ahead).count();
                    }
                    let message = message.unwrap();
                    self.links[link].encoder.hear(std::slice::from_ref(&message));
                    self.parent_node(node).handle_child_message(child, message, now);
                }
            }
            Event::Frame { link, upward: false, frame } => {
                let messages = self.links[link].decoder.decode(&frame).unwrap();
                let has_bars = |message: &Down| matches!(message, Down::Request(it) if bars_of(it).next().is_some());
                assert!(!self.links[link].is_old || !messages.iter().any(has_bars));
                let Some(parent) = self.links[link].parent_id else {
                    return self.answer_as_lab(node, link, messages);
                };
                for message in messages {
                    self.aggregator(node).handle_parent_message(parent, message, now);
                }
            }
            Event::Closed { link, upward: true } => {
                let child = self.links[link].child_id;
                self.parent_node(node).remove_child(child, now);
            }
            Event::Closed { link, upward: false } => {
                if let Some(parent) = self.links[link].parent_id {
                    self.aggregator(node).remove_parent(parent, now);
                }
            }
        }
    }

    fn answer_as_lab(&mut self, node: NodeId, link: usize, messages: Vec<Down>) {
        let Node { role: Role::Lab(lab), held, is_hostile, .. } = self.nodes[node] else {
            unreachable!()
        };
        let recorded = self.labs[lab].deposits;
        let state = SearchableState {
            hashes: &[[0; 8]; 4096],
            through: held.deposits,
            retired: &self.labs[lab].retired[..held.retired as usize],
            era: Some(Default::default()),
            hinted: 0,
            retired_at_least: if self.labs_keep_up { 0 } else { held.retired as usize },
            damaged: false,
            keeps_up: false,
            lease: Lease {
                published: (held.deposits == recorded).then_some(recorded),
                next_round: self.labs_without_peers.contains(&lab).into(),
                tried: 1,
                ..Lease::default()
            },
        };
        let leaf_link = self.links[link].leaf_link.as_mut().expect("the child is a lab");
        let FrameActions { mut replies, searches, needs_sync, .. } =
            leaf_link.handle_frame(messages, &state, &mut self.nodes[node].access, self.now);
        if needs_sync {
            self.schedule(self.now + ms(200), node, Event::Sync);
        }
        for request in searches.iter().flatten() {
            *self.entries_seen.entry(lab).or_default() += request.entries.len();
            self.bars_seen.extend(bars_of(request).map(Vec::from));
            self.repeats += usize::from(request.params.is_repeat);
            let retired = if self.labs_keep_up { request.targets[0].pin } else { held }.retired;
            let mut reply = self.labs[lab].answer(request, Pin { retired, ..held });
            if is_hostile {
                lab::corrupt(&mut reply, &mut self.random);
            }
            let (done, is_in_time) = self.nodes[node].slowness.search(request, self.now);
            if done == self.now {
                replies.push(Up::Reply(reply));
                continue;
            }
            while self.links[link].heartbeats_until.max(self.now) + HEARTBEAT < done {
                self.links[link].heartbeats_until =
                    self.links[link].heartbeats_until.max(self.now) + HEARTBEAT;
                self.schedule(
                    self.links[link].heartbeats_until,
                    node,
                    Event::Say(link, Up::Heartbeat),
                );
            }
            let reply = if is_in_time { reply } else { Reply::refusing(request, Reason::Deadline) };
            self.schedule(done, node, Event::Say(link, Up::Reply(reply)));
        }
        if !replies.is_empty() {
            self.send(link, true, wire::encode_up(&replies));
        }
    }

    fn poll(&mut self, node: NodeId) {
        let (commands, wake_at) = match &mut self.nodes[node].role {
            Role::Gateway(coordinator) => {
                let commands = coordinator.poll(self.now);
                for (id, answer) in coordinator.take_answers() {
                    assert!(
                        self.answers.insert(id, (self.now, answer)).is_none(),
                        "answered twice"
                    );
                }
                (commands, coordinator.wake_at())
            }
            Role::Aggregator(relay) => (relay.poll(self.now), relay.wake_at()),
            Role::Lab(_) => return,
        };
        for command in commands {
            let is_meant = |link: &Link| match &command {
                Command::SendDown(id, _) | Command::Disconnect(id) => {
                    (link.parent, link.child_id) == (node, *id)
                }
                Command::SendUp(id, _) => (link.child, link.parent_id) == (node, Some(*id)),
            };
            let Some(link) = self.links.iter().position(|link| link.is_open && is_meant(link))
            else {
                continue;
            };
            match command {
                Command::SendDown(_, messages) => {
                    let parts = self.links[link].encoder.encode(&messages);
                    self.send(link, false, parts.concat().into())
                }
                Command::SendUp(_, messages) => {
                    let version = 16 + link as u16 % 2;
                    self.send(link, true, wire::encode_from_aggregator(&messages, version))
                }
                Command::Disconnect(_) => self.close(link),
            }
        }
        if let Some(due) =
            wake_at.filter(|&due| self.nodes[node].alarm.is_none_or(|alarm| due < alarm))
        {
            self.nodes[node].alarm = Some(due);
            self.schedule(due.max(self.now), node, Event::Alarm);
        }
    }

    fn schedule(&mut self, due: Instant, node: NodeId, event: Event) {
        self.sequence += 1;
        self.events.insert((due, self.sequence), (node, event));
    }

    fn parent_node(&mut self, node: NodeId) -> &mut dyn ParentNode {
        match &mut self.nodes[node].role {
            Role::Gateway(coordinator) => &mut **coordinator,
            Role::Aggregator(aggregator) => &mut **aggregator,
            Role::Lab(_) => unreachable!("a lab has no children"),
        }
    }

    fn aggregator(&mut self, node: NodeId) -> &mut Aggregator {
        let Role::Aggregator(aggregator) = &mut self.nodes[node].role else { unreachable!() };
        aggregator
    }
}
