//! This crate's private decoders, for the targets in `fuzz/`.

use spectra::{DepositEntry, Entry, Query, Trace, TracedEntry};

use crate::format::{VERSION, WITH_PROVENANCE};
use crate::log::block::BlockEncoder;
use crate::log::file::{self, BLOCK, HEADER, MAGIC, MANIFEST, Manifest};

/// The input is a manifest's length, the manifest and a block. They are given valid frames.
pub fn deposit_file(bytes: &[u8]) {
    let digest = [0; 32];
    let Some((&length, rest)) = bytes.split_first() else { return };
    let (manifest, block) = rest.split_at(rest.len().min(length.into()));
    let framed = |version: u8| {
        let header = [MAGIC, &[version]].concat();
        let frames = [(HEADER, &header[..]), (BLOCK, block), (MANIFEST, manifest)];
        let frame = |((kind, payload), place)| file::frame(&digest, place, kind, payload);
        Vec::from_iter(frames.into_iter().zip(0..).flat_map(frame))
    };
    for file in [bytes, &framed(WITH_PROVENANCE), &framed(VERSION)] {
        let _ = file::replay(file, &digest, |it| _ = Query::prepare(it.entry.spectrum()));
        let _ = file::find(file, &digest, 1, |_| ());
    }
}

pub fn deposit_seed(entries: impl Iterator<Item = Entry>) -> Vec<u8> {
    let (mut block, mut bins) = (BlockEncoder::default(), spectra::Bins::default());
    let traced = entries.map(|entry| match entry.index % 2 {
        0 => entry.into(),
        _ => TracedEntry {
            entry: DepositEntry::Unidentified { index: entry.index, spectrum: entry.spectrum },
            trace: Trace { id: Some("scan=9".into()), scan: Some(9), retention_time_s: Some(1.5) },
        },
    });
    let spectra = traced.inspect(|entry| block.push(VERSION, entry)).count() as u64;
    bins.insert(50_000_000, 2);
    let manifest = Manifest {
        name: "run.mgf".to_owned(),
        spectra,
        bins,
        order: 1,
        provenance: Default::default(),
        unidentified: spectra / 2,
    };
    let manifest =
        postcard::to_stdvec(&(&manifest, manifest.provenance, manifest.unidentified)).unwrap();
    [vec![manifest.len() as u8], manifest, block.take().unwrap()].concat()
}
