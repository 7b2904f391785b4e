//! Which number is the first rank. Only all the rows of a spectrum can tell.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

/// A match's place among those of its spectrum.
#[derive(Clone, Copy)]
pub(super) struct Rank {
    pub number: f64,
    /// It ends a PIN's id, which may as well be a title that ends in a counter.
    pub is_in_id: bool,
    /// The same for all the matches of one spectrum.
    spectrum: u64,
}

impl Rank {
    pub fn stated(number: f64, run: &str, spectrum: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        (run, spectrum).hash(&mut hasher);
        Self { number, is_in_id: false, spectrum: hasher.finish() }
    }

    pub fn in_id(number: f64, run: &str, spectrum: impl Hash) -> Self {
        Self { is_in_id: true, ..Self::stated(number, run, spectrum) }
    }

    /// Whether it is no first rank, unless it is no rank at all.
    pub fn is_later(self) -> bool {
        self.number > 1.0
    }
}

#[derive(Clone, Default)]
pub(super) struct Ranks {
    /// By spectrum.
    best: HashMap<u64, f64>,
    /// Those in which some spectrum has both the ranks 0 and 1.
    runs_from_zero: HashSet<String>,
}

impl Ranks {
    /// Gives the bytes that this has taken.
    pub fn note(&mut self, run: &str, rank: Rank) -> usize {
        let known = self.best.len();
        let best = self.best.entry(rank.spectrum).or_insert(rank.number);
        if [[0.0, 1.0], [1.0, 0.0]].contains(&[*best, rank.number]) {
            self.runs_from_zero.insert(run.to_owned());
        }
        *best = best.min(rank.number);
        (self.best.len() - known) * size_of::<(u64, f64)>()
    }

    pub fn has_better(&self, rank: Rank) -> bool {
        self.best.get(&rank.spectrum).is_some_and(|&best| best < rank.number)
    }

    pub fn count_from_zero_in(&self, run: &str) -> bool {
        self.runs_from_zero.contains(run)
    }
}
