//! The benchmark's library, queries and answers as files, for timing other tools on the same job.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use formats::mgf;
use index::{IndexQuery, Scope, Searcher, Snapshot};
use rayon::prelude::*;
use spectra::Spectrum;

use super::{Options, fill};

const QUERIES: usize = 2_000;

pub(super) fn write(
    options: &Options,
    lab: &Snapshot,
    probes: &[IndexQuery<'_>],
    dir: &Path,
) -> Result<()> {
    fs::create_dir_all(dir)?;
    let create = |name| File::create(dir.join(name)).map(BufWriter::new);
    let (source, mut library) = (fill::source(options, 0), create("library.mgf")?);
    for (number, spectra) in fill::deposit_sizes(options) {
        let entries: Vec<_> =
            (0..spectra).into_par_iter().map(|n| source.entry(number, n)).collect();
        entries.iter().try_for_each(|entry| mgf::write_entry(&mut library, entry))?;
    }
    library.flush()?;

    let (probes, mut queries) = (&probes[..probes.len().min(QUERIES)], create("queries.mgf")?);
    for (number, probe) in probes.iter().enumerate() {
        let query = probe.query.unpack();
        let prepared = Spectrum {
            precursor_mz: f64::from(query.key) / 1e5,
            charge: Some(query.charge),
            mz: query.peaks.iter().map(|(position, _)| f64::from(position) / 1e3).collect(),
            intensity: query.peaks.iter().map(|(_, weight)| f64::from(weight).powi(2)).collect(),
        };
        mgf::write_query(&mut queries, &number.to_string(), &prepared)?;
    }
    queries.flush()?;

    let mut answers = vec![Vec::new(); probes.len()];
    let mut go_on = || true;
    Searcher::default().search(
        lab,
        Scope::EVERYTHING,
        &options.search,
        probes,
        &mut go_on,
        |n, hit| {
            answers[n].push((spectra::Hit::from(hit).peptide, f64::from(hit.score) / 1e6));
        },
    )?;
    Ok(fs::write(dir.join("answers.json"), serde_json::to_vec(&answers)?)?)
}
