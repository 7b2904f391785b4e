//! Forms of a peptide that a search takes for it, since they differ by isotope steps or by a rounding.
//! `journal/bugs/R19-ions-show-another-form.md` has the measurements.

use super::Composition;
use super::ions::{MIN_IONS, TOLERANCES, count_explained, ions_of, ladder, strongest};
use super::precursor::{EXACT_DA, ISOTOPE_STEP};

/// Under half of what parts a deamidation from an isotope step.
const SHARP_DA: f64 = 0.008;
/// How many more peaks the rival must explain.
const LEAD: u8 = 3;
/// Between a trimethyl and an acetyl, or a dimethyl and a formyl.
const CH4_OVER_O: f64 = 0.036_385;
const NEAR_ISOBARS: [(&str, &str, f64); 4] = [
    ("Acetyl", "Trimethyl", CH4_OVER_O),
    ("Trimethyl", "Acetyl", -CH4_OVER_O),
    ("Formyl", "Dimethyl", CH4_OVER_O),
    ("Dimethyl", "Formyl", -CH4_OVER_O),
];

#[derive(Clone, Copy)]
pub(crate) enum Rival {
    /// What the peptide lacks.
    Unreported(&'static str),
    Misnamed {
        written: &'static str,
        shown: &'static str,
    },
}

impl Rival {
    pub const DEAMIDATION: f64 = 0.984_016;

    /// One that both the precursor and the ions bear out. `excesses` say how much heavier than the
    /// peptide's `mass` the precursor was measured.
    pub fn find(
        peptide: &Composition,
        mass: f64,
        excesses: [f64; 2],
        charge: u8,
        peaks: [&[f64]; 2],
    ) -> Option<Self> {
        let is_measured = |shift: f64| {
            let mut misses = excesses.iter().flat_map(|excess| {
                (0..=3).map(move |steps| excess - shift - f64::from(steps) * ISOTOPE_STEP)
            });
            misses.any(|miss| miss.abs() <= EXACT_DA.max(mass * 20e-6))
        };
        let mut rivals = Self::all_of(peptide);
        rivals.retain(|(_, _, shift)| is_measured(*shift));
        rivals.first()?;
        let (peaks, (residues, shifts)) = (strongest(peaks), ladder(peptide, mass));
        let [narrow, wide] = TOLERANCES;
        let own = count_explained(&peaks, &ions_of(&residues, &shifts, charge), narrow);
        rivals.into_iter().find_map(|(rival, sites, shift)| {
            let mut residues = residues.clone();
            sites.into_iter().for_each(|at| residues[at] += shift / 2.0);
            let ions = ions_of(&residues, &shifts, charge);
            let sharp = count_explained(&peaks, &ions, SHARP_DA);
            // Of an ion trap's peaks, a few lie that near by chance.
            (sharp >= MIN_IONS.max(own + LEAD) && 2 * sharp >= count_explained(&peaks, &ions, wide))
                .then_some(rival)
        })
    }

    /// Each with two places of residues that share its shift evenly.
    fn all_of(peptide: &Composition) -> Vec<(Self, [usize; 2], f64)> {
        let Composition { sequence, modifications } = peptide;
        let free = |letters: &'static [char]| {
            let places = sequence.match_indices(letters).map(|(at, _)| at);
            places.filter(|at| modifications.iter().all(|it| it.position != Some(at + 1)))
        };
        let amides = free(&['N', 'Q', 'R'])
            .map(|at| (Self::Unreported("a deamidation"), [at, at], Self::DEAMIDATION));
        let bridges = free(&['C'])
            .zip(free(&['C']).skip(1))
            .map(|(first, next)| (Self::Unreported("a disulfide"), [first, next], -2.015_650));
        let misnamed = modifications.iter().filter_map(|it| {
            let &(written, shown, shift) = NEAR_ISOBARS.iter().find(|pair| pair.0 == it.name)?;
            let at = it.position?.clamp(1, sequence.len()) - 1;
            Some((Self::Misnamed { written, shown }, [at, at], shift))
        });
        amides.chain(bridges).chain(misnamed).collect()
    }
}
