use spectramesh_formats::Acquisition;

use crate::samples::{parameter, plain_arrays, run_of, scan};
use crate::{assert_problem, queries};

fn acquisition(file: &str) -> Acquisition {
    queries(file).remove(0).unwrap().acquisition
}

#[test]
fn an_mgf_gives_its_retention_time() {
    let time = |line| {
        acquisition(&format!("BEGIN IONS\nPEPMASS=400\n{line}\n100 1\nEND IONS\n")).retention_time_s
    };
    let lines = ["RTINSECONDS=61.5", "RTINSECONDS=61.5-63", "RTINMINUTES=2", "RTINSECONDS=soon"];
    assert_eq!(lines.map(time), [Some(61.5), Some(61.5), Some(120.0), None]);
}

#[test]
fn an_mzml_says_how_a_scan_was_measured_and_may_give_only_its_window() {
    let window = [("1000827", "612.5"), ("1000828", "12"), ("1000829", "13")];
    let window = window.map(|(term, value)| parameter(term, value)).concat();
    let time = r#"<cvParam accession="MS:1000016" value="2.5" unitName="minute"/>"#;
    let (trap, orbitrap) = (parameter("1000083", ""), parameter("1000484", ""));
    let instruments = format!(
        r#"<instrumentConfiguration id="a">{orbitrap}{trap}</instrumentConfiguration>
        <instrumentConfiguration id="b">{trap}</instrumentConfiguration>
        <run defaultInstrumentConfigurationRef="a">"#
    );
    let file = |attribute: &str, terms: &str| {
        let front = format!("<scan {attribute}>{time}{terms}</scan><precursorList><precursor>");
        run_of(&scan(7, "", &plain_arrays()))
            .replace("<precursorList><precursor>", &(front + &window))
            .replace("<run>", &instruments)
    };
    let query = queries(file("", &parameter("1000128", ""))).remove(0).unwrap();
    assert_eq!(query.spectrum.precursor_mz, 612.5);
    let expected = Acquisition {
        retention_time_s: Some(150.0),
        profile: Some(true),
        ion_trap: Some(false),
        isolation_width: Some(25.0),
        is_in_cycle: false,
        is_dependent: false,
    };
    assert_eq!(query.acquisition, expected);
    assert_eq!(acquisition(&file("instrumentConfigurationRef='b'", "")).ion_trap, Some(true));
    assert_eq!(acquisition(&file("", &parameter("1000512", "ITMS + c NSI"))).ion_trap, Some(true));
}

#[test]
fn mascot_allows_masses_before_the_first_entry_and_a_comment_after_pepmass() {
    let entry = "BEGIN IONS\nPEPMASS=400.5 1200 # the first\n100 1\nEND IONS\n";
    let [query] = &queries(format!("COM=mixed\n1024.6\n2321 seq(n-AC)\n{entry}"))[..] else {
        panic!()
    };
    assert_eq!(query.as_ref().unwrap().spectrum.precursor_mz, 400.5);
    assert_problem(&queries(format!("PEPMASS=300\n100 1\nEND IONS\n{entry}"))[0], "no entry");
}

#[test]
fn a_run_of_wide_or_fixed_windows_gets_a_warning_of_dia() {
    let warns = |half_width: &str, windows: u32| {
        let scans = (0..60).map(|number| {
            let centre = (400 + 4 * (number % windows)).to_string();
            let window = [("1000827", &*centre), ("1000828", half_width), ("1000829", half_width)];
            let window = window.map(|(term, value)| parameter(term, value)).concat();
            scan(7, "", &plain_arrays()).replace("<precursor>", &format!("<precursor>{window}"))
        });
        let file = run_of(&String::from_iter(scans));
        let mut reader = spectramesh_formats::read_queries(file.as_bytes(), "run").unwrap();
        assert_eq!(reader.by_ref().flatten().count(), 60);
        reader.warnings().iter().any(|it| it.to_string().contains("as in DIA"))
    };
    assert!(warns("12.5", 60) && warns("2", 10));
    assert!(!warns("2", 50) && !warns("0.7", 60));
    assert!(!warns("2.5", 60) && !warns("4.5", 50) && warns("2.5", 10));
}

#[test]
fn a_scan_that_thermo_calls_dependent_is_never_dia() {
    let dia_spectra = |filter: &str| {
        let window = [("1000827", "612.5"), ("1000828", "12"), ("1000829", "12")];
        let window = window.map(|(term, value)| parameter(term, value)).concat();
        let front = format!("{}<precursorList><precursor>{window}", parameter("1000512", filter));
        let one = scan(7, "", &plain_arrays()).replace("<precursorList><precursor>", &front);
        queries(run_of(&one.repeat(9)))
            .iter()
            .flatten()
            .filter(|it| it.acquisition.is_dia())
            .count()
    };
    assert_eq!(dia_spectra("FTMS + c NSI d Full ms2 612.50@hcd30.00"), 0);
    assert_eq!(dia_spectra("FTMS + c NSI Full ms2 612.50@hcd30.00"), 9);
}
