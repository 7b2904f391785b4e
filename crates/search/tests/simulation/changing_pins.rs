//! Labs go on depositing and retiring while a batch waits for its view, and while it is searched.

use super::*;

fn view_of(mesh: &Mesh) -> View {
    let mut view = View::default();
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, Pin { retired: 0, ..lab.recorded() }).bins);
        view.set_member(lab.member(lab.deposits, &lab.retired));
    }
    view
}

fn change_labs(mesh: &mut Mesh) {
    for _ in 0..mesh.random.random_range(0..3) {
        let lab = mesh.random.random_range(0..mesh.labs.len());
        if mesh.random.random() { mesh.deposit(lab) } else { mesh.retire(lab) }
    }
}

/// Begins a batch on an old view, and resumes it on a new one, or else has every lab vouch. Returns
/// what the labs had when it came, too.
fn send_as_a_gateway_does(mesh: &mut Mesh, is_renewed: bool) -> (Sent, Vec<Pin>) {
    let band = mesh.random.random_range(0..4);
    let queries = vec![lab::spectrum(&mut mesh.random, band)];
    let (options, cut_off) = (lab::options(&mut mesh.random), mesh.now + ms(3000));
    let route = |view: &View, require_lease| {
        let params = BatchParams { options: options.clone(), require_lease, ..Default::default() };
        view.route(params, PackedBatch::new(&queries), &Selection::default())
    };
    let old = view_of(mesh);
    change_labs(mesh);
    let owed = mesh.labs.iter().map(Lab::recorded).collect();
    let begun = mesh.at_gateway(|gateway, now| gateway.begin(route(&old, false), cut_off, now));
    pass_time(mesh);
    let batch = if is_renewed { route(&view_of(mesh), false) } else { route(&old, true) };
    let id = mesh.at_gateway(|gateway, now| match begun {
        Some(begun) => gateway.resume(begun, batch, cut_off, now),
        None => gateway.submit(batch, cut_off, now),
    });
    (Sent { id, queries, options, cut_off, fresh_counts: None }, owed)
}

#[test]
fn answers_are_exact_and_have_all_that_was_recorded_before_their_batches_came() {
    for_each_seed(40_000..43_000, |mut mesh| {
        let mut sent = Vec::new();
        for _ in 0..8 {
            if mesh.random.random_bool(0.3) {
                let node = mesh.random.random_range(1..mesh.nodes.len());
                strike(&mut mesh, node);
            }
            let is_renewed = mesh.random.random();
            sent.push(send_as_a_gateway_does(&mut mesh, is_renewed));
            pass_time(&mut mesh);
        }
        mesh.run_for(ms(3000));
        for (sent, owed) in &sent {
            let missing = check(&mesh, sent);
            for member in mesh.answers[&sent.id].1.roster.iter() {
                let lab = member.id.0 as usize;
                assert!(missing.contains(&lab) || member.deposits >= owed[lab].deposits);
            }
        }
    });
}

#[test]
fn a_lab_that_is_ahead_is_covered_although_the_others_are_paused() {
    for_each_seed(43_000..43_300, |mut mesh| {
        let old = view_of(&mesh);
        mesh.deposit(0);
        mesh.run_for(ms(1500));
        let resumes = mesh.now + ms(10_000);
        let is_other = |node: &&mut mesh::Node| matches!(node.role, Role::Lab(1..));
        mesh.nodes.iter_mut().filter(is_other).for_each(|node| node.paused_until = resumes);
        let params = BatchParams { require_lease: true, ..Default::default() };
        let batch = old.route(params, PackedBatch::new(&[]), &Selection::default());
        let id = mesh.submit(batch, mesh.now + ms(790));
        mesh.run_for(ms(790));
        let (_, answer) = &mesh.answers[&id];
        let ordinal = answer.roster.iter().position(|member| member.id == mesh.labs[0].id).unwrap();
        assert_eq!(answer.missing.get(&(ordinal as u16)), None);
    });
}
