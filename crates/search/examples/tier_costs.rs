//! What a batch costs each tier's state machine and its encoding, in a mesh of any size.
//!
//! `cargo run --profile quick --example tier_costs -- LABS BATCHES_PER_S SPECTRA_IN_A_BATCH`
//!
//! All nodes take turns on one thread, by a clock of their own, so there are no sockets, no TLS and no
//! JSON. The labs are stand-ins: they check and charge each request, and make up their hits.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use spectra::{History, HitRef, LabId, Outline, Query};
use spectramesh_search::*;

/// That of the nodes.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REGIONS: usize = 8;
const LABS_OF_A_LEAF: usize = 125;
const RESEARCHERS: usize = 3000;
/// Each lab has three quarters of them.
const BINS: u32 = 256;
/// All labs together return about so many for a spectrum.
const HITS: f64 = 100.0;
const STEP: Duration = Duration::from_millis(4);
const WARM_UP_STEPS: u32 = 400;
const MEASURED_STEPS: u32 = 500;
const HASHES: [[u8; 8]; 1] = [[0xAB; 8]];

enum Machine {
    Gateway(Box<Coordinator>),
    Aggregator(Box<Aggregator>),
    Lab(Box<(LeafLink, Access)>),
}

struct Node {
    tier: usize,
    machine: Machine,
    /// Each frame with its link, and whether it goes up.
    inbox: Vec<(usize, bool, Bytes)>,
    links_down: FxHashMap<ChildId, usize>,
    links_up: FxHashMap<ParentId, usize>,
}

struct Link {
    ends: [usize; 2],
    child: ChildId,
    parent: Option<ParentId>,
    encoder: wire::DownEncoder,
    decoder: wire::DownDecoder,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    time: Duration,
    frames: usize,
    bytes: usize,
}

struct Mesh {
    nodes: Vec<Node>,
    links: Vec<Link>,
    view: View,
    costs: [Cost; 4],
    complete: usize,
    random: StdRng,
    now: Instant,
}

fn key_of(bin: u32) -> u32 {
    40_001_000 + 2000 * bin
}

impl Node {
    fn as_parent(&mut self) -> Option<&mut dyn ParentNode> {
        match &mut self.machine {
            Machine::Gateway(gateway) => Some(&mut **gateway),
            Machine::Aggregator(aggregator) => Some(&mut **aggregator),
            Machine::Lab(_) => None,
        }
    }
}

impl Mesh {
    fn new(labs: usize) -> Mesh {
        let (nodes, links, view, costs) = Default::default();
        let (random, now) = (StdRng::seed_from_u64(1), Instant::now());
        let mut mesh = Mesh { nodes, links, view, costs, complete: 0, random, now };
        let tuning = Tuning { tick_ms: 100, first_wave: 0, ..Tuning::default() };
        let gateway = || Machine::Gateway(Coordinator::new(tuning.clone()).into());
        let aggregator = || Machine::Aggregator(Aggregator::new(tuning.clone()).into());
        let gateways = Vec::from_iter((0..REGIONS).map(|_| mesh.add(0, gateway(), &[], None)));
        let regionals =
            Vec::from_iter((0..2 * REGIONS).map(|_| mesh.add(1, aggregator(), &gateways, None)));
        let twins = regionals.chunks(2).cycle().take(labs.div_ceil(LABS_OF_A_LEAF));
        let leaves = Vec::from_iter(twins.map(|twins| mesh.add(2, aggregator(), twins, None)));
        (0..labs).for_each(|lab| mesh.add_lab(LabId(lab as u32), leaves[lab % leaves.len()]));
        mesh
    }

    fn add(
        &mut self,
        tier: usize,
        mut machine: Machine,
        above: &[usize],
        lab: Option<LabId>,
    ) -> usize {
        let (node, mut links_up) = (self.nodes.len(), FxHashMap::default());
        for &upper in above {
            let kind = lab.map_or(ChildKind::Aggregator, ChildKind::Lab);
            let child = self.nodes[upper].as_parent().unwrap().add_child(kind, self.now);
            self.nodes[upper].links_down.insert(child, self.links.len());
            let parent = match &mut machine {
                Machine::Aggregator(aggregator) => Some(aggregator.add_parent(self.now)),
                _ => None,
            };
            links_up.extend(parent.map(|parent| (parent, self.links.len())));
            let (encoder, decoder) = Default::default();
            self.links.push(Link { ends: [upper, node], child, parent, encoder, decoder });
        }
        let (inbox, links_down) = Default::default();
        self.nodes.push(Node { tier, machine, inbox, links_down, links_up });
        node
    }

    fn add_lab(&mut self, id: LabId, leaf: usize) {
        let policy = Policy::for_everyone(Permission::Standard);
        let access = Access { policy, budgets: Budgets::new(u64::MAX, 0, 0) };
        self.add(3, Machine::Lab((LeafLink::new(id), access).into()), &[leaf], Some(id));
        let mut outline = Box::new(Outline::new(false));
        for bin in (0..BINS).filter(|_| self.random.random_bool(0.75)) {
            outline.add(key_of(bin), 2, Default::default);
        }
        self.view.add_bins(id, &outline.bins);
        let (name, (contact, retired)) = (format!("lab-{:05}", id.0).into(), Default::default());
        let history = History::among(&HASHES, 1).unwrap();
        let member =
            Member { id, name, contact, deposits: 1, history, retired, is_confirmed: true };
        self.view.set_member(member);
        let greeting = wire::encode_up(&[
            Up::Outline { era: EraId::default(), after: 0, through: 1, retired: 0, outline },
            Up::Routes { version: 0, routes: vec![Route::new(id, 0)] },
        ]);
        self.nodes[leaf].inbox.push((self.links.len() - 1, true, greeting));
    }

    fn submit(&mut self, spectra: usize) {
        let peaks = || (0..50).map(|peak| (200_000 + 20_000 * peak, 200)).collect();
        let query =
            |_| Query { key: key_of(self.random.random_range(0..BINS)), charge: 2, peaks: peaks() };
        let packed = PackedBatch::new(&Vec::from_iter((0..spectra).map(query)));
        let number = self.random.random_range(0..RESEARCHERS);
        let (researcher, batch) = (format!("researcher-{number:04}").into(), self.random.random());
        let params = BatchParams { researcher, batch, ..BatchParams::default() };
        let Machine::Gateway(gateway) = &mut self.nodes[number % REGIONS].machine else { return };
        let (started, all) = (Instant::now(), Selection::default());
        let tentative = BatchParams { is_tentative: true, ..params.clone() };
        let tentative = self.view.route(tentative, packed.clone(), &all);
        let id = gateway.submit(tentative, self.now + Duration::from_secs(1), self.now);
        gateway.renew(id, self.view.route(params, packed, &all), self.now);
        self.costs[0].time += started.elapsed();
    }

    fn step(&mut self) {
        self.now += STEP;
        for node in 0..self.nodes.len() {
            let (tier, inbox) =
                (self.nodes[node].tier, std::mem::take(&mut self.nodes[node].inbox));
            if inbox.is_empty() && self.nodes[node].as_parent().is_none() {
                continue;
            }
            // A frame that has just been decrypted is in the processor's cache.
            let fresh = |(link, is_up, frame): (_, _, Bytes)| (link, is_up, frame.to_vec().into());
            let inbox = Vec::from_iter(inbox.into_iter().map(fresh));
            let (started, mut sent) = (Instant::now(), Vec::new());
            for (link, is_up, frame) in inbox {
                sent.extend(self.hear(node, link, is_up, &frame).map(|it| (link, true, vec![it])));
                self.poll(node, &mut sent);
            }
            self.poll(node, &mut sent);
            self.costs[tier].time += started.elapsed();
            for (link, is_up, parts) in sent {
                let frame = Bytes::from(parts.concat());
                self.costs[tier].frames += 1;
                self.costs[tier].bytes += frame.len();
                let far = self.links[link].ends[usize::from(!is_up)];
                self.nodes[far].inbox.push((link, is_up, frame));
            }
        }
    }

    /// Returns a lab's answer.
    fn hear(&mut self, node: usize, link: usize, is_up: bool, frame: &Bytes) -> Option<Bytes> {
        let (node, link, now) = (&mut self.nodes[node], &mut self.links[link], self.now);
        if is_up {
            let messages = Vec::from_iter(wire::decode_up(frame).map(Result::unwrap));
            link.encoder.hear(&messages);
            node.as_parent()?.handle_child_frame(link.child, messages, now);
            return None;
        }
        let messages = link.decoder.decode(frame).unwrap();
        let (leaf_link, access) = match &mut node.machine {
            Machine::Lab(lab) => &mut **lab,
            Machine::Gateway(_) => return None,
            Machine::Aggregator(aggregator) => {
                let parent = link.parent?;
                messages
                    .into_iter()
                    .for_each(|it| aggregator.handle_parent_message(parent, it, now));
                return None;
            }
        };
        let (era, lease) = (Some(EraId::default()), Lease::without_peers(1));
        let state =
            SearchableState { through: 1, hashes: &HASHES, era, lease, ..Default::default() };
        let mut actions = leaf_link.handle_frame(messages, &state, access, now);
        let chance = (HITS / self.view.roster().len() as f64).min(1.0);
        let reply = |request| Up::Reply(made_up(request, chance, &mut self.random));
        actions.replies.extend(actions.searches.iter().flatten().map(reply));
        Some(wire::encode_up(&actions.replies))
    }

    fn poll(&mut self, node: usize, sent: &mut Vec<(usize, bool, Vec<Bytes>)>) {
        let node = &mut self.nodes[node];
        for command in node.as_parent().map(|it| it.poll(self.now)).unwrap_or_default() {
            sent.push(match command {
                Command::SendDown(child, messages) => {
                    let link = node.links_down[&child];
                    (link, false, self.links[link].encoder.encode(&messages))
                }
                Command::SendUp(parent, messages) => (
                    node.links_up[&parent],
                    true,
                    vec![wire::encode_from_aggregator(&messages, 17)],
                ),
                Command::Disconnect(_) => panic!("a stand-in broke the protocol"),
            });
        }
        if let Machine::Gateway(gateway) = &mut node.machine {
            let answers = gateway.take_answers();
            self.complete += answers.iter().filter(|(_, it)| it.missing.is_empty()).count();
        }
    }
}

/// A reply in which each query entry has a hit with this `chance`.
fn made_up(request: &Request, chance: f64, random: &mut StdRng) -> Reply {
    let mut reply = Reply::covering(request);
    for place in 0..request.entries.len() {
        if random.random_bool(chance) {
            let entry = request.entries.pack().entry(place);
            let hit = HitRef {
                score: entry.threshold.max(random.random_range(200_000..400_000)),
                lab: request.targets[0].ordinal,
                deposit: 1,
                index: random.random(),
                peptide: &random.random::<[u8; 14]>().map(|byte| b'A' + byte % 26),
                charge: 2,
                precursor_mz: f64::from(entry.query.key()) / 1e5,
                matched_peaks: 20,
                usi: &[],
            };
            reply.hits.push(entry.number, hit);
        }
    }
    reply
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map_while(|it| it.parse::<usize>().ok()));
    let [labs @ 1..=MAX_LABS, rate @ 1..=100_000, spectra @ 1..=200] = numbers[..] else {
        eprintln!("give the labs, the batches a second, and the spectra in a batch (1 to 200)");
        std::process::exit(2);
    };
    let mut mesh = Mesh::new(labs);
    (0..100).for_each(|_| mesh.step());
    let due = |steps: u32| ((STEP * steps).as_secs_f64() * rate as f64) as usize;
    for steps in [WARM_UP_STEPS, MEASURED_STEPS] {
        (mesh.costs, mesh.complete) = Default::default();
        for step in 0..steps {
            (due(step)..due(step + 1)).for_each(|_| mesh.submit(spectra));
            mesh.step();
        }
    }
    let batches = due(MEASURED_STEPS) as f64;
    println!("{batches} batches, {} complete answers. For each batch:", mesh.complete);
    for (tier, cost) in ["gateways", "regionals", "leaves", "stand-ins"].iter().zip(mesh.costs) {
        let micros = cost.time.as_secs_f64() * 1e6 / batches;
        println!(
            "{tier:>10} {micros:8.0} us, {:5.0} ns a lab; {:6.1} frames and {:8.1} KB sent",
            micros * 1e3 / labs as f64,
            cost.frames as f64 / batches,
            cost.bytes as f64 / 1e3 / batches,
        );
    }
}
