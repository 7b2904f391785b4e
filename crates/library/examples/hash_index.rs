//! Times the index of spectrum hashes alone, on made-up spectra of eight peaks.
//!
//! `cargo run --release -p spectramesh-library --example hash_index -- DEPOSITS SPECTRA_IN_EACH`

use std::time::Instant;

use spectra::{DepositEntry, Spectrum, Trace, TracedEntry};
use spectramesh_library::{Digest, HashIndex, HashSorter, SpectrumHashes};

fn digest(deposit: u32) -> Digest {
    std::array::from_fn(|at| *deposit.to_le_bytes().get(at).unwrap_or(&0))
}

fn hashes(deposit: &Digest, spectra: usize) -> SpectrumHashes {
    let mut noise = blake3::Hasher::new().update(deposit).finalize_xof();
    let (mut hashes, mut bytes) = (HashSorter::new(std::env::temp_dir()), [0; 64]);
    for _ in 0..spectra {
        noise.fill(&mut bytes);
        let peak =
            |at: usize| (300.0 * at as f64 + f64::from(bytes[at]), 1.0 + f64::from(bytes[8 + at]));
        let (mz, intensity) = (0..8).map(peak).unzip();
        let spectrum = Spectrum { precursor_mz: 500.0, charge: None, mz, intensity };
        let entry = DepositEntry::Unidentified { index: 0, spectrum };
        hashes.push(&TracedEntry { entry, trace: Trace::default() });
    }
    hashes.finish().expect("the temporary folder has room")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let number = |nth| std::env::args().nth(nth).unwrap_or_default().parse::<u32>();
    let (count, spectra, folder) = (number(1)?, number(2)? as usize, tempfile::tempdir()?);
    let keys = Vec::from_iter((0..count + 100).map(|it| (digest(it), None)));
    let index = HashIndex::in_folder(folder.path().to_owned());
    let time = |what: &str, deposits: &mut dyn Iterator<Item = u32>, size| {
        let own = hashes(&digest(u32::MAX), size);
        let (began, mut calls) = (Instant::now(), 0);
        for deposits in deposits {
            let read = |it: &Digest| Ok(hashes(it, spectra));
            index.compare(&keys[..deposits as usize], read, &own)?;
            calls += 1;
        }
        println!("{what}: {:.2?}", began.elapsed() / calls);
        Ok::<_, spectramesh_library::Error>(())
    };
    time("building", &mut [count].into_iter(), 1)?;
    let sizes = std::fs::read_dir(&folder)?.map(|it| Ok(it?.metadata()?.len()));
    let bytes = sizes.sum::<std::io::Result<u64>>()? as f64;
    println!("bytes a spectrum: {:.2}", bytes / f64::from(count) / spectra as f64);
    time("a file of 100 spectra", &mut [count; 100].into_iter(), 100)?;
    time("a file of 100,000", &mut [count; 3].into_iter(), 100_000)?;
    Ok(time("a file of 100, after one more deposit", &mut (count + 1..=count + 100), 100)?)
}
