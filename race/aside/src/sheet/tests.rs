//! What goes into sheets comes out again, and no bytes make reading them panic.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use rand::prelude::*;
use spectra::Peaks;

use super::{Damaged, Encoder, Prepared, Table};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; 64]);

#[derive(Clone, Debug, PartialEq)]
struct Owned {
    place: (u8, u32),
    identity: (u32, u32),
    peaks: Peaks,
    precursor_mz: f64,
    peptide: Vec<u8>,
    usi: Vec<u8>,
}

/// Replicates whose peaks are shared, private, repeated, or at the ends of the m/z range.
fn library(random: &mut StdRng, spectra: u32, peptides: u32, spread: u32) -> Vec<Owned> {
    let mut spectrum = |index: u32| {
        let peptide = random.random_range(0..peptides);
        let mut peaks = vec![(4_000_000 - random.random_range(0..=spread), 255)];
        for nth in 0..*[0, 3, 49, 49].choose(random).unwrap() {
            let lowest = if peptide % 7 == 0 { 0 } else { 150_000 };
            let position = lowest + nth * (peptide % 5) * 7919 + random.random_range(0..=spread);
            peaks.push((position, *[26, 27, 140, 255].choose(random).unwrap()));
        }
        peaks.sort_unstable();
        let key = 50_000_000 + 100 * peptide + random.random_range(0..1500);
        let odd = |random: &mut StdRng| peptide % 3 == 0 && random.random_bool(0.3);
        Owned {
            place: (2 + (peptide % 2) as u8, key),
            identity: (peptide.pow(2) % 3 * (random.random::<u32>() >> (index % 32)), index),
            peaks: peaks.into_iter().filter(|_| index % 50 != 1).collect(),
            precursor_mz: f64::from(key) / 1e5 + if odd(random) { 1e-7 } else { 0.0 },
            peptide: format!("PEPT{peptide}K").into(),
            usi: if odd(random) { format!("mzspec:PXD1:run:scan:{index}").into() } else { vec![] },
        }
    };
    let mut library: Vec<_> = (0..spectra).map(&mut spectrum).collect();
    library.sort_by_key(|one| (one.place, one.identity));
    library
}

fn encode(library: &[Owned]) -> (Table, Vec<Line>) {
    let (mut encoder, mut bytes) = (Encoder::default(), Vec::new());
    for one in library {
        let &Owned { place: (charge, key), identity: (deposit, index), precursor_mz, .. } = one;
        let Owned { peaks, peptide, usi, .. } = one;
        let spectrum = Prepared { charge, key, peaks, precursor_mz, deposit, index, peptide, usi };
        encoder.push(spectrum, &mut bytes);
    }
    let table = Table::new(encoder.finish(&mut bytes), bytes.len()).unwrap();
    let mut aligned = vec![Line::zeroed(); bytes.len() / size_of::<Line>()];
    cast_slice_mut(&mut aligned).copy_from_slice(&bytes);
    (table, aligned)
}

fn decode(table: &Table, body: &[Line]) -> Result<Vec<Owned>, Damaged> {
    let mut library = Vec::new();
    for place in 0..table.block_count() {
        table.block(place, cast_slice(body)).decode(|one| {
            library.push(Owned {
                place: (one.charge, one.key),
                identity: (one.deposit, one.index),
                peaks: one.peaks.clone(),
                precursor_mz: one.precursor_mz,
                peptide: one.peptide.into(),
                usi: one.usi.into(),
            });
        })?;
    }
    library.sort_by_key(|one| (one.place, one.identity));
    Ok(library)
}

#[test]
fn spectra_come_back_as_they_went_in() {
    let mut random = StdRng::seed_from_u64(1);
    // The last has more spectra than a batch, and more postings than a sheet can hold.
    for (spectra, peptides, spread) in
        [(0, 1, 0), (1, 1, 0), (3000, 5, 0), (3000, 900, 4), (3000, 40, 12), (40_000, 1, 900_000)]
    {
        let library = library(&mut random, spectra, peptides, spread);
        let (table, body) = encode(&library);
        assert!(decode(&table, &body).unwrap() == library, "{spectra} of {peptides} peptides");
    }
}

#[test]
fn damage_never_changes_what_a_spectrum_is_said_to_be() {
    let mut random = StdRng::seed_from_u64(2);
    let library = library(&mut random, 60, 9, 4);
    let without_peaks = |library: Vec<Owned>| -> Vec<_> {
        library.into_iter().map(|one| Owned { peaks: Peaks::default(), ..one }).collect()
    };
    let ((table, sound), expected) = (encode(&library), without_peaks(library));
    let mut noticed = 0;
    for _ in 0..2000 {
        let mut body = sound.clone();
        let bytes: &mut [u8] = cast_slice_mut(&mut body);
        let start = random.random_range(0..bytes.len() - 8);
        random.fill(&mut bytes[start..][..8]);
        match decode(&table, &body) {
            Ok(decoded) => assert_eq!(without_peaks(decoded), expected),
            Err(Damaged) => noticed += 1,
        }
    }
    assert!(noticed > 100);
}
