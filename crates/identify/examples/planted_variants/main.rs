//! How many planted variants the search for shifts finds among real spectra, and how many it makes up.
//!
//! In the library's entries for the peptides of some labelled spectra, one residue is exchanged and
//! the peaks are moved. Those spectra are then variants of the library's peptides.
//!
//! `cargo run --release --example planted_variants -- --data FEDERATION --seed 1`

#[allow(dead_code, reason = "the other example uses the rest")]
#[path = "../error_rates/library.rs"]
mod library;
mod planting;

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::time::Instant;

use api::{QuerySpectrum, SearchRequest, SpectrumResult, Verdict};
use clap::Parser;
use formats::{Composition, LibraryItem};
use rand::prelude::*;
use rayon::prelude::*;
use spectra::{Entry, Query, Spectrum};
use spectramesh_identify::{
    Parents, ShiftTrial, assess, decoy_of, peptide_key, search_options, shift_request,
};

use crate::library::Library;
use crate::planting::Exchange;

#[derive(Parser)]
struct Arguments {
    /// A folder with `labs/`, `queries.mgf.gz` and `truth.tsv` (title, peptide, charge, in_library).
    #[arg(long)]
    data: PathBuf,
    /// Which exchanges are drawn. With 0 nothing is planted.
    #[arg(long, value_delimiter = ',')]
    seed: Vec<u64>,
    /// Generated spectra beside the real ones.
    #[arg(long, default_value_t = 2_000_000)]
    spectra: u64,
    /// Print each candidate.
    #[arg(long)]
    list: bool,
}

fn main() {
    let Arguments { data, seed: seeds, spectra, list } = Arguments::parse();
    let truth = std::fs::read_to_string(data.join("truth.tsv")).expect("the labels");
    let rows = Vec::from_iter(truth.lines().skip(1).map(|line| Vec::from_iter(line.split('\t'))));
    let labels: HashMap<_, _> =
        rows.iter().map(|row| (row[0], (row[1], row[3] == "yes"))).collect();
    let file = formats::open(&data.join("queries.mgf.gz")).expect("the queries");
    let queries = formats::read_queries(file, "queries").expect("the queries").flatten();
    let queries = Vec::from_iter(queries.map(|it| QuerySpectrum::new(&it.id, it.spectrum)));
    let mut request = SearchRequest::default();
    let options = search_options(&mut request).expect("the defaults");
    let shift_options = shift_request(&request).and_then(|it| it.options()).expect("the defaults");

    for seed in seeds {
        let mut random = StdRng::seed_from_u64(seed);
        let held = labels.values().filter(|it| it.1 && seed > 0).map(|it| sequence_of(it.0));
        let exchanges: HashMap<_, _> = (BTreeSet::from_iter(held).into_iter())
            .map(|sequence| (sequence.clone(), Exchange::draw(&sequence, &mut random)))
            .collect();
        let mut library = Library::new(seed + 1000, spectra, false);
        library.add(entries_in(&data.join("labs")).map(|entry| {
            exchanges.get(&sequence_of(&entry.peptide)).map_or(entry.clone(), |it| it.apply(entry))
        }));
        let sequences = BTreeSet::from_iter(
            BTreeSet::from_iter(library.peptides()).into_iter().map(sequence_of),
        );
        let fasta = String::from_iter(sequences.iter().map(|it| format!(">p\n{it}\n")));
        let parents = Parents::read(fasta.as_bytes()).expect("a FASTA file");

        let search = |it: &QuerySpectrum, options| library.search(&prepared(it), options);
        let unidentified = Vec::from_par_iter(queries.par_iter().filter(|query| {
            let decoy = decoy_of(query).map(|decoy| (search(&decoy, &options), decoy));
            let decoy = decoy.as_ref().map(|(hits, decoy)| (decoy, &hits[..]));
            assess((query, &search(query, &options)), decoy, &options).verdict != Verdict::Confident
        }));
        let began = Instant::now();
        let trials = unidentified
            .iter()
            .filter_map(|it| Some((it, ShiftTrial::new(it, &parents, &options)?)));
        let trials = Vec::from_iter(trials);
        let each_ms = began.elapsed().as_secs_f64() * 1e3 / unidentified.len() as f64;

        let (mut found, mut placed, mut related, mut unrelated, mut unlabelled) = (0, 0, 0, 0, 0);
        for (query, (trial, spectra)) in &trials {
            let result =
                |it| SpectrumResult { hits: search(it, &shift_options), ..Default::default() };
            let Some(it) = trial.judge(&Vec::from_iter(spectra.iter().map(result))) else {
                continue;
            };
            let (label, matched) = (labels.get(&*query.id), sequence_of(&it.hit.peptide));
            let own = label.map(|label| sequence_of(label.0));
            let planted = own
                .as_ref()
                .filter(|_| label.is_some_and(|it| it.1))
                .and_then(|it| exchanges.get(it));
            let is_planted = |exchange: &&Exchange| exchange.sequence == matched;
            let (kind, count) = match (planted.filter(is_planted), &own) {
                (Some(exchange), _) => {
                    let is_placed = it.site == exchange.site + 1
                        && (it.delta_mass + exchange.shift).abs() < 0.05;
                    placed += usize::from(it.is_confident && is_placed);
                    (if is_placed { "placed" } else { "misplaced" }, &mut found)
                }
                (_, Some(own)) if are_related(own, &matched) => ("related", &mut related),
                (_, Some(_)) => ("unrelated", &mut unrelated),
                (_, None) => ("unlabelled", &mut unlabelled),
            };
            *count += usize::from(it.is_confident);
            if list {
                println!("{kind}\t{}\t{}\t{it:?}", query.id, label.map_or("", |it| it.0));
            }
        }
        println!(
            "seed {seed}, {} peptides: {found} planted variants found, {placed} with the right site and \
             shift; {related} other relatives, {unrelated} unrelated, {unlabelled} without a label; \
             {} searches and {each_ms:.2} ms each for {} spectra",
            sequences.len(),
            trials.iter().map(|it| it.1.1.len()).sum::<usize>(),
            unidentified.len(),
        );
    }
}

fn entries_in(folder: &Path) -> impl Iterator<Item = Entry> {
    let files = std::fs::read_dir(folder).expect("the labs").flatten().map(|it| it.path());
    let read = |path: PathBuf| formats::read_library(formats::open(&path).ok()?, "lab").ok();
    BTreeSet::from_iter(files).into_iter().filter_map(read).flatten().filter_map(
        |item| match item {
            Ok(LibraryItem::Entry(entry)) => Some(entry),
            _ => None,
        },
    )
}

fn prepared(query: &QuerySpectrum) -> Query {
    let QuerySpectrum { precursor_mz, charge, mz, intensity, .. } = query.clone();
    Query::prepare(&Spectrum { precursor_mz, charge: charge.map(|it| it as u8), mz, intensity })
}

fn sequence_of(peptide: &str) -> String {
    peptide_key(&Composition::of(peptide).expect("a peptide").sequence)
}

/// Whether they begin and end alike in half of the shorter one's residues.
fn are_related(a: &str, b: &str) -> bool {
    let front = a.bytes().zip(b.bytes()).take_while(|(a, b)| a == b).count();
    let back = a.bytes().rev().zip(b.bytes().rev()).take_while(|(a, b)| a == b).count();
    2 * (front + back) >= a.len().min(b.len())
}
