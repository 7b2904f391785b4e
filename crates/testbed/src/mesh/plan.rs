//! Which nodes a mesh has, where they run, and who dials whom. Every machine of a mesh works out
//! the same plan from the same options.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use api::NodeRole;
use generator::{MassSlice, QueryMix, QuerySource, World};
use net::wan::Profile;

use super::collection::{Collection, hottest};
use super::{LaunchError, MeshOptions, packing, ports};

/// A node's place in [`Plan::nodes`].
pub type NodeId = usize;

#[derive(Clone, Debug)]
pub struct Plan {
    pub options: MeshOptions,
    pub wan: Profile,
    pub regions: u32,
    pub nodes: Vec<PlannedNode>,
    pub labs: Vec<PlannedLab>,
    slice: Option<MassSlice>,
    /// The machine on each shelf of each region: first all regions' shelf 0, and so on.
    shelved: Vec<usize>,
    /// Each machine's ports. They do not overlap, so one host can stand in for several machines.
    ports: Vec<Range<u16>>,
}

#[derive(Clone, Debug)]
pub struct PlannedNode {
    pub name: String,
    pub duty: Duty,
    pub region: u32,
    pub machine: usize,
    /// Where the node serves HTTP, counted from the mesh's base port.
    pub http_port: u16,
    /// Where it listens for other nodes, if it does; counted likewise.
    pub mesh_port: Option<u16>,
    /// The leaves that a lab's node dials: its first choice, then its second.
    pub leaves: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Duty {
    Directory { slot: u32 },
    Gateway,
    Regional,
    Leaf,
    Lab { lab: usize },
}

#[derive(Clone, Debug)]
pub struct PlannedLab {
    pub name: String,
    pub nodes: Range<NodeId>,
    pub collection: Collection,
}

/// Where a lab's node runs, and the leaves that it dials.
#[derive(Clone, Copy)]
struct Seat {
    region: u32,
    shelf: u32,
    leaves: [NodeId; 2],
}

impl Duty {
    pub fn role(&self) -> NodeRole {
        match self {
            Duty::Directory { .. } => NodeRole::Directory,
            Duty::Gateway => NodeRole::Gateway,
            Duty::Regional | Duty::Leaf => NodeRole::Aggregator,
            Duty::Lab { .. } => NodeRole::Lab,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Duty::Directory { .. } => "directory",
            Duty::Gateway => "gateway",
            Duty::Regional => "regional",
            Duty::Leaf => "leaf",
            Duty::Lab { .. } => "lab",
        }
    }
}

pub fn researcher_name(researcher: u32) -> String {
    format!("researcher-{researcher:04}")
}

impl Plan {
    /// Lab `i` lies in region `i % regions`, unless labs are packed. With a multiple of `regions`
    /// machines, machine `m` holds only nodes of region `m % regions`.
    pub fn new(options: &MeshOptions) -> Result<Plan, LaunchError> {
        options.validate()?;
        let wan = Profile::named(&options.wan)?;
        let regions = wan.regions() as u32;
        let mut plan = Plan {
            options: options.clone(),
            wan,
            regions,
            nodes: Vec::new(),
            labs: Vec::new(),
            slice: options.slice(),
            shelved: packing::shelve(options, regions as usize),
            ports: vec![0..0; options.hosts.len().max(1)],
        };
        // Gateways and regionals take a region's machines from opposite ends.
        let last_shelf = plan.shelves() - 1;
        if options.apart && (last_shelf == 0 || !plan.machines().is_multiple_of(regions as usize)) {
            let problem = "--apart needs as many machines in each region, and at least two";
            return Err(LaunchError::Options(problem.to_owned()));
        }
        let from_the_end = |shelf: u32| last_shelf - shelf % (last_shelf + 1);
        for slot in 0..options.directory_replicas {
            let region = slot * regions / options.directory_replicas;
            let shelf = last_shelf / 2 + slot;
            plan.add(format!("directory-{slot}"), Duty::Directory { slot }, region, shelf);
        }
        for region in 0..regions {
            for n in 0..options.gateways_per_region.max(2u32.div_ceil(regions)) {
                // Plain HTTP stays on its machine, so a gateway's stand-in shares that machine.
                let shelf = if options.apart { n } else { n / 2 };
                plan.add(format!("gateway-{region}-{n}"), Duty::Gateway, region, shelf);
            }
        }
        let collections = Collection::all(options, plan.slice.as_ref());
        let (mut seats_of_region, mut seat_of_lab) = (Vec::new(), vec![(0, 0); collections.len()]);
        for region in 0..regions.min(options.labs) {
            for n in 0..options.regionals_per_region {
                plan.add(format!("regional-{region}-{n}"), Duty::Regional, region, from_the_end(n));
            }
            let mut labs: Vec<usize> =
                (region as usize..collections.len()).step_by(regions as usize).collect();
            let seats = plan.add_leaves(region, labs.len() as u32, last_shelf + 1);
            // The fullest machine sets the pace, so labs are dealt by size, there and back again.
            labs.sort_by_key(|&lab| Reverse(collections[lab].prefilled_spectra));
            let there_and_back = (0..seats.len()).chain((0..seats.len()).rev());
            for (lab, seat) in labs.into_iter().zip(there_and_back.cycle()) {
                seat_of_lab[lab] = (region as usize, seat);
            }
            seats_of_region.push(seats);
        }
        if options.pack_labs {
            seat_of_lab = plan.pack(&collections, &seats_of_region);
        }

        let hot = hottest(options, &collections);
        for (lab, collection) in collections.into_iter().enumerate() {
            let name = format!("lab-{lab:04}");
            let (region, first_seat) = seat_of_lab[lab];
            let seats = &seats_of_region[region];
            let replicas =
                if hot.contains(&lab) { options.hot_lab_replicas } else { options.lab_replicas };
            let first_node = plan.nodes.len();
            for replica in 0..replicas {
                let node = if replica == 0 { name.clone() } else { format!("{name}-{replica}") };
                // Where a region has several machines, a lab's nodes take seats in a row, so that a
                // regional can avoid a slow machine, and pass its work along the ring of the others.
                let (along, apart) = if last_shelf > 0 { (replica, 0) } else { (0, replica) };
                let seat = seats[(first_seat + along as usize) % seats.len()];
                let id = plan.add(node, Duty::Lab { lab }, seat.region, seat.shelf + apart);
                plan.nodes[id].leaves = seat.leaves.to_vec();
                if replicas > 1 {
                    plan.nodes[id].mesh_port = Some(plan.take_port(plan.nodes[id].machine));
                }
            }
            plan.labs.push(PlannedLab { name, nodes: first_node..plan.nodes.len(), collection });
        }
        (0..options.hosts.len()).for_each(|machine| _ = plan.take_port(machine));
        plan.separate_ports();
        Ok(plan)
    }

    /// For each lab, its region and its seat there.
    fn pack(&self, labs: &[Collection], seats_of_region: &[Vec<Seat>]) -> Vec<(usize, usize)> {
        let sizes: Vec<u64> = labs.iter().map(|lab| lab.prefilled_spectra).collect();
        let of_region =
            |(region, seats): (usize, &Vec<_>)| (0..seats.len()).map(move |n| (region, n));
        let seats: Vec<_> = seats_of_region.iter().enumerate().flat_map(of_region).collect();
        let mut taken = vec![packing::Load::default(); self.machines()];
        self.nodes.iter().for_each(|node| taken[node.machine] += packing::share_of(&node.duty));
        let machines = seats.iter().map(|&(region, seat)| {
            let machine = self.machine_at(region as u32, seats_of_region[region][seat].shelf);
            packing::Machine::new(taken[machine], packing::slowness(&self.options, machine))
        });
        packing::pack(&sizes, machines.collect()).into_iter().map(|seat| seats[seat]).collect()
    }

    /// Returns a seat at each leaf that is a first choice. Every machine has as many.
    ///
    /// Every leaf in use sends k hits a spectrum upward, so one that is not needed only stands by.
    /// Where a region has several machines, each gets such a leaf: labs that lose their first leaf
    /// would otherwise pull a copy of every query for each of them over one machine's link.
    fn add_leaves(&mut self, region: u32, labs: u32, shelves: u32) -> Vec<Seat> {
        let in_use = labs.div_ceil(self.options.fan_out()).next_multiple_of(shelves);
        let standing_by = if shelves > 1 || in_use == 1 { shelves } else { 0 };
        let [first, second] = if self.options.apart { [1, 2.min(shelves - 1)] } else { [0, 0] };
        let homes = (first..first + in_use).chain(second..second + standing_by);
        let leaves: Vec<NodeId> = (homes.enumerate())
            .map(|(n, shelf)| self.add(format!("leaf-{region}-{n}"), Duty::Leaf, region, shelf))
            .collect();
        let seats = (0..in_use).map(|shelf| {
            let second =
                if standing_by > 0 { in_use + shelf % shelves } else { (shelf + 1) % in_use };
            Seat { region, shelf, leaves: [shelf, second].map(|n| leaves[n as usize]) }
        });
        seats.collect()
    }

    fn separate_ports(&mut self) {
        let mut next: u16 = 0;
        for ports in &mut self.ports {
            *ports = next..next.saturating_add(ports.end);
            next = ports.end.checked_next_multiple_of(ports::BLOCK).unwrap_or(u16::MAX);
        }
        for node in &mut self.nodes {
            let shift = |port: u16| port.saturating_add(self.ports[node.machine].start);
            (node.http_port, node.mesh_port) = (shift(node.http_port), node.mesh_port.map(shift));
        }
    }

    /// How many machines each region has.
    fn shelves(&self) -> u32 {
        (self.machines() as u32 / self.regions).max(1)
    }

    /// `shelf` counts through the machines of the region, and wraps around.
    fn machine_at(&self, region: u32, shelf: u32) -> usize {
        self.shelved[(shelf * self.regions + region) as usize % self.machines()]
    }

    fn add(&mut self, name: String, duty: Duty, region: u32, shelf: u32) -> NodeId {
        let machine = self.machine_at(region, shelf);
        let http_port = self.take_port(machine);
        let listens = !matches!(duty, Duty::Gateway | Duty::Lab { .. });
        let mesh_port = listens.then(|| self.take_port(machine));
        let leaves = Vec::new();
        self.nodes.push(PlannedNode { name, duty, region, machine, http_port, mesh_port, leaves });
        self.nodes.len() - 1
    }

    fn take_port(&mut self, machine: usize) -> u16 {
        let ports = &mut self.ports[machine];
        ports.end = ports.end.saturating_add(1);
        ports.end - 1
    }

    pub fn machines(&self) -> usize {
        self.ports.len()
    }

    pub fn local_ports(&self) -> Range<u16> {
        self.ports[self.options.machine].clone()
    }

    /// With `--hosts`, each machine's last port is left for a benchmark.
    pub fn spare_port(&self, machine: usize) -> u16 {
        self.ports[machine].end - 1
    }

    pub fn is_local(&self, node: &PlannedNode) -> bool {
        node.machine == self.options.machine
    }

    pub fn local_nodes(&self) -> impl Iterator<Item = &PlannedNode> {
        self.nodes.iter().filter(|node| self.is_local(node))
    }

    pub fn nodes_of(&self, lab: usize) -> &[PlannedNode] {
        &self.nodes[self.labs[lab].nodes.clone()]
    }

    /// Where other nodes dial this one, if they do.
    pub fn address(&self, node: &PlannedNode, base_port: u16) -> Option<String> {
        let host = self.options.hosts.get(node.machine).map_or("127.0.0.1", String::as_str);
        Some(format!("{host}:{}", base_port + node.mesh_port?))
    }

    /// The replicas are the plan's first nodes, in order of slot.
    pub fn directory_addresses(&self, base_port: u16) -> Vec<String> {
        let replicas = &self.nodes[..self.options.directory_replicas as usize];
        replicas.iter().filter_map(|replica| self.address(replica, base_port)).collect()
    }

    /// Queries for these labs.
    pub fn queries(&self, mix: QueryMix) -> QuerySource {
        self.slice.iter().fold(World::new(self.options.seed).queries(mix), QuerySource::within)
    }

    pub fn lab_names(&self) -> Vec<String> {
        self.labs.iter().map(|lab| lab.name.clone()).collect()
    }

    /// The regionals that a gateway dials. If it takes only some of each region, gateways take
    /// them in turns.
    pub fn regionals_of(&self, gateway: &PlannedNode) -> Vec<&PlannedNode> {
        let of_duty = |duty: Duty| self.nodes.iter().filter(move |node| node.duty == duty);
        let turn = of_duty(Duty::Gateway).take_while(|node| node.name != gateway.name).count();
        let all = self.options.regionals_per_region as usize;
        let some = self.options.regionals_per_gateway.map_or(all, |some| some as usize);
        let is_dialled = |&(place, _): &(usize, _)| (place + turn) % all < some;
        of_duty(Duty::Regional).enumerate().filter(is_dialled).map(|(_, node)| node).collect()
    }

    /// The gateways in the order in which a researcher tries them: their own first, then the
    /// others of their region.
    pub fn gateways_of(&self, researcher: u32) -> Vec<&PlannedNode> {
        let region = researcher % self.regions;
        let tiers = self.nodes.iter().take_while(|node| node.duty != Duty::Regional);
        let mut gateways: Vec<_> =
            tiers.filter(|node| node.duty == Duty::Gateway && node.region == region).collect();
        let own = (researcher / self.regions) as usize % gateways.len();
        gateways.rotate_left(own);
        gateways
    }

    /// The machine from which a benchmark sends this researcher's batches.
    pub fn machine_of(&self, researcher: u32) -> usize {
        let gateways = self.gateways_of(researcher);
        // Past all the region's gateways, if it has machines enough.
        let away = if self.options.apart { gateways.len() as u32 } else { 0 };
        let away = self.regions * away.min(self.shelves() - 1);
        (gateways[0].machine + away as usize) % self.machines()
    }

    /// The machines that send batches.
    pub fn machines_with_researchers(&self) -> BTreeSet<usize> {
        (0..self.options.researchers).map(|researcher| self.machine_of(researcher)).collect()
    }
}

#[cfg(test)]
mod tests;
