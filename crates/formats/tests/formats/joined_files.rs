//! Files that were joined with `cat`, and differ in their format or their columns.

use crate::scenes::{deposit, run_of};
use crate::{library, more_samples, samples};

#[test]
fn a_file_of_another_format_is_never_passed_over() {
    let table = "ModifiedPeptide,PrecursorMz,FragmentMz\nPEPK,500,200\n".to_owned();
    let [mzml, mzxml] = [&samples::mzml(), more_samples::MZXML].map(|it| it.replace('\n', ""));
    let problems = |file: &str| library(file).iter().filter(|item| item.is_err()).count();
    for first in [samples::MGF, samples::MSP, samples::MZSPECLIB] {
        for second in [&mzml, &mzxml, &table] {
            assert!(
                problems(&format!("{first}\n{second}")) > problems(first),
                "{first:.20} {second:.60}"
            );
        }
    }
}

#[test]
fn a_second_table_of_matches_must_have_the_firsts_columns() {
    let run = run_of(&["LVNELTEFAK", "AEFVEVTK"]);
    for second in [
        "\nscan~peptide~note~decoy",
        "\nscan~peptide",
        "\nnote~peptide~scan",
        "\nScanNr~sequence~decoy",
        "\nscan,peptide,note",
        "scan~peptide~decoy",
    ] {
        let table = format!("scan~peptide~note\n1~LVNELTEFAK~a{second}\n2~AEFVEVTK~1\n");
        deposit(&table, &run).fails("other columns");
    }
}
