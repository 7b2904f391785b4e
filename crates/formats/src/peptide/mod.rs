//! A peptide's identity: one ProForma string, however a tool spelt it.
//!
//! # Invariants
//!
//! - A known modification has its Unimod name. An unknown one keeps its spelling, and is never dropped.
//! - Parsing a canonical string gives the same string.

mod composition;
mod engines;
mod fixed;
mod ions;
mod massive_kb;
mod merged;
mod modification;
mod notation;
mod peptideshaker;
mod placing;
mod precision;
mod precursor;
mod rivals;
mod site_list;
mod stacked;
mod sums;
mod unimod;

use spectra::Entry;

pub use self::composition::{Composition, PlacedModification};
pub(crate) use self::engines::{Notation, Spelling, names_no_modification};
pub use self::fixed::{FixedModification, FixedModificationError};
pub(crate) use self::ions::{Ions, Tolerance};
pub use self::merged::former_name;
use self::modification::Modification;
pub(crate) use self::modification::{mass_of, other_isomer, shift};
use self::notation::Scanned;
pub(crate) use self::notation::alternatives;
use self::placing::Placing;
pub(crate) use self::precision::{Measured, Precision, median, rival_in_entry};
pub(crate) use self::precursor::{EXACT_DA, Mismatch, SEARCH_TOLERANCE};
pub(crate) use self::rivals::Rival;
pub(crate) use self::site_list::{Origin, SiteList};
use crate::readers::Readers;

pub(crate) const PROTON: f64 = 1.007_276_466_621;
const WATER: f64 = 18.010_564_684;
/// A whole number may be half a dalton from the true mass, and as far from the one that it suggests.
const MAX_ROUNDING_DA: f64 = 1.0;
/// Each suggestion is a search of all Unimod's names.
const MAX_SUGGESTIONS: usize = 3;
/// A file may list a mass of 0 for every residue, beside the modifications.
const MAX_LISTED: usize = 2 * Entry::MAX_PEPTIDE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeptideError {
    #[error("it has no residues")]
    Empty,
    #[error("it is over {} bytes long", Entry::MAX_PEPTIDE_BYTES)]
    TooLong,
    #[error(
        "its fixed modifications take over {} bytes when they are written at every site",
        notation::MAX_SPREAD_BYTES
    )]
    RulesTooLong,
    #[error("it is several peptides")]
    Several,
    #[error("its brackets do not match")]
    Brackets,
    #[error("\"{0}\" is unexpected; write it in ProForma, like PEM[Oxidation]K")]
    Unexpected(String),
    #[error(
        "ProForma's {0}, are not read; give each modification by itself, at its residue or \
         like [Phospho]?PEPSTK"
    )]
    Unsupported(&'static str),
    #[error("the listed modification \"{0}\" does not fit its sequence")]
    Site(String),
}

/// A peptide in canonical form.
///
/// ```
/// let peptide = spectramesh_formats::Peptide::parse("K.n[43]PEC(UniMod:4)M+15.995K.A/2").unwrap();
/// assert_eq!(peptide.proforma(), "[Acetyl]-PEC[Carbamidomethyl]M[Oxidation]K");
/// assert_eq!(peptide.charge(), Some(2));
/// ```
#[derive(Clone, Debug)]
pub struct Peptide {
    proforma: String,
    charge: Option<u8>,
    known_mass: f64,
    has_hidden_mass: bool,
    has_known_residue: bool,
    /// Release 0.3.0 made another peptide of its spelling.
    pub(crate) is_read_anew: bool,
    /// What else its spelling may mean, which only its mass can tell.
    other_readings: Vec<Peptide>,
}

impl PartialEq for Peptide {
    fn eq(&self, other: &Self) -> bool {
        (&self.proforma, self.charge) == (&other.proforma, other.charge)
    }
}

impl Peptide {
    /// As in a file, except that a name under which some release saved a peptide stays as it is.
    pub fn parse(text: &str) -> Result<Self, PeptideError> {
        match notation::parse(text).and_then(Draft::finish) {
            Ok(literal) if literal.proforma == text.trim() => Ok(literal),
            _ => Self::in_table(text),
        }
    }

    /// As it is saved today from a file that spells it so.
    pub fn in_table(text: &str) -> Result<Self, PeptideError> {
        Self::read_as(Readers::Current, text, SiteList::NONE)
    }

    /// `list` is for formats that give the modifications apart from the sequence.
    pub(crate) fn read_as(
        readers: Readers,
        text: &str,
        list: SiteList<'_>,
    ) -> Result<Self, PeptideError> {
        if matches!(list, SiteList::Placed(listed) if listed.len() > MAX_LISTED) {
            return Err(PeptideError::TooLong);
        }
        let inner = match readers {
            Readers::Of030 => text.into(),
            Readers::Of040 => notation::without_flanks(text),
            Readers::Current => notation::with_c_terminus_inside(notation::without_flanks(text)),
        };
        let scanned = notation::scan(&inner, usize::MAX)?;
        let read = |mut scanned: Scanned<'_>| {
            let named = match list {
                _ if readers <= Readers::Of040 || list.is_empty() => Vec::new(),
                SiteList::Names(names) => modification::named_in(alternatives(names)),
                _ => modification::named_in(scanned.tags()),
            };
            let (listed, is_listed_anew) =
                list.parse(Placing::on(&scanned.residues, readers, &named))?;
            let is_split = listed.is_empty() && readers > Readers::Of030 && scanned.split_sum();
            let mut draft = scanned.place(readers, &named)?;
            draft.is_read_anew |= is_listed_anew || is_split || inner != text;
            draft.add_listed(listed);
            draft.finish()
        };
        let other = if readers > Readers::Of040 { scanned.with_whole_masses() } else { None };
        Ok(read(scanned)?.or_any_of(other.and_then(|it| read(it).ok())))
    }

    fn or_any_of(mut self, others: impl IntoIterator<Item = Self>) -> Self {
        self.other_readings = others.into_iter().filter(|it| *it != self).collect();
        self
    }

    /// Of all that its spelling may mean, the one whose `miss` is least.
    pub(crate) fn best_reading(mut self, miss: impl Fn(&Self) -> f64) -> Self {
        let others = std::mem::take(&mut self.other_readings);
        others.into_iter().fold(self, |best, it| if miss(&it) < miss(&best) { it } else { best })
    }

    /// Proteome Discoverer keeps a protein's first methionine, and lists its loss as a modification.
    pub(crate) fn without_lost_methionine(self) -> Result<Self, PeptideError> {
        let losses = [("[Met-loss]-M", ""), ("[Met-loss+Acetyl]-M", "[Acetyl]-")];
        let clipped = losses.iter().find_map(|(lost, kept)| {
            Some(
                [kept, self.proforma.strip_prefix(lost).filter(|it| !it.starts_with('['))?]
                    .concat(),
            )
        });
        clipped.map_or(Ok(self), |text| Self::parse(&text))
    }

    /// How far its mass may be off, because some modification is known only by a rounded mass.
    pub(crate) fn rounding(&self) -> f64 {
        let placed = notation::parse(&self.proforma).map_or(Vec::new(), |it| it.modifications);
        placed.iter().map(|(_, modification)| modification.rounding()).sum()
    }

    /// With these on every site of theirs that carries nothing yet.
    pub(crate) fn with_fixed(self, fixed: &[FixedModification]) -> Result<Self, PeptideError> {
        if fixed.is_empty() {
            return Ok(self);
        }
        let mut draft = Draft { charge: self.charge, ..notation::parse(&self.proforma)? };
        fixed.iter().for_each(|fixed| fixed.apply(&mut draft));
        draft.finish()
    }

    /// Whether it has the other's residues, and each of its modifications at the same site. Two
    /// notations may name one modification differently, so only their masses can tell two apart.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        let [Ok(own), Ok(other)] = [self, other].map(|it| notation::parse(&it.proforma)) else {
            return false;
        };
        // Some notations put a terminus's modification on its residue, and add up what that has.
        let merged = |site| match site {
            Site::NTerminus => Site::Residue(0),
            Site::CTerminus => Site::Residue(own.residues.len().saturating_sub(1)),
            other => other,
        };
        let is_alike = |one: Option<f64>, other: Option<f64>| {
            one.zip(other).is_none_or(|(one, other)| (one - other).abs() <= 0.5)
        };
        own.residues == other.residues
            && other.modifications.iter().all(|(site, _)| {
                let [mut found, wanted] = [&own, &other].map(|draft| {
                    let here =
                        draft.modifications.iter().filter(|it| merged(it.0) == merged(*site));
                    Vec::from_iter(here.map(|it| it.1.mass()))
                });
                let [sum, wanted_sum] =
                    [&found, &wanted].map(|it| it.iter().copied().sum::<Option<f64>>());
                !found.is_empty() && sum.and(wanted_sum).is_some() && is_alike(sum, wanted_sum)
                    || wanted.iter().all(|&mass| {
                        let place = found.iter().position(|&it| is_alike(it, mass));
                        place.map(|place| found.swap_remove(place)).is_some()
                    })
            })
    }

    /// Without the charge.
    pub fn proforma(&self) -> &str {
        &self.proforma
    }

    pub fn into_proforma(self) -> String {
        self.proforma
    }

    /// The charge that the notation gave, as in `PEPK/2`.
    pub fn charge(&self) -> Option<u8> {
        self.charge
    }

    /// A sentence for each modification that Unimod does not explain, and that may be misspelt.
    /// Only the first few suggest a name.
    pub fn doubts(&self) -> Vec<String> {
        let placed = notation::parse(&self.proforma).map_or(Vec::new(), |it| it.modifications);
        let mut unknown =
            Vec::from_iter(placed.iter().map(|(_, it)| it).filter(|it| !it.is_known()));
        // Names come before masses, which get no suggestion.
        unknown.sort_by_key(|it| (it.mass().is_some(), it.name()));
        unknown.dedup_by_key(|it| it.name());
        let doubts = unknown.iter().zip(0..).map(|(it, place)| it.doubt(place < MAX_SUGGESTIONS));
        let mut doubts = Vec::from_iter(doubts.flatten());
        doubts.sort();
        doubts.dedup();
        doubts
    }

    /// Whether its N-terminus has several modifications, one that Unimod does not allow there, or a
    /// reagent that a first cysteine would have taken sooner.
    pub(crate) fn has_implausible_n_terminus(&self) -> bool {
        let Ok(draft) = notation::parse(&self.proforma) else { return false };
        let terminus = Site::NTerminus.within(&draft.residues);
        let there = draft.modifications.iter().filter(|(site, _)| *site == Site::NTerminus);
        match Vec::from_iter(there)[..] {
            [(_, Modification::Known(known))] => {
                !known.fits(terminus)
                    || terminus.residue == b'C' && known.is_side_chain_of(b'C', false)
            }
            ref others => others.len() > 1,
        }
    }

    /// Whether any residue is more than a placeholder such as `X`.
    pub fn has_known_residue(&self) -> bool {
        self.has_known_residue
    }

    /// The neutral monoisotopic mass, less any modification whose mass is unknown.
    pub(crate) fn known_mass(&self) -> f64 {
        self.known_mass
    }

    /// Whether it has a modification or a residue whose mass is unknown.
    pub(crate) fn has_hidden_mass(&self) -> bool {
        self.has_hidden_mass
    }
}

/// Where a modification sits, in the order that ProForma writes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Site {
    Unlocalised,
    NTerminus,
    Residue(usize),
    CTerminus,
}

/// A site with what Unimod needs to know of its surroundings.
#[derive(Clone, Copy, Debug)]
struct Place {
    site: Site,
    /// The residue at the site, or next to the terminus.
    residue: u8,
    at_start: bool,
    at_end: bool,
}

impl Site {
    /// `residues` is not empty, and holds the site.
    fn within(self, residues: &[u8]) -> Place {
        let last = residues.len() - 1;
        let index = match self {
            Self::Unlocalised => {
                return Place { site: self, residue: b'X', at_start: false, at_end: false };
            }
            Self::NTerminus => 0,
            Self::Residue(index) => index,
            Self::CTerminus => last,
        };
        let at_start = index == 0 && self != Self::CTerminus;
        let at_end = index == last && self != Self::NTerminus;
        Place { site: self, residue: residues[index], at_start, at_end }
    }
}

type Placed = (Site, Modification);

/// A peptide that has been read, but not yet put in order.
struct Draft {
    /// Capital letters, at least one.
    residues: Vec<u8>,
    modifications: Vec<Placed>,
    charge: Option<u8>,
    is_read_anew: bool,
}

impl Draft {
    /// SpectraST and NIST say each modification twice: roughly in the name, and exactly in the list.
    fn add_listed(&mut self, mut listed: Vec<Placed>) {
        let inline = &mut self.modifications;
        inline.iter_mut().for_each(|rough| take_back_guess(rough, &listed));
        let is_taken = |site, by: &[Placed]| by.iter().any(|(other, _)| *other == site);
        if listed.len() < inline.len() {
            listed.retain(|(site, _)| !is_taken(*site, inline));
            inline.append(&mut listed);
            return;
        }
        for (site, modification) in listed.iter_mut().filter(|(_, listed)| !listed.is_known()) {
            let is_meant = |(at, inline): &&Placed| {
                let is_ruled_out = modification.rules_out(inline);
                at == site && inline.is_known() && !is_ruled_out
            };
            if let Some((_, known)) = inline.iter().find(is_meant) {
                *modification = known.clone();
            }
        }
        // A name may also hold what the list lacks, such as a fixed modification. On the first
        // residue and its terminus the two may merely disagree about the site.
        let is_front = |site| matches!(site, Site::NTerminus | Site::Residue(0));
        let front = |all: &[Placed]| all.iter().filter(|(site, _)| is_front(*site)).count();
        let front_is_listed = front(&listed) >= front(inline);
        inline.retain(|(site, _)| {
            !(is_taken(*site, &listed) || (is_front(*site) && front_is_listed))
        });
        inline.append(&mut listed);
    }

    fn finish(mut self) -> Result<Peptide, PeptideError> {
        self.modifications.sort_by(|a, b| (a.0, a.1.name()).cmp(&(b.0, b.1.name())));
        let mut proforma =
            String::with_capacity(self.residues.len() + 20 * self.modifications.len());
        let mut pending = self.modifications.iter().peekable();
        let mut write_site = |proforma: &mut String, site, before, after| {
            if pending.peek().is_some_and(|(at, _)| *at == site) {
                proforma.push_str(before);
                while let Some((_, modification)) = pending.next_if(|(at, _)| *at == site) {
                    proforma.extend(["[", modification.name(), "]"]);
                }
                proforma.push_str(after);
            }
        };
        write_site(&mut proforma, Site::Unlocalised, "", "?");
        write_site(&mut proforma, Site::NTerminus, "", "-");
        for (index, &residue) in self.residues.iter().enumerate() {
            proforma.push(residue.into());
            write_site(&mut proforma, Site::Residue(index), "", "");
        }
        write_site(&mut proforma, Site::CTerminus, "-", "");
        proforma = merged::merge(proforma);
        if proforma.len() > Entry::MAX_PEPTIDE_BYTES {
            return Err(PeptideError::TooLong);
        }
        let residues: f64 = self.residues.iter().map(|&residue| residue_mass(residue)).sum();
        let added: f64 =
            self.modifications.iter().filter_map(|(_, modification)| modification.mass()).sum();
        let has_hidden_mass = self.residues.contains(&b'X')
            || self.modifications.iter().any(|(_, modification)| modification.mass().is_none());
        let known_mass = WATER + residues + added;
        Ok(Peptide {
            proforma,
            charge: self.charge,
            known_mass,
            has_hidden_mass,
            has_known_residue: composition::has_known_residue(&self.residues),
            is_read_anew: self.is_read_anew,
            other_readings: Vec::new(),
        })
    }
}

/// A rounded mass is named after any usual modification near it. The list may show that it is another.
fn take_back_guess((site, guess): &mut Placed, listed: &[Placed]) {
    let is_near = |(at, exact): &&Placed| {
        let distance = exact.mass().zip(guess.mass()).map(|(a, b)| (a - b).abs());
        at == site && distance.is_some_and(|distance| distance < MAX_ROUNDING_DA)
    };
    if let Some((_, exact)) = listed.iter().find(is_near).filter(|(_, it)| it.rules_out(guess)) {
        *guess = exact.clone();
    }
}

/// The monoisotopic mass of a capital letter's residue. B and Z are means; X has none.
pub(crate) fn residue_mass(residue: u8) -> f64 {
    #[rustfmt::skip]
    const MASSES: [f64; 26] = [
        71.037114, 114.534935, 103.009185, 115.026943, 129.042593, 147.068414, 57.021464, 137.058912, 113.084064,
        113.084064, 128.094963, 113.084064, 131.040485, 114.042927, 237.147727, 97.052764, 128.058578, 156.101111,
        87.032028, 101.047679, 150.953636, 99.068414, 186.079313, 0.0, 163.063329, 128.550586,
    ];
    MASSES[usize::from(residue - b'A')]
}
