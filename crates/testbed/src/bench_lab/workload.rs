//! Query spectra as a lab receives them: prepared, packed, and never seen before.

use std::ops::Range;

use generator::QueryMix;
use index::IndexQuery;
use rayon::prelude::*;
use spectra::{PackedQuery, Query};

use super::Options;

/// Each timed pass has queries of its own, so that none finds its candidates in a cache.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    WarmUp,
    Open,
    Bounded,
    Threads,
    Filtered,
}

pub(super) struct Workload {
    packed: Vec<u8>,
    pub thresholds: Vec<u32>,
}

impl Workload {
    pub fn new(options: &Options, stream: Stream, numbers: Range<usize>) -> Workload {
        let mix = QueryMix { stream: stream as u64, ..QueryMix::default() };
        let source = options.world().queries(mix);
        let prepare = |n| Query::prepare(&source.spectrum(n as u64));
        let queries: Vec<Query> = numbers.into_par_iter().with_min_len(500).map(prepare).collect();
        Workload::of(&queries)
    }

    pub fn of(queries: &[Query]) -> Workload {
        let mut packed = Vec::new();
        queries.iter().for_each(|query| query.pack(&mut packed));
        Workload { packed, thresholds: vec![0; queries.len()] }
    }

    pub fn probes(&self) -> Vec<IndexQuery<'_>> {
        let mut rest = &self.packed[..];
        let probe = |&threshold| {
            let (query, after) = PackedQuery::split(rest).expect("packed by this process");
            rest = after;
            IndexQuery { query, threshold, bars: &[] }
        };
        self.thresholds.iter().map(probe).collect()
    }

    pub fn median_threshold(&self) -> f64 {
        let mut thresholds = self.thresholds.clone();
        thresholds.sort_unstable();
        f64::from(thresholds[thresholds.len() / 2]) / 1e6
    }
}
