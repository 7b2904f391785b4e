//! Searches that leave out the hits which name no peptide.

use spectra::{Hit, Query, SearchOptions};
use spectramesh_search::*;

use crate::mesh::{Mesh, ms};
use crate::{for_each_seed, lab, pass_time, strike};

/// A third of the model labs' labels.
fn is_nameless(label: &[u8]) -> bool {
    label.last().is_some_and(|digit| digit % 3 == 0)
}

/// The top k of the named hits among each covered lab's own top k.
fn expected(mesh: &Mesh, answer: &Answer, query: &Query, options: &SearchOptions) -> Vec<Hit> {
    let members = answer.roster.iter().zip(0..).filter(|it| !answer.missing.contains_key(&it.1));
    let hits = members.flat_map(|(member, ordinal)| {
        let lab = &mesh.labs[member.id.0 as usize];
        lab::best(lab.hits(query, options, lab.recorded(), ordinal), options)
    });
    lab::best(hits.filter(|hit| !is_nameless(hit.peptide.as_bytes())).collect(), options)
}

/// Returns how many labs the answer lacks.
fn search_and_check(
    mesh: &mut Mesh,
    options: SearchOptions,
    mut meanwhile: impl FnMut(&mut Mesh),
) -> usize {
    let mut view = View::default();
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, lab.recorded()).bins);
        view.set_member(lab.member(lab.deposits, &[]));
    }
    let queries = Vec::from_iter((0..12).map(|turn| lab::spectrum(&mut mesh.random, turn % 3)));
    let params = BatchParams { options: options.clone(), ..BatchParams::default() };
    let batch = view.route(params, PackedBatch::new(&queries), &Selection::default());
    let id = mesh.submit(Batch { is_nameless: Some(is_nameless), ..batch }, mesh.now + ms(5000));
    meanwhile(mesh);
    mesh.run_for(ms(5000));
    let (answer, mut hits) = (&mesh.answers[&id].1, Hits::default());
    for (query, number) in queries.iter().zip(0..) {
        for hit in &expected(mesh, answer, query, &options) {
            hits.push(number, hit.into());
        }
    }
    assert_eq!(answer.hits, hits);
    answer.missing.len()
}

#[test]
fn no_nameless_hit_hides_a_hit_of_another_lab() {
    for_each_seed(950_000..951_000, |mut mesh| {
        for _ in 0..3 {
            let options = lab::options(&mut mesh.random);
            assert_eq!(search_and_check(&mut mesh, options, |_| {}), 0);
        }
    });
}

/// Only the last lab has nameless hits, so the wave gives bars. It is the largest, so its hits count.
#[test]
fn no_bar_lets_a_lab_go_beyond_its_own_top_k() {
    for_each_seed(952_000..953_000, |mut mesh| {
        let last = mesh.labs.len() - 1;
        (0..2 * last).for_each(|turn| mesh.deposit(turn % last));
        (0..40).for_each(|_| mesh.deposit(last));
        for stored in mesh.labs[..last].iter_mut().flat_map(|lab| &mut lab.spectra) {
            stored.peptide.extend(is_nameless(stored.peptide.as_bytes()).then_some('L'));
        }
        mesh.run_for(ms(2000));
        let options = SearchOptions { k: 3, ..SearchOptions::default() };
        assert_eq!(search_and_check(&mut mesh, options, |_| {}), 0);
    });
}

#[test]
fn that_holds_over_the_covered_labs_when_nodes_fail() {
    for_each_seed(951_000..952_000, |mut mesh| {
        let options = lab::options(&mut mesh.random);
        search_and_check(&mut mesh, options, |mesh| {
            for node in (1..mesh.nodes.len()).step_by(5) {
                pass_time(mesh);
                strike(mesh, node);
            }
        });
    });
}
