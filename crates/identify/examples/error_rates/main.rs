//! Estimated against true error on generated spectra, as CSV for `scripts/plot_error_rates.py`.
//!
//! `cargo run --release --example error_rates -- --seed 101 --library mislabelled`

mod library;
mod modelled;
mod proteins;
mod small_runs;

use api::{Hit, QValues, QuerySpectrum, SearchRequest, Winner};
use clap::{Parser, ValueEnum};
use generator::{QueryMix, QuerySource, World};
use rayon::prelude::*;
use spectra::{Query, Spectrum};
use spectramesh_identify::{assess, decoy_of, peptide_key, q_values, search_options, sequence_of};

use crate::library::{FOREIGN_LAB, Library};
use crate::modelled::ModelledMesh;

const NOMINAL_RATES: [f64; 8] = [0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1];

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    library: Kind,
    #[arg(long, default_value_t = 2_000_000)]
    spectra: u64,
    #[arg(long, default_value_t = 20_000)]
    queries: u64,
    /// For a modelled library: how many spectra of one peptide are scored.
    #[arg(long, default_value_t = 200)]
    most_replicates: u64,
    /// Measure runs with few true matches instead, drawn from these queries.
    #[arg(long)]
    small_runs: bool,
    /// Measure the proteins of so many samples instead, each with that many queries.
    #[arg(long)]
    samples: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    Plain,
    /// 1% of the entries bear the label of another peptide of about their mass.
    Mislabelled,
    /// With as many entries again from another world, none of which can be right.
    Entrapment,
    /// For sizes that no machine holds.
    Modelled,
}

type Search<'a> = dyn Fn(&Query) -> Vec<Hit> + Sync + 'a;

struct Outcome {
    is_false: bool,
    is_entrapped: bool,
}

fn main() {
    let Arguments { seed, library: kind, spectra, queries, most_replicates, small_runs, samples } =
        Arguments::parse();
    let options = &search_options(&mut SearchRequest::default()).expect("the defaults are valid");
    let mut held = Vec::new();
    let search: Box<Search> = if kind == Kind::Modelled {
        let mesh = ModelledMesh::new(seed, spectra, most_replicates);
        Box::new(move |query| mesh.search(query, options))
    } else {
        let mut library = Library::new(seed, spectra, kind == Kind::Entrapment);
        if kind == Kind::Mislabelled {
            library.mislabel(0.01, seed);
        }
        held.extend(library.peptides().filter(|_| samples.is_some()).map(str::to_owned));
        Box::new(move |query| library.search(query, options))
    };

    let compete = |source: &QuerySource, number| {
        let query = QuerySpectrum::new("", source.spectrum(number));
        let decoy = decoy_of(&query)?;
        let (hits, decoy_hits) = (search(&prepare(&query)), search(&prepare(&decoy)));
        let found = assess((&query, &hits), Some((&decoy, &decoy_hits)), options);
        let winner = found.winner?;
        let is_false = peptide_key(&winner.peptide) != peptide_key(&source.peptide(number));
        let is_entrapped = found.target.is_some_and(|best| hits[best.rank - 1].lab == FOREIGN_LAB);
        Some((winner, Outcome { is_false, is_entrapped }))
    };
    let compete_all = |mix: QueryMix, queries: u64| -> Vec<_> {
        let source = World::new(seed).queries(mix);
        (0..queries).into_par_iter().map(|number| compete(&source, number)).collect()
    };
    if small_runs {
        let mix = |unheld_share| QueryMix { unheld_share, ..QueryMix::default() };
        let (held, others) = (compete_all(mix(0.0), queries / 20), compete_all(mix(1.0), queries));
        return small_runs::report(&held, &others, seed);
    }
    if let Some(samples) = samples {
        let runs = Vec::from_iter((0..samples).map(|stream| {
            let mix = || QueryMix { stream, ..QueryMix::default() };
            let source = World::new(seed).queries(mix());
            let truth = (0..queries).filter_map(|number| sequence_of(&source.peptide(number)));
            (
                compete_all(mix(), queries).into_iter().flatten().map(|it| it.0).collect(),
                truth.collect(),
            )
        }));
        return proteins::report(&runs, held.iter().map(String::as_str), seed);
    }
    let (winners, outcomes): (Vec<Winner>, Vec<Outcome>) =
        compete_all(QueryMix::default(), queries).into_iter().flatten().unzip();

    println!("library,spectra,seed,queries,rule,nominal,accepted,false,entrapped");
    let library = format!("{kind:?}").to_lowercase();
    for nominal in NOMINAL_RATES {
        let values = q_values(&winners, nominal);
        let row = |rule: &str, accepts: &dyn Fn(&QValues) -> bool| {
            let accepted = || outcomes.iter().zip(&values).filter(|each| accepts(each.1));
            println!(
                "{library},{spectra},{seed},{queries},{rule},{nominal},{},{},{}",
                accepted().count(),
                accepted().filter(|each| each.0.is_false).count(),
                accepted().filter(|each| each.0.is_entrapped).count()
            );
        };
        row("identified", &|values| values.identified);
        row("q_value", &|values| values.q_value <= nominal);
    }
}

fn prepare(query: &QuerySpectrum) -> Query {
    let QuerySpectrum { precursor_mz, charge, mz, intensity, .. } = query.clone();
    Query::prepare(&Spectrum { precursor_mz, charge: charge.map(|z| z as u8), mz, intensity })
}
