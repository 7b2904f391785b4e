//! Whether a close variant of a match fits the spectrum better than the match does.
//!
//! A variant has the precursor's mass and most of the match's ions, so it passes for the match, and
//! no decoy models that. No lab has to hold it: it is made here, and only the ions that tell the
//! two apart are counted.

mod isomers;

use std::ops::Range;
use std::sync::LazyLock;

use api::PeptideMatch;
use formats::Composition;
use spectra::{FragmentTolerance, Peaks};

use crate::evidence::ISOTOPE_STEP;
use crate::{ions, precursor};

const METHYLENE: f64 = 14.015_65;
const PHOSPHO: u32 = 21;
/// Masses that are as close as this have the same formula.
pub(crate) const SAME_MASS: f64 = 0.001;

/// By how many ions a variant must lead. One is enough if it spares the assumption that the
/// instrument chose a heavy isotope peak. Noise easily favours one of the many pairs of
/// substitutions. The values are empirical.
const LEAD_IN_PLACE_OF_ISOTOPE: i32 = 1;
const USUAL_LEAD: i32 = 2;
const LEAD_OF_TWO_SUBSTITUTIONS: i32 = 3;

/// Two changes that lie further apart seldom leave enough ions for a confident match.
pub(crate) const MOST_BONDS_BETWEEN: usize = 6;

pub(crate) static RESIDUE_MASSES: LazyLock<Vec<f64>> = LazyLock::new(|| {
    let all = "GASPVTCLNDQKEMHFRYWC[Carbamidomethyl]C[Carboxymethyl]M[Oxidation]R[Deamidated]";
    let all = Composition::of(all).expect("it is ProForma");
    all.residue_masses().into_iter().flatten().collect()
});

pub(crate) fn is_residue(mass: f64) -> bool {
    RESIDUE_MASSES.iter().any(|it| (it - mass).abs() < SAME_MASS)
}

/// The match, with `mass` added to any one of the `takers`, and perhaps taken from one of the
/// `givers`. Such variants shift the same ions alike, so each ion is weighed once for them all.
struct Variants {
    mass: f64,
    takers: Vec<usize>,
    givers: Option<Vec<usize>>,
    /// The isotope peak that the precursor would then be.
    isotope: i8,
    lead: i32,
}

/// One of the match's b or y ions.
struct Ion {
    /// The place of the residue before the broken bond.
    bond: usize,
    is_b: bool,
    charge: f64,
    mz: f64,
    has_peak: bool,
    /// How far from its m/z with a 13C a peak is, if the precursor has one. Else infinite.
    to_heavy: f64,
}

struct Comparison<'a> {
    /// Sorted, in units of 0.001 m/z.
    peaks: &'a [u32],
    tolerance: FragmentTolerance,
    /// By rising m/z.
    ions: Vec<Ion>,
    /// For each bond, the places of its ions in `ions`.
    at_bond: Vec<Vec<usize>>,
    residues: usize,
    /// What calculated m/z values are multiplied by. A 13C is only 0.019 Da from a deamidation.
    calibration: f64,
    isotope: i8,
}

/// `peaks` are the positions of the spectrum's trusted peaks, and `scored` its highest.
pub(crate) fn fits_better(
    (precursor_mz, peaks, scored): (f64, &[u32], &Peaks),
    found: &PeptideMatch,
    tolerance: FragmentTolerance,
) -> bool {
    let Some(peptide) = ions::composition_of(&found.peptide) else { return false };
    let comparison = Comparison::new(peaks, &peptide, found, tolerance);
    let residues = without_termini(&peptide);
    let charge = f64::from(found.charge);
    let excess = (precursor_mz - found.calculated_mz) * charge;
    let most_error = precursor::most_error(precursor_mz, charge, tolerance) * charge;
    (substitutions(&residues, excess, most_error).into_iter())
        .chain(rearrangements(&peptide, &residues, found.isotope_error))
        .any(|variants| comparison.best_lead_of(&variants) >= Some(variants.lead))
        || (0..residues.len()).any(|at| comparison.two_replacements_lead(&residues[at..], scored))
        || comparison.a_split_leads(&peptide, &residues, found.charge)
}

/// The masses of the residues with their own modifications. A terminus's stays where it is.
fn without_termini(peptide: &Composition) -> Vec<(usize, f64)> {
    let (mut peptide, places) = (peptide.clone(), 1..=peptide.sequence.len());
    peptide.modifications.retain(|it| it.position.is_some_and(|at| places.contains(&at)));
    let masses = peptide.residue_masses().into_iter().enumerate();
    masses.filter_map(|(place, mass)| Some((place, mass?))).collect()
}

/// Each change of one residue that some isotope peak would hide, such as N to D, V to T or Q to K.
/// `excess` is by how much the precursor is heavier than the match.
fn substitutions(residues: &[(usize, f64)], excess: f64, most_error: f64) -> Vec<Variants> {
    let mut variants = Vec::new();
    let mut by_mass = residues.to_vec();
    by_mass.sort_by(|a, b| a.1.total_cmp(&b.1));
    for alike in by_mass.chunk_by(|a, b| a.1 == b.1) {
        for mass in RESIDUE_MASSES.iter().map(|new| new - alike[0].1) {
            let isotope = (excess - mass).round().clamp(0.0, 2.0);
            if (excess - mass - isotope * ISOTOPE_STEP).abs() <= most_error {
                let lead =
                    if isotope < excess.round() { LEAD_IN_PLACE_OF_ISOTOPE } else { USUAL_LEAD };
                let (takers, isotope) = (alike.iter().map(|it| it.0).collect(), isotope as i8);
                variants.push(Variants { mass, takers, givers: None, isotope, lead });
            }
        }
    }
    variants
}

/// Isomers: neighbours in the other order, a modification on another residue, and two
/// substitutions that move a methylene, as from E..S to D..T.
fn rearrangements(peptide: &Composition, residues: &[(usize, f64)], isotope: i8) -> Vec<Variants> {
    let moved =
        |mass, givers, takers, lead| Variants { mass, takers, givers: Some(givers), isotope, lead };
    let mut variants = Vec::new();
    for (&(first, light), &(second, heavy)) in residues.iter().zip(residues.iter().skip(1)) {
        variants.push(moved(heavy - light, vec![second], vec![first], USUAL_LEAD));
    }

    let letters = peptide.sequence.as_bytes();
    let is_free = |place| peptide.modifications.iter().all(|it| it.position != Some(place + 1));
    for modification in &peptide.modifications {
        let giver = modification.position.and_then(|at| at.checked_sub(1));
        let giver = giver.filter(|&giver| giver < letters.len());
        let Some((giver, mass)) = giver.zip(modification.mass) else { continue };
        let is_phosphate = modification.unimod == Some(PHOSPHO);
        let suits = |at: usize| {
            letters[at] == letters[giver] || is_phosphate && b"STY".contains(&letters[at])
        };
        let takers = (0..letters.len()).filter(|&at| suits(at) && is_free(at));
        variants.push(moved(mass, vec![giver], takers.collect(), USUAL_LEAD));
    }

    let that_can_take = |change: f64| {
        Vec::from_iter(residues.iter().filter(|it| is_residue(it.1 + change)).map(|it| it.0))
    };
    let (givers, takers) = (that_can_take(-METHYLENE), that_can_take(METHYLENE));
    variants.push(moved(METHYLENE, givers, takers, LEAD_OF_TWO_SUBSTITUTIONS));
    variants
}

impl<'a> Comparison<'a> {
    fn new(
        peaks: &'a [u32],
        peptide: &Composition,
        found: &PeptideMatch,
        tolerance: FragmentTolerance,
    ) -> Self {
        let mut ions = Vec::new();
        ions::for_each_ion(peptide, found.charge, |bond, is_b, charge, mz| {
            ions.push(Ion { bond, is_b, charge, mz, has_peak: false, to_heavy: f64::INFINITY });
        });
        ions.sort_by(|a, b| a.mz.total_cmp(&b.mz));
        let (residues, isotope) = (peptide.sequence.len(), found.isotope_error);
        let mut at_bond = vec![Vec::new(); residues];
        ions.iter().enumerate().for_each(|(at, ion)| at_bond[ion.bond].push(at));
        let mut comparison =
            Self { peaks, tolerance, ions, at_bond, residues, calibration: 1.0, isotope };
        let ratio = |ion: &Ion| Some(comparison.peak_at(ion.mz)? / ion.mz);
        let mut ratios = Vec::from_iter(comparison.ions.iter().filter_map(ratio));
        ratios.sort_by(f64::total_cmp);
        comparison.calibration = ratios.get(ratios.len() / 2).copied().unwrap_or(1.0);
        for at in 0..comparison.ions.len() {
            let Ion { mz, charge, .. } = comparison.ions[at];
            comparison.ions[at].has_peak = comparison.peak_at(mz).is_some();
            // The fragments of a heavy precursor may keep its 13C, whichever peptide it is of.
            if isotope > 0 {
                comparison.ions[at].to_heavy = comparison.distance(mz + ISOTOPE_STEP / charge);
            }
        }
        comparison
    }

    /// A variant's lead is the ions that only it explains, less those that the match does.
    fn best_lead_of(&self, variants: &Variants) -> Option<i32> {
        let takers = variants.takers.iter().copied();
        let Some(givers) = &variants.givers else {
            let b = self.votes(variants, (1, 0), takers.clone().min()?..self.residues);
            let y = self.votes(variants, (0, 1), 0..takers.clone().max()?);
            return takers.map(|taker| y[taker] + b[self.residues] - b[taker]).max();
        };
        // Only the bonds between the giver and the taker tell.
        let places = takers.clone().chain(givers.iter().copied());
        let bonds = places.clone().min()?..places.max()?;
        let [left, right] = [(1, -1), (-1, 1)].map(|it| self.votes(variants, it, bonds.clone()));
        let lead = |(taker, giver): (usize, usize)| match taker < giver {
            true => left[giver] - left[taker],
            false => right[taker] - right[giver],
        };
        takers.flat_map(|taker| givers.iter().map(move |&giver| (taker, giver))).map(lead).max()
    }

    /// For each place, the sum of the votes of those `bonds` that lie before it, if the b and the y
    /// ions gain the mass so many times.
    fn votes(&self, variants: &Variants, (b, y): (i8, i8), bonds: Range<usize>) -> Vec<i32> {
        let mut sums = vec![0; self.residues + 1];
        for ion in bonds.flat_map(|bond| self.ions_of(bond)) {
            let times = if ion.is_b { b } else { y };
            if times != 0 {
                sums[ion.bond + 1] +=
                    self.vote(ion, f64::from(times) * variants.mass, variants.isotope);
            }
        }
        (1..sums.len()).for_each(|place| sums[place] += sums[place - 1]);
        sums
    }

    fn ions_of(&self, bond: usize) -> impl Iterator<Item = &Ion> {
        self.at_bond[bond].iter().map(|&at| &self.ions[at])
    }

    /// 1 for a variant in which the ion gains `mass`, and -1 for the match.
    fn vote(&self, ion: &Ion, mass: f64, isotope: i8) -> i32 {
        let other = ion.mz + mass / ion.charge;
        if self.are_alike(ion.mz, other) {
            return 0;
        }
        let (step, to_heavy) = (ISOTOPE_STEP / ion.charge, ion.to_heavy);
        let is_others_heavy = isotope > self.isotope
            && self.are_alike(ion.mz, other + step)
            && self.peak_at(other).is_some();
        if ion.has_peak && !is_others_heavy {
            -1
        } else if self.distance(other) < to_heavy && !self.is_ion(other) {
            1
        } else {
            -i32::from(to_heavy.is_finite())
        }
    }

    fn are_alike(&self, mz: f64, other: f64) -> bool {
        let (position, other) = (ions::position_of(mz), ions::position_of(other));
        position.abs_diff(other) <= self.tolerance.reach(position)
    }

    fn is_ion(&self, mz: f64) -> bool {
        let next = self.ions.partition_point(|ion| ion.mz < mz);
        self.ions[next.saturating_sub(1)..].iter().take(2).any(|ion| self.are_alike(ion.mz, mz))
    }

    /// The m/z of the nearest peak within the tolerance.
    fn peak_at(&self, mz: f64) -> Option<f64> {
        let position = ions::position_of(mz);
        let next = self.peaks.partition_point(|&peak| peak < position);
        let around = self.peaks[next.saturating_sub(1)..].iter().take(2);
        let nearest = f64::from(*around.min_by_key(|peak| peak.abs_diff(position))?) / 1000.0;
        self.are_alike(mz, nearest).then_some(nearest)
    }

    /// How far from a calculated m/z its peak is. Infinite if it has none.
    fn distance(&self, mz: f64) -> f64 {
        let mz = mz * self.calibration;
        self.peak_at(mz).map_or(f64::INFINITY, |peak| (peak - mz).abs())
    }
}
