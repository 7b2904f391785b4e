//! Modifications that a file lists apart from the sequence, by position.

use super::modification::{Termini, resolve};
use super::notation::bracketed;
use super::{PeptideError, Placed, Site};
use crate::text::{excerpt, leading_integer};

const MAX_LIST_BYTES: usize = 8 * spectra::Entry::MAX_PEPTIDE_BYTES;

#[derive(Clone, Copy)]
pub(crate) enum SiteList<'a> {
    /// `Mods=2/3,T,Phospho/7,C,CAM` or `Mods=2(3,T,Phospho)(7,C,CAM)`, counting from 0.
    Nist(&'a str),
    /// `0-UNIMOD:1,13-MOD:00425` in mzTab and PRIDE's MGF. 0 is the N-terminus.
    Pride(&'a str),
    /// FragPipe's `N-term(42.0106), 5M(15.9949)`, counting from 1.
    FragPipe(&'a str),
    /// Comet's and Crux's `1_V_42.010565_n,5_S_57.021464`, counting from 1. S is for static.
    Comet(&'a str),
}

impl SiteList<'_> {
    pub(super) fn parse(self, residues: &[u8]) -> Result<Vec<Placed>, PeptideError> {
        let (Self::Nist(list) | Self::Pride(list) | Self::FragPipe(list) | Self::Comet(list)) =
            self;
        match (self, list.trim()) {
            (_, "" | "0" | "null") => Ok(Vec::new()),
            _ if list.len() > MAX_LIST_BYTES => Err(PeptideError::TooLong),
            (Self::Nist(_), list) => nist(list, residues),
            // `USER03` is free for any use.
            (Self::Pride(_), list) if !list.contains("MOD:") && !list.contains("Mod:") => {
                Ok(Vec::new())
            }
            (Self::Pride(_), list) => {
                super::alternatives(list).map(|item| pride(item, residues)).collect()
            }
            (Self::FragPipe(_), list) => {
                list.split(',').map(|item| fragpipe(item.trim(), residues)).collect()
            }
            (Self::Comet(_), list) => {
                list.split(',').map(|item| comet(item.trim(), residues)).collect()
            }
        }
    }

    /// Other engines have a column of the same name, with words in it and no sites.
    pub(crate) fn is_comets(list: &str) -> bool {
        let rest = list.trim_start_matches(|letter: char| letter.is_ascii_digit());
        rest.len() < list.len() && matches!(rest.as_bytes(), [b'_', b'A'..=b'Z', b'_', ..])
    }
}

fn misfit(item: &str) -> PeptideError {
    PeptideError::Site(excerpt(item))
}

fn nist(list: &str, residues: &[u8]) -> Result<Vec<Placed>, PeptideError> {
    let mut rest = list.trim_start_matches(|letter: char| letter.is_ascii_digit());
    let announced = &list[..list.len() - rest.len()];
    let mut items = Vec::new();
    while rest.starts_with('(') {
        let (item, after) = bracketed(rest)?;
        items.push(item);
        rest = after;
    }
    items.extend(rest.split('/').filter(|item| !item.is_empty()));
    // A list that a blank or a quote cut short must not pass for the whole.
    if announced.parse().is_ok_and(|announced: usize| announced > items.len()) {
        return Err(misfit(list));
    }
    let entries: Vec<(i64, u8, &str)> = items
        .iter()
        .map(|item| nist_entry(item).ok_or_else(|| misfit(item)))
        .collect::<Result<_, _>>()?;

    // NIST and SpectraST count from 0, but MS2PIP 4 from 1. The residues' letters tell which.
    let from_zero = |position| match position {
        -1 => Some(Site::NTerminus),
        -2 => Some(Site::CTerminus),
        _ => usize::try_from(position)
            .ok()
            .filter(|&index| index < residues.len())
            .map(Site::Residue),
    };
    let from_one = |position| {
        if position == -1 { Some(Site::CTerminus) } else { counted_from_one(position, residues) }
    };
    let sites_by = |count: &dyn Fn(i64) -> Option<Site>| -> Option<Vec<Site>> {
        let agrees = |site: &Site, letter: u8| {
            site.within(residues).residue == letter
                || !matches!(site, Site::Residue(_)) && !is_residue(letter)
        };
        let site = |&(position, letter, _): &(i64, u8, &str)| match letter {
            // PRIDE Cluster marks the termini by the letter alone.
            b'[' | b'n' => Some(Site::NTerminus),
            b']' | b'c' => Some(Site::CTerminus),
            _ => count(position).filter(|site| agrees(site, letter)),
        };
        entries.iter().map(site).collect()
    };
    let sites = sites_by(&from_zero).or_else(|| sites_by(&from_one)).ok_or_else(|| misfit(list))?;

    let mut placed: Vec<Placed> = Vec::new();
    for (site, (_, _, name)) in sites.into_iter().zip(entries) {
        let (mut site, modification) = resolve(name, site, residues, Termini::Conflated)?;
        // A label twice on a first lysine is once on its terminus.
        let twice =
            placed.iter().any(|(at, other)| *at == site && other.name() == modification.name());
        if twice && site == Site::Residue(0) {
            site = Site::NTerminus;
        }
        placed.push((site, modification));
    }
    Ok(placed)
}

fn is_residue(letter: u8) -> bool {
    letter.is_ascii_uppercase() && letter != b'X'
}

fn nist_entry(item: &str) -> Option<(i64, u8, &str)> {
    let (position, rest) = item.split_once(',')?;
    let (residue, name) = rest.split_once(',')?;
    let letter = if let [letter] = residue.trim().as_bytes() { *letter } else { b'X' };
    Some((position.trim().parse().ok()?, letter, name))
}

fn counted_from_one(position: i64, residues: &[u8]) -> Option<Site> {
    match usize::try_from(position).ok()? {
        0 => Some(Site::NTerminus),
        position if position <= residues.len() => Some(Site::Residue(position - 1)),
        position => (position == residues.len() + 1).then_some(Site::CTerminus),
    }
}

/// mzTab may add scores to positions, and offer several: `3[MS,MS:1001876,probability,0.8]|4-UNIMOD:21`.
fn pride(item: &str, residues: &[u8]) -> Result<Placed, PeptideError> {
    let item = item.trim();
    let mut depth = 0;
    let dash = item.find(|letter| {
        depth += i32::from(letter == '[') - i32::from(letter == ']');
        letter == '-' && depth == 0
    });
    let (positions, name) = match dash {
        Some(dash) if !item[..dash].ends_with(':') => (&item[..dash], &item[dash + 1..]),
        _ => ("null", item),
    };
    let site = if positions == "null" || positions.contains('|') {
        Site::Unlocalised
    } else {
        let position = positions.split('[').next().and_then(|digits| digits.parse().ok());
        position
            .and_then(|position| counted_from_one(position, residues))
            .ok_or_else(|| misfit(item))?
    };
    // A fragment's neutral loss may follow the name.
    let name = name.split_once("|[").map_or(name, |(name, _)| name);
    resolve(name.strip_prefix("CHEMMOD:").unwrap_or(name), site, residues, Termini::Distinct)
}

fn fragpipe(item: &str, residues: &[u8]) -> Result<Placed, PeptideError> {
    let (position, mass) =
        item.strip_suffix(')').and_then(|item| item.split_once('(')).ok_or_else(|| misfit(item))?;
    let site = match position {
        "N-term" | "n-term" => Some(Site::NTerminus),
        "C-term" | "c-term" => Some(Site::CTerminus),
        _ => leading_integer(position)
            .and_then(|position| counted_from_one(position as i64, residues)),
    };
    shift_at(mass, site.ok_or_else(|| misfit(item))?, residues)
}

/// A last letter puts it on a terminus: a small one the peptide's, a capital the protein's.
fn comet(item: &str, residues: &[u8]) -> Result<Placed, PeptideError> {
    let (site, mass) = match item.split('_').collect::<Vec<_>>()[..] {
        [_, _, mass, "n" | "N"] => (Some(Site::NTerminus), mass),
        [_, _, mass, "c" | "C"] => (Some(Site::CTerminus), mass),
        [position, _, mass] => {
            (position.parse().ok().and_then(|at| counted_from_one(at, residues)), mass)
        }
        _ => return Err(misfit(item)),
    };
    shift_at(mass, site.ok_or_else(|| misfit(item))?, residues)
}

/// In these lists a mass without a sign is a shift too.
fn shift_at(mass: &str, site: Site, residues: &[u8]) -> Result<Placed, PeptideError> {
    let shift = if mass.starts_with(['+', '-']) { mass.to_owned() } else { format!("+{mass}") };
    resolve(&shift, site, residues, Termini::Distinct)
}
