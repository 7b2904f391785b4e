//! Peaks at the very edge of the tolerance, and peaks that compete, wherever on the m/z axis they lie.

use rand::prelude::*;
use spectra::{Entry, PrecursorTolerance, Query, Spectrum};

use crate::likely_labs::{assert_exact, usual_searches};

/// `peaks` are positions and weights. The heaviest becomes 255.
fn spectrum(peaks: impl Iterator<Item = (i32, u8)>) -> Spectrum {
    let raw = |(position, weight)| (f64::from(position) / 1000.0, f64::from(weight).powi(2));
    let (mz, intensity) = peaks.map(raw).unzip();
    Spectrum { precursor_mz: 100.0, charge: Some(2), mz, intensity }
}

/// Spectra of so many peaks. Each lies near one of a few ions, by a step that `apart` draws.
fn check(seed: u64, ions: usize, peaks: usize, apart: fn(&mut StdRng) -> i32) {
    let random = &mut StdRng::seed_from_u64(seed);
    let ends = [150_000, 4_000_000].into_iter();
    let inner = (2..ions).map(|nth| random.random_range(150_000..[400_000, 4_000_000][nth % 2]));
    let ions: Vec<i32> = inner.chain(ends).collect();
    let mut draw = |apart: fn(&mut StdRng) -> i32| {
        spectrum((0..random.random_range(1..=peaks)).map(|_| {
            let weights = [26, 128, 255, random.random_range(26..=255)];
            (ions.choose(random).unwrap() + apart(random), *weights.choose(random).unwrap())
        }))
    };
    let mut entry = |index| {
        let spectrum = draw(if index % 9 == 0 { apart } else { |it| it.random_range(-4..=4) });
        Entry { index, peptide: format!("PEPT{}K", (index * index) % 61), usi: None, spectrum }
    };
    let deposits = [600, 40].map(|count| (0..count).map(&mut entry).collect());
    let queries: Vec<_> = (0..40).map(|_| Query::prepare(&draw(apart))).collect();
    let searches = usual_searches(PrecursorTolerance::Ppm(20.0));
    assert!(assert_exact(&deposits, &queries, &searches) > 1000);
}

#[test]
fn peaks_just_inside_and_just_outside_each_tolerance() {
    for (seed, ions, peaks) in [(1, 4, 1), (2, 12, 3), (3, 90, 50), (4, 400, 50)] {
        check(seed, ions, peaks, |random| {
            [-500, -50, -20, 0, 20, 50, 500].choose(random).unwrap() + random.random_range(-5..=5)
        });
    }
}

#[test]
fn chains_of_peaks_that_compete() {
    for (seed, ions, peaks) in [(5, 3, 6), (6, 6, 50), (7, 25, 50)] {
        check(seed, ions, peaks, |random| 9 * random.random_range(-6..=6));
        check(seed, ions, peaks, |random| 250 * random.random_range(-6..=6));
    }
}

/// Each spectrum is a query too, and would miss its perfect score if one of its postings were not read.
#[test]
fn every_posting_of_lists_that_end_around_a_whole_vector() {
    let lengths = [1, 15, 16, 17, 31, 32, 33, 255, 256, 257, 272, 273, 529];
    let spectra: Vec<Spectrum> = (0..529)
        .map(|nth| {
            // These ions are too heavy to be dense.
            let ions = (0..).zip(lengths).filter(|&(_, length)| nth < length);
            let shared = ions.map(|(ion, _)| (600_300 + 1000 * ion, 100));
            spectrum(shared.chain([(2_000_000 + 3000 * nth, 255)]))
        })
        .collect();
    let queries: Vec<_> = spectra.iter().map(Query::prepare).collect();
    let entry =
        |(index, spectrum)| Entry { index, peptide: format!("PEPT{index}K"), usi: None, spectrum };
    let deposits = [(0..).zip(spectra).map(entry).collect()];
    let searches = usual_searches(PrecursorTolerance::Ppm(20.0));
    assert!(assert_exact(&deposits, &queries, &searches[..1]) > 5000);
}
