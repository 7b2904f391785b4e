//! A sample of *cells*: places on the axis of precursors, each with some standard queries of one kind.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use generator::{NarrowRanges, QueryMix, QuerySource, World};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use spectra::{Query, SearchOptions, precursor_key};

use crate::FULL_LAB;

/// A cell's queries lie within this share of their m/z.
const CELL_WIDTH: f64 = 6e-6;
const QUERIES_PER_CELL: usize = 32;
/// So many standard queries are looked at to fill the cells. A rare precursor's cell gets fewer.
const LOOKED_AT: u64 = 30_000_000;
/// Each cell is drawn from so many queries of like cost.
const STRATUM: usize = 1000;
/// The spectra that stand for a lab, when the candidates of a query are counted.
const REFERENCE: u32 = 2_000_000;
/// From so many replicates in a full lab on, a peptide is popular.
const POPULAR: f64 = 1000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Kind {
    Unheld,
    Held,
    Popular,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Cell {
    pub kind: Kind,
    pub charge: u8,
    /// All that its queries' windows cover.
    keys: RangeInclusive<u32>,
    /// Places in the standard stream of queries.
    numbers: Vec<u64>,
}

impl Cell {
    pub fn queries(&self, world: &World) -> Vec<Query> {
        let source = world.queries(QueryMix::default());
        self.numbers.iter().map(|&number| Query::prepare(&source.spectrum(number))).collect()
    }
}

pub(super) fn ranges_of(cells: &[Cell]) -> NarrowRanges {
    NarrowRanges::new(cells.iter().map(|cell| (cell.charge, cell.keys.clone())).collect())
}

/// Draws cells as standard queries fall, so that all have the same weight. They are in order of m/z.
pub(super) fn sample(world: &World, count: usize) -> Vec<Cell> {
    /// Cells lie so many widths apart, so that their ranges do not meet.
    const APART: u32 = 12;
    let source = world.queries(QueryMix::default());
    let mut kinds = HashMap::new();
    for stratum in by_cost(world, &source, count * STRATUM).chunks(STRATUM) {
        let drawn = stratum[STRATUM / 2..].iter().map(|&it| (cell_of(&source, it), it));
        let is_apart = |(own, _): (u32, u8)| kinds.keys().all(|&(it, _)| own.abs_diff(it) > APART);
        if let Some((cell, number)) = drawn.clone().find(|it| is_apart(it.0)) {
            kinds.insert(cell, kind_of(&source, number));
        }
    }
    let inside = |number| {
        let cell = cell_of(&source, number);
        (*kinds.get(&cell)? == kind_of(&source, number)).then_some((cell, number))
    };
    let mut found: Vec<_> = (0..LOOKED_AT).into_par_iter().filter_map(inside).collect();
    found.sort_unstable();
    let cell = |alike: &[((u32, u8), u64)]| {
        let numbers = Vec::from_iter(alike.iter().take(QUERIES_PER_CELL).map(|it| it.1));
        let (place @ (_, charge), options) = (alike[0].0, SearchOptions::default());
        let keys = numbers.iter().map(|&it| precursor_key(source.precursor(it).0));
        let windows = keys.flat_map(|key| options.windows(key, charge));
        let keys = windows.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        Cell { kind: kinds[&place], charge, keys: keys.expect("it has a query"), numbers }
    };
    found.chunk_by(|one, other| one.0 == other.0).map(cell).collect()
}

/// The first queries, in order of kind, and then of their replicates or their candidates.
fn by_cost(world: &World, source: &QuerySource, count: usize) -> Vec<u64> {
    let place = |(mz, charge): (f64, u8)| (charge, precursor_key(mz));
    let one_of_many = |nth| place(world.lab(nth % 200, Default::default()).precursor(1, nth));
    let mut library: Vec<_> = (0..REFERENCE).into_par_iter().map(one_of_many).collect();
    library.par_sort_unstable();
    let options = SearchOptions::default();
    let cost = |&number: &u64| {
        let (kind, (charge, key)) = (kind_of(source, number), place(source.precursor(number)));
        let below = |key: u32| library.partition_point(|&it| it < (charge, key));
        let windows = options.windows(key, charge);
        let candidates = windows.map(|keys| below(*keys.end()) - below(*keys.start())).sum();
        let replicates = source.replicates(number, FULL_LAB).filter(|_| kind == Kind::Held);
        (kind, replicates.map_or(0, |it| it as u64), candidates) as (_, _, usize)
    };
    let mut numbers = Vec::from_iter(0..count as u64);
    numbers.par_sort_by_cached_key(cost);
    numbers
}

fn cell_of(source: &QuerySource, number: u64) -> (u32, u8) {
    let (mz, charge) = source.precursor(number);
    ((mz.ln() / CELL_WIDTH) as u32, charge)
}

fn kind_of(source: &QuerySource, number: u64) -> Kind {
    match source.replicates(number, FULL_LAB) {
        None => Kind::Unheld,
        Some(..POPULAR) => Kind::Held,
        Some(_) => Kind::Popular,
    }
}
