//! Matches and modifications that are easily dropped without a word.

use std::io::Cursor;

use spectramesh_formats::LibraryItem;

use crate::scenes::{Outcome, deposit, deposit_with, mz, run_of, spectrum, with_columns};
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
fn msfraggers_list_of_modifications_is_read() {
    let read = |table: &str| peptides(table, None, &[("scan=1", 500)]);
    let listed = |column, list| read(&format!("scannum|peptide|{column}\n1|ANGK|{list}\n"));
    assert_eq!(listed("modification_info", "2N(0.984016)"), "AN[Deamidated]GK");
    assert_eq!(listed("modification_info", ""), "ANGK");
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

const REST: &str = "LTEFVAK";

/// The spectrum is that of `truth`. Both peptides go on with [`REST`].
fn beside(column: &str, cell: &str, written: &str, truth: &str) -> Outcome {
    deposit(
        &format!("scan~peptide~{column}\n1~{written}{REST}~{cell}\n"),
        &run_of(&[truth.to_owned() + REST]),
    )
}

#[test]
fn a_remark_on_a_complete_sequence_is_no_fault() {
    for (column, cell, peptide) in [
        ("PTM", "M57(Oxidation)", "AM[Oxidation]N"),
        ("PTM", "Oxidation,M2", "AM[Oxidation]N"),
        ("PTM", "FALSE", "ACN"),
        ("PTM", "AR(0.984)", "AR[Methyl]"),
        ("PTM", "N2(0.75)", "AN[Deamidated]"),
        ("PTM", "S2(80.1)", "AS[Phospho]"),
        ("modifications", "Deamidation 18O (N)", "AN[Deamidated:18O(1)]"),
        ("variable modifications", "Oxidation (M);Deamidation (NQ)", "AM[Oxidation]N"),
    ] {
        beside(column, cell, peptide, peptide).saves(&[peptide.to_owned() + REST]);
    }
}

#[test]
fn a_modification_that_only_an_unread_cell_has_is_not_passed_over() {
    let both = "AM[Oxidation]N[Deamidated]";
    for (column, cell, written, truth) in [
        ("PTM", "M57(Oxidation)", "AMN", "AM[Oxidation]N"),
        ("PTM", "TRUE", "AMN", "AMN[Deamidated]"),
        ("PTM", "Deamidation", "AM[147]N", both),
        ("PTM", "M2(15.995); N3(0.984)", "AM[147]N", both),
        ("PTM", "Citrullination", "AM[147]R", "AM[Oxidation]R[Deamidated]"),
        ("Variable Modifications", "Deamidation of N (2)", "AN", "AN[Deamidated]"),
        ("modifications", "3-UNIMOD:7", "AM[147]N", both),
        ("modifications", "2|Deamidated", "AN", "AN[Deamidated]"),
        ("modifications", "Oxidation (M),Deamidation (NQ)", "AM(ox)N", both),
    ] {
        let words = format!("\"{cell}\" in the column \"{column}\" is not read");
        beside(column, cell, written, truth).fails(&words);
    }
}

#[test]
fn a_list_adds_what_the_sequence_lacks() {
    for (list, written, truth) in [
        ("2M(15.9949), 3N(0.984016)", "AM[147]N", "AM[Oxidation]N[Deamidated]"),
        ("3N(0.984016)", "AM[147]N", "AM[Oxidation]N[Deamidated]"),
        ("3N(0.984016)", "AM[147]N[115]", "AM[Oxidation]N[Deamidated]"),
        ("2N(0.984016), 3N(0.984016)", "AN[115]N", "AN[Deamidated]N[Deamidated]"),
    ] {
        beside("modification_info", list, written, truth).saves(&[truth.to_owned() + REST]);
    }
}

#[test]
fn a_number_in_a_list_does_not_replace_a_name() {
    for list in ["N2(0.75)", "2N(0.75)"] {
        beside("modifications", list, "AN[Deamidated]", "AN[Deamidated]")
            .fails("does not fit its sequence");
    }
}

#[test]
fn the_curator_can_say_what_a_column_of_remarks_is() {
    let peptide = "AN[Deamidated]LTEFVAK";
    let on_isotope = spectrum(&format!("SCANS=1\nPEPMASS={}", mz(peptide) + 0.5017), peptide);
    for (row, choice) in
        [("ANLTEFVAK~N2(Deamidated)", "PTM"), ("AN[115]LTEFVAK~Deamidation", "none")]
    {
        let table = format!("scan~peptide~PTM\n1~{row}\n");
        deposit(&table, &on_isotope).fails("--column modifications=");
        let rules = with_columns(&[&format!("modifications={choice}")]);
        deposit_with(&table, &on_isotope, "run.mgf", rules).saves(&[peptide]);
    }
}

#[test]
fn a_sites_probability_is_no_deamidation() {
    assert_eq!(peptide_in("scan|peptide|PTM\n1|AS[Phospho]NK|S(0.984)\n"), "AS[Phospho]NK");
}
