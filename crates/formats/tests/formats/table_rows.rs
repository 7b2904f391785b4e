//! Matches and modifications that are easily dropped without a word.

use std::io::Cursor;

use spectramesh_formats::LibraryItem;

use crate::unchecked_table;

/// Each spectrum is a title and an m/z.
fn peptides(table: &str, max_q: Option<f64>, spectra: &[(&str, u32)]) -> String {
    let run = String::from_iter(spectra.iter().map(|(title, mz)| {
        format!("BEGIN IONS\nTITLE={title}\nPEPMASS={mz}\nCHARGE=2+\n200 5\nEND IONS\n")
    }));
    let table = table.replace('|', "\t");
    let table = unchecked_table(&table, max_q).unwrap();
    let items = table.annotate(Cursor::new(&run), "run.mgf").unwrap();
    let peptides = items.map(|item| match item {
        Ok(LibraryItem::Entry(entry)) => entry.peptide,
        _ => "faulty".to_owned(),
    });
    Vec::from_iter(peptides).join(" ")
}

#[test]
fn the_plain_peptide_stands_in_for_a_blank_modified_one() {
    let table = "scan|Peptide|Modified Peptide\n1|AMK|AM[147]K\n2|PEPK|\n3||\n";
    assert_eq!(
        peptides(table, None, &[("scan=1", 500), ("scan=2", 500), ("scan=3", 500)]),
        "AM[Oxidation]K PEPK"
    );
}

#[test]
fn further_lists_of_modifications_are_read_or_named() {
    let read = |table: &str| peptides(table, None, &[("scan=1", 500)]);
    let listed = |column, list| read(&format!("scannum|peptide|{column}\n1|ANGK|{list}\n"));
    assert_eq!(listed("modification_info", "2N(0.984016)"), "AN[Deamidated]GK");
    assert_eq!(listed("modification_info", ""), "ANGK");
    assert_eq!(listed("Variable Modifications", "Deamidation of N (2)"), "faulty");
    let shown = "scan|peptide|PTM\n1|AN(+0.98)GK|Deamidation (NQ)\n";
    assert_eq!(read(shown), "AN[Deamidated]GK");
    assert_eq!(read("SpecId|Label|ScanNr|ptm|Peptide\nx|1|1|0.0|K.ANGK.A\n"), "ANGK");
}

#[test]
fn the_spectra_of_one_scan_number_each_get_an_estimate() {
    let query = |(title, peptide, probability)| {
        format!(
            r#"<spectrum_query spectrum="{title}" start_scan="117"><search_hit peptide="{peptide}">
            <peptideprophet_result probability="{probability}"/></search_hit></spectrum_query>"#
        )
    };
    let queries =
        [("a.117.117.2", "AAK", 1.0), ("b.117.117.2", "EEK", 0.999), ("a.117.117.3", "DDK", 0.998)];
    let queries = queries.map(query).concat();
    let pepxml = format!("<msms_pipeline_analysis>{queries}</msms_pipeline_analysis>");
    let spectra = [("a.117.117.2", 500), ("b.117.117.2", 600)];
    assert_eq!(peptides(&pepxml, Some(0.01), &spectra), "AAK EEK");

    // The third row loses to the decoy of its own spectrum.
    let table = "scan|peptide|mz|xcorr|decoy\n117|AAK|500|5|0\n117|EEK|600|4|0\n\
                 117|DDK|700|2|0\n117|KDD|700.5|3|1\n118|KEE|800|1|1\n";
    assert_eq!(peptides(table, Some(0.7), &spectra), "AAK EEK");
}

fn peptide_in(table: &str) -> String {
    peptides(table, None, &[("scan=1", 500)])
}

#[test]
fn a_plain_peptide_that_stands_in_gets_its_listed_modifications() {
    let header = "scan|peptide|modified peptide|modification_info";
    let read = |modified| peptide_in(&format!("{header}\n1|ANGK|{modified}|2N(0.984016)\n"));
    assert_eq!(["", "AN[Deamidated]GK"].map(read), ["AN[Deamidated]GK"; 2]);
}

#[test]
fn a_pins_ptm_is_a_feature_whatever_its_id_is_called() {
    for (id, feature) in [("PSMId", "0.0"), ("id", "0.0"), ("PSMId", "-0.3")] {
        let table = format!("{id}|Label|ScanNr|ptm|Peptide\nscan=1|1|1|{feature}|K.ANGK.A\n");
        assert_eq!(peptide_in(&table), "ANGK");
    }
}

#[test]
fn a_remark_on_a_complete_sequence_is_no_fault() {
    let read = |peptide, list| peptide_in(&format!("scan|peptide|PTM\n1|{peptide}|{list}\n"));
    for list in ["M57(Oxidation)", "Oxidation,M2"] {
        assert_eq!(read("AM[Oxidation]NK", list), "AM[Oxidation]NK");
        assert_eq!(read("AMNK", list), "faulty");
    }
    assert_eq!(["FALSE", "Carbamidomethylation"].map(|list| read("ACNK", list)), ["ACNK"; 2]);
    for peptide in ["ACNK", "AC[Carbamidomethyl]NK"] {
        assert_eq!(read(peptide, "Carbamidomethylation; Deamidation"), "faulty");
    }
    assert_eq!(read("ACNK", "TRUE"), "faulty");
}

#[test]
fn a_deamidation_that_only_a_list_has_is_not_passed_over() {
    for table in [
        "scan|peptide|modified peptide|modification_info\n1|AMNK|{}|2M(15.9949), 3N(0.984016)\n",
        "ScanNr|Label|peptide|modification_info\n1|1|{}|3N(0.984016)\n",
        "scan|peptide|PTM\n1|{}|Deamidation\n",
        "scan|peptide|modifications\n1|{}|Deamidation (NQ)\n",
    ] {
        let read = |peptide| peptide_in(&table.replace("{}", peptide));
        assert_eq!(read("AM[147]NK"), "faulty", "{table}");
        assert_eq!(read("AM[147]N[115]K"), "AM[Oxidation]N[Deamidated]K", "{table}");
    }
}

#[test]
fn a_sites_probability_is_no_deamidation() {
    assert_eq!(peptide_in("scan|peptide|PTM\n1|AS[Phospho]NK|S(0.984)\n"), "AS[Phospho]NK");
}
