//! Telling decoys from targets by the names of their proteins.

use crate::fields::starts_with;
use crate::readers::Readers;

/// How the species of lentiviruses begin in UniProt, which calls their Rev proteins `REV_HV1H2` and so on.
const LENTIVIRUSES: [&str; 10] =
    ["HV1", "HV2", "SIV", "BIV", "FIV", "EIAV", "CAEV", "VILV", "OMVV", "JEMBR"];
const MAX_SPECIES_LETTERS: usize = 5;

/// What a peptide's proteins make it. One that a target shares is a target, so the least decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proteins {
    Target,
    /// A decoy's description goes on with what may be an accession: `rev_P1 kinase, B3GAT1`.
    InDoubt,
    Decoy,
}

impl Proteins {
    /// Each of `names` is one protein.
    pub fn of<'a>(names: impl Iterator<Item = &'a str>, is_decoy: impl Fn(&str) -> bool) -> Self {
        let names = names.map(str::trim).filter(|name| !name.is_empty());
        let verdicts = names.map(|name| if is_decoy(name) { Self::Decoy } else { Self::Target });
        verdicts.min().unwrap_or(Self::Target)
    }

    pub fn in_library(list: &[u8], readers: Readers) -> Self {
        match readers {
            Readers::Of030 => Self::in_field(list, has_decoy_prefix),
            _ => Self::in_field(list, |name| is_decoy_in_library(name, readers)),
        }
    }

    /// For a field of proteins' names, as against their accessions.
    pub fn in_free_text(list: &[u8], readers: Readers) -> Self {
        Self::in_field(list, |name| is_decoy_in_library(name, readers) && !reads_as_a_name(name))
    }

    fn in_field(list: &[u8], is_decoy: impl Fn(&str) -> bool) -> Self {
        let list = String::from_utf8_lossy(list);
        // SpectraST puts a count first: `2/DECOY_a/DECOY_b`.
        let separators = [',', ';', '/'];
        let is_count = |it: &&str| it.trim_end_matches(separators).trim().parse::<u64>().is_ok();
        let names = String::from_iter(list.split_inclusive(separators).filter(|it| !is_count(it)));
        Self::in_list(&names, &separators, is_decoy)
    }

    /// A separator may also stand in a protein's description, or in brackets. A tab does not.
    pub fn in_list(list: &str, separators: &[char], is_decoy: impl Fn(&str) -> bool) -> Self {
        let (mut verdict, mut is_described, mut open_brackets) = (None, false, 0);
        // No tool parts described proteins with slashes, but descriptions have them: `MEK1/MEK2`.
        let mut follows_slash = false;
        for piece in list.split_inclusive(separators) {
            let name = piece.trim_end_matches(separators).trim();
            let word = name.split([' ', '(', '=']).next().unwrap_or_default();
            if is_decoy(name) {
                verdict.get_or_insert(Self::Decoy);
                (is_described, open_brackets) = (false, 0);
            } else if word.contains('|')
                || (!word.is_empty() && !is_described && open_brackets == 0)
            {
                return Self::Target;
            } else if word.contains('_')
                || (open_brackets == 0 && !follows_slash && may_be_accession(word))
            {
                verdict = Some(Self::InDoubt);
            }
            follows_slash = piece.ends_with('/');
            is_described |= name.contains(' ');
            open_brackets += name.matches(['(', '[']).count();
            open_brackets = open_brackets.saturating_sub(name.matches([')', ']']).count());
            if piece.ends_with('\t') {
                (is_described, open_brackets) = (false, 0);
            }
        }
        verdict.unwrap_or(Self::Target)
    }
}

fn may_be_accession(word: &str) -> bool {
    word.starts_with(char::is_alphabetic) && word.contains(|it: char| it.is_ascii_digit())
}

/// For search engines' tables, which nearly all have decoys.
pub(crate) fn is_decoy_protein(name: &str, readers: Readers) -> bool {
    has_clear_mark(name)
        || has_marked_accession(name, readers)
        || accession_of(name).to_ascii_lowercase().ends_with("_rev")
}

/// Most libraries have no decoys, and any strain's Rev protein may be written like `HXB2_Rev`. So
/// here that ending counts only where it was added to one of UniProt's names.
fn is_decoy_in_library(name: &str, readers: Readers) -> bool {
    let is_uniprots = |rest: &str| match (rest.rsplit_once('|'), rest.as_bytes()) {
        (Some((_, entry_name)), _) => {
            (rest.starts_with("sp|") || rest.starts_with("tr|")) && entry_name.contains('_')
        }
        // GenBank's accessions, such as `K03455`.
        (None, [b'A'..=b'N' | b'R'..=b'Z', _, b'0'..=b'9', ..]) => false,
        (None, [b'A'..=b'Z', b'0'..=b'9', .., b'0'..=b'9']) => matches!(rest.len(), 6 | 10),
        _ => false,
    };
    let mut rests = ["_rev", "_REV"].iter().filter_map(|it| accession_of(name).strip_suffix(it));
    has_clear_mark(name) || has_marked_accession(name, readers) || rests.any(is_uniprots)
}

/// What follows the tag of a database, as `P02769` does in `sp|P02769|ALBU_BOVIN`.
pub(crate) fn inner_accession(name: &str, readers: Readers) -> Option<&str> {
    let mut parts = accession_of(name).split('|');
    let is_tag = |tag: &&str| !tag.is_empty() && tag.bytes().all(|it| it.is_ascii_lowercase());
    parts.next().filter(is_tag).and(parts.next()).filter(|_| readers > Readers::Of040)
}

/// SearchGUI marks a decoy there.
fn has_marked_accession(name: &str, readers: Readers) -> bool {
    let is_marked = |it| is_decoy_in_library(it, readers) && !reads_as_a_name(it);
    inner_accession(name, readers).is_some_and(is_marked)
}

fn has_clear_mark(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    let accession = accession_of(&lower);
    // A human protein is called so.
    let is_receptor = lower.starts_with("decoy receptor");
    has_decoy_prefix(name)
        || lower.starts_with("decoy") && !is_receptor
        || ["#decoy#", "random_", "reversed_", "shuffled_", "##"]
            .iter()
            .any(|it| lower.starts_with(it))
        || ["_reversed", ":reversed", "_decoy"].iter().any(|it| accession.ends_with(it))
        || accession.contains("_reversed|")
}

/// Whether what looks like a mark begins a real protein's name: `REV_ARATH`, `Rev_HXB2`,
/// `Reverse_transcriptase` or `Decoy TRAIL receptor`.
fn reads_as_a_name(name: &str) -> bool {
    let is_code = |it: &str| it.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
    let real = ["rev_protein", "reverse_transcriptase", "reverse_gyrase", "decoy trail receptor"];
    match accession_of(name).split_once('_') {
        Some(("REV", species)) if is_code(species) => species.len() == MAX_SPECIES_LETTERS,
        Some(("Rev", strain)) if is_code(strain) => strain.len() <= MAX_SPECIES_LETTERS,
        _ => real.iter().any(|start| starts_with(name.as_bytes(), start)),
    }
}

/// Whether a name that passes for a decoy's may be a target's own, as `HXB2_Rev` may. Of a list,
/// the first is judged.
pub(crate) fn may_name_a_target(name: &str) -> bool {
    let name = accession_of(name).to_ascii_lowercase();
    let prefixes = "decoy_ decoy- #decoy# ## xxx_ reversed_ random_ shuffled_ rev__";
    let marked = prefixes.split(' ').find_map(|mark| name.strip_prefix(mark));
    // A tool puts its mark on an accession. Before a word, it may be a part of the protein's name.
    let is_on_accession = marked.is_some_and(|rest| {
        let word = rest.split(|it: char| !it.is_ascii_alphanumeric()).next().unwrap_or_default();
        word.len() <= "NP".len() || word.contains(|it: char| it.is_ascii_digit())
    });
    let is_of_database = ["_sp|", "_tr|"].iter().any(|it| name.contains(it))
        || (name.contains('|') && (marked.is_some() || name.contains("decoy")));
    !(is_on_accession || is_of_database || name.contains("_reversed") || name.contains(":reversed"))
}

fn has_decoy_prefix(name: &str) -> bool {
    let is_rev_protein = accession_of(name).strip_prefix("REV_").is_some_and(|species| {
        species.len() <= MAX_SPECIES_LETTERS
            && LENTIVIRUSES.iter().any(|it| species.starts_with(it))
    });
    let prefixes = ["DECOY_", "DECOY-", "rev_", "reverse_", "XXX_"];
    prefixes.iter().any(|prefix| starts_with(name.as_bytes(), prefix)) && !is_rev_protein
}

/// Without a description, or MS-GF+'s `(pre=K,post=A)`.
fn accession_of(name: &str) -> &str {
    let word = name.split(' ').next().unwrap_or_default();
    word.split("(pre=").next().unwrap_or_default()
}
