//! Where the nodes go, as `bench scale` lays them out.

use std::time::Duration;

use spectra::LabId;
use spectramesh_search::*;

use crate::Options;
use crate::lab::{self, Lab, LabCost};
use crate::links::{ChildEnd, Link, REGIONS, round_trip};
use crate::nodes::{Mesh, Node, Role};
use crate::search_threads::SearchThreads;

/// In millions of spectra. A lab needs CPU as if it had 12 more.
const SMALLEST_LAB: f64 = 5.1;
const EMPTY_LAB: f64 = 12.0;
/// The labs of a machine give up these shares of it to a gateway and to a regional.
const GATEWAY_SHARE: f64 = 0.06;
const REGIONAL_SHARE: f64 = 0.08;
/// The pairs of a batch and a lab in a second, at which costs are measured.
const PAIRS: f64 = 400.0 * 2000.0;

pub struct Layout {
    pub gateways: Vec<usize>,
    /// By ordinal.
    pub labs: Vec<usize>,
    pub view: View,
}

pub fn lay_out(mesh: &mut Mesh, options: &Options) -> Layout {
    let Options { costs, tick_ms, first_wave, .. } = *options;
    let (machines, shelves) = (mesh.machines.len(), mesh.machines.len() / REGIONS);
    // No guess is made among busy labs, and these queries could teach none.
    let tuning = || Tuning { guess_thresholds: false, tick_ms, first_wave, ..Tuning::default() };
    let aggregator = || Role::Aggregator(Box::new(Aggregator::new(tuning())));
    // Half goes with the request, and half with the reply. A gateway sees only that.
    let each = |cores: f64, nodes: f64| Duration::from_secs_f64(cores * nodes / PAIRS / 2.0);
    let [mut gateways, mut regionals, mut leaves] = [(); 3].map(|()| Vec::new());
    let mut room = vec![1.0; machines];
    for region in 0..REGIONS {
        let machine = |shelf: usize| shelf % shelves * REGIONS + region;
        for nth in 0..2 * shelves.div_ceil(16) {
            let role = Role::Gateway(Box::new(Coordinator::new(tuning())));
            let work = [each(costs.gateway_cores, 64.0), Duration::ZERO];
            gateways.push(add(mesh, role, machine(nth / 2), work));
            room[machine(nth / 2)] -= GATEWAY_SHARE;
        }
        for nth in 0..(shelves / 2).max(2) {
            let home = machine(2 * shelves - 1 - nth);
            let work = [each(costs.regional_cores, 128.0), Duration::ZERO];
            regionals.push(add(mesh, aggregator(), home, work));
            room[home] -= REGIONAL_SHARE;
        }
    }
    let by_region = Vec::from_iter(regionals.chunks(regionals.len() / REGIONS));
    for (nth, &gateway) in gateways.iter().enumerate() {
        for own in &by_region {
            for &regional in own.iter().cycle().skip(3 * nth).take(own.len().min(3)) {
                connect(mesh, gateway, regional, None);
            }
        }
    }
    for machine in (0..2 * machines).map(|nth| nth / 2) {
        let work = [costs.leaf_cores, costs.system_cores].map(|cores| each(cores, 256.0));
        let leaf = add(mesh, aggregator(), machine, work);
        by_region[machine % REGIONS].iter().for_each(|&it| connect(mesh, it, leaf, None));
        leaves.push(leaf);
    }

    // Sizes differ tenfold, and are dealt there and back again, the largest first.
    let count = machines * 2000 / 256;
    let weight = |nth| SMALLEST_LAB * 10f64.powf(1.0 - nth as f64 / count as f64) + EMPTY_LAB;
    let homes = Vec::from_iter((0..machines).chain((0..machines).rev()).cycle().take(count));
    let mut weights = vec![0.0; machines];
    homes.iter().enumerate().for_each(|(nth, &home)| weights[home] += weight(nth));
    let all_labs = costs.lab_us * 1e-6 * count as f64 / room.iter().sum::<f64>();
    let (mut view, mut labs) = (View::default(), Vec::new());
    // A benchmark's labs are numbered in no order of size or place.
    for nth in (0..count).map(|number| number * 1031 % count) {
        let (id, home) = (LabId(labs.len() as u32), homes[nth]);
        let spectrum = Duration::from_secs_f64(all_labs * room[home] * weight(nth) / weights[home]);
        let protocol = Lab::new(LabCost { frame: Duration::ZERO, spectrum, threads: 1 });
        let threads = SearchThreads::new(spectrum, options.floor_of_labs);
        let node = add(mesh, Role::Lab(Box::new(protocol), threads), home, Default::default());
        for choice in [0, 1] {
            connect(mesh, leaves[2 * home + choice], node, Some((id, choice as u8)));
        }
        view.add_bins(id, &lab::outline().bins);
        view.set_member(lab::member(id));
        labs.push(node);
    }
    Layout { gateways, labs, view }
}

fn add(mesh: &mut Mesh, role: Role, machine: usize, work: [Duration; 2]) -> usize {
    mesh.nodes.push(Node::new(role, machine, work));
    mesh.nodes.len() - 1
}

/// A child that is a `lab` comes with the cost of this route.
fn connect(mesh: &mut Mesh, parent: usize, child: usize, lab: Option<(LabId, u8)>) {
    let (now, link) = (mesh.now, mesh.links.len());
    let (kind, end) = match (lab, &mut mesh.nodes[child]) {
        (Some((id, _)), _) => {
            let link = Box::new(LeafLink::new(id));
            (ChildKind::Lab(id), ChildEnd::Lab { link, is_beating: false })
        }
        (None, Node { role: Role::Aggregator(aggregator), parents, .. }) => {
            let id = aggregator.add_parent(now);
            parents.insert(id, link);
            (ChildKind::Aggregator, ChildEnd::Aggregator(id))
        }
        _ => unreachable!("a child is a lab or an aggregator"),
    };
    let id = mesh.parent(parent).add_child(kind, now);
    mesh.parent(parent).set_version(id, 17);
    mesh.nodes[parent].children.insert(id, link);
    let [from, to] = [parent, child].map(|node| mesh.nodes[node].machine % REGIONS);
    let is_striped = matches!(mesh.nodes[parent].role, Role::Gateway(_));
    let round_trip = round_trip(from, to, &mut mesh.random);
    mesh.links.push(Link::new((parent, id), (child, end), round_trip, is_striped));
    if let Some((id, cost)) = lab {
        mesh.send_up(link, lab::greeting(id, cost));
    }
    mesh.poll(parent);
    mesh.poll(child);
}
