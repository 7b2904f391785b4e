//! The real gateways, aggregators and labs' protocol, on machines and links in virtual time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rustc_hash::FxHashMap;
use spectra::LabId;
use spectramesh_search::*;

use crate::lab::{self, Lab, Search};
use crate::machine::{Machine, Process};
use crate::ms;

const LOSS: f64 = 0.002;
const RESEND_TIMEOUT: Duration = ms(200);

pub type NodeId = usize;

pub enum Role {
    Gateway(Box<Coordinator>),
    Aggregator(Box<Aggregator>),
    Lab(LabId, Box<Lab>),
}

pub struct Node {
    pub role: Role,
    pub process: Process<Task>,
    /// The time that a query spectrum takes on the line that all its parents share.
    pub line_per_spectrum: Duration,
    line_free_at: Instant,
    alarm: Option<Instant>,
    children: FxHashMap<ChildId, usize>,
    parents: FxHashMap<ParentId, usize>,
}

struct Link {
    parent: (NodeId, ChildId),
    child: NodeId,
    child_end: ChildEnd,
    latency: Duration,
    /// The time that a query spectrum takes on this link alone, and when the link is free.
    congestion: (Duration, Instant),
    /// When the last frame arrives, downward and upward.
    busy_until: [Instant; 2],
}

enum ChildEnd {
    Aggregator(ParentId),
    Lab { link: Box<LeafLink>, is_beating: bool },
}

/// What takes a node's CPU. It has its effect once that is spent.
pub enum Task {
    Down(usize, Vec<Down>),
    Up(usize, Vec<Up>),
    Search(usize, Search),
    Alarm,
}

enum Event {
    Arrival(Task),
    SliceEnds(Duration, Option<Task>),
    Resume,
    Heartbeat(usize),
}

pub struct Mesh {
    pub random: StdRng,
    pub now: Instant,
    pub machines: Vec<Machine>,
    pub nodes: Vec<Node>,
    /// A relay's work for each lab of a request or a reply, and for each reply from an aggregator.
    pub relay_work: [Duration; 2],
    /// The share of frames that lose a packet, and wait for it to be sent again.
    pub loss: f64,
    pub answers: Vec<(NodeId, BatchId, Instant, Answer)>,
    links: Vec<Link>,
    events: BTreeMap<(Instant, u64), (NodeId, Event)>,
    sequence: u64,
}

impl Mesh {
    pub fn new(seed: u64, machines: Vec<Machine>, relay_work: [Duration; 2]) -> Mesh {
        let (random, now) = (StdRng::seed_from_u64(seed), Instant::now());
        let (nodes, answers, links, events) = Default::default();
        Mesh {
            random,
            now,
            machines,
            nodes,
            relay_work,
            loss: LOSS,
            answers,
            links,
            events,
            sequence: 0,
        }
    }

    pub fn add(&mut self, role: Role, machine: usize) -> NodeId {
        let threads = if let Role::Lab(_, lab) = &role { lab.cost.threads } else { 1 };
        let (process, (children, parents)) =
            (Process::new(machine, threads, self.now), Default::default());
        self.nodes.push(Node {
            role,
            process,
            line_per_spectrum: Duration::ZERO,
            line_free_at: self.now,
            alarm: None,
            children,
            parents,
        });
        self.nodes.len() - 1
    }

    /// `cost` is that of the route, if the child is a lab.
    pub fn connect(&mut self, parent: NodeId, child: NodeId, round_trip: Duration, cost: u8) {
        let (now, link) = (self.now, self.links.len());
        let Node { role, parents, .. } = &mut self.nodes[child];
        let (kind, child_end) = match role {
            Role::Lab(id, _) => (
                ChildKind::Lab(*id),
                ChildEnd::Lab { link: Box::new(LeafLink::new(*id)), is_beating: false },
            ),
            Role::Aggregator(aggregator) => {
                let id = aggregator.add_parent(now);
                parents.insert(id, link);
                (ChildKind::Aggregator, ChildEnd::Aggregator(id))
            }
            Role::Gateway(_) => unreachable!("a gateway has no parent"),
        };
        let id = match &mut self.nodes[parent].role {
            Role::Gateway(gateway) => gateway.add_child(kind, now),
            Role::Aggregator(aggregator) => aggregator.add_child(kind, now),
            Role::Lab(..) => unreachable!("a lab has no children"),
        };
        self.nodes[parent].children.insert(id, link);
        let (latency, busy_until) = (round_trip / 2, [now; 2]);
        let (ends, congestion) = ((parent, id), (Duration::ZERO, now));
        self.links.push(Link { parent: ends, child, child_end, latency, congestion, busy_until });
        if let ChildKind::Lab(id) = kind {
            self.send_up(link, lab::greeting(id, cost));
        }
        self.poll(parent);
        self.poll(child);
    }

    pub fn lab(&mut self, node: NodeId) -> &mut Lab {
        let Role::Lab(_, lab) = &mut self.nodes[node].role else { unreachable!("not a lab") };
        lab
    }

    /// Makes the lab a large one, which takes so long for a `spectrum`.
    pub fn enlarge(&mut self, node: NodeId, spectrum: Duration) {
        let lab = self.lab(node);
        lab.cost = lab::LabCost { spectrum, threads: 4, ..lab.cost };
        self.nodes[node].process = Process::new(self.nodes[node].process.machine, 4, self.now);
    }

    /// A change of route adds so much to the round trips between a node and its parents.
    pub fn lengthen_links_above(&mut self, node: NodeId, more: Duration) {
        let links = self.links.iter_mut().filter(|link| link.child == node);
        links.for_each(|link| link.latency += more / 2);
    }

    /// Its process ends, and so its connections close.
    pub fn kill(&mut self, node: NodeId) {
        let now = self.now;
        self.nodes[node].process.stopped_until = now + ms(3_600_000);
        for link in 0..self.links.len() {
            let Link { parent: (parent, id), child, ref child_end, .. } = self.links[link];
            let other = if child == node { parent } else { child };
            match (&mut self.nodes[other].role, child_end) {
                (Role::Gateway(it), _) if child == node => it.remove_child(id, now),
                (Role::Aggregator(it), _) if child == node => it.remove_child(id, now),
                (Role::Aggregator(it), ChildEnd::Aggregator(id)) if parent == node => {
                    it.remove_parent(*id, now)
                }
                _ => continue,
            }
            self.poll(other);
        }
    }

    pub fn congest_links_below(&mut self, node: NodeId, per_spectrum: Duration) {
        let links = self.links.iter_mut().filter(|link| link.parent.0 == node);
        links.for_each(|link| link.congestion.0 = per_spectrum);
    }

    pub fn run_until(&mut self, end: Instant) {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((due, _), (node, event)) = entry.remove_entry();
            self.now = due;
            let process = &mut self.nodes[node].process;
            let machine = process.machine;
            match event {
                Event::Arrival(task) => self.receive(node, task),
                Event::Resume => process.rest_thread(),
                Event::Heartbeat(link) => self.beat(node, link),
                Event::SliceEnds(used, finished) => {
                    process.charge(used, due);
                    process.rest_thread();
                    finished.into_iter().for_each(|task| self.finish(node, task));
                }
            }
            self.wake(node);
            self.fill_cores(machine);
        }
        self.now = end;
    }

    fn receive(&mut self, node: NodeId, task: Task) {
        let [per_lab, per_reply] = self.relay_work;
        let Node { role, process, .. } = &mut self.nodes[node];
        let work = match (&task, role) {
            // A large lab's own thread reads at once, and hands the search to the others.
            (Task::Down(..), Role::Lab(_, lab))
                if lab.cost.threads > 1 && process.stopped_until <= self.now =>
            {
                return self.finish(node, task);
            }
            (_, Role::Lab(_, lab)) => lab.cost.frame,
            (Task::Down(_, frame), _) => {
                per_lab * requests(frame).map(|request| request.targets.len() as u32).sum::<u32>()
            }
            (Task::Up(link, frame), _) => {
                let is_from_lab = matches!(self.links[*link].child_end, ChildEnd::Lab { .. });
                let replies = frame.iter().filter(|message| matches!(message, Up::Reply(_)));
                replies.count() as u32 * if is_from_lab { per_lab } else { per_reply }
            }
            _ => Duration::ZERO,
        };
        process.add(task, work);
    }

    fn wake(&mut self, node: NodeId) {
        let Node { role, process, .. } = &mut self.nodes[node];
        if process.wake_thread() {
            self.machines[process.machine].wake(node, matches!(role, Role::Lab(..)));
        }
    }

    fn fill_cores(&mut self, machine: usize) {
        let now = self.now;
        while let Some(node) = self.machines[machine].next_thread(now, &mut self.random) {
            let process = &mut self.nodes[node].process;
            if process.stopped_until > now {
                let resumes = process.stopped_until;
                self.schedule(resumes, node, Event::Resume);
            } else if let Some((work, finished)) = self.take_slice(node) {
                let time = self.machines[machine].run(work, now, &mut self.random);
                self.schedule(now + time, node, Event::SliceEnds(time, finished));
                self.wake(node);
            } else {
                self.nodes[node].process.rest_thread();
            }
        }
    }

    /// At a lab, researchers take turns.
    fn take_slice(&mut self, node: NodeId) -> Option<(Duration, Option<Task>)> {
        let (now, Node { role, process, .. }) = (self.now, &mut self.nodes[node]);
        let is_void = |task: &Task| matches!(task, Task::Search(_, it) if it.expires <= now);
        let Role::Lab(_, lab) = role else { return process.take_slice(0, is_void) };
        let gives_way = |(task, _): &(Task, _)| matches!(task, Task::Search(_, it) if it.gives_way);
        let place = lab.turns.next(process.tasks.iter().map(gives_way));
        let (work, finished) = process.take_slice(place, is_void)?;
        if let Task::Search(_, search) =
            finished.as_ref().unwrap_or_else(|| &process.tasks[place].0)
        {
            lab.turns.charge(&search.requests, search.gives_way, work, now);
            self.give_way(node);
        }
        Some((work, finished))
    }

    /// A lab tells its leaves of the searches that give way from now on.
    fn give_way(&mut self, node: NodeId) {
        let Node { role: Role::Lab(_, lab), process, .. } = &mut self.nodes[node] else { return };
        let (now, mut oldest, mut notices) = (self.now, None, Vec::new());
        for (task, _) in &mut process.tasks {
            if let Task::Search(link, search) = task {
                let queue = now - *oldest.get_or_insert(search.arrival);
                let frame = search.give_way_if_due(&lab.turns, queue, now);
                notices.extend((!frame.is_empty()).then_some((*link, frame)));
            }
        }
        notices.into_iter().for_each(|(link, frame)| self.send_up(link, frame));
    }

    fn finish(&mut self, node: NodeId, task: Task) {
        let now = self.now;
        let Node { role, process, alarm, .. } = &mut self.nodes[node];
        match (task, role) {
            (Task::Alarm, _) => *alarm = None,
            (Task::Search(link, search), _) => {
                let replies = search.replies(now, &mut self.random);
                self.send_up(link, replies);
            }
            (Task::Up(link, frame), Role::Gateway(gateway)) => {
                let child = self.links[link].parent.1;
                frame.into_iter().for_each(|up| gateway.handle_child_message(child, up, now));
            }
            (Task::Up(link, frame), Role::Aggregator(aggregator)) => {
                let child = self.links[link].parent.1;
                frame.into_iter().for_each(|up| aggregator.handle_child_message(child, up, now));
            }
            (Task::Down(link, frame), role) => match (&mut self.links[link].child_end, role) {
                (ChildEnd::Aggregator(parent), Role::Aggregator(aggregator)) => {
                    for down in frame {
                        aggregator.handle_parent_message(*parent, down, now);
                    }
                }
                (ChildEnd::Lab { link: leaf_link, is_beating }, Role::Lab(_, lab)) => {
                    let (replies, searches) = lab.read(leaf_link, frame, now);
                    let mut begins_to_beat = false;
                    for (search, work) in searches {
                        let may_start_here = !lab.turns.must_give_way(&search.requests[0], now);
                        if lab.cost.threads == 1 && may_start_here {
                            process.add_first(Task::Search(link, search), work);
                        } else {
                            process.add(Task::Search(link, search), work);
                            begins_to_beat |= !std::mem::replace(is_beating, true);
                        }
                    }
                    if begins_to_beat {
                        self.schedule(now + HEARTBEAT, node, Event::Heartbeat(link));
                    }
                    self.give_way(node);
                    self.send_up(link, replies);
                }
                _ => unreachable!("a link's end matches its node"),
            },
            (Task::Up(..), Role::Lab(..)) => unreachable!("a lab has no children"),
        }
        self.poll(node);
    }

    fn beat(&mut self, node: NodeId, link: usize) {
        let process = &self.nodes[node].process;
        if !process.is_busy() {
            if let ChildEnd::Lab { is_beating, .. } = &mut self.links[link].child_end {
                *is_beating = false;
            }
            return;
        }
        if process.stopped_until <= self.now {
            self.send_up(link, vec![Up::Heartbeat]);
        }
        self.schedule(self.now + HEARTBEAT, node, Event::Heartbeat(link));
    }

    pub fn poll(&mut self, node: NodeId) {
        let (commands, wake_at) = match &mut self.nodes[node].role {
            Role::Gateway(gateway) => {
                let commands = gateway.poll(self.now);
                let answers = gateway.take_answers().into_iter();
                self.answers.extend(answers.map(|(id, answer)| (node, id, self.now, answer)));
                (commands, gateway.wake_at())
            }
            Role::Aggregator(aggregator) => (aggregator.poll(self.now), aggregator.wake_at()),
            Role::Lab(..) => return,
        };
        for command in commands {
            match command {
                Command::SendDown(id, frame) => {
                    self.send_down(self.nodes[node].children[&id], frame)
                }
                Command::SendUp(id, frame) => self.send_up(self.nodes[node].parents[&id], frame),
                Command::Disconnect(_) => unreachable!("every node is honest"),
            }
        }
        let alarm = &mut self.nodes[node].alarm;
        if let Some(due) = wake_at.filter(|&due| alarm.is_none_or(|alarm| due < alarm)) {
            *alarm = Some(due);
            self.schedule(due.max(self.now), node, Event::Arrival(Task::Alarm));
        }
    }

    fn send_down(&mut self, link: usize, frame: Vec<Down>) {
        let child = self.links[link].child;
        let spectra: usize = requests(&frame).map(|request| request.entries.len()).sum();
        let Node { role, line_per_spectrum, line_free_at, .. } = &mut self.nodes[child];
        *line_free_at = self.now.max(*line_free_at) + *line_per_spectrum * spectra as u32;
        let mut sent = *line_free_at;
        if let Role::Lab(_, lab) = role {
            lab.spectra_received += spectra;
            sent = sent.max(lab.link_free_at.unwrap_or(sent));
            sent = *lab.link_free_at.insert(sent + lab.link_per_spectrum * spectra as u32);
            let (per_spectrum, free_at) = &mut self.links[link].congestion;
            *free_at = sent.max(*free_at) + *per_spectrum * spectra as u32;
            sent = *free_at;
        }
        let arrival = self.arrival(link, 0, sent);
        self.schedule(arrival, child, Event::Arrival(Task::Down(link, frame)));
    }

    fn send_up(&mut self, link: usize, frame: Vec<Up>) {
        if !frame.is_empty() {
            let arrival = self.arrival(link, 1, self.now);
            self.schedule(
                arrival,
                self.links[link].parent.0,
                Event::Arrival(Task::Up(link, frame)),
            );
        }
    }

    /// A gateway's striped links hide their losses. Elsewhere one holds up all that is behind it.
    fn arrival(&mut self, link: usize, direction: usize, sent: Instant) -> Instant {
        let link = &mut self.links[link];
        let is_striped = matches!(self.nodes[link.parent.0].role, Role::Gateway(_));
        let resend = match !is_striped && self.random.random_bool(self.loss) {
            true if self.random.random_bool(0.05) => RESEND_TIMEOUT,
            true => 3 * link.latency,
            false => Duration::ZERO,
        };
        let busy_until = &mut link.busy_until[direction];
        *busy_until = (*busy_until).max(sent + link.latency + resend);
        *busy_until
    }

    fn schedule(&mut self, due: Instant, node: NodeId, event: Event) {
        self.sequence += 1;
        self.events.insert((due, self.sequence), (node, event));
    }
}

fn requests(frame: &[Down]) -> impl Iterator<Item = &Request> {
    frame.iter().filter_map(|message| match message {
        Down::Request(request) => Some(request),
        _ => None,
    })
}
