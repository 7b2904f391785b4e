//! NIST's MSP and SpectraST's sptxt: `Name:`, other `Key: value` lines, and a counted list of peaks.

mod counting;

use self::counting::{Counting, Msp, OtherReading};
use crate::Format;
use crate::fields::{self, Charge, is, is_comment, split_at, starts_with, unquote};
use crate::format::{ends_in_xml, is_of_a_joined_file};
use crate::lines::{Line, Lines};
use crate::peak_list::is_peak;
use crate::peptide::{Origin, PROTON, Peptide, SiteList};
use crate::problem::{Fault, Finding};
use crate::readers::Readers;
use crate::record::Record;
use crate::text::excerpt;

const NAME: &str = "Name:";

pub(crate) fn parser(lines: Lines<'_>, format: Format, readers: Readers) -> Msp<'_> {
    let is_spectrasts = format == Format::Sptxt;
    Msp::of(Entries { lines, readers, stray_reported: false, is_spectrasts })
}

struct Entries<'a> {
    lines: Lines<'a>,
    readers: Readers,
    /// One lost `Name:` is one problem, not one for each peak.
    stray_reported: bool,
    /// SpectraST never miscounts. MSP excerpts that stop inside their last list are in common use.
    is_spectrasts: bool,
}

impl Entries<'_> {
    fn seek_entry(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        // The last line of a block of fields that say what an entry is.
        let mut block_end = None;
        // A decoy's mark that follows an entry's peaks.
        let mut stray_mark = None;
        while let Some(line) = self.lines.next()? {
            let here = |fault| Finding::between_entries(fault, Some(line.number));
            let follows_block = block_end.is_some_and(|end| end + 1 == line.number);
            if starts_with(line.text, NAME) {
                if let Some(mark) = stray_mark.filter(|_| !follows_block) {
                    self.lines.put_back();
                    return Err(mark);
                }
                self.stray_reported = false;
                let name = fields::string(line.text[NAME.len()..].trim_ascii());
                let title = Some(name).filter(|name| !name.is_empty());
                let mut record = Record { title, ..Record::starting_at(index, line.number) };
                if follows_block && self.readers > Readers::Of030 {
                    record.note(Err(Fault::FieldsBeforeName), None);
                }
                return Ok(Some(record));
            }
            if follows_block || !is_comment(line.text) && describes_an_entry(line.text) {
                block_end = Some(line.number);
                if index > 0 && self.readers > Readers::Of030 && read_alone(line.text).1.decoy {
                    stray_mark = Some(here(Fault::Stray(excerpt(line.text))));
                }
            }
            if is_cut_name(&line) {
                return Err(here(Fault::CutOff));
            }
            let is_debris = line.text[0].is_ascii_digit()
                || line.text.contains(&0)
                || is_of_a_joined_file(line.text);
            if is_debris && !std::mem::replace(&mut self.stray_reported, true) {
                return Err(here(Fault::Stray(excerpt(line.text))));
            }
        }
        stray_mark.map_or(Ok(None), Err)
    }

    fn next(&mut self, index: u32) -> Result<Option<(Record, Counting)>, Finding> {
        let Some(mut record) = self.seek_entry(index)? else { return Ok(None) };
        let writer = self.is_spectrasts.then_some(Origin::Zero);
        let mut header = Header { writer, readers: self.readers, ..Header::default() };
        loop {
            let Some(line) = self.lines.next().map_err(|stop| record.interrupted_by(stop))? else {
                record.end_peaks(header.announced_peaks, self.readers);
                let (peaks, announced) = (&record.peaks, header.announced_peaks);
                let breaks_off = peaks.breaks_off(announced, &self.lines);
                if peaks.is_cut_off(announced) || self.is_spectrasts && breaks_off {
                    return Err(record.finding(Fault::CutOff));
                }
                record.may_be_cut = breaks_off.then_some(Fault::MayBeCut);
                break;
            };
            let (text, number) = (line.text, line.number);
            let outcome = if is_peak(text) && ends_in_xml(text, self.readers) {
                Err(Fault::Stray(excerpt(text)))
            } else if is_peak(text) {
                record.peaks.push(&line)
            } else if is_comment(text) {
                Ok(())
            } else if starts_with(text, NAME)
                || (!record.peaks.is_empty() && (text.contains(&b':') || is_cut_name(&line)))
            {
                self.lines.put_back();
                record.end_peaks(header.announced_peaks, self.readers);
                break;
            } else if let Some((key, value)) = split_at(text, b':') {
                header.read(&mut record, key, value)
            } else if header.announced_peaks.is_some() || !record.peaks.is_empty() {
                record.peaks.push(&line)
            } else {
                // A comment that runs over several lines.
                header.read_comment(&mut record, text)
            };
            record.note(outcome, Some(number));
        }
        let counting = header.finish(&mut record);
        Ok(Some((record, counting)))
    }
}

/// Whether a line outside the entries gives modifications, a charge, a precursor or a decoy's mark.
fn describes_an_entry(line: &[u8]) -> bool {
    let (header, record) = read_alone(line);
    header.modifications.is_some()
        || record.decoy
        || record.charge != Charge::Unstated
        || record.precursor_mz.is_some()
}

fn read_alone(line: &[u8]) -> (Header, Record) {
    let (mut header, mut record) = (Header::default(), Record::default());
    if let Some((key, value)) = split_at(line, b':') {
        let _ = header.read(&mut record, key, value);
        record.judge_proteins();
    }
    (header, record)
}

fn is_cut_name(line: &Line<'_>) -> bool {
    !line.terminated && NAME.get(..line.text.len()).is_some_and(|start| is(line.text, start))
}

/// The fields whose meaning depends on others, which may come in any order.
#[derive(Default)]
struct Header {
    readers: Readers,
    announced_peaks: Option<usize>,
    parent: Option<f64>,
    /// Parsed only when needed, so that an unused `MW: N/A` does no harm.
    molecular_weight: Vec<u8>,
    modifications: Option<String>,
    /// How the tool counts whose mark the entry bears.
    writer: Option<Origin>,
    is_pride_clusters: bool,
}

impl Header {
    /// Takes a `Key: value` line or a comment's `Key=value`: tools put the same facts in either.
    fn read(&mut self, record: &mut Record, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let is_any = |names: &[&str]| names.iter().any(|name| is(key, name));
        if is_any(&["Comment", "Comments"]) {
            return self.read_comment(record, value);
        } else if is_any(&["Num peaks", "NumPeaks", "Num_peaks"]) {
            self.announced_peaks = Some(fields::count("the number of peaks", value)?);
        } else if is_any(&["PrecursorMZ", "Precursor_MZ", "PEPMASS"]) {
            record.precursor_mz = record.precursor_mz.or(fields::mass("PrecursorMZ", value)?);
        } else if is(key, "Parent") {
            self.parent = fields::mass("Parent", value)?;
        } else if is(key, "MW") {
            self.molecular_weight = value.to_vec();
        } else if is_any(&["Charge", "PrecursorCharge", "Precursor_charge"]) {
            record.charge = record.charge.and(Charge::parse(value)?);
        } else if is(key, "Mods") {
            self.modifications = Some(fields::string(value));
        } else if is(key, "SpectrumIdentifier") {
            // MS2PIP 4's mark.
            self.writer = Some(Origin::One);
        } else if is(key, "ClusterId") {
            (self.writer, self.is_pride_clusters) = (Some(Origin::Zero), true);
        } else if is(key, "ModString") {
            // Prosit's and ProteomeTools'.
            self.writer = Some(Origin::Zero);
        } else if is(key, "USI") {
            record.usi = Some(fields::string(value));
        } else if is_any(&["Remark", "Status", "Spec"]) {
            record.decoy |= starts_with(value, "DECOY");
        } else if is_any(&["Decoy", "IsDecoy", "Is_decoy"]) {
            record.add_decoy_mark(value, self.readers);
        } else if fields::names_a_q_value(key) {
            record.add_q_value(value);
        } else {
            record.proteins.offer(key, value, self.readers);
        }
        Ok(())
    }

    fn read_comment(&mut self, record: &mut Record, comment: &[u8]) -> Result<(), Fault> {
        let mut outcome = Ok(());
        for word in words(comment) {
            match split_at(unquote(word), b'=') {
                Some((key, _)) if starts_with(key, "Comment") || starts_with(key, "Num") => {}
                Some((key, value)) => outcome = outcome.and(self.read(record, key, unquote(value))),
                None => record.decoy |= word == b"DECOY",
            }
        }
        outcome
    }

    fn add_peptide(&self, record: &mut Record) -> Counting {
        let Some(name) = record.title.clone() else { return Counting::Nothing };
        let notation = name.strip_prefix("DECOY_").unwrap_or(&name);
        record.decoy |= notation.len() < name.len();
        let listed = self.modifications.as_deref().or_else(|| list_in_name(notation));
        let listed = listed.unwrap_or_default();
        let read = |list| Peptide::read_as(self.readers, notation, list);
        let counted_from = |origin| read(SiteList::Nist(listed, origin));
        let from_zero = counted_from(Origin::Zero);
        let from_one = listed.contains(',').then(|| counted_from(Origin::One));
        let (mut peptide, counting) = match (from_zero, from_one) {
            (Ok(zero), Some(Ok(from_one))) if zero != from_one => {
                let writer = self.writer.or(is_nists(notation, listed).then_some(Origin::Zero));
                let other = OtherReading { from_one, list: listed.to_owned(), writer };
                (Ok(zero), Counting::Either(Box::new(other)))
            }
            (Ok(zero), Some(Err(_))) => (Ok(zero), Counting::Only(Origin::Zero)),
            (Err(_), Some(Ok(one))) => (Ok(one), Counting::Only(Origin::One)),
            (alike, _) => (alike, Counting::Nothing),
        };
        if peptide.is_err()
            && let Ok(by_place) = read(SiteList::MisspeltNist(listed))
            && !by_place.has_hidden_mass()
        {
            record.warning = Some(Fault::MisspeltResidue(excerpt(listed)));
            peptide = Ok(by_place);
        }
        record.is_read_anew |= self.is_pride_clusters && listed.contains(',')
            || [",^,", ",$,"].iter().any(|mark| listed.contains(mark))
            || notation.starts_with('C') && listed.contains("Pyro-glu")
            || ["0,Y,", "1,Y,"].iter().any(|site| listed.contains(site))
                && peptide.as_ref().is_ok_and(|it| it.proforma().contains("]-Y"));
        record.add_peptide(notation, peptide);
        counting
    }

    fn finish(self, record: &mut Record) -> Counting {
        let counting = self.add_peptide(record);
        record.charge = record.charge.or(record.peptide_charge());
        record.precursor_mz = record.precursor_mz.or(self.parent);
        if record.precursor_mz.is_none() {
            let outcome = fields::mass("MW", &self.molecular_weight).map(|weight| {
                record.precursor_mz = weight.map(|weight| precursor_from_weight(weight, record));
            });
            record.note(outcome, None);
        }
        record.warning = record.warning.take().or(record.peaks.miscount(self.announced_peaks));
        counting
    }
}

/// Only NIST and SpectraST put their lists in parentheses, or modifications into the name too.
fn is_nists(name: &str, list: &str) -> bool {
    name.contains(['[', '(']) || list.trim_start_matches(char::is_numeric).starts_with('(')
}

/// NIST repeats the modifications in the name: `PEPCK/2_1(3,C,CAM)_46eV`.
fn list_in_name(name: &str) -> Option<&str> {
    let (_, list) = name.split_once('/')?.1.split_once('_')?;
    Some(&list[..=list.rfind(')')?]).filter(|list| list.contains(','))
}

/// `MW` is the m/z to Prosit, the ion's mass to NIST, and the neutral mass to MS2PIP. The peptide tells which.
fn precursor_from_weight(weight: f64, record: &Record) -> f64 {
    let (Some(peptide), Some(charge)) = (record.sound_peptide(), record.charge.known()) else {
        return weight;
    };
    let charge = f64::from(charge);
    let expected = peptide.known_mass() / charge + PROTON;
    let miss = |mz: &f64| (mz - expected).abs();
    let readings = [weight, weight / charge, weight / charge + PROTON];
    readings.into_iter().min_by(|a, b| miss(a).total_cmp(&miss(b))).unwrap_or(weight)
}

/// Splits at blanks, except in quotes and in the parentheses of `Mods=1(3,C,Two words)`.
fn words(comment: &[u8]) -> impl Iterator<Item = &[u8]> {
    // A lone quote must not swallow the fields after it.
    let quotes_pair_up = memchr::memchr_iter(b'"', comment).count().is_multiple_of(2);
    let mut rest = comment;
    std::iter::from_fn(move || {
        let is_site_list = starts_with(rest, "Mods=");
        let (mut quoted, mut depth) = (false, 0);
        let length = rest.iter().position(|&byte| {
            quoted ^= quotes_pair_up && byte == b'"';
            depth += i32::from(byte == b'(') - i32::from(byte == b')');
            byte.is_ascii_whitespace() && !quoted && !(is_site_list && depth > 0)
        });
        let (word, after) = rest.split_at(length.unwrap_or(rest.len()));
        rest = after.trim_ascii_start();
        Some(word).filter(|word| !word.is_empty())
    })
}
