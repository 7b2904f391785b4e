//! The worked cases that define the score to the last digit.

use std::path::PathBuf;

use serde_json::Value;
use spectramesh_spectra::{FragmentTolerance, Peaks, Spectrum, score};

fn prepared(case: &Value) -> Peaks {
    let numbers = |field: &str| serde_json::from_value(case[field].clone()).unwrap();
    let peaks = Peaks::prepare(&Spectrum {
        precursor_mz: case["precursor_mz"].as_f64().unwrap(),
        charge: None,
        mz: numbers("mz"),
        intensity: numbers("intensity"),
    });
    let expected: Vec<(u32, u8)> = serde_json::from_value(case["prepared"].clone()).unwrap();
    assert_eq!(peaks.iter().collect::<Vec<_>>(), expected, "{}", case["id"]);
    peaks
}

#[test]
fn every_made_up_case_matches_to_the_last_digit() {
    check_cases(include_bytes!("../../../testdata/score-vectors.json"));
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn every_real_case_matches_to_the_last_digit() {
    let data =
        std::env::var_os("SPECTRAMESH_DATA").expect("SPECTRAMESH_DATA must name the real spectra");
    check_cases(&std::fs::read(PathBuf::from(data).join("../score-vectors.json")).unwrap());
}

fn check_cases(json: &[u8]) {
    let cases: Vec<Value> = serde_json::from_slice(json).unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let (query, library) = (prepared(&case["query"]), prepared(&case["library"]));
        for expected in case["scores"].as_array().unwrap() {
            let tolerance = match expected["fragment_da"].as_f64() {
                Some(da) => FragmentTolerance::Da(da),
                None => FragmentTolerance::Ppm(expected["fragment_ppm"].as_f64().unwrap()),
            };
            let found = score::cosine(&query, &library, tolerance).millionths;
            assert_eq!(found, expected["millionths"], "{} at {tolerance:?}", case["query"]["id"]);
        }
    }
}
