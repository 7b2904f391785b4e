//! Meshes of eight regions, as `spectramesh up` lays them out, and the load that they are offered.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rustc_hash::FxHashMap;
use spectra::LabId;
use spectramesh_search::*;

use crate::lab::{self, Lab, LabCost};
use crate::machine::Machine;
use crate::mesh::{Mesh, NodeId, Role};
use crate::record::{Record, Sample};
use crate::{ms, us};

const REGIONS: usize = 8;
const RESEARCHERS: usize = 3000;
const CUT_OFF: Duration = ms(930);
/// The speeds of machines that are taken as they come.
const UNEQUAL: [f64; REGIONS] = [1.0, 1.1, 0.8, 1.2, 0.95, 1.05, 1.15, 1.0];

/// The costs are several times the real ones, so that fewer batches fill a mesh.
#[derive(Clone, Copy)]
pub struct Shape {
    pub labs: usize,
    pub labs_per_leaf: usize,
    /// That of the mean lab. Each lab's searches cost from 0.6 to 1.5 times this.
    pub cost: LabCost,
    /// Eight unequal machines of 8 cores, or else one of 32.
    pub is_spread: bool,
    /// The highest rate at which 99% of the batches are good.
    pub peak: f64,
}

impl Shape {
    pub const LARGE: LabCost = LabCost { frame: us(200), spectrum: us(25), threads: 4 };
    pub const THIN: LabCost = LabCost { frame: us(200), spectrum: us(2), threads: 1 };
}

pub struct Federation {
    pub mesh: Mesh,
    /// The node of each lab, by ordinal.
    pub labs: Vec<NodeId>,
    pub leaves: Vec<NodeId>,
    pub regionals: Vec<NodeId>,
    /// The batches a second that one more researcher sends.
    pub greedy_rate: f64,
    /// The labs that those batches ask for, and the time that they have.
    pub greedy_selection: Selection,
    pub greedy_cut_off: Duration,
    /// With so many unanswered, that researcher sends no more, as in a run of `identify`.
    pub greedy_in_flight: Option<usize>,
    /// The spectra in each of the others' batches and of that researcher's, if they are not random.
    pub batch_sizes: Option<[usize; 2]>,
    /// Apart from the mesh's own, so that a change to the mesh leaves the load as it was.
    random: StdRng,
    gateways: Vec<NodeId>,
    view: View,
    samples: Vec<Sample>,
    in_flight: FxHashMap<(NodeId, BatchId), usize>,
}

impl Federation {
    pub fn new(shape: Shape, seed: u64) -> Federation {
        let machines = match shape.is_spread {
            true => UNEQUAL.iter().map(|&speed| Machine::new(8, speed)).collect(),
            false => vec![Machine::new(32, 1.0)],
        };
        let mut mesh = Mesh::new(0, machines, [us(4), us(100)]);
        let machine = |region: usize| if shape.is_spread { region } else { 0 };
        let near = |mesh: &mut Mesh| ms(mesh.random.random_range(5..=40));
        let aggregator = || Role::Aggregator(Box::new(Aggregator::new(Tuning::default())));
        let [mut gateways, mut regionals, mut leaves] = [(); 3].map(|()| Vec::new());
        for region in 0..REGIONS {
            let gateway = Coordinator::new(Tuning::default());
            gateways.push(mesh.add(Role::Gateway(Box::new(gateway)), machine(region)));
            regionals.extend([(); 2].map(|()| mesh.add(aggregator(), machine(region))));
        }
        // Each region's last leaf stands by.
        let in_use = shape.labs.div_ceil(REGIONS * shape.labs_per_leaf);
        for region in 0..REGIONS {
            let own = &regionals[2 * region..][..2];
            for (other, &gateway) in gateways.iter().enumerate() {
                let far = ms(60 + 190 * ((region * other + region + other) % 8) as u64 / 7);
                for &regional in own {
                    let round_trip = if other == region { near(&mut mesh) } else { far };
                    mesh.connect(gateway, regional, round_trip, 0);
                }
            }
            for _ in 0..=in_use {
                let leaf = mesh.add(aggregator(), machine(region));
                for &regional in own {
                    let round_trip = near(&mut mesh);
                    mesh.connect(regional, leaf, round_trip, 0);
                }
                leaves.push(leaf);
            }
        }
        let (mut view, mut labs) = (View::default(), Vec::new());
        for number in 0..shape.labs {
            let (id, region) = (LabId(number as u32), number % REGIONS);
            let size = 0.6 + 0.9 * mesh.random.random::<f64>().powf(1.3);
            let cost = LabCost { spectrum: shape.cost.spectrum.mul_f64(size), ..shape.cost };
            let node = mesh.add(Role::Lab(id, Box::new(Lab::new(cost))), machine(region));
            for (cost, place) in [(0, number / REGIONS % in_use), (1, in_use)] {
                let round_trip = near(&mut mesh);
                mesh.connect(leaves[region * (in_use + 1) + place], node, round_trip, cost);
            }
            view.add_bins(id, &lab::outline().bins);
            view.set_member(lab::member(id));
            labs.push(node);
        }
        // The layout is the same for every seed, and so is the peak.
        mesh.random = StdRng::seed_from_u64(seed);
        mesh.run_until(mesh.now + ms(5000));
        let (samples, in_flight) = Default::default();
        let (greedy_rate, random) = (0.0, StdRng::seed_from_u64(!seed));
        Federation {
            mesh,
            labs,
            leaves,
            regionals,
            greedy_rate,
            greedy_selection: Selection::default(),
            greedy_cut_off: CUT_OFF,
            greedy_in_flight: None,
            batch_sizes: None,
            random,
            gateways,
            view,
            samples,
            in_flight,
        }
    }

    /// Offers so many batches a second, at random times, and returns their places in the record.
    pub fn offer(&mut self, rate: f64, length: Duration) -> Range<usize> {
        let (first, end, rate) =
            (self.samples.len(), self.mesh.now + length, rate + self.greedy_rate);
        loop {
            let gap = Duration::from_secs_f64(-self.random.random::<f64>().ln() / rate);
            self.mesh.run_until(end.min(self.mesh.now + gap));
            self.collect();
            if self.mesh.now == end {
                return first..self.samples.len();
            }
            let is_greedy = self.random.random_bool(self.greedy_rate / rate);
            let theirs = self.in_flight.values().filter(|&&place| self.samples[place].is_greedy);
            if !is_greedy || self.greedy_in_flight.is_none_or(|most| theirs.count() < most) {
                self.send(is_greedy);
            }
        }
    }

    /// What became of those batches. The load goes on until the last has been answered.
    pub fn record(&mut self, batches: Range<usize>, rate: f64) -> Record {
        self.offer(rate, ms(1500));
        Record(self.samples[batches].to_vec())
    }

    /// What becomes of the batches of so many seconds, after so many to settle.
    pub fn observe(&mut self, rate: f64, settle_s: u64, seconds: u64) -> Record {
        self.offer(rate, ms(1000 * settle_s));
        let batches = self.offer(rate, ms(1000 * seconds));
        self.record(batches, rate)
    }

    /// Moves these nodes to a machine of their own.
    pub fn move_to(&mut self, nodes: &[NodeId], machine: Machine) {
        self.mesh.run_until(self.mesh.now + ms(1500));
        self.mesh.machines.push(machine);
        let machine = self.mesh.machines.len() - 1;
        nodes.iter().for_each(|&node| self.mesh.nodes[node].process.machine = machine);
    }

    pub fn stop(&mut self, nodes: &[NodeId], length: Duration) {
        let resumes = self.mesh.now + length;
        nodes.iter().for_each(|&node| self.mesh.nodes[node].process.stopped_until = resumes);
    }

    /// The (spectrum, lab) pairs that have reached a leaf.
    pub fn pairs_at(&self, leaf: NodeId) -> u64 {
        let Role::Aggregator(leaf) = &self.mesh.nodes[leaf].role else { unreachable!() };
        leaf.pairs().offered
    }

    /// Whether the batch at this place in the record was admitted, and has not been answered yet.
    pub fn is_in_flight(&self, place: usize) -> bool {
        self.in_flight.values().any(|&it| it == place)
    }

    fn send(&mut self, is_greedy: bool) {
        let random = &mut self.random;
        let researcher = if is_greedy { 0 } else { random.random_range(1..RESEARCHERS) };
        let size = self.batch_sizes.map(|sizes| sizes[usize::from(is_greedy)]);
        let size = size.unwrap_or_else(|| random.random_range(1..200));
        self.send_as(researcher, size, is_greedy);
    }

    /// Returns the batch's place in the record.
    pub fn send_as(&mut self, researcher: usize, size: usize, is_greedy: bool) -> usize {
        let (packed, now) = (PackedBatch::new(&vec![lab::query(); size]), self.mesh.now);
        let (name, node) = (researcher.to_string(), self.gateways[researcher % REGIONS]);
        let Role::Gateway(gateway) = &mut self.mesh.nodes[node].role else { unreachable!() };
        if let Ok(priority) = gateway.admit(&name, now) {
            let params = BatchParams { researcher: name.into(), priority, ..Default::default() };
            let (selection, cut_off) = match is_greedy {
                true => (&self.greedy_selection, self.greedy_cut_off),
                false => (&Selection::default(), CUT_OFF),
            };
            let id = gateway.submit(self.view.route(params, packed, selection), now + cut_off, now);
            self.in_flight.insert((node, id), self.samples.len());
        }
        self.mesh.poll(node);
        self.samples.push(Sample { sent: now, is_greedy, answer: None });
        self.samples.len() - 1
    }

    fn collect(&mut self) {
        for (gateway, id, answered, answer) in self.mesh.answers.drain(..) {
            let sample = &mut self.samples[self.in_flight.remove(&(gateway, id)).unwrap()];
            let wait: Duration = Instant::duration_since(&answered, sample.sent);
            sample.answer = Some((wait, answer.missing.into_keys().collect()));
        }
    }
}
