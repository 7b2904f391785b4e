//! Finding the library's peptide from which a spectrum differs by one substitution or modification.
//!
//! Labs see only standard searches. The client guesses the shift from the peptides of a FASTA file,
//! takes it out of the spectrum, and asks whether a lab holds what is left.
//! `journal/variants.md` has the measurements.

mod explanation;
mod fit;
mod fragments;
mod parents;
mod placing;
mod refutation;
mod sides;

use std::collections::HashMap;

use api::{Hit, Problem, QuerySpectrum, SearchRequest, SpectrumResult};
use formats::Composition;
use serde::{Deserialize, Serialize};
use spectra::SearchOptions;

use self::explanation::Residue;
use self::fit::{Fit, changes_of};
use self::fragments::Fragments;
pub use self::parents::Parents;
use self::placing::is_decided;
use self::refutation::is_refuted;
use crate::evidence::to_millionths;
use crate::sequence_of;
use crate::{ions, peptide_key};

const MAX_SHIFT: f64 = 250.0;
/// How many shifts of one spectrum are searched at most, and the evidence that each needs.
const MAX_GUESSES: usize = 3;
const EVIDENCE_OF_A_GUESS: f64 = 3.0;
/// What a cosine of 1 adds to the evidence of the ions.
const COSINE_WEIGHT: f64 = 12.0;
/// The share of the next peptide's evidence that counts against a match.
const RIVAL_WEIGHT: f64 = 0.4;
const CONFIDENT_MARGIN: f64 = 12.5;
/// With fewer, the spectrum may be that of the library's peptide, isolated along with another ion.
/// One is enough if some change has the very mass of the shift.
const MIN_SHIFTED_IONS: u32 = 3;
/// In 0.001 m/z, at 1,000 m/z. With a wider tolerance some shift fits any peptide.
const MAX_REACH: u32 = 50;

/// A library's peptide, and what would have to change in it to give a spectrum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    /// Its score is that of the spectrum without the shift.
    pub hit: Hit,
    /// The spectrum's mass less the peptide's: that of the first explanation, or else as measured.
    pub delta_mass: f64,
    /// The likeliest residue, from 1.
    pub site: usize,
    /// The first and the last residue that the ions allow as well.
    pub sites: (usize, usize),
    /// Every change there that has this mass, the likeliest first.
    pub explanations: Vec<String>,
    /// The b and y ions that were found with the shift.
    pub shifted_ions: u32,
    pub isotope_error: i8,
    pub margin: f64,
    /// A peptide of the FASTA file that explains the ions as well with no shift.
    pub unshifted: Option<String>,
    /// A lab's peptide that does so, perhaps at another charge.
    pub held_peptide: Option<String>,
    pub is_confident: bool,
    /// The first protein of the background that has the library's peptide.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub background: Option<String>,
}

impl Candidate {
    /// `holders` are as [`crate::background_holders`] gives them. A variant of the host's peptide may
    /// be the host's own, so it says nothing of the FASTA file's proteins.
    pub fn note_background(&mut self, holders: &HashMap<String, String>) {
        self.background = sequence_of(&self.hit.peptide).and_then(|it| holders.get(&it)).cloned();
        self.is_confident &= self.background.is_none();
    }
}

/// The options for searching a [`ShiftTrial`]'s spectra, given those of the identification.
pub fn shift_request(request: &SearchRequest) -> Result<SearchRequest, Problem> {
    if request.options()?.fragment.reach(1_000_000) > MAX_REACH {
        return Err(Problem::bad_request(
            "variants need fragments within 0.05 Da; an ion trap's spectra cannot place a shift",
        ));
    }
    // A guess has its parent's own m/z.
    Ok(SearchRequest { isotope_errors: Some(vec![0]), ..request.clone() })
}

/// One spectrum, and the shifts that it may have.
pub struct ShiftTrial {
    fragments: Fragments,
    /// The parents that fit it best, with their sequences. The best comes first.
    fits: Vec<(Fit, String)>,
    /// In Da, one for each of the first spectra to search.
    pub shifts: Vec<f64>,
    /// How many spectra there are to search.
    pub searches: usize,
}

impl ShiftTrial {
    /// The trial, and the spectra to search. `None` if no parent fits, or the charge is unknown.
    pub fn new(
        query: &QuerySpectrum,
        parents: &Parents,
        options: &SearchOptions,
    ) -> Option<(ShiftTrial, Vec<QuerySpectrum>)> {
        let fragments = Fragments::of(query, options)?;
        let likeliest = parents.likeliest(&fragments).into_iter();
        let mut fits =
            Vec::from_iter(likeliest.filter_map(|it| Some((Fit::best(&it, &fragments)?, it))));
        fits.sort_by(|a, b| b.0.evidence.total_cmp(&a.0.evidence));

        let (mut shifts, mut spectra) = (Vec::<f64>::new(), Vec::new());
        for (fit, parent) in fits.iter().filter(|it| it.0.evidence >= EVIDENCE_OF_A_GUESS) {
            let is_new = shifts.iter().all(|it| (it - fit.shift).abs() > fragments.mass_tolerance);
            if fit.shift != 0.0 && is_new && shifts.len() < MAX_GUESSES {
                shifts.push(fit.shift);
                spectra.push(fit.undo_in(query, parent, &fragments));
            }
        }
        // Any shift may stand for a host's sequence, which the FASTA file lacks and a lab holds.
        let may_be_substituted = |(fit, parent): &(Fit, Vec<Residue>)| {
            fit.shift != 0.0
                && fit.evidence >= EVIDENCE_OF_A_GUESS
                && !is_refuted(fit, parent, &fragments)
        };
        if let Some((fit, _)) = fits.iter().find(|it| may_be_substituted(it)) {
            spectra.extend(fit.at_nearby_charges(query, &fragments));
        }
        let sequence =
            |parent: Vec<Residue>| parent.iter().map(|it| char::from(it.letter)).collect();
        let fits = fits.into_iter().map(|(fit, parent)| (fit, sequence(parent))).collect();
        let searches = spectra.len();
        (searches > 0).then_some((ShiftTrial { fragments, fits, shifts, searches }, spectra))
    }

    /// `results` are those of the trial's spectra. `None` if the best hit needs no shift.
    pub fn judge(&self, results: &[SpectrumResult]) -> Option<Candidate> {
        let (of_shifts, of_charges) = results.split_at(self.shifts.len().min(results.len()));
        let mut weighed = Vec::from_iter(self.weigh(of_shifts));
        weighed.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (evidence, fit, hit, parts, residues) =
            weighed.first().filter(|it| it.1.shift != 0.0)?;

        // A parent that no lab holds is a rival too, by its ions alone.
        let sequence = peptide_key(&parts.sequence);
        let held = weighed.iter().map(|it| (it.0, &it.3.sequence));
        let all = held.chain(self.fits.iter().map(|(fit, sequence)| (fit.evidence, sequence)));
        let rivals = all.filter(|it| peptide_key(it.1) != sequence).map(|it| it.0);
        let margin = to_millionths(evidence - RIVAL_WEIGHT * rivals.fold(0.0, f64::max));
        let unshifted =
            self.fits.iter().find(|it| it.0.shift == 0.0 && it.0.evidence >= fit.evidence);

        let changes = changes_of(fit, residues, &self.fragments);
        // The library's own sequence with a modification only confirms that modification.
        let is_modified = changes.first().is_some_and(|it| it.1.keeps_sequence());
        let is_other = |known: &str| !is_modified || peptide_key(known) != sequence;
        let held_peptide = (self.weigh(of_charges))
            .filter(|it| {
                it.1.shift == 0.0 && it.1.evidence >= fit.evidence && is_other(&it.3.sequence)
            })
            .max_by(|a, b| a.0.total_cmp(&b.0));
        let is_known = held_peptide.is_some() || unshifted.is_some_and(|it| is_other(&it.1));
        let (site, delta_mass) =
            changes.first().map_or((fit.site, fit.shift), |it| (it.0, it.1.mass));
        Some(Candidate {
            background: None,
            hit: (*hit).clone(),
            delta_mass,
            site: site + 1,
            sites: (fit.sites.0 + 1, fit.sites.1 + 1),
            explanations: changes.iter().map(|(site, it)| it.describe(parts, *site)).collect(),
            shifted_ions: fit.shifted_ions,
            isotope_error: fit.isotope_error,
            margin,
            unshifted: unshifted.map(|it| it.1.clone()),
            held_peptide: held_peptide.map(|it| it.2.peptide.clone()),
            is_confident: margin >= CONFIDENT_MARGIN
                && fit.shifted_ions >= if changes.is_empty() { MIN_SHIFTED_IONS } else { 1 }
                && !is_known
                && !is_refuted(fit, residues, &self.fragments)
                && is_decided((site, delta_mass), !changes.is_empty(), residues, &self.fragments),
        })
    }

    /// Each hit with its evidence, its fit, and its peptide.
    fn weigh<'a>(
        &self,
        results: &'a [SpectrumResult],
    ) -> impl Iterator<Item = (f64, Fit, &'a Hit, Composition, Vec<Residue>)> {
        results.iter().flat_map(|result| &result.hits).filter_map(|hit| {
            let parts = ions::composition_of(&hit.peptide)?;
            let residues = Residue::all_of(&parts)?;
            let fit = Fit::best(&residues, &self.fragments)?;
            Some((fit.evidence + COSINE_WEIGHT * hit.score, fit, hit, parts, residues))
        })
    }
}
