//! What a first wave of other labs finds for the cells' queries. Those labs are never kept.

use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use generator::{NarrowRanges, lab_sizes};
use index::{Index, Scope, Searcher, Tuning};
use rayon::prelude::*;
use spectra::{HitRef, Query, TopK};

use super::FULL_LAB;
use crate::bench_lab::first_wave::FIRST_LAB;
use crate::bench_lab::workload::Workload;
use crate::bench_lab::{Options, fill};

/// The scores and the peptides of one query's top k, the best first.
pub(super) type Findings = Vec<(u32, String)>;

pub(super) fn search(
    options: &Options,
    dir: &Path,
    ranges: &NarrowRanges,
    queries: &[Query],
) -> Result<Vec<Findings>> {
    let (workload, search) = (Workload::of(queries), &options.search);
    let (probes, best) = (workload.probes(), queries.iter().map(|_| Mutex::<TopK>::default()));
    let best = Vec::from_iter(best);
    let sizes = lab_sizes(options.seed, options.first_wave as usize, FULL_LAB);
    sizes.into_par_iter().enumerate().try_for_each(|(nth, size)| {
        let folder = tempfile::tempdir_in(dir)?;
        // Rows are quicker to build.
        let tuning = Tuning { fragment_index_rows: u64::MAX, ..Tuning::default() };
        let index = Index::open_tuned(folder.path(), tuning)?;
        let mut builder = index.builder();
        let lab = options.world().lab(FIRST_LAB + nth as u32, Default::default());
        lab.entries_in(ranges, size, |entry| builder.push(&entry));
        index.install(1, fill::digest(1), builder.finish()?)?;
        let offer = |place: usize, hit: HitRef<'_>| {
            best[place].lock().unwrap().offer(HitRef { lab: nth as u16, ..hit }.into(), search);
        };
        let (snapshot, scope) = (index.snapshot(), Scope::EVERYTHING);
        Searcher::default().search(&snapshot, scope, search, &probes, &mut || true, offer)?;
        anyhow::Ok(())
    })?;
    let hits = |best: &Mutex<TopK>| {
        best.lock().unwrap().drain().map(|hit| (hit.score, hit.peptide.to_string())).collect()
    };
    Ok(best.iter().map(hits).collect())
}
