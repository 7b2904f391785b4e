//! Deposits that were read by the original rules keep their content when they are restored.

use std::path::Path;

use library::Library;
use spectra::{Entry, Provenance, Revision, Spectrum};

use crate::lab::*;

/// Leaves the log as an earlier release did that had read `entries` in `bytes`.
fn save_as_of_old(data: &Path, bytes: &[u8], entries: Vec<Entry>) {
    let (library, digest) = (Library::open(data).unwrap(), blake3::hash(bytes).into());
    let entries = entries.into_iter().map(Ok::<_, ()>);
    library.stage_as(Provenance::of(Revision::FIRST), "old", digest, entries).unwrap().unwrap();
}

/// A file that the two sets of rules read differently.
fn isomer_file(title: &str) -> Vec<u8> {
    format!("BEGIN IONS\nTITLE={title}\nPEPMASS=270.655\nCHARGE=2+\nSEQ=PEPK[+70.0419]\n200.1 5\nEND IONS\n").into_bytes()
}

const ORIGINAL: &str = "PEPK[Crotonaldehyde]";
const CORRECTED: &str = "PEPK[Butyryl]";

fn original_entries() -> Vec<Entry> {
    let spectrum =
        Spectrum { precursor_mz: 270.655, charge: Some(2), mz: vec![200.1], intensity: vec![5.0] };
    vec![Entry { index: 0, peptide: ORIGINAL.into(), usi: None, spectrum }]
}

/// From a copy of the log's file, since the node may be running.
fn saved_peptides(data: &Path, bytes: &[u8]) -> Vec<String> {
    let (copy, mut peptides) = (tempfile::tempdir().unwrap(), Vec::new());
    std::fs::create_dir(copy.path().join("log")).unwrap();
    std::fs::copy(log_file(data, bytes), log_file(copy.path(), bytes)).unwrap();
    let (library, digest) = (Library::open(copy.path()).unwrap(), blake3::hash(bytes).into());
    library.replay(&digest, |entry| peptides.push(entry.peptide.clone())).unwrap();
    peptides
}

#[tokio::test]
async fn each_deposit_is_restored_by_its_own_rules_even_after_the_directory_was() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, empty_directory) = (lab.curator(LAB), lab.back_up_directory());
    let (old, new) = (isomer_file("old"), isomer_file("new"));
    lab.reboot(LAB, |data| save_as_of_old(data, &old, original_entries()));
    curator.await_holding(1).await;
    curator.save("name=new.mgf", new.clone()).await;

    // Only the ledger's file is left to tell the directory the rules.
    lab.mesh.kill(LAB);
    lab.restore_directory(empty_directory);
    lab.mesh.restart(LAB).unwrap();
    curator.deposit(3).await;

    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1, 2, 3]);
    for (number, file, peptide) in [(1, &old, ORIGINAL), (2, &new, CORRECTED)] {
        let receipt = curator.save("name=again.mgf", file.clone()).await;
        assert_eq!((receipt.deposit, receipt.warnings.len()), (number, 0));
        assert_eq!(saved_peptides(&lab.data(LAB), file), [peptide]);
    }
}

#[tokio::test]
async fn a_lookup_counts_a_peptide_under_its_former_name_too() {
    const PAIR: &str = "[Ammonia-loss]-C[Carbamidomethyl]AK";
    let mut lab = Lab::of_nodes(1).await;
    let file = |title| {
        format!(
            "BEGIN IONS\nTITLE={title}\nPEPMASS=181.08\nCHARGE=2+\nSEQ={PAIR}\n200.1 5\nEND IONS\n"
        )
        .into_bytes()
    };
    let entries = original_entries().into_iter().map(|it| Entry { peptide: PAIR.into(), ..it });
    lab.reboot(LAB, |data| save_as_of_old(data, &file("old"), entries.collect()));
    lab.curator(LAB).await_holding(1).await;
    lab.curator(LAB).save("name=new.mgf", file("new")).await;
    assert_eq!(saved_peptides(&lab.data(LAB), &file("new")), ["[Pyro-carbamidomethyl]-CAK"]);

    let answer = eventually(async || {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_spectramesh"));
        command.args(["lookup", PAIR, "--json", "--require-complete", "--mesh"]).arg(lab.root());
        let output = command.output().await.unwrap();
        let answer = serde_json::from_slice::<api::LookupAnswer>(&output.stdout);
        answer.ok().filter(|_| output.status.success()).ok_or(format!("{output:?}"))
    })
    .await;
    assert_eq!(answer.labs[0].spectra, 2);
}

/// It was left on one node before the upgrade, without a record, and sent to another after it.
#[tokio::test]
async fn a_copy_that_other_rules_have_read_is_replaced_by_the_recorded_one() {
    let mut lab = Lab::of_nodes(2).await;
    let file = isomer_file("twice");
    lab.curator(NODES[0]).save("name=twice.mgf", file.clone()).await;
    lab.reboot(NODES[1], |data| {
        wipe(data);
        save_as_of_old(data, &file, original_entries());
    });
    let data = lab.data(NODES[1]);
    eventually(async || match saved_peptides(&data, &file) {
        peptides if peptides == [CORRECTED] => Ok(()),
        peptides => Err(format!("deposit 1 has {peptides:?}")),
    })
    .await;
}

/// Neither has a record, so each node offers its own reading to the other, and then records it.
#[tokio::test]
async fn two_nodes_that_hold_two_readings_of_a_file_both_have_the_recorded_one_at_its_receipt() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(LAB).deposit(1).await;
    let (file, [first, second]) = (isomer_file("twice"), [0, 1].map(|at| lab.data(NODES[at])));
    NODES[..2].iter().for_each(|node| lab.mesh.kill(node));
    save_as_of_old(&first, &file, original_entries());
    let entries = original_entries().into_iter();
    let entries = entries.map(|entry| Ok::<_, ()>(Entry { peptide: CORRECTED.into(), ..entry }));
    let digest = blake3::hash(&file).into();
    Library::open(&second).unwrap().stage("new", digest, entries).unwrap().unwrap();
    NODES[..2].iter().for_each(|node| lab.mesh.restart(node).unwrap());

    assert_eq!(lab.curator(LAB).save("name=twice.mgf", file.clone()).await.deposit, 2);
    assert_eq!(saved_peptides(&first, &file), saved_peptides(&second, &file));
}

/// Earlier releases read past zero bytes, and took a last entry that lacked peaks.
#[tokio::test]
async fn a_damaged_file_that_was_once_taken_can_still_be_restored() {
    let sound = "Name: PEPK/2\nMW: 235.634\nComment: sound\nNum peaks: 1\n200.1 5\n".repeat(2);
    for file in [sound.replace("sound", "\0\0"), sound.replace("peaks: 1", "peaks: 2")] {
        let mut lab = Lab::of_nodes(1).await;
        let (curator, bytes) = (lab.curator(LAB), file.into_bytes());
        assert_eq!(curator.post("name=old.msp", bytes.clone()).await.unwrap().status, 400);

        let items = formats::read_library(sound.as_bytes(), "old.msp").unwrap();
        let entries = items.map(|item| match item {
            Ok(formats::LibraryItem::Entry(entry)) => entry,
            other => panic!("{other:?}"),
        });
        lab.reboot(LAB, |data| save_as_of_old(data, &bytes, entries.collect()));
        curator.await_holding(1).await;
        lab.reboot(LAB, wipe);
        assert_eq!(curator.to_restore().await, [1]);
        let receipt = curator.save("name=old.msp", bytes).await;
        assert_eq!((receipt.deposit, receipt.spectra, receipt.skipped), (1, 2, 0));
    }
}

/// Version 0.1 did not hold a peptide against its precursor.
#[tokio::test]
async fn a_deposit_that_would_now_be_refused_can_still_be_restored() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let mut entries = entries(1);
    entries[7].peptide = "AK".into();
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| formats::mgf::write_entry(&mut bytes, entry).unwrap());
    assert_eq!(curator.post("name=old.mgf", bytes.clone()).await.unwrap().status, 400);

    lab.reboot(LAB, |data| save_as_of_old(data, &bytes, entries));
    curator.await_holding(1).await;
    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1]);
    let receipt = curator.save("name=old.mgf", bytes).await;
    assert_eq!((receipt.deposit, receipt.spectra, receipt.skipped), (1, SPECTRA.into(), 0));
}
