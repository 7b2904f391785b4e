//! The oracle's own scorer against the worked cases.

use std::path::PathBuf;

use api::SearchRequest;
use serde_json::Value;
use spectramesh_testbed::oracle::score::{Rules, prepare};

fn prepared(spectrum: &Value) -> Vec<(i64, i64)> {
    let numbers = |field| serde_json::from_value::<Vec<f64>>(Value::clone(field)).unwrap();
    let precursor_mz = spectrum["precursor_mz"].as_f64().unwrap();
    let peaks = prepare(precursor_mz, &numbers(&spectrum["mz"]), &numbers(&spectrum["intensity"]));
    assert_eq!(serde_json::to_value(&peaks).unwrap(), spectrum["prepared"]);
    peaks
}

#[test]
fn the_oracle_gives_the_made_up_scores() {
    check_cases(include_bytes!("../../../testdata/score-vectors.json"));
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn the_oracle_gives_the_scores_of_real_spectra() {
    let data =
        std::env::var_os("SPECTRAMESH_DATA").expect("SPECTRAMESH_DATA must name the real spectra");
    check_cases(&std::fs::read(PathBuf::from(data).join("../score-vectors.json")).unwrap());
}

fn check_cases(json: &[u8]) {
    let cases: Vec<Value> = serde_json::from_slice(json).unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let (query, library) = (prepared(&case["query"]), prepared(&case["library"]));
        for score in case["scores"].as_array().unwrap() {
            let rules = Rules::of(&SearchRequest {
                fragment_da: score["fragment_da"].as_f64(),
                fragment_ppm: score["fragment_ppm"].as_f64(),
                ..Default::default()
            });
            assert_eq!(rules.score(&query, &library).0, score["millionths"].as_i64().unwrap());
        }
    }
}
