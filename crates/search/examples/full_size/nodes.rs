//! The nodes on their machines. A frame waits for its node's thread, and has its effect once that has spent its CPU.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use rand::prelude::*;
use rustc_hash::FxHashMap;
use spectramesh_search::*;

use crate::cpu::Machine;
use crate::lab::{Lab, Search};
use crate::links::{ChildEnd, Link};
use crate::search_threads::{Part, SearchThreads};

/// What a lab spends on reading a frame, and on sending one.
const LAB_FRAME: Duration = Duration::from_micros(100);
/// For a query and for its hits, on one link.
const QUERY_BYTES: usize = 170;
const REPLY_BYTES: usize = 40;
/// Interrupts go before any thread.
const SYSTEM_WEIGHT: f64 = 100.0;

pub enum Role {
    Gateway(Box<Coordinator>),
    Aggregator(Box<Aggregator>),
    Lab(Box<Lab>, SearchThreads),
}

pub struct Node {
    pub role: Role,
    pub machine: usize,
    /// A relay's work for each lab of a request of 100 spectra, and again of a reply.
    pub per_lab: Duration,
    /// The same that it causes outside the node.
    pub system_per_lab: Duration,
    pub stopped_until: Option<Instant>,
    pub used: Duration,
    pub children: FxHashMap<ChildId, usize>,
    pub parents: FxHashMap<ParentId, usize>,
    inbox: VecDeque<Chore>,
    /// Its first thread, which serves its sockets.
    is_awake: bool,
    woke: Option<Instant>,
    alarm: Option<Instant>,
}

pub enum Chore {
    Down(usize, Vec<Down>),
    Up(usize, Vec<Up>),
    Alarm,
    Send(usize, Vec<Up>),
    Search(Part),
}

pub enum Task {
    Chores(usize, Vec<Chore>),
    Search(usize, Option<Part>),
    System,
}

enum Event {
    Arrival(usize, Chore),
    Wake(usize),
    TurnEnds(usize, usize),
    Heartbeat(usize),
}

pub struct Mesh {
    pub random: StdRng,
    pub now: Instant,
    pub machines: Vec<Machine<Task>>,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    /// By all machines.
    pub used: Duration,
    pub answers: Vec<(usize, BatchId, Instant, Answer)>,
    /// That of a lab's threads, against an aggregator's.
    pub lab_weight: f64,
    mean_batch: usize,
    wake_interval: Duration,
    events: BTreeMap<(Instant, u64), Event>,
    sequence: u64,
}

impl Node {
    pub fn new(role: Role, machine: usize, [per_lab, system_per_lab]: [Duration; 2]) -> Node {
        let (stopped_until, used, children, parents, inbox, woke, alarm) = Default::default();
        Node {
            role,
            machine,
            per_lab,
            system_per_lab,
            stopped_until,
            used,
            children,
            parents,
            inbox,
            is_awake: false,
            woke,
            alarm,
        }
    }
}

impl Mesh {
    pub fn new(machines: Vec<Machine<Task>>, mean_batch: usize, random: StdRng) -> Mesh {
        let (nodes, links, used, answers, events, sequence) = Default::default();
        let (now, wake_interval) = (Instant::now(), crate::ms(Tuning::default().wake_interval_ms));
        Mesh {
            random,
            now,
            machines,
            nodes,
            links,
            used,
            answers,
            lab_weight: 1.0,
            mean_batch,
            wake_interval,
            events,
            sequence,
        }
    }

    pub fn run_until(&mut self, end: Instant) {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((due, _), event) = entry.remove_entry();
            self.now = due;
            match event {
                Event::Arrival(node, chore) => self.give(node, chore),
                Event::Wake(node) => self.wake(node),
                Event::TurnEnds(machine, core) => self.end_turn(machine, core),
                Event::Heartbeat(link) => self.beat(link),
            }
        }
        self.now = end;
    }

    fn give(&mut self, id: usize, chore: Chore) {
        let node = &mut self.nodes[id];
        node.inbox.push_back(chore);
        if !std::mem::replace(&mut node.is_awake, true) {
            let rested = node.woke.filter(|_| matches!(node.role, Role::Aggregator(_)));
            let rested = rested.map(|woke| woke + self.wake_interval);
            match rested.max(node.stopped_until).filter(|&due| due > self.now) {
                Some(due) => self.schedule(due, Event::Wake(id)),
                None => self.wake(id),
            }
        }
    }

    fn wake(&mut self, node: usize) {
        self.nodes[node].woke = Some(self.now);
        let (task, work) = self.next_chores(node).expect("it wakes for a chore");
        let weight = if let Role::Lab(..) = self.nodes[node].role { self.lab_weight } else { 1.0 };
        self.start_thread(self.nodes[node].machine, task, work, weight);
    }

    fn start_thread(&mut self, machine: usize, task: Task, work: Duration, weight: f64) {
        let core = self.machines[machine].wake(task, work, weight, &mut self.random);
        self.begin_turn(machine, core);
    }

    fn begin_turn(&mut self, machine: usize, core: usize) {
        let turn = self.machines[machine].begin_turn(core, self.now, &mut self.random);
        let Some((task, used, end)) = turn else { return };
        if let Task::Chores(node, _) | Task::Search(node, _) = *task {
            self.nodes[node].used += used;
        }
        self.used += used;
        self.schedule(end, Event::TurnEnds(machine, core));
    }

    fn end_turn(&mut self, machine: usize, core: usize) {
        let completed = self.machines[machine].completed(core);
        let completed = completed.map(|(task, used)| (std::mem::replace(task, Task::System), used));
        // The core stays taken meanwhile, so that the threads which this wakes go to others.
        let next = completed.and_then(|(task, used)| self.finish(task, used));
        let mut thread = self.machines[machine].end_turn(core);
        if let Some((task, work)) = next {
            (thread.task, thread.left) = (task, work.max(Duration::from_micros(1)));
        }
        if !thread.left.is_zero() {
            self.machines[machine].go_on(core, thread);
        }
        self.begin_turn(machine, core);
    }

    /// Returns the thread's next task, and its work.
    fn finish(&mut self, task: Task, used: Duration) -> Option<(Task, Duration)> {
        match task {
            Task::System => None,
            Task::Chores(node, chores) => {
                chores.into_iter().for_each(|chore| self.do_chore(node, chore));
                self.poll(node);
                self.next_chores(node)
            }
            Task::Search(node, part) => {
                part.into_iter().for_each(|part| self.finish_part(node, part));
                let Role::Lab(_, threads) = &mut self.nodes[node].role else { unreachable!() };
                part.inspect(|part| threads.count.note_part(used, self.now - part.began));
                let next = threads.next_part(self.now);
                threads.awake -= usize::from(next.is_none());
                next.inspect(|_| self.call_one_more(node));
                next.map(|part| (Task::Search(node, Some(part)), part.work))
            }
        }
    }

    /// A relay takes all that waits, and a lab one chore.
    fn next_chores(&mut self, id: usize) -> Option<(Task, Duration)> {
        let node = &mut self.nodes[id];
        node.is_awake = !node.inbox.is_empty();
        if let Role::Lab(..) = node.role {
            let chore = node.inbox.pop_front()?;
            let work = if let Chore::Search(part) = &chore { part.work } else { LAB_FRAME };
            return Some((Task::Chores(id, vec![chore]), work));
        }
        let chores = Some(Vec::from(std::mem::take(&mut node.inbox))).filter(|_| node.is_awake)?;
        // In the first run at full size, two fifths of a relay's time did not depend on the spectra.
        let weight = |labs: usize, spectra: usize| labs as f64 * (0.4 + 0.006 * spectra as f64);
        let labs = chores.iter().map(|chore| match chore {
            Chore::Down(_, frame) => {
                requests(frame).map(|it| weight(it.targets.len(), it.entries.len())).sum()
            }
            Chore::Up(_, frame) => weight(outcomes(frame), self.mean_batch),
            _ => 0.0,
        });
        let (labs, machine) = (labs.sum::<f64>(), node.machine);
        let [own, system] = [node.per_lab, node.system_per_lab].map(|each| each.mul_f64(labs));
        if !system.is_zero() {
            self.start_thread(machine, Task::System, system, SYSTEM_WEIGHT);
        }
        Some((Task::Chores(id, chores), own))
    }

    fn do_chore(&mut self, node: usize, chore: Chore) {
        let now = self.now;
        match chore {
            Chore::Alarm => self.nodes[node].alarm = None,
            Chore::Send(link, frame) => self.send_up(link, frame),
            Chore::Search(part) => {
                self.finish_part(node, part);
                self.call_one_more(node);
            }
            Chore::Up(link, frame) => {
                let child = self.links[link].parent.1;
                self.parent(node).handle_child_frame(child, frame, now);
            }
            Chore::Down(link, frame) => {
                match (&mut self.links[link].child_end, &mut self.nodes[node].role) {
                    (ChildEnd::Aggregator(parent), Role::Aggregator(relay)) => {
                        frame
                            .into_iter()
                            .for_each(|it| relay.handle_parent_message(*parent, it, now));
                    }
                    (ChildEnd::Lab { link: own_end, is_beating }, Role::Lab(lab, _)) => {
                        let (replies, searches) = lab.read(own_end, frame, now);
                        let waited = own_end.queue_delay();
                        if !searches.is_empty() && !std::mem::replace(is_beating, true) {
                            self.schedule(now + HEARTBEAT, Event::Heartbeat(link));
                        }
                        self.send_up(link, replies);
                        searches.into_iter().for_each(|it| self.search(link, it.0, waited));
                    }
                    _ => unreachable!("a link's end matches its node"),
                }
            }
        }
    }

    fn search(&mut self, link: usize, search: Search, waited: Duration) {
        let node = self.links[link].child;
        let Node { role: Role::Lab(_, threads), inbox, .. } = &mut self.nodes[node] else { return };
        match threads.add(link, search, waited) {
            Ok(Some(part)) => inbox.push_front(Chore::Search(part)),
            Ok(None) => self.call_one_more(node),
            Err(search) => {
                let refuse = |request| Up::Reply(Reply::refusing(request, Reason::Overloaded));
                self.send_up(link, search.requests.iter().map(refuse).collect());
            }
        }
    }

    fn call_one_more(&mut self, node: usize) {
        let Node { role: Role::Lab(_, threads), machine, .. } = &mut self.nodes[node] else {
            return;
        };
        if threads.wants_one_more(self.now) {
            threads.awake += 1;
            let (machine, weight) = (*machine, self.lab_weight);
            self.start_thread(machine, Task::Search(node, None), Duration::ZERO, weight);
        }
    }

    fn finish_part(&mut self, node: usize, part: Part) {
        let Role::Lab(_, threads) = &mut self.nodes[node].role else { return };
        if let Some(job) = threads.finish(part) {
            let replies = job.search.replies(self.now, &mut self.random);
            self.give(node, Chore::Send(job.link, replies));
        }
    }

    fn beat(&mut self, link: usize) {
        let Link { child, child_end: ChildEnd::Lab { is_beating, .. }, .. } = &mut self.links[link]
        else {
            return;
        };
        let node = *child;
        *is_beating = matches!(&self.nodes[node].role, Role::Lab(_, threads) if threads.owes(link));
        if *is_beating {
            self.give(node, Chore::Send(link, vec![Up::Heartbeat]));
            self.schedule(self.now + HEARTBEAT, Event::Heartbeat(link));
        }
    }

    pub fn parent(&mut self, node: usize) -> &mut dyn ParentNode {
        match &mut self.nodes[node].role {
            Role::Gateway(gateway) => &mut **gateway,
            Role::Aggregator(aggregator) => &mut **aggregator,
            Role::Lab(..) => unreachable!("a lab has no children"),
        }
    }

    pub fn poll(&mut self, node: usize) {
        if let Role::Lab(..) = self.nodes[node].role {
            return;
        }
        let now = self.now;
        for command in self.parent(node).poll(now) {
            match command {
                Command::SendDown(id, frame) => {
                    let link = self.nodes[node].children[&id];
                    let bytes =
                        QUERY_BYTES * requests(&frame).map(|it| it.entries.len()).sum::<usize>();
                    let due = self.links[link].arrival(false, bytes, now, &mut self.random);
                    self.schedule(
                        due,
                        Event::Arrival(self.links[link].child, Chore::Down(link, frame)),
                    );
                }
                Command::SendUp(id, frame) => self.send_up(self.nodes[node].parents[&id], frame),
                Command::Disconnect(_) => unreachable!("every node is honest"),
            }
        }
        if let Role::Gateway(gateway) = &mut self.nodes[node].role {
            let answers = gateway.take_answers().into_iter();
            self.answers.extend(answers.map(|(id, answer)| (node, id, now, answer)));
        }
        let (wake_at, alarm) = (self.parent(node).wake_at(), self.nodes[node].alarm);
        if let Some(due) = wake_at.filter(|&due| alarm.is_none_or(|alarm| due < alarm)) {
            self.nodes[node].alarm = Some(due);
            self.schedule(due.max(now), Event::Arrival(node, Chore::Alarm));
        }
    }

    pub fn send_up(&mut self, link: usize, frame: Vec<Up>) {
        if !frame.is_empty() {
            let replies = frame.iter().filter(|message| matches!(message, Up::Reply(_))).count();
            let bytes = REPLY_BYTES * self.mean_batch * replies;
            let due = self.links[link].arrival(true, bytes, self.now, &mut self.random);
            self.schedule(due, Event::Arrival(self.links[link].parent.0, Chore::Up(link, frame)));
        }
    }

    fn schedule(&mut self, due: Instant, event: Event) {
        self.sequence += 1;
        self.events.insert((due, self.sequence), event);
    }
}

fn requests(frame: &[Down]) -> impl Iterator<Item = &Request> {
    frame.iter().filter_map(|it| if let Down::Request(request) = it { Some(request) } else { None })
}

fn outcomes(frame: &[Up]) -> usize {
    frame.iter().map(|it| if let Up::Reply(reply) = it { reply.outcomes.len() } else { 0 }).sum()
}
