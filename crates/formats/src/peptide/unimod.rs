//! Unimod's names, masses and sites, with the PSI-MOD terms that mean the same.
//!
//! The table is text in the binary. It is indexed on first use, so an idle lab pays nothing for it.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::{Place, Site};

/// Each has the very atoms of an artefact or a reagent that Unimod lists earlier, and is far
/// more often what a search for that mass was after.
const LIKELIER_ISOMERS: [&str; 5] = ["Butyryl", "Lactylation", "Hexanoyl", "Itaconatyl", "MG-H1"];

const TABLE: &str = include_str!("../../data/modifications.tsv");

/// Tools' own abbreviations. They come before the table's synonyms, some of which mislead.
const ALIASES: [(&str, &str); 22] = [
    ("Acetyl", "ac|ace|acet"),
    ("Amidated", "am"),
    ("Ammonia-loss", "NH3 loss"),
    (
        "Carbamidomethyl",
        "CAM|ca|cmm|carbamidomethylation|carboxyamidomethyl|Carbamidomethylation of C",
    ),
    ("Deamidated", "de|deam|Deamidation of N|Deamidation of Q"),
    ("Dehydrated", "water loss"),
    ("Dimethyl", "dimethylation|DimethLys0|DimethNter0"),
    ("GG", "ub|diGly"),
    ("Gln->pyro-Glu", "Pyro-glu|Gln to PyroGlu"),
    ("Glu->pyro-Glu", "Glu to PyroGlu"),
    ("Label:13C(6)", "Arg6|Lys6"),
    ("Label:13C(6)15N(2)", "Lys8"),
    ("Label:13C(6)15N(4)", "Arg10"),
    ("Label:2H(4)", "Lys4"),
    ("Methyl", "me"),
    ("Oxidation", "O|ox|oxi|Oxidation of M"),
    ("Phospho", "p|ph|phos"),
    ("TMT6plex", "TMT6|TMT10|TMT11|TMT10plex|TMT11plex"),
    ("TMTpro", "TMT16|TMT18|TMT16plex|TMT18plex|TMTpro16|TMTpro16plex|TMTpro18plex"),
    ("Trimethyl", "trimethylation"),
    ("iTRAQ4plex", "iTRAQ4"),
    ("iTRAQ8plex", "iTRAQ8"),
];

/// What a rough mass may mean, likeliest first, and where. Hundreds of others would fit it too.
const USUAL: [(&str, &str); 36] = [
    ("Carbamidomethyl", "C K H n"),
    ("Oxidation", "M W H P C F Y K"),
    ("Phospho", "S T Y H"),
    ("Acetyl", "K S T n"),
    ("Deamidated", "N Q R"),
    ("Gln->pyro-Glu", "nQ"),
    ("Glu->pyro-Glu", "nE"),
    ("Pyro-carbamidomethyl", "nC"),
    ("Ammonia-loss", "N n"),
    ("Dehydrated", "S T D"),
    ("Carbamyl", "K R n"),
    ("Amidated", "c"),
    ("TMT6plex", "K S T Y H n"),
    ("TMTpro", "K S T Y H n"),
    ("TMT2plex", "K n"),
    ("iTRAQ4plex", "K Y n"),
    ("iTRAQ8plex", "K Y n"),
    ("GG", "K"),
    ("Methyl", "K R D E H n"),
    ("Dimethyl", "K R n"),
    ("Trimethyl", "K R"),
    ("Formyl", "K S T n"),
    ("Dimethyl:2H(4)", "K n"),
    ("Dimethyl:2H(6)13C(2)", "K n"),
    ("Label:13C(6)", "K R L I"),
    ("Label:13C(6)15N(2)", "K"),
    ("Label:13C(6)15N(4)", "R"),
    ("Label:2H(4)", "K"),
    ("Dioxidation", "M W C"),
    ("Carboxymethyl", "C"),
    ("Propionamide", "C"),
    ("Methylthio", "C"),
    ("ICAT-C", "C"),
    ("ICAT-C:13C(9)", "C"),
    ("Succinyl", "K"),
    ("Cation:Na", "D E c"),
];

/// Routine in some searches, and as heavy as their residue with a usual modification.
pub(super) const ROUTINE_SHIFTS: [&str; 2] = ["Cysteinyl", "ValGly"];

#[derive(Debug)]
pub(super) struct Known {
    pub accession: u32,
    pub name: &'static str,
    pub mass: f64,
    /// Sites are residues, `n` or `c` for a terminus, or both, as in `nQ`.
    common_sites: &'static str,
    rare_sites: &'static str,
}

struct Unimod {
    /// By accession.
    all: Vec<Known>,
    /// Places in `all`, by folded name.
    names: HashMap<Box<[u8]>, usize>,
    usual: Vec<(usize, &'static str)>,
    /// Masses and their places in `all`, lightest first.
    masses: Vec<(f64, usize)>,
}

static UNIMOD: LazyLock<Unimod> = LazyLock::new(|| {
    let rows = TABLE.lines().filter(|row| !row.starts_with('#'));
    let rows: Vec<Vec<&str>> = rows.map(|row| row.split('\t').collect()).collect();
    let known = |row: &Vec<&'static str>| Known {
        accession: row[0].parse().expect("the table has accessions"),
        name: row[1],
        mass: row[2].parse().expect("the table has masses"),
        common_sites: row[3],
        rare_sites: row[4],
    };
    let all: Vec<Known> = rows.iter().map(known).collect();
    let place = |name| all.iter().position(|known| known.name == name).expect("a Unimod name");
    let own_names = all.iter().map(|known| known.name).enumerate();
    let aliases = ALIASES.iter().map(|&(name, aliases)| (place(name), aliases));
    let synonyms = rows.iter().map(|row| row[5]).enumerate();
    let mut names = HashMap::new();
    for (place, spellings) in own_names.chain(aliases).chain(synonyms) {
        for name in spellings.split('|').filter(|name| !name.is_empty()) {
            names.entry(fold(name).into()).or_insert(place);
        }
    }
    let usual = USUAL.iter().map(|&(name, sites)| (place(name), sites)).collect();
    let mut masses = Vec::from_iter(all.iter().map(|known| known.mass).zip(0..));
    masses.sort_by(|a, b| a.0.total_cmp(&b.0));
    Unimod { all, names, usual, masses }
});

/// `TMT_6plex` and `TMT6-plex` are one name.
pub(super) fn fold(name: &str) -> Vec<u8> {
    let mut folded = name.as_bytes().to_ascii_lowercase();
    folded.retain(|byte| !b" _-".contains(byte));
    folded
}

pub(super) fn by_name(name: &str) -> Option<&'static Known> {
    UNIMOD.names.get(&*fold(name)).map(|&place| &UNIMOD.all[place])
}

/// The modification whose name is at most two slips of the pen from this one, or one if it is short.
pub(super) fn nearest(name: &str) -> Option<&'static Known> {
    let name = fold(name);
    let slips = if name.len() < 6 { 1 } else { 2 };
    // A distance is dear. Each slip changes the length by one at most, and the set of letters by two.
    let letters = |name: &[u8]| name.iter().fold(0u128, |set, byte| set | 1 << (byte % 128));
    let own_letters = letters(&name);
    let alike = UNIMOD.names.iter().filter(|(other, _)| {
        other.len().abs_diff(name.len()) <= slips
            && (letters(other) ^ own_letters).count_ones() as usize <= 2 * slips
    });
    let distances =
        alike.map(|(other, &place)| (strsim::generic_damerau_levenshtein(other, &name), place));
    distances.min().filter(|&(distance, _)| distance <= slips).map(|(_, place)| &UNIMOD.all[place])
}

pub(super) fn by_accession(accession: u32) -> Option<&'static Known> {
    let place = UNIMOD.all.binary_search_by_key(&accession, |known| known.accession).ok()?;
    Some(&UNIMOD.all[place])
}

/// Some tools cut the last digit off instead of rounding it, and some keep masses in 32 bits.
pub(super) fn tolerance(decimals: usize) -> f64 {
    [0.5, 0.1, 0.01, 0.001][decimals.min(3)]
}

/// The modification that a mass shift at a place means, given how many decimals were written.
pub(super) fn by_mass(shift: f64, decimals: usize, place: Place) -> Option<&'static Known> {
    let tolerance = tolerance(decimals);
    let miss = |known: &Known| (known.mass - shift).abs();
    let usual = UNIMOD.usual.iter().map(|&(index, sites)| (&UNIMOD.all[index], sites));
    let mut usual = usual.filter(|(known, sites)| miss(known) <= tolerance && allow(sites, place));
    if let Some((known, _)) = usual.next() {
        return Some(known);
    }
    if decimals < 3 {
        return None;
    }
    let first = UNIMOD.masses.partition_point(|(mass, _)| mass - shift < -tolerance);
    let close = UNIMOD.masses[first..].iter().take_while(|(mass, _)| mass - shift <= tolerance);
    let fitting = close.map(|&(_, index)| &UNIMOD.all[index]).filter(|known| known.fits(place));
    let rank = |known: &Known| (!LIKELIER_ISOMERS.contains(&known.name), known.accession);
    fitting.min_by(|a, b| miss(a).total_cmp(&miss(b)).then(rank(a).cmp(&rank(b))))
}

pub(super) fn is_usual(name: &str, place: Place) -> bool {
    USUAL.iter().any(|&(usual, sites)| usual == name && allow(sites, place))
}

/// The likeliest of the usual modifications that has a wanted mass and may sit at one of the places.
pub(super) fn usual_at(
    places: impl Iterator<Item = Place> + Clone,
    is_wanted: impl Fn(f64) -> bool,
) -> Option<&'static Known> {
    let mut usual = UNIMOD.usual.iter().map(|&(index, sites)| (&UNIMOD.all[index], sites));
    let has_place = |sites| places.clone().any(|place| allow(sites, place));
    usual.find(|&(known, sites)| is_wanted(known.mass) && has_place(sites)).map(|(known, _)| known)
}

impl Known {
    pub fn fits(&self, place: Place) -> bool {
        allow(self.common_sites, place) || allow(self.rare_sites, place)
    }

    /// Whether it sits on this residue's side chain, whatever the residue's place.
    pub fn is_side_chain_of(&self, residue: u8, rare_too: bool) -> bool {
        let inside = Place { site: Site::Residue(1), residue, at_start: false, at_end: false };
        if rare_too { self.fits(inside) } else { allow(self.common_sites, inside) }
    }

    pub fn is_common_at(&self, place: Place) -> bool {
        allow(self.common_sites, place)
    }
}

/// A residue at an end of the chain also stands for that terminus, since many notations have no other way.
fn allow(sites: &str, place: Place) -> bool {
    sites.split(' ').any(|site| match *site.as_bytes() {
        [b'n'] => place.at_start,
        [b'c'] => place.at_end,
        [b'n', residue] => place.at_start && residue == place.residue,
        [b'c', residue] => place.at_end && residue == place.residue,
        [residue] => residue == place.residue && matches!(place.site, Site::Residue(_)),
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use crate::Peptide;

    #[test]
    fn every_unimod_name_and_accession_gives_that_name() {
        for known in &super::UNIMOD.all {
            let canonical = format!("AX[{}]A", known.name);
            assert_eq!(Peptide::parse(&canonical).unwrap().proforma(), canonical);
            let numbered = format!("AX(UniMod:{})A", known.accession);
            assert_eq!(Peptide::parse(&numbered).unwrap().proforma(), canonical);
        }
    }
}
