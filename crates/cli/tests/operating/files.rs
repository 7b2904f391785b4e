//! The files that curators and researchers hand to the commands, and those that they get back.

use std::fs;
use std::io::pipe;

use crate::operator::*;

/// The third entry's precursor is that of `ACCK` with both cysteines alkylated.
const LIBRARY: &str = "\
BEGIN IONS\nTITLE=DECOY_a\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\n200.1 5\nEND IONS
BEGIN IONS\nTITLE=b\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\nUSI=mzspec:PXD1;=cmd|'/c calc'!A1\n200.1 5\nEND IONS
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
        assert!(report.contains(";'=cmd") && !report.contains(";=cmd"), "{report}");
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
    let _watch = operator
        .start("watch", "lab watch new --settle 0 --skip-ion-check --mesh mesh --lab lab-0000");
    let said = operator.await_text("watch.out", "Z.mzML is left: no identifications").await;
    assert!(said.contains("X.mgf: saved at lab-0000") && said.contains("Agilent"), "{said}");
    assert!(operator.fail("search new/Y.d --mesh mesh").contains("Agilent"));
    assert!(operator.run("inspect new/results.sage.tsv --json").contains("\"passing\":1"));
}

#[tokio::test]
async fn watch_never_brings_a_withdrawn_run_back() {
    let operator = Operator::of_labs(1).await;
    let write = |name, text: &str| fs::write(operator.path("new").join(name), text).unwrap();
    let remove = |name| fs::remove_file(operator.path("new").join(name)).unwrap();
    let table = |q| format!("scan\tpeptide\tq-value\n1\tPEPK\t0\n2\tPEPK\t{q}\n");
    let spectrum = |scan| {
        format!("BEGIN IONS\nSCANS={scan}\nPEPMASS=235.634\nCHARGE=2+\n200.{scan} 5\nEND IONS\n")
    };
    let (run, lab) = (spectrum(1) + &spectrum(2), "--mesh mesh --lab lab-0000");
    let watch = |flags| {
        operator.start("watch", &format!("lab watch new --settle 1 --skip-ion-check {lab}{flags}"))
    };
    let is_left = async |name: &str| {
        let read = async || fs::read_to_string(operator.path("watch.out")).unwrap();
        let (left, saved) = (format!("{name} is held"), "as deposit 3");
        let said =
            eventually("it decides", read, |it| it.contains(&left) || it.contains(saved)).await;
        assert!(!said.contains(saved), "{said}");
    };
    fs::create_dir(operator.path("new")).unwrap();
    write("x.mgf", &run);
    write("x.tsv", &table(0.03));
    let watcher = watch("");
    operator.await_text("watch.out", "as deposit 2").await;
    operator.run(&format!("withdraw 2 --yes {lab}"));

    write("x.tsv", &table(0.0));
    is_left("x.mgf").await;
    drop(watcher);

    write("x.tsv", &table(0.03));
    write("x.mgf", &(run.clone() + &spectrum(3)));
    let _watcher = watch(" --max-q 0.05");
    is_left("x.mgf").await;

    remove("x.mgf");
    write("renamed.tsv", &table(0.0));
    write("renamed.mgf", &run);
    is_left("renamed.mgf").await;

    write("other.tsv", &table(0.0));
    write("other.mgf", &run.replace("200.", "300."));
    operator.await_text("watch.out", "other.mgf: saved at lab-0000 as deposit 3").await;
    let by_hand =
        format!("deposit new/renamed.mgf --identifications new/renamed.tsv --skip-ion-check {lab}");
    let refusal = operator.fail(&by_hand);
    assert!(refusal.contains("deposit 2 (withdrawn)"), "{refusal}");
    operator.run(&format!("{by_hand} --replace=2"));
    operator.run(&by_hand);
}

#[tokio::test]
async fn a_deposit_that_is_killed_leaves_no_copy_of_its_spectra() {
    let operator = Operator::of_labs(1).await;
    fs::write(operator.path("library.mgf"), LIBRARY).unwrap();
    fs::create_dir(operator.path("tmp")).unwrap();
    let silent_lab = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let lab = format!("--url http://{} --token any", silent_lab.local_addr().unwrap());
    let line = format!("deposit library.mgf --fixed-modification Carbamidomethyl@C {lab}");
    let deposit = operator.command(&line).env("TMPDIR", operator.path("tmp")).spawn().unwrap();
    let _connection = silent_lab.accept().await.unwrap();
    drop(Background(deposit));
    assert!(!operator.any_file_holds("tmp", "PEPK"));
}

#[tokio::test]
async fn a_command_ends_quietly_when_nobody_reads_its_output() {
    let operator = Operator::of_labs(1).await;
    operator.write_run();
    let closed_pipe = || pipe().unwrap().1;
    for line in ["status", "openapi", "inspect run.mgf", "lab deposits --mesh mesh --lab lab-0000"]
    {
        let output = operator.command(line).stdout(closed_pipe()).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert_eq!((output.status.code(), &*complaint), (Some(141), ""), "{line}");
    }
    let complaining = operator.command("inspect absent.mgf").stderr(closed_pipe()).status();
    assert_eq!(complaining.unwrap().code(), Some(141));
}

#[tokio::test]
async fn a_file_that_is_rewritten_keeps_its_warnings() {
    let operator = Operator::of_labs(1).await;
    let library = "Name: PEPK/2\nPrecursorMZ: 235.634\nNum peaks: 2\n200.1 5\n\n";
    fs::write(operator.path("short.msp"), library).unwrap();
    fs::write(operator.path("psms.tsv"), "title\tpeptide\nPEPK/2\tEPPK\n").unwrap();
    for flags in [
        "--fixed-modification Oxidation@M",
        "--identifications psms.tsv --prefiltered --skip-ion-check",
    ] {
        let said = operator.run(&format!("deposit short.msp --mesh mesh --lab lab-0000 {flags}"));
        assert!(said.contains("announces 2 peaks but has 1"), "{said}");
    }
}

/// The second scan has the peaks of `IONS`.
const MZXML: &str = r#"<mzXML><msRun><scan num="6" msLevel="1" peaksCount="0"></scan>
<scan num="7" msLevel="2" peaksCount="14"><precursorMz precursorCharge="2">582.319</precursorMz>
<peaks precision="32">Q1Uo9kJIAABDWiZmQkgAAEOjmZpCSAAAQ7acKUJIAABD5CAAQkgAAEP3IUhCSAAARA5VH0JIAABEFNPXQkgAAEQnmFJCSAAARDEY9kJIAABER9rhQkgAAERRXClCSAAARG3euEJIAABEg1GaQkgAAA==</peaks>
</scan></msRun></mzXML>"#;
/// Of `LVNELTEFAK`.
const IONS: [f64; 14] = [
    213.16, 218.15, 327.2, 365.22, 456.25, 494.26, 569.33, 595.31, 670.38, 708.39, 799.42, 837.44,
    951.48, 1050.55,
];

#[tokio::test]
async fn mztab_names_a_spectrum_as_the_format_of_its_run_does() {
    let operator = Operator::of_labs(1).await;
    // Unlike those of the mzXML, or `identify` would take one spectrum for a copy of the other.
    let peaks = IONS.map(|mz| format!("{mz} {}\n", 60.0 + mz / 50.0)).concat();
    let library =
        format!("BEGIN IONS\nTITLE=a\nPEPMASS=582.319\nSEQ=LVNELTEFAK/2\n{peaks}END IONS\n");
    fs::write(operator.path("from.mzML.mgf"), library).unwrap();
    fs::write(operator.path("run"), MZXML).unwrap();
    operator.run("deposit from.mzML.mgf --mesh mesh --lab lab-0000");
    let search = async || {
        operator.run("search --mesh mesh run from.mzML.mgf -o hits.mztab");
        fs::read_to_string(operator.path("hits.mztab")).unwrap()
    };
    let table = eventually("both are found", search, |all| all.matches("\nPSM").count() == 2).await;
    operator.run(
        "identify --mesh mesh run from.mzML.mgf -o out --fdr 0.5 --require-complete --deadline-ms 30000",
    );
    for table in [table, fs::read_to_string(operator.path("out/results.mztab")).unwrap()] {
        for reference in ["\tms_run[1]:scan=7\t", "\tms_run[2]:index=0\t"] {
            assert!(table.contains(reference), "{table}");
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_command_whose_output_cannot_grow_fails_in_the_usual_way() {
    let operator = Operator::of_labs(1).await;
    operator.write_run();
    for line in ["deposit run.mgf --lab lab-0000", "lookup PEPK", "search run.mgf --json"] {
        let mut command = operator.command(&format!("{line} --mesh mesh"));
        let output = command.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(complaint.contains("No space left") && !complaint.contains("panic"), "{complaint}");
        assert_eq!(output.status.code(), Some(1), "{line}");
    }
}

#[tokio::test]
async fn the_last_line_of_a_lookup_in_json_is_the_whole_answer() {
    let last_line = Operator::of_labs(1).await.run("lookup PEPK --json --mesh mesh");
    assert_eq!(serde_json::from_str::<api::LookupAnswer>(&last_line).unwrap().peptide, "PEPK");
}
