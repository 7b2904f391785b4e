//! A command does what its arguments say, or says that it cannot.

use std::fs;

use serde_json::{Value, json};

use crate::operator::*;

const LAB: &str = "--mesh mesh --lab lab-0000";

/// Expects success, and returns the standard error.
fn warnings(operator: &Operator, line: &str) -> String {
    let output = operator.command(line).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn json_of(operator: &Operator, line: &str) -> Value {
    let output = operator.command(&format!("{line} --json")).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Its last deposit is `run.mgf`, which is of a mouse.
async fn with_a_deposit() -> Operator {
    let operator = Operator::of_labs(1).await;
    let query = operator.write_run();
    let receipt = operator.run(&format!("deposit run.mgf --organism mouse --json {LAB}"));
    let receipt: Value = serde_json::from_str(&receipt).unwrap();
    let count = async || operator.search(&query).await["coverage"]["covered"]["lab-0000"].clone();
    eventually("it is searched", count, |count| *count == receipt["deposit"]).await;
    operator
}

#[tokio::test]
async fn a_command_that_may_be_repeated_keeps_the_search_that_it_starts_from() {
    let operator = with_a_deposit().await;
    operator.run("identify run.mgf --mesh mesh -o out --require-complete");
    operator.run("search run.mgf --mesh mesh -o last.json --require-complete");
    for line in [
        "identify run.mgf --mesh mesh -o out --after out/../out/summary.json",
        "identify run.mgf --mesh mesh -o out --as-of out/summary.json",
        "search run.mgf --mesh mesh -o last.json --as-of last.json",
        "search run.mgf --mesh mesh -o last.json --after last.json --require-complete",
    ] {
        assert!(operator.fail(line).contains("would overwrite"), "{line}");
    }
    operator.run("identify run.mgf --mesh mesh -o next --after out/summary.json");
    operator.run("search run.mgf --mesh mesh -o last.json --after last.json --deadline-ms 5000");
}

#[tokio::test]
async fn after_searches_what_the_earlier_filter_left_out() {
    let operator = with_a_deposit().await;
    let search = "search run.mgf --mesh mesh --require-complete";
    let (human, mouse) = (" --where organism=human", " --where organism=mouse");
    let both = &*format!("{human}{mouse}");
    for (first, second, is_found) in
        [(human, "", true), (human, both, true), (both, mouse, false), ("", mouse, false)]
    {
        operator.run(&format!("{search} -o first.json{first}"));
        let found = json_of(&operator, &format!("{search} --after first.json{second}"));
        assert_eq!(found["results"][0]["hits"] != json!([]), is_found, "{first}, then{second}");
    }
}

#[tokio::test]
async fn as_of_warns_of_another_filter() {
    let operator = with_a_deposit().await;
    let search = "search run.mgf --mesh mesh --require-complete --where organism=";
    operator.run(&format!("{search}human -o first.json"));
    for (organism, warns) in [("human", false), ("mouse", true)] {
        let said = warnings(&operator, &format!("{search}{organism} --as-of first.json"));
        assert_eq!(said.contains("may differ"), warns, "{said}");
    }
}

#[tokio::test]
async fn a_library_is_not_deposited_with_the_flags_of_a_run() {
    let operator = Operator::of_labs(1).await;
    operator.write_run();
    for flag in ["--column decoy=Reverse", "--protein-separator /"] {
        let said = operator.fail(&format!("deposit run.mgf {flag} {LAB}"));
        assert!(said.contains("without --identifications"), "{said}");
    }
    operator.run(&format!("deposit run.mgf --prefiltered {LAB}"));
}

#[tokio::test]
async fn a_library_is_cut_at_the_q_value_that_is_asked_for() {
    let operator = Operator::of_labs(1).await;
    let flags = [
        ("", 2),
        ("--max-q 0.001", 1),
        ("--max-q 0.02", 2),
        ("--max-q 0.05", 3),
        ("--prefiltered", 4),
    ];
    for ((flag, saved), peak) in flags.into_iter().zip(200..) {
        let library = String::from_iter([0.0, 0.005, 0.04, 0.5].map(|q_value| {
            format!("BEGIN IONS\nSEQ=PEPK\nPEPMASS=235.634\nCHARGE=2+\nQVALUE={q_value}\n{peak} 5\nEND IONS\n")
        }));
        fs::write(operator.path(&format!("{peak}.mgf")), &library).unwrap();
        let receipt = operator.run(format!("deposit {peak}.mgf --json {LAB} {flag}").trim());
        let receipt: Value = serde_json::from_str(&receipt).unwrap();
        assert_eq!([&receipt["spectra"], &receipt["left_out"]], [saved, 4 - saved], "{flag}");
        // A cut that changes nothing leaves the file known by its bytes.
        let is_plain = receipt["digest"] == *blake3::hash(library.as_bytes()).to_hex();
        assert_eq!(is_plain, saved == 2, "{flag}");
    }
}

#[tokio::test]
async fn a_replacement_inherits_no_field_that_is_given_empty() {
    let operator = Operator::of_labs(1).await;
    let run = "BEGIN IONS\nSCANS=1\nPEPMASS=582.319\nCHARGE=2+\n147.113 9\n218.15 7\n365.218 5\nEND IONS\n";
    fs::write(operator.path("run.mgf"), run).unwrap();
    let table = "scan\tA\tB\tC\n1\tLVNELTEFAK\tVLNELTEFAK\tLNVELTEFAK\n";
    fs::write(operator.path("run.tsv"), table).unwrap();
    let deposit = |flags: &str| -> Value {
        let line = format!(
            "deposit run.mgf --identifications run.tsv --prefiltered --skip-ion-check --json {LAB} \
             --column peptide={flags}"
        );
        serde_json::from_str(&operator.run(&line)).unwrap()
    };
    deposit("A --disease Ebola --tissue plasma");
    assert_eq!(deposit("B --replace --disease=")["context"], json!({"tissue": "plasma"}));
    assert!(deposit("B --tissue=")["warnings"].to_string().contains("still shows its tissue"));
    assert_eq!(deposit("C --replace --tissue=")["context"]["tissue"], Value::Null);
    assert_eq!(deposit("C --tissue plasma")["context"]["tissue"], Value::Null);
}

#[tokio::test]
async fn a_misspelt_group_is_an_error_and_a_repeated_removal_is_not() {
    let operator = Operator::of_labs(1).await;
    operator.run("admin add-researcher ada --group clinic,core");
    for _ in 0..2 {
        let said = operator.fail("admin remove-from-group Clinic ada");
        assert!(
            said.contains("no group is named Clinic") && said.contains("clinic, core"),
            "{said}"
        );
    }
    let removal = "admin remove-from-group clinic ada";
    assert_eq!(operator.run(removal), "Removed ada from group clinic.");
    assert!(warnings(&operator, removal).contains("is still in core"));
}

#[tokio::test]
async fn one_follow_at_a_time_uses_a_state() {
    let operator = with_a_deposit().await;
    let first = operator.start("follow", "follow run.mgf --mesh mesh");
    operator.await_text("follow.log", "no error rate").await;
    assert!(operator.fail("follow run.mgf --mesh mesh --once").contains("another follow is using"));
    drop(first);
    operator.run("follow run.mgf --mesh mesh --once");
}
