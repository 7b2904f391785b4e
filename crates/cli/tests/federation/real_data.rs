use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;

use api::{QuerySpectrum, SearchRequest};

use crate::fixture::Federation;

#[tokio::test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
async fn known_peptides_of_real_runs_rank_first() {
    let data =
        std::env::var_os("SPECTRAMESH_DATA").expect("SPECTRAMESH_DATA must name the real spectra");
    let pair = PathBuf::from(data).join("pairs/hek293_hcd");
    let table = fs::read_to_string(pair.join("truth.tsv")).unwrap();
    let rows = table.lines().skip(1).map(|row| Vec::from_iter(row.split('\t')));
    let truth: HashMap<&str, &str> = rows.map(|row| (row[0], row[1])).collect();
    let run = File::open(pair.join("queries.mgf.gz")).unwrap();
    let queries = formats::read_queries(run, "queries.mgf.gz").unwrap().map(Result::unwrap);
    let spectra: Vec<QuerySpectrum> = queries
        .filter(|query| truth.contains_key(&*query.id))
        .map(|query| QuerySpectrum::new(query.id, query.spectrum))
        .collect();
    assert_eq!(spectra.len(), 132);

    let federation = Federation::of_labs(2).await;
    federation.deposit(1, fs::read(pair.join("library.mgf.gz")).unwrap()).await;
    let plain = SearchRequest { spectra, deadline_ms: Some(30_000), ..Default::default() };
    let wide = SearchRequest { precursor_da: Some(1.5), ..plain.clone() };
    let with_isotopes = SearchRequest { isotope_errors: Some(vec![0, 1]), ..plain };
    for (request, at_least) in [(wide, 128), (with_isotopes, 125)] {
        let results = federation.search_through(&request, &[0, 1]).await.results;
        let right = results.iter().filter(|result| {
            result.hits.first().is_some_and(|hit| hit.peptide == truth[&*result.id])
        });
        let right = right.count();
        println!("{right} of 132 rank first");
        assert!(right >= at_least, "only {right} of 132 rank first");
    }
}
