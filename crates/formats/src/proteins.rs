//! Telling decoys from targets by the names of their proteins.

use crate::fields::starts_with;

/// How the species of lentiviruses begin in UniProt, which calls their Rev proteins `REV_HV1H2` and so on.
const LENTIVIRUSES: [&str; 10] =
    ["HV1", "HV2", "SIV", "BIV", "FIV", "EIAV", "CAEV", "VILV", "OMVV", "JEMBR"];
const MAX_SPECIES_LETTERS: usize = 5;

/// Whether a library's list names proteins, and only decoys. A peptide that a target shares is a target.
pub(crate) fn are_decoy_proteins(list: &[u8]) -> bool {
    let list = String::from_utf8_lossy(list);
    // SpectraST puts a count first: `2/DECOY_a/DECOY_b`.
    let mut names = proteins_in(&list, &[',', ';', '/'])
        .map(str::trim_ascii)
        .filter(|name| !name.bytes().all(|byte| byte.is_ascii_digit()))
        .peekable();
    names.peek().is_some() && names.all(has_decoy_prefix)
}

/// Databases mark their decoys in more ways than spectral libraries do.
pub(crate) fn is_decoy_protein(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    let accession = accession_of(&lower);
    has_decoy_prefix(name)
        || ["decoy", "random_", "reversed_", "shuffled_", "##"]
            .iter()
            .any(|it| lower.starts_with(it))
        || ["_reversed", ":reversed", "_decoy", "_rev"].iter().any(|it| accession.ends_with(it))
        || accession.contains("_reversed|")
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

/// The pieces of a list that begin a protein. The others go on with a description, or with a remark in brackets.
pub(crate) fn proteins_in<'a>(
    list: &'a str,
    separators: &'a [char],
) -> impl Iterator<Item = &'a str> {
    let (mut is_described, mut open_brackets, mut separator) = (false, 0, None);
    list.split_inclusive(separators).filter_map(move |with_separator| {
        let piece = with_separator.strip_suffix(separators).unwrap_or(with_separator);
        let word = piece.trim().split([' ', '(', '=']).next().unwrap_or_default();
        let begins_protein = match separator {
            _ if word.contains(['|', '_']) => true,
            _ if open_brackets > 0 => false,
            _ if !is_described => true,
            // Descriptions have such words too: `antigen, DRB1 beta chain` and `kinase MEK1/MEK2`.
            Some(',') if piece.starts_with(' ') => is_like_uniprots(word),
            Some(';' | ',') => is_like_accession(word) || is_like_locus_tag(word),
            _ => false,
        };
        if begins_protein {
            (is_described, open_brackets) = (piece.trim().contains(' '), 0);
        }
        open_brackets += piece.matches(['(', '[']).count();
        open_brackets = open_brackets.saturating_sub(piece.matches([')', ']']).count());
        separator = with_separator.chars().next_back();
        begins_protein.then_some(piece)
    })
}

/// Such as `P02769` or `YAL001C`.
fn is_like_accession(word: &str) -> bool {
    word.starts_with(|letter: char| letter.is_ascii_uppercase())
        && word.contains(|letter: char| letter.is_ascii_digit())
        && !word.contains(char::is_lowercase)
}

/// Such as `P02769`, `P02769-2` or `A0A024R161`, and unlike most names of genes, such as `S100A8`.
fn is_like_uniprots(word: &str) -> bool {
    let isoform = word.split_once('-').filter(|(_, number)| number.parse::<u8>().is_ok());
    let word = isoform.map_or(word, |(accession, _)| accession);
    is_like_accession(word)
        && word.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && matches!(word.len(), 6 | 10)
        && matches!(
            word.as_bytes(),
            [b'O'..=b'Q', b'0'..=b'9', .., b'0'..=b'9']
                | [_, b'0'..=b'9', b'A'..=b'Z', .., b'0'..=b'9']
        )
}

/// Such as `b0001` or `Cre01.g000050`. Prose has shorter numbers, as in `p120`.
fn is_like_locus_tag(word: &str) -> bool {
    word.starts_with(|letter: char| letter.is_ascii_alphabetic())
        && word.as_bytes().windows(4).any(|four| four.iter().all(u8::is_ascii_digit))
}
