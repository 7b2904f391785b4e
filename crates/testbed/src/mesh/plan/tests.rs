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

#[test]
fn packed_labs_fill_the_machines_evenly_and_leave_room_for_gateways() {
    let options = MeshOptions {
        labs: 2000,
        spectra_per_lab: 20_000_000,
        hosts: (0..256).map(|machine| format!("host{machine}")).collect(),
        wan: "global".into(),
        pack_labs: true,
        gateways_per_region: 4,
        regionals_per_region: 16,
        regionals_per_gateway: Some(3),
        ..Default::default()
    };
    let plan = Plan::new(&options).unwrap();
    let (mut spectra, mut dialled) = ([0; 256], [0; 256]);
    for lab in &plan.labs {
        let node = &plan.nodes[lab.nodes.start];
        assert_eq!(plan.nodes[node.leaves[0]].machine, node.machine);
        assert_eq!(node.machine % 8, node.region as usize);
        spectra[node.machine] += lab.collection.prefilled_spectra / 1000;
    }
    assert!(spectra.iter().all(|&thousands| thousands < 159_500), "{spectra:?}");
    for gateway in plan.nodes.iter().filter(|node| node.duty == Duty::Gateway) {
        assert!(spectra[gateway.machine] < 148_000);
        plan.regionals_of(gateway).iter().for_each(|regional| dialled[regional.machine] += 1);
    }
    assert_eq!(dialled, *[[0; 128], [6; 128]].as_flattened());
    assert!(plan.spare_port(255) < 256 * 32);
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
