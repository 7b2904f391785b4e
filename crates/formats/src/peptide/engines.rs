//! How each search engine's table writes a peptide, in its sequence and its list of modifications.

use super::modification::Modification;
use super::notation::{self, alternatives};
use super::{Peptide, PeptideError, SiteList, peptideshaker};
use crate::readers::Readers;
use crate::text::excerpt;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Notation {
    /// Any notation in the sequence. A list is read if it has the syntax of one of those below.
    Ours,
    /// `_(ac)PEM(ox)K_` beside `Acetyl (Protein N-term),Oxidation (M)`, without the fixed ones.
    MaxQuant,
    /// `PEM[147]CK` beside `3M(15.9949), 4C(57.0215)`. Either may have what the other lacks.
    FragPipe,
    /// `K.PEM[15.9949]CK.A` beside `3_V_15.994900,4_S_57.021464`.
    Comet,
    /// `PEM[Common Variable:Oxidation on M]K`, or several such with `|` between them.
    MetaMorpheus,
    /// `[K].PEmK.[A]` beside `M3(Oxidation)`.
    Discoverer,
    /// `PEM(+15.99)A(sub G)K`, where the A has taken a G's place.
    Peaks,
    /// `PEMK` beside `Oxidation of M(3)`, or else `NH2-PEM<ox>K-COOH`.
    PeptideShaker,
    /// As ours, but MSFragger puts the charge before the next residue: `K.PEPK2.A`.
    Percolator,
}

/// MetaMorpheus's and UniProt's names that Unimod lacks, each with its accession there.
#[rustfmt::skip]
const METAMORPHEUS_NAMES: [(&str, u32); 34] = [
    ("3,4-dihydroxyproline", 425), ("ADP-ribosylation", 213), ("Amidation", 2), ("Biotinylation", 3),
    ("Butyrylation", 1289), ("Calcium", 951), ("Carboxylation", 299), ("Carboxymethylation", 6),
    ("Citrullination", 7), ("Crotonylation", 1363), ("Cu[I]", 531), ("Dimethylated arginine", 36),
    ("Fe[II]", 952), ("Fe[III]", 1870), ("Formylation", 122), ("GG (Ubiquitination Site)", 121),
    ("Glutarylation", 1848), ("Hydroxylation", 35), ("Magnesium", 956), ("Malonylation", 747),
    ("Myristoylation", 45), ("N6,N6,N6-trimethyllysine", 37), ("N6-(2-hydroxyisobutyryl)lysine", 1849),
    ("N6-butyryllysine", 1289), ("N6-crotonyllysine", 1363), ("N6-glutaryllysine", 1848),
    ("Palmitoylation", 47), ("Potassium", 530), ("Propionamidation", 24), ("Propionylation", 58),
    ("Sodium", 30), ("Succinylation", 64), ("Sulfonation", 40), ("Zinc", 954),
];

type Parsed = Result<Peptide, PeptideError>;

pub(crate) fn names_no_modification(list: &str) -> bool {
    let nothing = ["", "-", "0", "0.0", "[]", "none", "n/a", "unmodified", "false", "no"];
    nothing.iter().any(|word| word.eq_ignore_ascii_case(list))
}

/// What a row says of its peptide.
#[derive(Clone, Copy)]
pub(crate) struct Spelling<'a> {
    pub text: &'a str,
    /// A bare sequence beside `text`.
    pub plain: Option<&'a str>,
    pub list: Option<&'a str>,
    /// A cell that may name its modifications, without their sites.
    pub names: Option<&'a str>,
}

impl Notation {
    /// Also says whether the list was understood.
    pub fn read(self, readers: Readers, spelling: Spelling<'_>) -> (Parsed, bool) {
        let Spelling { text, plain, list, names } = spelling;
        let read = |text: &str, list| Peptide::read_as(readers, text, list);
        let sites = list.unwrap_or_default();
        let peptide = match (self, text.as_bytes()) {
            (Self::MaxQuant, _) => read(&spell_out(text, sites), SiteList::NONE),
            (Self::FragPipe, _) => fragpipe(readers, text, plain.unwrap_or(text), sites),
            // The list is whole, and the sequence shows a variable mass even if it only undoes a fixed one.
            (Self::Comet, _) if sites.contains("_S_") && sites.contains("_V_-") => {
                read(plain.unwrap_or(text), SiteList::Comet(sites))
            }
            (Self::Comet, _) => read(text, SiteList::Comet(sites)),
            (Self::MetaMorpheus, _) => metamorpheus(readers, text),
            (Self::Discoverer, _) => {
                let residues = text.split('.').nth(1).unwrap_or(text).to_ascii_uppercase();
                read(&residues, SiteList::Discoverer(sites))
            }
            (Self::Peaks, _) => {
                // PEAKS rounds, so its phosphate is +79.97. A tool that cuts digits off writes +79.96.
                let text = text.replace("(+79.96)", "(Sulfo)");
                let mut parts = text.split("(sub ");
                let first = parts.next().unwrap_or_default().to_owned();
                let text = parts.fold(first, |all, it| all + it.get(2..).unwrap_or(")"));
                read(&text, SiteList::Names(names.unwrap_or_default()))
            }
            (Self::PeptideShaker, _) => match plain.zip(list) {
                Some((plain, list)) => peptideshaker::listed(readers, plain, list),
                None => peptideshaker::tagged(readers, text),
            },
            (Self::Percolator, [.., b'A'..=b'Z' | b']', b'1'..=b'9', b'.', b'A'..=b'Z' | b'-']) => {
                return with_any_list(
                    readers,
                    Spelling { text: &text[..text.len() - 2], ..spelling },
                );
            }
            (Self::Ours | Self::Percolator, _) => return with_any_list(readers, spelling),
        };
        (peptide, true)
    }
}

fn with_any_list(
    readers: Readers,
    Spelling { text, list, names, .. }: Spelling<'_>,
) -> (Parsed, bool) {
    let with_names = |names: Option<&str>| {
        Peptide::read_as(readers, text, SiteList::Names(names.unwrap_or_default()))
    };
    let Some(list) = list else { return (with_names(names), true) };
    let shown = notation::parse(&notation::without_flanks(text))
        .map_or(Vec::new(), |draft| draft.modifications);
    let Some(sites) = SiteList::recognise(list, shown.is_empty()) else {
        return (with_names(Some(list)), false);
    };
    // A number that Unimod does not know may be a site's probability, and must not replace a name.
    let keeps_names = |peptide: Peptide| {
        let merged = notation::parse(peptide.proforma())?.modifications;
        let was_named = |site| shown.iter().any(|(at, it)| at == site && it.is_known());
        let is_replaced =
            merged.iter().any(|(site, it)| matches!(it, Modification::Shift(_)) && was_named(site));
        if is_replaced { Err(PeptideError::Site(excerpt(list))) } else { Ok(peptide) }
    };
    (Peptide::read_as(readers, text, sites).and_then(keeps_names), true)
}

/// The list has exact masses. After a search with mass offsets, only the sequence may show one.
fn fragpipe(readers: Readers, modified: &str, plain: &str, list: &str) -> Parsed {
    let listed = Peptide::read_as(readers, plain, SiteList::FragPipe(list))?;
    let shown = Peptide::read_as(readers, modified, SiteList::FragPipe(list)).ok();
    Ok(shown.filter(|it| (it.known_mass() - listed.known_mass()).abs() > 0.5).unwrap_or(listed))
}

fn metamorpheus(readers: Readers, text: &str) -> Parsed {
    if text.contains('|') {
        return Err(PeptideError::Several);
    }
    // ProForma allows a further spelling after a bar.
    let with_accession = |text: String, (name, accession): &(&str, u32)| {
        text.replace(&format!(":{name} on "), &format!("|UNIMOD:{accession}|"))
    };
    let text = METAMORPHEUS_NAMES.iter().fold(text.to_owned(), with_accession);
    Peptide::read_as(readers, &text, SiteList::NONE)
}

/// MaxQuant up to 1.6.7 writes the first two letters of a modification's name, and lists the names.
fn spell_out(text: &str, list: &str) -> String {
    // A count may stand first: `2 Oxidation (M)`.
    let names = Vec::from_iter(alternatives(list).map(|name| match name.trim().split_once(' ') {
        Some((count, name)) if count.parse::<u8>().is_ok() => name,
        _ => name.trim(),
    }));
    let mut parts = text.split('(');
    let mut spelt = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let residue = spelt.chars().next_back().filter(char::is_ascii_uppercase);
        let coded = part.split_once(')').filter(|(code, _)| code.len() == 2);
        let meant = coded.and_then(|(code, rest)| {
            let mut meant = names.iter().filter(|name| {
                let sites = name.rsplit_once(" (").map(|(_, sites)| sites);
                let fits = match (sites, residue) {
                    (Some(sites), _) if sites.contains("N-term") => residue.is_none(),
                    (Some(sites), _) if sites.contains("C-term") => true,
                    (Some(sites), _) => residue.is_some_and(|residue| sites.contains(residue)),
                    (None, _) => true,
                };
                fits && name.to_ascii_lowercase().starts_with(code)
            });
            Some((meant.next().filter(|_| meant.next().is_none())?, rest))
        });
        spelt += &match meant {
            Some((name, rest)) => format!("({}){rest}", name.trim_start_matches("N-term ")),
            None => format!("({part}"),
        };
    }
    spelt
}
