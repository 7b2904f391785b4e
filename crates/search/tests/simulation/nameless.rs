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
fn search_and_check(mesh: &mut Mesh, mut meanwhile: impl FnMut(&mut Mesh)) -> usize {
    let mut view = View::default();
    for lab in &mesh.labs {
        view.add_bins(lab.id, &lab.outline(0, lab.recorded()).bins);
        view.set_member(lab.member(lab.deposits, &[]));
    }
    let queries = Vec::from_iter((0..3).map(|band| lab::spectrum(&mut mesh.random, band)));
    let options = lab::options(&mut mesh.random);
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
            assert_eq!(search_and_check(&mut mesh, |_| {}), 0);
        }
    });
}

#[test]
fn that_holds_over_the_covered_labs_when_nodes_fail() {
    for_each_seed(951_000..952_000, |mut mesh| {
        search_and_check(&mut mesh, |mesh| {
            for node in (1..mesh.nodes.len()).step_by(5) {
                pass_time(mesh);
                strike(mesh, node);
            }
        });
    });
}
