//! Seeded random damage to sound files. `fuzz/` does the same with coverage to guide it.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::invariants::{check_file, check_identifications, check_peptide};
use crate::more_samples::{MZIDENTML, MZXML, PEPXML, blib};
use crate::samples::{self, MGF, MZTAB, TSV};

const TOKENS: &str = "\n \r \t [ ] ( ) < > { } | / , ; : = - + . ? @ \" n c M K 0 -1 43 NaN 1e999 99999999999999999999 é \0";

fn mutate(original: &[u8], random: &mut StdRng) -> Vec<u8> {
    let tokens: Vec<&str> = TOKENS.split(' ').collect();
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=4) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(0..8));
        let source = &original[random.random_range(0..original.len())..];
        let replacement = match random.random_range(0..4) {
            0 => vec![random.random()],
            1 => source[..source.len().min(random.random_range(0..60))].to_vec(),
            _ => tokens.choose(random).unwrap().as_bytes().to_vec(),
        };
        bytes.splice(start..end, replacement);
    }
    bytes
}

#[test]
fn damaged_files_keep_the_invariants() {
    let mut random = StdRng::seed_from_u64(1);
    for file in samples::all() {
        let gzipped = samples::gzip(file.as_bytes());
        for _ in 0..3000 {
            check_file(&mutate(file.as_bytes(), &mut random));
        }
        for _ in 0..300 {
            check_file(&mutate(&gzipped, &mut random));
        }
    }
}

#[test]
fn damaged_mzxml_and_blib_keep_the_invariants() {
    let mut random = StdRng::seed_from_u64(4);
    for _ in 0..3000 {
        check_file(&mutate(MZXML.as_bytes(), &mut random));
    }
    // A database whose length has changed is refused unread.
    let library = blib("");
    for _ in 0..300 {
        let mut damaged = library.clone();
        for _ in 0..4 {
            damaged[random.random_range(0..library.len())] = random.random();
        }
        check_file(&damaged);
    }
}

#[test]
fn damaged_tables_keep_the_invariants() {
    let mut random = StdRng::seed_from_u64(2);
    for table in [TSV, MZTAB, PEPXML, MZIDENTML] {
        for _ in 0..3000 {
            check_identifications(&mutate(table.as_bytes(), &mut random), MGF.as_bytes());
        }
    }
}

#[test]
fn damaged_peptides_are_refused_or_canonical() {
    let mut random = StdRng::seed_from_u64(3);
    for peptide in [
        "K.n[43]PEC(UniMod:4)M+15.995Kc[16].A/2 (HCD)",
        "<[CAM]@C>[Phospho]?[+42.01|x]-Q[111]CK[Label:13C(6)]-[Amidated]",
        "_(ac)SM(Oxidation (M))C[Common Fixed:Carbamidomethyl on C]K[880]_",
    ] {
        for _ in 0..30_000 {
            check_peptide(&String::from_utf8_lossy(&mutate(peptide.as_bytes(), &mut random)));
        }
    }
}
