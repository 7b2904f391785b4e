//! Deposits that an earlier revision read keep their entries, or are replaced under a new number.

use std::path::Path;

use library::Library;
use spectra::{Entry, Provenance, Revision, Spectrum};

use crate::lab::*;

/// Leaves the log as a release did that had read `entries` in `bytes`, with an order to number it.
pub fn save_as_read_by(revision: Revision, data: &Path, bytes: &[u8], entries: Vec<Entry>) {
    save_named("old", revision, data, bytes, entries);
}

pub fn save_named(name: &str, revision: Revision, data: &Path, bytes: &[u8], entries: Vec<Entry>) {
    let (library, digest) = (Library::open(data).unwrap(), blake3::hash(bytes).into());
    let entries = entries.into_iter().map(Ok::<_, ()>);
    library.stage_as(Provenance::of(revision), name, digest, entries).unwrap().unwrap();
    node::order_adoption(data, library.digests().into_iter()).unwrap();
}

fn save_as_of_old(data: &Path, bytes: &[u8], entries: Vec<Entry>) {
    save_as_read_by(Revision::FIRST, data, bytes, entries);
}

/// Returns why.
async fn is_not_restored(curator: &Curator, bytes: &[u8]) -> String {
    let reply = curator.post("name=again", bytes.to_vec()).await.unwrap();
    assert_eq!(reply.status, 409, "{reply:?}");
    problem(&reply)
}

/// Waits until the directory has the digests of the old deposits that the node holds.
async fn await_digests(lab: &Lab) {
    eventually(async || match std::fs::read_to_string(lab.mesh.folder.log(LAB)).unwrap() {
        log if log.contains("recorded the digests of old deposits") => Ok(()),
        log => Err(log),
    })
    .await;
}

/// A file that the first revision read otherwise.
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
    library
        .replay(&digest, |it| peptides.extend(it.entry.identified().map(|it| it.peptide.clone())))
        .unwrap();
    peptides
}

#[tokio::test]
async fn a_number_keeps_its_entries_even_after_the_directory_was_restored() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, empty_directory) = (lab.curator(LAB), lab.back_up_directory());
    let [old, new, misread] = ["old", "new", "misread"].map(isomer_file);
    lab.reboot(LAB, |data| {
        save_as_of_old(data, &old, original_entries());
        // As many entries, by a build that recorded today's revision.
        save_as_read_by(Revision::CURRENT, data, &misread, original_entries());
    });
    curator.await_holding(2).await;
    let receipt = curator.save("name=old.mgf", old.clone()).await;
    assert!(receipt.deposit == 1 && receipt.warnings[0].contains("--replace"), "{receipt:?}");
    assert_eq!(saved_peptides(&lab.data(LAB), &old), [ORIGINAL]);
    curator.save("name=new.mgf", new.clone()).await;

    // Only the ledger's file is left to tell the directory how they were read.
    lab.mesh.kill(LAB);
    lab.restore_directory(empty_directory);
    lab.mesh.restart(LAB).unwrap();
    curator.deposit(3).await;

    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1, 2, 3, 4]);
    for file in [&old, &misread] {
        assert!(is_not_restored(&curator, file).await.contains("add --replace"));
    }
    let receipt = curator.save("name=again.mgf", new.clone()).await;
    assert_eq!((receipt.deposit, receipt.warnings.len()), (3, 0));
    assert_eq!(saved_peptides(&lab.data(LAB), &new), [CORRECTED]);
    assert_eq!(curator.to_restore().await, [1, 2, 4]);

    for query in ["replace=known&beside=3", "replace=1", "name=plain"] {
        let receipt = curator.having_looked().await.save(query, old.clone()).await;
        assert_eq!((receipt.deposit, receipt.replaced), (5, Some(1)));
    }
    assert_eq!(curator.to_restore().await, [2, 4]);
    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [2, 3, 4, 5]);
    assert_eq!(curator.save("name=again.mgf", old.clone()).await.deposit, 5);

    // To withdraw a file is to withdraw what it has become.
    assert_eq!(curator.delete(&format!("files/{}", blake3::hash(&old))).await, 200);
    assert!(curator.list().await.deposits[4].withdrawn);
    assert!(is_not_restored(&curator, &old).await.contains("withdrawn"));
}

#[tokio::test]
async fn a_digest_that_was_taken_from_the_log_outlasts_the_disk() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, [alike, misread]) = (lab.curator(LAB), ["alike", "misread"].map(isomer_file));
    // Without the digests, the first would be refused and the second restored.
    lab.reboot(LAB, |data| {
        save_as_of_old(data, &alike, read(&alike));
        save_as_read_by(Revision::SECOND, data, &misread, original_entries());
    });
    await_digests(&lab).await;
    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1, 2]);
    assert_eq!(curator.list().await.deposits[0].name, "old");
    assert_eq!(curator.save("name=again.mgf", alike.clone()).await.deposit, 1);
    assert_eq!(saved_peptides(&lab.data(LAB), &alike), [CORRECTED]);
    is_not_restored(&curator, &misread).await;
}

/// Adds a record to the ledger, as 0.2.0 or an earlier release wrote it.
fn record_without_file(data: &Path, number: u32, revision: Revision, bytes: &[u8], count: u32) {
    let word = if revision == Revision::SECOND { " corrected" } else { "" };
    let text = format!("deposit {number} {} {count}{word}", blake3::hash(bytes));
    let line = format!("{text} {}\n", &blake3::hash(text.as_bytes()).to_hex()[..8]);
    let ledger = std::fs::read_to_string(data.join("ledger")).unwrap_or_default();
    std::fs::write(data.join("ledger"), ledger + &line).unwrap();
}

/// The disk was lost before the upgrade, so only the records are left.
#[tokio::test]
async fn without_a_digest_only_a_file_that_is_known_to_be_read_alike_restores_its_deposit() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let all = [
        (Revision::FIRST, file(1), 60, true),
        (Revision::FIRST, isomer_file("first"), 1, false),
        (Revision::SECOND, isomer_file("second"), 1, true),
        (Revision::SECOND, isomer_file("longer"), 2, false),
    ];
    lab.reboot(LAB, |data| {
        for ((revision, bytes, count, _), number) in all.iter().zip(1..) {
            record_without_file(data, number, *revision, bytes, *count);
        }
    });
    assert_eq!(curator.to_restore().await, [1, 2, 3, 4]);
    for (_, bytes, _, is_restored) in all {
        let status = curator.post("name=again.mgf", bytes).await.unwrap().status;
        assert_eq!(status, if is_restored { 200 } else { 409 });
    }
    assert_eq!(curator.to_restore().await, [2, 4]);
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

/// Earlier releases read past zero bytes, took a last entry that lacked peaks, and did not hold a
/// peptide against its precursor.
#[tokio::test]
async fn a_deposit_whose_file_is_now_refused_is_kept_and_is_restored_from_a_backup() {
    let sound = "Name: PEPK/2\nMW: 235.634\nComment: sound\nNum peaks: 1\n200.1 5\n".repeat(2);
    let misfit = sound.replacen("PEPK", "AK", 1);
    for file in [sound.replace("sound", "\0\0"), sound.replace("peaks: 1", "peaks: 2"), misfit] {
        let mut lab = Lab::of_nodes(1).await;
        let (curator, bytes) = (lab.curator(LAB), file.into_bytes());
        assert_eq!(curator.post("name=old.msp", bytes.clone()).await.unwrap().status, 400);
        lab.reboot(LAB, |data| save_as_of_old(data, &bytes, read(sound.as_bytes())));
        curator.await_holding(1).await;
        let is_whole = async || {
            let receipt = curator.save("name=old.msp", bytes.clone()).await;
            assert_eq!((receipt.deposit, receipt.spectra, receipt.skipped), (1, 2, 0));
        };
        is_whole().await;

        let backup = lab.back_up(LAB);
        lab.reboot(LAB, wipe);
        assert_eq!(curator.to_restore().await, [1]);
        assert!(is_not_restored(&curator, &bytes).await.contains("backup of log/"));
        assert_eq!(curator.to_restore().await, [1]);
        lab.reboot(LAB, backup);
        is_whole().await;
    }
}

#[tokio::test]
async fn a_deposit_in_which_0_3_0_kept_a_decoy_is_restored_as_it_was_and_never_doubled() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let file = [isomer_file("target"), isomer_file("decoy\nPROTEIN_IDS=REV__P1")].concat();
    let entry = |index| Entry { index, peptide: CORRECTED.into(), ..original_entries().remove(0) };
    lab.reboot(LAB, |data| save_as_read_by(Revision(3), data, &file, vec![entry(0), entry(1)]));
    curator.await_holding(1).await;
    for is_lost in [false, true] {
        if is_lost {
            lab.reboot(LAB, wipe);
            assert_eq!(curator.to_restore().await, [1]);
        }
        let receipt = curator.save("name=again.mgf", file.clone()).await;
        assert!(receipt.deposit == 1 && receipt.warnings[0].contains("--replace"), "{receipt:?}");
        assert_eq!(saved_peptides(&lab.data(LAB), &file), [CORRECTED; 2]);
    }
    let receipt = curator.having_looked().await.save("replace=known", file).await;
    assert_eq!((receipt.deposit, receipt.replaced, receipt.spectra), (2, Some(1), 1));
}

#[tokio::test]
async fn other_bytes_do_not_restore_a_deposit_that_has_no_digest_of_its_entries() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    let file =
        |peak| format!("BEGIN IONS\nPEPMASS=235.634\nCHARGE=2+\nSEQ=PEPK\n{peak} 5\nEND IONS\n");
    let (old, other) = (file(200.1).into_bytes(), file(300.1).into_bytes());
    lab.reboot(LAB, |data| record_without_file(data, 1, Revision::SECOND, &old, 1));
    assert_eq!(curator.to_restore().await, [1]);

    let claim = format!("name=old&revision=3&sources={}", blake3::hash(&old));
    assert_eq!(curator.post(&claim, other).await.unwrap().status, 409);
    assert_eq!(curator.save(&claim, old).await.deposit, 1);
}
