//! Tables as spreadsheets, R and pandas save them.

use spectramesh_formats::TableRules;

use crate::scenes::{Outcome, deposit_with, run_of, with_columns};

const PEPTIDES: [&str; 3] = ["LVNELTEFAK", "AEFVEVTK", "LLEVLATQK"];

fn deposit(table: &str) -> Outcome {
    let rules = TableRules { max_q: Some(0.01), ..TableRules::default() };
    deposit_with(table, &run_of(&PEPTIDES), "run.mgf", rules)
}

#[test]
fn each_way_to_save_a_table_gives_the_same_entries() {
    let plain = "scan~peptide~q-value\n1~LVNELTEFAK~0.001\n2~AEFVEVTK~1e-3\n3~LLEVLATQK~0.3\n";
    for table in [
        plain.to_owned(),
        plain.replace('~', ","),
        plain.replace('~', ";").replace('.', ","),
        "\u{feff}".to_owned() + &plain.replace('\n', "\r\n"),
        plain.replace('\n', "\r"),
        "Liver digest~~\n~~\n".to_owned() + plain + "~~\n",
        "sep=;\n".to_owned() + &plain.replace('~', ";"),
        plain.replace("\n1~", "\n1.0~").replace("\n2~", "\n2e+00~"),
        plain.replace("\n2~", "\nscan~peptide~q-value\n2~"),
        // R's `write.table` and `write.csv`.
        "\"scan\"~\"peptide\"~\"q.value\"\n\"7\"~1~\"LVNELTEFAK\"~0\n\"8\"~2~\"AEFVEVTK\"~0\n\"9\"~3~\"LLEVLATQK\"~NA\n".to_owned(),
        "\"\",\"scan\",\"peptide\",\"q.value\"\n\"7\",1,\"LVNELTEFAK\",0\n\"8\",2,\"AEFVEVTK\",0\n".to_owned(),
        "scan,note,peptide,q\n1,\"a, \"\"b\"\"\nc\",LVNELTEFAK,0\n2,,AEFVEVTK,0\n".to_owned(),
    ] {
        deposit(&table).saves(&PEPTIDES[..2]);
    }
}

#[test]
fn a_row_of_another_shape_is_an_error() {
    deposit("scan,peptide,q\n1,LVNELTEFAK,0\n2,AEFVEVTK,0,3\n").fails("more cells than the header");
    deposit("scan,peptide,q,note\n1,LVNELTEFAK,0,\"a\n2,AEFVEVTK,0,b\"\n").fails("not closed");
}

#[test]
fn a_value_that_is_not_understood_is_an_error() {
    let table =
        |column, value| deposit(&format!("scan~peptide~q~{column}\n1~LVNELTEFAK~0~{value}\n"));
    table("is_decoy", "WAHR").fails("\"WAHR\" in the column \"is_decoy\"");
    table("rank", "first").fails("--column rank=none");
    table("precursor_mz", "582.3 Th").fails("--column precursor_mz=none");
    table("is_decoy", "TRUE").saves(&["decoy"]);
    table("is_decoy", "0.0").saves(&PEPTIDES[..1]);
}

fn with_flags(table: &str, choices: &[&str]) -> Outcome {
    deposit_with(table, &run_of(&PEPTIDES), "run.mgf", with_columns(choices))
}

#[test]
fn a_t_is_true_unless_its_column_names_targets() {
    let table =
        |column, mark| format!("scan~peptide~q~{column}\n1~LVNELTEFAK~0~T\n2~AEFVEVTK~0~{mark}\n");
    deposit(&table("is_decoy", "F")).saves(&["decoy", "AEFVEVTK"]);
    deposit(&table("target/decoy", "D")).saves(&["LVNELTEFAK", "decoy"]);
    deposit(&table("decoy", "D")).fails("--column label=NAME");
    with_flags(&table("decoy", "D"), &["decoy=none", "label=decoy"])
        .saves(&["LVNELTEFAK", "decoy"]);
}

#[test]
fn a_quote_that_is_not_closed_in_a_whole_row_of_tabs_is_text() {
    for table in [
        "scan~peptide~q~note\n1~LVNELTEFAK~0~\"a\n2~AEFVEVTK~0~b\"\n",
        "scan~note~peptide~q\r\n1~\"a~LVNELTEFAK~0\r\n2~\"~AEFVEVTK~0\r\n",
        "scan~a~peptide~b~q\n1~\"a~LVNELTEFAK~\"b~0\n2~~AEFVEVTK~~0\n",
        // These quotes are closed.
        "scan~note~peptide~q\n1~\"a\nb\"~LVNELTEFAK~0\n2~\"c~d\"~AEFVEVTK~0\n",
    ] {
        deposit(table).saves(&PEPTIDES[..2]);
    }
}

#[test]
fn an_extra_cell_that_passes_for_a_rows_name_has_a_flag() {
    for table in [
        "scan~peptide~q\n1~LVNELTEFAK~0~checked\n2~AEFVEVTK~0\n",
        "scan~peptide\n1~LVNELTEFAK~checked\n2~AEFVEVTK\n",
    ] {
        with_flags(table, &[]).fails("--column row_names=none");
        with_flags(table, &["row_names=none"]).saves(&PEPTIDES[..2]);
    }
}

#[test]
fn row_names_that_are_not_seen_are_named_as_a_cause() {
    for table in [
        "scan~peptide~q\nfirst~1~LVNELTEFAK~0\n",
        "scan~peptide~q~note\n7~1~LVNELTEFAK~0~\n",
        "scan~peptide~q~proteins\n7~1~LVNELTEFAK~0~P1\n",
    ] {
        deposit(table).fails("row.names = FALSE");
    }
}
