//! Finding the columns of mzTab and of each search engine's table, by name.

use super::confidence::ScoreKind;
use super::reference::Numbers;

/// Names are folded, and come in order of preference.
const SPECTRUM: [(&str, Numbers); 12] = [
    ("spectraref", Numbers::Titles),
    ("title", Numbers::Titles),
    ("spectrumtitle", Numbers::Titles),
    ("spectrum", Numbers::Either),
    ("spectrumid", Numbers::Either),
    ("scan", Numbers::Scans),
    ("scannr", Numbers::Scans),
    ("scannum", Numbers::Scans),
    ("scannumber", Numbers::Scans),
    ("id", Numbers::Titles),
    ("specid", Numbers::Titles),
    ("psmid", Numbers::Titles),
];
const MODIFIED_PEPTIDE: [&str; 6] = [
    "optglobalcvms1003169proformapeptidoformsequence",
    "proforma",
    "peptidoform",
    "fullsequence",
    "modifiedsequence",
    "modifiedpeptide",
];
const PEPTIDE: [&str; 3] = ["peptide", "sequence", "seq"];
const MODIFICATIONS: [&str; 3] = ["modifications", "modification", "mods"];
/// MSFragger's, and those of tables that list only some modifications.
const FURTHER_LISTS: [&str; 5] =
    ["modificationinfo", "variablemodifications", "variablemods", "ptms", "ptm"];
const CHARGE: [&str; 3] = ["charge", "precursorcharge", "z"];
const PRECURSOR: [&str; 6] =
    ["expmasstocharge", "precursormz", "observedmz", "spectrumprecursormz", "precursor", "mz"];
const Q_VALUE: [&str; 4] = ["qvalue", "spectrumq", "q", "fdr"];
const DECOY: [&str; 6] = [
    "optglobalcvms1002217decoypeptide",
    "isdecoy",
    "decoy",
    "reverse",
    "targetdecoy",
    "decoycontaminanttarget",
];
const PROTEINS: [&str; 5] = ["proteins", "protein", "proteinids", "proteinid", "accession"];
const RUN: [&str; 6] = ["run", "filename", "specfile", "spectrumfile", "rawfile", "file"];

#[derive(Clone, Copy)]
pub(super) enum Sites {
    Inline,
    MzTab(usize),
    FragPipe(usize),
    /// In any notation. Comet's modified peptide leaves out the fixed modifications, and its list has them all.
    Other(usize),
}

pub(super) struct Columns {
    pub count: usize,
    pub spectrum: (usize, Numbers),
    /// MS-GF+ has -1 for the scan of an MGF spectrum, and its index here.
    pub spare_spectrum: Option<usize>,
    pub peptide: usize,
    /// A column of modified peptides may be blank for those that have no modification.
    pub plain_peptide: Option<usize>,
    pub sites: Sites,
    /// Read beside a plain peptide, where `sites` names no list.
    pub further_list: Option<usize>,
    /// Every list that may name a deamidation, whether it is read or not.
    pub lists: Vec<usize>,
    pub charge: Option<usize>,
    pub precursor_mz: Option<usize>,
    pub neutral_mass: Option<usize>,
    pub q_value: Option<usize>,
    pub score: Option<(usize, ScoreKind)>,
    pub percolator_id: Option<usize>,
    /// Percolator's input, in which only the id may give the rank.
    pub is_pin: bool,
    /// In the PIN of `spectramesh identify`, it decides between a spectrum's target and its decoy.
    pub evidence: Option<usize>,
    pub rank: Option<usize>,
    pub decoy: Option<usize>,
    /// Percolator's: 1 for a target, -1 for a decoy.
    pub label: Option<usize>,
    pub proteins: Option<usize>,
    pub run: Option<usize>,
    /// Crux's number for the run.
    pub crux_file: Option<usize>,
}

/// `Q-Value`, `q_value` and `QValue` are one name.
pub(super) fn fold(name: &str) -> String {
    name.chars()
        .filter(char::is_ascii_alphanumeric)
        .map(|letter| letter.to_ascii_lowercase())
        .collect()
}

/// The q-value of a match, as against that of its peptide or protein.
pub(super) fn is_match_q_value(folded: &str) -> bool {
    folded.contains("qvalue")
        && !["peptide", "protein", "pepq"].iter().any(|level| folded.contains(level))
}

impl Columns {
    /// `q_value_score` is the column that an mzTab's metadata declares to be a q-value.
    pub fn find(header: &[&str], q_value_score: Option<&str>) -> Result<Self, &'static str> {
        let names: Vec<String> = header.iter().map(|name| fold(name)).collect();
        let one = |wanted: &str| names.iter().position(|name| name == wanted);
        let any = |wanted: &[&str]| wanted.iter().find_map(|name| one(name));
        let spectrum = SPECTRUM.iter().find_map(|&(name, numbers)| Some((one(name)?, numbers)));
        // FragPipe's "Modified Peptide" leaves out the fixed modifications.
        let (peptide, sites) = match (one("assignedmodifications"), any(&MODIFIED_PEPTIDE)) {
            (Some(list), _) => (any(&PEPTIDE), Sites::FragPipe(list)),
            (None, None) if one("spectraref").is_some() => {
                (any(&PEPTIDE), any(&MODIFICATIONS).map_or(Sites::Inline, Sites::MzTab))
            }
            (None, modified) => (
                modified.or(any(&PEPTIDE)),
                any(&MODIFICATIONS).map_or(Sites::Inline, Sites::Other),
            ),
        };
        let is_pin = ["specid", "label", "scannr"].iter().all(|name| one(name).is_some());
        // A PIN's `ptm` is a feature, whatever its first column is called.
        let has_features = one("label").is_some() && one("scannr").is_some();
        let lists = MODIFICATIONS.iter().chain(&FURTHER_LISTS).filter_map(|name| one(name));
        let q_value = any(&Q_VALUE).or(q_value_score.and_then(one));
        let is_our_pin =
            ["specid", "margin", "evidence", "cosinerank"].iter().all(|name| one(name).is_some());
        let scores = names.iter().enumerate().filter_map(|(column, name)| {
            // FragPipe has dropped "PeptideProphet" from this column's name.
            let is_prophets = name == "probability" && matches!(sites, Sites::FragPipe(_));
            let name = match name.as_str() {
                _ if is_prophets => "peptideprophetprobability",
                "margin" if is_our_pin => "spectrameshmargin",
                name => name,
            };
            Some((column, ScoreKind::named(name)?))
        });
        Ok(Self {
            count: names.len(),
            spectrum: spectrum.ok_or("no column names the spectrum; call it scan or title")?,
            spare_spectrum: one("specid"),
            peptide: peptide.ok_or("no column has the peptide; call it peptide")?,
            plain_peptide: any(&PEPTIDE),
            sites,
            further_list: any(&FURTHER_LISTS).filter(|_| !has_features),
            lists: lists.collect(),
            charge: any(&CHARGE),
            precursor_mz: any(&PRECURSOR),
            q_value: q_value.or_else(|| names.iter().position(|name| is_match_q_value(name))),
            neutral_mass: one("expneutralmass").or(one("expmass").filter(|_| is_our_pin)),
            score: scores.min_by_key(|&(_, kind)| kind),
            percolator_id: any(&["psmid", "specid"]),
            is_pin,
            evidence: one("evidence").filter(|_| is_our_pin),
            rank: any(&["rank", "optglobalrank", "num", "hitrank"]),
            decoy: any(&DECOY),
            label: one("label"),
            proteins: any(&PROTEINS),
            run: any(&RUN),
            crux_file: one("fileidx"),
        })
    }
}
