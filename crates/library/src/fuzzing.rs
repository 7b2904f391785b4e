//! This crate's private decoders, for the targets in `fuzz/`.

use spectra::{Entry, Query};

use crate::format::VERSION;
use crate::log::block::BlockEncoder;
use crate::log::file::{self, BLOCK, HEADER, MAGIC, MANIFEST, Manifest};

/// The input is a manifest's length, the manifest and a block. They are given valid frames.
pub fn deposit_file(bytes: &[u8]) {
    let digest = [0; 32];
    let Some((&length, rest)) = bytes.split_first() else { return };
    let (manifest, block) = rest.split_at(rest.len().min(length.into()));
    let header = [MAGIC, &[VERSION]].concat();
    let frames = [(HEADER, &header[..]), (BLOCK, block), (MANIFEST, manifest)].into_iter().zip(0..);
    let framed =
        frames.flat_map(|((kind, payload), place)| file::frame(&digest, place, kind, payload));
    for file in [bytes, &framed.collect::<Vec<u8>>()] {
        let _ = file::replay(file, &digest, |entry| _ = Query::prepare(&entry.spectrum));
    }
}

pub fn deposit_seed(entries: impl Iterator<Item = Entry>) -> Vec<u8> {
    let (mut block, mut bins) = (BlockEncoder::default(), spectra::Bins::default());
    let spectra = entries.inspect(|entry| block.push(entry)).count() as u64;
    bins.insert(50_000_000, 2);
    let manifest = Manifest {
        name: "run.mgf".to_owned(),
        spectra,
        bins,
        order: 1,
        provenance: Default::default(),
    };
    let manifest = postcard::to_stdvec(&manifest).unwrap();
    [vec![manifest.len() as u8], manifest, block.take().unwrap()].concat()
}
