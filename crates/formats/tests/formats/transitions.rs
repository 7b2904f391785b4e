//! Libraries with a row for each fragment.

use spectramesh_formats::{LibraryItem, read_library};

use crate::{as_entry, assert_problem, entries, library};

const HEAD: &str =
    "PrecursorMz\tProductMz\tLibraryIntensity\tdecoy\tModifiedPeptide\tPrecursorCharge\n";

fn row(precursor: f64, fragment: f64, decoy: &str, peptide: &str) -> String {
    format!("{precursor}\t{fragment}\t0.5\t{decoy}\t{peptide}\t2\n")
}

fn diann() -> String {
    let rows = [
        row(582.31897, 213.1598, "0", "LVNELTEFAK"),
        row(582.31897, 218.1499, "0", "LVNELTEFAK"),
        row(582.31897, 222.2, "1", "LVNELTEFAK"),
        row(722.32466, 234.1448, "0", "YIC(UniMod:4)DNQDTISSK"),
        row(708.34763, 262.1397, "0", "TVM(UniMod:35)ENFVAFVDK"),
    ];
    HEAD.to_owned() + &rows.concat()
}

#[test]
fn a_precursors_rows_are_one_entry_however_the_table_was_saved() {
    let plain = diann();
    let german = plain.replace('\t', ";").replace('.', ",").replace('\n', "\r\n");
    for text in [plain.replace('\t', ","), format!("\u{feff}{german}"), plain] {
        let mut items = Vec::from_iter(read_library(text.as_bytes(), "file").unwrap());
        assert_eq!(items.remove(1), Ok(LibraryItem::Decoy { index: 1 }));
        let found = Vec::from_iter(items.into_iter().map(as_entry));
        assert_eq!(
            Vec::from_iter(found.iter().map(|it| (it.index, &*it.peptide))),
            [
                (0, "LVNELTEFAK"),
                (2, "YIC[Carbamidomethyl]DNQDTISSK"),
                (3, "TVM[Oxidation]ENFVAFVDK")
            ]
        );
        let first = &found[0].spectrum;
        assert_eq!((first.precursor_mz, first.charge), (582.31897, Some(2)));
        assert_eq!((&*first.mz, &*first.intensity), (&[213.1598, 218.1499][..], &[0.5; 2][..]));
    }
}

#[test]
fn each_tools_peptides_are_read() {
    let head = "PrecursorCharge\tModifiedPeptide\tLabeledPeptide\tPrecursorMz\tFragmentMz\tRelativeIntensity\n";
    for (written, peptide) in [
        ("_C[Carbamidomethyl (C)]EEK_", "C[Carbamidomethyl]EEK"),
        ("_[Acetyl (Protein N-term)]M[Oxidation (M)]EEK_", "[Acetyl]-M[Oxidation]EEK"),
        ("_AS[Phospho (STY)]N[Deamidation (NQ)]K_", "AS[Phospho]N[Deamidated]K"),
        ("_AC[+57]M[+16]K_", "AC[Carbamidomethyl]M[Oxidation]K"),
        ("_AEEK[Lys8]_", "AEEK[Label:13C(6)15N(2)]"),
        ("_AEER[Arg10]_", "AEER[Label:13C(6)15N(4)]"),
        ("(UniMod:1)AEEK", "[Acetyl]-AEEK"),
        (".(UniMod:1)AEEK", "[Acetyl]-AEEK"),
    ] {
        let bare = String::from_iter(peptide.split(['[', ']']).step_by(2)).replace('-', "");
        let table = format!("{head}2\t_{bare}_\t{written}\t500.25\t200.5\t100\n");
        assert_eq!(entries(table)[0].peptide, peptide);
    }
}

#[test]
fn the_rows_of_isomers_may_be_mixed_and_no_others() {
    let (first, second) = ("LVNELTEFAK", "VLNELTEFAK");
    let mixed = [(200.0, first), (300.0, second), (400.0, first)];
    let mixed = HEAD.to_owned() + &mixed.map(|(mz, it)| row(582.319, mz, "0", it)).concat();
    let peaks = Vec::from_iter(entries(&mixed).into_iter().map(|it| it.spectrum.mz));
    assert_eq!(peaks, [vec![200.0, 400.0], vec![300.0]]);

    let apart = mixed + &row(461.7, 200.0, "0", "AEFVEVTK") + &row(582.319, 500.0, "0", first);
    let last = library(apart).pop().unwrap();
    assert_problem(&last, "line 6: \"LVNELTEFAK\" has rows farther up too; sort");
    assert!(last.unwrap_err().fatal);
}

#[test]
fn what_is_not_understood_is_named() {
    let first = |from, to| library(diann().replacen(from, to, 2)).remove(0);
    assert_problem(&first("\t0\t", "\tWAHR\t"), "\"WAHR\" in the column \"decoy\"");
    assert_problem(&first("218.1499", "NA"), "line 3, entry 0 (LVNELTEFAK/2)");
    let bare = diann().replace("ModifiedPeptide", "PeptideSequence");
    let error = read_library(bare.as_bytes(), "file").err().unwrap().to_string();
    assert!(error.contains("no column ModifiedPeptide"), "{error}");
}

#[test]
fn a_table_that_is_cut_inside_a_row_has_a_problem() {
    let text = diann();
    for end in (HEAD.len() + 1..text.len()).filter(|&end| !text[..end].ends_with('\n')) {
        assert!(library(&text[..end]).iter().any(Result::is_err), "{}", &text[..end]);
    }
}

#[test]
fn a_joined_table_with_other_columns_ends_the_reading() {
    let swapped = HEAD.replace("LibraryIntensity\tdecoy", "decoy\tLibraryIntensity");
    let swapped = diann() + &swapped + "461.7\t200.5\t1\t0\tAEFVEVTK\t2\n";
    let head = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge";
    let longer = format!(
        "{head}\n582.31897\t213.2\t1\tLVNELTEFAK\t2\n{head}\tdecoy\n461.7\t200.5\t1\tAEFVEVTK\t2\t1\n"
    );
    for joined in [swapped, longer] {
        let last = library(joined).pop().unwrap();
        assert_problem(&last, "other columns");
        assert!(last.unwrap_err().fatal);
    }
    assert_eq!(library(diann() + HEAD + &row(461.7, 200.5, "0", "AEFVEVTK")).len(), 5);
}

#[test]
fn a_fragment_that_is_listed_twice_is_one_peak() {
    let rows = [213.1598, 218.1499, 213.1598].map(|mz| row(582.31897, mz, "0", "LVNELTEFAK"));
    let table = HEAD.to_owned() + &rows[..2].concat() + &rows[2].replace("0.5", "0.75");
    let found = entries(table).remove(0).spectrum;
    assert_eq!((found.mz, found.intensity), (vec![213.1598, 218.1499], vec![0.75, 0.5]));
}

#[test]
fn a_separator_of_thousands_is_not_taken_for_a_decimal_comma() {
    let table = HEAD.to_owned() + &row(582.31897, 213.159, "0", "LVNELTEFAK");
    let german = table.replace('.', ",");
    for text in [table.replace("\t0.5\t", "\t10,000\t"), german.replace("\t0,5\t", "\t10.000\t")] {
        let with_whole_mz = text.replace("213.159", "213").replace("213,159", "213");
        assert_problem(&library(text).remove(0), "without separators of thousands");
        assert_problem(&library(with_whole_mz).remove(0), "without separators of thousands");
    }
    let item = read_library(german.as_bytes(), "file").unwrap().next().unwrap();
    assert_eq!(as_entry(item).spectrum.mz, [213.159]);
}
