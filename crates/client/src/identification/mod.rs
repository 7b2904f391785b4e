//! The files that `spectramesh identify` writes. The `identify` crate computes what is in them.

mod checkpoint;
mod histogram;
pub(crate) mod html;
mod mzidentml;
mod mztab;
mod pin;
mod ssl;
mod tsv;
mod variants;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::io::{self, BufRead, BufWriter, Write};
use std::path::{Path, PathBuf};

use api::{Assessment, Hit, IdentifyAnswer, PeptideMatch, QValues, SearchRequest, Status, Verdict};
use atomic_write_file::AtomicWriteFile;
use formats::{Acquisition, Composition};
use identify::{Occurrence, Proteins, peptide_key};
use serde::Serialize;
use serde_json::{Value, json};
use spectra::{FragmentTolerance, PrecursorTolerance, SearchOptions};

pub use self::checkpoint::{BatchKey, Checkpoint};
pub use self::variants::{Variant, VariantSearch};
use crate::RunSummary;

const PROTEINS_FILE: &str = "proteins.tsv";
const VARIANTS_FILE: &str = "variants.tsv";

#[derive(Clone, Debug)]
pub struct Settings {
    pub files: Vec<PathBuf>,
    pub fasta: Option<PathBuf>,
    pub fdr: f64,
    /// A request without spectra, and what it resolves to.
    pub request: SearchRequest,
    pub options: SearchOptions,
}

/// What is kept of a query spectrum once it has been searched.
#[derive(Clone, Debug)]
pub struct Scan {
    /// Which of the run's files, and its place among that file's MS2 spectra, both from 0.
    pub file: usize,
    pub place: u32,
    /// Its place among the file's spectra of all MS levels, from 0, and the instrument's number for it.
    pub position: u64,
    pub number: Option<u64>,
    /// What mzTab calls it.
    pub native_id: String,
    pub precursor_mz: f64,
    pub acquisition: Acquisition,
}

struct AssessedScan {
    scan: Scan,
    id: String,
    assessment: Assessment,
    /// The hit behind the assessment's target.
    hit: Option<Hit>,
    /// That of the hit's deposit, as a cell.
    context: String,
    q_values: QValues,
    /// How many of the wanted labs its batch lacked.
    labs_missing: usize,
    /// Those of its batch.
    status: Status,
    stale_members: bool,
}

/// A spectrum with its best match, whether that is to be believed or not.
#[derive(Clone, Copy)]
struct Psm<'a> {
    spectrum: &'a AssessedScan,
    target: &'a PeptideMatch,
    hit: &'a Hit,
}

impl Psm<'_> {
    fn is_identified(&self) -> bool {
        self.spectrum.q_values.identified
    }

    fn is_confident(&self) -> bool {
        self.spectrum.assessment.verdict == Verdict::Confident
    }
}

/// The spectra of one peptide that beat their decoys, best first.
struct Peptide<'a>(Vec<Psm<'a>>);

impl<'a> Peptide<'a> {
    fn best(&self) -> Psm<'a> {
        self.0[0]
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
    spectra: Vec<AssessedScan>,
    proteins: Proteins,
    pub summary: RunSummary,
    pub warnings: Vec<String>,
    /// Set it before the proteins are inferred, so that its peptides get theirs.
    pub variants: Option<VariantSearch>,
}

impl Identification {
    /// `batches` hold one result for each of `scans`, in their order. `unchecked_labs` is as in
    /// [`RunSummary`].
    pub fn new(
        settings: Settings,
        scans: Vec<Scan>,
        batches: impl Iterator<Item = io::Result<IdentifyAnswer>>,
        unchecked_labs: BTreeMap<String, String>,
    ) -> io::Result<Identification> {
        let (mut summary, mut spectra) = (RunSummary::default(), Vec::new());
        let (expected, mut scans) = (scans.len(), scans.into_iter());
        for batch in batches {
            let IdentifyAnswer { mut search, assessments } = batch?;
            if unchecked_labs.keys().any(|lab| search.coverage.covered.contains_key(lab)) {
                search.status = Status::Partial;
            }
            summary.add(&search);
            let (status, stale_members) = (search.status, search.coverage.stale_members);
            let labs_missing = search.coverage.wanted_but_missing().count();
            let results = search.results.into_iter().zip(assessments);
            for ((result, assessment), scan) in results.zip(&mut scans) {
                let peptide = assessment.target.as_ref().map(|target| &target.peptide);
                let hit = result.hits.into_iter().find(|hit| Some(&hit.peptide) == peptide);
                let context = hit.as_ref().and_then(|it| crate::context_of(it, &search.deposits));
                let (id, q_values) = (result.id, QValues::NONE);
                spectra.push(AssessedScan {
                    scan,
                    id,
                    assessment,
                    hit,
                    context: crate::contexts::context_cell(context),
                    q_values,
                    labs_missing,
                    status,
                    stale_members,
                });
            }
        }
        summary.unchecked_labs = unchecked_labs;
        if summary.spectra != expected {
            return Err(io::Error::other(
                "it does not fit the files; pass --restart to search them from the beginning",
            ));
        }

        let winners =
            Vec::from_iter(spectra.iter().filter_map(|each| each.assessment.winner.clone()));
        let competed = spectra.iter_mut().filter(|each| each.assessment.winner.is_some());
        for (spectrum, q_values) in competed.zip(identify::q_values(&winners, settings.fdr)) {
            spectrum.q_values = q_values;
        }
        let run =
            Vec::from_iter(spectra.iter().map(|each| (&each.scan.acquisition, &each.assessment)));
        // With no lab behind them, the results say nothing about the run.
        let warnings = match summary.has_any_lab {
            true => identify::warnings(&run, &settings.options, settings.fdr),
            false => Vec::new(),
        };
        Ok(Identification {
            settings,
            spectra,
            proteins: Proteins::default(),
            summary,
            warnings,
            variants: None,
        })
    }

    /// Groups rest on the identified spectra or, in a run too small to have any, the confident ones.
    pub fn infer_proteins(&mut self, fasta: impl BufRead) -> io::Result<()> {
        let has_identified = self.counts().identified_spectra > 0;
        let mut sequences = BTreeMap::new();
        for psm in self.psms() {
            let is_accepted = if has_identified { psm.is_identified() } else { psm.is_confident() };
            if let Some(sequence) = sequence_of(&psm.target.peptide) {
                *sequences.entry(sequence).or_default() |= is_accepted;
            }
        }
        for variant in self.variants.iter().flat_map(|it| &it.found) {
            sequence_of(&variant.candidate.hit.peptide).map(|it| sequences.entry(it).or_default());
        }
        self.proteins = Proteins::infer(fasta, &sequences)?;
        if !has_identified && !self.proteins.groups.is_empty() {
            self.warnings.push(
                "No spectrum is identified, so the protein groups rest on confident matches. They \
                 are only candidates."
                    .to_owned(),
            );
        }
        let accepted = Vec::from_iter(sequences.iter().filter(|each| *each.1).map(|each| each.0));
        let absent = accepted.iter().filter(|each| !self.proteins.occurrences.contains_key(**each));
        let absent = absent.count();
        if absent * 2 > accepted.len() {
            self.warnings.push(format!(
                "{absent} of {} accepted sequences are in no protein of the file given with --fasta. \
                 Is it of the right organism?",
                accepted.len()
            ));
        }
        Ok(())
    }

    /// The file and the place of each spectrum that has a confident match.
    pub fn confident_places(&self) -> BTreeSet<(usize, u32)> {
        let scans = self.psms().filter(Psm::is_confident).map(|psm| &psm.spectrum.scan);
        scans.map(|scan| (scan.file, scan.place)).collect()
    }

    pub fn counts(&self) -> Counts {
        let is_identified = |each: &&Peptide| each.best().spectrum.q_values.peptide_identified;
        Counts {
            confident_spectra: self.psms().filter(Psm::is_confident).count(),
            confident_q_value: (self.psms().filter(Psm::is_confident))
                .map(|psm| psm.spectrum.q_values.q_value)
                .reduce(f64::max),
            identified_spectra: self.psms().filter(Psm::is_identified).count(),
            identified_peptides: self.peptides().iter().filter(is_identified).count(),
            protein_groups: self.settings.fasta.as_ref().map(|_| self.proteins.groups.len()),
        }
    }

    /// The counts, the coverage, the warnings and the settings. `--as-of` and `--after` read it.
    pub fn to_json(&self) -> Value {
        let mut object = json!(self.summary);
        for (name, count) in json!(self.counts()).as_object().into_iter().flatten() {
            object[name] = count.clone();
        }
        object["warnings"] = json!(self.warnings);
        if let Some(variants) = &self.variants {
            object["variants"] = variants.to_json();
        }
        object["settings"] = self.settings.to_json().into();
        object
    }

    /// No file takes its name before all are whole.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        type Writer = fn(&Identification, &mut dyn Write) -> io::Result<()>;
        let mut outputs: Vec<(&str, Writer)> = vec![
            ("psms.tsv", tsv::psms),
            ("peptides.tsv", tsv::peptides),
            ("results.mztab", mztab::write),
            ("results.ssl", ssl::write),
            ("psms.pin", pin::write),
            ("report.html", html::write),
            ("summary.json", |run, out| writeln!(out, "{}", run.to_json())),
        ];
        let optional: [(bool, &str, Writer); 3] = [
            // The format has no way to say that nothing was found.
            (self.psms().any(|it| it.is_identified()), "results.mzid", mzidentml::write),
            (self.settings.fasta.is_some(), PROTEINS_FILE, tsv::proteins),
            (self.variants.is_some(), VARIANTS_FILE, variants::write),
        ];
        outputs.extend(optional.iter().filter(|it| it.0).map(|&(_, name, write)| (name, write)));
        let mut drafts = Vec::new();
        for (name, write) in outputs {
            let mut out = BufWriter::new(AtomicWriteFile::open(folder.join(name))?);
            write(self, &mut out)?;
            let draft = out.into_inner()?;
            // A full disk may show only now.
            draft.sync_all()?;
            drafts.push(draft);
        }
        // An earlier run's tables would pass for this one's.
        for (is_written, name, _) in optional {
            if !is_written && folder.join(name).exists() {
                fs::remove_file(folder.join(name))?;
            }
        }
        drafts.into_iter().try_for_each(AtomicWriteFile::commit)
    }

    fn psms(&self) -> impl Iterator<Item = Psm<'_>> {
        self.spectra.iter().filter_map(|spectrum| {
            let (target, hit) = (spectrum.assessment.target.as_ref()?, spectrum.hit.as_ref()?);
            Some(Psm { spectrum, target, hit })
        })
    }

    /// Best first.
    fn peptides(&self) -> Vec<Peptide<'_>> {
        let has_won =
            |psm: &Psm| psm.spectrum.assessment.winner.as_ref().is_some_and(|it| !it.decoy);
        let mut psms: Vec<_> = self.psms().filter(has_won).collect();
        psms.sort_by(|a, b| b.target.margin.total_cmp(&a.target.margin));
        let (mut places, mut peptides) = (HashMap::new(), Vec::new());
        for psm in psms {
            let place = *places.entry(peptide_key(&psm.target.peptide)).or_insert(peptides.len());
            if place == peptides.len() {
                peptides.push(Peptide(Vec::new()));
            }
            peptides[place].0.push(psm);
        }
        peptides
    }

    fn occurrences(&self, peptide: &str) -> &[Occurrence] {
        let found = sequence_of(peptide).and_then(|each| self.proteins.occurrences.get(&each));
        found.map_or(&[], Vec::as_slice)
    }

    fn accessions(&self, proteins: impl IntoIterator<Item = usize>) -> Vec<&str> {
        proteins.into_iter().map(|at| self.proteins.proteins[at].accession.as_str()).collect()
    }

    fn proteins_of(&self, peptide: &str) -> Vec<&str> {
        self.accessions(self.occurrences(peptide).iter().map(|each| each.protein))
    }
}

impl Settings {
    /// The fields of [`Settings::to_json`] that are not options of a search.
    pub const OWN_FIELDS: [&str; 5] = ["files", "fasta", "fdr", "confident_margin", "version"];

    /// All that bears on the result, defaults included.
    pub fn to_json(&self) -> serde_json::Map<String, Value> {
        let mut all = json!(SearchRequest { context: None, ..self.request.clone() });
        match self.options.precursor {
            PrecursorTolerance::Ppm(ppm) => all["precursor_ppm"] = ppm.into(),
            PrecursorTolerance::Da(da) => all["precursor_da"] = da.into(),
        }
        match self.options.fragment {
            FragmentTolerance::Ppm(ppm) => all["fragment_ppm"] = ppm.into(),
            FragmentTolerance::Da(da) => all["fragment_da"] = da.into(),
        }
        all["k"] = self.options.k.into();
        all["files"] = self.files.iter().map(|file| file.to_string_lossy()).collect();
        all["fasta"] = self.fasta.as_ref().map(|file| file.to_string_lossy()).into();
        all["fdr"] = self.fdr.into();
        all["confident_margin"] = identify::CONFIDENT_MARGIN.into();
        all["version"] = env!("CARGO_PKG_VERSION").into();
        let mut all = all.as_object().cloned().unwrap_or_default();
        all.remove("spectra");
        all
    }
}

/// As [`Proteins`] spells it.
fn sequence_of(peptide: &str) -> Option<String> {
    Composition::of(peptide).ok().map(|parts| peptide_key(&parts.sequence))
}
