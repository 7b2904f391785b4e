//! Lines with several peaks, and peaks that are a profile.

use spectramesh_formats::{Inspection, Readers, read_library, read_library_as, read_queries};

use crate::{any_mass, as_entry, assert_problem, entries, library, scenes, spectra};

fn msp(count: usize, lines: &str) -> String {
    format!("Name: PEPK/2\nPrecursorMZ: 235.6\nNum peaks: {count}\n{lines}")
}

fn mgf(lines: &str) -> String {
    format!("BEGIN IONS\nSEQ=PEPK\nPEPMASS=235.634\nCHARGE=2+\n{lines}END IONS\n")
}

#[test]
fn every_pair_of_a_line_is_a_peak() {
    let wanted = &spectra(mgf("200 1\n300 2\n400 3\n500 4\n600 5\n"))[0];
    for lines in [
        "200 1  300 2  400 3\n500 4\t600 5\n",
        "200 1 300 2 400 3 500 4 600 5\n",
        "200 1 \"b2\" 300 2 \"y2 1/2\"\n400 3 \"?\"; 500 4 \"y4\";\n600 5\n",
    ] {
        for file in [msp(5, lines), msp(5, lines).repeat(2), mgf(lines)] {
            let found = &spectra(&file)[0];
            assert_eq!((&found.mz, &found.intensity), (&wanted.mz, &wanted.intensity), "{file}");
            assert_eq!(Inspection::of(file.as_bytes(), "file").unwrap().warnings, []);
        }
    }
    let unsorted = msp(4, "500 1 200 2\n400 3 300 4\n\n");
    assert_eq!(entries(&unsorted)[0].spectrum.mz, [500.0, 200.0, 400.0, 300.0]);
    let earlier = read_library_as(Readers::Of040, None, unsorted.as_bytes(), "file").unwrap();
    assert_eq!(
        as_entry(earlier.with_rules(any_mass()).next().unwrap()).spectrum.mz,
        [500.0, 400.0]
    );
    assert_problem(&library(msp(4, "200 1 300 2\n400 3 500 4"))[0], "without a line break");
}

#[test]
fn further_columns_of_numbers_are_no_peaks() {
    for file in [
        msp(2, "200 1 250 9\n300 2 350 9\n"),
        mgf("200 1 2 60000\n300 2 1 52000\n"),
        mgf("200 1 2\n300 2 1\n"),
    ] {
        assert_eq!(spectra(&file)[0].mz, [200.0, 300.0], "{file}");
    }
}

#[test]
fn a_profile_gets_a_warning_in_a_search_an_inspection_and_a_deposit() {
    let points =
        (0..600).map(|at| (250.0 + f64::from(at / 12 * 9) + f64::from(at % 12) * 0.002, at % 12));
    let profile = mgf(&String::from_iter(points.map(|(mz, height)| format!("{mz:.4} {height}\n"))));
    let marked = crate::samples::mzml()
        .replace("</precursorList>", r#"</precursorList><cvParam accession="MS:1000128"/>"#)
        .replace("MS:1000127", "MS:1000128");
    let are_profiles = |warnings: &[spectramesh_formats::Problem]| {
        warnings.iter().any(|it| it.message.contains("profile scans"))
    };
    let centroids = scenes::spectrum("", &"GASPVTLNDQEMHFYW".repeat(4));
    for (file, wanted) in [(&profile, true), (&marked, true), (&centroids, false)] {
        let mut queries = read_queries(file.as_bytes(), "file").unwrap();
        assert!(queries.by_ref().count() > 0);
        assert_eq!(are_profiles(&queries.warnings()), wanted);
        assert_eq!(
            are_profiles(&Inspection::of(file.as_bytes(), "file").unwrap().warnings),
            wanted
        );
    }
    let mut entries = read_library(profile.as_bytes(), "file").unwrap();
    assert!(entries.by_ref().count() == 1 && are_profiles(&entries.warnings()));
}
