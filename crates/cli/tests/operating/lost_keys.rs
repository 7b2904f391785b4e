//! `up` fills a lab with generated spectra once, and never at the cost of a deposit.

use std::fs;
use std::path::Path;

use testbed::mesh::{Mesh, MeshOptions};

use crate::operator::*;

const LAB: &str = "lab-0000";

#[tokio::test]
async fn a_lab_that_has_lost_its_keys_keeps_its_deposits() {
    keeps_its_deposits(false).await;
}

#[tokio::test]
async fn so_does_one_that_has_only_its_log_left() {
    keeps_its_deposits(true).await;
}

async fn keeps_its_deposits(loses_its_ledger: bool) {
    let mut operator = Operator::of_labs(1).await;
    operator.write_run();
    operator.run(&format!("deposit run.mgf --mesh mesh --lab {LAB}"));
    operator.mesh.kill(LAB);
    let log = fs::read_dir(operator.mesh.folder.data(LAB).join("log")).unwrap();
    let files = Vec::from_iter(log.map(|entry| entry.unwrap().path()));

    let (folder, options) = (operator.mesh.folder.clone(), operator.mesh.plan.options.clone());
    operator.mesh.stop().await;
    fs::remove_dir_all(folder.node(LAB)).unwrap();
    if loses_its_ledger {
        fs::remove_file(folder.data(LAB).join("ledger")).unwrap();
    }
    let binary = Path::new(env!("CARGO_BIN_EXE_spectramesh"));
    let _mesh = Mesh::launch(folder.path(), &options, binary).await.unwrap();
    assert!(files.iter().all(|file| file.exists()));
}

#[tokio::test]
async fn a_filling_that_left_nothing_but_part_of_the_log_is_finished() {
    let scratch = tempfile::tempdir().unwrap();
    let options =
        MeshOptions { labs: 1, spectra_per_lab: 300, deposit_size: 100, ..Default::default() };
    let binary = Path::new(env!("CARGO_BIN_EXE_spectramesh"));
    let mesh = Mesh::start(scratch.path(), &options, binary).await.unwrap();
    let folder = mesh.folder.clone();
    mesh.stop().await;

    let log = fs::read_dir(folder.data(LAB).join("log")).unwrap();
    let mut files = Vec::from_iter(log.map(|entry| entry.unwrap().path()));
    files.retain(|file| !file.ends_with(format!("belongs-to-{LAB}")));
    assert_eq!(files.len(), 3);
    fs::remove_file(&files[0]).unwrap();
    fs::remove_file(folder.data(LAB).join("ledger")).unwrap();
    fs::remove_file(folder.node(LAB).join("prefilled")).unwrap();
    let _mesh = Mesh::launch(folder.path(), &options, binary).await.unwrap();
    assert!(files.iter().all(|file| file.exists()));
}
