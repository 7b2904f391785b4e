//! Which number is the first rank. Only all the rows of a spectrum can tell.

use std::collections::{BTreeMap, HashMap};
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

/// The ranks of one spectrum.
#[derive(Clone, Copy)]
struct Seen {
    best: f64,
    has_zero: bool,
    has_one: bool,
}

/// How many spectra of a run have the rank 1.
#[derive(Clone, Copy, Default)]
struct WithRankOne {
    all: u64,
    /// Those that have the rank 0 too.
    with_zero: u64,
}

#[derive(Clone, Default)]
pub(super) struct Ranks {
    by_spectrum: HashMap<u64, Seen>,
    by_run: BTreeMap<String, WithRankOne>,
}

impl Ranks {
    /// Gives the bytes that this has taken.
    pub fn note(&mut self, run: &str, rank: Rank) -> usize {
        let known = self.by_spectrum.len();
        let unseen = Seen { best: rank.number, has_zero: false, has_one: false };
        let seen = self.by_spectrum.entry(rank.spectrum).or_insert(unseen);
        let before = *seen;
        seen.best = seen.best.min(rank.number);
        seen.has_zero |= rank.number == 0.0;
        seen.has_one |= rank.number == 1.0;
        if seen.has_one && !(before.has_one && before.has_zero) {
            let counts = self.by_run.entry(run.to_owned()).or_default();
            counts.all += u64::from(!before.has_one);
            counts.with_zero += u64::from(seen.has_zero);
        }
        (self.by_spectrum.len() - known) * size_of::<(u64, Seen)>()
    }

    pub fn has_better(&self, rank: Rank) -> bool {
        self.by_spectrum.get(&rank.spectrum).is_some_and(|seen| seen.best < rank.number)
    }

    pub fn count_from_zero_in(&self, run: &str) -> bool {
        self.by_run.get(run).is_some_and(|counts| counts.with_zero > 0)
    }

    /// A few rows of rank 0 must not make second ranks of all the others.
    pub fn check_first_is_clear(&self) -> Result<(), String> {
        let is_unclear = |it: &&WithRankOne| it.with_zero > 0 && 2 * it.with_zero < it.all;
        self.by_run.values().find(is_unclear).map_or(Ok(()), |WithRankOne { all, with_zero }| {
            Err(format!(
                "the first rank may be 0 or 1: of a run's {all} spectra with the rank 1, only \
                 {with_zero} also have the rank 0. Correct the ranks, or leave a table's column of \
                 them unread with --column rank=none"
            ))
        })
    }
}
