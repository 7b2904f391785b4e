//! `lab watch` holds a doubtful file, and `lab approve` answers for it.

use std::fs;

use serde_json::Value;

use crate::operator::*;
use crate::watched_folder::{LAB, deposits_through, library, put, run, spectrum, table, watch};

fn held(operator: &Operator) -> Vec<Value> {
    let output = operator.command("lab approve new --json").output().unwrap();
    let list: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    list["held"].as_array().cloned().unwrap_or_default()
}

/// Until exactly these files wait for an answer.
pub async fn await_held(operator: &Operator, names: &str) {
    let open = async || {
        let open = held(operator).into_iter().filter(|it| it["answer"].is_null());
        Vec::from_iter(open.map(|it| it["file"].as_str().unwrap().to_owned())).join(" ")
    };
    eventually(&format!("{names} are held"), open, |open| open == names).await;
}

pub async fn answer(operator: &Operator, held: &str, approved: &str) {
    await_held(operator, held).await;
    operator.run(&format!("lab approve new {approved}"));
}

/// The lab has withdrawn a file that it never had, so it cannot tell that a library is new.
async fn after_a_withdrawal() -> Operator {
    let operator = Operator::of_labs(1).await;
    operator.run(&format!("withdraw {} --yes {LAB}", blake3::hash(b"forgotten")));
    operator
}

#[tokio::test]
async fn answers_hold_across_restarts_and_a_declined_file_can_still_be_approved() {
    let operator = after_a_withdrawal().await;
    for (name, scan) in [("a.mgf", 1), ("b.mgf", 2), ("c.mgf", 3)] {
        put(&operator, name, library(scan..scan + 1));
    }
    assert!(operator.fail("lab approve new").contains("has not run"));
    let watcher = operator.start("first", &watch());
    await_held(&operator, "a.mgf b.mgf c.mgf").await;
    drop(watcher);

    assert!(operator.fail("lab approve new a.mgf d.mgf").contains("d.mgf is not held"));
    assert!(operator.fail("lab approve new --all").contains("nothing was changed"));
    operator.run("lab approve new new/b.mgf --decline");
    await_held(&operator, "a.mgf c.mgf").await;
    operator.run("lab approve new --all --yes");
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "c.mgf").await, "a.mgf:1 c.mgf:1");
    operator.await_text("watch.out", "b.mgf is left: it was declined").await;

    let digest = blake3::hash(library(2..3).as_bytes()).to_hex();
    operator.run(&format!("lab approve new {}", &digest[..12]));
    assert_eq!(deposits_through(&operator, "b.mgf").await, "a.mgf:1 c.mgf:1 b.mgf:1");
    eventually("the list is empty", async || held(&operator), Vec::is_empty).await;
    assert!(!operator.any_file_holds("new", "b.mgf"), "no name outlasts its question");
}

#[tokio::test]
async fn an_approval_covers_neither_other_bytes_nor_a_later_withdrawal() {
    let operator = after_a_withdrawal().await;
    put(&operator, "a.mgf", library(1..2));
    let watcher = operator.start("first", &watch());
    await_held(&operator, "a.mgf").await;
    drop(watcher);
    operator.run("lab approve new a.mgf");
    put(&operator, "a.mgf", library(1..3));
    let watcher = operator.start("second", &watch());
    await_held(&operator, "a.mgf").await;
    drop(watcher);

    operator.run("lab approve new a.mgf");
    fs::write(operator.path("other.mgf"), library(7..8)).unwrap();
    operator.run(&format!("deposit other.mgf {LAB}"));
    operator.run(&format!("withdraw 2 --yes {LAB}"));
    let _watcher = operator.start("watch", &watch());
    answer(&operator, "a.mgf", "a.mgf").await;
    assert_eq!(deposits_through(&operator, "a.mgf").await, ":1 a.mgf:2");
}

#[tokio::test]
async fn two_copies_that_are_approved_together_are_not_both_deposited() {
    let operator = after_a_withdrawal().await;
    let entries = library(1..2) + &library(2..3).replace("PEPK", "EPPK");
    put(&operator, "a.mgf", entries.clone());
    put(&operator, "b.mgf", entries.replace("200.2", "201.2"));
    let _watcher = operator.start("watch", &watch());
    answer(&operator, "a.mgf b.mgf", "--all --yes").await;
    operator.await_text("watch.out", "the same run as deposit 2.").await;
    await_held(&operator, "b.mgf").await;
    assert_eq!(deposits_through(&operator, "a.mgf").await, "a.mgf:2");
}

#[tokio::test]
async fn a_file_about_which_the_lab_asks_is_held_although_it_was_approved_for_less() {
    let operator = after_a_withdrawal().await;
    put(&operator, "a.mgf", run(1..3));
    put(&operator, "a.tsv", table(1..3));
    let _watcher = operator.start("watch", &watch());
    await_held(&operator, "a.mgf").await;

    // Somebody else has read the same files in another way.
    let (lab, sources) = (&operator.mesh.file.labs[0], held(&operator)[0]["digest"].clone());
    let revision = spectra::Revision::CURRENT.0;
    let url = format!(
        "{}/v1/deposits?name=other&new=true&revision={revision}&sources={}",
        lab.deposit_url,
        sources.as_str().unwrap()
    );
    let (http, limit) = (testbed::http::Http::default(), std::time::Duration::from_secs(60));
    assert_eq!(http.post(&url, &lab.token, library(5..6).into(), limit).await.unwrap().status, 201);
    operator.run("lab approve new a.mgf");
    operator.await_text("watch.out", "approving it WITHDRAWS deposit 2").await;
    assert_eq!(deposits_through(&operator, "other").await, "other:1");
    answer(&operator, "a.mgf", "a.mgf").await;
    operator.await_text("watch.out", "it replaces deposit 2").await;
    assert_eq!(deposits_through(&operator, "a.mgf").await, ":1 a.mgf:2");
}

/// Ten peaks of different heights, written with so many `decimals`, and a table of some `scans`.
fn put_run(operator: &Operator, name: &str, decimals: usize, scans: std::ops::Range<u32>) {
    let peak = |it: u32| format!("{:.decimals$} {it}\n", 100.1234 + f64::from(30 * it));
    let peaks = String::from_iter((1..=10).map(peak));
    put(operator, &format!("{name}.tsv"), table(scans));
    put(operator, &format!("{name}.mgf"), run(1..4).replace("END", &format!("{peaks}END")));
}

#[tokio::test]
async fn a_converted_copy_of_a_live_run_is_held_whatever_its_search_has_found() {
    let operator = Operator::of_labs(1).await;
    put_run(&operator, "run", 4, 1..3);
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "run.mgf: saved").await;
    drop(watcher);

    fs::remove_file(operator.path("new/run.mgf")).unwrap();
    put_run(&operator, "copy", 2, 2..4);
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "run.mgf:2 z.mgf:1");
    await_held(&operator, "copy.mgf").await;
}

#[tokio::test]
async fn a_waiver_ends_the_questions_about_what_is_gone_but_not_about_a_copy() {
    let operator = after_a_withdrawal().await;
    for (name, scans) in [("a.mgf", 1..2), ("b.mgf", 2..3), ("copy.mgf", 0..2)] {
        put(&operator, name, library(scans));
    }
    let watcher = operator.start("first", &watch());
    answer(&operator, "a.mgf b.mgf copy.mgf", "a.mgf --waive").await;
    assert_eq!(deposits_through(&operator, "b.mgf").await, "a.mgf:1 b.mgf:1");
    operator.await_text("first.out", "the same run as deposit 2.").await;
    drop(watcher);

    operator.run(&format!("withdraw 3 --yes {LAB}"));
    put(&operator, "revival.mgf", library(2..4));
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "a.mgf:1 :1 z.mgf:1");
    operator.await_text("watch.out", "the same run as deposit 3 (WITHDRAWN").await;
    answer(&operator, "copy.mgf revival.mgf", "revival.mgf").await;
    deposits_through(&operator, "revival.mgf:2").await;
}

#[tokio::test]
async fn renamed_copies_of_what_was_deposited_by_hand_are_held_and_a_replicate_is_not() {
    let operator = Operator::of_labs(1).await;
    let scan = |injection, scan| spectrum(injection, &format!("SCANS={scan}\nPEPMASS=235.634"));
    let run = |first| scan(first, 1) + &scan(first + 1, 2);
    let library = spectrum(5, "SEQ=PEPK\nPEPMASS=235.634");
    for (name, text) in [
        ("1.mgf", run(1)),
        ("3.mgf", run(3)),
        ("5.mgf", library.clone()),
        ("first.tsv", table(1..2)),
    ] {
        fs::write(operator.path(name), text).unwrap();
    }
    for name in ["1.mgf", "3.mgf"] {
        operator.run(&format!("deposit {name} --identifications first.tsv --skip-ion-check {LAB}"));
    }
    operator.run(&format!("deposit 5.mgf {LAB}"));

    // Another search, which shares no match with the first.
    put(&operator, "a.mgf", run(1));
    put(&operator, "a.tsv", table(2..3));
    // A conversion, which has changed a peak of each spectrum a little.
    put(&operator, "b.mgf", run(3).replace("\n120 ", "\n120.001 "));
    put(&operator, "b.tsv", table(1..2));
    put(&operator, "c.mgf", library.replace('\n', "\r\n"));
    put(&operator, "replicate.mgf", run(6));
    put(&operator, "replicate.tsv", table(1..3));
    let _watcher = operator.start("watch", &watch());
    let before = "1.mgf:1 3.mgf:1 5.mgf:1 replicate.mgf:2";
    assert_eq!(deposits_through(&operator, "replicate.mgf").await, before);
    for number in 2..5 {
        operator.await_text("watch.out", &format!("the same run as deposit {number}.")).await;
    }
    answer(&operator, "a.mgf b.mgf c.mgf", "a.mgf").await;
    assert_eq!(deposits_through(&operator, "a.mgf").await, format!("{before} a.mgf:1"));
    answer(&operator, "b.mgf c.mgf", "c.mgf").await;
    assert_eq!(deposits_through(&operator, "c.mgf").await, format!("{before} a.mgf:1 c.mgf:1"));
}

#[tokio::test]
async fn a_held_copy_names_every_deposit_that_has_its_spectra() {
    let operator = Operator::of_labs(1).await;
    for (name, scans) in [("part.mgf", 1..2), ("whole.mgf", 1..4)] {
        fs::write(operator.path(name), library(scans)).unwrap();
        operator.run(&format!("deposit {name} --beside 2 {LAB}"));
    }
    put(&operator, "copy.mgf", library(1..4) + "\n");
    let _watcher = operator.start("watch", &watch());
    await_held(&operator, "copy.mgf").await;
    let question = held(&operator)[0].to_string();
    assert!(question.contains("deposit 2, deposit 3"), "{question}");
}
