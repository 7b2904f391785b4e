use api::{Distinct, QuerySpectrum, SearchRequest};
use generator::{QueryMix, World};
use testbed::checker::compare_hits;
use testbed::mesh::MeshOptions;
use testbed::oracle::Oracle;

use crate::fixture::Federation;

#[tokio::test]
async fn every_option_gives_the_oracles_answer() {
    let options =
        MeshOptions { labs: 5, spectra_per_lab: 2000, fan_out: Some(2), ..Default::default() };
    let federation = Federation::with(options).await;
    let mut oracle = Oracle::default();
    for lab in &federation.mesh.plan.labs {
        oracle.insert(&lab.name, 1, lab.collection.deposit(1));
    }
    // The same file at two labs ties every score.
    let twice = federation.mesh.plan.labs[0].collection.deposit(2);
    for (lab, name) in [(3, "lab-0003"), (1, "lab-0001")] {
        oracle.insert(name, federation.deposit(lab, twice.to_mgf()).await, twice.clone());
    }

    let queries =
        World::new(1).queries(QueryMix { unheld_share: 0.3, hot_share: 0.4, ..Default::default() });
    let spectra: Vec<_> = (0..60)
        .map(|n| {
            let query = QuerySpectrum::new(n.to_string(), queries.spectrum(n));
            QuerySpectrum { charge: query.charge.filter(|_| n % 4 != 0), ..query }
        })
        .collect();
    let variations: [fn(&mut SearchRequest); 7] = [
        |_| {},
        |r| (r.k, r.precursor_da) = (Some(1), Some(0.5)),
        |r| (r.k, r.distinct) = (Some(100), Some(Distinct::Spectrum)),
        |r| (r.isotope_errors, r.precursor_ppm) = (Some(vec![-1, 0, 1, 2]), Some(50.0)),
        |r| (r.precursor_da, r.fragment_da, r.k) = (Some(3.0), Some(0.5), Some(100)),
        |r| (r.precursor_da, r.fragment_ppm) = (Some(50.0), Some(20.0)),
        |r| r.min_score = Some(0.6),
    ];
    for (number, vary) in variations.into_iter().enumerate() {
        let mut request = SearchRequest {
            spectra: spectra.clone(),
            deadline_ms: Some(30_000),
            ..Default::default()
        };
        vary(&mut request);
        let answer = federation.search_through(&request, &[1, 2, 1, 2, 1]).await;
        let expected = oracle.answer(&request, &answer.coverage);
        assert!(expected.iter().any(|hits| !hits.is_empty()), "variation {number} finds nothing");
        assert_eq!(answer.results.len(), expected.len());
        for (result, expected) in answer.results.iter().zip(&expected) {
            assert_eq!(compare_hits(&result.hits, expected), Ok(()), "variation {number}");
        }
    }
}
