//! The search core under seeded schedules of faults, checked against a brute-force oracle.
//!
//! A failure names its seed; `SIMULATION_SEED=N` replays that schedule alone.

mod access;
mod bars;
mod changing_pins;
mod extended_pins;
mod lab;
mod lookups;
mod mesh;
mod nameless;
mod shedding;
mod slowness;

use std::time::{Duration, Instant};

use lab::Lab;
use mesh::{GATEWAY, Mesh, NodeId, Role, ms};
use rand::prelude::*;
use spectra::{Query, SearchOptions};
use spectramesh_search::*;

fn for_each_seed(seeds: std::ops::Range<u64>, schedule: fn(Mesh)) {
    let only = std::env::var("SIMULATION_SEED").ok().map(|seed| seed.parse::<u64>().unwrap());
    let seeds: Vec<u64> = seeds.filter(|&seed| only.is_none_or(|only| only == seed)).collect();
    std::thread::scope(|scope| {
        for share in seeds.chunks(500) {
            scope.spawn(move || {
                for &seed in share {
                    let outcome = std::panic::catch_unwind(|| schedule(random_mesh(seed)));
                    assert!(outcome.is_ok(), "replay this with SIMULATION_SEED={seed}");
                }
            });
        }
    });
}

fn random_mesh(seed: u64) -> Mesh {
    tuned_mesh(seed, Tuning::default())
}

/// Up to three regions of two or three tiers, in which every node has two ways up.
fn tuned_mesh(seed: u64, tuning: Tuning) -> Mesh {
    let mut random = StdRng::seed_from_u64(seed);
    let ceilings_from = *[0, 500_000].choose(&mut random).unwrap();
    let mut mesh =
        Mesh::new(random, Tuning { ceilings_from, labs_per_first_wave_lab: 3, ..tuning });
    for _ in 0..mesh.random.random_range(1..=3) {
        let mut tier = vec![GATEWAY];
        for _ in 0..mesh.random.random_range(2..=3) {
            tier = (0..2).map(|_| mesh.add_aggregator(tier.clone())).collect();
        }
        for _ in 0..mesh.random.random_range(1..=5) {
            let lab = mesh.labs.len();
            mesh.labs.push(Lab::new(&mut mesh.random, lab as u32));
            for _ in 0..mesh.random.random_range(1..=2) {
                tier.shuffle(&mut mesh.random);
                mesh.add(Role::Lab(lab), tier.clone());
            }
        }
    }
    mesh.run_for(ms(1000));
    mesh
}

pub struct Sent {
    id: BatchId,
    queries: Vec<Query>,
    options: SearchOptions,
    cut_off: Instant,
    /// If the view had expired: each lab's count of deposits when the batch was sent.
    fresh_counts: Option<Vec<u32>>,
}

/// Submits a random batch, on a view that may lag behind the labs.
fn send_batch(mesh: &mut Mesh, time_limit: Duration) -> Sent {
    send_batch_on_old_view(mesh, time_limit, false)
}

/// A view that misses a retirement costs that lab's coverage, since its nodes cannot go back.
fn send_batch_on_old_view(
    mesh: &mut Mesh,
    time_limit: Duration,
    may_miss_retirements: bool,
) -> Sent {
    let mut view = View::default();
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, Pin { retired: 0, ..lab.recorded() }).bins);
        let deposits = lab.deposits.saturating_sub(mesh.random.random_bool(0.2).into());
        let unseen = usize::from(may_miss_retirements && mesh.random.random_bool(0.2));
        view.set_member(
            lab.member(deposits, &lab.retired[..lab.retired.len().saturating_sub(unseen)]),
        );
    }
    let random = &mut mesh.random;
    let queries: Vec<Query> = (0..random.random_range(0..4))
        .map(|_| {
            let band = random.random_range(0..4);
            let query = lab::spectrum(random, band);
            Query { charge: query.charge * u8::from(random.random_bool(0.8)), ..query }
        })
        .collect();
    let options = lab::options(random);
    let params = BatchParams {
        options: options.clone(),
        researcher: "r".into(),
        require_lease: random.random_bool(0.1),
        ..BatchParams::default()
    };
    let cut_off = mesh.now + time_limit;
    Sent {
        fresh_counts: params
            .require_lease
            .then(|| mesh.labs.iter().map(|lab| lab.deposits).collect()),
        id: mesh
            .submit(view.route(params, PackedBatch::new(&queries), &Selection::default()), cut_off),
        queries,
        options,
        cut_off,
    }
}

/// Checks promises 2 to 4, and returns the missing labs.
fn check(mesh: &Mesh, sent: &Sent) -> Vec<usize> {
    let (answered, answer) = mesh.answers.get(&sent.id).expect("every batch is answered");
    assert!(*answered <= sent.cut_off, "answered late");
    assert_eq!(answer.roster.len(), mesh.labs.len());
    let mut expected = Hits::default();
    for (query, number) in sent.queries.iter().zip(0..) {
        let members = answer.roster.iter().zip(0..);
        let covered = members.filter(|(_, ordinal)| !answer.missing.contains_key(ordinal));
        let all = covered.flat_map(|(member, ordinal)| {
            let pin =
                Pin { deposits: member.deposits, retired: member.retired.len() as u32, after: 0 };
            mesh.labs[member.id.0 as usize].hits(query, &sent.options, pin, ordinal)
        });
        lab::best(all.collect(), &sent.options)
            .iter()
            .for_each(|hit| expected.push(number, hit.into()));
    }
    assert_eq!(answer.hits, expected);
    let mut missing = Vec::new();
    for (member, ordinal) in answer.roster.iter().zip(0..) {
        let lab = member.id.0 as usize;
        let is_stale = sent.fresh_counts.as_ref().is_some_and(|fresh| member.deposits < fresh[lab]);
        match answer.missing.get(&ordinal) {
            None => assert!(!is_stale, "lab {lab} is covered at a stale count"),
            Some(_) => missing.push(lab),
        }
    }
    missing
}

fn strike(mesh: &mut Mesh, node: NodeId) {
    let duration = ms(mesh.random.random_range(50..4000));
    match mesh.random.random_range(0..4) {
        0 => mesh.kill(node),
        1 => mesh.nodes[node].paused_until = mesh.nodes[node].paused_until.max(mesh.now + duration),
        2 => mesh.cut(node, duration),
        _ => mesh.reset(node),
    }
}

fn pass_time(mesh: &mut Mesh) {
    let duration = ms(mesh.random.random_range(0..200));
    mesh.run_for(duration);
}

fn check_under_any_faults(mut mesh: Mesh) {
    mesh.loss = *[0.0, 0.02, 0.2].choose(&mut mesh.random).unwrap();
    let mut sent = Vec::new();
    for _ in 0..22 {
        let node = mesh.random.random_range(1..mesh.nodes.len());
        match mesh.random.random_range(0..11) {
            0..3 => strike(&mut mesh, node),
            3 => mesh.nodes[node].is_hostile = true,
            4 => mesh.deposit(node % mesh.labs.len()),
            5 => mesh.connect_all(),
            6 => mesh.retire(node % mesh.labs.len()),
            _ => {
                let time_limit = ms(*[30, 300, 930, 930, 3000].choose(&mut mesh.random).unwrap());
                sent.push(send_batch_on_old_view(&mut mesh, time_limit, true));
            }
        }
        pass_time(&mut mesh);
    }
    mesh.loss = 0.0;
    mesh.run_for(ms(4000));
    sent.iter().for_each(|sent| drop(check(&mesh, sent)));

    mesh.nodes.iter_mut().for_each(|node| (node.is_dead, node.is_hostile) = (false, false));
    mesh.connect_all();
    mesh.run_for(ms(3000));
    let last = send_batch(&mut mesh, ms(930));
    mesh.run_for(ms(930));
    assert_eq!(check(&mesh, &last), [], "the mesh did not heal");
}

#[test]
fn answers_are_exact_and_on_time_under_any_faults_and_the_mesh_heals() {
    for_each_seed(0..10_000, check_under_any_faults);
}

#[test]
fn answers_are_exact_when_each_lab_has_ticks_of_its_own() {
    for seed in 900_000..901_000 {
        println!("seed {seed}");
        check_under_any_faults(tuned_mesh(seed, Tuning { tick_ms: 70, ..Tuning::default() }));
    }
}

#[test]
fn answers_are_exact_when_labs_dial_regionals_too() {
    for_each_seed(30_000..31_000, |mut mesh| {
        let is_aggregator = |&node: &NodeId| matches!(mesh.nodes[node].role, Role::Aggregator(_));
        let mut aggregators: Vec<NodeId> = (0..mesh.nodes.len()).filter(is_aggregator).collect();
        // One more node of a lab that is behind leaves already, and then new labs.
        for lab in [0].into_iter().chain(mesh.labs.len()..mesh.labs.len() + 3) {
            if lab > 0 {
                mesh.labs.push(Lab::new(&mut mesh.random, lab as u32));
            }
            aggregators.shuffle(&mut mesh.random);
            mesh.add(Role::Lab(lab), aggregators[..2].to_vec());
        }
        mesh.run_for(ms(1000));
        check_under_any_faults(mesh);
    });
}

#[test]
fn one_fault_costs_no_lab_but_its_own() {
    for_each_seed(10_000..13_000, |mut mesh| {
        let node = mesh.random.random_range(1..mesh.nodes.len());
        let mut sent = Vec::new();
        for step in 0..8 {
            if step == 3 {
                strike(&mut mesh, node);
            }
            sent.push(send_batch(&mut mesh, ms(2000)));
            pass_time(&mut mesh);
        }
        mesh.run_for(ms(2000));
        let nodes_of = |lab| {
            let is_of_lab =
                |&node: &NodeId| matches!(mesh.nodes[node].role, Role::Lab(own) if own == lab);
            (0..mesh.nodes.len()).filter(is_of_lab).collect::<Vec<_>>()
        };
        for lab in sent.iter().flat_map(|sent| check(&mesh, sent)) {
            assert_eq!(nodes_of(lab), [node], "lab {lab} had another path");
        }
    });
}

#[test]
fn only_the_first_batches_wait_for_a_stalled_lab_and_it_is_taken_back() {
    for_each_seed(13_000..13_500, |mut mesh| {
        let is_first_lab = |node: &&mut mesh::Node| matches!(node.role, Role::Lab(0));
        let resumes = mesh.now + ms(10_000);
        mesh.nodes.iter_mut().filter(is_first_lab).for_each(|node| node.paused_until = resumes);
        let mut waited = 0;
        for _ in 0..4 {
            let (started, sent) = (mesh.now, send_batch(&mut mesh, ms(2000)));
            mesh.run_for(ms(2500));
            assert!(check(&mesh, &sent).iter().all(|&lab| lab == 0));
            waited += usize::from(mesh.answers[&sent.id].0 - started > ms(800));
        }
        assert!(waited <= 2, "{waited} batches waited");
        mesh.run_for(ms(500));
        let sent = send_batch(&mut mesh, ms(930));
        mesh.run_for(ms(930));
        assert_eq!(check(&mesh, &sent), []);
    });
}

#[test]
fn a_lab_gets_no_query_outside_its_bins() {
    for_each_seed(13_500..14_000, |mut mesh| {
        let sent = send_batch(&mut mesh, ms(930));
        mesh.run_for(ms(930));
        for (lab, &seen) in &mesh.entries_seen {
            let lab = &mesh.labs[*lab];
            let bins: Vec<u32> = lab.outline(0, lab.recorded()).bins.iter().collect();
            let concerns = |query: &&Query| {
                let mut is_held = false;
                spectra::bins::visit_window(&sent.options, query.key, query.charge, |run| {
                    is_held |= bins.iter().any(|bin| run.contains(bin));
                });
                is_held
            };
            assert!(seen <= sent.queries.iter().filter(concerns).count());
        }
    });
}
