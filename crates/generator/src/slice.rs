//! A share of all spectra, in a few narrow ranges of precursors.
//!
//! Labs that keep only these ranges are as dense there as whole ones, so one machine can show what a
//! query costs in a mesh hundreds of times its size. Queries keep a window away from the ranges' ends,
//! and so lose no candidate.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::proteome::{COMMON_SHARE, Proteome, RARE_ORGANISMS};
use crate::random::{Random, mix};
use crate::scan::{Scan, Setup};
use crate::{QueryMix, World};

/// The default precursor tolerance.
const WINDOW: f64 = 20e-6;
/// No measured precursor is farther than this from its peptide's.
pub(crate) const LARGEST_ERROR: f64 = 8e-6;
/// A range of this share is about four windows wide.
const SHARE_OF_A_RANGE: f64 = 0.0004;
const MAX_RANGES: usize = 6;
/// How many precursors of each kind stand for all, when ranges are chosen.
const REFERENCE: usize = 1_000_000;
const TRIALS: usize = 256;
/// In a larger slice it is cheap enough to draw from all peptides until one fits.
const LISTED_BELOW: f64 = 0.05;

/// Orders precursors by charge, and then by m/z in steps of 0.00001.
type Key = u64;

fn key(mz: f64, charge: u8) -> Key {
    u64::from(charge) << 32 | (mz * 1e5 + 0.5) as u64
}

fn part_of(key: Key, part: f64) -> u64 {
    (f64::from(key as u32) * part).ceil() as u64
}

fn narrowed(range: &Range<Key>) -> Range<Key> {
    range.start + part_of(range.start, WINDOW)..range.end - part_of(range.end, WINDOW)
}

/// Clones share what has been worked out. Nothing is worked out before it is needed.
#[derive(Clone, Debug)]
pub struct MassSlice(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    world: u64,
    share: f64,
    ranges: OnceLock<Vec<Range<Key>>>,
    common: OnceLock<Listing>,
    rare: Vec<OnceLock<Listing>>,
}

/// The ranks of a proteome that can fall in the slice, and the running sum of their chances.
#[derive(Debug, Default)]
struct Listing {
    ranks: Vec<u32>,
    cumulative: Vec<f64>,
}

impl MassSlice {
    /// A smaller slice would leave no room for queries.
    pub const LEAST_SHARE: f64 = 0.0005;

    pub fn new(world: &World, share: f64) -> MassSlice {
        assert!((Self::LEAST_SHARE..1.0).contains(&share), "no slice has a share of {share}");
        let rare = (0..RARE_ORGANISMS).map(|_| OnceLock::new()).collect();
        let (ranges, common) = (OnceLock::new(), OnceLock::new());
        MassSlice(Arc::new(Shared { world: world.seed, share, ranges, common, rare }))
    }

    fn ranges(&self) -> &[Range<Key>] {
        self.0.ranges.get_or_init(|| choose_ranges(self.0.world, self.0.share))
    }

    pub(crate) fn holds_query(&self, scan: &Scan) -> bool {
        let key = key(scan.precursor_mz, scan.peptide.charge);
        self.ranges().iter().any(|range| range.contains(&key) && narrowed(range).contains(&key))
    }

    /// One of the scans in the slice of a lab that studies these organisms.
    pub(crate) fn scan(&self, organisms: [u64; 2], setup: Setup, random: &mut Random) -> Scan {
        let world = self.0.world;
        let [first, second] = organisms.map(|organism| {
            (
                Proteome::rare(world, organism),
                &self.0.rare[organism as usize],
                (1.0 - COMMON_SHARE) / 2.0,
            )
        });
        let sources = [(Proteome::common(world), &self.0.common, COMMON_SHARE), first, second];
        let sources = sources.map(|(proteome, listing, share)| {
            let is_listed = self.0.share < LISTED_BELOW;
            let listing = is_listed.then(|| listing.get_or_init(|| self.list(&proteome)));
            (proteome, listing, share * listing.map_or(1.0, Listing::chance))
        });
        let total: f64 = sources.iter().map(|source| source.2).sum();
        loop {
            let mut left = total * random.unit();
            let drawn = sources.iter().find(|source| {
                left -= source.2;
                left < 0.0
            });
            let Some((proteome, listing, _)) = drawn else { continue };
            let peptide = match listing {
                Some(listing) => proteome.peptide(listing.draw(random)),
                None => proteome.draw(random),
            };
            let scan = Scan::new(peptide, setup, random);
            let key = key(scan.precursor_mz, scan.peptide.charge);
            if self.ranges().iter().any(|range| range.contains(&key)) {
                return scan;
            }
        }
    }

    fn list(&self, proteome: &Proteome) -> Listing {
        let mut listing = Listing::default();
        for rank in 0..proteome.precursors() {
            let peptide = proteome.peptide(rank);
            let key = key(peptide.mz(), peptide.charge);
            let error = part_of(key, LARGEST_ERROR);
            if self
                .ranges()
                .iter()
                .any(|range| range.start <= key + error && key - error < range.end)
            {
                listing.cumulative.push(listing.chance() + proteome.chance_of(rank));
                listing.ranks.push(rank as u32);
            }
        }
        listing
    }
}

impl Listing {
    fn chance(&self) -> f64 {
        self.cumulative.last().copied().unwrap_or(0.0)
    }

    fn draw(&self, random: &mut Random) -> u64 {
        let drawn = self.chance() * random.unit();
        self.ranks[self.cumulative.partition_point(|&sum| sum < drawn)].into()
    }
}

/// Draws one range from each of several equal parts of all spectra, many times over, and keeps the
/// draw in which a query has most nearly its usual number of candidates.
fn choose_ranges(world: u64, share: f64) -> Vec<Range<Key>> {
    let mut random = Random::new(mix(world, 30));
    let mut reference = |proteome: &dyn Fn(&mut Random) -> Proteome| {
        let mut draw = || {
            let scan = Scan::new(proteome(&mut random).draw(&mut random), Setup(0), &mut random);
            key(scan.precursor_mz, scan.peptide.charge)
        };
        let mut keys: Vec<Key> = (0..REFERENCE).map(|_| draw()).collect();
        keys.sort_unstable();
        keys
    };
    let library = reference(&|random| Proteome::held(world, random));
    let held = Candidates::of(reference(&|random| Proteome::held(world, random)), &library);
    let unheld = Candidates::of(reference(&|_| Proteome::unheld(world)), &library);
    let unheld_share = QueryMix::default().unheld_share;
    let mean_in = |ranges: &[Range<Key>]| {
        Some(unheld_share * unheld.mean_in(ranges)? + (1.0 - unheld_share) * held.mean_in(ranges)?)
    };
    let usual = mean_in(std::slice::from_ref(&(0..Key::MAX))).expect("there are queries");

    let count = ((share / SHARE_OF_A_RANGE) as usize).clamp(1, MAX_RANGES);
    let part = (REFERENCE - 1) / count;
    let length = (share * part as f64).round() as usize;
    let trials = (0..TRIALS).filter_map(|_| {
        let starts = (0..count).map(|n| n * part + random.below((part - length) as u64) as usize);
        let ranges: Vec<_> = starts.map(|start| library[start]..library[start + length]).collect();
        let mean = mean_in(&Vec::from_iter(ranges.iter().map(narrowed)))?;
        Some(((mean - usual).abs(), ranges))
    });
    trials.min_by(|a, b| a.0.total_cmp(&b.0)).expect("some draw has room for queries").1
}

/// Queries in order, and how many candidates all before each of them have together.
struct Candidates {
    queries: Vec<Key>,
    before: Vec<usize>,
}

impl Candidates {
    fn of(queries: Vec<Key>, library: &[Key]) -> Candidates {
        let mut before = vec![0];
        for &query in &queries {
            let width = part_of(query, WINDOW);
            let found = places(library, &(query - width..query + width)).len();
            before.push(before[before.len() - 1] + found);
        }
        Candidates { queries, before }
    }

    fn mean_in(&self, ranges: &[Range<Key>]) -> Option<f64> {
        let (mut queries, mut candidates) = (0, 0);
        for inside in ranges.iter().map(|range| places(&self.queries, range)) {
            queries += inside.len();
            candidates += self.before[inside.end].saturating_sub(self.before[inside.start]);
        }
        (queries > 0).then(|| candidates as f64 / queries as f64)
    }
}

fn places(keys: &[Key], range: &Range<Key>) -> Range<usize> {
    keys.partition_point(|&key| key < range.start)..keys.partition_point(|&key| key < range.end)
}
