//! `lab watch` runs unattended, and must end up with each run exactly once, and whole.

use std::fs;
use std::process::Stdio;

use api::DepositList;

use crate::held_files::{answer, await_held};
use crate::operator::*;

pub const LAB: &str = "--mesh mesh --lab lab-0000";

pub fn watch() -> String {
    format!("lab watch new --settle 0 --retry-for 0 --skip-ion-check {LAB}")
}

pub fn run(scans: std::ops::Range<u32>) -> String {
    let spectrum = |scan| {
        format!("BEGIN IONS\nSCANS={scan}\nPEPMASS=235.634\nCHARGE=2+\n200.{scan} 5\nEND IONS\n")
    };
    scans.map(spectrum).collect()
}

pub fn library(scans: std::ops::Range<u32>) -> String {
    run(scans).replace("CHARGE", "SEQ=PEPK\nCHARGE")
}

pub fn table(scans: std::ops::Range<u32>) -> String {
    let rows = String::from_iter(scans.map(|scan| format!("{scan}\tPEPK\t0\n")));
    format!("scan\tpeptide\tq-value\n{rows}")
}

/// The file appears in one step, so that it need not settle.
pub fn put(operator: &Operator, name: &str, text: String) {
    fs::create_dir_all(operator.path("new")).unwrap();
    fs::write(operator.path("draft"), text).unwrap();
    fs::rename(operator.path("draft"), operator.path("new").join(name)).unwrap();
}

/// Waits until the last deposit is of this file, and gives each as `NAME:SPECTRA`.
pub async fn deposits_through(operator: &Operator, last: &str) -> String {
    let list = async || {
        let list = operator.run(&format!("lab deposits --json {LAB}"));
        let DepositList { deposits, .. } = serde_json::from_str(&list).unwrap();
        let watched = deposits.iter().skip(1).map(|it| format!("{}:{}", it.name, it.spectra));
        Vec::from_iter(watched).join(" ")
    };
    eventually(last, list, |all| all.contains(last)).await
}

/// The copies of the live deposit 2 and of the withdrawn deposit 3 are known.
async fn await_links(operator: &Operator) {
    operator.await_text("watch.out", "the same run as deposit 2.").await;
    operator.await_text("watch.out", "the same run as deposit 3 (WITHDRAWN").await;
}

#[tokio::test]
async fn a_file_that_is_cut_and_deleted_while_its_upload_waits_is_not_sent() {
    let mut operator = Operator::of_labs(1).await;
    fs::create_dir(operator.path("new")).unwrap();
    let _watch =
        operator.start("watch", &format!("lab watch new --settle 0 --retry-for 600 {LAB}"));
    operator.await_text("watch.out", "Watching").await;
    operator.mesh.kill("lab-0000");
    put(&operator, "a.mgf", library(1..4));
    operator.await_text("watch.log", "trying again").await;

    fs::write(operator.path("new/a.mgf"), library(1..2)).unwrap();
    fs::remove_file(operator.path("new/a.mgf")).unwrap();
    operator.mesh.restart("lab-0000").unwrap();
    put(&operator, "b.mgf", library(5..9));
    assert_eq!(deposits_through(&operator, "b.mgf").await, "b.mgf:4");

    put(&operator, "a.mgf", library(1..4));
    assert_eq!(deposits_through(&operator, "a.mgf").await, "b.mgf:4 a.mgf:3");
}

#[tokio::test]
async fn a_run_gets_the_rows_that_were_added_while_its_upload_waited() {
    let mut operator = Operator::of_labs(1).await;
    fs::create_dir(operator.path("new")).unwrap();
    let rows = "source name\tcharacteristics[disease]\tcomment[data file]\ns1\tnormal\ta.raw\n";
    fs::write(operator.path("sdrf.tsv"), rows).unwrap();
    let line = format!("lab watch new --settle 0 --retry-for 600 --sdrf sdrf.tsv {LAB}");
    let _watch = operator.start("watch", &line);
    operator.await_text("watch.out", "Watching").await;
    operator.mesh.kill("lab-0000");
    put(&operator, "a.mgf", library(1..4));
    operator.await_text("watch.log", "trying again").await;

    fs::write(operator.path("sdrf.tsv"), format!("{rows}s2\tmalaria\ta.raw\n")).unwrap();
    operator.mesh.restart("lab-0000").unwrap();
    operator.await_text("watch.out", "malaria").await;
}

#[tokio::test]
async fn a_run_is_deposited_once_whichever_of_its_tables_remain() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "run7.mgf", run(1..5));
    put(&operator, "run7.comet.txt", table(1..4));
    put(&operator, "run7.tsv", table(1..3));
    let watcher = operator.start("watch", &watch());
    operator.await_text("watch.out", "run7.mgf: saved").await;
    fs::remove_file(operator.path("new/run7.comet.txt")).unwrap();
    put(&operator, "y.mgf", library(5..6));
    assert_eq!(deposits_through(&operator, "y.mgf").await, "run7.mgf:3 y.mgf:1");

    drop(watcher);
    put(&operator, "run7.better.tsv", table(1..5));
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "run7.mgf:3 y.mgf:1 z.mgf:1");
    await_held(&operator, "run7.mgf").await;
    operator.await_text("watch.out", "the same run as deposit 2.").await;
}

#[tokio::test]
async fn a_run_that_was_refused_for_want_of_a_table_is_deposited_with_it() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "run7.mgf", run(1..5));
    let _watch = operator.start("watch", &watch());
    operator.await_text("watch.log", "is left until it changes").await;
    put(&operator, "run7.tsv", table(1..3));
    assert_eq!(deposits_through(&operator, "run7.mgf").await, "run7.mgf:2");
}

#[tokio::test]
async fn a_run_is_deposited_once_a_fault_of_this_machine_has_passed() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "run7.mgf", run(1..5));
    put(&operator, "run7.tsv", table(1..3));
    let (mut command, log) = (operator.command(&watch()), fs::File::create(operator.path("log")));
    command.env("TMPDIR", operator.path("tmp")).stdout(Stdio::null()).stderr(log.unwrap());
    let _watch = Background(command.spawn().unwrap());
    let said = operator.await_text("log", "tried again").await;
    assert!(said.contains("temporary file") && !said.contains("until it changes"), "{said}");
    fs::create_dir(operator.path("tmp")).unwrap();
    assert_eq!(deposits_through(&operator, "run7.mgf").await, "run7.mgf:2");
}

#[tokio::test]
async fn it_waits_for_a_lab_that_is_down_when_it_starts() {
    let mut operator = Operator::of_labs(1).await;
    put(&operator, "a.mgf", library(1..3));
    operator.mesh.kill("lab-0000");
    let mut watcher = operator.start("watch", &watch());
    let said = operator.await_text("watch.log", "could not be reached").await;
    assert!(!said.contains("gave up") && watcher.0.try_wait().unwrap().is_none(), "{said}");
    operator.mesh.restart("lab-0000").unwrap();
    assert_eq!(deposits_through(&operator, "a.mgf").await, "a.mgf:2");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn it_goes_on_when_its_log_cannot_grow() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "a.mgf", run(1..3));
    put(&operator, "b.mgf", run(3..6));
    put(&operator, "b.tsv", table(3..5));
    put(&operator, "c.mgf", library(6..7));
    let full = || fs::File::create("/dev/full").unwrap();
    let watcher = operator.command(&watch()).stdout(full()).stderr(full()).spawn();
    let _watcher = Background(watcher.unwrap());
    assert_eq!(deposits_through(&operator, "c.mgf").await, "b.mgf:2 c.mgf:1");
}

/// Neither is in this folder's state, so only the lab's list can tell.
#[tokio::test]
async fn a_run_that_an_earlier_release_read_otherwise_is_neither_repeated_nor_revived() {
    let operator = Operator::of_labs(1).await;
    let run = |scan: u32| run(scan..scan + 1).replace("235.634", "270.655");
    for (name, scan) in [("a", 1), ("b", 2), ("c", 3)] {
        put(&operator, &format!("{name}.mgf"), run(scan));
        put(&operator, &format!("{name}.tsv"), table(scan..scan + 1).replace("K", "K[+70.0419]"));
    }
    // A name gives the bytes that the bare mass once gave.
    fs::write(operator.path("old.tsv"), table(1..3).replace("K", "K[Crotonaldehyde]")).unwrap();
    for name in ["a", "b"] {
        operator.run(&format!(
            "deposit new/{name}.mgf --identifications old.tsv --skip-invalid --skip-ion-check {LAB}"
        ));
    }
    operator.run(&format!("withdraw 3 --yes {LAB}"));

    let _watch = operator.start("watch", &watch());
    operator.await_text("watch.out", "the same run as deposit 2.").await;
    assert_eq!(deposits_through(&operator, "c.mgf").await, "a.mgf:1 :1 c.mgf:1");
    await_held(&operator, "a.mgf b.mgf").await;
}

#[tokio::test]
async fn a_state_that_comes_with_its_share_is_read_before_the_first_run_is_judged() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "run7.mgf", run(1..5));
    put(&operator, "run7.comet.txt", table(1..3));
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "run7.mgf: saved").await;
    drop(watcher);
    put(&operator, "run7.tsv", table(1..4));
    put(&operator, "z.mgf", library(6..7));

    fs::rename(operator.path("new"), operator.path("share")).unwrap();
    fs::create_dir(operator.path("mount point")).unwrap();
    let mount = |folder: &str| {
        std::os::unix::fs::symlink(folder, operator.path("link")).unwrap();
        fs::rename(operator.path("link"), operator.path("new")).unwrap();
    };
    mount("mount point");
    let _watcher = operator.start("watch", &watch());
    operator.await_text("watch.out", "Watching").await;
    mount("share");
    assert_eq!(deposits_through(&operator, "z.mgf").await, "run7.mgf:2 z.mgf:1");
}

#[tokio::test]
async fn a_copy_in_another_format_is_known_under_a_new_name() {
    let operator = Operator::of_labs(1).await;
    // 200.0 at an intensity of 5 in `kept`, and of 6 in `withdrawn`.
    for (name, scan, peak) in [("kept", 1, "Q0gAAECgAAA="), ("withdrawn", 2, "Q0gAAEDAAAA=")] {
        let mzxml = format!(
            r#"<mzXML><scan num="{scan}" msLevel="2"><precursorMz precursorCharge="2">235.634
            </precursorMz><peaks precision="32">{peak}</peaks></scan></mzXML>"#
        );
        put(&operator, &format!("{name}.mzXML"), mzxml);
        put(&operator, &format!("{name}.mgf"), run(scan..scan + 1));
        put(&operator, &format!("{name}.tsv"), table(scan..scan + 1));
    }
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "withdrawn.mzXML: saved").await;
    drop(watcher);
    operator.run(&format!("withdraw 3 --yes {LAB}"));

    let path = |name: &str| operator.path("new").join(name);
    for name in ["kept.mgf", "kept.tsv", "withdrawn.mgf", "withdrawn.tsv"] {
        fs::rename(path(name), path(&format!("2027_{name}"))).unwrap();
    }
    for name in ["kept.mzXML", "withdrawn.mzXML"] {
        fs::remove_file(path(name)).unwrap();
    }
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    await_held(&operator, "2027_kept.mgf 2027_withdrawn.mgf").await;
    assert_eq!(deposits_through(&operator, "z.mgf").await, "kept.mzXML:1 :1 z.mgf:1");
    await_links(&operator).await;
}

#[tokio::test]
async fn a_new_file_is_deposited_under_the_name_of_a_run_whose_table_is_gone() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "qc.mgf", run(1..5));
    put(&operator, "qc.tsv", table(1..3));
    let _watcher = operator.start("watch", &watch());
    operator.await_text("watch.out", "qc.mgf: saved").await;
    fs::remove_file(operator.path("new/qc.tsv")).unwrap();
    put(&operator, "qc.mgf", library(5..8));
    put(&operator, "y.mgf", library(8..9));
    deposits_through(&operator, "y.mgf").await;
    answer(&operator, "qc.mgf", "qc.mgf").await;
    assert_eq!(deposits_through(&operator, "qc.mgf:3").await, "qc.mgf:2 y.mgf:1 qc.mgf:3");
}

#[tokio::test]
async fn another_runs_table_is_refused_whole_even_if_faulty_entries_may_be_skipped() {
    let operator = Operator::of_labs(1).await;
    // In a and b only the first match fits. Most of c is absent, and one of its three is faulty.
    let other = |scans| run(scans).replace("235.634", "500");
    put(&operator, "a.mgf", run(1..2) + &other(2..4));
    put(&operator, "a.tsv", table(1..4));
    put(&operator, "b.mgf", run(4..5) + &other(5..7));
    let with_precursors = table(4..7).replace("value\n", "value\tprecursor_mz\n");
    put(&operator, "b.tsv", with_precursors.replace("0\n", "0\t235.634\n"));
    put(&operator, "c.mgf", run(7..9) + &other(9..10));
    put(&operator, "c.tsv", table(1..20));

    let _watcher = operator.start("watch", &format!("{} --skip-invalid", watch()));
    assert_eq!(deposits_through(&operator, "c.mgf").await, "c.mgf:2");
    let said = operator.await_text("watch.log", "b.mgf is left").await;
    assert_eq!(said.matches("2 contradict them").count(), 2, "{said}");
}

/// One peak, at 200.0 with an intensity of 5.
fn mzxml(scan: u32) -> String {
    format!(
        r#"<mzXML><scan num="{scan}" msLevel="2"><precursorMz precursorCharge="2">235.634
        </precursorMz><peaks precision="32">Q0gAAECgAAA=</peaks></scan></mzXML>"#
    )
}

#[tokio::test]
async fn a_renamed_run_is_known_when_another_format_is_put_beside_it() {
    let operator = Operator::of_labs(1).await;
    for (name, scan) in [("kept", 1), ("withdrawn", 2)] {
        put(&operator, &format!("{name}.mgf"), run(scan..scan + 1));
        put(&operator, &format!("{name}.tsv"), table(scan..scan + 1));
    }
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "withdrawn.mgf: saved").await;
    drop(watcher);
    operator.run(&format!("withdraw 3 --yes {LAB}"));

    let path = |name: &str| operator.path("new").join(name);
    for name in ["kept.mgf", "kept.tsv", "withdrawn.mgf", "withdrawn.tsv"] {
        fs::rename(path(name), path(&format!("2027_{name}"))).unwrap();
    }
    put(&operator, "2027_kept.mzXML", mzxml(1));
    put(&operator, "2027_withdrawn.mzXML", mzxml(2));
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    await_held(&operator, "2027_kept.mzXML 2027_withdrawn.mzXML").await;
    assert_eq!(deposits_through(&operator, "z.mgf").await, "kept.mgf:1 :1 z.mgf:1");
    await_links(&operator).await;
}

#[tokio::test]
async fn a_new_run_that_waited_under_an_old_name_is_deposited_under_its_own() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "qc.mgf", run(1..2));
    put(&operator, "qc.tsv", table(1..2));
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "qc.mgf: saved").await;
    let path = |name: &str| operator.path("new").join(name);
    for name in ["qc.mgf", "qc.tsv"] {
        fs::remove_file(path(name)).unwrap();
    }
    put(&operator, "qc.mzXML", mzxml(2));
    operator.await_text("first.out", "qc.mzXML is left").await;
    drop(watcher);

    fs::rename(path("qc.mzXML"), path("tuesday.mzXML")).unwrap();
    put(&operator, "tuesday.tsv", table(2..3));
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "qc.mgf:1 z.mgf:1");
    answer(&operator, "tuesday.mzXML", "tuesday.mzXML").await;
    assert_eq!(deposits_through(&operator, "tuesday").await, "qc.mgf:1 z.mgf:1 tuesday.mzXML:1");
}

#[tokio::test]
async fn a_new_run_that_lay_beside_an_old_one_is_deposited_under_its_own_name() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "qc.mgf", run(1..2).replace("235.634", "500"));
    put(&operator, "qc.mzXML", mzxml(1));
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "qc.mzXML is left").await;
    operator.await_text("first.log", "qc.mgf is left until it changes").await;
    drop(watcher);

    let path = |name: &str| operator.path("new").join(name);
    fs::rename(path("qc.mzXML"), path("monday.mzXML")).unwrap();
    fs::rename(path("qc.mgf"), path("tuesday.mgf")).unwrap();
    put(&operator, "monday.tsv", table(1..2));
    put(&operator, "tuesday.tsv", table(1..2).replace("PEPK", "PEPK[+528.732]"));
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "monday.mzXML:1 z.mgf:1");
    answer(&operator, "tuesday.mgf", "tuesday.mgf").await;
    assert_eq!(
        deposits_through(&operator, "tuesday").await,
        "monday.mzXML:1 z.mgf:1 tuesday.mgf:1"
    );
}

#[tokio::test]
async fn a_renamed_run_that_waited_alone_is_known_in_the_format_that_replaces_it() {
    let operator = Operator::of_labs(1).await;
    let runs = [("kept", 1), ("withdrawn", 2)];
    put(&operator, "kept.mzXML", mzxml(1));
    // With an intensity of 6, so that it is another deposit.
    put(&operator, "withdrawn.mzXML", mzxml(2).replace("ECg", "EDA"));
    for (name, scan) in runs {
        put(&operator, &format!("{name}.tsv"), table(scan..scan + 1));
    }
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "withdrawn.mzXML: saved").await;
    drop(watcher);
    operator.run(&format!("withdraw 3 --yes {LAB}"));

    let path = |name: String| operator.path("new").join(name);
    for (name, _) in runs {
        fs::remove_file(path(format!("{name}.tsv"))).unwrap();
        fs::rename(path(format!("{name}.mzXML")), path(format!("2027_{name}.mzXML"))).unwrap();
    }
    let watcher = operator.start("second", &watch());
    operator.await_text("second.out", "2027_withdrawn.mzXML is left").await;
    drop(watcher);

    for (name, scan) in runs {
        fs::remove_file(path(format!("2027_{name}.mzXML"))).unwrap();
        put(&operator, &format!("2027_{name}.mgf"), run(scan..scan + 1));
        put(&operator, &format!("2027_{name}.tsv"), table(scan..scan + 1));
    }
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    await_held(&operator, "2027_kept.mgf 2027_withdrawn.mgf").await;
    assert_eq!(deposits_through(&operator, "z.mgf").await, "kept.mzXML:1 :1 z.mgf:1");
    await_links(&operator).await;
}

/// Twelve peaks whose heights differ from one injection to the next, with these header lines.
pub fn spectrum(injection: u32, headers: &str) -> String {
    let peak = |it: u32| format!("{} {}\n", 100 + 20 * it, 100 + it * it * (7 + injection) % 83);
    format!("BEGIN IONS\n{headers}\nCHARGE=2+\n{}END IONS\n", String::from_iter((1..13).map(peak)))
}

#[tokio::test]
async fn a_copy_that_never_lay_beside_its_run_is_held_after_a_withdrawal() {
    let operator = Operator::of_labs(1).await;
    for (name, injection) in [("kept", 1), ("withdrawn", 2)] {
        put(&operator, &format!("{name}.mgf"), spectrum(injection, "SCANS=1\nPEPMASS=235.634"));
        put(&operator, &format!("{name}.tsv"), table(1..2));
    }
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "withdrawn.mgf: saved").await;
    drop(watcher);
    operator.run(&format!("withdraw 3 --yes {LAB}"));

    for name in ["kept.mgf", "kept.tsv", "withdrawn.mgf", "withdrawn.tsv"] {
        fs::remove_file(operator.path("new").join(name)).unwrap();
    }
    for (name, injection) in [("a", 1), ("b", 2), ("replicate", 3)] {
        put(&operator, &format!("{name}.mgf"), spectrum(injection, "SCANS=7\nPEPMASS=235.635"));
        put(&operator, &format!("{name}.tsv"), table(7..8));
    }
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "kept.mgf:1 :1 replicate.mgf:1 z.mgf:1");
    await_held(&operator, "a.mgf b.mgf").await;
    await_links(&operator).await;
}

#[tokio::test]
async fn a_library_that_has_grown_is_deposited_under_its_new_name() {
    let operator = Operator::of_labs(1).await;
    let entry = |injection| spectrum(injection, "SEQ=PEPK\nPEPMASS=235.634");
    put(&operator, "v1.mgf", (1..4).map(entry).collect());
    put(&operator, "v2.mgf", (1..5).map(entry).collect());
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    assert_eq!(deposits_through(&operator, "z.mgf").await, "v1.mgf:3 z.mgf:1");
    answer(&operator, "v2.mgf", "v2.mgf").await;
    assert_eq!(deposits_through(&operator, "v2.mgf").await, "v1.mgf:3 z.mgf:1 v2.mgf:4");
}

#[tokio::test]
async fn runs_that_came_in_an_outage_are_deposited_once_although_they_have_other_tables_now() {
    let mut operator = Operator::of_labs(1).await;
    put(&operator, "a.mgf", library(9..10));
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "a.mgf: saved").await;
    operator.mesh.kill("lab-0000");
    put(&operator, "bare.mgf", run(1..5));
    operator.await_text("first.log", "bare.mgf will be tried again").await;
    // The run must never be seen without its table.
    put(&operator, "run7.tsv", table(5..7));
    operator.await_text("first.out", "run7.tsv is left").await;
    put(&operator, "run7.mgf", run(5..9));
    operator.await_text("first.log", "run7.mgf will be tried again").await;
    drop(watcher);

    fs::rename(operator.path("new/bare.mgf"), operator.path("new/renamed.mgf")).unwrap();
    put(&operator, "renamed.tsv", table(1..4));
    put(&operator, "run7.better.tsv", table(5..9));
    put(&operator, "z.mgf", library(11..12));
    operator.mesh.restart("lab-0000").unwrap();
    let _watcher = operator.start("watch", &watch());
    deposits_through(&operator, "renamed.mgf").await;
    deposits_through(&operator, "z.mgf").await;
    let all = deposits_through(&operator, "run7.mgf").await;
    let mut all = Vec::from_iter(all.split(' '));
    all.sort_unstable();
    assert_eq!(all, ["a.mgf:1", "renamed.mgf:3", "run7.mgf:4", "z.mgf:1"]);
}

/// A new mesh with the same lab is like a backup from before the deposit.
#[tokio::test]
async fn a_run_that_the_lab_has_forgotten_is_held_since_it_may_have_been_withdrawn() {
    let before = Operator::of_labs(1).await;
    put(&before, "run7.mgf", library(1..3));
    let watcher = before.start("watch", &watch());
    before.await_text("watch.out", "run7.mgf: saved").await;
    drop(watcher);
    before.run(&format!("withdraw 2 --yes {LAB}"));

    let after = Operator::of_labs(1).await;
    fs::rename(before.path("new"), after.path("new")).unwrap();
    put(&after, "z.mgf", library(6..7));
    let _watcher = after.start("watch", &watch());
    answer(&after, "run7.mgf z.mgf", "z.mgf").await;
    assert_eq!(deposits_through(&after, "z.mgf").await, "z.mgf:1");
    after.await_text("watch.out", "a deposit that the lab may have forgotten").await;
}

/// The lab is down when the run comes. Its withdrawal is then repeated, as after a restore.
#[tokio::test]
async fn a_run_is_left_if_its_withdrawal_was_repeated_at_a_lab_that_has_forgotten_it() {
    let mut operator = Operator::of_labs(1).await;
    put(&operator, "a.mgf", library(9..10));
    let watcher = operator.start("first", &watch());
    operator.await_text("first.out", "a.mgf: saved").await;
    operator.mesh.kill("lab-0000");
    put(&operator, "run7.mgf", library(1..3));
    operator.await_text("first.log", "run7.mgf will be tried again").await;
    drop(watcher);
    operator.mesh.restart("lab-0000").unwrap();

    let digest = blake3::hash(library(1..3).as_bytes());
    operator.run(&format!("withdraw {digest} --yes {LAB}"));
    operator.mesh.kill("lab-0000");
    operator.mesh.restart("lab-0000").unwrap();
    put(&operator, "z.mgf", library(6..7));
    let _watcher = operator.start("watch", &watch());
    answer(&operator, "z.mgf", "z.mgf").await;
    assert_eq!(deposits_through(&operator, "z.mgf").await, "a.mgf:1 z.mgf:1");
    operator.await_text("watch.out", "run7.mgf is left: its deposit was withdrawn").await;
}

#[tokio::test]
async fn a_table_with_commas_is_read_with_the_columns_that_the_curator_names() {
    let operator = Operator::of_labs(1).await;
    put(&operator, "a.mgf", run(1..3));
    put(&operator, "a.csv", table(1..3).replace("scan", "MS2").replace('\t', ","));
    let _watcher = operator.start("watch", &format!("{} --column scan=MS2", watch()));
    assert_eq!(deposits_through(&operator, "a.mgf").await, "a.mgf:2");
}
