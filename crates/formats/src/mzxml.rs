//! mzXML, read front to back. A scan may lie inside the scan that chose its precursor.

use std::collections::HashMap;

use crate::acquisition::measure;
use crate::expansion::Expansion;
use crate::fields::{self, Charge};
use crate::lines::Lines;
use crate::mzml::Array;
use crate::problem::{Fault, Finding};
use crate::record::{Parser, Record};
use crate::text::excerpt;
use crate::xml::{Element, Elements, Step};

/// A real run has one to three.
const MAX_INSTRUMENTS: usize = 64;
const MAX_NUMBER_BYTES: usize = 1024;

pub(crate) struct MzXml<'a> {
    elements: Elements<'a>,
    run: Run,
    scan: Option<Scan>,
}

/// What the file has said outside its scans.
#[derive(Default)]
struct Run {
    /// Scans of every level met so far.
    scans: u64,
    centroided: bool,
    instrument: String,
    ion_trap: HashMap<String, bool>,
}

impl<'a> MzXml<'a> {
    pub fn new(lines: Lines<'a>) -> Self {
        Self { elements: Elements::new(lines), run: Run::default(), scan: None }
    }

    /// A scan is complete at its end tag, or where a scan inside it begins.
    fn next_scan(&mut self) -> Result<Option<Scan>, Fault> {
        let expansion = self.elements.expansion.clone();
        loop {
            let complete = match (self.elements.next()?, &mut self.scan) {
                (Step::Open(element), scan) if element.name() == "scan" => {
                    scan.replace(self.run.begin_scan(&element)?)
                }
                (Step::Close(end), scan) if end.name() == "scan" => scan.take(),
                (Step::Open(element), Some(scan)) => scan.open_element(&element).map(|()| None)?,
                (Step::Open(element), None) => self.run.open_element(&element).map(|()| None)?,
                (Step::Text(text), Some(scan)) => {
                    scan.add_text(&text);
                    None
                }
                (Step::Close(_), Some(scan)) => {
                    scan.close_element(&expansion);
                    None
                }
                (Step::End, _) => return Ok(None),
                _ => None,
            };
            if complete.as_ref().is_some_and(Scan::is_ms2) {
                return Ok(complete);
            }
        }
    }
}

impl Parser for MzXml<'_> {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        match self.next_scan() {
            Ok(scan) => Ok(scan.map(|scan| scan.finish(index))),
            Err(fault) => Err(match self.scan.take().filter(Scan::is_ms2) {
                Some(scan) => scan.finish(index).finding(fault),
                None => Finding::between_entries(fault, None),
            }),
        }
    }
}

impl Run {
    fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        match element.name() {
            "msRun" => *self = Self { scans: self.scans, ..Self::default() },
            "dataProcessing" => self.centroided |= element.flag("centroided")? == Some(true),
            "msInstrument" => {
                self.instrument = excerpt(&*element.either("msInstrumentID", "id")?);
            }
            "msMassAnalyzer" if self.ion_trap.len() < MAX_INSTRUMENTS => {
                let name = element.text("value")?.to_ascii_lowercase().replace(' ', "");
                let has = |words: &[&str]| words.iter().any(|word| name.contains(word));
                if has(&["orbitrap", "ft", "fourier", "tof", "flight", "astral"]) {
                    self.ion_trap.insert(self.instrument.clone(), false);
                } else if has(&["iontrap", "itms"]) {
                    self.ion_trap.insert(self.instrument.clone(), true);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn begin_scan(&mut self, element: &Element<'_>) -> Result<Scan, Fault> {
        let scan = element.number("num")?;
        let title = scan.map(|number: u64| format!("scan={number}"));
        let mut record = Record { title, scan, position: Some(self.scans), ..Record::default() };
        self.scans += 1;

        let acquisition = &mut record.acquisition;
        acquisition.retention_time_s = seconds(&element.text("retentionTime")?);
        let centroided = element.flag("centroided")?.or(self.centroided.then_some(true));
        acquisition.profile = centroided.map(|centroided| !centroided);
        // A hybrid that is described as one instrument names only its survey scans' analyser.
        acquisition.ion_trap = match element.attribute("msInstrumentID")? {
            Some(id) => self.ion_trap.get(&*id).copied(),
            None => self.ion_trap.values().copied().reduce(|a, b| a && b).filter(|&all| all),
        };
        acquisition.read_filter_line(&element.text("filterLine")?);

        let (level, announced) = (element.number("msLevel")?, element.number("peaksCount")?);
        Ok(Scan { record, level, announced, has_precursor: false, content: None })
    }
}

/// A `<scan>` of any level, while it is being read.
struct Scan {
    record: Record,
    level: Option<u32>,
    announced: Option<usize>,
    has_precursor: bool,
    content: Option<Content>,
}

/// The element whose text is being gathered.
enum Content {
    Precursor(String),
    Pairs(Array),
    Mz(Array),
    Intensity(Array),
}

impl Scan {
    fn is_ms2(&self) -> bool {
        self.level.map_or(self.has_precursor, |level| level == 2)
    }

    fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        match element.name() {
            // Further precursors are co-isolated species.
            "precursorMz" if !self.has_precursor => {
                self.has_precursor = true;
                let charge = Charge::parse(element.text("precursorCharge")?.as_bytes());
                let outcome = charge.map(|charge| self.record.charge = charge);
                self.record.note(outcome, None);
                self.record.acquisition.isolation_width =
                    measure(&element.text("windowWideness")?).filter(|&width| width > 0.0);
                self.content = Some(Content::Precursor(String::new()));
            }
            "peaks" if self.is_ms2() => {
                let array = Array::of_mzxml(
                    &element.text("precision")?,
                    &element.text("byteOrder")?,
                    &element.text("compressionType")?,
                );
                self.content = match &*element.either("contentType", "pairOrder")? {
                    "" | "m/z-int" => Some(Content::Pairs(array)),
                    "m/z" => Some(Content::Mz(array)),
                    "intensity" => Some(Content::Intensity(array)),
                    _ => None,
                };
            }
            _ => {}
        }
        Ok(())
    }

    fn add_text(&mut self, text: &str) {
        match &mut self.content {
            Some(Content::Precursor(mz)) if mz.len() < MAX_NUMBER_BYTES => mz.push_str(text.trim()),
            Some(Content::Pairs(array) | Content::Mz(array) | Content::Intensity(array)) => {
                self.record.note(array.add_base64(text), None);
            }
            _ => {}
        }
    }

    fn close_element(&mut self, expansion: &Expansion) {
        let Record { precursor_mz, peaks, .. } = &mut self.record;
        let outcome = match self.content.take() {
            None => return,
            Some(Content::Precursor(mz)) => {
                fields::mass("precursorMz", mz.as_bytes()).map(|mz| *precursor_mz = mz)
            }
            // ReAdW writes one pair of zeros for a scan without peaks.
            Some(_) if self.announced == Some(0) => Ok(()),
            Some(Content::Pairs(array)) => array.decode(expansion).map(|pairs| {
                peaks.mz = pairs.iter().copied().step_by(2).collect();
                peaks.intensity = pairs.iter().copied().skip(1).step_by(2).collect();
            }),
            Some(Content::Mz(array)) => array.decode(expansion).map(|values| peaks.mz = values),
            Some(Content::Intensity(array)) => {
                array.decode(expansion).map(|values| peaks.intensity = values)
            }
        };
        self.record.note(outcome, None);
    }

    /// The count is the only check that the numbers have the precision that the file claims.
    fn finish(mut self, index: u32) -> Record {
        let found = self.record.peaks.mz.len();
        if let Some(announced) = self.announced.filter(|&announced| announced != found) {
            let reason = format!("it holds {found} peaks, but peaksCount is {announced}");
            self.record.note(Err(Fault::Array(reason)), None);
        }
        Record { index, ..self.record }
    }
}

/// An XML duration, such as `PT61.5S` or `PT1M1.5S`.
fn seconds(duration: &str) -> Option<f64> {
    let parts = duration.trim().strip_prefix("PT")?.split_inclusive(['H', 'M', 'S']);
    let in_seconds = |part: &str| {
        let units = [('H', 3600.0), ('M', 60.0), ('S', 1.0)];
        units.iter().find_map(|&(unit, length)| Some(measure(part.strip_suffix(unit)?)? * length))
    };
    parts.map(in_seconds).reduce(|sum, part| Some(sum? + part?))?
}
