//! The files that curators and researchers hand to the commands, and those that they get back.

use std::fs;

use crate::operator::*;

/// The third entry's precursor is that of `ACCK` with both cysteines alkylated.
const LIBRARY: &str = "\
BEGIN IONS\nTITLE=DECOY_a\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\n200.1 5\nEND IONS
BEGIN IONS\nTITLE=b\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\nUSI==cmd|'/c calc'!A1\n200.1 5\nEND IONS
BEGIN IONS\nTITLE=c\nPEPMASS=269.6092\nCHARGE=2+\nSEQ=ACCK\n200.1 5\nEND IONS
";

#[tokio::test]
async fn a_fixed_modification_is_asked_for_and_searched_and_no_report_does_harm() {
    let operator = Operator::of_labs(1).await;
    fs::write(operator.path("library.mgf"), LIBRARY).unwrap();
    let flag = "--fixed-modification Carbamidomethyl@C";
    let refusal = operator.fail("deposit library.mgf --mesh mesh --lab lab-0000");
    assert!(refusal.contains("114.043 Da heavier") && refusal.contains(flag), "{refusal}");
    assert!(operator.run("inspect library.mgf --json").contains(flag));
    assert!(
        operator.run(&format!("inspect library.mgf --json {flag}")).contains("\"problems\":[]")
    );

    let deposit = format!("deposit library.mgf --mesh mesh --lab lab-0000 --json {flag}");
    let receipt = operator.run(&deposit);
    assert!(receipt.contains("\"spectra\":2") && receipt.contains("\"decoys\":1"), "{receipt}");
    assert_eq!(operator.run(&deposit), receipt);

    let search = async |output: &str| {
        operator.run(&format!("search --mesh mesh library.mgf -o {output}"));
        fs::read_to_string(operator.path(output)).unwrap()
    };
    let peptide = "AC[Carbamidomethyl]C[Carbamidomethyl]K";
    let table =
        eventually("it is found", async || search("hits.tsv").await, |all| all.contains(peptide))
            .await;
    let row: Vec<&str> =
        table.lines().find(|row| row.contains(peptide)).unwrap().split('\t').collect();
    assert_eq!(row[12], "2", "an entry keeps its index");
    for report in [table, search("hits.mztab").await] {
        assert!(report.contains("\t'=cmd") && !report.contains("\t=cmd"), "{report}");
    }

    fs::write(operator.path("run.txt"), LIBRARY).unwrap();
    assert!(
        operator
            .fail("search --mesh mesh library.mgf run.txt -o ./run.txt")
            .contains("another name")
    );
    assert_eq!(fs::read_to_string(operator.path("run.txt")).unwrap(), LIBRARY);
}

#[tokio::test]
async fn watch_pairs_a_run_with_sages_table_and_names_what_it_leaves() {
    let operator = Operator::of_labs(1).await;
    let table = "peptide\tfilename\tscannr\tlabel\tspectrum_q\nPEPK\tX.mgf\tb\t1\t0.001\n";
    fs::create_dir_all(operator.path("new/Y.d/AcqData")).unwrap();
    fs::write(operator.path("new/X.mgf"), LIBRARY.replace("SEQ=", "NOTE=")).unwrap();
    fs::write(operator.path("new/Z.mzML"), "<mzML></mzML>").unwrap();
    fs::write(operator.path("new/results.sage.tsv"), table).unwrap();
    let _watch = operator.start("watch", "watch new --settle 0 --mesh mesh --lab lab-0000");
    let said = operator.await_text("watch.out", "Z.mzML is left: no identifications").await;
    assert!(said.contains("X.mgf: saved at lab-0000") && said.contains("Agilent"), "{said}");
    assert!(operator.fail("search new/Y.d --mesh mesh").contains("Agilent"));
    assert!(operator.run("inspect new/results.sage.tsv --json").contains("\"passing\":1"));
}
