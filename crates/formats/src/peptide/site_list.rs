//! Modifications that a file lists apart from the sequence, by position.

use super::modification::{Modification, Termini, is_mass, resolve, shift};
use super::notation::bracketed;
use super::placing::Placing;
use super::unimod::Known;
use super::{PeptideError, Place, Placed, Site, sums};
use crate::readers::Readers;
use crate::text::{excerpt, leading_integer};

const MAX_LIST_BYTES: usize = 8 * spectra::Entry::MAX_PEPTIDE_BYTES;

/// The position that a list gives to the first residue.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Origin {
    Zero,
    One,
}

#[derive(Clone, Copy)]
pub(crate) enum SiteList<'a> {
    /// `Mods=2/3,T,Phospho/7,C,CAM` or `Mods=2(3,T,Phospho)(7,C,CAM)`.
    Nist(&'a str, Origin),
    /// The same, where a wrong letter is forgiven if Unimod allows the modification at its position.
    MisspeltNist(&'a str),
    /// `0-UNIMOD:1,13-MOD:00425` in mzTab and PRIDE's MGF. 0 is the N-terminus.
    Pride(&'a str),
    /// FragPipe's `N-term(42.0106), 5M(15.9949)`, counting from 1.
    FragPipe(&'a str),
    /// Comet's and Crux's `1_V_42.010565_n,5_S_57.021464`, counting from 1. S is for static.
    Comet(&'a str),
    /// Proteome Discoverer's `N-Term(Acetyl); M5(Oxidation)`, counting from 1.
    Discoverer(&'a str),
    /// Positions from 1, with 0 for the N-terminus, and a name or a signed mass for each.
    Placed(&'a [(i64, String)]),
    /// PEAKS's `Ethylation; Oxidation (M)`, which only says what the sequence's masses stand for.
    Names(&'a str),
}

impl<'a> SiteList<'a> {
    /// The position of a modification whose site is unknown.
    pub(crate) const UNLOCALISED: i64 = i64::MIN;
    pub(crate) const NONE: Self = Self::Placed(&[]);

    /// Gives what [`Placing::finish`] does.
    pub(super) fn parse(
        self,
        mut placing: Placing<'_>,
    ) -> Result<(Vec<Placed>, bool), PeptideError> {
        self.add_to(&mut placing)?;
        Ok(placing.finish())
    }

    pub(super) fn is_empty(self) -> bool {
        matches!(self, Self::Placed([]) | Self::Pride("") | Self::Names(""))
    }

    fn add_to(self, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
        let list = match self {
            Self::Placed(list) => return placed(list, placing),
            Self::Names(_) => return Ok(()),
            Self::Nist(list, _)
            | Self::MisspeltNist(list)
            | Self::Pride(list)
            | Self::FragPipe(list)
            | Self::Discoverer(list)
            | Self::Comet(list) => list,
        };
        match (self, list.trim()) {
            (_, "" | "0" | "null") => Ok(()),
            _ if list.len() > MAX_LIST_BYTES => Err(PeptideError::TooLong),
            (Self::Nist(_, origin), list) => nist(list, &[origin], placing),
            (Self::MisspeltNist(_), list) => nist(list, &[], placing),
            // `USER03` is free for any use.
            (Self::Pride(_), list) if !Self::is_prides(list) => Ok(()),
            (Self::Pride(_), list) => {
                super::alternatives(list).try_for_each(|item| pride(item, placing))
            }
            (Self::FragPipe(_), list) => {
                list.split(',').try_for_each(|item| fragpipe(item.trim(), placing))
            }
            (Self::Discoverer(_), list) => {
                super::alternatives(list).try_for_each(|item| discoverer(item.trim(), placing))
            }
            (_, list) => comet(list, placing),
        }
    }

    pub(crate) fn is_prides(list: &str) -> bool {
        list.contains("MOD:") || list.contains("Mod:")
    }

    /// By its look. mzTab's list may place a modification elsewhere than a modified sequence does,
    /// and so is taken only beside a bare one.
    pub(super) fn recognise(list: &'a str, sequence_is_bare: bool) -> Option<Self> {
        let shape = Vec::from_iter(list.bytes().take(16).map(|byte| match byte {
            b'0'..=b'9' => b'0',
            letter => letter,
        }));
        let digits = shape.iter().take_while(|&&byte| byte == b'0').count();
        match (digits, &shape[digits..]) {
            (1.., [b'_', b'A'..=b'Z', b'_', ..]) => Some(Self::Comet(list)),
            (1.., [b'A'..=b'Z', b'(', b'0' | b'-' | b'+', ..])
            | (0, [b'N' | b'C', b'-', b't', b'e', b'r', b'm', b'(', b'0' | b'-' | b'+', ..]) => {
                Some(Self::FragPipe(list))
            }
            (0, [b'A'..=b'Z', b'0', b'(', ..] | [b'A'..=b'Z', b'0', b'0', b'(', ..])
            | (0, [b'N' | b'C', b'-', b'T', b'e', b'r', b'm', b'(', ..]) => {
                Some(Self::Discoverer(list))
            }
            (1.., [b'-' | b'[' | b'|', ..]) if sequence_is_bare && Self::is_prides(list) => {
                Some(Self::Pride(list))
            }
            _ => None,
        }
    }
}

type Allows = fn(&Known, Place) -> bool;

fn misfit(item: &str) -> PeptideError {
    PeptideError::Site(excerpt(item))
}

/// The first of the `origins` that fits is taken. Without any, the letters may be misspelt.
fn nist(list: &str, origins: &[Origin], placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let Placing { residues, .. } = *placing;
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
    let suits = |name: &str, site, allows: Allows| {
        matches!(resolve(name, site, residues, Termini::Conflated),
            Ok((site, Modification::Known(known))) if allows(known, site.within(residues)))
    };
    let sites_by =
        |count: &dyn Fn(i64) -> Option<Site>, forgiven: Option<Allows>| -> Option<Vec<Site>> {
            let agrees = |site: &Site, letter: u8| {
                site.within(residues).residue == letter
                    || !matches!(site, Site::Residue(_)) && !is_residue(letter)
            };
            let is_allowed =
                |name: &str, site| forgiven.is_some_and(|allows| suits(name, site, allows));
            let site = |&(position, letter, name): &(i64, u8, &str)| match letter {
                // PRIDE Cluster marks the termini by the letter alone. Its `$` is the last residue,
                // unless the position lies beyond that and the modification can be there.
                b'$' if position < residues.len() as i64
                    || !suits(name, Site::CTerminus, Known::fits) =>
                {
                    Some(Site::Residue(residues.len() - 1))
                }
                b'[' | b'n' | b'^' => Some(Site::NTerminus),
                b']' | b'c' | b'$' => Some(Site::CTerminus),
                _ => count(position).filter(|site| agrees(site, letter) || is_allowed(name, *site)),
            };
            entries.iter().map(site).collect()
        };
    // Without the letters, only one way of counting may fit.
    let by_place = |allows| [sites_by(&from_zero, Some(allows)), sites_by(&from_one, Some(allows))];
    let sites = match origins {
        [_, ..] => origins.iter().find_map(|origin| match origin {
            Origin::Zero => sites_by(&from_zero, None),
            Origin::One => sites_by(&from_one, None),
        }),
        [] => {
            let on_side_chain: Allows = |known, place| known.is_side_chain_of(place.residue, false);
            let mut readings =
                [on_side_chain, Known::is_common_at, Known::fits].map(by_place).into_iter();
            let readings = readings.find(|readings| readings != &[None, None]);
            readings.and_then(|[zero, one]| if zero == one { zero } else { zero.xor(one) })
        }
    };
    let sites = sites.ok_or_else(|| misfit(list))?;

    let mut is_terminus_free = !sites.contains(&Site::NTerminus);
    for (mut site, (_, _, name)) in sites.into_iter().zip(entries) {
        // iTRAQ can label a tyrosine, but takes a free N-terminus first.
        if is_terminus_free
            && (site, residues[0]) == (Site::Residue(0), b'Y')
            && suits(name, Site::NTerminus, Known::is_common_at)
        {
            (site, is_terminus_free) = (Site::NTerminus, false);
        }
        // PRIDE Cluster gives this name to any loss of ammonia.
        let name = if (name, residues[0]) == ("Pyro-glu", b'C') { "Ammonia-loss" } else { name };
        placing.add_once(name, site, Termini::Conflated)?;
    }
    Ok(())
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
fn pride(item: &str, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let residues = placing.residues;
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
    // A fragment's neutral loss may follow the name, or stand alone. It is no part of the peptide.
    if name.starts_with('[') && name.contains("MS:1001524") {
        return Ok(());
    }
    let name = name.split_once("|[").map_or(name, |(name, _)| name);
    placing.add(name.strip_prefix("CHEMMOD:").unwrap_or(name), site, Termini::Distinct)
}

fn fragpipe(item: &str, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let residues = placing.residues;
    let (position, mass) =
        item.strip_suffix(')').and_then(|item| item.split_once('(')).ok_or_else(|| misfit(item))?;
    let site = match position {
        "N-term" | "n-term" => Some(Site::NTerminus),
        "C-term" | "c-term" => Some(Site::CTerminus),
        _ => leading_integer(position)
            .and_then(|position| counted_from_one(position as i64, residues)),
    };
    // A list that counts from 0 shows it only by its letters.
    let has_letter = |site: &Site| match position.as_bytes() {
        [.., b'0'..=b'9', letter] if is_residue(*letter) => {
            matches!(*site, Site::Residue(index) if residues[index] == *letter)
        }
        _ => true,
    };
    shift_at(mass, site.filter(has_letter).ok_or_else(|| misfit(item))?, placing)
}

/// The protein's terminus has a remark before its modification: `N-Term(Prot)(Acetyl)`.
fn discoverer(item: &str, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let residues = placing.residues;
    let (position, name) =
        item.strip_suffix(')').and_then(|item| item.split_once('(')).ok_or_else(|| misfit(item))?;
    let site = match position {
        "N-Term" => Some(Site::NTerminus),
        "C-Term" => Some(Site::CTerminus),
        _ => position.split_at_checked(1).and_then(|(letter, number)| {
            let index = number.parse::<usize>().ok()?.checked_sub(1)?;
            (residues.get(index) == letter.as_bytes().first()).then_some(Site::Residue(index))
        }),
    };
    let name = name.strip_prefix("Prot)(").unwrap_or(name);
    // A number there is a site's probability.
    let site = site.filter(|_| !is_mass(name));
    placing.add(name, site.ok_or_else(|| misfit(item))?, Termini::Distinct)
}

/// 0.4.0 took all the masses of a site for one modification, or none.
fn comet(list: &str, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let mut sites = Vec::<(Site, Vec<&str>)>::new();
    for item in list.split(',') {
        let (site, mass) = comet_item(item.trim(), placing.residues)?;
        match sites.iter_mut().find(|it| it.0 == site && placing.readers <= Readers::Of040) {
            Some((_, masses)) => masses.push(mass),
            None => sites.push((site, vec![mass])),
        }
    }
    for (site, masses) in sites {
        match (&masses[..], masses.iter().map(|it| it.parse::<f64>()).sum::<Result<f64, _>>()) {
            ([only], _) => shift_at(only, site, placing)?,
            (_, Ok(sum)) if sum.abs() < 0.001 => {}
            (_, Ok(sum)) => shift_at(&shift(sum, 4), site, placing)?,
            (_, Err(_)) => return Err(misfit(list)),
        }
    }
    Ok(())
}

/// A last letter puts it on a terminus: a small one the peptide's, a capital the protein's.
fn comet_item<'a>(item: &'a str, residues: &[u8]) -> Result<(Site, &'a str), PeptideError> {
    let (site, mass) = match item.split('_').collect::<Vec<_>>()[..] {
        [_, _, mass, "n" | "N"] => (Some(Site::NTerminus), mass),
        [_, _, mass, "c" | "C"] => (Some(Site::CTerminus), mass),
        [position, _, mass] => {
            (position.parse().ok().and_then(|at| counted_from_one(at, residues)), mass)
        }
        _ => return Err(misfit(item)),
    };
    Ok((site.ok_or_else(|| misfit(item))?, mass))
}

/// In these lists a mass without a sign is a shift too.
fn shift_at(mass: &str, site: Site, placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let shift = if mass.starts_with(['+', '-']) { mass.to_owned() } else { format!("+{mass}") };
    placing.add(&shift, site, Termini::Distinct)
}

fn placed(list: &[(i64, String)], placing: &mut Placing<'_>) -> Result<(), PeptideError> {
    let Placing { residues, .. } = *placing;
    let terminus_is_free = list.iter().all(|(position, _)| *position != 0);
    for (position, name) in list {
        let site = match *position {
            SiteList::UNLOCALISED => Site::Unlocalised,
            _ => counted_from_one(*position, residues).ok_or_else(|| misfit(name))?,
        };
        let mass = name.parse::<f64>().ok();
        let summed = mass.filter(|_| site == Site::Residue(0) && terminus_is_free);
        match summed.and_then(|mass| sums::split(mass, residues[0], placing.readers)) {
            Some([terminal, side_chain]) => {
                let earlier = summed.and_then(|it| sums::split(it, residues[0], Readers::Of030));
                placing.is_read_anew |= earlier != Some([terminal, side_chain]);
                shift_at(terminal, Site::NTerminus, placing)?;
                shift_at(side_chain, site, placing)?;
            }
            None if mass == Some(0.0) => {}
            None if terminus_is_free => placing.add_once(name, site, Termini::Distinct)?,
            None => placing.add(name, site, Termini::Distinct)?,
        }
    }
    Ok(())
}
