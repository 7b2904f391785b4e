//! Asking which proteins the labs hold a specific peptide of. Absence proves nothing about any other.

use std::collections::{BTreeMap, BTreeSet};

use api::{MAX_LOOKUP_SEQUENCES, SequencesRequest};

use super::Identification;
use super::reach::Holding;
use crate::{Error, FilterWatch, Gateways, printable};

/// So many peptides of each protein are asked for first. For most, that spares the rest.
const LIKELIEST: usize = 8;

impl Gateways {
    /// Looks up the tryptic peptides of the proteins that no hit of the run is of, in the deposits
    /// that the run has searched. Call it once the proteins are inferred, and before they are judged.
    /// `watch` is the run's.
    ///
    /// That shows the peptides to the labs, so it does nothing unless the settings ask for it.
    /// False if a missing lab has left a protein in doubt.
    pub async fn find_holdings(
        &self,
        run: &mut Identification,
        watch: &FilterWatch,
    ) -> Result<bool, Error> {
        let is_wanted = run.settings.looks_up_proteins;
        let Some(reference) = run.reference.as_ref().filter(|it| is_wanted && it.excerpt.is_whole)
        else {
            return Ok(true);
        };
        let mut reaches = run.reaches().0;
        reaches.retain(|it| it.coverage.covered.values().any(|&deposits| deposits > 0));
        let mut as_of = BTreeMap::new();
        for (lab, &deposits) in
            reaches.iter().flat_map(|it| &it.coverage.covered).filter(|it| *it.1 > 0)
        {
            as_of.entry(lab.clone()).and_modify(|it| *it = deposits.min(*it)).or_insert(deposits);
        }
        let request = &run.settings.request;
        let options = SequencesRequest {
            deadline_ms: request.deadline_ms,
            as_of: Some(as_of.clone()),
            after: request.after.clone(),
            filter: request.filter.clone(),
            ..SequencesRequest::default()
        };

        // Each protein with its specific peptides, and the searches that are not known to reach any.
        let (of_hits, mut open) = (run.holdings_of_hits(), Vec::new());
        for (&place, entry) in &reference.excerpt.entries {
            let mut peptides = entry.tryptic_peptides();
            peptides.retain(|it| reference.is_specific(it));
            let known = Vec::from_iter(peptides.iter().filter_map(|it| of_hits.get(it)).flatten());
            let mut lacking = Vec::from_iter(&reaches);
            lacking.retain(|reach| !known.iter().any(|it| reach.could_match(it, entry)));
            open.extend((!peptides.is_empty()).then_some((place, peptides, lacking)));
        }
        let (mut holdings, mut missing) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        open.retain(|it| !it.2.is_empty());
        let kept = reaches.last().map(|it| it.kept.clone()).unwrap_or_default();
        let all: usize = open.iter().map(|it| it.1.len()).sum();
        let first = if all <= MAX_LOOKUP_SEQUENCES { all } else { LIKELIEST };
        let (mut exhausted, mut forms) = (BTreeSet::new(), BTreeSet::new());
        for (skipped, taken) in [(0, first), (first, all)] {
            let wanted = open.iter().flat_map(|it| it.1.iter().skip(skipped).take(taken).cloned());
            let wanted = Vec::from_iter(BTreeSet::from_iter(wanted));
            let found = self.lookup_all(&wanted, &options).await?;
            let coverage = &found.summary.coverage;
            missing.extend(coverage.wanted_but_missing().map(|it| (it.0.clone(), it.1.clone())));
            for (place, peptides, lacking) in &mut open {
                exhausted.extend((peptides.len() <= skipped + taken).then_some(*place));
                let entry = &reference.excerpt.entries[place];
                let labs = peptides.iter().filter_map(|it| found.labs.get(it)).flatten();
                for (lab, form) in labs.flat_map(|it| it.forms.keys().map(|form| (&it.lab, form))) {
                    let Some(&deposits) = as_of.get(lab) else { continue };
                    let (before, retired) = (lacking.len(), coverage.retired_count(lab));
                    let (kept, form) = (kept.get(lab).cloned(), Some(form.clone()));
                    let holding = Holding { lab: lab.clone(), deposits, retired, kept, form };
                    lacking.retain(|reach| !reach.could_match(&holding, entry));
                    // A form that no file here could match may serve another run's in a merge.
                    if forms.insert((*place, holding.form.clone())) || lacking.len() < before {
                        holdings.entry(*place).or_default().insert(holding);
                    }
                }
            }
            open.retain(|it| !it.2.is_empty());
        }

        // The filter may have kept a deposit for the look-up that it did not keep for the search.
        if !holdings.is_empty() {
            let corrected = self.corrected_labs(request, &mut watch.clone()).await?;
            holdings.values_mut().for_each(|all| all.retain(|it| !corrected.contains(&it.lab)));
        }

        let doubt = missing.first_key_value().filter(|_| !open.is_empty()).map(|(lab, reason)| {
            format!(
                "Labs were missing when the proteins were looked up, such as {lab} ({}). They may \
                 hold some of the {} proteins that are `not_searchable`.",
                printable(reason),
                open.len()
            )
        });
        let reference = run.reference.as_mut().expect("it was there");
        (reference.holdings, reference.exhausted) = (Some(holdings), exhausted);
        Ok(doubt.map(|doubt| run.note(doubt)).is_none())
    }
}
