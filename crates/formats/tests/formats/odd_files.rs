//! The files of `testdata/odd-files/`, which the Python package and the web page must read alike.

use std::fs;
use std::path::Path;

use serde_json::{Map, Value, json};
use spectramesh_formats::{NamedSpectrum, read_queries};

fn reading(file: &[u8]) -> Value {
    let Ok(items) = read_queries(file, "file") else { return json!("unreadable") };
    let describe = |item: Result<_, spectramesh_formats::Problem>| match item {
        Ok(NamedSpectrum { id, spectrum: it, .. }) => {
            Some(json!([id, it.precursor_mz, it.charge, it.mz, it.intensity]))
        }
        Err(problem) => (!problem.fatal && !problem.cut_off).then(|| json!("problem")),
    };
    items.map(describe).collect::<Option<Value>>().unwrap_or(json!("unreadable"))
}

#[test]
fn every_odd_file_reads_as_expected() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/odd-files");
    let read = |name: &str| fs::read(folder.join(name)).unwrap();
    let expected: Map<_, _> = serde_json::from_slice(&read("expected.json")).unwrap();
    for (name, expected) in &expected {
        assert_eq!(&reading(&read(name)), expected, "{name}");
    }
}
