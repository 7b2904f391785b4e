//! How well a peptide explains a spectrum if one residue takes up the difference of their masses.

use api::QuerySpectrum;

use super::MAX_SHIFT;
use super::explanation::{Change, Residue, UNEXPLAINED, cost_by_site, explanations};
use super::fragments::{Fragments, strongest_peaks};
use crate::evidence::ISOTOPE_STEP;
use crate::ions::{PROTON, WATER};

const UNSEEN_BOND: f64 = -0.4;
const ISOTOPE_ERROR: f64 = -0.7;
const AMMONIA: f64 = 17.026_549;
/// Where the peaks of one b or y ion lie.
pub(super) const SATELLITES: [f64; 5] = [0.0, ISOTOPE_STEP, 2.0 * ISOTOPE_STEP, -AMMONIA, -WATER];

#[derive(Clone, Copy, Debug)]
pub(super) struct Fit {
    /// What the bonds earn, less what the change and an isotope error cost.
    pub evidence: f64,
    /// Exactly 0 if the masses agree.
    pub shift: f64,
    pub isotope_error: i8,
    /// From 0. The bonds earn as much for all from `sites.0` to `sites.1`.
    pub site: usize,
    pub sites: (usize, usize),
    pub shifted_ions: u32,
}

impl Fit {
    /// At the best site and isotope error. `None` if the masses are too far apart.
    pub fn best(peptide: &[Residue], fragments: &Fragments) -> Option<Fit> {
        let (prefixes, mass) = ladder(peptide);
        let ions_at = |b: f64, y: f64| [fragments.weight_at(b), fragments.weight_at(y)];
        let plain = Vec::from_iter(prefixes.iter().map(|&b| ions_at(b, mass - b)));
        let fits = fragments.isotope_errors.iter().filter_map(|&isotope_error| {
            let shift = fragments.mass - f64::from(isotope_error) * ISOTOPE_STEP - mass;
            let shift = if shift.abs() <= fragments.mass_tolerance { 0.0 } else { shift };
            if shift.abs() > MAX_SHIFT {
                return None;
            }
            let moved =
                Vec::from_iter(prefixes.iter().map(|b| ions_at(b + shift, mass - b + shift)));

            // With the first site every b ion has the shift. Each next site hands it to a y ion.
            let bonds = plain.iter().zip(&moved);
            let mut earned = vec![bonds.clone().map(|(p, m)| of_bond(m[0], p[1])).sum::<f64>()];
            for (at, (p, m)) in bonds.enumerate() {
                earned.push(earned[at] + (of_bond(p[0], m[1]) - of_bond(m[0], p[1])));
            }
            let most = earned.iter().copied().fold(f64::MIN, f64::max);
            let cost = cost_by_site(peptide, shift, fragments.mass_tolerance);
            let sites = (0..peptide.len()).filter(|&it| earned[it] + UNEXPLAINED > most);
            let (site, evidence) = sites
                .map(|it| (it, earned[it] - if shift == 0.0 { 0.0 } else { cost(it) }))
                .max_by(|a, b| a.1.total_cmp(&b.1))?;
            let is_as_good = |other: &usize| earned[*other] >= earned[site];
            let first = (0..site).rev().take_while(is_as_good).last().unwrap_or(site);
            let last = (site..peptide.len()).take_while(is_as_good).last().unwrap_or(site);
            let shifted =
                moved.iter().enumerate().filter_map(|(at, it)| it[usize::from(at < site)]);
            Some(Fit {
                evidence: evidence + if isotope_error == 0 { 0.0 } else { ISOTOPE_ERROR },
                shift,
                isotope_error,
                site,
                sites: (first, last),
                shifted_ions: shifted.count() as u32,
            })
        });
        fits.max_by(|a, b| a.evidence.total_cmp(&b.evidence))
    }

    /// The spectrum unchanged, with its monoisotopic precursor at its own charge and the next ones.
    pub fn at_nearby_charges(
        &self,
        query: &QuerySpectrum,
        fragments: &Fragments,
    ) -> Vec<QuerySpectrum> {
        let mass = fragments.mass - f64::from(self.isotope_error) * ISOTOPE_STEP;
        // Few labs hold a peptide only at charge 1.
        let lowest = fragments.charge - u8::from(fragments.charge > 2);
        let at_charge = |charge: u8| {
            let (mz, intensity) = strongest_peaks(query).into_iter().unzip();
            let precursor_mz = mass / f64::from(charge) + PROTON;
            QuerySpectrum {
                id: String::new(),
                precursor_mz,
                charge: Some(charge.into()),
                mz,
                intensity,
            }
        };
        (lowest..=fragments.charge.saturating_add(1)).map(at_charge).collect()
    }

    /// The spectrum as `peptide` itself would have given it: the shifted ions are moved back.
    pub fn undo_in(
        &self,
        query: &QuerySpectrum,
        peptide: &[Residue],
        fragments: &Fragments,
    ) -> QuerySpectrum {
        let (prefixes, mass) = ladder(peptide);
        let with_site = |(at, b): (usize, &f64)| if at < self.site { mass - b } else { *b };
        let ions = Vec::from_iter(prefixes.iter().enumerate().map(with_site));
        let moved_back = |mz: f64| {
            let mut charges = (1..fragments.charge.clamp(2, 4)).map(f64::from);
            let charge = charges.find(|charge| {
                let (own, most) =
                    ((mz - PROTON) * charge - self.shift, fragments.tolerance_at(mz) * charge);
                ions.iter().any(|ion| SATELLITES.iter().any(|it| (ion + it - own).abs() <= most))
            });
            mz - charge.map_or(0.0, |charge| self.shift / charge)
        };
        let peaks = strongest_peaks(query).into_iter();
        let (mz, intensity) = peaks
            .map(|(mz, intensity)| (moved_back(mz), intensity))
            .filter(|it| it.0 > 0.0)
            .unzip();
        let precursor_mz = mass / f64::from(fragments.charge) + PROTON;
        QuerySpectrum { id: String::new(), precursor_mz, charge: query.charge, mz, intensity }
    }
}

/// Each change that has the fit's shift at one of its sites, with that site. The likeliest is first:
/// the one whose exact mass the ions bear out best, and then the most common.
pub(super) fn changes_of(
    fit: &Fit,
    peptide: &[Residue],
    fragments: &Fragments,
) -> Vec<(usize, Change)> {
    let mut changes = Vec::from_iter((fit.sites.0..=fit.sites.1).flat_map(|site| {
        let found = explanations(peptide, site, fit.shift, fragments.mass_tolerance);
        found.map(move |change| (site, change))
    }));
    let earned = |it: &(usize, Change)| support_of(it.0, it.1.mass, peptide, fragments).0;
    changes.sort_by(|a, b| {
        earned(b)
            .total_cmp(&earned(a))
            .then(a.1.cost.total_cmp(&b.1.cost))
            .then((b.0 == fit.site).cmp(&(a.0 == fit.site)))
    });
    changes
}

/// What the bonds earn if the residue at `site` gains `shift`, and the sum of their ions' weights.
pub(super) fn support_of(
    site: usize,
    shift: f64,
    peptide: &[Residue],
    fragments: &Fragments,
) -> (f64, f64) {
    let (prefixes, mass) = ladder(peptide);
    let b_ions = prefixes.iter().enumerate().map(|(at, &b)| if at < site { b } else { b + shift });
    b_ions.fold((0.0, 0.0), |(earned, weight), b| {
        let [b, y] = [b, mass + shift - b].map(|ion| fragments.weight_at(ion));
        (earned + of_bond(b, y), weight + b.unwrap_or(0.0) + y.unwrap_or(0.0))
    })
}

/// The mass before each bond, and the whole peptide's.
pub(super) fn ladder(peptide: &[Residue]) -> (Vec<f64>, f64) {
    let mut sum = 0.0;
    let mut prefixes = Vec::from_iter(peptide.iter().map(|residue| {
        sum += residue.mass;
        sum
    }));
    prefixes.pop();
    (prefixes, sum + WATER)
}

/// What a bond earns, given the weights of its b and its y ion.
fn of_bond(b: Option<f64>, y: Option<f64>) -> f64 {
    match (b, y) {
        (None, None) => UNSEEN_BOND,
        (Some(b), None) => 0.5 + b / 2.0,
        (None, Some(y)) => 1.0 + y,
        (Some(b), Some(y)) => 1.25 + y + b / 2.0,
    }
}
