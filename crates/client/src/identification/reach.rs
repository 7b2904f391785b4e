//! What the search of a file could have found. Only of that does its absence say anything.

use std::collections::BTreeMap;
use std::sync::Arc;

use api::Coverage;
use identify::{Chemistry, Cleavage, FastaEntry, sequence_of};
use serde::{Deserialize, Serialize};

use super::Identification;

/// For each lab, a text that stands for the deposits that a filter kept there. Empty without a filter.
pub(super) type KeptDeposits = BTreeMap<String, String>;

/// A lab had a peptide among so many of its deposits, of which so many were retired.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Holding {
    pub lab: String,
    pub deposits: u32,
    pub retired: usize,
    /// The lab's entry in the [`KeptDeposits`] of the search that found it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept: Option<String>,
    /// In ProForma. 0.5.0 did not save it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub form: Option<String>,
}

/// Most files of a study have the same.
#[derive(Clone, PartialEq)]
pub(super) struct Reach {
    pub coverage: Arc<Coverage>,
    pub kept: Arc<KeptDeposits>,
    chemistry: Chemistry,
    cleavage: Cleavage,
}

impl Reach {
    pub fn has_deposit_of(&self, held: &Holding) -> bool {
        self.coverage.covered.get(&held.lab).is_some_and(|&deposits| deposits >= held.deposits)
            && self.coverage.retired_count(&held.lab) <= held.retired
            && self.kept.get(&held.lab) == held.kept.as_ref()
    }

    /// A holding without a form may be of any, so it proves nothing.
    pub fn has_form_of(&self, held: &Holding) -> bool {
        self.has_deposit_of(held) && held.form.as_ref().is_some_and(|it| self.chemistry.gives(it))
    }

    pub fn could_match(&self, held: &Holding, protein: &FastaEntry) -> bool {
        self.has_form_of(held)
            && (held.form.as_deref().and_then(sequence_of))
                .is_some_and(|it| self.cleavage.gives(&it, &protein.residues))
    }
}

impl Identification {
    /// Each that some file has, and for each file the place of its own among them.
    pub(super) fn reaches(&self) -> (Vec<Reach>, Vec<usize>) {
        let (mut all, mut places) = (Vec::new(), Vec::new());
        for (file, sample) in self.files.iter().zip(&self.samples) {
            let (coverage, kept) = (file.coverage.clone(), file.kept.clone());
            let (chemistry, cleavage) = (sample.chemistry.clone(), sample.cleavage.clone());
            let own = Reach { coverage, kept, chemistry, cleavage };
            let known = all.iter().position(|it| *it == own);
            places.push(known.unwrap_or(all.len()));
            all.extend(known.is_none().then_some(own));
        }
        (all, places)
    }

    /// Takes what the labs have said of the run's filter. At the `corrected` ones it changed during
    /// the run, so no two files are known to have been searched alike there.
    pub fn note_filter(&mut self, watch: &crate::FilterWatch, corrected: &[String]) {
        let marks = watch.marks().iter();
        let marks = marks.map(|(lab, it)| (lab.clone(), format!("{} of {}", it.mark, it.deposits)));
        let kept = Arc::new(KeptDeposits::from_iter(marks));
        for file in &mut self.files {
            file.kept = kept.clone();
            for lab in corrected {
                Arc::make_mut(&mut file.kept).insert(lab.clone(), unknown_for(&file.file));
            }
        }
    }
}

/// An entry of [`KeptDeposits`] that only the searches of this one `owner` have.
pub(super) fn unknown_for(owner: &str) -> String {
    format!("unknown for {owner}")
}
