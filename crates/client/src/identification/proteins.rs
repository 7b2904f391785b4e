//! A run's protein groups, and what they are evidence of.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use identify::{Proteins, Sample, sequence_of};

use super::{Identification, ProteinFiles, Reference, tables};
use crate::VariantSearch;

const UNCHECKED: &str = "No --background was given, so a protein group is no evidence of its organism: another organism in the sample may have the same peptides.";
const CHECKED: &str =
    "Protein groups rest only on peptides that no protein of the --background has.";

impl Identification {
    /// Groups rest on the identified spectra or, in a run too small to have any, the confident ones.
    /// A peptide of the background counts for none.
    pub fn infer_proteins(&mut self, files: ProteinFiles) -> io::Result<()> {
        self.infer_from(Reference::read(files, self.sequences())?)
    }

    /// All that are to be found among the proteins.
    pub(super) fn sequences(&self) -> BTreeSet<String> {
        let targets = self.psms().filter_map(|psm| sequence_of(&psm.target.peptide));
        let variants = self.variants.iter().flat_map(VariantSearch::sequences);
        let samples = self.samples.iter().flat_map(Sample::sequences).cloned();
        targets.chain(variants).chain(samples).collect()
    }

    pub(super) fn infer_from(&mut self, reference: Reference) -> io::Result<()> {
        let has_identified = self.counts().identified_spectra > 0;
        let (mut sequences, mut shared) = (BTreeMap::new(), BTreeSet::new());
        let mut files = vec![BTreeSet::new(); self.settings.files.len()];
        for psm in self.psms() {
            let is_believed =
                if has_identified { psm.spectrum.q_values.identified } else { psm.is_confident() };
            let Some(sequence) = sequence_of(&psm.target.peptide) else { continue };
            let is_shared = !reference.is_specific(&sequence);
            if is_believed {
                files[psm.spectrum.scan.file].insert(sequence.clone());
                shared.extend(is_shared.then(|| sequence.clone()));
            }
            *sequences.entry(sequence).or_default() |= is_believed && !is_shared;
        }
        for sequence in self.variants.iter().flat_map(VariantSearch::sequences) {
            sequences.entry(sequence).or_default();
        }
        if let Some((variants, holders)) = self.variants.as_mut().zip(reference.background.as_ref())
        {
            variants.found.iter_mut().for_each(|it| it.candidate.note_background(holders));
        }
        self.proteins = Proteins::infer_from_files(&reference.excerpt, &sequences, &files)?;
        self.reference = Some(reference);
        self.warn_of_candidates(has_identified);
        self.warn_of_organism(&sequences, &shared);
        Ok(())
    }

    /// What the protein groups say of an organism, in a sentence. Nothing without a FASTA file.
    pub fn specificity_in_words(&self) -> Option<&'static str> {
        self.settings
            .fasta
            .as_ref()
            .map(|_| if self.settings.background.is_some() { CHECKED } else { UNCHECKED })
    }

    /// The same as a cell.
    pub(super) fn specificity(&self) -> &'static str {
        if self.settings.background.is_some() { "not_in_background" } else { "unchecked" }
    }

    /// The first protein of the background that has the peptide.
    pub(super) fn background_of(&self, peptide: &str) -> Option<&str> {
        Some(self.reference.as_ref()?.background.as_ref()?.get(&sequence_of(peptide)?)?)
    }

    fn warn_of_candidates(&mut self, has_identified: bool) {
        if !has_identified && !self.proteins.groups.is_empty() {
            self.warnings.push(
                "No spectrum is identified, so the protein groups rest on confident matches. They \
                 are only candidates, unless samples.tsv calls one `detected`."
                    .to_owned(),
            );
        } else if let count @ 1.. =
            tables::groups(self).filter(|it| !tables::has_identified_peptide(&it.1)).count()
        {
            self.warnings.push(format!(
                "{count} of {} protein groups have no identified peptide. They are only candidates, \
                 unless samples.tsv calls one `detected`. results.mztab leaves them out.",
                self.proteins.groups.len()
            ));
        }
    }

    /// `shared` has the believed sequences that the background has.
    fn warn_of_organism(&mut self, sequences: &BTreeMap<String, bool>, shared: &BTreeSet<String>) {
        let is_found = |sequence: &&String| self.proteins.occurrences.contains_key(*sequence);
        let specific = Vec::from_iter(sequences.iter().filter(|it| *it.1).map(|it| it.0));
        let absent = specific.iter().filter(|it| !is_found(it)).count();
        let (accepted, in_both) =
            (specific.len() + shared.len(), shared.iter().filter(is_found).count());
        if absent * 2 > accepted {
            let (nor, give) = match self.settings.background {
                Some(_) => (", nor in the background", "add all of them to the --background"),
                None => ("", "give all of them with --background"),
            };
            self.warnings.push(format!(
                "{absent} of {accepted} accepted sequences are in no protein of the file given with \
                 --fasta{nor}. Is it of the right organism? If the sample is mostly of another, its \
                 conserved proteins can pass for these: {give}."
            ));
        }
        if in_both > 0 {
            self.warnings.push(format!(
                "{in_both} accepted sequences of the file given with --fasta are in the --background \
                 too, and count for no protein group."
            ));
        }
    }
}
