//! A deposit's context lasts as long as the deposit, and no longer.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use api::{QuerySpectrum, SearchAnswer, SearchRequest};
use net::wan::{Cut, Faults};
use testbed::mesh::MeshOptions;
use testbed::oracle::{Deposit, Oracle};

use crate::lab::*;

/// No other file of a mesh holds this.
const TISSUE: &str = "left-nostril-of-jane";

/// Deposit `n` is the file of seed `n`. Only the first two are human.
async fn lab_of(lab_replicas: u32) -> Lab {
    let options = MeshOptions { lab_replicas, network_faults: true, ..MeshOptions::default() };
    let lab = Lab::with(options).await;
    let first = format!("organism=NCBITaxon:9606&tissue={TISSUE}");
    for (seed, context) in (1..).zip([&first, "organism=Homo+sapiens", "organism=mouse", ""]) {
        lab.curator(LAB).save(&format!("name={seed}.mgf&{context}"), file(seed)).await;
    }
    lab
}

fn request(condition: Option<&str>) -> SearchRequest {
    let sample = (1..=4).flat_map(|seed| entries(seed).into_iter().step_by(20));
    SearchRequest {
        spectra: sample.map(|entry| QuerySpectrum::new("query", entry.spectrum)).collect(),
        precursor_da: Some(30.0),
        filter: condition.map(|it| api::parse_filter([it]).unwrap()),
        context: Some(true),
        ..SearchRequest::default()
    }
}

/// The first answer that covers the lab must be exact over just these deposits.
async fn assert_humans(lab: &Lab, deposits: &[u32]) -> SearchAnswer {
    let request = request(Some("organism=human"));
    let answer = eventually(async || match lab.ask(&request).await? {
        answer if answer.coverage.covered.get(LAB) == Some(&4) => Ok(answer),
        answer => Err(format!("{:?}", answer.coverage)),
    });
    let (answer, mut oracle) = (answer.await, Oracle::default());
    for seed in 1..=4 {
        let kept = if deposits.contains(&seed) { entries(seed) } else { Vec::new() };
        oracle.insert(LAB, seed, Deposit::Explicit(kept.into()));
    }
    let hits = Vec::from_iter(answer.results.iter().map(|result| result.hits.clone()));
    assert_eq!(hits, oracle.answer(&request, &answer.coverage));
    let shown = answer.deposits[LAB].keys().map(|deposit| deposit.parse::<u32>().unwrap());
    assert_eq!(Vec::from_iter(shown), deposits);
    answer
}

async fn correct(curator: &Curator, flags: &str) {
    let output = curator.command(&format!("lab context {flags}")).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn traces(path: &Path) -> Vec<PathBuf> {
    if path.is_dir() {
        let files = fs::read_dir(path).into_iter().flatten().flatten();
        return files.flat_map(|file| traces(&file.path())).collect();
    }
    let has_it = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(TISSUE);
    Vec::from_iter(has_it.then(|| path.to_owned()))
}

#[tokio::test]
async fn a_correction_outlasts_an_old_disk_a_lost_one_and_the_same_file_sent_again() {
    let mut lab = lab_of(1).await;
    let (curator, old_disk) = (lab.curator(LAB), lab.back_up(LAB));
    assert_humans(&lab, &[1, 2]).await;
    correct(&curator, "2 --organism rat").await;
    correct(&curator, "1 4 --organism human --origin clinical").await;
    let answer = assert_humans(&lab, &[1, 4]).await;
    assert_eq!(answer.deposits[LAB]["1"]["tissue"], TISSUE);

    lab.reboot(LAB, old_disk);
    assert_humans(&lab, &[1, 4]).await;
    lab.reboot(LAB, wipe);
    let receipt = curator.save("name=2.mgf&organism=human", file(2)).await;
    assert_eq!(receipt.context["organism"], "rat");
    assert!(receipt.warnings.iter().any(|warning| warning.contains("lab context")));
    for seed in [1, 3, 4] {
        curator.deposit(seed).await;
    }
    assert_eq!(assert_humans(&lab, &[1, 4]).await.deposits, answer.deposits);
}

#[tokio::test]
async fn a_restored_directory_is_given_a_correction_back() {
    let mut lab = lab_of(1).await;
    let (backup, old_disk) = (lab.back_up_directory(), lab.back_up(LAB));
    correct(&lab.curator(LAB), "3 --organism human").await;
    lab.restore_directory(backup);
    assert_humans(&lab, &[1, 2, 3]).await;

    correct(&lab.curator(LAB), "2 --organism rat").await;
    lab.reboot(LAB, old_disk);
    assert_humans(&lab, &[1, 3]).await;
}

#[tokio::test]
async fn a_node_that_may_have_missed_a_correction_filters_nothing_and_shows_no_context() {
    let mut lab = lab_of(3).await;
    lab.curator(NODES[2]).await_holding(4).await;
    let [third, others] =
        [&NODES[2..], &NODES[..2]].map(|it| Vec::from_iter(it.iter().map(|it| it.to_string())));
    let cuts =
        vec![Cut { from: third.clone(), to: others.clone() }, Cut { from: others, to: third }];
    Faults { cuts, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    correct(&lab.curator(LAB), "2 --organism rat").await;
    NODES[..2].iter().for_each(|node| lab.mesh.kill(node));

    let unfiltered = eventually(async || match lab.ask(&request(None)).await? {
        answer if answer.coverage.covered.contains_key(LAB) => Ok(answer),
        answer => Err(format!("{:?}", answer.coverage)),
    });
    let unfiltered = unfiltered.await;
    assert!(unfiltered.deposits.is_empty() && !unfiltered.results[0].hits.is_empty());
    let filtered = eventually(async || lab.ask(&request(Some("organism=human"))).await).await;
    assert!(filtered.coverage.missing.contains_key(LAB));

    Faults::default().save(&lab.mesh.folder.faults()).unwrap();
    lab.mesh.restart(NODES[1]).unwrap();
    assert_humans(&lab, &[1]).await;
}

#[tokio::test]
async fn only_the_labs_ledgers_hold_a_context_and_a_withdrawal_erases_it() {
    let mut lab = lab_of(2).await;
    assert_humans(&lab, &[1, 2]).await;
    let mut found = traces(&lab.root());
    found.sort();
    assert_eq!(found, [0, 1].map(|node| lab.data(NODES[node]).join("ledger")));

    let old_disk = lab.back_up(NODES[1]);
    lab.curator(LAB).client().withdraw(1, None).await.unwrap();
    assert_eq!(traces(&lab.root()), [] as [PathBuf; 0]);
    lab.reboot(NODES[1], old_disk);
    eventually(async || match &traces(&lab.root())[..] {
        [] => Ok(()),
        left => Err(format!("{left:?}")),
    })
    .await;
    assert!(lab.curator(NODES[1]).list().await.deposits[0].context.is_empty());
    assert_humans(&lab, &[2]).await;
}

#[tokio::test]
async fn a_withdrawn_context_does_not_stay_in_a_ledger_that_was_never_renamed() {
    let mut lab = lab_of(1).await;
    let copy = lab.data(LAB).join(".ledger.a1B2c3");
    let ledger = fs::read(lab.data(LAB).join("ledger")).unwrap();
    fs::write(&copy, &ledger).unwrap();
    lab.curator(LAB).client().withdraw(1, None).await.unwrap();
    assert_eq!(traces(&lab.root()), [] as [PathBuf; 0], "after a write that failed");

    lab.mesh.kill(LAB);
    fs::write(&copy, &ledger).unwrap();
    lab.mesh.restart(LAB).unwrap();
    assert_humans(&lab, &[2]).await;
    assert_eq!(traces(&lab.root()), [] as [PathBuf; 0], "after a write that was killed");
}

#[tokio::test]
async fn contexts_that_wait_for_the_directory_keep_no_other_upload_from_being_read() {
    let lab = lab_of(1).await;
    let cuts = vec![Cut { from: vec![LAB.into()], to: DIRECTORY.map(String::from).into() }];
    Faults { cuts, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
    let (curator, pause) = (lab.curator(LAB), || tokio::time::sleep(Duration::from_secs(1)));
    pause().await;

    let waiting = |seed| curator.post("name=waits.mgf&organism=human", file(seed));
    let faulty = async {
        pause().await;
        curator.post("name=faulty.mgf", faulty_file(7)).await.unwrap().status
    };
    tokio::select! {
        biased;
        _ = waiting(5) => panic!("the faulty file had to wait for a parser"),
        _ = waiting(6) => panic!("the faulty file had to wait for a parser"),
        status = faulty => assert_eq!(status, 400),
    }
}
