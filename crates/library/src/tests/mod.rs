//! Tests of the whole library. They live inside the crate so that the simulated disk can stay
//! out of its public interface, and out of every build but this one.

mod corruption;
mod crashes;
mod deposits;
mod simulated_disk;
mod unidentified;

use std::convert::Infallible;

use spectra::{Entry, Spectrum};

use crate::{Digest, Error, Library, Manifest};

fn digest(seed: u8) -> Digest {
    [seed; 32]
}

/// Entries that differ with `seed`, and skip some indexes as a file with decoys does.
fn entries(seed: u8, count: u32) -> Vec<Entry> {
    let entry = |place: u32| {
        let salt = place * 7919 + u32::from(seed) * 104_729;
        let peaks = 0..salt % 90;
        let mz = peaks.clone().map(|peak| f64::from(1_500_000 + peak * 131_071 + salt % 9973));
        let intensity = peaks.map(|peak| f64::from((peak + 1) * (salt % 4099 + 1)) / 7.0);
        Entry {
            index: place + place / 5,
            peptide: format!("PEPTM[Oxidation]{}K", "AGS".repeat(salt as usize % 5)),
            usi: place
                .is_multiple_of(3)
                .then(|| format!("mzspec:PXD000001:run{seed}:scan:{place}")),
            spectrum: Spectrum {
                precursor_mz: f64::from(4_000_000 + salt % 8_000_000) / 1e4,
                charge: Some(2 + (place % 3) as u8),
                mz: mz.map(|mz| mz / 1e4).collect(),
                intensity: intensity.collect(),
            },
        }
    };
    (0..count).map(entry).collect()
}

fn stage(library: &Library, seed: u8, count: u32) -> Result<Manifest, Error> {
    let entries = entries(seed, count).into_iter().map(Ok::<_, Infallible>);
    let Ok(manifest) = library.stage("run.mgf", digest(seed), entries)?;
    Ok(manifest)
}

fn replayed(library: &Library, seed: u8) -> Result<Vec<Entry>, Error> {
    let mut entries = Vec::new();
    library.replay(&digest(seed), |it| entries.extend(it.entry.identified().cloned()))?;
    Ok(entries)
}

fn searchable(library: &Library) -> u64 {
    library.index().snapshot().spectra()
}
