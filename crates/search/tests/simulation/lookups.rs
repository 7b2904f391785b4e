//! Look-ups, among searches and under the same faults.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use spectramesh_search::*;

use crate::mesh::{Mesh, ms};
use crate::{check, for_each_seed, pass_time, send_batch, strike};

pub struct SentLookup {
    pub id: BatchId,
    work: Work,
    cut_off: Instant,
}

pub fn send_lookup(mesh: &mut Mesh, patience: Duration) -> SentLookup {
    send_work(mesh, patience, |peptide| Work::Lookup(peptide.into()))
}

fn send_sequence(mesh: &mut Mesh, patience: Duration) -> SentLookup {
    send_work(mesh, patience, |it| {
        Work::Sequences([spectra::SequenceKey::of(it.as_bytes())].into())
    })
}

fn send_work(mesh: &mut Mesh, patience: Duration, work_of: fn(&str) -> Work) -> SentLookup {
    let mut view = View::default();
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, Pin { retired: 0, ..lab.recorded() }).bins);
        let deposits = lab.deposits.saturating_sub(mesh.random.random_bool(0.2).into());
        view.set_member(lab.member(deposits, &lab.retired));
    }
    let peptide = format!("PEPTIDE{}", mesh.random.random_range(0..10));
    let work = work_of(&peptide);
    let params =
        BatchParams { researcher: "r".into(), work: work.clone(), ..BatchParams::default() };
    let batch = view.route(params, PackedBatch::for_lookup(), &Selection::default());
    let cut_off = mesh.now + patience;
    SentLookup { id: mesh.submit(batch, cut_off), work, cut_off }
}

/// Returns how many labs are missing.
fn check_lookup(mesh: &Mesh, sent: &SentLookup) -> usize {
    let (answered, answer) = &mesh.answers[&sent.id];
    assert!(*answered <= sent.cut_off, "answered late");
    let mut expected = BTreeMap::new();
    for (member, ordinal) in answer.roster.iter().zip(0..) {
        let pin = Pin { deposits: member.deposits, retired: member.retired.len() as u32, after: 0 };
        let lab = &mesh.labs[member.id.0 as usize];
        let count = match &sent.work {
            Work::Lookup(peptide) => lab.count(peptide, pin).into(),
            _ => lab.forms(pin),
        };
        if count.spectra > 0 && !answer.missing.contains_key(&ordinal) {
            expected.insert(ordinal, count);
        }
    }
    assert_eq!((&answer.counts, answer.hits.len()), (&expected, 0));
    answer.missing.len()
}

#[test]
fn counts_are_exact_and_on_time_under_any_faults() {
    for_each_seed(50_000..52_000, |mesh| check_under_faults(mesh, send_lookup));
}

#[test]
fn forms_are_exact_and_on_time_under_any_faults() {
    for_each_seed(50_000..52_000, |mesh| check_under_faults(mesh, send_sequence));
}

fn check_under_faults(mut mesh: Mesh, send_lookup: fn(&mut Mesh, Duration) -> SentLookup) {
    mesh.loss = *[0.0, 0.02, 0.2].choose(&mut mesh.random).unwrap();
    let (mut lookups, mut searches) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let node = mesh.random.random_range(1..mesh.nodes.len());
        let patience = ms(*[30, 300, 930, 3000].choose(&mut mesh.random).unwrap());
        match mesh.random.random_range(0..11) {
            0..3 => strike(&mut mesh, node),
            3 => mesh.nodes[node].is_hostile = true,
            4 => mesh.deposit(node % mesh.labs.len()),
            5 => mesh.connect_all(),
            6 => mesh.retire(node % mesh.labs.len()),
            _ => {
                lookups.push(send_lookup(&mut mesh, patience));
                searches.push(send_batch(&mut mesh, patience));
            }
        }
        pass_time(&mut mesh);
    }
    mesh.loss = 0.0;
    mesh.run_for(ms(4000));
    for (lookup, search) in lookups.iter().zip(&searches) {
        check_lookup(&mesh, lookup);
        check(&mesh, search);
    }

    mesh.nodes.iter_mut().for_each(|node| (node.is_dead, node.is_hostile) = (false, false));
    mesh.connect_all();
    mesh.run_for(ms(3000));
    let last = send_lookup(&mut mesh, ms(930));
    mesh.run_for(ms(930));
    assert_eq!(check_lookup(&mesh, &last), 0, "the mesh did not heal");
}
