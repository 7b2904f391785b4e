//! Mascot generic format: `KEY=value` lines and peaks, between `BEGIN IONS` and `END IONS`.

use std::io::{self, Write};

use spectra::{Entry, Spectrum, Trace};

use crate::acquisition::measure;
use crate::fields::{self, Charge, is, is_comment, split_at, starts_with};
use crate::format::is_of_a_joined_file;
use crate::lines::{Line, Lines};
use crate::peak_list::is_peak;
use crate::peptide::{self, Peptide};
use crate::problem::{Fault, Finding};
use crate::readers::Readers;
use crate::record::{Parser, Record};
use crate::text::{excerpt, leading_integer};

const BEGIN: &str = "BEGIN IONS";
const END: &str = "END IONS";
/// Our own field, with a scan, a retention time and an id, any of which may be empty.
const TRACE: &str = "SPECTRAMESH_TRACE";

/// Writes a library entry so that reading gives back every double. The index is not written.
pub fn write_entry(out: &mut impl Write, entry: &Entry) -> io::Result<()> {
    writeln!(out, "{BEGIN}")?;
    write_text(out, "SEQ", &entry.peptide)?;
    if let Some(usi) = &entry.usi {
        write_text(out, "USI", usi)?;
    }
    write_spectrum(out, &entry.spectrum)
}

/// Likewise for a spectrum that has no peptide.
pub fn write_unidentified(out: &mut impl Write, spectrum: &Spectrum) -> io::Result<()> {
    writeln!(out, "{BEGIN}")?;
    write_spectrum(out, spectrum)
}

/// Copies an `entry` that was written here, with one more line for its trace. Unlike a title, that
/// changes nothing else about the entry, in any release.
pub fn write_with_trace(out: &mut impl Write, entry: &[u8], trace: &Trace) -> io::Result<()> {
    let (begin, rest) = entry.split_at(BEGIN.len() + 1);
    out.write_all(begin)?;
    if *trace != Trace::default() {
        let scan = trace.scan.map(|it| it.to_string()).unwrap_or_default();
        let time = trace.retention_time_s.map(|it| it.to_string()).unwrap_or_default();
        let id = trace.id.as_deref().unwrap_or_default().replace(char::is_control, " ");
        write_text(out, TRACE, &format!("{scan};{time};{id}"))?;
    }
    out.write_all(rest)
}

fn trace_in(value: &str) -> Trace {
    let mut parts = value.splitn(3, ';');
    Trace {
        scan: parts.next().and_then(leading_integer),
        retention_time_s: parts.next().and_then(measure),
        id: parts.next().filter(|id| (1..=Trace::MAX_ID_BYTES).contains(&id.len())).map(Into::into),
    }
}

/// Writes an entry that a lab leaves out, so that those after it keep their indexes.
pub fn write_placeholder(out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "{BEGIN}\nDECOY=true\n{END}")
}

/// Writes a query spectrum so that reading gives back every double.
pub fn write_query(out: &mut impl Write, id: &str, spectrum: &Spectrum) -> io::Result<()> {
    writeln!(out, "{BEGIN}")?;
    write_text(out, "TITLE", id)?;
    write_spectrum(out, spectrum)
}

fn write_text(out: &mut impl Write, key: &str, value: &str) -> io::Result<()> {
    writeln!(out, "{key}={}", value.replace(['\r', '\n'], " "))
}

fn write_spectrum(out: &mut impl Write, spectrum: &Spectrum) -> io::Result<()> {
    let mut digits = ryu::Buffer::new();
    writeln!(out, "PEPMASS={}", digits.format(spectrum.precursor_mz))?;
    if let Some(charge) = spectrum.charge {
        writeln!(out, "CHARGE={charge}+")?;
    }
    for (&mz, &intensity) in spectrum.mz.iter().zip(&spectrum.intensity) {
        out.write_all(digits.format(mz).as_bytes())?;
        out.write_all(b" ")?;
        out.write_all(digits.format(intensity).as_bytes())?;
        out.write_all(b"\n")?;
    }
    writeln!(out, "{END}")
}

pub(crate) struct Mgf<'a> {
    lines: Lines<'a>,
    readers: Readers,
    /// A `CHARGE` outside the entries holds for those after it that have none.
    default_charge: Result<Charge, Fault>,
    /// One lost `BEGIN IONS` is one problem, not one for each peak.
    stray_reported: bool,
    /// Before the first entry, Mascot takes numbers as a peptide mass fingerprint. An entry that
    /// lost its `BEGIN IONS` there is still caught by its `END IONS`.
    in_preamble: bool,
}

impl<'a> Mgf<'a> {
    pub fn new(lines: Lines<'a>, readers: Readers) -> Self {
        Self {
            lines,
            readers,
            default_charge: Ok(Charge::Unstated),
            stray_reported: false,
            in_preamble: true,
        }
    }

    /// Finds the next `BEGIN IONS`, and gives its line.
    fn seek_entry(&mut self) -> Result<Option<u64>, Finding> {
        while let Some(Line { text, number, terminated, .. }) = self.lines.next()? {
            if is_marker(text, BEGIN) {
                (self.stray_reported, self.in_preamble) = (false, false);
                return Ok(Some(number));
            }
            if !terminated && BEGIN.as_bytes().starts_with(text) {
                return Err(Finding::between_entries(Fault::CutOff, Some(number)));
            }
            let is_stray = match split_at(text, b'=') {
                _ if is_of_a_joined_file(text) => true,
                Some((key, value)) => {
                    if is(key, "CHARGE") {
                        self.default_charge = Charge::parse(value);
                    }
                    false
                }
                None if self.in_preamble && text[0].is_ascii_digit() => text.contains(&0),
                None => is_debris(text),
            };
            if is_stray && !std::mem::replace(&mut self.stray_reported, true) {
                return Err(Finding::between_entries(Fault::Stray(excerpt(text)), Some(number)));
            }
        }
        Ok(None)
    }
}

impl Parser for Mgf<'_> {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        let Some(first_line) = self.seek_entry()? else { return Ok(None) };
        let mut record = Record::starting_at(index, first_line);
        let mut header = Header { readers: self.readers, ..Header::default() };
        loop {
            let line = self.lines.next().map_err(|stop| record.interrupted_by(stop))?;
            let line = line.ok_or_else(|| record.finding(Fault::CutOff))?;
            let (text, number) = (line.text, line.number);
            let outcome = if is_peak(text) {
                record
                    .peaks
                    .push(&line)
                    .inspect(|()| record.peaks.push_plain_lines(&mut self.lines))
            } else if is_marker(text, END) {
                break;
            } else if is_marker(text, BEGIN) {
                record.note(Err(Fault::Unclosed), None);
                self.lines.put_back();
                break;
            } else if is_comment(text) {
                Ok(())
            } else if let Some((key, value)) = split_at(text, b'=') {
                header.read(&mut record, key, value)
            } else {
                record.peaks.push(&line)
            };
            record.note(outcome, Some(number));
        }
        record.end_peaks(None, self.readers);
        header.finish(&mut record, &self.default_charge);
        Ok(Some(record))
    }
}

fn is_marker(line: &[u8], marker: &str) -> bool {
    starts_with(line, marker) && matches!(line[marker.len()..], [] | [b' ' | b'\t' | 0x1a, ..])
}

fn without_comment(value: &[u8]) -> &[u8] {
    let starts_comment = |at: &usize| match value[*at] {
        b'/' => value[..*at].last().is_none_or(u8::is_ascii_whitespace),
        _ => is_comment(&value[*at..]),
    };
    &value[..(0..value.len()).find(starts_comment).unwrap_or(value.len())]
}

/// The m/z, and the charge that may follow its intensity.
fn pepmass(value: &[u8]) -> Result<(Option<f64>, Result<Charge, Fault>), Fault> {
    let mut words = value.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let mz = fields::mass("PEPMASS", words.next().unwrap_or_default())?;
    Ok((mz, Charge::parse(words.nth(1).unwrap_or_default())))
}

/// Summed scans have a range or a list of times: `61.2-63.0`, `61.2,63.0`.
fn first_time(value: &[u8]) -> Option<f64> {
    let text = str::from_utf8(value).ok()?;
    measure(text).or_else(|| measure(text.split(['-', ',']).next()?))
}

/// Prose between entries is harmless. Peaks and binary data there mean that an entry was lost.
fn is_debris(line: &[u8]) -> bool {
    line[0].is_ascii_digit()
        || line.contains(&0)
        || starts_with(line, END)
        || starts_with(line, BEGIN)
}

/// The fields whose meaning depends on others, which may come in any order.
#[derive(Default)]
struct Header {
    readers: Readers,
    has_charge_line: bool,
    /// Mascot allows `PEPMASS=m/z intensity charge`.
    charge_in_pepmass: Charge,
    sequences: Option<String>,
    sequence_lines_differ: bool,
    /// PRIDE's modifications: a list for each peptide of `SEQ`, parted by semicolons.
    pride_modifications: String,
}

impl Header {
    fn read(&mut self, record: &mut Record, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        if is(key, "PEPMASS") {
            let (mz, charge) = pepmass(without_comment(value))?;
            if record.precursor_mz.is_none() {
                (record.precursor_mz, self.charge_in_pepmass) = (mz, charge?);
            }
        } else if is(key, "CHARGE") {
            self.has_charge_line = true;
            record.charge = record.charge.and(Charge::parse(value)?);
        } else if is(key, "SEQ") && value.iter().any(u8::is_ascii_alphabetic) {
            let sequences = fields::string(value);
            self.sequence_lines_differ |=
                self.sequences.as_ref().is_some_and(|first| *first != sequences);
            self.sequences = Some(sequences);
        } else if is(key, "TITLE") && !value.is_empty() {
            record.decoy |= starts_with(value, "DECOY_");
            record.title = Some(fields::string(value));
        } else if is(key, "SCANS")
            || ((is(key, "SCAN ID") || starts_with(key, "SCANS[")) && record.scan.is_none())
        {
            record.scan = fields::string(value).rsplit(':').next().and_then(leading_integer);
        } else if is(key, "RTINSECONDS") || starts_with(key, "RTINSECONDS[") {
            record.acquisition.retention_time_s = first_time(value);
        } else if is(key, "RTINMINUTES") {
            record.acquisition.retention_time_s = first_time(value).map(|minutes| minutes * 60.0);
        } else if is(key, "USI") {
            record.usi = Some(fields::string(value));
        } else if is(key, TRACE) {
            record.stated_trace = Some(trace_in(&fields::string(value)));
        } else if is(key, "USER03") {
            self.pride_modifications = fields::string(value);
            record.is_read_anew |= self.pride_modifications.contains("MS:1001524");
        } else if is(key, "USER05") {
            record.decoy |= value.split(|&byte| byte == b';').all(|mark| is(mark, "decoy:true"));
        } else if is(key, "DECOY") || is(key, "ISDECOY") || is(key, "IS_DECOY") {
            record.add_decoy_mark(value, self.readers);
        } else if fields::names_a_q_value(key) {
            record.add_q_value(value);
        } else {
            record.proteins.offer(key, value, self.readers);
        }
        Ok(())
    }

    fn finish(self, record: &mut Record, default_charge: &Result<Charge, Fault>) {
        let mut modifications = self.pride_modifications.split(';');
        for text in self.sequences.iter().flat_map(|list| peptide::alternatives(list)) {
            let listed = peptide::SiteList::Pride(modifications.next().unwrap_or_default());
            record.add_peptide(text, Peptide::read_as(self.readers, text, listed));
        }
        if self.sequence_lines_differ {
            record.peptide = Some(Err(Fault::SeveralPeptides));
        }
        if self.readers > Readers::Of030 {
            record.charge = record.charge.and(self.charge_in_pepmass);
        }
        record.charge = record.charge.or(self.charge_in_pepmass).or(record.peptide_charge());
        if record.charge == Charge::Unstated && !self.has_charge_line {
            let outcome = default_charge.clone().map(|charge| record.charge = charge);
            record.note(outcome, None);
        }
        if record.usi.is_none() {
            record.usi =
                record.title.as_ref().filter(|title| title.starts_with("mzspec:")).cloned();
        }
    }
}
