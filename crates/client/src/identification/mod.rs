//! The files that `spectramesh identify` writes. The `identify` crate computes what is in them.

mod checkpoint;
mod copies;
mod files;
mod heat_map;
mod histogram;
#[cfg(feature = "native")]
mod holdings;
mod html;
pub(crate) mod markup;
mod merging;
mod mzidentml;
mod mztab;
mod outputs;
mod packed;
mod pin;
mod proteins;
mod psm_utils;
mod reach;
mod reference;
mod samples;
mod saved;
mod searched;
mod settings;
mod ssl;
mod study;
mod tables;
mod writing;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use api::{Assessment, Hit, IdentifyAnswer, PeptideMatch, QValues, Status, Verdict};
use formats::{Acquisition, NamedSpectrum};
use identify::{Occurrence, Proteins, Sample, peptide_key};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::checkpoint::{BatchKey, Checkpoint};
pub use self::copies::{Marks, refuse_copies};
pub use self::files::FileCounts;
use self::merging::CoverageDifferences;
pub use self::merging::MergeOptions;
pub use self::packed::Packed;
use self::packed::{AcquisitionFields, WholeHit};
use self::reference::Reference;
pub use self::reference::{ProteinFiles, open_fasta};
pub use self::searched::Searched;
pub use self::settings::Settings;
pub use self::study::State;
use self::study::Study;
pub use self::writing::{Contents, Table};
use crate::{RunSummary, VariantSearch};

/// What is kept of a query spectrum once it has been searched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// Which of the run's files, and its place among that file's MS2 spectra, both from 0.
    pub file: usize,
    pub place: u32,
    /// Its place among the file's spectra of all MS levels, from 0, and the instrument's number for it.
    pub position: u64,
    pub number: Option<u64>,
    /// That of its file.
    #[serde(with = "packed::FormatVariants")]
    pub format: formats::Format,
    /// What mzTab calls it. Empty if its place in its file is not known.
    pub native_id: String,
    pub precursor_mz: f64,
    #[serde(with = "AcquisitionFields")]
    pub acquisition: Acquisition,
    /// 0.5.0 did not save it.
    #[serde(default)]
    pub has_reporter_ions: bool,
}

impl Scan {
    pub fn of(file: usize, format: formats::Format, entry: &NamedSpectrum) -> Scan {
        Scan {
            file,
            format,
            place: entry.index,
            position: entry.position,
            number: entry.scan,
            native_id: entry.native_id.clone(),
            precursor_mz: entry.spectrum.precursor_mz,
            acquisition: entry.acquisition,
            has_reporter_ions: identify::has_reporter_ions(&entry.spectrum.mz),
        }
    }

    /// For a spectrum that was given apart from its file, at this `place` among others. If the file
    /// has a `name`, only an `id` with a scan number tells where in it the spectrum is.
    pub fn of_stray(
        (file, name): (usize, Option<&str>),
        place: u32,
        id: &str,
        spectrum: &spectra::Spectrum,
        acquisition: Acquisition,
    ) -> Scan {
        let is_native = id
            .split(' ')
            .all(|it| it.split_once('=').is_some_and(|it| it.1.parse::<u64>().is_ok()));
        let number = id.split(' ').find_map(|it| it.strip_prefix("scan=")?.parse().ok());
        let number = number.filter(|_| is_native && name.is_some());
        let native_id = match (name, number) {
            (None, _) => format!("index={place}"),
            (_, Some(_)) => id.to_owned(),
            (_, None) => String::new(),
        };
        let format = if number.is_some() { formats::Format::MzMl } else { formats::Format::Mgf };
        let (position, precursor_mz) = (place.into(), spectrum.precursor_mz);
        let has_reporter_ions = identify::has_reporter_ions(&spectrum.mz);
        Scan {
            file,
            place,
            position,
            number,
            format,
            native_id,
            precursor_mz,
            acquisition,
            has_reporter_ions,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct AssessedScan {
    scan: Scan,
    id: String,
    assessment: Assessment,
    /// That of the hit's deposit, as a cell.
    context: String,
    #[serde(skip, default = "no_q_values")]
    q_values: QValues,
    /// How many of the wanted labs its batch lacked.
    labs_missing: usize,
    /// Those of its batch.
    status: Status,
    stale_members: bool,
}

fn no_q_values() -> QValues {
    QValues::NONE
}

/// A spectrum with its best match, whether that is to be believed or not.
#[derive(Clone)]
struct Psm {
    spectrum: AssessedScan,
    target: PeptideMatch,
    hit: Hit,
}

impl Psm {
    fn is_confident(&self) -> bool {
        self.spectrum.assessment.verdict == Verdict::Confident
    }
}

/// The spectra of one peptide that beat their decoys, best first.
struct Peptide(Vec<Psm>);

impl Peptide {
    fn best(&self) -> &Psm {
        &self.0[0]
    }

    fn labs(&self) -> String {
        let believed = self.0.iter().filter(|psm| psm.is_confident() == self.best().is_confident());
        let labs: BTreeSet<&str> = believed.map(|psm| psm.hit.lab.as_str()).collect();
        Vec::from_iter(labs).join(";")
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Counts {
    pub confident_spectra: usize,
    /// The share of them that the decoys estimate to be wrong. `None` if there are none.
    pub confident_q_value: Option<f64>,
    pub identified_spectra: usize,
    pub identified_peptides: usize,
    /// `None` without a FASTA file.
    pub protein_groups: Option<usize>,
}

/// A whole run, with its q-values.
pub struct Identification {
    pub settings: Settings,
    /// Each with the hit behind its assessment's target.
    spectra: Packed<(AssessedScan, Option<WholeHit>)>,
    /// One for each of `spectra`. They are asked for so often that they are not packed.
    standings: Vec<QValues>,
    /// One for each of the settings' files.
    pub files: Vec<FileCounts>,
    /// The places in `spectra` of each [`Peptide`], best first.
    peptides: Vec<Vec<u32>>,
    proteins: Proteins,
    /// `None` without a FASTA file.
    reference: Option<Reference>,
    /// One for each file.
    samples: Vec<Sample>,
    study: Study,
    /// One for each file, by which a merge knows a copy.
    pub marks: Vec<Marks>,
    labs_with_nameless_hits: BTreeSet<String>,
    coverage_differences: CoverageDifferences,
    /// Those of the warnings that a merge could not find again.
    notes: Vec<String>,
    pub summary: RunSummary,
    pub warnings: Vec<String>,
    /// Set it before the proteins are inferred, so that its peptides get theirs.
    pub variants: Option<VariantSearch>,
    /// A lab went missing after the rows were made, so none of them is known to be complete.
    has_unchecked_rows: bool,
}

impl Identification {
    /// `batches` hold one result for each of `scans`, in their order. `unchecked_labs` is as in
    /// [`RunSummary`].
    pub fn new(
        settings: Settings,
        scans: Packed<Scan>,
        batches: impl Iterator<Item = io::Result<IdentifyAnswer>>,
        unchecked_labs: BTreeMap<String, String>,
    ) -> io::Result<Identification> {
        let mut searched = Searched::new(settings.files.len(), unchecked_labs);
        let (expected, mut scans) = (scans.len(), scans.drain());
        for batch in batches {
            searched.add(batch?, &mut scans);
        }
        if searched.summary.spectra != expected {
            return Err(io::Error::other(
                "it does not fit the files; pass --restart to search them from the beginning",
            ));
        }
        Ok(Identification::judge(settings, searched))
    }

    /// Counts the q-values.
    pub fn judge(settings: Settings, searched: Searched) -> Identification {
        let Searched { spectra, files: own, competed, labs_with_nameless_hits, summary } = searched;
        let winners = Vec::from_iter(own.iter().map(|it| &it.winners[..]));
        let mut standings = vec![QValues::NONE; spectra.len()];
        for (&place, own) in competed.iter().zip(identify::pooled_q_values(&winners, settings.fdr))
        {
            standings[place as usize] = own;
        }
        let (mut files, mut first) = (Vec::new(), 0);
        for (path, file) in settings.files.iter().zip(&own) {
            files.push(FileCounts::new(path, first..first + file.spectra, file, &standings));
            first += file.spectra;
        }
        let mut run = Identification {
            settings,
            spectra,
            standings,
            files,
            peptides: group_by_peptide(&winners, &competed),
            proteins: Proteins::default(),
            reference: None,
            samples: winners.iter().map(|it| Sample::of(it)).collect(),
            study: Study::default(),
            marks: Vec::new(),
            labs_with_nameless_hits,
            coverage_differences: CoverageDifferences::new(),
            notes: Vec::new(),
            summary,
            warnings: Vec::new(),
            variants: None,
            has_unchecked_rows: false,
        };
        // With no lab behind them, the results say nothing about the run.
        if run.summary.has_any_lab {
            run.warnings = run.warnings_of_files();
            if run.settings.request.filter.is_some() && run.psms().next().is_none() {
                run.warnings.retain(|it| !it.ends_with(identify::PERHAPS_AN_ION_TRAP));
                run.warnings.insert(0, crate::FILTER_HINT.to_owned());
            }
            run.warnings.extend(identify::rate_warnings(&run.standings, run.settings.fdr));
            run.warnings.extend(identify::nameless_warning(run.labs_with_nameless_hits.clone()));
        }
        run
    }

    /// Adds a warning about how the run was searched.
    pub fn note(&mut self, warning: String) {
        self.notes.push(warning.clone());
        self.warnings.push(warning);
    }

    /// Warns if the files for other tools cannot say where some identified spectra are.
    pub fn note_strays(&mut self) {
        if let count @ 1.. =
            self.identified().filter(|it| it.spectrum.scan.native_id.is_empty()).count()
        {
            self.note(format!(
                "{count} identified spectra have no id such as `scan=7`, so their places in their \
                 files are not known. results.ssl leaves them out, and results.mztab and results.mzid \
                 do not point to them. Give the files themselves to get those."
            ));
        }
    }

    /// Takes in the labs that a later check for withdrawals lacked, each with its reason.
    pub fn note_unchecked(&mut self, labs: BTreeMap<String, String>) {
        for (lab, reason) in labs {
            self.has_unchecked_rows |= self.summary.unchecked_labs.insert(lab, reason).is_none();
            self.summary.status = Status::Partial;
        }
    }

    /// One for each spectrum, in the order of the files.
    pub fn q_values(&self) -> &[QValues] {
        &self.standings
    }

    /// The file and the place of each spectrum that has a confident match.
    pub fn confident_places(&self) -> BTreeSet<(usize, u32)> {
        let scans = self.confident().map(|psm| psm.spectrum.scan);
        scans.map(|scan| (scan.file, scan.place)).collect()
    }

    pub fn counts(&self) -> Counts {
        let is_identified = |each: &&Vec<u32>| self.standings[each[0] as usize].peptide_identified;
        let confident = || self.standings.iter().filter(|each| each.confident);
        Counts {
            confident_spectra: confident().count(),
            confident_q_value: confident().map(|each| each.q_value).reduce(f64::max),
            identified_spectra: self.standings.iter().filter(|each| each.identified).count(),
            identified_peptides: self.peptides.iter().filter(is_identified).count(),
            protein_groups: self.settings.fasta.as_ref().map(|_| self.proteins.groups.len()),
        }
    }

    /// The counts, the coverage, the warnings and the settings. `--as-of` and `--after` read it.
    pub fn to_json(&self) -> Value {
        let mut object = json!(self.summary);
        for (name, count) in json!(self.counts()).as_object().into_iter().flatten() {
            object[name] = count.clone();
        }
        object["protein_specificity"] =
            json!(self.settings.fasta.as_ref().map(|_| self.specificity()));
        object["files"] = json!(self.files);
        object["warnings"] = json!(self.warnings);
        if let Some(variants) = &self.variants {
            object["variants"] = variants.to_json();
        }
        if !self.coverage_differences.is_empty() {
            object["coverage_differences"] = json!(self.coverage_differences);
        }
        object["settings"] = self.settings.to_json().into();
        object
    }

    fn spectra(&self) -> impl Iterator<Item = AssessedScan> {
        (0..self.spectra.len()).map(|place| self.unpack(place).0)
    }

    fn psms(&self) -> impl Iterator<Item = Psm> {
        self.psms_that(|_| true)
    }

    fn confident(&self) -> impl Iterator<Item = Psm> {
        self.psms_that(|standing| standing.confident)
    }

    fn identified(&self) -> impl Iterator<Item = Psm> {
        self.psms_that(|standing| standing.identified)
    }

    fn psms_that(&self, is_wanted: fn(&QValues) -> bool) -> impl Iterator<Item = Psm> {
        let wanted = self.standings.iter().enumerate().filter(move |each| is_wanted(each.1));
        wanted.filter_map(|(place, _)| self.psm(place))
    }

    /// Best first.
    fn peptides(&self) -> impl Iterator<Item = Peptide> {
        let psm = |&place: &u32| self.psm(place as usize);
        self.peptides.iter().map(move |places| Peptide(places.iter().filter_map(psm).collect()))
    }

    fn psm(&self, place: usize) -> Option<Psm> {
        let (spectrum, hit) = self.unpack(place);
        Some(Psm { target: spectrum.assessment.target.clone()?, hit: hit?.0, spectrum })
    }

    fn unpack(&self, place: usize) -> (AssessedScan, Option<WholeHit>) {
        let (mut spectrum, hit) = self.record(place);
        spectrum.q_values = self.standings[place];
        if spectrum.assessment.verdict == Verdict::Confident && !spectrum.q_values.confident {
            spectrum.assessment.verdict = Verdict::Weak;
        }
        (spectrum, hit)
    }

    /// As it was searched, before the q-values were counted.
    fn record(&self, place: usize) -> (AssessedScan, Option<WholeHit>) {
        let (mut spectrum, hit) = self.spectra.get(place);
        if self.has_unchecked_rows {
            spectrum.status = Status::Partial;
        }
        (spectrum, hit)
    }

    fn occurrences(&self, peptide: &str) -> &[Occurrence] {
        self.proteins.occurrences_of(peptide)
    }

    fn accessions(&self, proteins: impl IntoIterator<Item = usize>) -> Vec<&str> {
        proteins.into_iter().map(|at| self.proteins.proteins[at].accession.as_str()).collect()
    }

    fn proteins_of(&self, peptide: &str) -> Vec<&str> {
        self.proteins.accessions_of(peptide)
    }
}

/// The `places` of the targets among `winners`, by peptide, and the best first.
fn group_by_peptide(winners: &[&[api::Winner]], places: &[u32]) -> Vec<Vec<u32>> {
    let mut targets =
        Vec::from_iter(winners.iter().copied().flatten().zip(places).filter(|each| !each.0.decoy));
    targets.sort_by(|a, b| b.0.margin.total_cmp(&a.0.margin));
    let (mut numbers, mut peptides) = (HashMap::new(), Vec::new());
    for (winner, &place) in targets {
        let number = *numbers.entry(peptide_key(&winner.peptide)).or_insert(peptides.len());
        if number == peptides.len() {
            peptides.push(Vec::new());
        }
        peptides[number].push(place);
    }
    peptides
}
