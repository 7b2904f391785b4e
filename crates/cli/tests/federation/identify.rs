//! `spectramesh identify`, against guarded labs.

use std::collections::BTreeSet;
use std::collections::{BinaryHeap, HashMap};
use std::fs;
use std::path::Path;
use std::process::Output;

use api::{IdentifyAnswer, MAX_SEARCH_BODY_BYTES, SearchRequest};
use generator::{LabProfile, QueryMix, World};
use testbed::mesh::MeshOptions;
use testbed::oracle::Deposit;

use crate::fixture::{
    BINARY, Federation, TIMEOUT, eventually, keep_clear_of_midnight, library, request, spectrum,
};

const QUERIES: u64 = 450;

pub async fn spectramesh(mesh: &Path, folder: &Path, line: &str) -> Output {
    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(line.split(' '))
        .arg("--mesh")
        .arg(mesh)
        .current_dir(folder)
        .output()
        .await
        .unwrap()
}

pub fn rows(path: &Path) -> Vec<HashMap<String, String>> {
    let table = fs::read_to_string(path).unwrap();
    let mut lines = table.lines().map(|line| line.split('\t').map(str::to_owned));
    let head: Vec<String> = lines.next().unwrap().collect();
    lines.map(|cells| head.iter().cloned().zip(cells).collect()).collect()
}

fn names_in(folder: &Path) -> String {
    let entries = fs::read_dir(folder).unwrap();
    let mut names: Vec<_> =
        entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names.join(" ")
}

#[tokio::test]
async fn a_run_that_a_budget_cuts_short_goes_on_where_it_stopped() {
    keep_clear_of_midnight().await;
    let options = MeshOptions { labs: 1, guarded: true, ..Default::default() };
    let federation = Federation::with(options).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let world = World::new(5);
    let source = world.lab(0, LabProfile::default()).into();
    federation
        .deposit(0, Deposit::Generated { source, deposit: 1, spectra: 20_000 }.to_mgf())
        .await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;

    let queries =
        world.queries(QueryMix { unheld_share: 0.4, hot_share: 0.6, ..Default::default() });
    let mut run = Vec::new();
    for number in 0..QUERIES {
        formats::mgf::write_query(&mut run, &number.to_string(), &queries.spectrum(number))
            .unwrap();
    }
    fs::write(work.join("run.mgf"), run).unwrap();
    let bare = |number| formats::Composition::of(&queries.peptide(number)).unwrap().sequence;
    fs::write(
        work.join("all.fasta"),
        format!(">all\n{}", String::from_iter((0..QUERIES).map(bare))),
    )
    .unwrap();

    let identify = "identify run.mgf -o out --fasta all.fasta --fdr 0.05 --require-complete --parallel 1 --deadline-ms 30000";
    assert!(spectramesh(mesh, work, "policy budget 500 --lab lab-0000").await.status.success());
    assert_eq!(spectramesh(mesh, work, identify).await.status.code(), Some(3));
    assert!(
        fs::read_to_string(work.join("out/report.html")).unwrap().contains("lab-0000 is missing")
    );

    // What is left of this is too little to search the whole run again.
    assert!(spectramesh(mesh, work, "policy budget 1200 --lab lab-0000").await.status.success());
    let resumed = spectramesh(mesh, work, identify).await;
    assert!(resumed.status.success(), "{}", String::from_utf8_lossy(&resumed.stderr));
    assert_eq!(
        names_in(&work.join("out")),
        "mergeable.jsonl.gz peptides.tsv proteins.tsv psm_utils.tsv psms.pin psms.tsv report.html results.mzid results.mztab results.ssl samples.tsv summary.json"
    );

    let psms = rows(&work.join("out/psms.tsv"));
    let is_right = |psm: &&HashMap<String, String>| {
        psm["peptide"] == queries.peptide(psm["id"].parse().unwrap())
    };
    let (right, wrong): (Vec<_>, Vec<_>) =
        psms.iter().filter(|psm| psm["identified"] == "true").partition(is_right);
    assert!(right.len() >= 150 && wrong.len() * 20 <= right.len(), "{wrong:?}");
    // Decoys do not model two residues in the other order. No other mistake may get through.
    let letters = |peptide: &str| BinaryHeap::from_iter(peptide.bytes()).into_sorted_vec();
    for psm in wrong {
        assert_eq!(letters(&psm["peptide"]), letters(&queries.peptide(psm["id"].parse().unwrap())));
    }
    assert!(psms.iter().filter(|psm| !is_right(psm)).count() >= 20, "there was little to reject");
    assert!(right.iter().all(|psm| psm["proteins"] == "all"));
    assert_eq!(rows(&work.join("out/proteins.tsv")).len(), 1);
}

#[tokio::test]
async fn a_gateway_identifies_the_largest_body_that_it_searches() {
    let federation = Federation::of_labs(1).await;
    let held = spectrum(500.0, &[200.0, 300.0]);
    federation.deposit(0, library("PEPTIDEK", held.clone()).to_mgf()).await;
    let mut large = SearchRequest { deadline_ms: Some(60_000), ..request(held) };
    let searched = federation.search_through(&large, &[1]).await;

    // Peaks without an intensity change no hit.
    let (query, copies) = (&mut large.spectra[0], 20);
    query.mz.resize(165_000, 900.0);
    query.intensity.resize(165_000, 0.0);
    large.spectra = vec![query.clone(); copies];
    let body = serde_json::to_vec(&large).unwrap();
    assert!((MAX_SEARCH_BODY_BYTES * 9 / 10..MAX_SEARCH_BODY_BYTES).contains(&body.len()));
    let file = &federation.mesh.file;
    let (url, token) = (format!("{}/v1/identify", file.gateways[0]), &file.researchers[0].token);
    let identified = eventually("a complete answer", async || {
        let reply = federation.http.post(&url, token, body.clone().into(), TIMEOUT).await.unwrap();
        let text = String::from_utf8_lossy(&reply.body);
        assert!([200, 503].contains(&reply.status), "{text}");
        let answer = serde_json::from_str::<IdentifyAnswer>(&text).ok();
        answer.filter(|it| it.search.coverage.has_all_wanted()).ok_or(text.into_owned())
    })
    .await;
    assert_eq!(identified.search.coverage, searched.coverage);
    assert_eq!(identified.search.results, vec![searched.results[0].clone(); copies]);
    assert_eq!(identified.assessments.len(), copies);
}

/// Writes `run.mgf`, with so many copies of one spectrum.
fn write_run(folder: &Path, spectrum: &spectra::Spectrum, copies: usize) {
    let mut run = Vec::new();
    for number in 0..copies {
        formats::mgf::write_query(&mut run, &number.to_string(), spectrum).unwrap();
    }
    fs::write(folder.join("run.mgf"), run).unwrap();
}

#[tokio::test]
async fn a_resumed_run_keeps_no_match_from_a_withdrawn_deposit() {
    keep_clear_of_midnight().await;
    let options = MeshOptions { labs: 1, guarded: true, ..Default::default() };
    let federation = Federation::with(options).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let succeed = async |line: &str| {
        let output = spectramesh(mesh, work, line).await;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    let held = spectrum(500.0, &[200.0, 300.0]);
    write_run(work, &held, 150);
    federation.deposit(0, library("FIRSTK", held.clone()).to_mgf()).await;
    let elsewhere = request(spectrum(900.0, &[]));
    federation.search_through(&elsewhere, &[1]).await;

    let identify = "identify run.mgf -o out --require-complete --parallel 1 --deadline-ms 30000";
    succeed("policy budget 250 --lab lab-0000").await;
    assert_eq!(spectramesh(mesh, work, identify).await.status.code(), Some(3));
    assert_eq!(rows(&work.join("out/psms.tsv")).len(), 100);

    succeed("withdraw 1 --lab lab-0000 --yes").await;
    federation.deposit_with(0, "name=test&revive=1", library("NEXTK", held).to_mgf()).await;
    succeed("policy budget 10000 --lab lab-0000").await;
    federation.search_through(&elsewhere, &[2]).await;
    succeed(identify).await;
    let psms = rows(&work.join("out/psms.tsv"));
    assert_eq!(Vec::from_iter(psms.iter().map(|psm| &*psm["deposit"])), ["2"; 150]);
}

#[tokio::test]
async fn a_resumed_run_is_partial_if_a_lab_that_it_searched_cannot_be_checked() {
    let federation =
        Federation::with(MeshOptions { labs: 1, guarded: true, ..Default::default() }).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let held = spectrum(500.0, &[200.0, 300.0]);
    write_run(work, &held, 1);
    federation.deposit(0, library("FIRSTK", held.clone()).to_mgf()).await;
    federation.search_through(&request(held.clone()), &[1]).await;
    let exit_code = async |line: &str| spectramesh(mesh, work, line).await.status.code().unwrap();

    // A file that cannot be written ends the run after its last batch.
    let identify = "identify run.mgf -o out --require-complete --deadline-ms 30000";
    fs::create_dir_all(work.join("out/psms.tsv")).unwrap();
    assert_eq!(exit_code(identify).await, 1);
    fs::remove_dir(work.join("out/psms.tsv")).unwrap();
    assert_eq!(exit_code("withdraw 1 --lab lab-0000 --yes").await, 0);
    assert_eq!(exit_code("policy block researcher-0000 --lab lab-0000").await, 0);
    eventually("the block", async || {
        let coverage = federation.search(&request(spectrum(900.0, &[]))).await?.coverage;
        coverage.denies_access("lab-0000").then_some(()).ok_or(format!("{coverage:?}"))
    })
    .await;

    assert_eq!(exit_code(identify).await, 3);
    let read = |file| fs::read_to_string(work.join("out").join(file)).unwrap();
    let summary: serde_json::Value = serde_json::from_str(&read("summary.json")).unwrap();
    assert_eq!(summary["status"], "partial");
    assert_eq!(summary["unchecked_labs"]["lab-0000"], "declined");
    assert_eq!(rows(&work.join("out/psms.tsv"))[0]["status"], "partial");
    for report in ["report.html", "results.mztab"] {
        assert!(read(report).contains("lab-0000 was missing at the end"), "{report}");
    }
}

#[tokio::test]
async fn as_of_repeats_a_search_or_an_identification_with_its_options() {
    let federation = Federation::of_labs(1).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    federation.deposit(0, library("HELDK", spectrum(500.0, &[200.0])).to_mgf()).await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;
    write_run(work, &spectrum(500.0, &[200.3]), 1);

    let options = "--fragment-da 0.5 --deadline-ms 30000";
    let lines = [
        (format!("search run.mgf -o first.json {options}"), "first.json"),
        ("search run.mgf -o again.json --as-of first.json".to_owned(), "again.json"),
        (format!("identify run.mgf -o first --fdr 0.2 {options}"), "first/summary.json"),
        ("identify run.mgf -o again --as-of first/summary.json".to_owned(), "again/summary.json"),
    ];
    for (line, written) in lines {
        let output = spectramesh(mesh, work, &format!("{line} --require-complete")).await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !said.contains("may differ"), "{said}");
        let run: serde_json::Value =
            serde_json::from_slice(&fs::read(work.join(written)).unwrap()).unwrap();
        assert_eq!(run["spectra_with_hits"], 1, "{line}");
        assert!(run.get("settings").is_none_or(|settings| settings["fdr"] == 0.2));
    }
}

#[tokio::test]
#[ignore = "needs real spectra in SPECTRAMESH_DATA"]
async fn real_runs_are_identified_from_other_labs_spectra() {
    let data = Path::new(&std::env::var_os("SPECTRAMESH_DATA").unwrap()).join("federation");
    let (federation, mut deposits) = (Federation::of_labs(1).await, 0);
    for library in fs::read_dir(data.join("labs")).unwrap() {
        deposits = federation.deposit(0, fs::read(library.unwrap().path()).unwrap()).await;
    }
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[deposits]).await;
    let work = tempfile::tempdir().unwrap();
    fs::copy(data.join("queries.mgf.gz"), work.path().join("run.mgf.gz")).unwrap();
    let line = "identify run.mgf.gz -o . --require-complete";
    assert!(spectramesh(federation.mesh.folder.path(), work.path(), line).await.status.success());

    let key = |row: &HashMap<String, String>| identify::peptide_key(&row["peptide"]);
    let known = rows(&data.join("truth.tsv"));
    let truth: HashMap<_, _> = known.iter().map(|row| (&row["title"], key(row))).collect();
    let psms = rows(&work.path().join("psms.tsv"));
    let identified = psms.iter().filter(|psm| psm["identified"] == "true");
    let (right, wrong): (Vec<bool>, _) = identified
        .filter_map(|psm| Some(*truth.get(&psm["id"])? == key(psm)))
        .partition(|is_right| *is_right);
    assert!(right.len() >= 200 && wrong.len() <= 2, "{} right, {} wrong", right.len(), wrong.len());
}

#[tokio::test]
async fn a_command_that_no_lab_answered_fails() {
    let federation =
        Federation::with(MeshOptions { labs: 1, guarded: true, ..Default::default() }).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let held = spectrum(500.0, &[200.0, 300.0]);
    write_run(work, &held, 1);
    federation.deposit(0, library("FIRSTK", held.clone()).to_mgf()).await;
    federation.search_through(&request(held.clone()), &[1]).await;
    let run = async |line: &str| {
        let output = spectramesh(mesh, work, &format!("{line} --deadline-ms 30000")).await;
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let lines =
        ["search run.mgf", "identify run.mgf -o out", "lookup FIRSTK", "follow run.mgf --once"];
    for line in lines {
        assert_eq!(run(line).await.0, 0, "{line}");
    }

    let block = spectramesh(mesh, work, "policy block researcher-0000 --lab lab-0000").await;
    assert!(block.status.success());
    eventually("the block", async || {
        let coverage = federation.search(&request(held.clone())).await?.coverage;
        coverage.denies_access("lab-0000").then_some(()).ok_or(format!("{coverage:?}"))
    })
    .await;
    for line in lines {
        let (code, said) = run(line).await;
        assert!(code == 3 && !said.contains("ion trap"), "{line}: {said}");
    }
    assert!(!work.join("out/unfinished.jsonl").exists());
}

#[tokio::test]
async fn only_its_own_earlier_tables_are_removed_from_the_folder() {
    let federation = Federation::of_labs(1).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    federation.deposit(0, library("HELDK", spectrum(500.0, &[200.0])).to_mgf()).await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;
    write_run(work, &spectrum(500.0, &[200.0]), 1);
    fs::write(work.join("p.fasta"), ">P1\nHELDK\n").unwrap();
    let identify = async |flags: &str| {
        let line = format!("identify run.mgf -o . --deadline-ms 30000{flags}");
        let output = spectramesh(mesh, work, &line).await;
        assert!(output.status.success(), "{output:?}");
    };

    identify(" --fasta p.fasta").await;
    assert!(work.join("proteins.tsv").exists());
    let of_release_3 = r#"<?xml version="1.0" encoding="UTF-8"?>
<MzIdentML xmlns="http://psidev.info/psi/pi/mzIdentML/1.2" id="SpectraMesh" version="1.2.0">
<cvList>"#;
    fs::write(work.join("results.mzid"), of_release_3).unwrap();
    identify("").await;
    assert!(!work.join("proteins.tsv").exists() && !work.join("results.mzid").exists());

    let foreign = [
        ("proteins.tsv", b"proteins\tdescription\tnotes\nP02768\tAlbumin\t5 \xb5g\n".to_vec()),
        ("variants.tsv", Vec::new()),
        ("results.mzid", of_release_3.replace("SpectraMesh", "MS-GF+").into_bytes()),
    ];
    for (name, bytes) in &foreign {
        fs::write(work.join(name), bytes).unwrap();
    }
    identify("").await;
    for (name, bytes) in foreign {
        assert_eq!(fs::read(work.join(name)).ok(), Some(bytes), "{name}");
    }

    // Nor is any replaced.
    for (name, text) in [
        ("proteins.tsv", "proteins\tnotes\n"),
        ("psms.tsv", "file\tid\tpeptide\n"),
        ("peptides.tsv", "peptide\tq_value\n"),
        ("results.mztab", "MTD\tsoftware[1]\t[,, Another, 1]\n"),
        (
            "results.ssl",
            "file\tscan\tcharge\tsequence\tscore-type\tscore\na\t1\t2\tK\tUNKNOWN\t0\n",
        ),
        ("psms.pin", "SpecId\tLabel\tScanNr\n"),
        ("report.html", "<!doctype html>\n<title>Mine</title>"),
        ("summary.json", "{}"),
    ] {
        fs::write(work.join(name), text).unwrap();
        let output = spectramesh(mesh, work, "identify run.mgf -o . --fasta p.fasta").await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(&format!("replace {name}, which")),
            "{said}"
        );
        assert_eq!(fs::read_to_string(work.join(name)).unwrap(), text);
        fs::remove_file(work.join(name)).unwrap();
    }
}

#[tokio::test]
async fn a_protein_is_evidence_of_its_organism_only_beside_a_background() {
    let federation = Federation::of_labs(1).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work, world) = (federation.mesh.folder.path(), work.path(), World::new(5));
    let source = world.lab(0, LabProfile::default()).into();
    federation
        .deposit(0, Deposit::Generated { source, deposit: 1, spectra: 20_000 }.to_mgf())
        .await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;
    let queries =
        world.queries(QueryMix { unheld_share: 0.0, hot_share: 0.6, ..Default::default() });
    let mut run = Vec::new();
    for number in 0..100 {
        formats::mgf::write_query(&mut run, &number.to_string(), &queries.spectrum(number))
            .unwrap();
    }
    fs::write(work.join("run.mgf"), run).unwrap();
    let identify = async |flags: &str| {
        let line = format!("identify run.mgf -o out --fdr 0.5 --require-complete{flags}");
        let output = spectramesh(mesh, work, &line).await;
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
            + &fs::read_to_string(work.join("out/report.html")).unwrap()
    };
    identify("").await;
    let peptides = rows(&work.join("out/peptides.tsv"));
    let identified = peptides.iter().filter(|row| row["identified"] == "true");
    let sequences = identified.filter_map(|row| identify::sequence_of(&row["peptide"]));
    let long = Vec::from_iter(sequences.filter(|it| it.len() > 9).collect::<BTreeSet<_>>());
    fs::write(work.join("virus.fasta"), format!(">conserved\n{}\n>own\n{}\n", long[0], long[1]))
        .unwrap();
    fs::write(work.join("host.fasta"), format!(">host\nAA{}AA\n", long[0].replace('L', "I")))
        .unwrap();
    let groups = || {
        let groups = rows(&work.join("out/proteins.tsv"));
        BTreeSet::from_iter(
            groups.iter().map(|row| format!("{} {}", row["proteins"], row["specificity"])),
        )
    };

    let said = identify(" --fasta virus.fasta").await;
    assert_eq!(said.matches("no evidence of its organism").count(), 2, "{said}");
    assert_eq!(groups(), ["conserved unchecked", "own unchecked"].map(String::from).into());
    identify(" --fasta virus.fasta --background host.fasta").await;
    assert_eq!(groups(), ["own not_in_background".to_owned()].into());
    for row in rows(&work.join("out/psms.tsv")) {
        let is_shared = identify::sequence_of(&row["peptide"]).as_ref() == Some(&long[0]);
        assert_eq!(row["background"] == "host", is_shared, "{row:?}");
    }
}
