//! mzML, read front to back. An index is checked for being whole, and otherwise ignored.

mod array;
mod instruments;
mod numpress;

use std::collections::HashMap;

pub(crate) use self::array::Array;
use self::array::Quantity;
use self::instruments::Instruments;
use crate::acquisition::measure;
use crate::expansion::Expansion;
use crate::fields::{self, Charge};
use crate::lines::Lines;
use crate::problem::{Fault, Finding};
use crate::record::{Parser, Record};
use crate::xml::{Element, Elements, Step};

/// Parameter groups stay in memory, and are applied to spectrum after spectrum.
const MAX_GROUP_BYTES: usize = 1 << 20;
const MAX_GROUP_PARAMETERS: usize = 256;

pub(crate) struct MzMl<'a> {
    elements: Elements<'a>,
    groups: Groups,
    instruments: Instruments,
    /// Spectra of every level met so far.
    position: u64,
}

/// The `referenceableParamGroup`s: each one's accessions and values.
#[derive(Default)]
struct Groups {
    by_id: HashMap<String, Vec<(String, String)>>,
    open: Option<String>,
    bytes: usize,
}

impl<'a> MzMl<'a> {
    pub fn new(lines: Lines<'a>) -> Self {
        Self {
            elements: Elements::new(lines),
            groups: Groups::default(),
            instruments: Instruments::default(),
            position: 0,
        }
    }

    /// Finds the next `<spectrum>`.
    fn seek_spectrum(&mut self, index: u32) -> Result<Option<Scan>, Fault> {
        loop {
            match self.elements.next()? {
                Step::Open(element) if element.name() == "spectrum" => {
                    let title = element.attribute("id")?.map(String::from);
                    let length = element.attribute("defaultArrayLength")?;
                    let announces_peaks = length.is_some_and(|length| length != "0");
                    let position = Some(self.position);
                    self.position += 1;
                    let record = Record { index, title, position, ..Record::default() };
                    return Ok(Some(Scan { record, announces_peaks, ..Scan::default() }));
                }
                // Files that were joined with `cat` may use the same ids for other things.
                Step::Open(element) if element.name() == "mzML" => {
                    (self.groups, self.instruments) = Default::default();
                }
                Step::Open(element) => {
                    self.groups.open_element(&element)?;
                    self.instruments.open_element(&element)?;
                }
                Step::Close(end) if end.name() == "referenceableParamGroup" => {
                    self.groups.open = None
                }
                Step::End => return Ok(None),
                _ => {}
            }
        }
    }

    fn read_spectrum(&mut self, scan: &mut Scan) -> Result<(), Fault> {
        let expansion = self.elements.expansion.clone();
        loop {
            match self.elements.next()? {
                Step::Open(element) => scan.open_element(&element, &self.groups, &expansion)?,
                Step::Text(text) => scan.add_text(&text),
                Step::Close(end) if end.name() == "spectrum" => return Ok(()),
                Step::Close(end) => scan.close_element(end.name(), &expansion),
                Step::Other => {}
                Step::End => return Err(Fault::CutOff),
            }
        }
    }
}

impl Parser for MzMl<'_> {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        let between_entries = |fault| Finding::between_entries(fault, None);
        while let Some(mut scan) = self.seek_spectrum(index).map_err(between_entries)? {
            self.read_spectrum(&mut scan).map_err(|fault| scan.record.finding(fault))?;
            if scan.is_ms2() {
                return Ok(Some(scan.finish(&self.instruments)));
            }
        }
        Ok(None)
    }
}

impl Groups {
    fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        match (element.name(), &self.open) {
            ("referenceableParamGroup", _) => {
                self.open = element.attribute("id")?.map(String::from)
            }
            ("cvParam", Some(id)) => {
                let (accession, value) = element.parameter()?;
                self.bytes +=
                    size_of::<(String, String)>() + id.len() + accession.len() + value.len();
                let group = self.by_id.entry(id.clone()).or_default();
                if self.bytes > MAX_GROUP_BYTES || group.len() == MAX_GROUP_PARAMETERS {
                    return Err(Fault::Excess("the parameter groups are too large".into()));
                }
                group.push((accession.into(), value.into()));
            }
            _ => {}
        }
        Ok(())
    }
}

/// A `<spectrum>` of any level, while it is being read.
#[derive(Default)]
struct Scan {
    record: Record,
    level: Option<f64>,
    precursors: u64,
    /// The first precursor's isolation window.
    window_target: Option<f64>,
    window_offsets: [Option<f64>; 2],
    instrument_configuration: Option<String>,
    selected_ions: u64,
    in_selected_ion: bool,
    /// `defaultArrayLength` says that there are peaks.
    announces_peaks: bool,
    array: Option<Array>,
}

impl Scan {
    fn is_ms2(&self) -> bool {
        self.level.map_or(self.precursors > 0, |level| level == 2.0)
    }

    fn open_element(
        &mut self,
        element: &Element<'_>,
        groups: &Groups,
        expansion: &Expansion,
    ) -> Result<(), Fault> {
        match element.name() {
            "cvParam" => {
                let (accession, value) = element.parameter()?;
                if accession == "MS:1000016" && self.record.acquisition.retention_time_s.is_none() {
                    let seconds = measure(&value).zip(seconds_in_unit(element)?);
                    self.record.acquisition.retention_time_s =
                        seconds.map(|(time, unit)| time * unit);
                }
                self.add_parameter(&accession, &value);
            }
            "referenceableParamGroupRef" => {
                let group = element.attribute("ref")?.and_then(|id| groups.by_id.get(&*id));
                for (accession, value) in group.into_iter().flatten() {
                    expansion
                        .add_decoded(size_of::<(String, String)>() + accession.len() + value.len());
                    self.add_parameter(accession, value);
                }
            }
            "precursor" => self.precursors += 1,
            "scan" => {
                self.instrument_configuration =
                    element.attribute("instrumentConfigurationRef")?.map(String::from)
            }
            "selectedIon" => {
                self.selected_ions += 1;
                self.in_selected_ion = true;
            }
            // Most of a run's bytes are survey scans, which need no decoding.
            "binaryDataArray" if self.is_ms2() => self.array = Some(Array::default()),
            "spectrum" => return Err(Fault::Xml("one spectrum lies inside another".into())),
            _ => {}
        }
        Ok(())
    }

    fn add_parameter(&mut self, accession: &str, value: &str) {
        self.add_acquisition(accession, value);
        let value = value.trim().as_bytes();
        let record = &mut self.record;
        let outcome = match (&mut self.array, accession) {
            (Some(array), _) => return array.add_parameter(accession),
            (None, "MS:1000511") => {
                fields::number("the MS level", value).map(|level| self.level = Some(level))
            }
            // Further selected ions are co-isolated species.
            (None, _) if !self.in_selected_ion || self.selected_ions > 1 => return,
            (None, "MS:1000744" | "MS:1000040") => {
                fields::mass("the selected ion m/z", value).map(|mz| record.precursor_mz = mz)
            }
            // A "possible charge state" is a guess. Left unknown, it can lose no hit.
            (None, "MS:1000041") => {
                Charge::parse(value).map(|z| record.charge = record.charge.and(z))
            }
            (None, _) => return,
        };
        record.note(outcome, None);
    }

    fn add_acquisition(&mut self, accession: &str, value: &str) {
        let acquisition = &mut self.record.acquisition;
        let set_once = |slot: &mut Option<f64>| *slot = slot.or(measure(value));
        match accession {
            "MS:1000127" => acquisition.profile = Some(false),
            // Some converters keep this term when they add the one for centroids.
            "MS:1000128" => acquisition.profile = acquisition.profile.or(Some(true)),
            "MS:1000512" => acquisition.read_filter_line(value),
            _ if self.precursors != 1 => {}
            "MS:1000827" => set_once(&mut self.window_target),
            "MS:1000828" => set_once(&mut self.window_offsets[0]),
            "MS:1000829" => set_once(&mut self.window_offsets[1]),
            _ => {}
        }
    }

    fn add_text(&mut self, text: &str) {
        if let Some(array) = &mut self.array {
            self.record.note(array.add_base64(text), None);
        }
    }

    fn close_element(&mut self, name: &str, expansion: &Expansion) {
        self.in_selected_ion &= name != "selectedIon";
        let Some(array) = self.array.take_if(|_| name == "binaryDataArray") else { return };
        let values = match array.quantity {
            Some(Quantity::Mz) => &mut self.record.peaks.mz,
            Some(Quantity::Intensity) => &mut self.record.peaks.intensity,
            None => return,
        };
        let outcome = array.decode(expansion).map(|decoded| *values = decoded);
        self.record.note(outcome, None);
    }

    fn finish(mut self, instruments: &Instruments) -> Record {
        let Record { precursor_mz, acquisition, .. } = &mut self.record;
        *precursor_mz = precursor_mz.or(self.window_target.filter(|&mz| mz > 0.0));
        if let [Some(below), Some(above)] = self.window_offsets {
            acquisition.isolation_width = Some(below + above).filter(|&width| width > 0.0);
        }
        let configured = instruments.is_ion_trap(self.instrument_configuration.as_deref());
        acquisition.ion_trap = acquisition.ion_trap.or(configured);
        if self.announces_peaks && self.record.peaks.mz.is_empty() {
            self.record.note(Err(Fault::Array("the m/z array is missing or empty".into())), None);
        }
        self.record
    }
}

fn seconds_in_unit(parameter: &Element<'_>) -> Result<Option<f64>, Fault> {
    let unit = parameter.attribute("unitName")?.or(parameter.attribute("unitAccession")?);
    Ok(match unit.as_deref() {
        Some("second" | "seconds" | "UO:0000010" | "MS:1000039") => Some(1.0),
        Some("minute" | "minutes" | "UO:0000031" | "MS:1000038") => Some(60.0),
        Some("millisecond" | "UO:0000028") => Some(0.001),
        _ => None,
    })
}
