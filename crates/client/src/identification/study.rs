//! The state of each protein in each file, and the rows that those make.

use std::collections::{BTreeMap, HashMap, HashSet};

use identify::{Claim, Finding, Presence};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Detected,
    Candidate,
    NotDetected,
    NotSearchable,
}

impl State {
    pub(super) fn as_str(self) -> &'static str {
        match self {
            State::Detected => "detected",
            State::Candidate => "candidate",
            State::NotDetected => "not_detected",
            State::NotSearchable => "not_searchable",
        }
    }
}

/// Why a file's search could not have found a protein.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// No lab that the file covered is known to hold a specific peptide.
    Unheld,
    /// The same, but the labs were not asked, or only until one had a form for other files.
    NotLookedUp,
    /// They hold one only with other modifications than the file's peptides have.
    OtherForms,
    /// Those that they are known to hold are no peptides of the file's enzyme.
    OtherEnzyme,
    /// Nothing shows that the file's spectra can match at all.
    NoConfidentMatch,
    /// The few that did may be strays, as from an earlier run.
    FewConfidentMatches,
    /// Most of its spectra have a label, and most of its confident ones lack it.
    UnmatchedLabel,
    /// Most of its spectra cannot, as for want of a charge.
    UnfitSpectra,
}

/// A protein is known by its place in the FASTA file.
#[derive(Default)]
pub(super) struct Study {
    pub presence: Presence,
    /// The groups that every file has a row for. No protein is in two.
    pub listed: Vec<Vec<u32>>,
    /// For each file: what stands in the way of all proteins, and its place in `obstacles`.
    pub files: Vec<(Option<Obstacle>, usize)>,
    /// For each way in which files were searched: the listed proteins that it could not have found.
    pub obstacles: Vec<HashMap<u32, Obstacle>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Cell {
    pub state: State,
    pub claim: Claim,
    obstacle: Option<Obstacle>,
}

impl Cell {
    pub fn reason(&self) -> &'static str {
        match (self.claim.finding, self.obstacle) {
            (Finding::WithinRate, _) => "q_value",
            (Finding::TwoPeptides, _) => "two_peptides",
            (Finding::Weak, _) => "weak",
            (Finding::NoUniquePeptide, _) => "no_unique_peptide",
            (Finding::NoBackground, _) => "no_background",
            (_, None | Some(Obstacle::Unheld)) => "",
            (_, Some(Obstacle::NotLookedUp)) => "needs --look-up-proteins",
            (_, Some(Obstacle::OtherForms)) => "other_forms",
            (_, Some(Obstacle::NoConfidentMatch)) => "no_confident_match",
            (_, Some(Obstacle::OtherEnzyme)) => "other_enzyme",
            (_, Some(Obstacle::FewConfidentMatches)) => "few_confident_matches",
            (_, Some(Obstacle::UnmatchedLabel)) => "unmatched_label",
            (_, Some(Obstacle::UnfitSpectra)) => "unfit_spectra",
        }
    }
}

impl Study {
    pub fn cell(&self, file: usize, proteins: &[u32]) -> Cell {
        let (claim, (of_file, reach)) = (self.presence.claim(file, proteins), self.files[file]);
        let obstacle =
            proteins.iter().find_map(|it| self.obstacles[reach].get(it)).copied().or(of_file);
        let (state, obstacle) = match claim.finding {
            finding if finding.is_detected() => (State::Detected, None),
            Finding::NoSpecificPeptide if obstacle.is_none() => (State::NotDetected, None),
            Finding::NoSpecificPeptide => (State::NotSearchable, obstacle),
            _ => (State::Candidate, None),
        };
        Cell { state, claim, obstacle }
    }

    /// Those of the file's own groups that are not listed, as when it cannot tell apart two strains
    /// that another file can.
    pub fn own_groups(&self, file: usize) -> impl Iterator<Item = &[u32]> {
        let is_own = |proteins: &&Vec<u32>| self.presence.is_group(file, proteins);
        let listed =
            HashSet::<u32>::from_iter(self.listed.iter().filter(is_own).flatten().copied());
        self.presence.groups(file).filter(move |it| !listed.contains(&it[0]))
    }

    pub fn rows(&self, file: usize) -> impl Iterator<Item = (&[u32], Cell)> {
        let groups = self.listed.iter().map(Vec::as_slice).chain(self.own_groups(file));
        groups.map(move |proteins| (proteins, self.cell(file, proteins)))
    }

    /// How many of a file's rows have each state.
    pub fn count_states(&self, file: usize) -> BTreeMap<State, usize> {
        let all = [State::Detected, State::Candidate, State::NotDetected, State::NotSearchable];
        let mut counts = BTreeMap::from(all.map(|it| (it, 0)));
        self.rows(file).for_each(|it| *counts.entry(it.1.state).or_default() += 1);
        counts
    }
}
