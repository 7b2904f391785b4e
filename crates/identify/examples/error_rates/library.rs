//! A generated library in memory, in which every candidate is scored.

use std::collections::HashSet;

use api::Hit;
use generator::{LabProfile, World};
use rand::prelude::*;
use rayon::prelude::*;
use spectra::score::{Match, cosine};
use spectra::{Query, SearchOptions};

pub const FOREIGN_LAB: &str = "foreign";
const LABS: u64 = 16;

/// Sorted by charge and precursor.
pub struct Library(Vec<Entry>);

struct Entry {
    spectrum: Query,
    peptide: String,
    is_foreign: bool,
}

impl Library {
    pub fn new(seed: u64, spectra: u64, with_foreign: bool) -> Library {
        let mut entries = Vec::new();
        let worlds = [(seed, false), (!seed, true)];
        for &(seed, is_foreign) in &worlds[..1 + usize::from(with_foreign)] {
            for lab in 0..LABS {
                let source = World::new(seed).lab(lab as u32, LabProfile::default());
                entries.par_extend((0..(spectra / LABS) as u32).into_par_iter().map(|index| {
                    let spectra::Entry { peptide, spectrum, .. } = source.entry(1, index);
                    Entry { spectrum: Query::prepare(&spectrum), peptide, is_foreign }
                }));
            }
        }
        entries.par_sort_by_key(|entry| (entry.spectrum.charge, entry.spectrum.key));
        Library(entries)
    }

    #[allow(dead_code, reason = "for the example planted_variants")]
    pub fn add(&mut self, entries: impl Iterator<Item = spectra::Entry>) {
        self.0.extend(entries.map(|spectra::Entry { peptide, spectrum, .. }| Entry {
            spectrum: Query::prepare(&spectrum),
            peptide,
            is_foreign: false,
        }));
        self.0.par_sort_by_key(|entry| (entry.spectrum.charge, entry.spectrum.key));
    }

    pub fn peptides(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|entry| entry.peptide.as_str())
    }

    /// A wrong label is that of the next other peptide, so that it passes a lab's check of the mass.
    pub fn mislabel(&mut self, share: f64, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        for place in (0..self.0.len()).filter(|_| random.random_bool(share)) {
            let mut later = self.0[place..].iter().map(|entry| &entry.peptide);
            if let Some(other) = later.find(|other| **other != self.0[place].peptide) {
                self.0[place].peptide = other.clone();
            }
        }
    }

    pub fn search(&self, query: &Query, options: &SearchOptions) -> Vec<Hit> {
        let place_of = |key| {
            let wanted = (query.charge, key);
            self.0.partition_point(|entry| (entry.spectrum.charge, entry.spectrum.key) < wanted)
        };
        let windows = options.windows(query.key, query.charge);
        let candidates =
            windows.flat_map(|keys| &self.0[place_of(*keys.start())..place_of(keys.end() + 1)]);
        let hits = candidates.map(|entry| {
            let found = cosine(&query.peaks, &entry.spectrum.peaks, options.fragment);
            let lab = if entry.is_foreign { FOREIGN_LAB } else { "" };
            hit(found, entry.peptide.clone(), &entry.spectrum, lab)
        });
        best_peptides(hits.collect(), options)
    }
}

pub fn hit(found: Match, peptide: String, entry: &Query, lab: &str) -> Hit {
    Hit {
        score: f64::from(found.millionths) / 1e6,
        peptide,
        charge: entry.charge,
        precursor_mz: f64::from(entry.key) / 1e5,
        matched_peaks: found.matched_peaks.into(),
        lab: lab.to_owned(),
        deposit: 1,
        index: 0,
        usi: None,
    }
}

pub fn best_peptides(mut hits: Vec<Hit>, options: &SearchOptions) -> Vec<Hit> {
    hits.sort_by(|a, b| b.score.total_cmp(&a.score));
    let mut seen = HashSet::new();
    let distinct =
        hits.into_iter().filter(|hit| hit.score > 0.0 && seen.insert(hit.peptide.clone()));
    distinct.take(options.k.into()).collect()
}
