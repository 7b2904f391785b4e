use spectramesh_formats::Acquisition;

use crate::more_samples::MZXML;
use crate::{assert_problem, queries};

#[test]
fn nested_ms2_scans_are_read_with_how_they_were_measured() {
    let [Ok(first), Ok(second)] = &queries(MZXML)[..] else { panic!() };
    let spectrum = &first.spectrum;
    assert_eq!((&*first.id, spectrum.precursor_mz, spectrum.charge), ("scan=7", 310.65, Some(2)));
    assert_eq!([&spectrum.mz[..], &spectrum.intensity], [[150.0, 244.25], [20.5, 80.0]]);
    let expected = Acquisition {
        retention_time_s: Some(61.5),
        profile: Some(true),
        ion_trap: Some(false),
        isolation_width: Some(1.6),
        is_in_cycle: false,
        is_dependent: false,
    };
    assert_eq!(first.acquisition, expected);
    let spectrum = &second.spectrum;
    assert_eq!(
        (spectrum.precursor_mz, spectrum.charge, &spectrum.mz[..]),
        (400.2, None, &[175.119][..])
    );
    assert_eq!(second.acquisition.ion_trap, Some(true));
}

#[test]
fn a_wrong_precision_is_caught_by_the_count() {
    let file = MZXML.replace(r#"precision="32" byteOrder"#, r#"precision="64" byteOrder"#);
    assert_problem(&queries(file)[0], "peaksCount is 2");
}

#[test]
fn every_cut_is_reported() {
    for length in MZXML.find("<msRun").unwrap()..MZXML.len() {
        assert!(queries(&MZXML[..length]).pop().unwrap().unwrap_err().cut_off, "{length}");
    }
}
