//! Prints the generator's figures beside those of real spectra, and what a full-size lab is like.

use std::collections::HashSet;
use std::hint::black_box;
use std::time::Instant;

use spectramesh_generator::{LabProfile, QueryMix, World, calibration};

const FULL_SIZE: u32 = 20_000_000;

fn main() {
    println!("{}", calibration::measure(1, 20_000));

    let world = World::new(1);
    let lab = world.lab(0, LabProfile::default());
    let started = Instant::now();
    let precursor = |index| lab.precursor(1, index);
    let mut keys: Vec<_> = (0..FULL_SIZE).map(precursor).map(|(mz, z)| (z, mz.to_bits())).collect();
    println!("A precursor takes {:?}.", started.elapsed() / FULL_SIZE);
    let started = Instant::now();
    (0..100_000).for_each(|index| drop(black_box(lab.entry(1, index))));
    println!("An entry takes {:?}.", started.elapsed() / 100_000);

    keys.sort_unstable();
    let queries = world.queries(QueryMix::default());
    let candidates = |n| {
        let (mz, charge) = queries.precursor(n);
        let below = |mz: f64| keys.partition_point(|&key| key < (charge, mz.to_bits()));
        below(mz * (1.0 + 20e-6)) - below(mz * (1.0 - 20e-6))
    };
    let mut counts: Vec<usize> = (0..100_000).map(candidates).collect();
    counts.sort_unstable();
    let (mean, median, p99) =
        (counts.iter().sum::<usize>() / 100_000, counts[50_000], counts[99_000]);
    println!("Candidates in 20 ppm among {FULL_SIZE}: mean {mean}, median {median}, 99% {p99}.");
    let peptides: HashSet<_> = (0..FULL_SIZE).map(|index| lab.peptide(1, index)).collect();
    println!("Distinct peptides: {}.", peptides.len());
}
