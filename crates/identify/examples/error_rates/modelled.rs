//! A mesh too large to hold, with all its peptides but only some of their spectra.
//!
//! Every peptide in a query's windows is ranked by the peaks that its b and y ions explain. Only the
//! best have their spectra made and scored, up to a limit for each. A mass slice cannot serve here,
//! because a decoy's precursor lies outside its query's range.

use api::Hit;
use generator::{HeldPrecursor, HeldPrecursors, World};
use rayon::prelude::*;
use spectra::score::cosine;
use spectra::{MAX_POSITION, Query, SearchOptions, precursor_key};
use spectramesh_identify::neutral_mass;

use crate::library::{best_peptides, hit};

const PEPTIDES_SCORED: usize = 40;
const PROTON: f64 = 1.007_276;
const WATER: f64 = 18.010_565;
/// The width of a cell in the table of a query's peaks, in the 0.001 m/z of a position.
const CELL: u32 = 10;

pub struct ModelledMesh {
    held: HeldPrecursors,
    spectra: u64,
    most_replicates: u64,
    /// The place in the order of charge and precursor, and the number in `held`.
    sorted: Vec<(u32, u32)>,
}

/// The generator's precursors are below m/z 2,684, whose key takes 28 bits.
fn order_of(key: u32, charge: u8) -> u32 {
    u32::from(charge) << 28 | key
}

impl ModelledMesh {
    pub fn new(seed: u64, spectra: u64, most_replicates: u64) -> ModelledMesh {
        let held = World::new(seed).held_precursors();
        let place_of = |number: u32| {
            let precursor = held.get(number.into());
            let (mz, charge) = precursor.precursor();
            let is_held = precursor.replicates(spectra) > 0;
            (if is_held { order_of(precursor_key(mz), charge) } else { 0 }, number)
        };
        let mut sorted: Vec<_> = (0..held.count() as u32).into_par_iter().map(place_of).collect();
        sorted.par_sort_unstable();
        ModelledMesh { held, spectra, most_replicates, sorted }
    }

    pub fn search(&self, query: &Query, options: &SearchOptions) -> Vec<Hit> {
        let mut weights = vec![0; (MAX_POSITION / CELL) as usize + 1];
        for (position, weight) in query.peaks.iter() {
            let reach = options.fragment.reach(position);
            let last = (position + reach).min(MAX_POSITION);
            for cell in &mut weights[((position - reach) / CELL) as usize..=(last / CELL) as usize]
            {
                *cell = weight.max(*cell);
            }
        }
        let place_of =
            |key| self.sorted.partition_point(|each| each.0 < order_of(key, query.charge));
        let mut candidates: Vec<_> = (options.windows(query.key, query.charge))
            .flat_map(|keys| &self.sorted[place_of(*keys.start())..place_of(keys.end() + 1)])
            .map(|&(_, number)| (explained(&self.held.get(number.into()), &weights), number))
            .collect();
        candidates.sort_unstable_by(|a, b| b.cmp(a));

        let best_of = |&(_, number): &(u32, u32)| {
            let precursor = self.held.get(number.into());
            let replicates = 0..precursor.replicates(self.spectra).min(self.most_replicates);
            let (found, entry) = (replicates.map(|each| Query::prepare(&precursor.spectrum(each))))
                .map(|entry| (cosine(&query.peaks, &entry.peaks, options.fragment), entry))
                .max_by_key(|(found, _)| found.millionths)?;
            Some(hit(found, precursor.peptide(), &entry, ""))
        };
        best_peptides(
            candidates.iter().take(PEPTIDES_SCORED).filter_map(best_of).collect(),
            options,
        )
    }
}

/// The sum of the query's weights at the peptide's b and y ions.
fn explained(precursor: &HeldPrecursor, weights: &[u8]) -> u32 {
    let (mz, charge) = precursor.precursor();
    let weight_at = |mass: f64| {
        let cell = (mass + PROTON) * f64::from(1000 / CELL);
        weights.get(cell as usize).map_or(0, |&weight| u32::from(weight))
    };
    let (mut y, mut sum) = (WATER, 0);
    for residue in precursor.residue_masses_from_c_terminus() {
        y += residue;
        let b = neutral_mass(mz, charge) - y;
        sum += weight_at(y) + weight_at(b);
        if charge >= 3 {
            sum += weight_at(y / 2.0) + weight_at(b / 2.0);
        }
    }
    sum
}
