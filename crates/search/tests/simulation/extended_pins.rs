//! Labs that must vouch, and are ahead of their pins, search their later deposits at once.

use std::collections::BTreeMap;

use super::*;

const PEPTIDE: &str = "PEPTIDE1";

fn view_of(mesh: &Mesh) -> View {
    let mut view = View::default();
    mesh.labs.iter().for_each(|lab| view.set_member(lab.member(lab.deposits, &lab.retired)));
    view
}

fn params() -> BatchParams {
    BatchParams { require_lease: true, ..BatchParams::default() }
}

fn send_search(mesh: &mut Mesh, view: &View) -> Sent {
    let queries = Vec::from_iter((0..3).map(|band| lab::spectrum(&mut mesh.random, band)));
    let (options, cut_off) = (lab::options(&mut mesh.random), mesh.now + ms(3000));
    let params = BatchParams { options: options.clone(), ..params() };
    let batch = view.route(params, PackedBatch::new(&queries), &Selection::default());
    let fresh_counts = Some(mesh.labs.iter().map(|lab| lab.deposits).collect());
    Sent { id: mesh.submit(batch, cut_off), queries, options, cut_off, fresh_counts }
}

fn send_lookup(mesh: &mut Mesh, view: &View) -> BatchId {
    let params = BatchParams { work: Work::Lookup(PEPTIDE.into()), ..params() };
    let batch = view.route(params, PackedBatch::for_lookup(), &Selection::default());
    mesh.submit(batch, mesh.now + ms(3000))
}

fn check_counts(mesh: &Mesh, answer: &Answer) {
    let counts = answer.roster.iter().zip(0..).filter_map(|(member, ordinal)| {
        let pin = Pin { deposits: member.deposits, retired: member.retired.len() as u32, after: 0 };
        let spectra = mesh.labs[member.id.0 as usize].count(PEPTIDE, pin);
        (spectra > 0 && !answer.missing.contains_key(&ordinal)).then_some((ordinal, spectra.into()))
    });
    assert_eq!(answer.counts, BTreeMap::from_iter(counts));
}

/// Deposits overtake their outlines, and a hedge's twin finds more of them than the first try did.
#[test]
fn answers_are_exact_and_fresh_while_labs_deposit_under_faults() {
    for_each_seed(44_000..47_000, |mut mesh| {
        mesh.loss = *[0.0, 0.2].choose(&mut mesh.random).unwrap();
        let (mut view, mut sent) = (view_of(&mesh), Vec::new());
        for _ in 0..60 {
            let node = mesh.random.random_range(1..mesh.nodes.len());
            match mesh.random.random_range(0..20) {
                0..2 => strike(&mut mesh, node),
                2 => mesh.connect_all(),
                3 => mesh.retire(node % mesh.labs.len()),
                4 => view = view_of(&mesh),
                5..9 => sent.push((send_search(&mut mesh, &view), send_lookup(&mut mesh, &view))),
                _ => mesh.deposit(node % mesh.labs.len()),
            }
            let pause = ms(mesh.random.random_range(0..60));
            mesh.run_for(pause);
        }
        mesh.run_for(ms(3000));
        for (search, lookup) in &sent {
            check(&mesh, search);
            check_counts(&mesh, &mesh.answers[lookup].1);
        }
    });
}

#[test]
fn a_new_deposit_at_every_lab_costs_no_second_trip() {
    for_each_seed(47_000..47_200, |mut mesh| {
        // A leaf knows nothing of the first deposit of a lab that has no summary.
        (0..mesh.labs.len()).for_each(|lab| mesh.deposit(lab));
        let old = view_of(&mesh);
        (0..mesh.labs.len()).for_each(|lab| mesh.deposit(lab));
        mesh.run_for(ms(1500));
        let packed = PackedBatch::new(&[lab::spectrum(&mut mesh.random, 0)]);
        let batch = old.route(params(), packed, &Selection::default());
        let id = mesh.submit(batch, mesh.now + ms(790));
        mesh.run_for(ms(790));
        let (_, answer) = &mesh.answers[&id];
        assert_eq!((answer.missing.len(), mesh.labs_ahead), (0, 0));
        for (member, before) in answer.roster.iter().zip(old.roster().iter()) {
            assert_eq!(member.deposits, before.deposits + 1);
        }
    });
}
