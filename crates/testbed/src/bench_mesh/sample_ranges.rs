//! Narrow ranges of precursors, drawn at random, to which a sample of queries can be confined.
//!
//! Most of the oracle's time goes into making candidates. Queries of one range share theirs, which
//! makes it affordable to check a thousand queries against billions of spectra. Each range holds an
//! equal share of the queries, so the sample stays fair.

use std::ops::RangeInclusive;

use generator::QuerySource;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// The queries from which the ranges are drawn.
const REFERENCE_QUERIES: u64 = 500_000;

/// A charge, and then an m/z in steps of 0.00001.
type Precursor = (u8, u32);

fn ordered((mz, charge): (f64, u8)) -> Precursor {
    (charge, (mz * 1e5) as u32)
}

#[derive(Debug)]
pub struct SampleRanges(Vec<RangeInclusive<Precursor>>);

impl SampleRanges {
    /// So many ranges, which together hold about `share` of the queries.
    pub fn draw(queries: &QuerySource, seed: u64, count: usize, share: f64) -> SampleRanges {
        let reference = (0..REFERENCE_QUERIES).into_par_iter();
        let mut reference: Vec<_> = reference.map(|n| ordered(queries.precursor(n))).collect();
        reference.sort_unstable();
        let length = (share * REFERENCE_QUERIES as f64 / count as f64).ceil().max(1.0) as usize;
        let ends: Vec<Precursor> = reference.into_iter().step_by(length).collect();
        let all: Vec<_> = ends.windows(2).map(|ends| ends[0]..=ends[1]).collect();
        let drawn = all.choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed), count);
        SampleRanges(drawn.cloned().collect())
    }

    pub fn hold(&self, precursor: (f64, u8)) -> bool {
        self.0.iter().any(|range| range.contains(&ordered(precursor)))
    }
}

#[cfg(test)]
mod tests {
    use generator::{QueryMix, World};

    use super::*;

    #[test]
    fn the_ranges_hold_their_share_of_other_queries() {
        let queries = |stream| World::new(1).queries(QueryMix { stream, ..Default::default() });
        let (ranges, others) = (SampleRanges::draw(&queries(0), 1, 32, 0.001), queries(1));
        let held = (0..300_000).filter(|&n| ranges.hold(others.precursor(n))).count();
        assert!((230..400).contains(&held), "{held}");
    }
}
