//! Keeping the spectra that have no accepted match, and each entry's way back to its scan.

use spectra::Trace;

use crate::Format;
use crate::problem::{Fault, Finding};
use crate::reader::Records;
use crate::record::{LibraryItem, Record};

/// A reader that keeps them refuses a run of which more than one spectrum in so many is DIA,
const DIA_ONE_IN: u64 = 4;
/// and need not read on once it has met so many.
const ENOUGH_DIA_SPECTRA: u64 = 2000;

/// The run of a spectrum with this `id`, as a USI names it: without folders and endings.
pub fn run_name<'a>(file_name: &'a str, id: Option<&'a str>) -> &'a str {
    let path = id.and_then(crate::run_in).unwrap_or(file_name);
    let name = path.rsplit(['/', '\\']).next().unwrap_or(path);
    ["gz", "mzML", "mzXML", "mgf", "raw", "d", "wiff"].iter().fold(name, |name, ending| {
        let parts = name.rsplit_once('.').filter(|(_, own)| own.eq_ignore_ascii_case(ending));
        parts.map_or(name, |(stem, _)| stem)
    })
}

impl Record {
    /// Only the formats of runs have titles that name a scan.
    pub fn trace(&self, format: Format) -> Trace {
        if let Some(trace) = &self.stated_trace {
            return trace.clone();
        }
        let retention_time_s = self.acquisition.retention_time_s;
        if !matches!(format, Format::Mgf | Format::MzMl | Format::MzXml) {
            return Trace { scan: self.scan, retention_time_s, id: None };
        }
        let id = self.title.as_ref().map(|it| &it[..it.floor_char_boundary(Trace::MAX_ID_BYTES)]);
        Trace { id: id.map(str::to_owned), scan: self.clear_scan(), retention_time_s }
    }

    /// The spectrum as it was measured, without any match. Nothing if it is faulty or a decoy.
    pub fn as_measured(&self) -> Option<Record> {
        let is_target = !self.decoy && !self.may_be_decoy && self.unclear_mark.is_none();
        (is_target && self.fault.is_none() && self.may_be_cut.is_none()).then(|| Record {
            index: self.index,
            line: self.line,
            title: self.title.clone(),
            position: self.position,
            scan: self.scan,
            precursor_mz: self.precursor_mz,
            charge: self.charge,
            peaks: self.peaks.clone(),
            acquisition: self.acquisition,
            stated_trace: self.stated_trace.clone(),
            ..Record::default()
        })
    }
}

impl Records<'_> {
    /// The item of a record that has no accepted match.
    pub fn unidentified_item(&mut self, mut record: Record) -> Result<LibraryItem, Finding> {
        self.note_place(&record);
        if let Some(decoy) = record.as_decoy()? {
            return Ok(decoy);
        }
        let (index, spectrum) = self.query(record).map(|it| (it.index, it.spectrum))?;
        Ok(LibraryItem::Unidentified { index, spectrum })
    }

    /// The refusal of a run that is DIA, as far as it has been read.
    pub fn objection_to_dia(&self, has_ended: bool) -> Option<Finding> {
        let (dia, all) = (self.remarks.dia_spectra, u64::from(self.entries_read()));
        let is_dia = self.rules.keeps_unidentified && DIA_ONE_IN * dia > all;
        (is_dia && (has_ended || dia >= ENOUGH_DIA_SPECTRA))
            .then(|| Finding::between_entries(Fault::DiaRun, None))
    }
}
