//! Figures of pairs of spectra. These decide how much an index or a ceiling can rule out.

use super::profile::Profile;
use super::{Report, median, percent, quantiles};
use crate::random::Random;
use crate::scan::{Scan, Setup};

pub(super) fn replicates(scans: &[Scan], report: &mut Report) {
    let mut random = Random::new(1);
    for (name, extra, same_setup, real, real_extra) in [
        (
            "Replicates, one set-up: cosine",
            "Replicates, one set-up: at least 0.7 (%) / median matched peaks",
            true,
            [0.60, 0.80, 0.90, 0.95, 0.97],
            [88.0, 40.0],
        ),
        (
            "Replicates, two labs: cosine",
            "Replicates, two labs: at least 0.7 (%) / median matched peaks",
            false,
            [0.28, 0.53, 0.69, 0.76, 0.87],
            [48.0, 24.0],
        ),
    ] {
        let measure_twice = |scan: &Scan| {
            let first = Setup(random.bits());
            let second = if same_setup { first } else { Setup(random.bits()) };
            let [a, b] = [first, second].map(|setup| {
                Profile::new(&Scan::new(scan.peptide.clone(), setup, &mut random).spectrum(), 0.0)
            });
            a.cosine(&b)
        };
        let pairs: Vec<_> = scans.iter().map(measure_twice).collect();
        report.add_quantiles(name, 2, real, pairs.iter().map(|pair| pair.0));
        let high = percent(pairs.iter().map(|pair| pair.0 >= 0.7));
        report.add(extra, 0, &real_extra, vec![high, median(pairs.iter().map(|pair| pair.1))]);
    }
}

pub(super) fn strangers(scans: &[Scan], report: &mut Report) {
    let near = stranger_cosines(scans, 0.0, |mz| mz * 20e-6);
    let real = [0.012, 0.055, 0.099, 0.171, 0.380];
    report.add_quantiles("Strangers in 20 ppm: cosine", 3, real, near.iter().map(|pair| pair.0));

    let wide = stranger_cosines(scans, 0.0, |_| 1.5);
    let cosines = || wide.iter().map(|pair| pair.0);
    let real = [0.012, 0.050, 0.094, 0.158, 0.308];
    report.add_quantiles("Strangers in 1.5 m/z: cosine", 3, real, cosines());
    let tail = quantiles(cosines(), &[0.99, 0.999]);
    report.add("Strangers in 1.5 m/z: 99% / 99.9%", 2, &[0.46, 0.75], tail);
    let sharing = percent(wide.iter().map(|pair| pair.1 > 0.0));
    report.add(
        "Strangers in 1.5 m/z: share a peak (%) / median matched peaks",
        0,
        &[97.0, 5.0],
        vec![sharing, median(wide.iter().map(|pair| pair.1))],
    );

    let searched = stranger_cosines(scans, 150.0, |_| 1.5);
    let (cosines, matched) = (searched.iter().map(|p| p.0), searched.iter().map(|p| p.1));
    let real = [0.0, 0.007, 0.030, 0.064, 0.174];
    report.add_quantiles("From 150 m/z: strangers' cosine", 3, real, cosines);
    let real = [0.0, 1.0, 2.0, 3.0, 7.0];
    report.add_quantiles("From 150 m/z: strangers' matched peaks", 0, real, matched);
}

/// Compares each spectrum with the next few of its charge in its window that are other peptides.
fn stranger_cosines(scans: &[Scan], lowest_mz: f64, window: fn(f64) -> f64) -> Vec<(f64, f64)> {
    let describe = |scan: &Scan| {
        let sequence = scan.peptide.proforma().replace('I', "L");
        (
            scan.peptide.charge,
            scan.precursor_mz,
            sequence,
            Profile::new(&scan.spectrum(), lowest_mz),
        )
    };
    let mut spectra: Vec<_> = scans.iter().map(describe).collect();
    spectra.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let mut cosines = Vec::new();
    for (place, (charge, mz, sequence, profile)) in spectra.iter().enumerate() {
        let later = spectra[place + 1..].iter();
        let near: Vec<_> =
            later.take_while(|other| other.0 == *charge && other.1 - mz <= window(*mz)).collect();
        let spread = near.iter().step_by(near.len() / 4 + 1).filter(|other| other.2 != *sequence);
        cosines.extend(spread.map(|other| profile.cosine(&other.3)));
    }
    cosines
}
