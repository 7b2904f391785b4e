//! What the spectra of one file say by themselves.

use std::collections::BTreeMap;

use api::Winner;
use formats::{CONFIDENT_MARGIN, Composition};

use crate::q_value::least_margin;
use crate::{Chemistry, Cleavage, Copies, peptide_key};

/// Sequences are bare residues, with I written as L. Each has the margins of its spectra, without copies.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// Those of the confident matches.
    pub(crate) confident: BTreeMap<String, Vec<f64>>,
    /// Those of the decoys that would have been confident as targets.
    pub(crate) decoys: BTreeMap<String, Vec<f64>>,
    /// These two are as the confident matches show them.
    pub chemistry: Chemistry,
    pub cleavage: Cleavage,
}

impl Sample {
    /// `winners` are those of one whole file.
    pub fn of(winners: &[Winner]) -> Sample {
        let (least, mut sample) = (least_margin(winners), Sample::default());
        // A blank's decoys tell of chance too, though it has no margin that would be confident.
        let least_of_decoys = if least.is_finite() { least } else { CONFIDENT_MARGIN };
        let (mut copies, mut forms) = (Copies::default(), BTreeMap::new());
        for winner @ Winner { peptide, margin, decoy } in winners {
            if *margin < if *decoy { least_of_decoys } else { least } || !copies.is_first(winner) {
                continue;
            }
            let Ok(form) = Composition::of(peptide) else { continue };
            let side = if *decoy { &mut sample.decoys } else { &mut sample.confident };
            side.entry(peptide_key(&form.sequence)).or_default().push(*margin);
            if !decoy {
                forms.insert(peptide, form);
            }
        }
        sample.chemistry = Chemistry::of(forms.values());
        sample.cleavage =
            Cleavage::of(&Vec::from_iter(sample.confident.keys().map(String::as_bytes)));
        sample
    }

    pub fn sequences(&self) -> impl Iterator<Item = &String> {
        self.confident.keys().chain(self.decoys.keys())
    }
}
