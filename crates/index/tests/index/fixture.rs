//! Awkward little labs, and a brute-force search that shares only the score with the index.

use std::collections::HashSet;

use rand::prelude::*;
use spectra::{Distinct, Entry, Hit, HitRef, PackedQuery, Query, SearchOptions, Spectrum, score};
use spectramesh_index::{Bar, Index, IndexQuery, Scope, Searcher, Snapshot};

/// Few peptides, in a narrow band of precursors, with fragments close enough to compete for a
/// partner: windows are crowded, and ties are common.
pub struct Chemistry {
    pub random: StdRng,
    peptides: Vec<Spectrum>,
    fragments: Vec<f64>,
}

impl Chemistry {
    pub fn new(seed: u64) -> Chemistry {
        let mut random = StdRng::seed_from_u64(seed);
        let fragments = (0..*[12, 150, 2000].choose(&mut random).unwrap())
            .map(|_| match random.random_range(0..4) {
                0 => random.random_range(150.0..=4000.0),
                1 => random.random_range(196.5..196.7),
                _ => random.random_range(150.0..700.0),
            })
            .collect();
        let mut chemistry = Chemistry { random, peptides: Vec::new(), fragments };
        for _ in 0..*[3, 40, 600].choose(&mut chemistry.random).unwrap() {
            let random = &mut chemistry.random;
            let isotope = f64::from(random.random_range(0..2u8)) * 0.5017;
            let mut peptide = Spectrum {
                precursor_mz: 800.0 + isotope + random.random_range(0.0..0.04),
                charge: Some(*[2, 2, 2, 2, 3, 7].choose(random).unwrap()),
                ..Spectrum::default()
            };
            for _ in 0..*[0, 1, 2, 8, 30, 45, 70].choose(random).unwrap() {
                chemistry.add_peak(&mut peptide);
            }
            chemistry.peptides.push(peptide);
        }
        chemistry
    }

    fn add_peak(&mut self, spectrum: &mut Spectrum) {
        spectrum.mz.push(*self.fragments.choose(&mut self.random).unwrap());
        spectrum.intensity.push(*[1.0, 1.0, 4.0, 30.0, 99.0].choose(&mut self.random).unwrap());
    }

    fn measure(&mut self) -> (usize, Spectrum) {
        let peptide = (self.random.random::<f64>().powi(3) * self.peptides.len() as f64) as usize;
        let mut spectrum = self.peptides[peptide].clone();
        if self.random.random_bool(0.2) {
            return (peptide, spectrum);
        }
        spectrum.precursor_mz += self.random.random_range(-0.004..0.004);
        let spread = *[0.001, 0.001, 0.025].choose(&mut self.random).unwrap();
        for (mz, intensity) in spectrum.mz.iter_mut().zip(&mut spectrum.intensity) {
            *mz += self.random.random_range(-spread..spread);
            *intensity *= self.random.random_range(-0.2..1.5);
        }
        for _ in 0..self.random.random_range(0..6) {
            self.add_peak(&mut spectrum);
        }
        (peptide, spectrum)
    }

    pub fn deposit(&mut self, entries: u32) -> Vec<Entry> {
        let entry = |index| {
            let (peptide, spectrum) = self.measure();
            let usi = (index % 7 == 0).then(|| format!("mzspec:PXD000001:run:scan:{index}"));
            // Some peptides come at several precursors and charges.
            Entry { index, peptide: format!("PEPT{}K", peptide % 450), usi, spectrum }
        };
        (0..entries).map(entry).collect()
    }

    pub fn query(&mut self) -> Query {
        let (_, mut spectrum) = self.measure();
        if self.random.random_bool(0.5) {
            spectrum.precursor_mz = self.measure().1.precursor_mz;
        }
        if self.random.random_bool(0.2) {
            spectrum.charge = None;
        }
        Query::prepare(&spectrum)
    }
}

pub fn install(index: &Index, number: u32, entries: &[Entry]) {
    let mut builder = index.builder();
    entries.iter().for_each(|entry| builder.push(entry));
    index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
}

pub fn pack(query: &Query) -> Vec<u8> {
    let mut bytes = Vec::new();
    query.pack(&mut bytes);
    bytes
}

/// Each is a peptide and a score.
pub type Bars = Vec<(String, u32)>;

/// Bars for some of these hits: at their very scores, a millionth higher, and well off.
pub fn bars_around(hits: &[Hit], random: &mut StdRng) -> Bars {
    let bar = |hit: &Hit| {
        let scores = [hit.score, hit.score + 1, hit.score / 10 * 9, hit.score / 10 * 11];
        Some((hit.peptide.to_string(), *scores.get(random.random_range(0..6))?))
    };
    hits.iter().filter_map(bar).collect()
}

/// The hits of each (query, threshold).
pub fn search(
    searcher: &mut Searcher,
    snapshot: &Snapshot,
    scope: Scope<'_>,
    options: &SearchOptions,
    queries: &[(Query, u32)],
) -> Vec<Vec<Hit>> {
    search_with_bars(
        searcher,
        snapshot,
        scope,
        options,
        (queries, &vec![Vec::new(); queries.len()]),
    )
}

pub fn search_with_bars(
    searcher: &mut Searcher,
    snapshot: &Snapshot,
    scope: Scope<'_>,
    options: &SearchOptions,
    (queries, bars): (&[(Query, u32)], &[Bars]),
) -> Vec<Vec<Hit>> {
    let packed: Vec<_> = queries.iter().map(|(query, _)| pack(query)).collect();
    let bars = Vec::from_iter(bars.iter().map(|own| {
        Vec::from_iter(
            own.iter().map(|(peptide, score)| Bar { peptide: peptide.as_bytes(), score: *score }),
        )
    }));
    let index_queries: Vec<_> = (packed.iter().zip(queries).zip(&bars))
        .map(|((bytes, &(_, threshold)), bars)| IndexQuery {
            query: PackedQuery::split(bytes).unwrap().0,
            threshold,
            bars,
        })
        .collect();
    let mut hits = vec![Vec::new(); queries.len()];
    let emit = |index_query: usize, hit: HitRef<'_>| hits[index_query].push(hit.into());
    searcher.search(snapshot, scope, options, &index_queries, &mut || true, emit).unwrap();
    hits
}

/// Deposits, numbered from 1, with their entries prepared.
pub struct BruteForce<'a>(Vec<(u32, &'a Entry, Query)>);

impl<'a> BruteForce<'a> {
    pub fn new(deposits: &'a [Vec<Entry>]) -> BruteForce<'a> {
        let rows = deposits.iter().zip(1..).flat_map(|(entries, number)| {
            entries.iter().map(move |entry| (number, entry, Query::prepare(&entry.spectrum)))
        });
        BruteForce(rows.collect())
    }

    pub fn candidates(
        &self,
        options: &SearchOptions,
        query: &Query,
    ) -> impl Iterator<Item = &(u32, &'a Entry, Query)> {
        self.0.iter().filter(move |(_, _, held)| {
            [0, held.charge].contains(&query.charge)
                && options.windows(query.key, held.charge).any(|keys| keys.contains(&held.key))
        })
    }

    pub fn search(&self, scope: Scope<'_>, options: &SearchOptions, query: &Query) -> Vec<Hit> {
        self.search_with_bars(scope, options, query, &Bars::new())
    }

    pub fn search_with_bars(
        &self,
        scope: Scope<'_>,
        options: &SearchOptions,
        query: &Query,
        bars: &Bars,
    ) -> Vec<Hit> {
        let mut hits = Vec::new();
        for &(deposit, entry, ref held) in self.candidates(options, query) {
            let found = score::cosine(&query.peaks, &held.peaks, options.fragment);
            let in_scope = (scope.after + 1..=scope.through).contains(&deposit)
                && scope.only.is_none_or(|only| only[0] >> deposit & 1 == 1)
                && !scope.without.contains(&deposit);
            let is_barred = options.distinct == Distinct::Peptide
                && bars.iter().any(|bar| bar.0 == entry.peptide && bar.1 > found.millionths);
            if in_scope && !is_barred && found.millionths >= options.floor {
                hits.push(Hit {
                    score: found.millionths,
                    lab: 0,
                    deposit,
                    index: entry.index,
                    peptide: entry.peptide.as_str().into(),
                    charge: held.charge,
                    precursor_mz: entry.spectrum.precursor_mz,
                    matched_peaks: found.matched_peaks,
                    usi: entry.usi.as_deref().map(Box::from),
                });
            }
        }
        hits.sort_by_key(Hit::rank);
        let mut peptides = HashSet::new();
        hits.retain(|hit| {
            options.distinct == Distinct::Spectrum || peptides.insert(hit.peptide.clone())
        });
        hits.truncate(usize::from(options.k));
        hits
    }
}
