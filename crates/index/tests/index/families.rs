//! Peptides with hundreds of replicates, whose groups are bounded a second time. A bound is tested
//! hardest by a threshold or a bar at the very score of a spectrum that it must let through.

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;
use spectra::{Distinct, Entry, FragmentTolerance, Query, SearchOptions, Spectrum};
use spectramesh_index::{Index, Scope, Searcher, Simd, Tuning};

use crate::fixture::{BruteForce, bars_around, install, search_with_bars};

/// How one peptide's spectra vary.
struct Pattern {
    spectrum: Spectrum,
    /// Intensities differ by up to this factor.
    spread: f64,
    mz_error: f64,
    missing: f64,
    most_noise: usize,
}

impl Pattern {
    /// Peptides take their ions from the `common` ones, some of which lie within one tolerance.
    fn new(random: &mut StdRng, common: &[f64]) -> Pattern {
        let count = *[1, 3, 12, 30, 50, 70].choose(random).unwrap();
        let steepness = *[0.0, 1.0, 6.0].choose(random).unwrap();
        let spectrum = Spectrum {
            precursor_mz: 800.0 + random.random_range(0.0..0.02),
            charge: Some(2),
            mz: common.choose_multiple(random, count).copied().collect(),
            intensity: (0..count).map(|_| 1e-3 + random.random::<f64>().powf(steepness)).collect(),
        };
        Pattern {
            spectrum,
            spread: *[1.0, 1.02, 1.5, 10.0].choose(random).unwrap(),
            mz_error: *[0.0, 0.002, 0.002, 0.012].choose(random).unwrap(),
            missing: *[0.0, 0.05, 0.5].choose(random).unwrap(),
            most_noise: *[0, 3, 30].choose(random).unwrap(),
        }
    }

    fn measure(&self, random: &mut StdRng, common: &[f64]) -> Spectrum {
        let precursor_mz = self.spectrum.precursor_mz + random.random_range(-0.003..0.003);
        let mut one = Spectrum { precursor_mz, charge: Some(2), ..Spectrum::default() };
        let noise = random.random_range(0..=self.most_noise);
        let noise = Vec::from_iter(common.choose_multiple(random, noise).map(|&mz| (mz, 0.03)));
        let own = self.spectrum.mz.iter().copied().zip(self.spectrum.intensity.iter().copied());
        for (mz, intensity) in own.chain(noise) {
            if !random.random_bool(self.missing) {
                one.mz.push(mz + self.mz_error * random.random_range(-1.0..1.0));
                one.intensity.push(intensity * self.spread.powf(random.random()));
            }
        }
        one
    }
}

fn check_families(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut common = vec![175.119];
    for _ in 0..*[70, 400].choose(random).unwrap() {
        let beside = common[common.len() - 1] + random.random_range(0.005..0.05);
        let anywhere = random.random_range(150.0..1900.0);
        common.push(if random.random_ratio(1, 4) { beside } else { anywhere });
    }
    let peptides = *[1, 2, 12].choose(random).unwrap();
    let patterns = Vec::from_iter((0..peptides).map(|_| Pattern::new(random, &common)));
    // Each peptide is a third as common as the one before.
    let measure = |random: &mut StdRng| {
        let peptide = (1..peptides).take_while(|_| random.random_ratio(1, 3)).count();
        (peptide, patterns[peptide].measure(random, &common))
    };
    let sizes = [(); 3].map(|()| *[1, 383, 384, 600, 600, 3000].choose(random).unwrap());
    let deposits = sizes.map(|size| {
        Vec::from_iter((0..size).map(|index| {
            let (peptide, spectrum) = measure(random);
            Entry { index, peptide: format!("PEPT{peptide}K"), usi: None, spectrum }
        }))
    });

    let dir = tempfile::tempdir().unwrap();
    let tuning = Tuning { fragment_index_rows: 0, ..Tuning::default() };
    let index = Index::open_tuned(dir.path(), tuning).unwrap();
    deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
    if random.random() {
        index.merge_all().unwrap();
    }
    let (snapshot, brute_force) = (index.snapshot(), BruteForce::new(&deposits));
    for _ in 0..3 {
        let fragments = [0.0, 0.005, 0.02, 0.02, 0.02, 0.05, 0.5].map(FragmentTolerance::Da);
        let options = SearchOptions {
            k: *[1, 10, 100].choose(random).unwrap(),
            distinct: if random.random_ratio(2, 3) {
                Distinct::Peptide
            } else {
                Distinct::Spectrum
            },
            fragment: *fragments.choose(random).unwrap(),
            ..SearchOptions::default()
        };
        let without = *[&[][..], &[], &[1], &[2, 3]].choose(random).unwrap();
        let scope = Scope { without, ..Scope::EVERYTHING };
        let (mut queries, mut bars, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..6 {
            let mut query = measure(random).1;
            match random.random_range(0..4) {
                0 => query = deposits[0].choose(random).unwrap().spectrum.clone(),
                // A core rounds so as to suit usual queries, and this one is unlike them.
                1 | 2 => query.intensity.fill_with(|| 1e-9 + random.random::<f64>().powi(40)),
                _ => {}
            }
            let query = Query::prepare(&query);
            let all = brute_force.search(scope, &options, &query);
            let own_bars = bars_around(&all, random);
            let left = brute_force.search_with_bars(scope, &options, &query, &own_bars);
            let edge = all.choose(random).map_or(0, |hit| hit.score);
            for (threshold, own_bars, hits) in [
                (0, vec![], &all),
                (edge, vec![], &all),
                (edge / 3, own_bars.clone(), &left),
                (edge, own_bars, &left),
            ] {
                queries.push((query.clone(), threshold));
                bars.push(own_bars);
                expected
                    .push(Vec::from_iter(hits.iter().filter(|it| it.score >= threshold).cloned()));
            }
        }
        for limit in Simd::ALL {
            let searcher = &mut Searcher::up_to(limit);
            let found = search_with_bars(searcher, &snapshot, scope, &options, (&queries, &bars));
            for ((found, expected), query) in found.iter().zip(&expected).zip(&queries) {
                assert_eq!(found, expected, "{limit:?}, {options:?}, {scope:?}, {query:?}");
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: ProptestConfig::default().cases / 4,
        max_shrink_iters: 0,
        ..ProptestConfig::default()
    })]

    #[test]
    fn answers_among_many_replicates_equal_brute_force(seed in any::<u64>()) {
        check_families(seed);
    }
}
