//! Bars, among labs that retire the hits behind them, fail, keep secrets or are of an older release.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::changing_pins::{check_owed, send_with, view_of};
use super::*;

/// Its labs hold many replicates, and some of its links are of level 16.
fn with_replicates(mut mesh: Mesh) -> Mesh {
    (0..6 * mesh.labs.len()).for_each(|turn| mesh.deposit(turn % mesh.labs.len()));
    mesh.old_links = 0.2;
    (1..mesh.nodes.len()).for_each(|node| mesh.reset(node));
    mesh.run_for(ms(2000));
    mesh.connect_all();
    mesh.run_for(ms(2000));
    mesh
}

fn standard_search(mesh: &mut Mesh) -> (Vec<Query>, SearchOptions) {
    let queries = Vec::from_iter((0..9).map(|turn| lab::spectrum(&mut mesh.random, turn % 3)));
    let k = *[2, 3, 10].choose(&mut mesh.random).unwrap();
    (queries, SearchOptions { k, ..SearchOptions::default() })
}

fn send(mesh: &mut Mesh, selection: &Selection) -> Sent {
    let ((queries, options), cut_off) = (standard_search(mesh), mesh.now + ms(4000));
    let params = BatchParams { options: options.clone(), ..BatchParams::default() };
    let batch = view_of(mesh).route(params, PackedBatch::new(&queries), selection);
    Sent { id: mesh.submit(batch, cut_off), queries, options, cut_off, fresh_counts: None }
}

#[test]
fn bars_change_no_answer_and_need_no_repair() {
    static BARS: AtomicUsize = AtomicUsize::new(0);
    for_each_seed(960_000..961_000, |mesh| {
        let mut mesh = with_replicates(mesh);
        let sent = send(&mut mesh, &Selection::default());
        mesh.run_for(ms(4000));
        assert_eq!((check(&mesh, &sent), mesh.repeats), (vec![], 0));
        BARS.fetch_add(mesh.bars_seen.len(), Relaxed);
    });
    assert!(BARS.load(Relaxed) > 1000 || is_replay());
}

#[test]
fn a_bar_whose_hit_is_retired_or_lost_hides_nothing() {
    static BARS: AtomicUsize = AtomicUsize::new(0);
    for_each_seed(961_000..963_000, |mesh| {
        let mut mesh = with_replicates(mesh);
        mesh.labs_keep_up = true;
        for _ in 0..3 {
            if mesh.random.random_bool(0.3) {
                let node = mesh.random.random_range(1..mesh.nodes.len());
                strike(&mut mesh, node);
            }
            let (search, vouches) = (standard_search(&mut mesh), mesh.random.random());
            let sent = send_with(&mut mesh, search, &[], vouches, true);
            mesh.run_for(ms(3000));
            check_owed(&mesh, &sent);
        }
        BARS.fetch_add(mesh.bars_seen.len(), Relaxed);
    });
    assert!(BARS.load(Relaxed) > 1000 || is_replay());
}

#[test]
fn a_read_that_retires_a_deposit_after_the_bars_have_left_costs_no_hit_and_no_lab() {
    static BARS: AtomicUsize = AtomicUsize::new(0);
    for_each_seed(965_000..967_000, |mesh| {
        let mut mesh = with_replicates(mesh);
        mesh.labs_keep_up = true;
        let ((queries, options), cut_off) = (standard_search(&mut mesh), mesh.now + ms(4000));
        let route = |mesh: &Mesh, is_tentative| {
            let params =
                BatchParams { options: options.clone(), is_tentative, ..Default::default() };
            view_of(mesh).route(params, PackedBatch::new(&queries), &Selection::default())
        };
        let id = mesh.submit(route(&mesh, true), cut_off);
        mesh.run_for(ms(700));
        BARS.fetch_add(mesh.bars_seen.len(), Relaxed);
        let lab = mesh.random.random_range(0..mesh.labs.len());
        (0..3).for_each(|_| mesh.retire(lab));
        let read = route(&mesh, false);
        assert!(mesh.at_gateway(|gateway, now| gateway.renew(id, read, now)));
        mesh.run_for(ms(4000));
        assert_eq!(check(&mesh, &Sent { id, queries, options, cut_off, fresh_counts: None }), []);
    });
    assert!(BARS.load(Relaxed) > 1000 || is_replay());
}

#[test]
fn no_bar_shows_a_hit_of_a_lab_that_blocks_somebody() {
    static BARS: AtomicUsize = AtomicUsize::new(0);
    for_each_seed(963_000..964_000, |mesh| {
        let mut mesh = with_replicates(mesh);
        for lab in (0..mesh.labs.len()).step_by(2) {
            mesh.labs[lab].spectra.iter_mut().for_each(|it| it.peptide.insert_str(0, "SECRET"));
            let is_of_lab =
                |node: &&mut mesh::Node| matches!(node.role, Role::Lab(it) if it == lab);
            for node in mesh.nodes.iter_mut().filter(is_of_lab) {
                node.access.policy.researchers.insert("rival".into(), Permission::Blocked);
            }
        }
        // A lab's guard goes up with its greeting.
        for _ in 0..20 {
            (1..mesh.nodes.len()).for_each(|node| mesh.reset(node));
        }
        mesh.run_for(ms(2000));
        mesh.connect_all();
        mesh.run_for(ms(2000));
        let sent = send(&mut mesh, &Selection::default());
        mesh.run_for(ms(4000));
        assert_eq!(check(&mesh, &sent), []);
        assert!(!mesh.bars_seen.iter().any(|peptide| peptide.starts_with(b"SECRET")));
        BARS.fetch_add(mesh.bars_seen.len(), Relaxed);
    });
    assert!(BARS.load(Relaxed) > 500 || is_replay());
}

#[test]
fn a_search_of_some_labs_has_no_bars() {
    for_each_seed(964_000..964_200, |mesh| {
        let mut mesh = with_replicates(mesh);
        let exclude_labs = [mesh.labs[0].name.clone()].into();
        send(&mut mesh, &Selection { exclude_labs, ..Selection::default() });
        mesh.run_for(ms(4000));
        assert!(mesh.bars_seen.is_empty());
    });
}

fn is_replay() -> bool {
    std::env::var_os("SIMULATION_SEED").is_some()
}
