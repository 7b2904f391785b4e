//! What the hashes that a file shares with a deposit show.

use std::io;

use itertools::{Either, Itertools};

use super::column::merged;
use super::kinds::{COARSE, EXACT, KINDS, NAME, POSITIONS, RUN, STORED_KINDS, TIMES};
use super::set::SpectrumHashes;
use super::table::Member;

/// Two libraries with computed m/z may share a few spectra by chance.
const LEAST_POSITIONS: usize = 3;
/// Two injections may take one precursor at the same scan and time by chance, but not so often.
const LEAST_TIMES: usize = 5;
/// So many coarse hashes need a smaller share. Real replicates have one in 3,000.
const MANY_COARSE: usize = 5;
const ONE_COARSE_IN: usize = 64;

/// What a file has in common with a deposit, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// Their runs have the same name.
    Name,
    /// Some of their scans have the same number, time and precursor, with other peaks. The peaks may
    /// have been picked anew, or a method with a fixed cycle may have been run twice.
    Times,
    /// Many of their spectra have the very same m/z, with other heights.
    Positions,
    /// Both of those. It proves no more, since both follow from the peptides in a predicted library.
    PositionsAndTimes,
    /// The run that it was made from has scans of the deposit, which the file leaves out.
    Run,
    /// It has scans of the deposit.
    Scans,
}

/// How many hashes a file shares with a deposit, by their kind in the file and then in the deposit.
pub type Shared = [[usize; STORED_KINDS]; KINDS];

/// Whether so many `shared` inexact hashes `among` some show a copy. Coarse rounding leaves a quarter
/// of the coarse ones, and a replicate has under a hundredth.
pub fn show_a_copy(shared: usize, among: usize) -> bool {
    shared > 0 && 8 * shared >= among
}

/// Whether a file with these `own` hashes has scans of one `deposit` that an `other` lacks.
pub fn has_scans_beyond(
    own: &SpectrumHashes,
    deposit: &SpectrumHashes,
    other: &SpectrumHashes,
) -> io::Result<bool> {
    // A deposit keeps its times among its exact hashes.
    let count = |kind: usize, stored_as: usize| {
        let stored = [other, deposit].map(|set| Either::Left(set.stored(stored_as).1));
        let sets = stored.into_iter().chain([Either::Right(own.columns[kind].iter())]);
        let all = merged(sets.enumerate().map(|(nth, set)| set.map_ok(move |it| (it, nth))));
        // The sets that have a hash follow each other in that order.
        all.process_results(|all| {
            let triples = [(0, usize::MAX)].into_iter().chain(all).tuple_windows();
            triples
                .filter(|&(before, (hash, nth), next)| {
                    (nth, next) == (1, (hash, 2)) && before != (hash, 0)
                })
                .count()
        })
    };
    Ok(count(EXACT, EXACT)? > 0
        || count(COARSE, COARSE)? >= MANY_COARSE
        || count(TIMES, EXACT)? >= LEAST_TIMES)
}

pub fn likeness(
    member: &Member,
    shared: &Shared,
    own: &SpectrumHashes,
) -> io::Result<Option<Likeness>> {
    // Whether the shared hashes of this kind are at least one in so many of those that could be.
    let has_share = |kind: usize, one_in: usize| {
        let ((sampled, greatest), ours) = (member.kinds[kind], &own.columns[kind]);
        let most = one_in * shared[kind][kind];
        // The file may be a small part of the deposit. But one hash of many may be a replicate's.
        let next = itertools::process_results(ours.iter(), |mut all| all.nth(most))?;
        let has_few = most >= ours.len().min(9) && next.is_none_or(|hash| hash > greatest);
        io::Result::Ok(most > 0 && (most >= sampled as usize || has_few))
    };
    let one_coarse_in = if shared[COARSE][COARSE] >= MANY_COARSE { ONE_COARSE_IN } else { 8 };
    Ok(if shared[EXACT][EXACT] > 0 || has_share(COARSE, one_coarse_in)? {
        Some(Likeness::Scans)
    } else if shared[RUN][EXACT] > 0
        || show_a_copy(shared[RUN][COARSE], member.kinds[COARSE].0 as usize)
    {
        Some(Likeness::Run)
    } else {
        let has_positions =
            shared[POSITIONS][POSITIONS] >= LEAST_POSITIONS && has_share(POSITIONS, 8)?;
        match (has_positions, shared[TIMES][EXACT] >= LEAST_TIMES) {
            (true, true) => Some(Likeness::PositionsAndTimes),
            (true, false) => Some(Likeness::Positions),
            (false, true) => Some(Likeness::Times),
            (false, false) => (shared[NAME][EXACT] > 0).then_some(Likeness::Name),
        }
    })
}
