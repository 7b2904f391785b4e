//! A wrong request is turned away with a status and words that say what to change.

use serde_json::{Value, json};
use spectra::{FragmentTolerance, PrecursorTolerance, Query, SearchOptions};
use spectramesh_api::{Problem, parse_search};

fn with(mut object: Value, changes: Value) -> Value {
    object.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    object
}

fn spectrum(changes: Value) -> Value {
    let peaks = json!({"mz": [175.119], "intensity": [1200.0]});
    with(with(json!({"id": "scan=17", "precursor_mz": 582.3189, "charge": 2}), peaks), changes)
}

fn check(changes: Value) -> Result<(SearchOptions, Vec<Query>), Problem> {
    let body = with(json!({"spectra": [spectrum(json!({}))]}), changes).to_string();
    let request = parse_search(body.as_bytes())?;
    Ok((request.options()?, request.queries()?))
}

#[test]
fn the_defaults_are_as_documented() {
    let (options, queries) = check(json!({})).unwrap();
    assert_eq!(options, SearchOptions::default());
    assert_eq!((queries[0].key, queries[0].charge), (58_231_890, 2));
}

#[test]
fn the_widest_options_are_accepted() {
    let (options, queries) = check(json!({
        "spectra": vec![spectrum(json!({"charge": 0})); 200], "k": 100, "precursor_da": 500,
        "fragment_da": 1, "deadline_ms": 60000, "min_score": 1, "isotope_errors": [1, -1, 1],
    }))
    .unwrap();
    assert_eq!(options.precursor, PrecursorTolerance::Da(500.0));
    assert_eq!(options.fragment, FragmentTolerance::Da(1.0));
    assert_eq!(
        (options.k, options.floor, options.isotope_errors.to_vec()),
        (100, 1_000_000, vec![-1, 1])
    );
    assert_eq!((queries.len(), queries[0].charge), (200, 0));
}

#[test]
fn a_whole_number_may_have_a_decimal_point() {
    let spectra = [spectrum(json!({"charge": 3.0}))];
    let (options, queries) =
        check(json!({"spectra": spectra, "k": 5.0, "deadline_ms": 1e3})).unwrap();
    assert_eq!((options.k, queries[0].charge), (5, 3));
}

#[test]
fn each_fault_is_named() {
    let one = |changes| json!({"spectra": [spectrum(json!({})), spectrum(changes)]});
    let cases = [
        (json!({"top_k": 5}), 400, "unknown field `top_k`"),
        (json!({"k": 0}), 400, "k must be from 1 to 100"),
        (json!({"k": "ten"}), 400, "k: invalid type"),
        (json!({"k": 2.5}), 400, "2.5 is not a whole number"),
        (json!({"distinct": "protein"}), 400, "expected `peptide` or `spectrum`"),
        (json!({"precursor_ppm": 5, "precursor_da": 1}), 400, "give only one"),
        (json!({"fragment_ppm": 5, "fragment_da": 1}), 400, "give only one"),
        (json!({"precursor_ppm": -1}), 400, "precursor_ppm must be"),
        (json!({"precursor_da": 501}), 400, "precursor_da must be"),
        (json!({"fragment_da": 1.5}), 400, "fragment_da must be"),
        (json!({"fragment_ppm": 1e9}), 400, "fragment_ppm must be"),
        (json!({"min_score": 70}), 400, "min_score must be"),
        (json!({"deadline_ms": 0}), 400, "deadline_ms must be"),
        (json!({"isotope_errors": []}), 400, "give [0]"),
        (json!({"isotope_errors": [0, 256]}), 400, "not 256"),
        (json!({"spectra": []}), 400, "at least one"),
        (json!({"spectra": vec![spectrum(json!({})); 201]}), 413, "at most 200"),
        (one(json!({"rt": 1})), 400, "spectra[1].rt"),
        (one(json!({"charge": -2})), 400, "spectra[1] (id scan=17): charge"),
        (one(json!({"precursor_mz": 0})), 400, "precursor m/z must be above 0"),
        (one(json!({"mz": [200, 300]})), 400, "2 m/z values but 1"),
        (one(json!({"intensity": [null]})), 400, "spectra[1].intensity[0]"),
        (one(json!({"intensity": [1e300]})), 400, "finite"),
        (one(json!({"id": "x".repeat(1025)})), 400, "shorten the id"),
        (one(json!({"mz": vec![1; 200_001]})), 413, "centroids"),
    ];
    for (changes, status, words) in cases {
        let problem = check(changes).expect_err(words);
        assert!(problem.status == status && problem.detail.contains(words), "{words}: {problem}");
    }
    assert!(parse_search(b"[[]]").unwrap_err().detail.contains("JSON object"));
}
