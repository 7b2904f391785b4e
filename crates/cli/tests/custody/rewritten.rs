//! Deposits that the command of commit 8bd944f rewrote, and that today's command would read otherwise.

use std::fs;
use std::path::Path;

use crate::lab::*;

const RUN: &str = "BEGIN IONS\nSCANS=7\nPEPMASS=270.655\nCHARGE=2+\n200.1 5\nEND IONS\n";
const LIBRARY: &str = "deposit old.mgf --fixed-modification +70.0419@K";
/// Its table has no last line break, so it would be refused as a new deposit.
const IDENTIFIED: &str = "deposit run.mgf --identifications run.tsv --prefiltered";

/// Deposits 1 and 2 have the bytes that the old command sent for `LIBRARY` and `IDENTIFIED`.
async fn deposit_as_of_old(curator: &Curator, folder: &Path) {
    fs::write(folder.join("old.mgf"), RUN.replace("SCANS=7", "SEQ=PEPK")).unwrap();
    fs::write(folder.join("run.mgf"), RUN).unwrap();
    fs::write(folder.join("run.tsv"), "scan\tpeptide\n7\tEPPK[+70.0419]").unwrap();
    for peptide in ["PEPK", "EPPK"] {
        let sent = RUN.replace("SCANS=7", &format!("SEQ={peptide}[Crotonaldehyde]"));
        curator.save("name=old.mgf", sent.replace(" 5\n", " 5.0\n").into_bytes()).await;
    }
}

/// All that the command printed.
async fn run(curator: &Curator, folder: &Path, line: &str) -> String {
    let output = curator.command(line).current_dir(folder).output().await.unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test]
async fn the_same_command_adds_nothing_and_restores_what_is_lost() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, folder) = (lab.curator(LAB), tempfile::tempdir().unwrap());
    deposit_as_of_old(&curator, folder.path()).await;
    for is_lost in [false, true] {
        if is_lost {
            lab.reboot(LAB, wipe);
            assert_eq!(curator.to_restore().await, [1, 2]);
        }
        for (line, number) in [(LIBRARY, 1), (IDENTIFIED, 2)] {
            let said = run(&curator, folder.path(), line).await;
            assert!(said.contains(&format!("as deposit {number},")), "{said}");
            assert!(said.contains("an earlier release made this deposit"), "{said}");
        }
        assert!(curator.to_restore().await.is_empty());
        assert_eq!(curator.list().await.deposits.len(), 2);
    }
}

#[tokio::test]
async fn the_corrected_reading_is_deposited_once_the_old_one_is_withdrawn() {
    let lab = Lab::of_nodes(1).await;
    let (curator, folder) = (lab.curator(LAB), tempfile::tempdir().unwrap());
    deposit_as_of_old(&curator, folder.path()).await;
    for number in [1, 2] {
        curator.client().withdraw(number, None).await.unwrap();
    }
    let said = run(&curator, folder.path(), LIBRARY).await;
    assert!(said.contains("add --replace-withdrawn"), "{said}");
    assert_eq!(curator.list().await.deposits.len(), 2, "the same command brought it back");

    let said = run(&curator, folder.path(), &format!("{LIBRARY} --replace-withdrawn")).await;
    assert!(said.contains("as deposit 3,") && said.contains("was withdrawn"), "{said}");
    let said = run(&curator, folder.path(), IDENTIFIED).await;
    assert!(said.contains("without a line break"), "{said}");
    assert_eq!(curator.list().await.deposits.len(), 3);
}

#[tokio::test]
async fn a_file_that_was_deposited_in_both_readings_restores_both() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, folder) = (lab.curator(LAB), tempfile::tempdir().unwrap());
    fs::write(folder.path().join("old.mgf"), RUN.replace("SCANS=7", "SEQ=PEPK")).unwrap();
    assert!(run(&curator, folder.path(), LIBRARY).await.contains("as deposit 1,"));
    deposit_as_of_old(&curator, folder.path()).await;
    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1, 2, 3]);
    run(&curator, folder.path(), LIBRARY).await;
    assert_eq!(curator.to_restore().await, [3]);
}
