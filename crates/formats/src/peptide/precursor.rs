//! Holding a peptide against its precursor, and saying what would explain a difference.

use std::fmt;
use std::sync::LazyLock;

use super::{Draft, FixedModification, PROTON, Peptide, Site, notation, unimod};

/// Room for a precursor that was picked three isotope peaks too high, or that is an average mass.
pub(super) const MAX_DIFFERENCE_DA: f64 = 4.0;
/// The precursor tolerance of a standard search.
pub(crate) const SEARCH_TOLERANCE: f64 = 20e-6;
/// Each choice among so many fixed modifications is tried.
const MAX_OPTIONAL_FIXED: usize = 6;
pub(super) const ISOTOPE_STEP: f64 = 1.003_35;
/// How closely a modification must match a difference, in Da, to be named without doubt.
const CLOSE_DA: f64 = 0.05;
/// About half of what parts acetyl from trimethyl, or glutamine from lysine.
pub(crate) const EXACT_DA: f64 = 0.02;

/// What searches commonly fix, likeliest first.
static CYSTEINE_REAGENTS: LazyLock<Vec<FixedModification>> = LazyLock::new(|| {
    parse_all(&["Carbamidomethyl@C", "Carboxymethyl@C", "Methylthio@C", "Propionamide@C"])
});
static LABELS: LazyLock<Vec<FixedModification>> = LazyLock::new(|| {
    parse_all(&[
        "TMT6plex@K,N-term",
        "TMTpro@K,N-term",
        "iTRAQ4plex@K,N-term",
        "iTRAQ8plex@K,N-term",
        "Dimethyl@K,N-term",
    ])
});

fn parse_all(texts: &[&str]) -> Vec<FixedModification> {
    texts.iter().map(|text| text.parse().expect("a Unimod name and its sites")).collect()
}

/// A precursor that is too far from its peptide.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Mismatch {
    /// The precursor's neutral mass less the peptide's.
    difference: f64,
    cause: Option<Cause>,
}

#[derive(Clone, Debug, PartialEq)]
enum Cause {
    /// As `--fixed-modification` takes them.
    Fixed(Vec<String>),
    Variable(&'static str),
    Charge(u8),
    OtherTmt,
}

impl Peptide {
    /// Whether a search engine may have calculated this mass. It may leave any of the `fixed` ones
    /// out, as MaxQuant does with isobaric labels.
    pub(crate) fn may_weigh(&self, calculated: f64, fixed: &[FixedModification]) -> bool {
        let with_choice = |choice: usize| {
            let chosen = fixed.iter().zip(0..).filter(|(_, at)| choice.unbounded_shr(*at) & 1 == 0);
            self.clone().with_fixed(&Vec::from_iter(chosen.map(|(it, _)| it.clone())))
        };
        let mut forms = (0..1 << fixed.len().min(MAX_OPTIONAL_FIXED)).flat_map(with_choice);
        forms.any(|form| (form.known_mass - calculated).abs() <= EXACT_DA + form.rounding())
    }

    /// Whether it has this mass only if some of the `fixed` ones are left out.
    pub(crate) fn lacks_fixed_at(&self, mass: f64, fixed: &[FixedModification]) -> bool {
        let whole = self.clone().with_fixed(fixed);
        whole.is_ok_and(|it| !it.may_weigh(mass, &[])) && self.may_weigh(mass, fixed)
    }

    /// How far it is from a precursor, with the `fixed` modifications.
    pub(crate) fn miss(&self, precursor_mz: f64, charge: u8, fixed: &[FixedModification]) -> f64 {
        let mass = self.clone().with_fixed(fixed).map_or(self.known_mass, |it| it.known_mass);
        ((precursor_mz - PROTON) * f64::from(charge) - mass).abs()
    }

    /// Its own m/z, if a search for that would miss an entry at `precursor_mz`. A rounded mass, or a
    /// letter that stands for two residues, gives no m/z that is better than the file's.
    pub(crate) fn mz_in_place_of(&self, precursor_mz: f64, charge: u8) -> Option<f64> {
        let own_mz = self.known_mass / f64::from(charge) + PROTON;
        let is_exact = || {
            let has_means = |it: Draft| it.residues.iter().any(|it| b"BZ".contains(it));
            self.rounding() <= SEARCH_TOLERANCE * self.known_mass
                && !notation::parse(&self.proforma).is_ok_and(has_means)
        };
        ((precursor_mz - own_mz).abs() > SEARCH_TOLERANCE * own_mz && is_exact()).then_some(own_mz)
    }

    /// Compares known masses only; see [`Self::has_hidden_mass`].
    pub(crate) fn mismatch(&self, precursor_mz: f64, charge: u8) -> Option<Mismatch> {
        let difference_at = |charge| (precursor_mz - PROTON) * f64::from(charge) - self.known_mass;
        let difference = difference_at(charge);
        if difference.abs() <= MAX_DIFFERENCE_DA {
            return None;
        }
        let other_charge = (1..=8).find(|&other| difference_at(other).abs() <= MAX_DIFFERENCE_DA);
        let modification =
            || missing_modification(&notation::parse(&self.proforma).ok()?, difference);
        let other_tmt = self.proforma.contains("[TMT]").then_some(Cause::OtherTmt);
        let cause = other_charge.map(Cause::Charge).or(other_tmt).or_else(modification);
        Some(Mismatch { difference, cause })
    }
}

pub(super) fn is_close_but_for_isotopes(difference: f64) -> bool {
    (-1..=3).any(|steps| (difference - f64::from(steps) * ISOTOPE_STEP).abs() <= CLOSE_DA)
}

/// The exact explanations come before those that need an isotope error or a rough precursor.
fn missing_modification(draft: &Draft, difference: f64) -> Option<Cause> {
    let exactly = |mass: f64| (difference - mass).abs() <= CLOSE_DA;
    let but_for_isotopes = |mass: f64| is_close_but_for_isotopes(difference - mass);
    let roughly = |mass: f64| (difference - mass).abs() <= MAX_DIFFERENCE_DA;
    fixed_cause(draft, exactly)
        .or_else(|| variable_cause(draft, exactly))
        .or_else(|| fixed_cause(draft, but_for_isotopes))
        .or_else(|| variable_cause(draft, but_for_isotopes))
        .or_else(|| fixed_cause(draft, roughly))
}

/// A reagent on the cysteines, a label on the amines, or one of each.
fn fixed_cause(draft: &Draft, explains: impl Fn(f64) -> bool) -> Option<Cause> {
    let with_none = |all: &'static [FixedModification]| {
        let masses = all.iter().map(|fixed| (Some(fixed), fixed.added_mass(draft)));
        Vec::from_iter([(None, 0.0)].into_iter().chain(masses.filter(|(_, mass)| *mass != 0.0)))
    };
    let (labels, reagents) = (with_none(&LABELS), with_none(&CYSTEINE_REAGENTS));
    let mut pairs = labels.iter().flat_map(|label| reagents.iter().map(move |it| [it, label]));
    let pair = pairs.find(|[reagent, label]| explains(reagent.1 + label.1))?;
    Some(Cause::Fixed(
        pair.iter().filter_map(|(fixed, _)| fixed.map(ToString::to_string)).collect(),
    ))
}

fn variable_cause(draft: &Draft, explains: impl Fn(f64) -> bool) -> Option<Cause> {
    let places = (0..draft.residues.len()).map(|at| Site::Residue(at).within(&draft.residues));
    let clipped = ["Met-loss", "Met-loss+Acetyl"].into_iter().filter_map(unimod::by_name);
    let mut clipped = clipped.filter(|known| draft.residues[0] == b'M' && explains(known.mass));
    let known = unimod::usual_at(places, &explains).or_else(|| clipped.next())?;
    Some(Cause::Variable(known.name))
}

impl fmt::Display for Mismatch {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let direction = if self.difference > 0.0 { "heavier" } else { "lighter" };
        write!(
            out,
            "the precursor is {:.3} Da {direction} than the peptide. ",
            self.difference.abs()
        )?;
        match &self.cause {
            Some(Cause::Fixed(fixed)) => write!(
                out,
                "{} would explain that. If the file leaves its fixed modifications out, give \
                 `spectramesh deposit` --fixed-modification {}",
                fixed.join(" with "),
                fixed.join(" --fixed-modification "),
            ),
            Some(Cause::Variable(name)) => {
                write!(out, "One {name} would explain that; write it into the peptide")
            }
            Some(Cause::Charge(charge)) => write!(out, "A charge of {charge} would explain that"),
            Some(Cause::OtherTmt) => write!(
                out,
                "To Unimod, TMT is the tag without heavy isotopes. If the library is MassIVE-KB's, \
                 pass --preset massive-kb. Otherwise write TMT6plex or TMTpro"
            ),
            None => write!(
                out,
                "No usual modification explains that. Check the peptide and the charge, or name \
                 a modification that the file leaves out with --fixed-modification"
            ),
        }
    }
}
