//! Slow labs under a steady load. Every answer is checked against the oracle too.

use std::time::Duration;

use rand::prelude::*;
use spectra::{Query, SearchOptions};
use spectramesh_search::*;

use crate::lab::{self, Lab};
use crate::lookups::send_lookup;
use crate::mesh::{GATEWAY, Mesh, NodeId, Role, ms};
use crate::{Sent, check, for_each_seed, send_batch, strike};

const BATCHES_PER_S: u64 = 200;
const MEAN_BATCH: u32 = 4;
/// With this much for each query entry, a core serves a third of the batches.
const SLOW_CORE: Duration = Duration::from_micros(3_000_000 / BATCHES_PER_S / MEAN_BATCH as u64);
const GREEDY: &str = "greedy";

struct Federation {
    mesh: Mesh,
    view: View,
    /// Each lab's first node.
    nodes: Vec<NodeId>,
    leaves: [Vec<NodeId>; 3],
}

/// One batch's researcher, its wait, and the labs that it lacks.
struct Seen(String, Duration, Vec<usize>);

impl Federation {
    /// Three regions of four labs, each of which every batch concerns. Labs 0 to 2 are in three regions.
    fn new() -> Federation {
        let mut mesh = Mesh::new(StdRng::seed_from_u64(1), Tuning::default());
        let leaves = [(); 3].map(|()| {
            let regionals =
                vec![mesh.add_aggregator(vec![GATEWAY]), mesh.add_aggregator(vec![GATEWAY])];
            vec![mesh.add_aggregator(regionals.clone()), mesh.add_aggregator(regionals)]
        });
        let (mut view, mut nodes) = (View::default(), Vec::new());
        for number in 0..12 {
            let mut lab = Lab { has_summary: false, ..Lab::new(&mut mesh.random, number as u32) };
            (0..8).for_each(|_| lab.deposit(&mut mesh.random));
            view.add_bins(lab.id, &lab.outline(0, lab.recorded()).bins);
            view.set_member(lab.member(lab.deposits, &[]));
            mesh.labs.push(lab);
            nodes.push(mesh.add(Role::Lab(number), leaves[number % 3].clone()));
        }
        mesh.run_for(ms(3000));
        Federation { mesh, view, nodes, leaves }
    }

    fn set_core(&mut self, labs: std::ops::Range<usize>, per_entry: Duration) {
        labs.for_each(|lab| self.mesh.nodes[self.nodes[lab]].slowness.per_entry = per_entry);
    }

    /// The share `greedy` of the batches is from one researcher, and the others from thousands.
    fn offer(&mut self, duration: Duration, greedy: f64) -> Vec<(String, Sent)> {
        let (mesh, mut sent) = (&mut self.mesh, Vec::new());
        let end = mesh.now + duration;
        while mesh.now < end {
            let random = &mut mesh.random;
            let query = |random: &mut StdRng| Query {
                charge: 0,
                peaks: [(200_000, 255)].into_iter().collect(),
                ..lab::spectrum(random, 1)
            };
            let queries: Vec<Query> =
                (0..random.random_range(1..2 * MEAN_BATCH)).map(|_| query(random)).collect();
            let name = match random.random_bool(greedy) {
                true => GREEDY.to_owned(),
                false => random.random_range(0..3000).to_string(),
            };
            let options =
                SearchOptions { isotope_errors: [-1, 0, 1][..].into(), ..Default::default() };
            let params = BatchParams {
                options: options.clone(),
                researcher: name.as_str().into(),
                ..BatchParams::default()
            };
            let gap = ms(1000 / BATCHES_PER_S).mul_f64(-random.random::<f64>().ln());
            let batch = self.view.route(params, PackedBatch::new(&queries), &Selection::default());
            let cut_off = mesh.now + ms(930);
            let id = mesh.submit(batch, cut_off);
            sent.push((name, Sent { id, queries, options, cut_off, fresh_counts: None }));
            mesh.run_for(gap);
        }
        sent
    }

    /// What becomes of the batches of ten seconds, after so many to settle.
    fn observe(&mut self, settle_s: u64, greedy: f64) -> Vec<Seen> {
        self.offer(ms(1000 * settle_s), greedy);
        let sent = self.offer(ms(10_000), greedy);
        self.offer(ms(1000), greedy);
        sent.into_iter().map(|(name, sent)| self.look(name, &sent)).collect()
    }

    fn look(&self, name: String, sent: &Sent) -> Seen {
        let wait = self.mesh.answers[&sent.id].0 - (sent.cut_off - ms(930));
        Seen(name, wait, check(&self.mesh, sent))
    }
}

fn share(seen: &[Seen], holds: impl Fn(&[usize]) -> bool) -> f64 {
    seen.iter().filter(|Seen(.., missing)| holds(missing)).count() as f64 / seen.len() as f64
}

fn median_wait(seen: &[Seen]) -> Duration {
    let mut waits: Vec<Duration> = seen.iter().map(|Seen(_, wait, _)| *wait).collect();
    *waits.select_nth_unstable(seen.len() / 2).1
}

/// Labs 0 to 2 are the slow ones.
fn assert_others_are_unharmed(seen: &[Seen], undisturbed: &[Seen]) {
    assert_eq!(share(seen, |missing| missing.iter().any(|&lab| lab >= 3)), 0.0);
    let (wait, usual) = (median_wait(seen), median_wait(undisturbed));
    assert!(wait < usual.mul_f64(1.15), "{wait:?} against {usual:?}");
}

/// Labs 0 to 2 can serve a third of the batches.
fn assert_three_shed_well(federation: &mut Federation, undisturbed: &[Seen], settle_s: u64) {
    let seen = federation.observe(settle_s, 0.0);
    assert_others_are_unharmed(&seen, undisturbed);
    let each = [0, 1, 2].map(|lab| share(&seen, |missing| !missing.contains(&lab)));
    let all = share(&seen, <[usize]>::is_empty);
    assert!(each.iter().all(|&served| served > 0.75 / 3.0), "{each:?}");
    assert!(all > 0.75 * each.into_iter().fold(1.0, f64::min), "{all} of {each:?}");
}

#[test]
fn labs_that_are_short_of_cpu_serve_what_they_can_in_the_same_batches_and_then_recover() {
    let mut federation = Federation::new();
    let undisturbed = federation.observe(0, 0.0);
    federation.set_core(0..3, SLOW_CORE);
    assert_three_shed_well(&mut federation, &undisturbed, 4);
    federation.set_core(0..3, SLOW_CORE / 6);
    assert_eq!(share(&federation.observe(4, 0.0), <[usize]>::is_empty), 1.0);
}

#[test]
fn labs_on_thin_links_serve_what_they_can_in_the_same_batches() {
    let mut federation = Federation::new();
    let undisturbed = federation.observe(0, 0.0);
    for &node in &federation.nodes[..3] {
        let slowness = &mut federation.mesh.nodes[node].slowness;
        slowness.per_byte = 3 * ms(11_000) / slowness.bytes.into_iter().max().unwrap() as u32;
    }
    assert_three_shed_well(&mut federation, &undisturbed, 8);
}

#[test]
fn a_lab_that_serves_nothing_in_time_holds_up_few_batches_and_recovers() {
    let mut federation = Federation::new();
    federation.set_core(0..1, ms(1000));
    let seen = federation.observe(4, 0.0);
    assert!(seen.iter().filter(|Seen(_, wait, _)| *wait > ms(800)).count() < seen.len() / 50);
    federation.set_core(0..1, Duration::ZERO);
    assert_eq!(share(&federation.observe(5, 0.0), <[usize]>::is_empty), 1.0);
}

#[test]
fn busy_labs_that_pause_for_a_quarter_of_a_second_shed_nothing() {
    let mut federation = Federation::new();
    federation.set_core(0..12, SLOW_CORE / 5);
    let mut sent = Vec::new();
    for _ in 0..4 {
        let resumes = federation.mesh.now + ms(250);
        (0..3).for_each(|lab| federation.mesh.nodes[federation.nodes[lab]].paused_until = resumes);
        sent.extend(federation.offer(ms(3000), 0.0));
    }
    federation.mesh.run_for(ms(1000));
    assert!(sent.iter().all(|(_, sent)| check(&federation.mesh, sent).is_empty()));
}

#[test]
fn labs_that_run_only_now_and_then_do_not_hold_up_the_others() {
    let mut federation = Federation::new();
    let undisturbed = federation.observe(0, 0.0);
    let mut sent = Vec::new();
    for turn in 0..100 {
        // Each of three labs runs for an instant in every 450 to 600 ms.
        let node = federation.nodes[turn % 3];
        let length = ms(federation.mesh.random.random_range(150..200));
        federation.mesh.nodes[node].paused_until = federation.mesh.now + ms(445);
        sent.push(federation.offer(length, 0.0));
    }
    federation.mesh.run_for(ms(1000));
    let settled = sent.into_iter().skip(40).flatten();
    let seen: Vec<Seen> = settled.map(|(name, sent)| federation.look(name, &sent)).collect();
    assert_others_are_unharmed(&seen, &undisturbed);
}

#[test]
fn a_slow_lab_that_stops_holds_up_look_ups_no_longer_than_any_other_lab() {
    let longest_wait = |per_entry: Duration| {
        let mut federation = Federation::new();
        federation.set_core(0..1, per_entry);
        federation.offer(ms(5000), 0.0);
        let (node, stopped) = (federation.nodes[0], federation.mesh.now);
        federation.mesh.nodes[node].paused_until = stopped + ms(60_000);
        let mut lookups = Vec::new();
        for _ in 0..30 {
            lookups.push((federation.mesh.now, send_lookup(&mut federation.mesh, ms(3000)).id));
            federation.offer(ms(200), 0.0);
        }
        federation.mesh.run_for(ms(3000));
        let answers = &federation.mesh.answers;
        assert!(answers[&lookups[29].1].1.missing.values().eq([&Reason::Stalled]));
        lookups.iter().map(|(sent, id)| answers[id].0 - *sent).max().unwrap()
    };
    let [quick, slow] = [Duration::ZERO, SLOW_CORE].map(longest_wait);
    assert!(slow < quick + ms(200), "{slow:?} against {quick:?}");
}

#[test]
fn a_slow_lab_that_stops_is_called_stalled_as_soon_as_any_other_lab() {
    let mut federation = Federation::new();
    federation.set_core(0..1, SLOW_CORE);
    federation.offer(ms(5000), 0.0);
    federation.mesh.nodes[federation.nodes[0]].paused_until = federation.mesh.now + ms(60_000);
    federation.offer(ms(600), 0.0);
    let sent = federation.offer(ms(5000), 0.0);
    federation.mesh.run_for(ms(1000));
    for (_, Sent { id, .. }) in sent {
        let reasons = federation.mesh.answers[&id].1.missing.values();
        assert_eq!(reasons.map(Reason::to_string).collect::<Vec<_>>(), ["stalled"]);
    }
}

#[test]
fn a_slow_lab_that_one_leaf_stops_hearing_is_not_called_stalled() {
    let mut federation = Federation::new();
    federation.set_core(0..1, SLOW_CORE);
    federation.offer(ms(5000), 0.0);
    federation.mesh.deafen(federation.leaves[0][0], federation.nodes[0], ms(60_000));
    let sent = federation.offer(ms(5000), 0.0);
    federation.mesh.run_for(ms(1000));
    let missing =
        sent.iter().flat_map(|(_, it)| federation.mesh.answers[&it.id].1.missing.values());
    assert_eq!(missing.filter(|reason| reason.to_string() == "stalled").count(), 0);
}

#[test]
fn a_slow_lab_is_not_called_stalled_for_being_late_at_the_leaf_that_takes_it_over() {
    // The deaf leaf has put the lab on probation by then, and has it pinged no more.
    for late_from in (2350..2600).step_by(50) {
        let mut federation = Federation::new();
        federation.set_core(0..1, SLOW_CORE);
        federation.offer(ms(3000), 0.0);
        federation.mesh.deafen(federation.leaves[0][0], federation.nodes[0], ms(60_000));
        let mut sent = federation.offer(ms(late_from), 0.0);
        // As long as the twin's first frame may take on a thin link.
        federation.mesh.nodes[federation.nodes[0]].paused_until = federation.mesh.now + ms(330);
        sent.extend(federation.offer(ms(500), 0.0));
        federation.mesh.run_for(ms(1000));
        let missing =
            sent.iter().flat_map(|(_, it)| federation.mesh.answers[&it.id].1.missing.values());
        let stalled = missing.filter(|reason| reason.to_string() == "stalled").count();
        assert_eq!(stalled, 0, "late from {late_from} ms");
    }
}

/// The batches that lack a lab with half of their time left, when the first region's first leaf
/// stops hearing its labs so many times for so long.
fn lost_to_a_deaf_leaf(times: usize, length: Duration) -> Vec<Vec<Reason>> {
    let (mut federation, mut sent) = (Federation::new(), Vec::new());
    federation.offer(ms(2000), 0.0);
    for _ in 0..times {
        for &node in federation.nodes.iter().step_by(3) {
            federation.mesh.deafen(federation.leaves[0][0], node, length);
        }
        sent.extend(federation.offer(length + ms(600), 0.0));
    }
    federation.mesh.run_for(ms(1000));
    let answers = sent.iter().map(|(_, it)| (it.cut_off, &federation.mesh.answers[&it.id]));
    let early = answers.filter(|(cut_off, (at, _))| *at + ms(430) < *cut_off);
    let reasons = early.map(|(_, (_, answer))| Vec::from_iter(answer.missing.values().copied()));
    reasons.filter(|reasons| !reasons.is_empty()).collect()
}

#[test]
fn a_leaf_that_loses_its_labs_again_and_again_costs_no_batch_that_has_time_left() {
    for length in [800, 3000] {
        let lost = lost_to_a_deaf_leaf(8, ms(length));
        assert!(lost.is_empty(), "{length} ms: {} batches, as {:?}", lost.len(), lost[0]);
    }
}

#[test]
fn a_slow_lab_sheds_the_greedy_researchers_batches_first() {
    let mut federation = Federation::new();
    federation.set_core(0..3, SLOW_CORE / 2);
    let (greedy, others): (Vec<_>, Vec<_>) =
        federation.observe(4, 0.8).into_iter().partition(|Seen(name, ..)| name == GREEDY);
    let shares = [&greedy, &others].map(|seen| share(seen, <[usize]>::is_empty));
    assert!((0.3..0.7).contains(&shares[0]) && shares[1] > 0.98, "{shares:?}");
}

#[test]
fn what_one_node_of_a_lab_sheds_goes_to_its_other_node() {
    let mut federation = Federation::new();
    for (lab, first_leaf) in [(0, 0), (1, 1)] {
        let mut leaves = federation.leaves[lab].clone();
        leaves.swap(0, first_leaf);
        let node = federation.mesh.add(Role::Lab(lab), leaves);
        federation.mesh.nodes[node].slowness.per_entry = SLOW_CORE / 4;
    }
    federation.set_core(0..2, 4 * SLOW_CORE);
    let complete = share(&federation.observe(4, 0.0), <[usize]>::is_empty);
    assert!(complete > 0.97, "{complete}");
}

#[test]
fn answers_are_exact_and_on_time_with_slow_nodes_among_the_faults_and_the_mesh_heals() {
    for_each_seed(20_000..20_200, |mut mesh| {
        let mut sent = Vec::new();
        for step in 0..150 {
            let node = mesh.random.random_range(1..mesh.nodes.len());
            match mesh.random.random_range(0..if step < 10 { 2 } else { 100 }) {
                0 => mesh.nodes[node].slowness.per_entry = ms(mesh.random.random_range(0..200)),
                1 => mesh.nodes[node].slowness.per_byte = ms(mesh.random.random_range(0..3)) / 2,
                2..4 => strike(&mut mesh, node),
                4 => mesh.deposit(node % mesh.labs.len()),
                5..8 => mesh.connect_all(),
                _ => sent.push(send_batch(&mut mesh, ms(930))),
            }
            mesh.run_for(ms(25));
        }
        mesh.run_for(ms(4000));
        sent.iter().for_each(|sent| drop(check(&mesh, sent)));

        mesh.nodes.iter_mut().for_each(|node| (node.is_dead, node.slowness) = Default::default());
        mesh.connect_all();
        mesh.run_for(ms(20_000));
        let last = send_batch(&mut mesh, ms(930));
        mesh.run_for(ms(930));
        assert_eq!(check(&mesh, &last), [], "the mesh did not heal");
    });
}
