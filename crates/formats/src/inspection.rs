//! What a file holds, and what is wrong with it.

use std::io::Read;
use std::path::Path;

use crate::reader::{Records, open};
use crate::{FileError, Format, PeptideRules, Problem};

const MAX_LISTED_PROBLEMS: usize = 1000;

#[derive(Clone, Debug, PartialEq)]
pub struct Inspection {
    pub format: Format,
    /// Whole MS2 entries, faulty ones included.
    pub spectra: u64,
    /// Those that name a peptide.
    pub annotated: u64,
    pub decoys: u64,
    /// Entries that a deposit would save at their peptide's m/z, and not at the file's precursor.
    pub corrected_precursors: u64,
    /// Sound entries that a deposit would leave out, for their q-values or their ions.
    pub left_out: u64,
    /// The first thousand, and always the one that stopped the reading.
    pub problems: Vec<Problem>,
    pub problem_count: u64,
    /// Oddities in entries that are usable all the same.
    pub warnings: Vec<Problem>,
    /// Whether the file was read to a clean end.
    pub whole: bool,
}

/// Reads a whole file. An entry that names a peptide is held to a library's rules, any other to a query's.
pub fn inspect(path: &Path, rules: PeptideRules) -> Result<Inspection, FileError> {
    Inspection::by_rules(open(path)?, &path.display().to_string(), rules)
}

impl Inspection {
    pub fn of(source: impl Read + Send, file_name: &str) -> Result<Self, FileError> {
        Self::by_rules(source, file_name, PeptideRules::default())
    }

    fn by_rules(
        source: impl Read + Send,
        file_name: &str,
        rules: PeptideRules,
    ) -> Result<Self, FileError> {
        let mut records = Records::open(source, file_name)?;
        records.set_rules(rules);
        let format = records.format;
        let mut found = Self {
            format,
            spectra: 0,
            annotated: 0,
            decoys: 0,
            corrected_precursors: 0,
            left_out: 0,
            problems: Vec::new(),
            problem_count: 0,
            warnings: Vec::new(),
            whole: true,
        };
        while let Some(record) = records.next() {
            let verdict = record.and_then(|record| {
                found.spectra += 1;
                found.annotated += u64::from(record.peptide.is_some());
                found.decoys += u64::from(record.decoy);
                if record.peptide.is_none()
                    && matches!(format, Format::Mgf | Format::MzMl | Format::MzXml)
                {
                    records.query(record).map(drop)
                } else {
                    records.library_item(record).map(drop)
                }
            });
            if let Err(finding) = verdict {
                found.problem_count += 1;
                found.whole = !finding.fault.ends_reading();
                if !found.whole || found.problems.len() < MAX_LISTED_PROBLEMS {
                    found.problems.push(finding.in_file(file_name));
                }
            }
        }
        Ok(Self {
            warnings: records.warnings(),
            corrected_precursors: records.remarks.corrected_precursors,
            left_out: records.remarks.left_out(),
            ..found
        })
    }
}
