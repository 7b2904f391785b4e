//! What the hits of a spectrum prove, and how often such a match is wrong.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MAX_BATCH_SPECTRA, SearchAnswer};

/// Each spectrum is searched together with its decoy.
pub const MAX_IDENTIFY_SPECTRA: usize = MAX_BATCH_SPECTRA / 2;
pub const DEFAULT_FDR: f64 = 0.01;

/// A search's answer, with an assessment of each result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdentifyAnswer {
    #[serde(flatten)]
    pub search: SearchAnswer,
    /// One for each of `results`.
    pub assessments: Vec<Assessment>,
}

/// The competition between a spectrum and its decoy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Assessment {
    pub verdict: Verdict,
    /// The spectrum's hit with the most evidence, which need not be its first.
    pub target: Option<PeptideMatch>,
    /// The same for its decoy.
    pub decoy: Option<PeptideMatch>,
    /// The target's residues, with `(?..)` around those whose order the ions do not prove.
    /// Null if they prove all of it.
    #[schema(example = "(?LV)NELTEFAK")]
    pub unproven_order: Option<String>,
    /// What the spectrum adds to its run's q-values. Null without a hit or a charge, and if the
    /// better match does not have its precursor's mass or loses to a variant.
    pub winner: Option<Winner>,
}

/// A `confident` match beats its decoy and its rivals. That gives it no error rate: only a run's
/// q-values do, and they also tell whether it stays confident among all of its file's spectra.
/// A `weak` one beats its decoy, but has too little evidence, or a rival with almost as
/// much. A spectrum of `unknown_charge` has no decoy. With `mass_mismatch` the peptide does not have
/// the precursor's mass, so it may lack a modification. With `variant` the ions favour a close
/// variant of the peptide, such as a deamidated form or two residues in the other order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Confident,
    Weak,
    DecoyWon,
    MassMismatch,
    UnknownCharge,
    NoHit,
    Variant,
}

impl Verdict {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Confident => "confident",
            Self::Weak => "weak",
            Self::DecoyWon => "decoy_won",
            Self::MassMismatch => "mass_mismatch",
            Self::UnknownCharge => "unknown_charge",
            Self::NoHit => "no_hit",
            Self::Variant => "variant",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeptideMatch {
    /// The hit's rank by score, from 1.
    pub rank: usize,
    pub peptide: String,
    pub charge: u8,
    pub score: f64,
    pub matched_peaks: u32,
    /// How many of the peptide's b and y ions are among the scored peaks.
    pub matched_ions: u32,
    /// The score times the share of 12 ions that were found: from 0 to 1.
    pub evidence: f64,
    /// The evidence, less three quarters of that of the best other peptide.
    pub margin: f64,
    /// The peptide's m/z, or the library's where a modification's mass is unknown.
    pub calculated_mz: f64,
    /// Which isotope peak was taken for the precursor.
    pub isotope_error: i8,
    /// The precursor's error, after allowing for `isotope_error`.
    pub mass_error_ppm: f64,
}

/// The better of a spectrum's match and its decoy's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Winner {
    pub peptide: String,
    /// The match's margin, or 1.2 times that for a decoy.
    pub margin: f64,
    pub decoy: bool,
}

/// The `winner` of every spectrum of a file that has one. Leaving out decoys falsifies the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QValuesRequest {
    pub winners: Vec<Winner>,
    /// The false discovery rate up to which a confident match is identified.
    #[serde(default)]
    #[schema(default = 0.01, minimum = 0, maximum = 1)]
    pub fdr: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QValuesAnswer {
    /// One for each winner, in their order.
    pub results: Vec<QValues>,
}

/// A decoy's q-values are 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QValues {
    pub q_value: f64,
    /// The match stands out from what chance gives in its whole file. If not, a verdict of
    /// `confident` becomes `weak`.
    pub confident: bool,
    /// The match is confident, and its q-value is within the false discovery rate.
    pub identified: bool,
    /// Counted over peptides, each by its best spectrum.
    pub peptide_q_value: f64,
    /// Its best spectrum is identified, and `peptide_q_value` is within the rate too.
    pub peptide_identified: bool,
}

impl QValues {
    /// For a spectrum that did not win a competition.
    pub const NONE: QValues = QValues {
        q_value: 1.0,
        confident: false,
        identified: false,
        peptide_q_value: 1.0,
        peptide_identified: false,
    };
}
