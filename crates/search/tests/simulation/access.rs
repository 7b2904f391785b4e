//! Policies, budgets and the researcher's choice of labs and deposits, under the same faults.

use rand::prelude::*;
use spectra::{Distinct, Query, SearchOptions};
use spectramesh_search::*;

use crate::mesh::{GATEWAY, Mesh, Role, ms};
use crate::{for_each_seed, lab, pass_time, strike};

const PERMISSIONS: [Permission; 3] =
    [Permission::Blocked, Permission::Standard, Permission::Trusted];

struct Sent {
    id: BatchId,
    queries: Vec<Query>,
    options: SearchOptions,
    is_standard: bool,
    selection: Selection,
}

/// Returns what each lab allows the researcher, who is in one group.
fn set_policies(mesh: &mut Mesh, budget: u64) -> Vec<Permission> {
    let mut permissions = Vec::new();
    for lab in 0..mesh.labs.len() {
        let [everyone, of_group] = [(); 2].map(|()| *PERMISSIONS.choose(&mut mesh.random).unwrap());
        let mut policy = Policy::for_everyone(everyone);
        let names_group = mesh.random.random_bool(0.3);
        policy.groups.extend(names_group.then_some(("group".into(), of_group)));
        permissions.push(if names_group { of_group } else { everyone });
        for node in 0..mesh.nodes.len() {
            if matches!(mesh.nodes[node].role, Role::Lab(own) if own == lab) {
                // It tells its leaves its guard when it connects again.
                mesh.kill(node);
                mesh.nodes[node].is_dead = false;
                mesh.nodes[node].access = lab::access(policy.clone());
                mesh.nodes[node].access.budgets.limit = budget;
            }
        }
    }
    mesh.connect_all();
    mesh.run_for(ms(1000));
    permissions
}

fn random_selection(mesh: &mut Mesh) -> Selection {
    let mut some_counts = |share: f64| -> Vec<(String, u32)> {
        let labs = mesh.labs.iter().map(|lab| {
            let count = mesh.random.random_range(0..=lab.deposits);
            mesh.random.random_bool(share).then(|| (lab.name.clone(), count))
        });
        labs.flatten().collect()
    };
    let [labs, excluded, as_of, after] = [0.7, 0.1, 0.9, 0.3].map(&mut some_counts);
    let names = |counts: Vec<(String, u32)>| counts.into_iter().map(|(lab, _)| lab).collect();
    Selection {
        labs: mesh.random.random_bool(0.2).then(|| names(labs)),
        exclude_labs: names(excluded),
        as_of: mesh.random.random_bool(0.3).then(|| as_of.into_iter().collect()),
        after: after.into_iter().collect(),
    }
}

fn send_batch(mesh: &mut Mesh, spectra: usize) -> Sent {
    let (mut view, selection) = (View::default(), random_selection(mesh));
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, lab.recorded()).bins);
        view.set_member(lab.member(lab.deposits, &lab.retired));
    }
    let random = &mut mesh.random;
    let bands: Vec<u32> = (0..spectra).map(|_| random.random_range(0..4)).collect();
    let queries: Vec<Query> = bands.into_iter().map(|band| lab::spectrum(random, band)).collect();
    let is_standard = random.random_bool(0.7);
    let options = SearchOptions {
        k: random.random_range(1..=3),
        floor: *[1, 707_107].choose(random).unwrap(),
        distinct: if is_standard { Distinct::Peptide } else { Distinct::Spectrum },
        ..SearchOptions::default()
    };
    let params = BatchParams {
        options: options.clone(),
        researcher: "r".into(),
        groups: vec!["group".into()],
        batch: random.random(),
        require_lease: random.random_bool(0.1),
        ..BatchParams::default()
    };
    let id =
        mesh.submit(view.route(params, PackedBatch::new(&queries), &selection), mesh.now + ms(930));
    Sent { id, queries, options, is_standard, selection }
}

/// Returns the reasons of the missing labs that neither the policies nor the selection explain.
fn check(mesh: &Mesh, sent: &Sent, permissions: &[Permission]) -> Vec<Reason> {
    let (answer, selection) = (&mesh.answers[&sent.id].1, &sent.selection);
    let (mut pins, mut unexplained) = (Vec::new(), Vec::new());
    for (member, ordinal) in answer.roster.iter().zip(0..) {
        let (lab, name) = (member.id.0 as usize, &*member.name);
        let expected = match permissions[lab] {
            _ if !selection.includes(name) => Some(Reason::Excluded),
            Permission::Blocked => Some(Reason::Declined(Decline::Access)),
            Permission::Standard if !sent.is_standard => Some(Reason::Declined(Decline::Options)),
            _ => None,
        };
        if let Some(&reason) = answer.missing.get(&ordinal) {
            unexplained.extend((Some(reason) != expected).then_some(reason));
            continue;
        }
        assert_eq!(expected, None, "lab {lab} is covered");
        let deposits = selection.as_of.as_ref().map_or(mesh.labs[lab].deposits, |all| all[name]);
        assert_eq!(member.deposits, deposits);
        let after = selection.after.get(name).copied().unwrap_or(0);
        pins.push((lab, ordinal, Pin { deposits, retired: 0, after }));
    }
    let mut expected = Hits::default();
    for (query, number) in sent.queries.iter().zip(0..) {
        let hits_of = |&(lab, ordinal, pin): &(usize, u16, Pin)| {
            mesh.labs[lab].hits(query, &sent.options, pin, ordinal)
        };
        for hit in lab::best(pins.iter().flat_map(hits_of).collect(), &sent.options) {
            expected.push(number, (&hit).into());
        }
    }
    assert_eq!(answer.hits, expected);
    unexplained
}

/// The budget is exactly what is sent, so a hedge that was charged for could exceed it.
#[test]
fn no_fault_covers_a_lab_against_its_policy_or_charges_a_batch_twice() {
    for_each_seed(20_000..22_000, |mut mesh| {
        let permissions = set_policies(&mut mesh, 3 * 2);
        mesh.loss = *[0.0, 0.2].choose(&mut mesh.random).unwrap();
        let mut sent = Vec::new();
        for _ in 0..3 {
            for _ in 0..2 {
                let node = mesh.random.random_range(1..mesh.nodes.len());
                strike(&mut mesh, node);
            }
            sent.push(send_batch(&mut mesh, 2));
            pass_time(&mut mesh);
        }
        mesh.run_for(ms(1000));
        for reason in sent.iter().flat_map(|sent| check(&mesh, sent, &permissions)) {
            assert!(!matches!(reason, Reason::Declined(_) | Reason::Excluded), "{reason:?}");
        }
    });
}

#[test]
fn a_lab_is_missing_only_for_its_policy_or_budget_and_nobody_waits_for_it() {
    for_each_seed(22_000..22_500, |mut mesh| {
        for budget in [u64::MAX, 1] {
            let permissions = set_policies(&mut mesh, budget);
            let (started, sent) = (mesh.now, send_batch(&mut mesh, 2));
            mesh.run_for(ms(930));
            let (answered, _) = &mesh.answers[&sent.id];
            assert!(*answered - started < ms(800));
            let Role::Gateway(gateway) = &mesh.nodes[GATEWAY].role else { unreachable!() };
            assert_eq!(gateway.admitted_share(), 1.0, "declines passed for a full mesh");
            for reason in check(&mesh, &sent, &permissions) {
                assert_eq!((reason, budget), (Reason::Declined(Decline::Budget), 1));
            }
        }
    });
}
