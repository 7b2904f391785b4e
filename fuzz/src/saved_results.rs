//! The file that `identify --merge` reads. The bytes are its text, which is gzipped here.

use std::fs::File;
use std::io::{self, Read, Write};

use client::identification::{Identification, MergeOptions, Table};
use client::tables::TsvSheet;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

pub fn check(text: &[u8]) {
    let folder = tempfile::tempdir().unwrap();
    let file = File::create(folder.path().join("mergeable.jsonl.gz")).unwrap();
    GzEncoder::new(file, Compression::none()).write_all(text).unwrap();
    if let Ok(run) = Identification::merge(&[folder.path().into()], MergeOptions::default()) {
        for table in
            [Table::Psms, Table::Peptides, Table::Proteins, Table::Samples, Table::Variants]
        {
            let _ = run.fill(table, &mut TsvSheet::new(&mut io::sink()));
        }
        let _ = (run.to_json(), run.summary.to_string());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (saved, mut text) =
        (include_bytes!("../../testdata/mergeable/0.5.0/mergeable.jsonl.gz"), Vec::new());
    GzDecoder::new(&saved[..]).read_to_end(&mut text).unwrap();
    vec![text]
}
