use std::collections::HashSet;

use spectra::{Peaks, Query};
use spectramesh_generator::{
    LabProfile, LabSource, MassSlice, QueryMix, World, calibration, lab_sizes,
};

#[test]
fn every_median_is_near_the_real_one() {
    for figure in calibration::measure(5, 4_000).figures.iter().filter(|f| f.real.len() == 5) {
        let (real, generated) = (figure.real[2], figure.generated[2]);
        let slack = 0.15 * real + 0.01;
        assert!((generated - real).abs() <= slack, "{}: {generated}, not {real}", figure.name);
    }
}

/// Benchmarks are comparable between commits only while this holds. If the model must change, fit
/// it again and time the baseline on the new data too.
#[test]
fn the_workload_has_not_changed() {
    let world = World::new(1);
    let (lab, queries) = (world.lab(3, LabProfile::default()), world.queries(QueryMix::default()));
    let spectra = (0..500).flat_map(|n| [lab.entry(2, n).spectrum, queries.spectrum(n.into())]);
    let numbers = spectra.flat_map(|s| [s.mz, s.intensity, vec![s.precursor_mz]].concat());
    let digest = numbers.fold(0u64, |all, x| all.wrapping_mul(1_000_003).wrapping_add(x.to_bits()));
    assert_eq!(digest, 13_827_164_195_871_038_429);
}

#[test]
fn prepared_only_entries_prepare_to_the_same_peaks() {
    let world = World::new(2);
    let raw = world.lab(0, LabProfile::default());
    let prepared = world.lab(0, LabProfile { prepared_only: true, ..LabProfile::default() });
    for index in 0..2_000 {
        let (raw_entry, small) = (raw.entry(1, index), prepared.entry(1, index));
        raw_entry.spectrum.validate().unwrap();
        assert!(small.spectrum.mz.len() <= 50);
        assert_eq!(Peaks::prepare(&raw_entry.spectrum), Peaks::prepare(&small.spectrum));
        let (mz, charge) = raw.precursor(1, index);
        assert_eq!((small.spectrum.precursor_mz, small.spectrum.charge), (mz, Some(charge)));
    }
}

#[test]
fn only_specialists_keep_to_a_band() {
    let span = |specialist| {
        let lab = World::new(3).lab(9, LabProfile { specialist, ..LabProfile::default() });
        let mz = || (0..2_000).map(|index| lab.precursor(1, index).0);
        mz().fold(0.0, f64::max) - mz().fold(f64::MAX, f64::min)
    };
    assert!(span(true) <= 100.0 && span(false) > 800.0);
}

#[test]
fn most_queries_are_unheld_and_none_is_a_copy() {
    let world = World::new(4);
    let lab = world.lab(0, LabProfile::default());
    let held: HashSet<_> = (0..500_000).map(|index| lab.peptide(1, index)).collect();
    let queries = world.queries(QueryMix::default());
    let known = (0..5_000).filter(|&n| held.contains(&queries.peptide(n))).count();
    assert!((500..=2_000).contains(&known), "{known} of 5,000 are held");

    let hot = world.queries(QueryMix { unheld_share: 0.0, hot_share: 1.0, ..QueryMix::default() });
    let peaks = |n| Query::prepare(&hot.spectrum(n)).peaks.positions().to_vec();
    assert_eq!((0..2_000).map(peaks).collect::<HashSet<_>>().len(), 2_000);
}

#[test]
fn crowded_queries_fall_mostly_in_one_band() {
    let queries = World::new(5).queries(QueryMix { crowded: true, ..QueryMix::default() });
    let inside = (0..5_000).filter(|&n| (500.0..710.0).contains(&queries.precursor(n).0)).count();
    assert!((3_900..4_100).contains(&inside), "{inside} of 5,000");
}

#[test]
fn lab_sizes_span_tenfold_and_keep_their_sum() {
    assert_eq!(lab_sizes(1, 1, 777), [777]);
    assert!(lab_sizes(1, 0, 777).is_empty());
    let sizes = lab_sizes(1, 200, 20_000);
    assert_eq!(sizes.iter().sum::<u64>(), 4_000_000);
    let spread = *sizes.iter().max().unwrap() as f64 / *sizes.iter().min().unwrap() as f64;
    assert!((spread - 10.0).abs() < 0.01);
}

#[test]
fn a_lab_can_lack_replicates_or_accuracy() {
    let lab = World::new(6).lab(0, LabProfile::default());
    let peptides =
        |lab: &LabSource| (0..50_000).map(|n| lab.peptide(1, n)).collect::<HashSet<_>>().len();
    assert!(peptides(&lab) < 45_000 && peptides(&lab.clone().without_replicates()) > 49_900);

    let mz = |ppm| lab.clone().with_fragment_error_ppm(ppm).entry(1, 0).spectrum.mz;
    let squares =
        mz(5.0).into_iter().zip(mz(0.0)).map(|(mz, exact)| ((mz / exact - 1.0) * 1e6).powi(2));
    let deviation = (squares.sum::<f64>() / mz(0.0).len() as f64).sqrt();
    assert!((4.0..6.0).contains(&deviation), "{deviation} ppm");
}

#[test]
fn a_query_in_a_slice_has_as_many_candidates_as_in_whole_labs() {
    let world = World::new(1);
    // For each million spectra of the whole labs.
    let mean_candidates = |share: f64| {
        let slice = (share < 1.0).then(|| MassSlice::new(&world, share));
        let labs = (0..10).map(|lab| world.lab(lab, LabProfile::default()));
        let labs = labs.map(|lab| slice.iter().fold(lab, |lab, slice| lab.within(slice)));
        let mut library: Vec<(u8, f64)> = labs
            .flat_map(|lab| (0..20_000).map(move |n| lab.precursor(1, n)))
            .map(|(mz, charge)| (charge, mz))
            .collect();
        library.sort_by(|a, b| a.partial_cmp(b).unwrap());
        let queries = world.queries(QueryMix::default());
        let queries = slice.iter().fold(queries, |queries, slice| queries.within(slice));
        let candidates = (0..2000).map(|n| queries.precursor(n)).map(|(mz, charge)| {
            let below =
                |factor: f64| library.partition_point(|&other| other < (charge, mz * factor));
            below(1.0 + 20e-6) - below(1.0 - 20e-6)
        });
        candidates.sum::<usize>() as f64 / 2000.0 * 5.0 * share
    };
    let whole = mean_candidates(1.0);
    for share in [0.0025, 0.1] {
        let sliced = mean_candidates(share);
        assert!((sliced / whole - 1.0).abs() < 0.1, "{sliced} at {share}, and {whole} in all");
    }
}

#[test]
fn narrow_ranges_hold_what_a_whole_lab_has_there() {
    const SIZE: u32 = 2_000_000;
    let (lab, keys) = (World::new(3).lab(1, LabProfile::default()), 60_000_000..=60_100_000);
    let is_inside = |(mz, charge)| charge == 2 && keys.contains(&spectra::precursor_key(mz));
    let whole = (0..SIZE).filter(|&index| is_inside(lab.precursor(1, index))).count();
    let (ranges, mut narrow) =
        (spectramesh_generator::NarrowRanges::new(vec![(2, keys.clone())]), 0);
    lab.entries_in(&ranges, SIZE.into(), |spectra::Entry { spectrum, .. }| {
        assert!(is_inside((spectrum.precursor_mz, spectrum.charge.unwrap())));
        narrow += 1;
    });
    assert!(whole > 2000 && whole.abs_diff(narrow) < whole / 12, "{narrow}, not {whole}");
}

#[test]
fn a_querys_replicates_are_those_that_a_lab_has() {
    const SIZE: u32 = 500_000;
    let world = World::new(3);
    let (lab, queries) = (world.lab(1, LabProfile::default()), world.queries(QueryMix::default()));
    let mut held = std::collections::HashMap::<_, f64>::new();
    (0..SIZE).for_each(|index| *held.entry(lab.peptide(1, index)).or_default() += 1.0);
    let (mut foretold, mut found) = (0.0, 0.0);
    for n in 0..2000 {
        let count = held.get(&queries.peptide(n)).copied().unwrap_or(0.0);
        match queries.replicates(n, SIZE.into()) {
            None => assert!(count <= 1.0),
            Some(mean @ 20.0..) => (foretold, found) = (foretold + mean, found + count),
            Some(_) => {}
        }
    }
    assert!(foretold > 1000.0 && (found / foretold - 1.0).abs() < 0.15, "{found}, not {foretold}");
}
