//! The many ways to write modifications into a sequence, read by one forgiving scanner.

use std::borrow::Cow;

use super::modification::{Termini, as_whole_mass};
use super::placing::Placing;
use super::unimod::Known;
use super::{Draft, PeptideError, Site, sums};
use crate::readers::Readers;
use crate::text::excerpt;

/// Wordy spellings shrink when they become canonical, so the input may be longer than the result.
const MAX_TEXT_BYTES: usize = 4 * spectra::Entry::MAX_PEPTIDE_BYTES;
/// No more fit in a canonical peptide, where each takes a letter and two brackets.
const MAX_TAGS: usize = spectra::Entry::MAX_PEPTIDE_BYTES / 3;
/// The most text that fixed modifications may stand for, so that the work stays within that of the longest notation.
pub(super) const MAX_SPREAD_BYTES: usize = MAX_TEXT_BYTES;

/// Splits `PEPK,PEM[a,b]K` at the commas and semicolons outside brackets.
pub(crate) fn alternatives(list: &str) -> impl Iterator<Item = &str> {
    let mut rest = Some(list);
    std::iter::from_fn(move || {
        let text = rest.take()?;
        let mut place = 0;
        while let Some(&byte) = text.as_bytes().get(place) {
            if byte == b',' || byte == b';' {
                rest = Some(&text[place + 1..]).filter(|rest| !rest.is_empty());
                return Some(&text[..place]);
            }
            if closer(byte).is_some() {
                let Ok((inside, _)) = bracketed(&text[place..]) else { break };
                place += inside.len() + 1;
            }
            place += 1;
        }
        Some(text)
    })
}

/// Spectrum Mill and Scaffold put the residues around a peptide in brackets: `(K)PEPK(A)`.
pub(super) fn without_flanks(text: &str) -> Cow<'_, str> {
    let is_flank = |it: &[u8]| matches!(it, [b'(', b'A'..=b'Z' | b'-' | b'*', b')']);
    let peptide = text.trim();
    let before_charge = peptide.trim_end_matches(|it: char| it.is_ascii_digit());
    let end = peptide.rfind(")/").map_or(before_charge.len(), |at| at + 1);
    match end > 6 && [0, end - 3].iter().all(|&at| is_flank(&peptide.as_bytes()[at..at + 3])) {
        true => [&peptide[3..end - 3], &peptide[end..]].concat().into(),
        false => text.into(),
    }
}

/// AlphaPeptDeep writes the C-terminus's modification after the closing underscore: `_PEPK_[Amidated]`.
pub(super) fn with_c_terminus_inside(text: Cow<'_, str>) -> Cow<'_, str> {
    match text.strip_prefix('_').and_then(|rest| rest.rsplit_once("_[")) {
        Some((chain, terminus)) => format!("_{chain}-[{terminus}").into(),
        None => text,
    }
}

pub(super) fn parse(text: &str) -> Result<Draft, PeptideError> {
    parse_within(text, usize::MAX)
}

/// Nearly all the work is looking up the spellings of tags, so it gives up before that if they are many.
pub(super) fn parse_within(text: &str, max_spellings: usize) -> Result<Draft, PeptideError> {
    // It takes a name that is stored as it is, with none of the later corrections.
    scan(text, max_spellings)?.place(Readers::Of040, &[])
}

pub(super) fn scan(text: &str, max_spellings: usize) -> Result<Scanned<'_>, PeptideError> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(PeptideError::TooLong);
    }
    let text = text.trim();
    let mut scanner =
        Scanner { rest: text, residues: Vec::with_capacity(text.len()), ..Scanner::default() };
    scanner.read_front()?;
    scanner.read_chain()?;
    if scanner.residues.is_empty() {
        return Err(if scanner.rest.is_empty() || scanner.rest.starts_with('/') {
            PeptideError::Empty
        } else {
            scanner.unexpected()
        });
    }
    let charge = scanner.read_back()?;
    scanner.spread_fixed(MAX_SPREAD_BYTES)?;
    let spellings = scanner.tags.iter().flat_map(|(_, tag)| tag.split('|'));
    if scanner.tags.len() > MAX_TAGS || spellings.count() > max_spellings {
        return Err(PeptideError::TooLong);
    }
    let tags = scanner.tags.into_iter().map(|(site, tag)| (site, tag.into())).collect();
    Ok(Scanned { residues: scanner.residues, tags, charge })
}

/// A peptide whose modifications are still as they were written.
pub(super) struct Scanned<'a> {
    pub residues: Vec<u8>,
    tags: Vec<(Site, Cow<'a, str>)>,
    charge: Option<u8>,
}

impl Scanned<'_> {
    pub fn tags(&self) -> impl Iterator<Item = &str> {
        self.tags.iter().map(|(_, tag)| &**tag)
    }

    /// As a tool means it whose masses without a sign include their residue or terminus.
    pub fn with_whole_masses(&self) -> Option<Self> {
        let shifts = self.tags.iter().map(|(site, tag)| as_whole_mass(tag, *site, &self.residues));
        shifts.clone().flatten().next()?;
        let tags = shifts
            .zip(&self.tags)
            .map(|(shift, (site, tag))| (*site, shift.map_or(tag.clone(), Cow::from)));
        Some(Self { residues: self.residues.clone(), tags: tags.collect(), charge: self.charge })
    }

    /// Takes a shift on the first residue apart, if it is all that the peptide's front has.
    pub fn split_sum(&mut self) -> bool {
        let mut front =
            self.tags.iter_mut().filter(|it| matches!(it.0, Site::NTerminus | Site::Residue(0)));
        if let (Some((Site::Residue(0), tag)), None) = (front.next(), front.next())
            && let Some(Ok(mass)) = tag.strip_prefix('+').map(str::parse)
            && let Some([terminal, side_chain]) =
                sums::split(mass, self.residues[0], Readers::Current)
        {
            *tag = side_chain.into();
            self.tags.push((Site::NTerminus, terminal.into()));
            return true;
        }
        false
    }

    pub fn place(self, readers: Readers, named: &[&'static Known]) -> Result<Draft, PeptideError> {
        let Self { residues, tags, charge } = self;
        let mut placing = Placing::on(&residues, readers, named);
        tags.into_iter().try_for_each(|(site, tag)| placing.add(&tag, site, Termini::Distinct))?;
        let (modifications, is_read_anew) = placing.finish();
        Ok(Draft { residues, modifications, charge, is_read_anew })
    }
}

#[derive(Default)]
struct Scanner<'a> {
    rest: &'a str,
    residues: Vec<u8>,
    tags: Vec<(Site, &'a str)>,
    /// ProForma's `<[Carbamidomethyl]@C>`: a tag and its targets.
    fixed: Vec<(&'a str, &'a str)>,
}

impl<'a> Scanner<'a> {
    fn skip(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn unexpected(&self) -> PeptideError {
        PeptideError::Unexpected(excerpt(self.rest))
    }

    /// Everything before the first residue.
    fn read_front(&mut self) -> Result<(), PeptideError> {
        while self.rest.starts_with('<') {
            let (rule, rest) = bracketed(self.rest)?;
            if !rule.contains(['[', '@']) {
                return Err(PeptideError::Unsupported("isotope labels, like <15N>"));
            }
            let tag =
                rule.rsplit_once("]@").and_then(|(tag, to)| Some((tag.strip_prefix('[')?, to)));
            self.fixed.push(tag.ok_or_else(|| self.unexpected())?);
            self.rest = rest;
        }
        // The residue before the peptide, as in `K.PEPK.A`. But `PEPK.2` ends in a charge.
        if let [b'A'..=b'Z' | b'-' | b'_', b'.', next, ..] = self.rest.as_bytes()
            && !next.is_ascii_digit()
        {
            self.rest = &self.rest[2..];
        }
        let _ = self.skip("_") || self.skip(".") || self.skip("NH2-");
        if self.skip("Ac-") || self.skip("ace-") {
            self.tags.push((Site::NTerminus, "Acetyl"));
        }
        if matches!(self.rest.as_bytes(), [b'n', b'[' | b'(' | b'+' | b'-', ..]) {
            self.skip("n");
        }
        // A labile modification, `{Hex}PEPK`, has no site.
        while self.rest.starts_with('{') {
            let (tag, rest) = bracketed(self.rest)?;
            self.tags.push((Site::Unlocalised, tag));
            self.rest = rest;
        }
        self.read_tags(Site::NTerminus)?;
        if !self.tags.is_empty() && self.rest.starts_with('^') {
            return Err(PeptideError::Unsupported("counts, like [Phospho]^2?"));
        }
        if !self.tags.is_empty() && self.skip("?") {
            self.tags.iter_mut().for_each(|(site, _)| *site = Site::Unlocalised);
            self.read_tags(Site::NTerminus)?;
        }
        self.skip("-");
        Ok(())
    }

    fn read_chain(&mut self) -> Result<(), PeptideError> {
        loop {
            let site = Site::Residue(self.residues.len());
            let prefix = match self.rest.as_bytes() {
                [b'A'..=b'Z', ..] => 0,
                [b'o', b'x', b'M', ..] => 2,
                [b'p', b'S' | b'T' | b'Y', ..] => 1,
                _ => return Ok(()),
            };
            if prefix > 0 {
                self.tags.push((site, &self.rest[..prefix]));
            }
            self.residues.push(self.rest.as_bytes()[prefix]);
            self.rest = &self.rest[prefix + 1..];
            self.read_tags(site)?;
        }
    }

    #[inline]
    fn read_tags(&mut self, site: Site) -> Result<(), PeptideError> {
        loop {
            let (tag, rest) = match self.rest.as_bytes() {
                [b'A'..=b'Z', ..] => return Ok(()),
                [b'[' | b'(' | b'{' | b'<', ..] => bracketed(self.rest)?,
                [b'+' | b'-', b'0'..=b'9' | b'.', ..] => {
                    self.rest.split_at(signed_number_length(self.rest))
                }
                // SEQUEST's marks, whose meaning lies in a parameter file.
                [b'*', ..] => ("INFO:*", &self.rest[1..]),
                [b'#', ..] => ("INFO:hash", &self.rest[1..]),
                [b'@', ..] => ("INFO:at", &self.rest[1..]),
                _ => return Ok(()),
            };
            // ProForma's ranges, `(ESF)[+19]` and `(?DQ)`, hold residues. Taking them for a name would lose those.
            let is_range =
                rest.starts_with('[') && tag.bytes().all(|byte| byte.is_ascii_uppercase());
            if self.rest.starts_with("(?") || (self.rest.starts_with('(') && is_range) {
                return Err(PeptideError::Unsupported("ranges, like (ST)[Phospho] or (?DQ)"));
            }
            self.tags.push((site, tag));
            self.rest = rest;
        }
    }

    /// Everything after the last residue: the C-terminus, the next residue, and the charge.
    fn read_back(&mut self) -> Result<Option<u8>, PeptideError> {
        if let [b'-' | b'.' | b'c', b'[' | b'(', ..] = self.rest.as_bytes() {
            self.rest = &self.rest[1..];
            self.read_tags(Site::CTerminus)?;
        } else if self.skip("-NH2") {
            self.tags.push((Site::CTerminus, "Amidated"));
        }
        let _ = self.skip("-COOH") || self.skip("-OH");
        if let [b'.', b'A'..=b'Z' | b'-' | b'_', ..] = self.rest.as_bytes() {
            self.rest = &self.rest[2..];
        }
        if self.rest.starts_with('+') || self.rest.starts_with("//") {
            return Err(PeptideError::Several);
        }
        let tail = self.rest.trim_start_matches(['/', '_', '.', ' ']);
        let tail = tail.strip_prefix('+').unwrap_or(tail);
        let remark = tail.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let digits = &tail[..tail.len() - remark.len()];
        match remark.as_bytes() {
            [] if digits.is_empty() => return Ok(None),
            [b'+', b'A'..=b'Z' | b'[', ..] => return Err(PeptideError::Several),
            // After a charge, libraries add remarks such as `_46eV` and ` (HCD)`.
            [] | [b'_' | b' ' | b'+' | b'[' | b'(' | b'/' | b';', ..] => {}
            _ => return Err(self.unexpected()),
        }
        let charge: u8 = digits.parse().map_err(|_| self.unexpected())?;
        Ok(Some(charge).filter(|&charge| charge > 0))
    }

    fn spread_fixed(&mut self, max_bytes: usize) -> Result<(), PeptideError> {
        let mut spread_bytes = 0;
        for &(tag, targets) in &self.fixed {
            for target in targets.split(',') {
                let before = self.tags.len();
                match target.as_bytes() {
                    b"N-term" => self.tags.push((Site::NTerminus, tag)),
                    b"C-term" => self.tags.push((Site::CTerminus, tag)),
                    [residue] => {
                        let places = (0..self.residues.len())
                            .filter(|&index| self.residues[index] == *residue);
                        self.tags.extend(places.map(|index| (Site::Residue(index), tag)));
                    }
                    _ => return Err(PeptideError::Unexpected(excerpt(target))),
                }
                spread_bytes += (self.tags.len() - before) * (tag.len() + "[]".len());
                if spread_bytes > max_bytes {
                    return Err(PeptideError::RulesTooLong);
                }
            }
        }
        Ok(())
    }
}

fn closer(opener: u8) -> Option<u8> {
    b"[({<".iter().position(|&byte| byte == opener).map(|kind| b"])}>"[kind])
}

/// What the bracket at the start of `text` encloses, and what follows it.
pub(super) fn bracketed(text: &str) -> Result<(&str, &str), PeptideError> {
    let bytes = text.as_bytes();
    let (opener, closer) = (bytes[0], closer(bytes[0]).ok_or(PeptideError::Brackets)?);
    let mut depth = 0;
    for (place, &byte) in bytes.iter().enumerate() {
        // The arrow of `Gln->pyro-Glu` closes nothing.
        let is_arrow = byte == b'>' && place > 0 && bytes[place - 1] == b'-';
        depth += i32::from(byte == opener) - i32::from(byte == closer && !is_arrow);
        if depth == 0 {
            return Ok((&text[1..place], &text[place + 1..]));
        }
    }
    Err(PeptideError::Brackets)
}

/// In `K+8.014.A` the second dot comes before the next residue.
fn signed_number_length(text: &str) -> usize {
    let digits_from =
        |start: usize| start + text[start..].bytes().take_while(u8::is_ascii_digit).count();
    let whole = digits_from(1);
    if matches!(text.as_bytes()[whole..], [b'.', b'0'..=b'9', ..]) {
        digits_from(whole + 1)
    } else {
        whole
    }
}
