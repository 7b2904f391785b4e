//! How often a protein is detected in a sample that lacks it.
//!
//! The library's peptides are strung into proteins. Most of those are foreign: no sample has any of
//! their peptides, so nearly every wrong match is a claim of a protein of its own.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use api::Winner;
use rand::prelude::*;
use spectramesh_identify::{Excerpt, Finding, Presence, Sample, sequence_of};

const PEPTIDES_OF_A_PROTEIN: usize = 20;
/// How many of the samples' peptides a true protein has, on average. The more it has, the fewer true
/// claims there are for each wrong match.
const DEPTHS: [u32; 3] = [4, 12, 40];
const FDR: f64 = 0.01;

/// A file's winners, and the sequences that its spectra are truly of.
pub type Run = (Vec<Winner>, BTreeSet<String>);

pub fn report<'a>(runs: &[Run], held: impl Iterator<Item = &'a str>, seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let held = BTreeSet::from_iter(BTreeSet::from_iter(held).into_iter().filter_map(sequence_of));
    let (mut present, mut absent): (Vec<_>, Vec<_>) =
        held.into_iter().partition(|it| runs.iter().any(|run| run.1.contains(it)));
    present.shuffle(random);
    absent.shuffle(random);
    println!("seed,files,depth,proteins,rule,detected,false,foreign");
    let samples = Vec::from_iter(runs.iter().map(|it| Sample::of(&it.0)));
    for depth in DEPTHS {
        let proteins = proteins_of(present.clone(), absent.clone(), depth, random);
        // A pathogen's file has few of the proteins. The counts are then sums over all such files.
        for size in [proteins.len(), 300] {
            let mut counts =
                BTreeMap::from(["q_value", "two_peptides", "candidate"].map(|it| (it, [0; 3])));
            proteins.chunks(size).for_each(|some| count(runs, &samples, some, &mut counts));
            for (rule, [detected, wrong, foreign]) in counts {
                println!(
                    "{seed},{},{depth},{size},{rule},{detected},{wrong},{foreign}",
                    runs.len()
                );
            }
        }
    }
}

fn proteins_of(
    mut present: Vec<String>,
    mut absent: Vec<String>,
    depth: u32,
    random: &mut StdRng,
) -> Vec<Vec<String>> {
    let mut proteins = Vec::new();
    while !(present.is_empty() && absent.is_empty()) {
        let mut own = Vec::from_iter(present.pop());
        while !random.random_ratio(1, depth) {
            own.extend(present.pop());
        }
        let filling = PEPTIDES_OF_A_PROTEIN.saturating_sub(own.len());
        own.extend(absent.drain(absent.len().saturating_sub(filling)..));
        proteins.push(own);
    }
    proteins.shuffle(random);
    proteins
}

fn count(
    runs: &[Run],
    samples: &[Sample],
    proteins: &[Vec<String>],
    counts: &mut BTreeMap<&str, [usize; 3]>,
) {
    let fasta = String::from_iter(proteins.iter().map(|it| format!(">P\n{}\n", it.join("*"))));
    let sequences = samples.iter().flat_map(Sample::sequences);
    let excerpt = Excerpt::read(fasta.as_bytes(), BTreeSet::from_iter(sequences))
        .expect("it is a FASTA file");
    // The samples' other proteins are the background, or else too little of them would be explained.
    let own = BTreeSet::from_iter(proteins.iter().flatten());
    let others = samples.iter().flat_map(Sample::sequences).filter(|it| !own.contains(it));
    let background = HashMap::from_iter(others.map(|it| (it.clone(), String::new())));
    let presence = Presence::judge(samples, &excerpt, Some(&background), FDR).expect("it is small");
    for (peptides, place) in proteins.iter().zip(0..) {
        let is_in = |run: &Run| peptides.iter().any(|it| run.1.contains(it));
        for (number, run) in runs.iter().enumerate() {
            let rule = match presence.claim(number, &[place]).finding {
                Finding::WithinRate => "q_value",
                Finding::TwoPeptides => "two_peptides",
                Finding::NoSpecificPeptide => continue,
                _ => "candidate",
            };
            let marks = [true, !is_in(run), !runs.iter().any(is_in)];
            let own = counts.get_mut(rule).expect("each rule is listed");
            own.iter_mut().zip(marks).for_each(|(count, mark)| *count += usize::from(mark));
        }
    }
}
