//! The thresholds that a first wave really yields: each query's k-th score over other labs.
//!
//! Those labs are never stored. Their precursors are swept, and only candidates are generated.

use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use spectra::{Hit, Peaks, Query, SearchOptions, TopK, precursor_key, score};

use super::workload::Workload;
use super::{Options, fill, kept};

/// The first wave's labs are numbered from here, apart from any that is timed.
pub(super) const FIRST_LAB: u32 = 1_000_000;

pub(super) fn thresholds(options: &Options, dir: &Path, workload: &Workload) -> Result<Vec<u32>> {
    let queries: Vec<Query> = workload.probes().iter().map(|probe| probe.query.unpack()).collect();
    let Options { seed, spectra, deposit_size, first_wave, search, .. } = options;
    let settings = (seed, spectra, deposit_size, first_wave, format!("{search:?}"), queries.len());
    kept(dir, "thresholds", settings, || Ok(sweep(options, &queries)))
}

fn sweep(options: &Options, queries: &[Query]) -> Vec<u32> {
    let search = &options.search;
    let windows = Windows::new(queries, search);
    let best: Vec<Mutex<TopK>> = queries.iter().map(|_| Mutex::default()).collect();
    let sizes = fill::deposit_sizes(options);
    let deposits: Vec<_> = (0..options.first_wave)
        .flat_map(|lab| sizes.iter().map(move |&(deposit, spectra)| (lab, deposit, spectra)))
        .collect();
    deposits.into_par_iter().for_each(|(lab, deposit, spectra)| {
        let source = options.world().lab(FIRST_LAB + lab, Default::default());
        for index in 0..spectra {
            let (precursor_mz, charge) = source.precursor(deposit, index);
            let mut library = None;
            for query in windows.holding(charge, precursor_key(precursor_mz)) {
                let (peaks, peptide) = library.get_or_insert_with(|| {
                    let entry = source.entry(deposit, index);
                    (Peaks::prepare(&entry.spectrum), entry.peptide)
                });
                let found = score::cosine(&queries[query].peaks, peaks, search.fragment);
                let mut best = best[query].lock().unwrap();
                if found.millionths >= best.threshold(search) {
                    let hit = Hit {
                        score: found.millionths,
                        lab: lab as u16,
                        deposit,
                        index,
                        peptide: peptide.as_str().into(),
                        charge,
                        precursor_mz,
                        matched_peaks: found.matched_peaks,
                        usi: None,
                    };
                    best.offer(hit, search);
                }
            }
        }
    });
    best.iter().map(|best| best.lock().unwrap().threshold(search)).collect()
}

/// Every query's precursor windows, on one axis of charge and key, in order of their starts.
struct Windows {
    windows: Vec<(Range<u64>, usize)>,
    widest: u64,
}

impl Windows {
    fn new(queries: &[Query], search: &SearchOptions) -> Windows {
        let mut windows = Vec::new();
        for (number, &Query { key, charge, .. }) in queries.iter().enumerate() {
            for keys in search.windows(key, charge) {
                windows
                    .push((place(charge, *keys.start())..place(charge, *keys.end()) + 1, number));
            }
        }
        windows.sort_by_key(|(window, _)| window.start);
        let widest = windows.iter().map(|(window, _)| window.end - window.start).max().unwrap_or(0);
        Windows { windows, widest }
    }

    fn holding(&self, charge: u8, key: u32) -> impl Iterator<Item = usize> {
        let place = place(charge, key);
        let started = self.windows.partition_point(|(window, _)| window.start <= place);
        let latest_first = self.windows[..started].iter().rev();
        let near = latest_first.take_while(move |(window, _)| window.start + self.widest > place);
        near.filter(move |(window, _)| window.contains(&place)).map(|&(_, query)| query)
    }
}

fn place(charge: u8, key: u32) -> u64 {
    u64::from(charge) << 32 | u64::from(key)
}
