//! Forms of a peptide that a search takes for it, since they differ by isotope steps or by a rounding.
//! `journal/bugs/R19-ions-show-another-form.md` has the measurements.

use std::fmt;

use super::Composition;
use super::ions::{MIN_IONS, TOLERANCES, Tolerance, count_explained, ions_of, ladder, strongest};
use super::precursor::{EXACT_DA, ISOTOPE_STEP, MAX_DIFFERENCE_DA, SEARCH_TOLERANCE};
use crate::readers::Readers;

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

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rival {
    /// What the peptide lacks.
    Unreported(&'static str),
    /// It lacks so much somewhere, and no name explains that.
    Shifted(f64),
    Misnamed {
        written: &'static str,
        shown: &'static str,
    },
}

/// A form that too few ions show, and that only a precise precursor could prove.
#[derive(Clone)]
pub(crate) struct Suspect {
    pub rival: Rival,
    /// The precursor's, as a share of the mass, if this is the form that was measured.
    pub error: f64,
    /// At each of the tolerances, whether it explains more peaks than the match does.
    leads: Option<[bool; 2]>,
}

impl Suspect {
    pub fn may_have_the_ions(&self, tolerance: Tolerance) -> bool {
        self.leads.is_none_or(|leads| leads[tolerance.0])
    }
}

impl Rival {
    pub const DEAMIDATION: f64 = 0.984_016;

    /// One that both the precursor and the ions bear out. `excesses` say how much heavier than the
    /// peptide's `mass` the precursor was measured.
    pub fn find(
        readers: Readers,
        peptide: &Composition,
        mass: f64,
        excesses: [f64; 2],
        charge: u8,
        peaks: [&[f64]; 2],
    ) -> Option<Self> {
        let mut rivals = Self::all_of(peptide);
        rivals.retain(|(_, _, shift)| excesses.iter().any(|it| is_measured(it - shift, mass)));
        let unnamed = if readers > Readers::Of040 { unnamed_shifts(excesses) } else { Vec::new() };
        if rivals.is_empty() && unnamed.is_empty() {
            return None;
        }
        let (peaks, (residues, shifts)) = (strongest(peaks), ladder(peptide, mass));
        let [narrow, wide] = TOLERANCES;
        let own = count_explained(&peaks, &ions_of(&residues, &shifts, charge), narrow);
        for shift in unnamed {
            // No site can do better than all the ions do, both with the shift and without.
            let either = Vec::from_iter(shifts.iter().flat_map(|&it| [it, it + shift]));
            if count_explained(&peaks, &ions_of(&residues, &either, charge), SHARP_DA) >= own + LEAD
            {
                rivals
                    .extend((0..residues.len()).map(|at| (Self::Shifted(shift), [at, at], shift)));
            }
        }
        rivals.into_iter().find_map(|(rival, sites, shift)| {
            let ions = ions_of(&with_shift(&residues, sites, shift), &shifts, charge);
            let sharp = count_explained(&peaks, &ions, SHARP_DA);
            // Of an ion trap's peaks, a few lie that near by chance.
            (sharp >= MIN_IONS.max(own + LEAD) && 2 * sharp >= count_explained(&peaks, &ions, wide))
                .then_some(rival)
        })
    }

    /// The named forms whose mass the precursor may have. Without `peaks`, the ions have no say.
    pub fn suspects(
        peptide: &Composition,
        mass: f64,
        excess: f64,
        charge: u8,
        peaks: Option<[&[f64]; 2]>,
    ) -> Vec<Suspect> {
        let near = Self::all_of(peptide).into_iter().filter(|it| is_measured(excess - it.2, mass));
        Vec::from_iter(near.map(|(rival, sites, shift)| {
            let leads = peaks.map(|peaks| {
                let (peaks, (own, shifts)) = (strongest(peaks), ladder(peptide, mass));
                let ions =
                    [with_shift(&own, sites, shift), own].map(|it| ions_of(&it, &shifts, charge));
                TOLERANCES.map(|tolerance| {
                    let [rivals, own] =
                        ions.each_ref().map(|it| count_explained(&peaks, it, tolerance));
                    rivals > own
                })
            });
            Suspect { rival, error: error_but_for_isotopes(excess - shift) / mass, leads }
        }))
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

fn with_shift(residues: &[f64], sites: [usize; 2], shift: f64) -> Vec<f64> {
    let mut residues = residues.to_vec();
    sites.into_iter().for_each(|at| residues[at] += shift / 2.0);
    residues
}

/// What is left of an `excess` in mass if the instrument picked the nearest isotope peak.
pub(crate) fn error_but_for_isotopes(excess: f64) -> f64 {
    excess - (excess / ISOTOPE_STEP).round().clamp(0.0, 3.0) * ISOTOPE_STEP
}

fn is_measured(excess: f64, mass: f64) -> bool {
    error_but_for_isotopes(excess).abs() <= EXACT_DA.max(mass * SEARCH_TOLERANCE)
}

/// What a peptide would lack if its precursor is so much heavier, and no isotope peak of it.
fn unnamed_shifts(excesses: [f64; 2]) -> Vec<f64> {
    /// The fragments of a heavy isotope peak are heavy too, and must not pass for shifted ones.
    const NEAR_ISOTOPE_DA: f64 = 1.5 * SHARP_DA;
    let steps = || (0..=3).map(|steps| f64::from(steps) * ISOTOPE_STEP);
    let is_isotope = |excess: &f64| steps().any(|it| (excess - it).abs() <= NEAR_ISOTOPE_DA);
    if excesses.iter().any(is_isotope) {
        return Vec::new();
    }
    let shifts = steps().map(|it| excesses[0] - it);
    shifts.filter(|it| (0.5..=MAX_DIFFERENCE_DA).contains(&it.abs())).collect()
}

impl fmt::Display for Rival {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreported(what) => out.write_str(what),
            Self::Shifted(shift) => write!(out, "a shift of {shift:+.3} Da"),
            Self::Misnamed { written, shown } => write!(out, "{shown} in place of {written}"),
        }
    }
}
