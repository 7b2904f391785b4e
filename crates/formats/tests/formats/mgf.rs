use proptest::prelude::*;
use spectra::{Entry, Spectrum};
use spectramesh_formats::{LibraryItem, mgf};

use crate::{as_entry, assert_problem, entries, library, queries, samples, spectra};

fn entry_with(lines: &str) -> String {
    format!("BEGIN IONS\n{lines}\n200.5 10\nEND IONS\n")
}

#[test]
fn an_entry_has_its_peaks_peptide_and_usi() {
    let [first, second] = &entries(samples::MGF)[..] else { panic!() };
    let (mz, intensity) = (vec![147.11, 244.17], vec![20.5, 80.0]);
    assert_eq!(first.spectrum, Spectrum { precursor_mz: 310.65, charge: Some(2), mz, intensity });
    assert_eq!((first.peptide.as_str(), &first.usi), ("PEM[Oxidation]PK", &None));
    assert_eq!((second.index, second.usi.as_deref()), (1, Some("mzspec:PXD000001:run:scan:8")));
}

#[test]
fn charges_are_read_however_they_are_written() {
    let known = ["2", "2+", "+2", "2.0+", "2+,2+", " 2 +"].map(|text| (text, Some(2)));
    let unknown = ["0", "0+", "", "2+ and 3+", "1+, 2+ and 3+", "2,3"].map(|text| (text, None));
    for (text, charge) in known.into_iter().chain(unknown) {
        let file = entry_with(&format!("CHARGE={text}\nPEPMASS=500"));
        assert_eq!(spectra(file)[0].charge, charge, "{text}");
    }
    assert_eq!(spectra(entry_with("PEPMASS=500 1200 3+"))[0].charge, Some(3));
    assert_eq!(spectra(entry_with("PEPMASS=500\nSEQ=PEPK/3"))[0].charge, Some(3));
}

#[test]
fn a_charge_at_the_top_serves_entries_without_one() {
    let own = ["PEPMASS=500", "PEPMASS=500\nCHARGE=2+", "PEPMASS=500\nCHARGE=0"];
    let file = "CHARGE=3+\n".to_owned() + &own.map(entry_with).concat();
    let charges: Vec<_> = spectra(file).iter().map(|spectrum| spectrum.charge).collect();
    assert_eq!(charges, [Some(3), Some(2), None]);
}

#[test]
fn harmless_quirks_change_nothing() {
    let plain = spectra(entry_with("PEPMASS=500"));
    for file in [
        &b"\xef\xbb\xbfBEGIN IONS\r\nPEPMASS=500\r\n200.5 10\r\nEND IONS"[..],
        b"BEGIN IONS\rPEPMASS=500\r200.5\t10\t1+\rEND IONS\r\x1a",
        b"Exported by hand\n\nbegin ions\n pepmass = 5e2\n\n# remark\n  200.5   10 \nend ions\n",
        b"### Bruker\nBEGIN IONS\nTITLE=5 \xb5g\n1/K0=0.9\nPEPMASS=500\t7\n2.005E2 +10\nEND IONS\n",
    ] {
        assert_eq!(spectra(file), plain);
    }
}

#[test]
fn a_faulty_entry_is_named_and_the_next_keeps_its_index() {
    let sound = "PEPMASS=500\nCHARGE=2+\nSEQ=PEPK";
    for (lines, fault) in [
        ("CHARGE=2+\nSEQ=PEPK", "precursor m/z is missing"),
        ("PEPMASS=0\nCHARGE=2+\nSEQ=PEPK", "precursor m/z is missing"),
        ("PEPMASS=NaN\nCHARGE=2+\nSEQ=PEPK", "PEPMASS must be a finite number"),
        ("PEPMASS=500,25\nCHARGE=2+\nSEQ=PEPK", "PEPMASS must be a finite number"),
        ("PEPMASS=-500\nCHARGE=2+\nSEQ=PEPK", "must be above 0"),
        ("PEPMASS=500\nCHARGE=2-\nSEQ=PEPK", "negative"),
        ("PEPMASS=500\nCHARGE=-2\nSEQ=PEPK", "negative"),
        ("PEPMASS=500\nCHARGE=2.5\nSEQ=PEPK", "not a charge"),
        ("PEPMASS=500\nCHARGE=300\nSEQ=PEPK", "not a charge"),
        ("PEPMASS=500\nSEQ=PEPK", "exactly one charge"),
        ("PEPMASS=500\nCHARGE=2+ and 3+\nSEQ=PEPK", "exactly one charge"),
        ("PEPMASS=500\nCHARGE=2+\nSEQ=*..*", "peptide is missing"),
        ("PEPMASS=500\nCHARGE=2+\nSEQ=PEIK,PELK", "several peptides"),
        (&format!("{sound}\nSEQ=PEPR"), "several peptides"),
        (&format!("{sound}\nUSER03=9-UNIMOD:35"), "does not fit"),
        (&format!("{sound}\n150 NaN"), "NaN"),
        (&format!("{sound}\ninf 3"), "NaN"),
        (&format!("{sound}\n150 1e60"), "finite"),
        (&format!("{sound}\n150"), "malformed"),
        (&format!("{sound}\n150,5 30"), "malformed"),
        (&format!("{sound}\n150.5 30x"), "malformed"),
    ] {
        let mut items = library(entry_with(&format!("TITLE=bad\n{lines}")) + &entry_with(sound));
        assert_eq!(as_entry(items.pop().unwrap()).index, 1);
        assert_problem(&items[0], fault);
        assert_problem(&items[0], "file, line ");
        assert_problem(&items[0], "entry 0 (bad)");
        assert!(items[0].as_ref().is_err_and(|problem| !problem.fatal && !problem.cut_off));
    }
}

#[test]
fn a_query_needs_neither_a_sound_peptide_nor_a_title() {
    assert_eq!(
        queries(entry_with("PEPMASS=500\nSEQ=PEIK,PE(LK"))[0].as_ref().unwrap().id,
        "index=0"
    );
}

#[test]
fn lost_markers_are_reported() {
    let whole = entry_with("PEPMASS=500");
    let items =
        queries(whole.replace("END IONS\n", "") + &whole + &whole.replace("BEGIN", "BEGUN"));
    assert_problem(&items[0], "END IONS is missing");
    assert_eq!(items[1].as_ref().unwrap().index, 1);
    assert_problem(&items[2], "line 10: \"200.5 10\" belongs to no entry");
    assert_eq!(items.len(), 3);
}

#[test]
fn decoys_are_set_apart() {
    for mark in ["USER05=decoy:true", "DECOY=1", "TITLE=DECOY_7", "PROTEIN=rev_P1;rev_P2"] {
        let file = entry_with(&format!("PEPMASS=500\nCHARGE=2\nSEQ=PEPK\n{mark}"));
        assert_eq!(library(file), [Ok(LibraryItem::Decoy { index: 0 })], "{mark}");
    }
    for mark in ["USER05=decoy:false", "DECOY=0", "TITLE=no decoy", "PROTEIN=rev_P1;P2"] {
        assert_eq!(
            entries(entry_with(&format!("PEPMASS=500\nCHARGE=2\nSEQ=PEPK\n{mark}"))).len(),
            1
        );
    }
}

#[test]
fn long_peak_lists_keep_their_values_and_line_numbers() {
    let peaks =
        ["150 2", "150.25\t2.5 ", "1.5e2 2", "123456789.5 0.12345678901234566", "150. 2 1+"];
    for line_break in ["\n", "\r\n", "\r"] {
        let sound = entry_with(&format!("PEPMASS=500\n{}", peaks.repeat(5000).join("\n")));
        let items = queries(
            (sound + &entry_with("PEPMASS=500\n1 1\n1.123456789012345e999 1"))
                .replace('\n', line_break)
                .repeat(2),
        );
        let spectrum = &items[0].as_ref().unwrap().spectrum;
        assert_eq!(spectrum.mz[..25_000], [150.0, 150.25, 150.0, 123456789.5, 150.0].repeat(5000));
        assert_eq!(
            spectrum.intensity[..25_000],
            [2.0, 2.5, 2.0, 0.12345678901234566, 2.0].repeat(5000)
        );
        assert_problem(&items[1], "line 25008, entry 1");
    }
}

proptest! {
    #[test]
    fn writing_and_reading_keeps_every_double(
        precursor_mz in 1.0..4e4,
        peaks in prop::collection::vec((prop::num::f64::NORMAL, -3e38..3e38), 0..20),
    ) {
        let (mz, intensity) = peaks.into_iter().unzip();
        let entry = Entry {
            index: 0,
            peptide: "[Acetyl]-PEM[Oxidation]K[a,b]".into(),
            usi: Some("mzspec:PXD000001:run:scan:8".into()),
            spectrum: Spectrum { precursor_mz, charge: Some(3), mz, intensity },
        };
        let mut file = Vec::new();
        mgf::write_entry(&mut file, &entry).unwrap();
        prop_assert_eq!(entries(file), [entry]);
    }

    #[test]
    fn numbers_are_rounded_as_the_standard_library_rounds_them(text in "[0-9]{1,6}\\.[0-9]{0,30}(e-?[0-9])?") {
        let file = entry_with(&format!("PEPMASS=500\n{text} 1"));
        prop_assert_eq!(spectra(file)[0].mz[0], text.parse::<f64>().unwrap());
    }
}
