//! The text form of HUPO-PSI's mzSpecLib: sections of `accession|name=value` attributes.

use std::collections::HashMap;

use crate::fields::{self, Charge, QValue, is, split_at, starts_with};
use crate::format::{ends_in_xml, is_of_a_joined_file};
use crate::lines::{Line, Lines};
use crate::peak_list::is_peak;
use crate::peptide::{PROTON, Peptide, SiteList};
use crate::problem::{Fault, Finding};
use crate::protein_fields::{lists_accessions, lists_proteins};
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::record::{Parser, Record};
use crate::text::excerpt;

/// The attribute sets stay in memory, and are applied to entry after entry.
const MAX_SET_BYTES: usize = 1 << 20;
/// Longer than any peptide or USI that would be accepted, and cheap to copy from a set.
const MAX_VALUE_BYTES: usize = 8 << 10;
/// Kinds of decoy spectrum, and "decoy peptide".
const DECOY_TERMS: [&str; 6] =
    ["MS:1003192", "MS:1003193", "MS:1003194", "MS:1003195", "MS:1003196", "MS:1002217"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Section {
    #[default]
    Spectrum,
    Analyte,
    Peaks,
    /// Interpretations and clusters, of which only a q-value is read.
    Other,
}

/// The ways to list proteins, from the surest.
#[derive(Clone, Copy, Debug)]
enum Listing {
    Accession,
    OtherAttribute,
    Name,
}

/// What a section says. Its own attributes override those that it takes from a set.
#[derive(Clone, Debug, Default)]
struct Attributes {
    name: Option<String>,
    usi: Option<String>,
    experimental_mz: Option<f64>,
    selected_mz: Option<f64>,
    theoretical_mz: Option<f64>,
    neutral_mass: Option<f64>,
    charge: Charge,
    announced_peaks: Option<usize>,
    proforma: Option<String>,
    stripped_sequence: Option<String>,
    decoy: Option<bool>,
    q_value: Option<QValue>,
    /// What each [`Listing`] makes the entry. The first that is there decides.
    proteins: [Option<Proteins>; 3],
    /// The last "other attribute name" was that of a list of proteins.
    listing_follows: Option<Listing>,
    /// The last "other attribute name" asked whether this is a decoy.
    decoy_flag_follows: bool,
    q_value_follows: bool,
}

impl Attributes {
    fn read(&mut self, accession: &[u8], value: &[u8], readers: Readers) -> Result<(), Fault> {
        let kept = &value[..value.len().min(MAX_VALUE_BYTES)];
        let text = || Some(fields::string(kept)).filter(|text| !text.is_empty());
        let is_decoy_term = |text| DECOY_TERMS.iter().any(|term| starts_with(text, term));
        let (is_after_030, earlier_mark) = (readers > Readers::Of030, self.decoy);
        match accession {
            b"MS:1003061" => {
                self.name = text();
                self.decoy =
                    self.decoy.max((is_after_030 && value.starts_with(b"DECOY_")).then_some(true));
            }
            b"MS:1003063" => self.usi = text(),
            b"MS:1003208" => self.experimental_mz = fields::mass("the precursor m/z", value)?,
            b"MS:1000744" => self.selected_mz = fields::mass("the selected ion m/z", value)?,
            b"MS:1003053" => self.theoretical_mz = fields::mass("the theoretical m/z", value)?,
            b"MS:1001117" => self.neutral_mass = fields::mass("the mass", value).unwrap_or(None),
            b"MS:1000041" | b"MS:1000633" => self.charge = self.charge.and(Charge::parse(value)?),
            b"MS:1003059" => self.announced_peaks = Some(fields::count("the peak count", value)?),
            b"MS:1003270" | b"MS:1003169" => self.proforma = text(),
            b"MS:1000889" if self.proforma.is_none() => self.proforma = text(),
            b"MS:1000888" => self.stripped_sequence = text(),
            b"MS:1003072" => self.decoy = Some(is_decoy_term(value)),
            b"MS:1000885" => self.add_proteins(Listing::Accession, value, readers),
            b"MS:1000886" if is_after_030 => self.add_proteins(Listing::Name, value, readers),
            _ if is_q_value_term(accession)
                || (accession == b"MS:1003276" && self.q_value_follows) =>
            {
                self.q_value = fields::q_value(value).or(self.q_value.take());
            }
            b"MS:1003275" => {
                self.q_value_follows = fields::names_a_q_value(value);
                self.decoy_flag_follows = is(value, "decoy") || is(value, "isDecoy");
                let listing =
                    if lists_accessions(value) { Listing::OtherAttribute } else { Listing::Name };
                self.listing_follows = (is_after_030 && lists_proteins(value)).then_some(listing);
            }
            b"MS:1003276" if self.decoy_flag_follows && fields::marks_a_decoy(value, readers)? => {
                self.decoy = Some(true)
            }
            b"MS:1003276" => {
                if let Some(listing) = self.listing_follows.take() {
                    self.add_proteins(listing, value, readers);
                }
            }
            _ if is_decoy_term(accession) => {
                let names_a_kind = is_after_030 && is_decoy_term(value);
                self.decoy =
                    Some(value.is_empty() || names_a_kind || fields::marks_a_decoy(value, readers)?)
            }
            _ => {}
        }
        // A decoy may have a second origin, such as "predicted spectrum".
        self.decoy = self.decoy.max(earlier_mark.filter(|_| is_after_030));
        Ok(())
    }

    fn add_proteins(&mut self, listing: Listing, list: &[u8], readers: Readers) {
        let more = match listing {
            Listing::Name => Proteins::in_free_text(list, readers),
            _ => Proteins::in_library(list, readers),
        };
        let verdict = &mut self.proteins[listing as usize];
        *verdict = Some(verdict.map_or(more, |so_far| so_far.min(more)));
    }

    /// Fills in what this section leaves unsaid.
    fn inherit(&mut self, set: &Self) {
        self.name = self.name.take().or_else(|| set.name.clone());
        self.usi = self.usi.take().or_else(|| set.usi.clone());
        self.experimental_mz = self.experimental_mz.or(set.experimental_mz);
        self.selected_mz = self.selected_mz.or(set.selected_mz);
        self.theoretical_mz = self.theoretical_mz.or(set.theoretical_mz);
        self.neutral_mass = self.neutral_mass.or(set.neutral_mass);
        self.charge = self.charge.or(set.charge);
        self.q_value = self.q_value.take().or_else(|| set.q_value.clone());
        self.announced_peaks = self.announced_peaks.or(set.announced_peaks);
        self.proforma = self.proforma.take().or_else(|| set.proforma.clone());
        self.stripped_sequence =
            self.stripped_sequence.take().or_else(|| set.stripped_sequence.clone());
        // Writers copy "observed spectrum" from the set `all` into entries that name a decoy set.
        self.decoy = self.decoy.max(set.decoy);
        self.proteins = std::array::from_fn(|nth| self.proteins[nth].or(set.proteins[nth]));
    }
}

/// A spectrum or an analyte that is being read.
#[derive(Default)]
struct OpenSection {
    kind: Section,
    own: Attributes,
    from_sets: Attributes,
}

pub(crate) struct MzSpecLib<'a> {
    lines: Lines<'a>,
    sets: Sets,
}

struct Sets {
    by_name: HashMap<(Section, Vec<u8>), Attributes>,
    bytes: usize,
    has_forgotten: bool,
    readers: Readers,
}

impl<'a> MzSpecLib<'a> {
    pub fn new(lines: Lines<'a>, readers: Readers) -> Self {
        Self {
            sets: Sets { by_name: HashMap::new(), bytes: 0, has_forgotten: false, readers },
            lines,
        }
    }

    /// Finds the next `<Spectrum=N>`, and learns the attribute sets on the way.
    fn seek_entry(&mut self) -> Result<Option<u64>, Finding> {
        let mut set = None;
        let mut stray = None;
        while let Some(Line { text, number, terminated, .. }) = self.lines.next()? {
            let here = |fault| Finding::between_entries(fault, Some(number));
            if is_spectrum_heading(text) {
                let Some(stray) = stray else { return Ok(Some(number)) };
                self.lines.put_back();
                return Err(stray);
            }
            if !terminated && !text.ends_with(b">") && !text.starts_with(b"#") {
                return Err(here(Fault::CutOff));
            }
            let is_foreign = is_of_a_joined_file(text);
            if text.starts_with(b"<") && !is_foreign {
                set = set_heading(text);
                // A file that was joined to this one has its own sets.
                if is(text, "<mzSpecLib>") || starts_with(text, "<mzSpecLib ") {
                    self.sets.forget();
                }
            } else if is_foreign || text[0].is_ascii_digit() || text.contains(&0) {
                stray = stray.or_else(|| Some(here(Fault::Stray(excerpt(text)))));
            } else if let (Some(key), Some((accession, value))) = (&set, attribute(text)) {
                self.sets.bytes += text.len() + key.1.len();
                if self.sets.bytes > MAX_SET_BYTES {
                    return Err(here(Fault::Excess(
                        "there is over 1 MiB of attribute sets".into(),
                    )));
                }
                let outcome = self.sets.by_name.entry(key.clone()).or_default().read(
                    accession,
                    value,
                    self.sets.readers,
                );
                stray = stray.or(outcome.err().map(here));
            }
        }
        stray.map_or(Ok(None), Err)
    }
}

impl Parser for MzSpecLib<'_> {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        let Some(first_line) = self.seek_entry()? else { return Ok(None) };
        let mut record = Record::starting_at(index, first_line);
        record.is_read_anew = self.sets.has_forgotten;
        let mut entry = Attributes::default();
        let mut open = OpenSection::default();
        let at_end_of_file = loop {
            let Some(line) = self.lines.next().map_err(|stop| record.interrupted_by(stop))? else {
                break true;
            };
            let is_heading = line.text.starts_with(b"<");
            let follows_peaks = open.kind == Section::Peaks
                && !is_peak(line.text)
                && (is_heading || attribute(line.text).is_some());
            if follows_peaks || is_spectrum_heading(line.text) {
                self.lines.put_back();
                break false;
            }
            if is_heading {
                let next =
                    OpenSection { kind: section_heading(line.text), ..OpenSection::default() };
                self.sets.close(std::mem::replace(&mut open, next), &mut entry, &mut record);
            } else if !line.text.starts_with(b"#") {
                let outcome = self.sets.read(&mut open, &line, &mut record);
                record.note(outcome, Some(line.number));
            }
        };
        let reached_peaks = open.kind == Section::Peaks;
        self.sets.close(open, &mut entry, &mut record);
        record.end_peaks(entry.announced_peaks, self.sets.readers);
        let (peaks, announced) = (&record.peaks, entry.announced_peaks);
        let is_short = peaks.is_cut_off(announced) || peaks.breaks_off(announced, &self.lines);
        if at_end_of_file && (!reached_peaks || is_short) {
            return Err(record.finding(Fault::CutOff));
        }
        finish(entry, &mut record);
        Ok(Some(record))
    }
}

impl Sets {
    fn forget(&mut self) {
        if self.readers > Readers::Of030 {
            self.has_forgotten |= !std::mem::take(&mut self.by_name).is_empty();
            self.bytes = 0;
        }
    }

    fn read(
        &self,
        open: &mut OpenSection,
        line: &Line<'_>,
        record: &mut Record,
    ) -> Result<(), Fault> {
        match (open.kind, attribute(line.text)) {
            (Section::Peaks, _) if ends_in_xml(line.text, self.readers) => {
                Err(Fault::Stray(excerpt(line.text)))
            }
            (Section::Peaks, _) => record.peaks.push(line),
            (_, None) if line.text[0].is_ascii_digit() => Err(Fault::Stray(excerpt(line.text))),
            (Section::Other, Some((term, value))) if is_q_value_term(term) => {
                open.own.read(term, value, self.readers)
            }
            (Section::Other, _) | (_, None) => Ok(()),
            (kind, Some((b"MS:1003212", name))) => {
                if let Some(set) = self.by_name.get(&(kind, name.to_vec())) {
                    let earlier_sets = std::mem::replace(&mut open.from_sets, set.clone());
                    open.from_sets.inherit(&earlier_sets);
                }
                Ok(())
            }
            (_, Some((accession, value))) => open.own.read(accession, value, self.readers),
        }
    }

    /// Adds a finished section to its entry.
    fn close(&self, section: OpenSection, entry: &mut Attributes, record: &mut Record) {
        let OpenSection { kind, mut own, from_sets } = section;
        own.inherit(&from_sets);
        if let Some(all) = self.by_name.get(&(kind, b"all".to_vec())) {
            own.inherit(all);
        }
        if let Some(text) = own.proforma.as_ref().or(own.stripped_sequence.as_ref()) {
            record.add_peptide(text, Peptide::read_as(self.readers, text, SiteList::NONE));
        }
        entry.inherit(&own);
        record.title.clone_from(&entry.name);
    }
}

fn finish(entry: Attributes, record: &mut Record) {
    (record.usi, record.q_value) = (entry.usi, entry.q_value);
    record.decoy = entry.decoy == Some(true);
    record.add_proteins(entry.proteins.into_iter().flatten().next().unwrap_or(Proteins::Target));
    record.charge = entry.charge.or(record.peptide_charge());
    let from_mass = entry.neutral_mass.zip(record.charge.known());
    let from_mass = from_mass.map(|(mass, charge)| mass / f64::from(charge) + PROTON);
    record.precursor_mz =
        entry.experimental_mz.or(entry.selected_mz).or(entry.theoretical_mz).or(from_mass);
    record.warning = record.peaks.miscount(entry.announced_peaks);
}

/// "PSM-level q-value", and those of Percolator and MS-GF+.
fn is_q_value_term(accession: &[u8]) -> bool {
    matches!(accession, b"MS:1002354" | b"MS:1001491" | b"MS:1002054")
}

fn is_spectrum_heading(line: &[u8]) -> bool {
    starts_with(line, "<Spectrum")
}

fn section_heading(line: &[u8]) -> Section {
    match line {
        _ if starts_with(line, "<Analyte") => Section::Analyte,
        _ if starts_with(line, "<Peaks") => Section::Peaks,
        _ => Section::Other,
    }
}

/// Reads `<AttributeSet Spectrum=DECOY>`.
fn set_heading(line: &[u8]) -> Option<(Section, Vec<u8>)> {
    match split_at(line.strip_prefix(b"<AttributeSet")?.strip_suffix(b">")?, b'=')? {
        (b"Spectrum", name) => Some((Section::Spectrum, name.to_vec())),
        (b"Analyte", name) => Some((Section::Analyte, name.to_vec())),
        _ => None,
    }
}

/// The accession and the value of `[group]accession|name=value`.
fn attribute(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let ungrouped = if line.starts_with(b"[") { split_at(line, b']')?.1 } else { line };
    let (accession, rest) = split_at(ungrouped, b'|')?;
    let value = split_at(rest, b'=').map_or(&[][..], |(_, value)| value);
    Some((accession, fields::unquote(value)))
}
