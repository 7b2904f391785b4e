//! What a deposit costs on one core, in bytes and in time, for generated spectra and for any files
//! named: `cargo run --release -p spectramesh-library --example deposit_cost [FILE...]`

use std::convert::Infallible;
use std::error::Error;
use std::time::Instant;

use formats::LibraryItem;
use generator::{LabProfile, World};
use spectra::Entry;
use spectramesh_library::Library;

const GENERATED: u32 = 100_000;

fn main() -> Result<(), Box<dyn Error>> {
    for (name, prepared_only) in
        [("generated, prepared peaks", true), ("generated, all peaks", false)]
    {
        let lab = World::new(7).lab(0, LabProfile { specialist: false, prepared_only });
        let mut file = Vec::new();
        for index in 0..GENERATED {
            formats::mgf::write_entry(&mut file, &lab.entry(1, index))?;
        }
        measure(name, &file)?;
    }
    for path in std::env::args().skip(1) {
        measure(&path, &std::fs::read(&path)?)?;
    }
    Ok(())
}

fn read(file: &[u8]) -> Result<impl Iterator<Item = Entry>, Box<dyn Error>> {
    Ok(formats::read_library(file, "file")?.filter_map(|item| match item {
        Ok(LibraryItem::Entry(entry)) => Some(entry),
        _ => None,
    }))
}

fn measure(name: &str, file: &[u8]) -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let library = Library::open(folder.path())?;
    let entries: Vec<Entry> = read(file)?.collect();
    let each = |total: f64| total / entries.len() as f64;
    let micros_each = |since: Instant| each(since.elapsed().as_secs_f64() * 1e6);

    let began = Instant::now();
    read(file)?.for_each(drop);
    let parse = micros_each(began);

    let began = Instant::now();
    let mut builder = library.index().builder();
    entries.iter().for_each(|entry| builder.push(entry));
    builder.finish()?;
    let index = micros_each(began);

    let began = Instant::now();
    let digest = blake3::hash(file).into();
    let Ok(_) = library.stage(name, digest, read(file)?.map(Ok::<_, Infallible>))?;
    library.install(&digest, 1)?;
    let whole = micros_each(began);

    let (began, mut originals) = (Instant::now(), entries.iter());
    library.replay(&digest, |entry| assert_eq!(Some(entry), originals.next()))?;
    let replay = micros_each(began);

    let peaks = each(entries.iter().map(|entry| entry.spectrum.mz.len() as f64).sum());
    let log = each(library.export(&digest)?.metadata()?.len() as f64);
    println!("{name}: {} spectra of {peaks:.0} peaks", entries.len());
    println!("  bytes each: {:.0} in the file, {log:.0} in the log", each(file.len() as f64));
    println!(
        "  us each: {whole:.1} from file to searchable ({:.0} a second), of which {parse:.1} to parse \
         and {index:.1} to index; {replay:.1} to replay",
        1e6 / whole
    );
    Ok(())
}
