//! Opening a file, and numbering its entries.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use spectra::{Revision, Trace};

use crate::acquisition::{PrecursorCycle, WindowCycle};
use crate::lines::Lines;
use crate::problem::{Fault, FileError, Finding, Problem};
use crate::readers::Readers;
use crate::record::{DEFAULT_MAX_Q, LibraryItem, NamedSpectrum, Parser, PeptideRules, Record};
use crate::remarks::Remarks;
use crate::{
    Format, advice, mgf, msp, mzml, mzspeclib, mzxml, parquet_table, sqlite, transitions,
    unfinished_database,
};

/// Opens a file for any of the readers. For a vendor's folder, the error says how to convert it.
pub fn open(path: &Path) -> Result<File, FileError> {
    let file = path.display().to_string();
    if path.is_dir() {
        return Err(FileError::Folder { file, advice: advice::for_folder(path) });
    }
    if let Some(reason) = unfinished_database::check(path) {
        // It may become readable while its own bytes stay the same.
        return Err(FileError::Disk { file, reason });
    }
    File::open(path)
        .map_err(|error| FileError::Disk { file, reason: format!("cannot read it: {error}") })
}

/// Streams a file's MS2 spectra. `file_name` serves only in messages.
pub fn read_queries<'a>(
    source: impl Read + Send + 'a,
    file_name: &str,
) -> Result<QueryReader<'a>, FileError> {
    Records::open(source, file_name).map(QueryReader)
}

/// Streams a file's annotated spectra. `file_name` serves only in messages.
pub fn read_library<'a>(
    source: impl Read + Send + 'a,
    file_name: &str,
) -> Result<LibraryReader<'a>, FileError> {
    Records::open(source, file_name).map(LibraryReader::of)
}

/// Like [`read_library`], for a server. A blib library is copied to `scratch` and not to TMPDIR.
/// A crash leaves that copy behind, so the caller must empty the folder whenever it starts. Parquet
/// is refused.
pub fn read_library_in<'a>(
    scratch: &Path,
    source: impl Read + Send + 'a,
    file_name: &str,
) -> Result<LibraryReader<'a>, FileError> {
    read_library_as(Readers::Current, scratch, source, file_name)
}

/// Like [`read_library_in`], by the rules of these readers.
pub fn read_library_as<'a, 'b>(
    readers: Readers,
    scratch: impl Into<Option<&'b Path>>,
    source: impl Read + Send + 'a,
    file_name: &str,
) -> Result<LibraryReader<'a>, FileError> {
    Records::open_in(readers, scratch.into(), source, file_name).map(LibraryReader::of)
}

/// After a problem that is neither `fatal` nor `cut_off`, it goes on with the next entry.
pub struct QueryReader<'a>(Records<'a>);

/// After a problem that is neither `fatal` nor `cut_off`, it goes on with the next entry.
pub struct LibraryReader<'a> {
    records: Records<'a>,
    read_alike_since: Revision,
}

impl QueryReader<'_> {
    pub fn format(&self) -> Format {
        self.0.format
    }

    /// The oddities so far in entries that were read all the same, such as a wrong peak count.
    pub fn warnings(&self) -> Vec<Problem> {
        self.0.warnings()
    }
}

impl<'a> LibraryReader<'a> {
    fn of(records: Records<'a>) -> Self {
        let is_current = records.rules.readers == Readers::Current;
        Self {
            records,
            read_alike_since: if is_current { Revision::CURRENT } else { Revision::FIRST },
        }
    }

    pub fn with_rules(mut self, rules: PeptideRules) -> Self {
        self.records.set_rules(rules);
        self
    }

    pub fn format(&self) -> Format {
        self.records.format
    }

    /// Leaves out the entries whose own q-value is above this, in place of [`DEFAULT_MAX_Q`].
    pub fn with_max_q(mut self, max_q: Option<f64>) -> Self {
        self.records.max_q = max_q;
        self
    }

    /// The oddities so far, such as a wrong peak count, and the sound entries that were left out.
    pub fn warnings(&self) -> Vec<Problem> {
        self.records.warnings()
    }

    pub fn remarks(&self) -> &Remarks {
        &self.records.remarks
    }

    /// Gives the trace of the last item, once.
    pub fn take_trace(&mut self) -> Trace {
        std::mem::take(&mut self.records.last_trace)
    }

    /// For after the last item. If this revision or a later one found as many entries in the file,
    /// then it found the very same. Deposits that have a digest of their entries need no such proof,
    /// so only the earlier [`Readers`] give one.
    pub fn read_alike_since(&self) -> Revision {
        self.read_alike_since
    }
}

impl Iterator for QueryReader<'_> {
    type Item = Result<NamedSpectrum, Problem>;

    fn next(&mut self) -> Option<Self::Item> {
        let query = self.0.next()?.and_then(|record| self.0.query(record));
        Some(query.map_err(|finding| finding.in_file(&self.0.file)))
    }
}

impl Iterator for LibraryReader<'_> {
    type Item = Result<LibraryItem, Problem>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let record = self.records.next()?;
            let is_read_anew = record.as_ref().is_ok_and(|record| {
                record.is_read_anew || record.sound_peptide().is_some_and(|it| it.is_read_anew)
            });
            let is_verbatim = self.records.format == Format::Mgf
                && record.as_ref().is_ok_and(|record| record.is_verbatim);
            let item = record.and_then(|record| self.records.deposit_item(record)).transpose();
            let Some(item) = item else { continue };
            let since = match &item {
                _ if is_read_anew => Revision::CURRENT,
                // The first revision differed only in how it understood modifications, and in what it left out.
                Ok(LibraryItem::Entry(entry)) if is_verbatim || !entry.peptide.contains('[') => {
                    Revision::FIRST
                }
                _ => Revision::SECOND,
            };
            self.read_alike_since = self.read_alike_since.max(since);
            return Some(item.map_err(|finding| finding.in_file(&self.records.file)));
        }
    }
}

pub(crate) struct Records<'a> {
    pub file: String,
    pub format: Format,
    pub remarks: Remarks,
    pub rules: PeptideRules,
    pub max_q: Option<f64>,
    /// `None` once reading has ended.
    parser: Option<Box<dyn Parser + 'a>>,
    next_index: u32,
    windows: WindowCycle,
    pub precursors: PrecursorCycle,
    /// Those of the last record that was to become a library's item.
    pub last_trace: Trace,
    pub last_position: u64,
}

impl<'a> Records<'a> {
    pub fn open(source: impl Read + Send + 'a, file: &str) -> Result<Self, FileError> {
        Self::open_in(Readers::Current, None, source, file)
    }

    pub fn open_in(
        readers: Readers,
        scratch: Option<&Path>,
        source: impl Read + Send + 'a,
        file: &str,
    ) -> Result<Self, FileError> {
        let mut lines = Lines::open(source, file)?;
        let mut format = Format::detect(&mut lines, file)?;
        let parser: Box<dyn Parser + 'a> = match format {
            Format::Mgf => Box::new(mgf::Mgf::new(lines, readers)),
            Format::MzMl => Box::new(mzml::MzMl::new(lines)),
            Format::MzXml => Box::new(mzxml::MzXml::new(lines)),
            Format::Blib | Format::Dlib => {
                let library = sqlite::Library::open(lines, file, scratch, readers)?;
                format = library.format();
                Box::new(library)
            }
            Format::Msp | Format::Sptxt => Box::new(msp::parser(lines, format, readers)),
            Format::MzSpecLib => Box::new(mzspeclib::MzSpecLib::new(lines, readers)),
            Format::Parquet if scratch.is_some() => {
                let reason = "a lab does not read Parquet. Send it with `spectramesh deposit`, which converts it";
                return Err(FileError::Unreadable { file: file.to_owned(), reason: reason.into() });
            }
            Format::Parquet => {
                let mut text = parquet_table::as_text(lines, file)?;
                Format::detect(&mut text, file)?;
                Box::new(transitions::Transitions::open(text, file, readers)?)
            }
            Format::Transitions => Box::new(transitions::Transitions::open(lines, file, readers)?),
        };
        let mut remarks = Remarks::default();
        if let Some(warning) = parser.warning_of_a_log() {
            remarks.may_lack_its_log = true;
            remarks.list(file, || Finding::between_entries(warning, None));
        }
        Ok(Self {
            file: file.to_owned(),
            format,
            remarks,
            rules: PeptideRules { readers, ..PeptideRules::default() },
            max_q: Some(DEFAULT_MAX_Q),
            parser: Some(parser),
            next_index: 0,
            windows: WindowCycle::default(),
            precursors: PrecursorCycle::default(),
            last_trace: Trace::default(),
            last_position: 0,
        })
    }

    pub fn set_rules(&mut self, rules: PeptideRules) {
        if rules.is_massive_kb
            && let Some(parser) = &mut self.parser
        {
            parser.count_sites_from_zero();
        }
        self.rules = PeptideRules { readers: self.rules.readers, ..rules };
    }

    pub fn query(&mut self, record: Record) -> Result<NamedSpectrum, Finding> {
        self.remarks.note_profile(record.acquisition);
        let mut query = record.into_query(self.format)?;
        if let Some(width) = query.acquisition.isolation_width {
            let (centre, has_charge) =
                (query.spectrum.precursor_mz, query.spectrum.charge.is_some());
            query.acquisition.is_in_cycle = self.windows.is_repeated(centre, width, has_charge);
        } else {
            query.acquisition.is_in_cycle = self.precursors.is_cycling(&query.spectrum);
        }
        self.remarks.dia_spectra += u64::from(query.acquisition.is_dia());
        Ok(query)
    }

    /// The entries so far.
    pub fn entries_read(&self) -> u32 {
        self.next_index
    }

    pub fn note_place(&mut self, record: &Record) {
        (self.last_trace, self.last_position) =
            (record.trace(self.format), record.position_in_file());
    }

    /// Like [`Self::library_item`], but the rules may keep what has no accepted match.
    fn deposit_item(&mut self, record: Record) -> Result<Option<LibraryItem>, Finding> {
        if !self.rules.keeps_unidentified {
            return self.library_item(record);
        } else if record.peptide.is_none() {
            return self.unidentified_item(record).map(Some);
        }
        let measured = record.as_measured();
        match self.library_item(record)? {
            None => measured.map(|record| self.unidentified_item(record)).transpose(),
            item => Ok(item),
        }
    }

    /// Nothing for a sound entry that is left out all the same.
    pub fn library_item(&mut self, record: Record) -> Result<Option<LibraryItem>, Finding> {
        self.note_place(&record);
        let Self { file, format, rules, max_q, remarks, .. } = self;
        let is_cut = !record.decoy && record.may_be_cut.is_none() && rules.readers > Readers::Of040;
        match record.q_value.clone().zip(*max_q).filter(|_| is_cut) {
            Some((Ok(q_value), max_q)) if q_value > max_q => {
                remarks.above_max_q += 1;
                return Ok(None);
            }
            Some((Err(fault), _)) => {
                remarks.unreadable_q_values += 1;
                return Err(record.finding(fault));
            }
            _ => {}
        }
        remarks.note_profile(record.acquisition);
        record.into_library_item(*format, rules, file, remarks)
    }

    pub fn warnings(&self) -> Vec<Problem> {
        self.remarks.warnings(&self.file)
    }
}

impl Iterator for Records<'_> {
    type Item = Result<Record, Finding>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut outcome = self.parser.as_mut()?.next_record(self.next_index).transpose();
        if let Some(objection) = self.objection_to_dia(outcome.is_none()) {
            outcome = Some(Err(objection));
        }
        match &mut outcome {
            Some(Ok(_)) if self.next_index == u32::MAX => {
                let excess = Fault::Excess("there are over 4 billion entries".into());
                outcome = Some(Err(Finding::between_entries(excess, None)));
                self.parser = None;
            }
            Some(Ok(record)) => {
                self.next_index += 1;
                record.judge_proteins();
                if record.peaks.ends_in_number {
                    record.warning.get_or_insert(Fault::EndMayBeCut);
                    record.may_be_cut.get_or_insert(Fault::EndMayBeCut);
                }
                if let Some(warning) = &record.warning {
                    self.remarks.list(&self.file, || record.finding(warning.clone()));
                }
                record.acquisition.judge_by_shape(&record.peaks.mz);
            }
            Some(Err(finding)) if !finding.fault.ends_reading() => {}
            _ => self.parser = None,
        }
        outcome
    }
}
