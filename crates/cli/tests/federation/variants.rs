//! `spectramesh identify --variants`, against a guarded lab.

use std::fs;

use formats::Composition;
use testbed::mesh::MeshOptions;

use crate::fixture::{Federation, keep_clear_of_midnight, request, spectrum};
use crate::identify::{rows, spectramesh};

const HELD: [&str; 4] = ["LVNELTEFAK", "TVMENFVAFVDK", "HLVDEPQNLIK", "DAFLGSFLYEYSR"];

/// With all its b and y ions. The precursor is so many isotope peaks too heavy.
fn mgf(head: &str, peptide: &str, isotope: f64) -> String {
    let residues = Composition::of(peptide).unwrap().residue_masses();
    let residues = Vec::from_iter(residues.into_iter().flatten());
    let mass = residues.iter().sum::<f64>() + 18.010_565;
    let peaks = String::from_iter((1..residues.len()).map(|cut| {
        let b = residues[..cut].iter().sum::<f64>();
        format!("{:.4} {}\n{:.4} {}\n", b + 1.007_28, 20 + cut, mass - b + 1.007_28, 90 - 5 * cut)
    }));
    let mz = (mass + isotope * 1.003_35) / 2.0 + 1.007_28;
    format!("BEGIN IONS\n{head}\nPEPMASS={mz}\nCHARGE=2+\n{peaks}END IONS\n")
}

#[tokio::test]
async fn variants_come_with_their_shift_site_and_explanations() {
    let options = MeshOptions { labs: 1, guarded: true, ..Default::default() };
    let federation = Federation::with(options).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let library = HELD.map(|it| mgf(&format!("SEQ={it}"), it, 0.0)).concat();
    federation.deposit(0, library.into_bytes()).await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;

    let run = [
        ("substituted", "LVNEVTEFAK", 0.0),
        ("oxidised", "TVM[Oxidation]ENFVAFVDK", 0.0),
        ("heavy", "DAFLGSFLHEYSR", 1.0),
        ("held", "HLVDEPQNLIK", 1.0),
        ("only in the file", "YLYEIAGHPYFYR", 0.0),
    ];
    let run = run.map(|(id, peptide, isotope)| mgf(&format!("TITLE={id}"), peptide, isotope));
    fs::write(work.join("run.mgf"), run.concat()).unwrap();
    fs::write(work.join("p.fasta"), format!(">P1\n{}YLYEIAAHPYFYR\n", HELD.concat())).unwrap();

    let line = "identify run.mgf -o out --fasta p.fasta";
    let output = spectramesh(mesh, work, &format!("{line} --variants --json")).await;
    assert!(output.status.success(), "{output:?}");
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["variants"]["coverage"]["covered"]["lab-0000"], 1);
    let columns = ["id", "peptide", "delta_mass", "site", "explanation", "confident", "proteins"];
    let table = rows(&work.join("out/variants.tsv"));
    let mut found = Vec::from_iter(table.iter().map(|row| columns.map(|it| &*row[it]).join("|")));
    found.sort();
    let expected = [
        "heavy|DAFLGSFLYEYSR|-26.0044|9|Y9->H|true|P1",
        "oxidised|TVMENFVAFVDK|15.9949|3|Oxidation on M3|true|P1",
        "substituted|LVNELTEFAK|-14.0156|5|L5->V|true|P1",
    ];
    assert_eq!(found, expected);

    // The summary still serves to repeat the search, and no earlier table passes for the new run's.
    fs::copy(work.join("out/summary.json"), work.join("first.json")).unwrap();
    let output = spectramesh(mesh, work, &format!("{line} --as-of first.json")).await;
    assert!(output.status.success(), "{output:?}");
    assert!(!work.join("out/variants.tsv").exists());

    for (wrong, advice) in [
        ("identify run.mgf -o other --variants".to_owned(), "--fasta"),
        (format!("{line} --variants --fragment-da 0.5"), "within 0.05 Da"),
    ] {
        let output = spectramesh(mesh, work, &wrong).await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(advice), "{said}");
    }
}

#[tokio::test]
async fn a_budget_that_ends_among_the_variants_does_not_cost_the_first_search_again() {
    keep_clear_of_midnight().await;
    let options = MeshOptions { labs: 2, guarded: true, ..Default::default() };
    let federation = Federation::with(options).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let library = HELD.map(|it| mgf(&format!("SEQ={it}"), it, 0.0)).concat();
    for lab in [0, 1] {
        federation.deposit(lab, library.clone().into_bytes()).await;
    }
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1, 1]).await;
    let held = mgf("TITLE=held", "HLVDEPQNLIK", 0.0).repeat(20);
    fs::write(work.join("run.mgf"), held + &mgf("TITLE=new", "LVNEVTEFAK", 0.0)).unwrap();
    fs::write(work.join("p.fasta"), format!(">P1\n{}\n", HELD.concat())).unwrap();

    let missing_within = async |budget: u64| {
        let line = format!("policy budget {budget} --lab lab-0000");
        assert!(spectramesh(mesh, work, &line).await.status.success());
        let line = "identify run.mgf -o out --fasta p.fasta --variants --json";
        let output = spectramesh(mesh, work, line).await;
        assert!(output.status.success(), "{output:?}");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        [&summary, &summary["variants"]].map(|it| it["coverage"]["missing"].to_string())
    };
    let spent_after_a_first_search = async || {
        assert!(spectramesh(mesh, work, "identify run.mgf -o plain").await.status.success());
        let log = spectramesh(mesh, work, "lab log --lab lab-0000 --json").await.stdout;
        serde_json::from_slice::<api::SearchLog>(&log).unwrap().searchers[0].budget_used
    };
    let (once, twice) = (spent_after_a_first_search().await, spent_after_a_first_search().await);
    let thrice = 2 * twice - once;
    assert_eq!(missing_within(thrice).await, ["{}", r#"{"lab-0000":"declined"}"#]);
    assert_eq!(missing_within(thrice + 10).await, ["{}", "{}"]);
    assert!(!work.join("out/unfinished.jsonl").exists());
}
