//! An entry as a file gives it, and what makes it fit for a query or a library.

use spectra::{Entry, Spectrum, Trace};

use crate::fields::{self, Charge, QValue};
use crate::numbered_names::NumberedName;
use crate::peak_list::PeakList;
use crate::peptide::{FixedModification, Peptide, PeptideError, rival_in_entry};
use crate::problem::{Fault, Finding};
use crate::protein_fields::ProteinFields;
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::reference::labelled_scan;
use crate::remarks::Remarks;
use crate::text::excerpt;
use crate::{Acquisition, Format};

/// The cut for the matches of a run and the entries of a library, unless the curator names another.
pub const DEFAULT_MAX_Q: f64 = 0.01;

#[derive(Clone, Debug, PartialEq)]
pub struct NamedSpectrum {
    /// The MGF title, mzML id or library name; `index=N` where there is none.
    pub id: String,
    /// The spectrum's place among the file's MS2 entries, from 0.
    pub index: u32,
    /// Its place among the spectra of all MS levels, from 0.
    pub position: u64,
    /// As mzTab's `spectra_ref` names it: the id of mzML, mzXML's `scan=N`, or else `index=` and its position.
    pub native_id: String,
    /// The instrument's number for it, if the file gives one, or the title clearly does.
    pub scan: Option<u64>,
    pub spectrum: Spectrum,
    pub acquisition: Acquisition,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LibraryItem {
    Entry(Entry),
    /// Only by the rule [`keeps_unidentified`](PeptideRules::keeps_unidentified).
    Unidentified {
        index: u32,
        spectrum: Spectrum,
    },
    /// Marked as a decoy: to be left out, and reported.
    Decoy {
        index: u32,
    },
}

/// How a library's peptides are taken.
#[derive(Clone, Debug, Default)]
pub struct PeptideRules {
    /// Added to every site of theirs on which the file has nothing.
    pub fixed: Vec<FixedModification>,
    /// Reads `TMT` as TMT6plex, and adds to the N-terminus what the precursor proves it to lack.
    pub is_massive_kb: bool,
    /// A library that is open keeps the readers that it was opened with.
    pub readers: Readers,
    /// A spectrum that has no accepted match is an item too, and a DIA run is refused.
    pub keeps_unidentified: bool,
    /// Takes a peptide whatever its precursor.
    #[cfg(feature = "any-mass")]
    pub any_mass: bool,
}

impl PeptideRules {
    pub fn with_fixed(fixed: Vec<FixedModification>) -> PeptideRules {
        PeptideRules { fixed, ..PeptideRules::default() }
    }

    pub(crate) fn checks_masses(&self) -> bool {
        #[cfg(feature = "any-mass")]
        if self.any_mass {
            return false;
        }
        true
    }
}

/// One format's parser. An `Err` is a fault outside any whole entry.
pub(crate) trait Parser: Send {
    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding>;

    /// If entries may be in a second file.
    fn warning_of_a_log(&self) -> Option<Fault> {
        None
    }

    /// The file is known to count the positions of modifications from 0.
    fn count_sites_from_zero(&mut self) {}
}

/// A whole entry, sound or faulty.
#[derive(Debug, Default)]
pub(crate) struct Record {
    pub index: u32,
    pub line: Option<u64>,
    pub title: Option<String>,
    /// The place among spectra of all MS levels, in a file that has several.
    pub position: Option<u64>,
    /// MGF's `SCANS`.
    pub scan: Option<u64>,
    pub precursor_mz: Option<f64>,
    pub charge: Charge,
    pub peaks: PeakList,
    pub acquisition: Acquisition,
    /// `None` when the entry names no peptide. A fault here does not matter to a query.
    pub peptide: Option<Result<Peptide, Fault>>,
    pub usi: Option<String>,
    /// That of the scan from which a command has converted it.
    pub stated_trace: Option<Trace>,
    /// Of the match that the entry was made from.
    pub q_value: Option<QValue>,
    pub decoy: bool,
    pub may_be_decoy: bool,
    /// A decoy mark that was not understood. The entry can be searched, but not deposited.
    pub unclear_mark: Option<Fault>,
    pub proteins: ProteinFields,
    /// The first fault that spoils the entry for any use, and its line.
    pub fault: Option<(Fault, Option<u64>)>,
    /// Why the file's end may have cut its peaks short. It can be searched, but not deposited.
    pub may_be_cut: Option<Fault>,
    /// The second revision of the readers made something else of this entry, or may have. So a
    /// deposit that has no digest of its entries cannot be restored from this file.
    pub is_read_anew: bool,
    /// The file has the peptide in its canonical spelling.
    pub is_verbatim: bool,
    /// An oddity that leaves the entry usable.
    pub warning: Option<Fault>,
}

impl Record {
    pub fn starting_at(index: u32, line: u64) -> Self {
        Self { index, line: Some(line), peaks: PeakList::with_room(), ..Self::default() }
    }

    /// Keeps the first fault. Parsing goes on, to find where the entry ends.
    #[inline]
    pub fn note(&mut self, outcome: Result<(), Fault>, line: Option<u64>) {
        if let Err(fault) = outcome {
            self.fault.get_or_insert((fault, line));
        }
    }

    /// Takes one more statement of the peptide. Saying the same again is no ambiguity.
    pub fn add_peptide(&mut self, text: &str, parsed: Result<Peptide, PeptideError>) {
        self.is_verbatim = parsed.as_ref().is_ok_and(|peptide| peptide.proforma() == text);
        self.add_reading(parsed.map_err(|error| peptide_fault(text, error)));
    }

    pub fn add_reading(&mut self, parsed: Result<Peptide, Fault>) {
        match &self.peptide {
            None => self.peptide = Some(parsed),
            Some(earlier) if *earlier == parsed => {}
            Some(_) => self.peptide = Some(Err(Fault::SeveralPeptides)),
        }
    }

    /// For after the last line of its peaks.
    pub fn end_peaks(&mut self, announced: Option<usize>, readers: Readers) {
        if readers > Readers::Of040 {
            let outcome = self.peaks.take_further_pairs(announced);
            self.note(outcome, None);
        }
    }

    pub fn add_proteins(&mut self, proteins: Proteins) {
        self.decoy |= proteins == Proteins::Decoy;
        self.may_be_decoy |= proteins == Proteins::InDoubt;
        self.is_read_anew |= self.may_be_decoy;
    }

    /// Takes the value of a field called `decoy`.
    pub fn add_decoy_mark(&mut self, mark: &[u8], readers: Readers) {
        match fields::marks_a_decoy(mark, readers) {
            Ok(decoy) => self.decoy |= decoy,
            Err(fault) => self.unclear_mark = Some(fault),
        }
    }

    /// Of several, the last counts.
    pub fn add_q_value(&mut self, text: &[u8]) {
        self.q_value = fields::q_value(text).or(self.q_value.take());
    }

    /// For when all its fields have been read.
    pub fn judge_proteins(&mut self) {
        match self.proteins.verdict() {
            Ok(verdict) => self.add_proteins(verdict),
            // Like a fault of its peptide, this does not matter to a query.
            Err(fault) => self.peptide = Some(Err(fault)),
        }
    }

    /// The number that the file calls a scan.
    pub fn stated_scan(&self) -> Option<u64> {
        self.scan.or_else(|| labelled_scan(self.title.as_deref()?))
    }

    /// Its title, if that is all that may give it a scan.
    pub fn numbered_name(&self) -> Option<NumberedName> {
        NumberedName::parse(self.title.as_deref().filter(|_| self.stated_scan().is_none())?)
    }

    /// The instrument's number for it, if the file gives one, or the title clearly does.
    pub fn clear_scan(&self) -> Option<u64> {
        let name = || self.numbered_name().filter(|name| name.is_clear(self.charge));
        self.stated_scan().or_else(|| Some(name()?.scan))
    }

    pub fn position_in_file(&self) -> u64 {
        self.position.unwrap_or(self.index.into())
    }

    pub fn sound_peptide(&self) -> Option<&Peptide> {
        self.peptide.as_ref()?.as_ref().ok()
    }

    /// The charge in the peptide's notation, such as `PEPK/2`.
    pub fn peptide_charge(&self) -> Charge {
        self.sound_peptide().and_then(Peptide::charge).map_or(Charge::Unstated, Charge::One)
    }

    pub fn finding(&self, fault: Fault) -> Finding {
        let title = self.title.as_ref().map(excerpt);
        Finding { fault, entry: Some(self.index), title, line: self.line }
    }

    /// Names this entry as the one in which reading stopped.
    pub fn interrupted_by(&self, stop: Finding) -> Finding {
        Finding { line: stop.line, ..self.finding(stop.fault) }
    }

    pub fn into_query(mut self, format: Format) -> Result<NamedSpectrum, Finding> {
        let spectrum = self.take_spectrum(format)?;
        let (index, position) = (self.index, self.position_in_file());
        let scan = self.clear_scan();
        let has_native_ids = matches!(format, Format::MzMl | Format::MzXml);
        let native_id = self.title.as_ref().filter(|id| has_native_ids && !id.trim().is_empty());
        let native_id = native_id.cloned().unwrap_or_else(|| format!("index={position}"));
        let id = self.title.unwrap_or_else(|| format!("index={index}"));
        Ok(NamedSpectrum {
            id,
            index,
            position,
            native_id,
            scan,
            spectrum,
            acquisition: self.acquisition,
        })
    }

    /// Nothing if it is surely a whole target.
    pub fn as_decoy(&mut self) -> Result<Option<LibraryItem>, Finding> {
        // A decoy too, since the entries that were to follow it are lost.
        if let Some(fault) = self.may_be_cut.take() {
            return Err(self.finding(fault));
        }
        if self.decoy {
            return Ok(Some(LibraryItem::Decoy { index: self.index }));
        }
        if let Some(fault) = self.unclear_mark.take() {
            return Err(self.finding(fault));
        }
        if self.may_be_decoy {
            return Err(self.finding(Fault::MayBeDecoy));
        }
        Ok(None)
    }

    /// Nothing if its ions show another form of its peptide.
    pub fn into_library_item(
        mut self,
        format: Format,
        rules: &PeptideRules,
        file: &str,
        remarks: &mut Remarks,
    ) -> Result<Option<LibraryItem>, Finding> {
        let index = self.index;
        if let Some(decoy) = self.as_decoy()? {
            return Ok(Some(decoy));
        }
        let mut spectrum = self.take_spectrum(format)?;
        let peptide = self.peptide.take().unwrap_or(Err(Fault::NoPeptide(format.peptide_field())));
        let peptide = peptide.map_err(|fault| self.finding(fault))?;
        let charge = spectrum.charge.ok_or_else(|| self.finding(Fault::NoSingleCharge))?;
        let peptide =
            peptide.best_reading(|it| it.miss(spectrum.precursor_mz, charge, &rules.fixed));
        let peptide = peptide.with_fixed(&rules.fixed);
        let peptide = peptide.and_then(|it| match rules.is_massive_kb {
            true => it.with_proven_tags(spectrum.precursor_mz, charge, rules.readers),
            false => Ok(it),
        });
        let peptide = peptide.map_err(|error| self.finding(Fault::WithFixed(error)))?;
        if self.usi.as_ref().is_some_and(|usi| usi.len() > Entry::MAX_USI_BYTES) {
            return Err(self.finding(Fault::LongUsi));
        }
        let name = || excerpt(peptide.proforma());
        let is_current = rules.readers > Readers::Of040;
        if is_current && !peptide.has_known_residue() {
            return Err(self.finding(Fault::NoKnownResidue(name())));
        } else if peptide.has_hidden_mass() {
            remarks.list(file, || self.finding(Fault::HiddenMass(name())));
        } else if rules.checks_masses() {
            if let Some(mismatch) = peptide.mismatch(spectrum.precursor_mz, charge) {
                return Err(self.finding(Fault::Mass { peptide: name(), mismatch }));
            }
            if is_current
                && let Some(own_mz) = peptide.mz_in_place_of(spectrum.precursor_mz, charge)
            {
                if let Some(rival) = rival_in_entry(&peptide, &spectrum, charge) {
                    remarks.other_forms += 1;
                    remarks
                        .list(file, || self.finding(Fault::OtherForm { peptide: name(), rival }));
                    return Ok(None);
                }
                remarks.corrected_precursors += 1;
                spectrum.precursor_mz = own_mz;
                spectrum.validate().map_err(|invalid| self.finding(invalid.into()))?;
            }
        }
        let usi = self.usi.filter(|usi| !usi.is_empty());
        Ok(Some(LibraryItem::Entry(Entry {
            index,
            peptide: peptide.into_proforma(),
            usi,
            spectrum,
        })))
    }

    fn take_spectrum(&mut self, format: Format) -> Result<Spectrum, Finding> {
        if let Some((fault, line)) = self.fault.take() {
            return Err(Finding { line: line.or(self.line), ..self.finding(fault) });
        }
        let Some(precursor_mz) = self.precursor_mz else {
            return Err(self.finding(Fault::NoPrecursor(format.precursor_field())));
        };
        let PeakList { mz, intensity, .. } = std::mem::take(&mut self.peaks);
        let spectrum = Spectrum { precursor_mz, charge: self.charge.known(), mz, intensity };
        spectrum.validate().map_err(|invalid| self.finding(invalid.into()))?;
        Ok(spectrum)
    }
}

pub(crate) fn peptide_fault(text: &str, error: PeptideError) -> Fault {
    match error {
        PeptideError::Several => Fault::SeveralPeptides,
        error => Fault::Peptide { text: excerpt(text), error },
    }
}
