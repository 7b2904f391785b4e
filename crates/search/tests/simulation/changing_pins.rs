//! Labs go on depositing and retiring while a batch waits for its view, and while it is searched.

use super::*;

pub fn view_of(mesh: &Mesh) -> View {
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

/// Sends a batch on an old view with wild guesses, and then has every lab vouch, or renews it by a read, or both.
/// Returns what each lab owes, too.
fn send_as_a_gateway_does(mesh: &mut Mesh, vouches: bool, is_read: bool) -> (Sent, Vec<Pin>) {
    let bands = (0..4).choose_multiple(&mut mesh.random, 2);
    let queries = Vec::from_iter(bands.into_iter().map(|it| lab::spectrum(&mut mesh.random, it)));
    let search = (queries, lab::options(&mut mesh.random));
    send_with(mesh, search, &[0, 0, 300_000, 707_107, 1_000_000], vouches, is_read)
}

/// The same for this search, with each guess drawn from `guesses`. With any, the batch is hurried.
pub fn send_with(
    mesh: &mut Mesh,
    (queries, options): (Vec<Query>, SearchOptions),
    guesses: &[u32],
    vouches: bool,
    is_read: bool,
) -> (Sent, Vec<Pin>) {
    let cut_off = mesh.now + ms(3000);
    let route = |view: &View, is_tentative, require_lease| {
        let options = options.clone();
        let params = BatchParams { options, is_tentative, require_lease, ..Default::default() };
        view.route(params, PackedBatch::new(&queries), &Selection::default())
    };
    let old = view_of(mesh);
    change_labs(mesh);
    // These retirements are the administrator's, of which only a read is sure to tell.
    let owe =
        |lab: &Lab| Pin { retired: lab.recorded().retired * u32::from(is_read), ..lab.recorded() };
    let mut owed = Vec::from_iter(mesh.labs.iter().map(owe));
    let guesses = queries.iter().filter_map(|_| guesses.choose(&mut mesh.random).copied());
    let guesses = guesses.collect();
    let id = mesh.submit(Batch { guesses, ..route(&old, true, false) }, cut_off);
    for require_lease in [vouches.then_some(true), is_read.then_some(false)].into_iter().flatten() {
        pass_time(mesh);
        change_labs(mesh);
        let new = view_of(mesh);
        let batch = route(if require_lease { &old } else { &new }, false, require_lease);
        change_labs(mesh);
        pass_time(mesh);
        let read_due = (require_lease && is_read).then_some(cut_off);
        if !mesh.at_gateway(|gateway, now| gateway.renew(id, Batch { read_due, ..batch }, now)) {
            assert!(vouches, "a tentative batch was answered");
            owed.iter_mut().for_each(|pin| pin.retired = 0);
        }
    }
    (Sent { id, queries, options, cut_off, fresh_counts: None }, owed)
}

/// Returns the missing labs.
pub fn check_owed(mesh: &Mesh, (sent, owed): &(Sent, Vec<Pin>)) -> Vec<usize> {
    let missing = check(mesh, sent);
    for member in mesh.answers[&sent.id].1.roster.iter() {
        let lab = member.id.0 as usize;
        let Pin { deposits, retired, .. } = owed[lab];
        let is_fresh = member.deposits >= deposits && member.retired.len() as u32 >= retired;
        assert!(missing.contains(&lab) || is_fresh);
    }
    missing
}

#[test]
fn answers_are_exact_and_have_all_that_was_recorded_before_their_batches_came() {
    for_each_seed(40_000..43_000, |mut mesh| {
        mesh.labs_without_peers = (0..mesh.labs.len()).choose_multiple(&mut mesh.random, 2);
        let mut sent = Vec::new();
        for _ in 0..8 {
            if mesh.random.random_bool(0.3) {
                let node = mesh.random.random_range(1..mesh.nodes.len());
                strike(&mut mesh, node);
            }
            let is_read: bool = mesh.random.random();
            let vouches = !is_read || mesh.random.random();
            sent.push(send_as_a_gateway_does(&mut mesh, vouches, is_read));
            pass_time(&mut mesh);
        }
        mesh.run_for(ms(3000));
        sent.iter().for_each(|sent| drop(check_owed(&mesh, sent)));
    });
}

#[test]
fn without_faults_no_change_costs_a_lab_unless_it_cannot_vouch_and_no_read_comes() {
    for_each_seed(48_000..51_000, |mut mesh| {
        mesh.labs_without_peers = (0..mesh.labs.len()).choose_multiple(&mut mesh.random, 2);
        mesh.labs_keep_up = true;
        for (vouches, is_read) in [(false, true), (true, true), (true, false)] {
            let sent = send_as_a_gateway_does(&mut mesh, vouches, is_read);
            mesh.run_for(ms(3000));
            for lab in check_owed(&mesh, &sent) {
                let missing = &mesh.answers[&sent.0.id].1.missing;
                let is_excused = !is_read && mesh.labs_without_peers.contains(&lab);
                assert!(is_excused, "{missing:?} with vouching {vouches} and a read {is_read}");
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

/// There is time for a search and its repair, but not for a verdict on the lab and a third trip.
#[test]
fn a_lab_that_stalls_before_its_repair_costs_no_other_lab() {
    for_each_seed(52_000..55_000, |mut mesh| {
        let queries = Vec::from_iter((0..4).map(|band| lab::spectrum(&mut mesh.random, band)));
        let (options, cut_off) = (lab::options(&mut mesh.random), mesh.now + ms(930));
        let params = BatchParams { options: options.clone(), ..Default::default() };
        let batch = view_of(&mesh).route(params, PackedBatch::new(&queries), &Selection::default());
        let id = mesh.submit(Batch { guesses: vec![0, 300_000, 0, 1_000_000], ..batch }, cut_off);
        pass_time(&mut mesh);
        let is_first_lab = |node: &&mut mesh::Node| matches!(node.role, Role::Lab(0));
        mesh.nodes.iter_mut().filter(is_first_lab).for_each(|node| node.paused_until = cut_off);
        mesh.run_for(ms(930));
        let missing = check(&mesh, &Sent { id, queries, options, cut_off, fresh_counts: None });
        assert!(missing.iter().all(|&lab| lab == 0), "{:?}", mesh.answers[&id].1.missing);
    });
}

#[test]
fn a_lab_that_one_view_leaves_out_is_covered_at_just_the_count_that_was_asked() {
    for_each_seed(56_000..57_000, |mut mesh| {
        mesh.labs_keep_up = true;
        let counts = mesh.labs.iter().map(|lab| (lab.name.clone(), lab.deposits / 2));
        let selection = Selection { as_of: Some(counts.collect()), ..Selection::default() };
        let queries = Vec::from_iter((0..3).map(|band| lab::spectrum(&mut mesh.random, band)));
        let (options, cut_off) = (lab::options(&mut mesh.random), mesh.now + ms(3000));
        let route = |mesh: &mut Mesh, is_tentative, withheld_share| {
            let mut view = view_of(mesh);
            let withheld = mesh.labs.iter().filter(|_| mesh.random.random_bool(withheld_share));
            view.set_withheld(withheld.map(|lab| (lab.id, Reason::Unproven)));
            let params =
                BatchParams { options: options.clone(), is_tentative, ..Default::default() };
            view.route(params, PackedBatch::new(&queries), &selection)
        };
        let tentative = route(&mut mesh, true, 0.5);
        let id = mesh.submit(tentative, cut_off);
        pass_time(&mut mesh);
        change_labs(&mut mesh);
        let read = route(&mut mesh, false, 0.0);
        assert!(mesh.at_gateway(|gateway, now| gateway.renew(id, read, now)));
        mesh.run_for(ms(3000));
        for member in mesh.answers[&id].1.roster.iter() {
            assert_eq!(member.deposits, selection.as_of.as_ref().unwrap()[&*member.name]);
        }
        assert_eq!(check(&mesh, &Sent { id, queries, options, cut_off, fresh_counts: None }), []);
    });
}
