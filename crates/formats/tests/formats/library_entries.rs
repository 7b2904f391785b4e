//! A library's entry is saved where a search finds it, and only if nothing speaks against it.

use spectra::Entry;
use spectramesh_formats::{
    Inspection, LibraryItem, Readers, Remarks, read_library, read_library_as,
};

use crate::scenes::{mz, spectrum};
use crate::{as_entry, assert_problem, more_samples};

const PEPTIDE: &str = "HLVDEPQNLIK";

/// The ions of `shown`, under the name `named`.
fn entry(named: &str, shown: &str, precursor: f64) -> String {
    spectrum(&format!("SEQ={named}\nPEPMASS={precursor}"), shown)
}

fn read_by(readers: Readers, file: impl AsRef<[u8]>) -> (Vec<Entry>, Remarks, String) {
    let mut reader = read_library_as(readers, None, file.as_ref(), "file").unwrap();
    let entries = reader.by_ref().map(as_entry).collect();
    let warnings = reader.warnings().iter().map(|it| format!("{it}\n")).collect();
    (entries, reader.remarks().clone(), warnings)
}

fn read(file: impl AsRef<[u8]>) -> (Vec<Entry>, Remarks, String) {
    read_by(Readers::Current, file)
}

#[test]
fn a_precursor_over_20_ppm_from_its_peptide_gets_the_peptides_mz() {
    let own = mz(PEPTIDE);
    // Isotope peaks, a proton too many or too few, an ion trap's error, and just over the limit.
    for off in [0.501_68, 1.003_35, 0.503_64, -0.503_64, 0.21, 21e-6 * own, -21e-6 * own] {
        let file = entry(PEPTIDE, PEPTIDE, own + off);
        let (entries, remarks, warnings) = read(&file);
        assert!((entries[0].spectrum.precursor_mz - own).abs() < 1e-5, "{off}");
        assert_eq!((remarks.corrected_precursors, &*warnings), (1, ""));
        assert_eq!(read_by(Readers::Of040, &file).0[0].spectrum.precursor_mz, own + off);
        assert_eq!(Inspection::of(file.as_bytes(), "file").unwrap().corrected_precursors, 1);
    }
}

#[test]
fn a_precursor_stays_if_it_is_near_or_the_peptide_gives_no_better_one() {
    let probe = "HLVDEPQNLIK[+123.4]";
    for (named, shown, precursor) in [
        (PEPTIDE, PEPTIDE, mz(PEPTIDE) * (1.0 + 19e-6)),
        ("HLVDEPQNLIK[+123]", probe, mz(probe)),
        ("HLVDEPQNLIK[My probe]", probe, mz(probe)),
        ("HLVBEPQNLIK", PEPTIDE, mz(PEPTIDE)),
    ] {
        let (entries, remarks, _) = read(entry(named, shown, precursor));
        assert_eq!(
            (entries[0].spectrum.precursor_mz, remarks.corrected_precursors),
            (precursor, 0)
        );
    }
}

#[test]
fn an_entry_whose_ions_show_another_form_is_left_out_and_the_next_keeps_its_index() {
    for (shown, words) in [
        ("HLVDEPQN[Deamidated]LIK", "show a deamidation"),
        ("HLVDEPQNLIK-[Amidated]", "show a shift of -0.984 Da"),
        ("HLVDE[+1.9792]PQNLIK", "show a shift of +1.979 Da"),
    ] {
        let file = entry(PEPTIDE, shown, mz(shown)) + &entry(PEPTIDE, PEPTIDE, mz(PEPTIDE));
        let (entries, remarks, warnings) = read(file);
        assert_eq!((entries.len(), entries[0].index, remarks.left_out()), (1, 1, 1), "{shown}");
        assert!(
            warnings.contains(words) && warnings.contains("1 entries are left out"),
            "{warnings}"
        );
    }
}

#[test]
fn a_precursor_and_one_ion_show_a_deamidation_in_an_entry() {
    // An ion trap's peaks, which show no sharp shift.
    let blurred = |file: String| {
        String::from_iter(file.lines().map(|line| {
            match line.split_once(' ').map(|it| (it.0.parse::<f64>(), it.1)) {
                Some((Ok(mz), height)) => format!("{} {height}\n", mz + 0.12),
                _ => format!("{line}\n"),
            }
        }))
    };
    let (deamidated, on_isotope) = ("HLVDEPQN[Deamidated]LIK", mz(PEPTIDE) + 0.501_68);
    for (shown, precursor, saved) in
        [(deamidated, mz(deamidated), 0), (PEPTIDE, mz(deamidated), 1), (PEPTIDE, on_isotope, 1)]
    {
        assert_eq!(read(blurred(entry(PEPTIDE, shown, precursor))).0.len(), saved, "{shown}");
    }
}

#[test]
fn a_peptide_without_a_known_residue_is_faulty() {
    for name in ["X[INFO:17]", "X", "XX[+500.1]X", "[Acetyl]-XBZ"] {
        let file = entry(name, PEPTIDE, mz(PEPTIDE));
        let item = read_library(file.as_bytes(), "file").unwrap().next().unwrap();
        assert_problem(&item, "has no known residue");
    }
    assert_eq!(read(entry("HLVXEPQNLIK", PEPTIDE, mz(PEPTIDE))).0.len(), 1);
    assert_eq!(read_by(Readers::Of040, entry("X[INFO:17]", PEPTIDE, 600.0)).0.len(), 1);
}

fn fragments(peptide: &str, precursor: f64, q_value: &str) -> String {
    format!(
        "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge\tQ.Value\n\
         {precursor}\t260.2\t9\t{peptide}\t2\t{q_value}\n"
    )
}

#[test]
fn an_entry_above_the_cut_is_left_out_in_every_format_that_has_q_values() {
    let own = mz(PEPTIDE);
    let mzspeclib = |attributes: String| {
        format!(
            "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z={own}\n<Analyte=1>\n\
             MS:1003270|proforma peptidoform ion notation={PEPTIDE}/2\n{attributes}\n<Peaks>\n260.2\t9\n"
        )
    };
    let files = |q: &str| {
        [
            fragments(PEPTIDE, own, q),
            spectrum(&format!("SEQ={PEPTIDE}\nQVALUE={q}"), PEPTIDE),
            format!(
                "Name: {PEPTIDE}/2\nComment: Parent={own} Q-value={q}\nNum peaks: 1\n260.2 9\n"
            ),
            mzspeclib(format!("<Interpretation=1>\nMS:1002354|PSM-level q-value={q}")),
            mzspeclib(format!(
                "[1]MS:1003275|other attribute name=QValue\n[1]MS:1003276|other attribute value={q}"
            )),
        ]
    };
    for file in files("0.04") {
        let (entries, remarks, warnings) = read(&file);
        assert_eq!((entries.len(), remarks.above_max_q), (0, 1), "{file}");
        assert!(warnings.contains("--max-q"));
        assert_eq!(read_by(Readers::Of040, &file).0.len(), 1);
        for cut in [Some(0.05), None] {
            assert_eq!(read_library(file.as_bytes(), "file").unwrap().with_max_q(cut).count(), 1);
        }
    }
    for file in ["0.01", "0", "-1", "NA"].into_iter().flat_map(files) {
        assert_eq!(read(&file).0.len(), 1, "{file}");
    }
    let twice = spectrum(&format!("SEQ={PEPTIDE}\nQVALUE=0.5\nPSM_QVALUE=NA"), PEPTIDE);
    for file in ["\"0.5\"", "inf"].into_iter().flat_map(files).chain([twice]) {
        assert_eq!(read(&file).1.above_max_q, 1, "{file}");
    }
    // A table may have decimal commas, and refuses any other cell by itself.
    let unreadable = ["0,5", "50%", ">0.05", "0.5;", "5e-1x"];
    for file in unreadable.into_iter().flat_map(|q| files(q).into_iter().skip(1)) {
        let reader = || read_library(file.as_bytes(), "file").unwrap();
        assert_problem(&reader().next().unwrap(), "is not a number");
        assert_eq!(reader().with_max_q(None).map(as_entry).count(), 1, "{file}");
        assert_eq!(read_by(Readers::Of040, &file).0.len(), 1);
        assert!(crate::queries(&file)[0].is_ok());
    }
}

#[test]
fn a_blibs_score_is_a_q_value_only_if_its_type_says_so() {
    let count = |kind: &str| {
        let file = more_samples::blib(&format!(
            "ALTER TABLE RefSpectra ADD score REAL DEFAULT 0.04;
             ALTER TABLE RefSpectra ADD scoreType TINYINT DEFAULT 7;
             CREATE TABLE ScoreTypes (id INTEGER PRIMARY KEY, scoreType TEXT);
             INSERT INTO ScoreTypes VALUES (7, '{kind}')"
        ));
        crate::library(file).len()
    };
    assert_eq!(count("PEPTIDE PROPHET SOMETHING"), crate::library(more_samples::blib("")).len());
    assert_eq!([count("PERCOLATOR QVALUE"), count("GENERIC Q-VALUE")], [0, 0]);
}

#[test]
fn the_precursor_tells_a_whole_mass_from_a_shift() {
    for (written, meant) in [
        (".[240.170625]AEFVEVTR", "[+239.1628]-AEFVEVTR"),
        (".[240.170625]AEFVEVTR", "[+240.170625]-AEFVEVTR"),
        ("YIC[342.171985]DNQM(UniMod:35)R", "YIC[+239.1628]DNQM[Oxidation]R"),
        ("YIC[342.171985]DNQM(UniMod:35)R", "YIC[+342.171985]DNQM[Oxidation]R"),
        ("AEFVEVTR.[256.1655]", "AEFVEVTR-[+239.1628]"),
    ] {
        assert_eq!(read(fragments(written, mz(meant), "0")).0[0].peptide, meant);
        let table = format!("scan~peptide\n1~{written}\n");
        crate::scenes::deposit(&table, &crate::scenes::run_of(&[meant])).saves(&[meant]);
    }
}

#[test]
fn a_c_terminal_modification_may_follow_the_closing_underscore() {
    for (written, meant) in [
        ("_GSFEYWMDF_[Amidated]", "GSFEYWMDF-[Amidated]"),
        ("_[Acetyl]GSFEYWM[UniMod:35]_[UniMod:2]", "[Acetyl]-GSFEYWM[Oxidation]-[Amidated]"),
        ("_[Acetyl]GSFEYWMDF_", "[Acetyl]-GSFEYWMDF"),
    ] {
        assert_eq!(read(fragments(written, mz(meant), "0")).0[0].peptide, meant);
        assert_eq!(spectramesh_formats::Peptide::parse(written).unwrap().proforma(), meant);
    }
}

#[test]
fn a_decoys_mark_may_be_inside_the_accession() {
    let is_decoy = |readers, protein: &str| {
        let file = spectrum(&format!("SEQ={PEPTIDE}\nPROTEIN={protein}"), PEPTIDE);
        let item = read_library_as(readers, None, file.as_bytes(), "file").unwrap().next();
        matches!(item.unwrap().unwrap(), LibraryItem::Decoy { .. })
    };
    let in_tables = |protein: &str| {
        let pepxml = format!(
            r#"<msms_pipeline_analysis><spectrum_query start_scan="1" assumed_charge="2">
            <search_hit peptide="{PEPTIDE}" protein="{protein}"/></spectrum_query></msms_pipeline_analysis>"#
        );
        let tables = [pepxml, format!("scan~peptide~proteins\n1~{PEPTIDE}~{protein}\n")];
        tables.map(|it| {
            crate::scenes::deposit(&it, &crate::scenes::run_of(&[PEPTIDE])).peptides == ["decoy"]
        })
    };
    for protein in [
        "sp|DECOY_P02769|ALBU_BOVIN",
        "tr|rev_A0A024|X_HUMAN",
        "generic|XXX_17|",
        "sp|P02769_rev|ALBU_BOVIN",
    ] {
        assert!(
            is_decoy(Readers::Current, protein) && !is_decoy(Readers::Of040, protein),
            "{protein}"
        );
        assert_eq!(in_tables(protein), [true; 2], "{protein}");
    }
    for protein in
        ["sp|P04618|REV_HV1H2", "sp|Q9SE43|REV_ARATH", "Q9SE43|REV_ARATH", "sp|REV_ARATH"]
    {
        assert!(!is_decoy(Readers::Current, protein), "{protein}");
        assert_eq!(in_tables(protein), [false; 2], "{protein}");
    }
}
