//! `spectramesh follow`, across restarts, absences and withdrawals.

use std::path::Path;
use std::process::Stdio;

use api::{NodeRole, SearchLog};
use spectra::{Entry, Spectrum};
use testbed::mesh::MeshOptions;
use testbed::oracle::Deposit;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::fixture::{
    BINARY, Federation, TIMEOUT, eventually, keep_clear_of_midnight, request, spectrum,
};

const WANTED: [&str; 3] = ["LVNELTEFAK", "AFTEVNALEK", "NVATEFLEVTK"];

/// Every singly charged b and y ion.
fn ions_of(peptide: &str) -> Spectrum {
    const PROTON: f64 = 1.007276;
    let masses =
        [71.03711, 129.04259, 147.06841, 128.09496, 113.08406, 114.04293, 101.04768, 99.06841];
    let sum = |part: &str| part.chars().map(|it| masses["AEFKLNTV".find(it).unwrap()]).sum::<f64>();
    let whole = sum(peptide) + 18.01056;
    let b_and_y = |cut| [sum(&peptide[..cut]) + PROTON, whole - sum(&peptide[..cut]) + PROTON];
    spectrum(whole / 2.0 + PROTON, &Vec::from_iter((1..peptide.len()).flat_map(b_and_y)))
}

fn library(peptide: &str, usi: &str) -> Vec<u8> {
    let usi = Some(format!("mzspec:PXD000001:{usi}:scan:1"));
    let entry = Entry { index: 0, peptide: peptide.into(), usi, spectrum: ions_of(peptide) };
    Deposit::Explicit([entry].into()).to_mgf()
}

fn command(federation: &Federation, line: &str) -> Command {
    let (mut command, folder) = (Command::new(BINARY), federation.mesh.folder.path());
    command.args(line.split(' ')).arg("--mesh").arg(folder).current_dir(folder).kill_on_drop(true);
    command
}

/// The exit status of one round, and each match as its peptide and its lab.
async fn round(federation: &Federation) -> (i32, Vec<String>) {
    let line = "follow wanted.mgf --once --json --deadline-ms 30000";
    let output = command(federation, line).output().await.unwrap();
    let matches = String::from_utf8(output.stdout).unwrap();
    let matches = matches.lines().map(|line| {
        let found: serde_json::Value = serde_json::from_str(line).unwrap();
        format!("{} {}", found["peptide"].as_str().unwrap(), found["lab"].as_str().unwrap())
    });
    (output.status.code().unwrap(), matches.collect())
}

async fn start(options: MeshOptions) -> Federation {
    let federation = Federation::with(options).await;
    let mut file = Vec::new();
    for peptide in WANTED {
        formats::mgf::write_query(&mut file, peptide, &ions_of(peptide)).unwrap();
    }
    std::fs::write(federation.mesh.folder.path().join("wanted.mgf"), file).unwrap();
    federation
}

async fn await_counts(federation: &Federation, counts: &[u32]) {
    federation.search_through(&request(spectrum(900.0, &[200.0])), counts).await;
}

#[tokio::test]
async fn each_match_is_printed_once_and_an_absent_labs_when_it_is_back() {
    keep_clear_of_midnight().await;
    let mut federation = start(MeshOptions { labs: 2, guarded: true, ..Default::default() }).await;
    let policy =
        command(&federation, "policy block nobody --ahead --lab lab-0000").output().await.unwrap();
    assert!(policy.status.success(), "{policy:?}");
    federation.deposit(0, library(WANTED[0], "first")).await;
    await_counts(&federation, &[1, 0]).await;
    assert_eq!(round(&federation).await, (0, vec![format!("{} lab-0000", WANTED[0])]));
    let budget_used = async |federation: &Federation| {
        let output = command(federation, "lab log --lab lab-0000 --json").output().await.unwrap();
        serde_json::from_slice::<SearchLog>(&output.stdout).unwrap().searchers[0].budget_used
    };
    let used = budget_used(&federation).await;
    assert_eq!(round(&federation).await, (0, vec![]));
    assert_eq!(budget_used(&federation).await, used, "there was nothing new to search");

    federation.deposit(0, library(WANTED[0], "again")).await;
    federation.deposit(1, library(WANTED[1], "first")).await;
    await_counts(&federation, &[2, 1]).await;
    let absent = federation.node_of_lab(1);
    federation.mesh.kill(&absent);
    assert_eq!(round(&federation).await, (3, vec![]));

    federation.mesh.restart(&absent).unwrap();
    let mut running = command(&federation, "follow wanted.mgf --every 1");
    let mut running = running.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(running.stdout.take().unwrap()).lines();
    let mut next =
        async || tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
    assert!(next().await.starts_with(&format!("{0}: {0}/2", WANTED[1])));
    federation.deposit(0, library(WANTED[2], "first")).await;
    assert!(next().await.starts_with(&format!("{0}: {0}/2", WANTED[2])));
}

#[tokio::test]
async fn a_rival_in_an_old_deposit_counts_until_it_is_withdrawn() {
    let federation = start(MeshOptions { labs: 1, ..Default::default() }).await;
    let swapped = "LVNELETFAK";
    // Without b6 and y4, which would show that the swapped peptide is wrong.
    let (mut wanted, mut file) = (ions_of(WANTED[0]), Vec::new());
    wanted.mz.retain(|mz| ![670, 494].contains(&(*mz as u32)));
    wanted.intensity.truncate(wanted.mz.len());
    formats::mgf::write_query(&mut file, WANTED[0], &wanted).unwrap();
    std::fs::write(federation.mesh.folder.path().join("wanted.mgf"), file).unwrap();
    federation.deposit(0, library(WANTED[0], "first")).await;
    await_counts(&federation, &[1]).await;
    assert_eq!(round(&federation).await.1.len(), 1);
    federation.deposit(0, library(swapped, "first")).await;
    await_counts(&federation, &[2]).await;
    assert_eq!(round(&federation).await, (0, vec![]));

    let lab = &federation.mesh.file.labs[0];
    let url = format!("{}/v1/deposits/1", lab.deposit_url);
    assert_eq!(federation.http.delete(&url, &lab.token, TIMEOUT).await.unwrap().status, 200);
    let matches = eventually("a match", async || {
        let (_, matches) = round(&federation).await;
        if matches.is_empty() { Err("none".to_owned()) } else { Ok(matches) }
    });
    assert_eq!(matches.await, [format!("{swapped} lab-0000")]);
}

#[tokio::test]
async fn a_round_through_a_gateway_that_may_lack_a_member_is_not_complete() {
    let federation = start(MeshOptions { labs: 1, ..Default::default() }).await;
    let nodes = federation.mesh.file.nodes.iter();
    for replica in nodes.filter(|node| node.role == NodeRole::Directory) {
        federation.mesh.pause(&replica.name);
    }
    let is_stale = async || match federation.search(&request(spectrum(900.0, &[]))).await? {
        answer if answer.coverage.stale_members => Ok(()),
        _ => Err("it is fresh".to_owned()),
    };
    eventually("a stale list of members", is_stale).await;
    let line = format!("follow wanted.mgf --once --url {}", federation.mesh.file.gateways[0]);
    let mut follow = Command::new(BINARY);
    follow.args(line.split(' ')).current_dir(federation.mesh.folder.path());
    follow.env("SPECTRAMESH_TOKEN", &federation.mesh.file.researchers[0].token);
    let output = follow.output().await.unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&output.stderr).contains("any lab that has joined"));
}

#[tokio::test]
async fn it_goes_on_when_the_mesh_has_forgotten_a_lab_that_it_searched() {
    let federation = start(MeshOptions { labs: 1, ..Default::default() }).await;
    federation.deposit(0, library(WANTED[0], "first")).await;
    await_counts(&federation, &[1]).await;
    assert_eq!(round(&federation).await.1.len(), 1);
    let state = federation.mesh.folder.path().join("wanted.mgf.follow.json");
    let with_another_lab = std::fs::read_to_string(&state).unwrap().replace("lab-0000", "gone");
    std::fs::write(state, with_another_lab).unwrap();

    federation.deposit(0, library(WANTED[1], "first")).await;
    await_counts(&federation, &[2]).await;
    assert_eq!(round(&federation).await, (0, vec![format!("{} lab-0000", WANTED[1])]));
}

#[tokio::test]
async fn a_number_that_was_given_again_between_two_rounds_is_searched_again() {
    let mut federation = start(MeshOptions { labs: 1, ..Default::default() }).await;
    let backup = tempfile::tempdir().unwrap();
    reboot(&mut federation, |name, data| copy_folder(data, &backup.path().join(name)));
    federation.deposit(0, library(WANTED[0], "first")).await;
    await_counts(&federation, &[1]).await;
    assert_eq!(round(&federation).await.1.len(), 1);

    reboot(&mut federation, |name, data| {
        std::fs::remove_dir_all(data).unwrap();
        copy_folder(&backup.path().join(name), data);
    });
    assert_eq!(federation.deposit(0, library(WANTED[1], "first")).await, 1);
    await_counts(&federation, &[1]).await;
    assert_eq!(round(&federation).await, (0, vec![format!("{} lab-0000", WANTED[1])]));
}

#[tokio::test]
async fn a_saved_search_is_not_taken_for_one_of_the_deposits_that_got_its_numbers() {
    let mut federation = start(MeshOptions { labs: 1, ..Default::default() }).await;
    let backup = tempfile::tempdir().unwrap();
    reboot(&mut federation, |name, data| copy_folder(data, &backup.path().join(name)));
    let run = async |federation: &Federation, line: &str| {
        let line = format!("{line} wanted.mgf --require-complete --deadline-ms 30000");
        let output = command(federation, &line).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    federation.deposit(0, library(WANTED[0], "lost")).await;
    await_counts(&federation, &[1]).await;
    run(&federation, "search -o old.json").await;
    assert!(!run(&federation, "search --json --after old.json").await.contains(":lost:"));
    assert!(!run(&federation, "search --as-of old.json").await.contains("warning"));

    reboot(&mut federation, |name, data| {
        std::fs::remove_dir_all(data).unwrap();
        copy_folder(&backup.path().join(name), data);
    });
    assert_eq!(federation.deposit(0, library(WANTED[1], "new")).await, 1);
    await_counts(&federation, &[1]).await;
    assert!(run(&federation, "search --json --after old.json").await.contains(":new:"));
    assert!(run(&federation, "search --as-of old.json").await.contains("restored since"));
    run(&federation, "identify -o found --after old.json").await;
    let matches = std::fs::read_to_string(federation.mesh.folder.path().join("found/psms.tsv"));
    assert!(matches.unwrap().contains("lab-0000"));
}

#[tokio::test]
async fn a_restart_that_loses_nothing_has_nothing_searched_again() {
    let mut federation = start(MeshOptions { labs: 2, ..Default::default() }).await;
    let search = async |federation: &Federation, flags: &str| {
        let line = format!("search wanted.mgf --require-complete --deadline-ms 30000 {flags}");
        let output = command(federation, &line).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    federation.deposit(0, library(WANTED[0], "kept")).await;
    await_counts(&federation, &[1, 0]).await;
    search(&federation, "-o first.json").await;
    assert_eq!(round(&federation).await.1.len(), 1);

    reboot(&mut federation, |_, _| {});
    await_counts(&federation, &[1, 0]).await;
    let found = search(&federation, "--json --after first.json").await;
    assert!(!found.contains(":kept:") && !found.contains("warning"), "{found}");
    assert!(!search(&federation, "--as-of first.json").await.contains("warning"));
    // If `follow` searched the old deposit again, it would now print that match again.
    let state = federation.mesh.folder.path().join("wanted.mgf.follow.json");
    let mut saved: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&state).unwrap()).unwrap();
    saved["reported"] = serde_json::json!([]);
    std::fs::write(state, saved.to_string()).unwrap();
    assert_eq!(round(&federation).await, (0, vec![]));
}

/// While all nodes are down, `meddle` gets the name and the data folder of each.
fn reboot(federation: &mut Federation, meddle: impl Fn(&str, &Path)) {
    let nodes = federation.mesh.file.nodes.clone();
    nodes.iter().for_each(|node| federation.mesh.kill(&node.name));
    nodes.iter().for_each(|node| meddle(&node.name, &node.data_dir));
    // As if the lab's whole machine went back, so that nothing shows a loss.
    let _ = std::fs::remove_file(federation.mesh.folder.node("lab-0000").join("policy.toml.tip"));
    federation.mesh.restart_all(&Vec::from_iter(nodes.into_iter().map(|node| node.name))).unwrap();
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-Rp").args([from, to]).status().unwrap().success()
    );
}

#[tokio::test]
async fn a_budget_that_lasts_for_one_batch_goes_to_each_in_turn() {
    keep_clear_of_midnight().await;
    let federation = start(MeshOptions { labs: 1, guarded: true, ..Default::default() }).await;
    let mut file = Vec::new();
    for peptide in &WANTED[..2] {
        for _ in 0..api::MAX_IDENTIFY_SPECTRA {
            formats::mgf::write_query(&mut file, peptide, &ions_of(peptide)).unwrap();
        }
    }
    std::fs::write(federation.mesh.folder.path().join("wanted.mgf"), file).unwrap();

    // Each day brings a deposit for both batches. A higher budget stands in for midnight.
    for day in 1..=2 {
        let usi = format!("day{day}");
        federation.deposit(0, [library(WANTED[0], &usi), library(WANTED[1], &usi)].concat()).await;
        await_counts(&federation, &[day]).await;
        let budget = format!("policy budget {} --lab lab-0000", day * 200 + 100);
        assert!(command(&federation, &budget).output().await.unwrap().status.success());
        let found = format!("{} lab-0000", WANTED[day as usize - 1]);
        assert_eq!(round(&federation).await, (3, vec![found]));
    }
}

#[tokio::test]
async fn a_spectrum_without_a_title_is_known_in_another_place_of_the_file() {
    let federation = start(MeshOptions { labs: 1, ..MeshOptions::default() }).await;
    let follow = async |peptides: &[&str]| {
        let mut file = Vec::new();
        for peptide in peptides {
            formats::mgf::write_query(&mut file, "none", &ions_of(peptide)).unwrap();
        }
        let untitled = String::from_utf8(file).unwrap().replace("TITLE=none\n", "");
        std::fs::write(federation.mesh.folder.path().join("wanted.mgf"), untitled).unwrap();
        round(&federation).await.1
    };
    federation.deposit(0, library(WANTED[0], "first")).await;
    federation.deposit(0, library(WANTED[1], "first")).await;
    await_counts(&federation, &[2]).await;
    assert_eq!(follow(&[WANTED[0]]).await, [format!("{} lab-0000", WANTED[0])]);
    assert_eq!(follow(&[WANTED[1], WANTED[0]]).await, [format!("{} lab-0000", WANTED[1])]);
}
