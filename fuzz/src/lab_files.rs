//! The files of a directory replica and of a lab, apart from its index.

use std::fs;

use crate::index_files;

pub fn directory(bytes: &[u8]) {
    directory::fuzzing::files(bytes, tempfile::tempdir().unwrap().path());
}

pub fn deposit_seeds() -> Vec<Vec<u8>> {
    [1, 5].map(|count| library::fuzzing::deposit_seed(index_files::entries(count))).into()
}

/// The lab's ledger, its log of who searched, and the day's budgets.
pub fn accounts(bytes: &[u8]) {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    let checked = |line: &str| format!("{line} {}\n", &blake3::hash(line.as_bytes()).to_hex()[..8]);
    write(
        "ledger",
        String::from_utf8_lossy(bytes).lines().map(checked).collect::<String>().as_bytes(),
    );
    write("day-000001", bytes);
    write("budgets", &[blake3::hash(bytes).as_bytes(), bytes].concat());
    lab::fuzzing::lab_files(folder.path());
}

pub fn account_seeds() -> Vec<Vec<u8>> {
    let digest = "1".repeat(64);
    vec![format!("joined\ndeposit 1 {digest} 5\nretired 1\nwithdrawn {digest}\nleft").into()]
}
