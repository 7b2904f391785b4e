//! A match, as a table gives it.

use super::ranks::Rank;
use super::scores::{Score, ScoreKind, is_match_q_value};
use crate::fields::{self, Charge};
use crate::peptide::{Peptide, PeptideError};
use crate::problem::Fault;
use crate::reference::Reference;
use crate::sheet::fold;

/// Leaves room for an engine's correction by three isotopes.
pub(super) const MAX_PRECURSOR_DISAGREEMENT: f64 = 3.1;
pub(super) const ISOTOPE_STEP: f64 = 1.003_35;

/// One row: a spectrum, and the peptide that an engine matched to it.
#[derive(Clone, Default)]
pub(super) struct Match {
    pub line: Option<u64>,
    /// As [`run_path`](super::runs::run_path) gives it.
    pub run: String,
    pub spectrum: String,
    pub references: Vec<Reference>,
    pub rank: Option<Rank>,
    pub notation: String,
    pub peptide: Option<Result<Peptide, PeptideError>>,
    pub charge: Charge,
    pub precursor_mz: Option<f64>,
    /// The peptide's, as the engine has it.
    pub calculated_mass: Option<f64>,
    /// Names a cell that was not read, and that may hold a modification.
    pub remark: Option<String>,
    /// Names a cell in which an open search names a shift.
    pub observed_shift: Option<String>,
    /// How much heavier than the peptide the engine found the precursor, if it can search openly.
    pub delta_mass: Option<f64>,
    /// A value that was not understood. It matters only if the match passes.
    pub fault: Option<String>,
    pub q_value: Option<f64>,
    /// It matters only if there is a cut.
    pub unreadable_q_value: Option<Box<Fault>>,
    pub score: Option<Score>,
    /// Percolator's score. Higher is better.
    pub rescored: Option<f64>,
    pub decoy: bool,
    /// If it is a decoy, then only by a protein's name that a target could have too.
    pub may_be_target: bool,
    /// The file itself says that this match is not to be believed.
    pub rejected: bool,
}

impl Match {
    /// Its id ends in a later rank, unless that id is the very title of a spectrum.
    pub fn needs_its_title(&self) -> bool {
        self.rank.is_some_and(Rank::is_later)
    }

    /// Takes one of the named values that pepXML and mzIdentML list for a match.
    pub fn add_score(&mut self, name: &str, value: &str) {
        let name = fold(name);
        if name == "targetdecoy" {
            self.decoy |= value == "decoy";
        } else if is_match_q_value(&name) {
            // Of several, such as the engine's and Percolator's, the later is the one to go by.
            let q_value = value.trim().parse().ok().filter(|q: &f64| (0.0..=1.0).contains(q));
            self.q_value = q_value.or(self.q_value);
            if q_value.is_none()
                && let Some(Err(fault)) = fields::q_value(value.as_bytes())
            {
                self.unreadable_q_value = Some(Box::new(fault));
            }
        } else if let Some(score) =
            ScoreKind::named(&name).and_then(|kind| kind.of(value.trim().parse().ok()?))
            && self.score.is_none_or(|earlier| score < earlier)
        {
            self.score = Some(score);
        }
    }
}
