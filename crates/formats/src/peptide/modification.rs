//! From one modification's spelling to its identity and its site.

use super::unimod::{self, Known};
use super::{PeptideError, Place, Placed, Site, WATER, residue_mass};
use crate::text::excerpt;

const HYDROGEN: f64 = 1.007_825_032;
/// No modification takes more than a side chain away.
const GREATEST_LOSS: f64 = 50.0;

#[derive(Clone, Debug)]
pub(super) enum Modification {
    Known(&'static Known),
    /// A signed shift that Unimod does not explain, as written.
    Shift(String),
    Unknown(String),
}

impl Modification {
    pub fn name(&self) -> &str {
        match self {
            Self::Known(known) => known.name,
            Self::Shift(text) | Self::Unknown(text) => text,
        }
    }

    pub fn is_known(&self) -> bool {
        matches!(self, Self::Known(_))
    }

    /// Says that Unimod does not know it, and if it `suggests`, what may have been meant.
    pub fn doubt(&self, suggests: bool) -> Option<String> {
        let (text, advice) = match self {
            Self::Known(_) => return None,
            Self::Shift(text) => {
                (text, "Give its Unimod name, or its mass to three decimals.".into())
            }
            Self::Unknown(text) => (
                text,
                match suggests.then(|| unimod::nearest(text)).flatten() {
                    Some(known) => format!("Did you mean \"{}\"?", known.name),
                    None => "Give its Unimod name.".into(),
                },
            ),
        };
        Some(format!(
            "The modification \"{}\" is unknown, so it matches only the very same spelling. {advice}",
            excerpt(text)
        ))
    }

    /// Whether this is a mass that differs from a known modification's within the digits written.
    pub fn rules_out(&self, other: &Self) -> bool {
        let (Self::Shift(text), Self::Known(known)) = (self, other) else { return false };
        let tolerance = unimod::tolerance(decimals(text).unwrap_or(0));
        self.mass().is_some_and(|mass| (mass - known.mass).abs() > tolerance)
    }

    /// How far a mass that is written with few decimals may be from the true one.
    pub fn rounding(&self) -> f64 {
        let Self::Shift(text) = self else { return 0.0 };
        decimals(text).filter(|&decimals| decimals < 3).map_or(0.0, unimod::tolerance)
    }

    pub fn accession(&self) -> Option<u32> {
        if let Self::Known(known) = self { Some(known.accession) } else { None }
    }

    pub fn mass(&self) -> Option<f64> {
        match self {
            Self::Known(known) => Some(known.mass),
            Self::Shift(text) => text.parse().ok(),
            Self::Unknown(_) => None,
        }
    }
}

/// Whether a notation can tell the first residue from the N-terminus.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Termini {
    Distinct,
    Conflated,
}

pub(super) fn resolve(
    text: &str,
    site: Site,
    residues: &[u8],
    termini: Termini,
) -> Result<Placed, PeptideError> {
    let text = text.trim();
    let place = site.within(residues);
    // ProForma allows several spellings at once: `[+15.995|Oxidation]`.
    let mut readings = text.split('|').map(|spelling| (spelling, identify(spelling.trim(), place)));
    let is_alone = !text.contains('|');
    match readings.find(|(_, reading)| reading.as_ref().is_some_and(|it| it.is_known() || is_alone))
    {
        Some((spelling, Some(Modification::Known(known)))) => {
            // Tools that write bare masses hang the terminus's on the first residue.
            let termini = if decimals(spelling).is_some() { Termini::Conflated } else { termini };
            Ok((settle(known, site, residues, termini), Modification::Known(known)))
        }
        Some((_, Some(shift))) => Ok((site, shift)),
        _ if text.is_empty() || text.contains(char::is_control) => {
            Err(PeptideError::Unexpected(format!("[{}]", excerpt(text))))
        }
        _ if !has_balanced_brackets(text) => Err(PeptideError::Brackets),
        _ => Ok((site, Modification::Unknown(text.to_owned()))),
    }
}

/// What a spelling says beyond the modification that was found for it, if anything.
pub(super) fn as_named(text: &str, (site, found): &Placed, residues: &[u8]) -> Option<Placed> {
    let (Modification::Known(known), text) = (found, text.trim()) else { return None };
    // Unimod calls two rare labels by the method's name, which DIA-NN's users give to any channel.
    if ["Label:13C(1)2H(3)", "Label:15N(2)2H(9)"].contains(&known.name)
        && ["SILAC", "SILAC label"].iter().any(|it| text.eq_ignore_ascii_case(it))
    {
        return Some((*site, Modification::Unknown(text.to_owned())));
    }
    // `Acetyl (Protein N-term)`, or `Acetyl@Any_N-term`.
    let sites =
        unimod::fold(text.rsplit_once(" (").or(text.rsplit_once('@'))?.1.trim_end_matches(')'));
    let kind =
        ["protein", "peptide", "any"].iter().find_map(|it| sites.strip_prefix(it.as_bytes()));
    let terminus = match (kind.unwrap_or(&sites), site.within(residues)) {
        (b"nterm", Place { at_start: true, .. }) => Site::NTerminus,
        (b"cterm", Place { at_end: true, .. }) => Site::CTerminus,
        _ => return None,
    };
    Some((terminus, found.clone()))
}

/// Spells a mass that a file gives as a number. Zeros at its end would claim a precision that it may lack.
pub(crate) fn shift(mass: f64, decimals: usize) -> String {
    let text = format!("{mass:+.*}", decimals.min(4));
    match text.split_once('.') {
        Some((whole, fraction)) => format!("{whole}.{:0<1}", fraction.trim_end_matches('0')),
        None => text,
    }
}

/// The mass of a modification that Unimod knows by this name or accession.
pub(crate) fn mass_of(name: &str) -> Option<f64> {
    from_name(name, Site::Unlocalised.within(b"X")).map(|known| known.mass)
}

/// The Unimod name that a file gives beside a mass, if the mass alone would get another one.
pub(crate) fn other_isomer(name: &str, mass: f64, residue: u8) -> Option<String> {
    let inside = Place { site: Site::Residue(1), residue, at_start: false, at_end: false };
    let (named, guessed) = (from_name(name.trim(), inside)?, unimod::by_mass(mass, 3, inside)?);
    let is_other = named.mass == guessed.mass && named.name != guessed.name;
    (is_other && named.fits(inside)).then(|| named.name.to_owned())
}

fn identify(text: &str, place: Place) -> Option<Modification> {
    let bare =
        ["U:", "M:", "Obs:"].iter().find_map(|prefix| strip_prefix(text, prefix)).unwrap_or(text);
    match decimals(bare) {
        Some(decimals) => from_mass(bare, decimals, place),
        None => from_name(bare, place).map(Modification::Known),
    }
}

pub(super) fn is_mass(spelling: &str) -> bool {
    decimals(spelling.trim()).is_some()
}

/// How many decimals a plain number has; `None` for any other text.
pub(super) fn decimals(text: &str) -> Option<usize> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    (digits && whole.len() <= 6 && whole.len() + fraction.len() > 0).then_some(fraction.len())
}

/// A signed number is a shift. An unsigned one is a shift to Comet, but to SpectraST the residue's whole mass.
fn from_mass(text: &str, decimals: usize, place: Place) -> Option<Modification> {
    let mass: f64 = text.parse().ok()?;
    // Printing doubles turns 57.02 into 57.020000, and 16 into 16.0.
    let significant = if decimals > 0 { text.trim_end_matches('0') } else { text };
    let significant = significant.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let known = |shift| {
        let fewer = Some(significant.max(1)).filter(|&fewer| fewer < decimals);
        let exact = unimod::by_mass(shift, decimals, place);
        exact.or_else(|| unimod::by_mass(shift, fewer?, place)).map(Modification::Known)
    };
    if text.starts_with(['+', '-']) {
        return known(mass).or_else(|| Some(Modification::Shift(text.to_owned())));
    }
    let unmodified = unmodified_mass(place);
    let shift = mass - unmodified;
    if decimals > 0 {
        let is_usual = |it: &Modification| unimod::is_usual(it.name(), place);
        let is_likely =
            |it: &Modification| is_usual(it) || unimod::ROUTINE_SHIFTS.contains(&it.name());
        let (as_shift, as_whole) = (known(mass), known(shift));
        let is_whole =
            as_whole.as_ref().is_some_and(is_usual) && !as_shift.as_ref().is_some_and(is_likely);
        return as_shift
            .filter(|_| !is_whole)
            .or(as_whole)
            .or_else(|| from_mass(&format!("+{text}"), decimals, place));
    }
    let is_whole_mass = mass > unmodified - GREATEST_LOSS;
    let fallback = format!("{:+.0}", if is_whole_mass { shift } else { mass });
    known(shift).or_else(|| known(mass)).or_else(|| from_mass(&fallback, 0, place))
}

fn unmodified_mass(place: Place) -> f64 {
    match place.site {
        Site::Residue(_) => residue_mass(place.residue),
        Site::NTerminus => HYDROGEN,
        Site::CTerminus => WATER - HYDROGEN,
        Site::Unlocalised => 0.0,
    }
}

/// The shift that a mass with decimals and no sign stands for, if it may be the whole of its site.
pub(super) fn as_whole_mass(text: &str, site: Site, residues: &[u8]) -> Option<String> {
    let decimals = decimals(text).filter(|&it| it > 0 && !text.starts_with(['+', '-']))?;
    let place = site.within(residues);
    let added = text.parse::<f64>().ok()? - unmodified_mass(place);
    // The two readings of the N-terminus are an isotope step apart, so a name outweighs the precursor.
    let is_settled = site == Site::NTerminus && from_mass(text, decimals, place)?.is_known();
    (added > -GREATEST_LOSS && !is_settled).then(|| shift(added, decimals))
}

/// Those of these spellings that are Unimod's names.
pub(super) fn named_in<'a>(spellings: impl Iterator<Item = &'a str>) -> Vec<&'static Known> {
    const MOST: usize = 64;
    let anywhere = Site::Unlocalised.within(b"X");
    spellings.take(MOST).filter_map(|it| from_name(it.trim(), anywhere)).collect()
}

/// One of those `named` elsewhere in the entry that a mass may stand for. A mass alone cannot tell
/// isomers apart, nor labels that it rounds alike.
pub(super) fn among_named(
    text: &str,
    (site, guess): &Placed,
    named: &[&'static Known],
    residues: &[u8],
) -> Option<&'static Known> {
    // A sum that was taken apart has more digits than the file gave.
    let tolerance = unimod::tolerance(decimals(text.trim())?).max(0.002);
    let (mass, place) = (guess.mass()?, site.within(residues));
    let fitting = named.iter().filter(|it| (it.mass - mass).abs() <= tolerance && it.fits(place));
    let mut fitting = fitting.copied();
    let only = fitting.next()?;
    fitting.all(|other| other.name == only.name).then_some(only)
}

fn from_name(text: &str, place: Place) -> Option<&'static Known> {
    if let Some(Ok(accession)) = strip_prefix(text, "UNIMOD:").map(|digits| digits.trim().parse()) {
        return unimod::by_accession(accession);
    }
    if let Some(Ok(accession)) = strip_prefix(text, "MOD:").map(str::parse::<u32>) {
        return unimod::by_name(&format!("MOD:{accession:05}"));
    }
    let by_name = |name: &str| match (name, place.residue) {
        // MaxQuant's two letters, and NIST's old name, depend on the residue.
        ("gl", b'K') => unimod::by_name("GG"),
        ("gl" | "py" | "Pyro-glu" | "Pyro_glu", b'E') => unimod::by_name("Glu->pyro-Glu"),
        ("gl" | "py", b'Q') => unimod::by_name("Gln->pyro-Glu"),
        _ => unimod::by_name(name),
    };
    by_name(text)
        .or_else(|| {
            // MetaMorpheus: `Common Fixed:Carbamidomethyl on C`.
            let (name, _) = text.rsplit_once(" on ")?;
            by_name(name).or_else(|| by_name(name.split_once(':')?.1))
        })
        .or_else(|| {
            // MaxQuant and Mascot: `Oxidation (M)`. AlphaPept: `Oxidation@M`.
            by_name(text.rsplit_once(" (").or(text.rsplit_once('@'))?.0)
        })
}

/// Moves a modification from an outer residue to its terminus, when that is where it belongs.
fn settle(known: &Known, site: Site, residues: &[u8], termini: Termini) -> Site {
    let place = site.within(residues);
    if !matches!(site, Site::Residue(_)) || known.is_side_chain_of(place.residue, false) {
        return site;
    }
    let could_be_side_chain = known.is_side_chain_of(place.residue, true);
    let belongs_at = |terminus: Site| match (could_be_side_chain, termini) {
        (false, _) => known.fits(terminus.within(residues)),
        (true, Termini::Conflated) => known.is_common_at(terminus.within(residues)),
        (true, Termini::Distinct) => false,
    };
    match place {
        Place { at_start: true, .. } if belongs_at(Site::NTerminus) => Site::NTerminus,
        // Methyl on a last K or R is far likelier than the ester that Unimod calls common.
        Place { at_end: true, .. } if !could_be_side_chain && belongs_at(Site::CTerminus) => {
            Site::CTerminus
        }
        _ => site,
    }
}

fn strip_prefix<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (head, rest) = text.split_at_checked(prefix.len())?;
    head.eq_ignore_ascii_case(prefix).then_some(rest)
}

fn has_balanced_brackets(text: &str) -> bool {
    let step = |depth: usize, byte| match byte {
        b'[' => Some(depth + 1),
        b']' => depth.checked_sub(1),
        _ => Some(depth),
    };
    text.bytes().try_fold(0, step) == Some(0)
}
