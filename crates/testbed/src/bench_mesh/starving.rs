//! Machines whose host takes their CPU away in spells, as busy hosts of virtual machines do.
//!
//! Labs, leaves and regionals are dealt onto *machines*, each with cores of its own. One machine at a
//! time is stopped again and again for moments. Its labs count as healthy.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Workload;
use crate::load::Clock;
use crate::mesh::{Duty, LocalMesh, Pinned, Plan, Stop, Stopper};

const MACHINES: usize = 8;
const SPELL: Duration = Duration::from_secs(5);
/// Each spell is so many machines on from the one before.
const STRIDE: usize = 3;
const STOP_SECONDS: Range<f64> = 0.01..0.07;

pub fn validate(mesh: &LocalMesh, workload: &Workload) -> anyhow::Result<()> {
    let Some(share) = workload.starve else { return Ok(()) };
    ensure!((0.0..1.0).contains(&share), "--starve must be at least 0 and under 1");
    ensure!(mesh.plan.machines() == 1, "--starve needs a mesh on one computer");
    ensure!(
        cfg!(target_os = "linux") && mesh.cores().count() > MACHINES,
        "--starve needs Linux, and at least {} cores for the nodes",
        MACHINES + 1
    );
    Ok(())
}

/// Every node runs again, on all cores, when this future is dropped.
pub async fn starve(mesh: &LocalMesh, workload: &Workload, stopper: &Stopper, clock: Clock) {
    let Some(share) = workload.starve else { return };
    let home = mesh.cores();
    // Gateways and the directory get about a fifth.
    let each = (home.count() / (MACHINES + 2)).max(1);
    let (mut machines, mut pins) = (vec![Vec::new(); MACHINES], Vec::new());
    for (node, machine) in mesh.plan.nodes.iter().zip(deal(&mesh.plan)) {
        let Some(pid) = mesh.node(&node.name).map(|node| node.pid) else { continue };
        let cores = match machine {
            Some(machine) => home.some(each, machine * each),
            None => home.some(home.count() - MACHINES * each, MACHINES * each),
        };
        pins.push(Pinned::to(pid, &cores, &home));
        machine.inspect(|&machine| machines[machine].push(pid));
    }
    let (mut random, end) =
        (ChaCha8Rng::seed_from_u64(mesh.plan.options.seed), workload.measured().end);
    loop {
        let running = random.random_range(STOP_SECONDS) * (1.0 - share) / share;
        let stops_at = clock.now() + Duration::from_secs_f64(running.min(end.as_secs_f64()));
        clock.sleep_until(stops_at.min(end)).await;
        if stops_at >= end {
            return;
        }
        let spell = stops_at.div_duration_f64(SPELL) as usize;
        let starved = &machines[spell * STRIDE % MACHINES];
        let _stops: Vec<Stop> = starved.iter().map(|&pid| stopper.stop(pid)).collect();
        tokio::time::sleep(Duration::from_secs_f64(random.random_range(STOP_SECONDS))).await;
    }
}

/// The machine of each node that has one. A leaf shares it with the labs whose first choice it is, and
/// the fullest leaves go first, each to the emptiest machine. A lab's further nodes are on the next ones.
fn deal(plan: &Plan) -> Vec<Option<usize>> {
    let of_duty = |duty: Duty| (0..plan.nodes.len()).filter(move |&id| plan.nodes[id].duty == duty);
    let mut leaves = BTreeMap::from_iter(of_duty(Duty::Leaf).map(|leaf| (leaf, 1)));
    for lab in &plan.labs {
        *leaves.entry(plan.nodes[lab.nodes.start].leaves[0]).or_default() +=
            lab.collection.prefilled_spectra;
    }
    let mut leaves = Vec::from_iter(leaves);
    leaves.sort_by_key(|&(_, spectra)| Reverse(spectra));
    let (mut homes, mut loads) = (vec![None; plan.nodes.len()], [0; MACHINES]);
    for (leaf, spectra) in leaves {
        homes[leaf] = (0..MACHINES).min_by_key(|&machine| loads[machine]);
        homes[leaf].inspect(|&machine| loads[machine] += spectra);
    }
    for lab in &plan.labs {
        let first = homes[plan.nodes[lab.nodes.start].leaves[0]];
        for (replica, node) in lab.nodes.clone().enumerate() {
            homes[node] = first.map(|first| (first + replica) % MACHINES);
        }
    }
    for (number, regional) in of_duty(Duty::Regional).enumerate() {
        homes[regional] = Some(number % MACHINES);
    }
    homes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::MeshOptions;

    #[test]
    fn machines_hold_about_as_much_and_none_has_two_nodes_of_a_lab() {
        let options = MeshOptions {
            labs: 64,
            spectra_per_lab: 100_000,
            lab_replicas: 3,
            fan_out: Some(2),
            wan: "global".to_owned(),
            ..MeshOptions::default()
        };
        let plan = Plan::new(&options).unwrap();
        let (homes, mut loads) = (deal(&plan), [0; MACHINES]);
        for lab in &plan.labs {
            let [one, two, three] = [0, 1, 2].map(|it| homes[lab.nodes.start + it].unwrap());
            assert!(one != two && two != three && one != three);
            loads[one] += lab.collection.prefilled_spectra;
        }
        assert!(4 * loads.iter().max().unwrap() < 5 * loads.iter().min().unwrap(), "{loads:?}");
    }
}
