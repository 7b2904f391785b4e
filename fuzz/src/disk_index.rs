//! A file of a lab's index of unidentified spectra. Its checksums are made right.

use std::fs;

use index::{DiskIndex, Tuning};

use crate::index_files::entries;

pub fn check(bytes: &[u8]) {
    let _ = index::fuzz_disk_file(tempfile::tempdir().unwrap().path(), bytes);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |spectra| {
        let folder = tempfile::tempdir().unwrap();
        let tuning = Tuning { disk_group_spectra: 8, ..Tuning::default() };
        let mut builder = DiskIndex::open(folder.path(), tuning).unwrap().builder();
        entries(spectra).for_each(|entry| builder.push(entry.index, &entry.spectrum));
        let _draft = builder.finish(Default::default()).unwrap();
        fs::read(fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path()).unwrap()
    };
    [1, 10].map(seed).into()
}
