use std::collections::HashSet;

use super::*;

#[test]
fn a_large_mesh_spreads_evenly_and_keeps_labs_beside_their_leaves() {
    let hosts = (0..64).map(|machine| format!("host{machine}")).collect();
    let options = MeshOptions {
        labs: 2000,
        spectra_per_lab: 32_000,
        hosts,
        wan: "global".into(),
        ..Default::default()
    };
    let plan = Plan::new(&options).unwrap();

    let ports = plan.nodes.iter().flat_map(|node| {
        [Some(node.http_port), node.mesh_port].into_iter().flatten().map(|p| (node.machine, p))
    });
    assert_eq!(ports.clone().count(), ports.collect::<HashSet<_>>().len());
    assert!(plan.nodes.iter().all(|node| node.machine % 8 == node.region as usize));
    let (mut labs_on_machine, mut spectra_on_machine) = ([0; 64], [0; 64]);
    for lab in &plan.labs {
        let &PlannedNode { machine, ref leaves, .. } = &plan.nodes[lab.nodes.start];
        assert_eq!(plan.nodes[leaves[0]].machine, machine);
        assert_eq!(plan.nodes[leaves[1]].machine, machine);
        assert_ne!(leaves[0], leaves[1]);
        labs_on_machine[machine] += 1;
        spectra_on_machine[machine] += lab.collection.prefilled_spectra;
    }
    assert!(labs_on_machine.iter().all(|labs| (31..=32).contains(labs)));
    assert!(spectra_on_machine.iter().all(|&spectra| spectra < 1_100_000));
}

fn full_size() -> MeshOptions {
    MeshOptions {
        labs: 2000,
        spectra_per_lab: 20_000_000,
        hosts: (0..256).map(|machine| format!("host{machine}")).collect(),
        wan: "global".into(),
        pack_labs: true,
        gateways_per_region: 4,
        regionals_per_region: 16,
        regionals_per_gateway: Some(3),
        ..Default::default()
    }
}

/// The fullest machine's memory and the busiest one's CPU, against their means.
fn unevenness(plan: &Plan, times: &[f64]) -> [f64; 2] {
    // In millions of spectra, with what an empty lab and the other nodes take.
    let (mut memory, mut cpu) = ([0.0; 256], [0.0; 256]);
    for node in &plan.nodes {
        cpu[node.machine] += match node.duty {
            Duty::Gateway => 15.0,
            Duty::Regional => 20.0,
            _ => 0.0,
        };
    }
    for lab in &plan.labs {
        let node = &plan.nodes[lab.nodes.start];
        assert_eq!(plan.nodes[node.leaves[0]].machine, node.machine);
        assert_eq!(node.machine % 8, node.region as usize);
        memory[node.machine] += lab.collection.prefilled_spectra as f64 / 1e6 + 2.0;
        cpu[node.machine] += lab.collection.prefilled_spectra as f64 / 1e6 + 12.0;
    }
    cpu.iter_mut().zip(times).for_each(|(cpu, time)| *cpu *= time);
    [memory, cpu]
        .map(|loads| loads.into_iter().fold(0.0, f64::max) * 256.0 / loads.iter().sum::<f64>())
}

#[test]
fn packed_labs_even_out_memory_and_cpu_together() {
    let plan = Plan::new(&full_size()).unwrap();
    let ([memory, cpu], mut dialled) = (unevenness(&plan, &[1.0; 256]), [0; 256]);
    assert!(memory < 1.02 && cpu < 1.01, "the fullest has {memory} of the mean, the busiest {cpu}");
    for gateway in plan.nodes.iter().filter(|node| node.duty == Duty::Gateway) {
        plan.regionals_of(gateway).iter().for_each(|regional| dialled[regional.machine] += 1);
    }
    assert_eq!(dialled, *[[0; 128], [6; 128]].as_flattened());
    assert!(plan.spare_port(255) < 256 * 32);
}

#[test]
fn slow_machines_get_less_to_do_and_no_tiers() {
    let times = Vec::from_iter((0..256).map(|machine| 7.5 + f64::from(machine * 37 % 256) / 85.0));
    let [_, blind] = unevenness(&Plan::new(&full_size()).unwrap(), &times);
    let plan = Plan::new(&MeshOptions { machine_times: times.clone(), ..full_size() }).unwrap();
    let [memory, cpu] = unevenness(&plan, &times);
    assert!(blind > 1.15 && cpu < 1.03 && memory < 1.02, "{blind}, {cpu}, {memory}");
    let mut tiers =
        plan.nodes.iter().filter(|it| matches!(it.duty, Duty::Gateway | Duty::Regional));
    assert!(tiers.all(|node| times[node.machine] < 9.5));

    for machine_times in [vec![1.0; 255], vec![0.0; 256], vec![f64::NAN; 256]] {
        assert!(Plan::new(&MeshOptions { machine_times, ..full_size() }).is_err());
    }
}

#[test]
fn apart_no_lab_shares_a_machine_with_its_leaves_nor_a_researcher_with_their_gateway() {
    for machines in [16, 24, 64, 96] {
        let options = MeshOptions {
            labs: 512,
            spectra_per_lab: 100_000,
            researchers: 100,
            hosts: (0..machines).map(|machine| format!("host{machine}")).collect(),
            wan: "global".into(),
            pack_labs: true,
            apart: true,
            gateways_per_region: 2,
            ..Default::default()
        };
        let plan = Plan::new(&options).unwrap();
        for node in &plan.nodes {
            assert_eq!(node.machine % 8, node.region as usize);
            assert!(node.leaves.iter().all(|&leaf| plan.nodes[leaf].machine != node.machine));
        }
        for researcher in 0..100 {
            let (home, gateway) = (plan.machine_of(researcher), plan.gateways_of(researcher)[0]);
            assert!(home != gateway.machine && home % 8 == gateway.machine % 8);
        }
        let one_for_each_region = MeshOptions { hosts: options.hosts[..8].to_vec(), ..options };
        assert!(Plan::new(&one_for_each_region).is_err());
    }
}

#[test]
fn a_labs_two_nodes_share_no_machine_and_no_leaf() {
    for (machines, labs) in [(16, 8), (24, 300), (48, 2000), (64, 2000)] {
        let hosts = (0..machines).map(|machine| format!("host{machine}")).collect();
        let wan = "global".into();
        let options = MeshOptions { labs, lab_replicas: 2, hosts, wan, ..Default::default() };
        let plan = Plan::new(&options).unwrap();
        for lab in 0..plan.labs.len() {
            let nodes = plan.nodes_of(lab);
            assert_ne!(nodes[0].machine, nodes[1].machine);
            for node in nodes {
                let machines = node.leaves.iter().map(|&leaf| plan.nodes[leaf].machine);
                assert!(machines.eq([node.machine; 2]), "{} of {labs} labs", node.name);
            }
        }
    }
}

#[test]
fn the_smallest_mesh_still_has_a_spare_in_every_tier() {
    let plan = Plan::new(&MeshOptions { labs: 1, ..Default::default() }).unwrap();
    let count = |duty| plan.nodes.iter().filter(|node| node.duty.name() == duty).count();
    assert_eq!(["directory", "gateway", "regional", "leaf", "lab"].map(count), [3, 2, 2, 2, 1]);
}
