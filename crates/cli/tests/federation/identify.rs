//! `spectramesh identify`, against guarded labs.

use std::collections::{BinaryHeap, HashMap};
use std::fs;
use std::path::Path;
use std::process::Output;

use generator::{LabProfile, QueryMix, World};
use testbed::mesh::MeshOptions;
use testbed::oracle::Deposit;

use crate::fixture::{BINARY, Federation, request, spectrum};

const QUERIES: u64 = 450;

async fn spectramesh(mesh: &Path, folder: &Path, line: &str) -> Output {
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

fn rows(path: &Path) -> Vec<HashMap<String, String>> {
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
        "peptides.tsv proteins.tsv psms.pin psms.tsv report.html results.mztab summary.json"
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
