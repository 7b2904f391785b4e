//! What each search engine calls its columns, and how it writes a peptide.

use super::role::Role::{self, *};
use crate::peptide::Notation;
use crate::readers::Readers;
use crate::sheet::Header;

/// Names are folded. Blanks part those that mean the same, in order of preference.
pub(super) struct Dialect {
    /// A table that has all these columns is this engine's.
    required: &'static [&'static str],
    /// Any other role goes by its names in [`OURS`].
    pub columns: &'static [(Role, &'static str)],
    pub notation: Notation,
}

/// Any table may have these. A remark may name modifications, but is not read.
pub(super) const OURS: Dialect = Dialect {
    required: &[],
    columns: &[
        (Title, "spectraref title spectrumtitle"),
        (TitleOrScan, "spectrum spectrumid"),
        (Scan, "scan scannr scannum scannumber"),
        (Id, "psmid specid"),
        (Peptide, "proforma peptidoform fullsequence modifiedsequence modifiedpeptide"),
        (PlainPeptide, "peptide sequence seq"),
        (Modifications, "assignedmodifications modifications modification mods modificationinfo"),
        (Remarks, "modificationinfo variablemodifications variablemods ptms ptm"),
        (Names, "ptms ptm variablemodifications variablemods"),
        (Validation, "validation validated"),
        (Confidence, "confidence"),
        (Charge, "charge precursorcharge z"),
        (Mz, "precursormz expmasstocharge observedmz spectrumprecursormz precursor mz"),
        (CalculatedMass, "calculatedmass"),
        (QValue, "qvalue spectrumq psmqvalue percolatorqvalue mokapotqvalue q fdr"),
        (Rank, "rank hitrank combinedpvaluerank resevrank xcorrrank"),
        (
            Decoy,
            "optglobalcvms1002217decoypeptide isdecoy decoy reverse targetdecoy \
             decoycontaminanttarget optglobalisdecoy optglobaldecoy optglobaltargetdecoy",
        ),
        (Label, "label"),
        (
            Proteins,
            "proteins protein proteinids proteinid accession proteinaccessions leadingrazorprotein",
        ),
        (Run, "run filename specfile spectrumfile rawfile file"),
        (RunNumber, "fileidx"),
    ],
    notation: Notation::Ours,
};

const MZTAB: Dialect = Dialect {
    required: &["spectraref"],
    columns: &[
        (Peptide, "optglobalcvms1003169proformapeptidoformsequence"),
        (CalculatedMz, "calcmasstocharge"),
        (QValue, "optglobalqvalue optglobalcvms1002354psmlevelqvalue"),
        (Rank, "optglobalrank"),
    ],
    notation: Notation::Ours,
};

const MAXQUANT: Dialect = Dialect {
    required: &["rawfile", "modifiedsequence", "scannumber msmsscannumber"],
    columns: &[
        (Scan, "scannumber msmsscannumber"),
        (CalculatedMass, "mass"),
        (LabelState, "labelingstate"),
        (Identified, "identified"),
    ],
    notation: Notation::MaxQuant,
};

const FRAGPIPE: Dialect = Dialect {
    required: &["spectrum", "peptide", "assignedmodifications"],
    columns: &[
        (CalculatedMass, "calculatedpeptidemass"),
        (ObservedShift, "observedmodifications"),
        (DeltaMass, "deltamass"),
        (Probability, "probability"),
    ],
    notation: Notation::FragPipe,
};

const MSFRAGGER: Dialect = Dialect {
    required: &["scannum scanid", "hitrank", "modificationinfo modifications"],
    columns: &[
        (Scan, "scannum scanid"),
        (Mass, "precursorneutralmass"),
        (CalculatedMass, "calcneutralpepmass"),
        (DeltaMass, "massdiff"),
    ],
    notation: Notation::Ours,
};

const SAGE: Dialect = Dialect {
    required: &["scannr", "filename", "calcmass", "spectrumq"],
    columns: &[(TitleOrScan, "scannr"), (Mass, "expmass"), (CalculatedMass, "calcmass")],
    notation: Notation::Ours,
};

const COMET: Dialect = Dialect {
    required: &["scan", "expneutralmass", "calcneutralmass"],
    columns: &[
        (PlainPeptide, "plainpeptide"),
        (Mass, "expneutralmass"),
        (CalculatedMass, "calcneutralmass"),
    ],
    notation: Notation::Comet,
};

const CRUX: Dialect = Dialect {
    required: &["scan", "spectrumprecursormz", "sequence"],
    columns: &[
        (CalculatedMass, "peptidemass"),
        (QValue, "percolatorqvalue tdcqvalue mixmaxqvalue qrankerqvalue decoyqvaluexcorr"),
    ],
    notation: Notation::Ours,
};

const METAMORPHEUS: Dialect = Dialect {
    required: &["filename", "scannumber", "fullsequence", "basesequence"],
    columns: &[
        (Modifications, ""),
        (CalculatedMass, "peptidemonoisotopicmass monoisotopicmass"),
        (Decoy, "decoycontaminanttarget"),
    ],
    notation: Notation::MetaMorpheus,
};

const DISCOVERER: Dialect = Dialect {
    required: &["firstscan", "annotatedsequence sequence", "modifications"],
    columns: &[
        (Scan, "firstscan"),
        (Peptide, "annotatedsequence"),
        (Mz, "mzda"),
        (CalculatedMh, "theomhda"),
        (Proteins, "proteinaccessions proteingroupaccessions"),
        (Verdict, "psmambiguity"),
    ],
    notation: Notation::Discoverer,
};

const PEAKS: Dialect = Dialect {
    required: &["scan", "peptide", "mass", "10lgp alc"],
    columns: &[(Remarks, ""), (CalculatedMass, "mass"), (Run, "sourcefile")],
    notation: Notation::Peaks,
};

const PEPTIDESHAKER: Dialect = Dialect {
    required: &[
        "spectrumtitle spectrumscannumber",
        "sequence modifiedsequence",
        "identificationcharge",
    ],
    columns: &[
        (Scan, "spectrumscannumber"),
        (Modifications, "variablemodifications"),
        (FixedModifications, "fixedmodifications"),
        (Charge, "identificationcharge"),
        (CalculatedMass, "theoreticalmass"),
    ],
    notation: Notation::PeptideShaker,
};

/// It has our names, and is known only so that its `SpecID` does not make it Percolator's.
const MSGF: Dialect = Dialect {
    required: &["specfile", "specid", "scannum"],
    columns: &[],
    notation: Notation::Ours,
};

/// Its input and its results, and mokapot's. `CalcMass` may be a mass, an MH+ or an m/z.
const PERCOLATOR: Dialect = Dialect {
    required: &["psmid specid scannr", "psmid specid label"],
    columns: &[(Remarks, ""), (Rescored, "score mokapotscore")],
    notation: Notation::Percolator,
};

/// The PIN of `spectramesh identify`, in which the evidence decides between a target and its decoy.
const OUR_PIN: Dialect = Dialect {
    required: &["specid", "margin", "evidence", "cosinerank"],
    columns: &[
        (Mass, "expmass"),
        (Margin, "margin"),
        (Evidence, "evidence"),
        (MassError, "absoluteppm"),
    ],
    notation: Notation::Percolator,
};

/// Its `psms.tsv`, in which a weak match can have a low q-value too.
const OUR_PSMS: Dialect = Dialect {
    required: &["qvalue", "identified", "confident", "verdict"],
    columns: &[(OurVerdict, "verdict")],
    notation: Notation::Ours,
};

#[rustfmt::skip]
const ENGINES: [&Dialect; 14] = [
    &MZTAB, &MAXQUANT, &FRAGPIPE, &MSFRAGGER, &SAGE, &COMET, &CRUX, &METAMORPHEUS, &DISCOVERER, &PEAKS,
    &MSGF, &OUR_PIN, &OUR_PSMS, &PERCOLATOR,
];

impl Dialect {
    pub fn of(header: &Header, readers: Readers) -> &'static Self {
        let later = (readers > Readers::Of040).then_some(&PEPTIDESHAKER);
        ENGINES
            .into_iter()
            .chain(later)
            .find(|engine| has_all(header, engine.required))
            .unwrap_or(&OURS)
    }

    pub fn is_an_engines(&self) -> bool {
        !self.required.is_empty()
    }

    /// Whether its search may have a wide window, although it states no difference in mass.
    pub fn may_hide_shifts(&self) -> bool {
        self.required == SAGE.required
    }

    /// Whether its writers add columns under names of their own, as any may to an mzTab.
    pub fn is_open(&self) -> bool {
        !self.is_an_engines() || self.required == MZTAB.required
    }
}

/// The folded name of an mzTab's optional column, as if its scope were not `ms_run[1]` or the like.
pub(super) fn as_global(folded: &str) -> Option<String> {
    let scopes = ["optglobal", "optmsrun", "optassay", "optstudyvariable"];
    let name = scopes.iter().find_map(|scope| folded.strip_prefix(scope))?;
    Some(format!("optglobal{}", name.trim_start_matches(|it: char| it.is_ascii_digit())))
}

/// Its rows are precursors, whose fragments lie in spectra of many peptides.
pub(super) fn is_dia_nns_report(header: &Header) -> bool {
    has_all(header, &["precursorid proteingroup", "modifiedsequence", "precursorcharge"])
}

fn has_all(header: &Header, columns: &[&str]) -> bool {
    columns.iter().all(|names| header.column(names).is_some())
}
