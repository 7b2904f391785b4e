//! What holds for a whole run, whose batches may each have covered other labs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use api::{Coverage, Declined, SearchAnswer, Status};
use serde::{Deserialize, Serialize};

use crate::text::printable;

/// Thousands of labs may decline the same search.
const CONTACTS_SHOWN: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunSummary {
    /// Complete only if every batch was.
    pub status: Status,
    /// A lab is missing if any batch missed it, and otherwise covered with the fewest deposits
    /// that any batch covered.
    pub coverage: Coverage,
    /// Some batch searched deposits that `coverage` does not claim, so its hits may come from those.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub uneven_coverage: bool,
    /// For each missing lab, how many spectra were searched without it.
    pub missed_spectra: BTreeMap<String, usize>,
    pub contacts: BTreeMap<String, String>,
    /// The labs that retired a deposit which some batch had searched, or may have if the answers
    /// omit their lists.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub retired_meanwhile: BTreeSet<String>,
    /// The labs that were searched, but were missing at the end of an identification, when it
    /// checked for withdrawals. Each has its reason, and any of them makes the run partial.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unchecked_labs: BTreeMap<String, String>,
    /// Lab to the most deposits that any batch covered.
    #[serde(skip)]
    most_covered: BTreeMap<String, u32>,
    /// Lab to the fewest retired deposits that any batch left out.
    #[serde(skip)]
    fewest_retired: BTreeMap<String, usize>,
    /// Whether any lab covered any spectrum. A command fails otherwise.
    #[serde(skip)]
    pub has_any_lab: bool,
    pub spectra: usize,
    pub spectra_with_hits: usize,
    /// Faulty entries that were left out of the search on request.
    pub skipped: usize,
}

/// A [`RunSummary`] with the fields that it does not show.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSummary {
    pub shown: RunSummary,
    most_covered: BTreeMap<String, u32>,
    #[serde(default)]
    fewest_retired: BTreeMap<String, usize>,
    has_any_lab: bool,
}

impl From<RunSummary> for SavedSummary {
    fn from(mut shown: RunSummary) -> Self {
        let most_covered = std::mem::take(&mut shown.most_covered);
        let fewest_retired = std::mem::take(&mut shown.fewest_retired);
        SavedSummary { most_covered, fewest_retired, has_any_lab: shown.has_any_lab, shown }
    }
}

impl From<SavedSummary> for RunSummary {
    fn from(
        SavedSummary { shown, most_covered, fewest_retired, has_any_lab }: SavedSummary,
    ) -> Self {
        RunSummary { most_covered, fewest_retired, has_any_lab, ..shown }
    }
}

impl Default for RunSummary {
    fn default() -> Self {
        Self {
            status: Status::Complete,
            coverage: Coverage::default(),
            uneven_coverage: false,
            missed_spectra: BTreeMap::new(),
            contacts: BTreeMap::new(),
            retired_meanwhile: BTreeSet::new(),
            unchecked_labs: BTreeMap::new(),
            most_covered: BTreeMap::new(),
            fewest_retired: BTreeMap::new(),
            has_any_lab: false,
            spectra: 0,
            spectra_with_hits: 0,
            skipped: 0,
        }
    }
}

impl RunSummary {
    /// Whether nothing is missing or in doubt but what the researcher left out.
    pub fn has_all_wanted(&self) -> bool {
        self.coverage.has_all_wanted() && self.unchecked_labs.is_empty()
    }

    /// The coverage of a run that is made of these parts.
    pub fn common_coverage<'a>(parts: impl IntoIterator<Item = &'a Coverage>) -> Coverage {
        let mut run = RunSummary::default();
        parts.into_iter().for_each(|part| run.add_coverage(part, 1));
        run.coverage
    }

    /// For each lab, those of the run's retired deposits that one of its `batches` has searched.
    pub fn searched_though_retired<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a Coverage>,
    ) -> BTreeMap<String, BTreeSet<u32>> {
        let mut searched = BTreeMap::<_, BTreeSet<_>>::new();
        for batch in batches {
            let lists = self
                .coverage
                .retired
                .iter()
                .filter(|(lab, all)| batch.retired_count(lab) < all.len());
            for (lab, all) in lists {
                let known = BTreeSet::from_iter(batch.retired.get(lab).into_iter().flatten());
                for deposit in all
                    .iter()
                    .filter(|it| Some(*it) <= batch.covered.get(lab) && !known.contains(it))
                {
                    searched.entry(lab.clone()).or_default().insert(*deposit);
                }
            }
        }
        searched
    }

    /// For a batch of so many `spectra`, whose results are of no concern.
    pub fn add_without_results(&mut self, status: Status, coverage: &Coverage, spectra: usize) {
        self.add_coverage(coverage, spectra);
        if status == Status::Partial {
            self.status = Status::Partial;
        }
    }

    pub fn add(&mut self, answer: &SearchAnswer) {
        self.add_without_results(answer.status, &answer.coverage, answer.results.len());
        self.contacts.extend(answer.contacts.clone());
        let found = answer.results.iter().filter(|it| it.hits.len() + it.sightings.len() > 0);
        self.spectra_with_hits += found.count();
    }

    /// Takes in a whole run, as if its batches had been this one's.
    pub fn append(&mut self, other: RunSummary) {
        if other.spectra > 0 {
            let missed = self.missed_spectra.clone();
            self.add_coverage(&other.coverage, other.spectra);
            self.missed_spectra = missed;
        }
        for (lab, spectra) in other.missed_spectra {
            *self.missed_spectra.entry(lab).or_default() += spectra;
        }
        for (lab, deposits) in other.most_covered {
            let most = self.most_covered.entry(lab).or_default();
            *most = deposits.max(*most);
        }
        if other.status == Status::Partial {
            self.status = Status::Partial;
        }
        self.uneven_coverage |= other.uneven_coverage;
        self.has_any_lab |= other.has_any_lab;
        self.contacts.extend(other.contacts);
        self.retired_meanwhile.extend(other.retired_meanwhile);
        self.unchecked_labs.extend(other.unchecked_labs);
        self.spectra_with_hits += other.spectra_with_hits;
        self.skipped += other.skipped;
    }

    fn add_coverage(&mut self, batch: &Coverage, spectra: usize) {
        self.add_retired(batch);
        let run = &mut self.coverage;
        self.uneven_coverage |= self.spectra > 0 && run.covered != batch.covered;
        if self.spectra == 0 {
            run.era.clone_from(&batch.era);
        } else if run.era != batch.era {
            run.era = join_eras(run.era.as_deref(), batch.era.as_deref());
            self.uneven_coverage = true;
        }
        // A lab that joined or left meanwhile gave no deposits to the batches that do not name it.
        for (lab, deposits) in &mut run.covered {
            *deposits = batch.covered.get(lab).map_or(0, |covered| *covered.min(deposits));
        }
        for (lab, &deposits) in &batch.covered {
            if !run.covered.contains_key(lab) && !run.missing.contains_key(lab) {
                run.covered.insert(lab.clone(), if self.spectra == 0 { deposits } else { 0 });
            }
        }
        for (lab, reason) in &batch.missing {
            run.covered.remove(lab);
            // A decline is what the researcher can do something about, so no other reason hides it.
            if run.missing.get(lab).is_none_or(|earlier| earlier != Coverage::DECLINED) {
                run.missing.insert(lab.clone(), reason.clone());
            }
            *self.missed_spectra.entry(lab.clone()).or_default() += spectra;
        }
        run.merge_declined(&batch.declined);
        run.stale_members |= batch.stale_members;
        self.has_any_lab |= !batch.covered.is_empty();
        self.spectra += spectra;
    }

    /// Batches are added in the order of the files, which need not be that of their searches.
    fn add_retired(&mut self, batch: &Coverage) {
        let run = &mut self.coverage;
        for (lab, deposits) in &batch.retired {
            let most = self.most_covered.get(lab).copied().unwrap_or(0);
            let known = run.retired.get(lab).map_or(&[][..], Vec::as_slice);
            let was_searched = |deposit| deposit <= &most && known.binary_search(deposit).is_err();
            if !run.retired_omitted.contains_key(lab) && deposits.iter().any(was_searched) {
                self.retired_meanwhile.insert(lab.clone());
            }
        }
        let is_omitted = |run: &Coverage, lab| {
            run.retired_omitted.contains_key(lab) || batch.retired_omitted.contains_key(lab)
        };
        let had_omitted = Vec::from_iter(batch.covered.keys().map(|lab| is_omitted(run, lab)));
        run.merge_retired(batch);
        for ((lab, &deposits), had_omitted) in batch.covered.iter().zip(had_omitted) {
            let most = self.most_covered.entry(lab.clone()).or_default();
            *most = deposits.max(*most);
            let fewest = self.fewest_retired.entry(lab.clone()).or_insert(usize::MAX);
            *fewest = batch.retired_count(lab).min(*fewest);
            let has_changed = *fewest < run.retired_count(lab);
            self.uneven_coverage |= has_changed;
            if has_changed && (had_omitted || batch.may_have_lost_deposits(lab, run)) {
                self.retired_meanwhile.insert(lab.clone());
            }
        }
    }
}

/// The `era` of a run whose batches were of several: all their names, with commas between them.
fn join_eras(one: Option<&str>, other: Option<&str>) -> Option<String> {
    Some(Vec::from_iter(eras_in(one, other)?).join(","))
}

pub(crate) fn eras_in(one: Option<&str>, other: Option<&str>) -> Option<BTreeSet<String>> {
    Some(one?.split(',').chain(other?.split(',')).map(str::to_owned).collect())
}

/// The coverage in words, naming every lab that is missing.
impl fmt::Display for RunSummary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Coverage { covered, missing, retired, stale_members, declined, .. } = &self.coverage;
        let verdict = if self.status == Status::Complete { "Complete" } else { "PARTIAL" };
        writeln!(
            out,
            "{verdict}: {} of {} labs covered.",
            covered.len(),
            covered.len() + missing.len()
        )?;
        let excluded = missing.len() - self.coverage.wanted_but_missing().count();
        if excluded > 0 {
            writeln!(out, "  Labs that your options excluded: {excluded}")?;
        }
        for (lab, reason) in self.coverage.wanted_but_missing() {
            let (missed, reason) =
                (self.missed_spectra.get(lab).unwrap_or(&self.spectra), printable(reason));
            writeln!(out, "  {lab} is missing for {missed} of {} spectra: {reason}", self.spectra)?;
        }
        for Declined { detail, labs, .. } in declined {
            writeln!(out, "  {}", printable(detail))?;
            for lab in labs.iter().take(CONTACTS_SHOWN) {
                let contact = self.contacts.get(lab).map_or("the mesh's administrator", |own| own);
                writeln!(out, "    For {}, ask {}.", printable(lab), printable(contact))?;
            }
            if labs.len() > CONTACTS_SHOWN {
                let more = labs.len() - CONTACTS_SHOWN;
                writeln!(out, "    For {more} more labs, see `contacts` in the output of --json.")?;
            }
        }
        for (lab, deposits) in retired {
            let effect = match self.retired_meanwhile.contains(lab) {
                true => "but some spectra had been searched against them by then",
                false => "which were not searched",
            };
            writeln!(out, "  {lab} has retired its deposits {deposits:?}, {effect}")?;
        }
        let omitted = &self.coverage.retired_omitted;
        if !omitted.is_empty() {
            let (labs, all) =
                (omitted.len(), omitted.values().map(|list| list.count).sum::<usize>());
            writeln!(
                out,
                "  {labs} labs have retired {all} deposits, which are too many to list."
            )?;
        }
        for lab in omitted.keys().filter(|lab| self.retired_meanwhile.contains(*lab)) {
            writeln!(
                out,
                "  {lab} has retired deposits that some spectra may have been searched against."
            )?;
        }
        for (lab, reason) in &self.unchecked_labs {
            writeln!(
                out,
                "  {lab} was missing at the end ({}), so its matches may be from deposits that it \
                 has withdrawn since.",
                printable(reason)
            )?;
        }
        if self.uneven_coverage {
            writeln!(
                out,
                "  The coverage is uneven: not all spectra were searched against the same deposits."
            )?;
        }
        if *stale_members {
            writeln!(
                out,
                "  The directory was out of reach, so a lab that has just joined may not be listed."
            )?;
        }
        if self.skipped > 0 {
            writeln!(out, "  {} faulty entries were left out of the search.", self.skipped)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn answer(status: &str, covered: Value, missing: Value) -> SearchAnswer {
        let coverage = json!({"covered": covered, "missing": missing});
        let answer =
            json!({"status": status, "coverage": coverage, "results": [{"id": "", "hits": []}]});
        serde_json::from_value(answer).unwrap()
    }

    #[test]
    fn a_run_claims_only_what_every_batch_covered() {
        let mut summary = RunSummary::default();
        summary.add(&answer("complete", json!({"a": 2, "b": 1, "left": 4}), json!({})));
        summary.add(&answer("partial", json!({"a": 3, "joined": 1}), json!({"b": "stalled"})));
        summary.add(&answer("complete", json!({"a": 3, "b": 1, "joined": 1}), json!({})));
        assert_eq!(summary.status, Status::Partial);
        assert_eq!(
            json!(summary.coverage),
            json!({"covered": {"a": 2, "joined": 0, "left": 0}, "missing": {"b": "stalled"}})
        );
        assert!(summary.to_string().contains("b is missing for 1 of 3 spectra: stalled"));
        assert!(summary.uneven_coverage && summary.to_string().contains("uneven"));
    }

    #[test]
    fn a_deposit_that_is_retired_during_a_run_is_not_called_unsearched() {
        let before = answer("complete", json!({"a": 2}), json!({}));
        let mut after = before.clone();
        after.coverage.retired.insert("a".to_owned(), vec![2]);
        let is_called_unsearched = |batches: [&SearchAnswer; 2]| {
            let mut summary = RunSummary::default();
            batches.into_iter().for_each(|batch| summary.add(batch));
            summary.to_string().contains("which were not searched")
        };
        assert!(is_called_unsearched([&after, &after]));
        assert!(!is_called_unsearched([&before, &after]));
        assert!(!is_called_unsearched([&after, &before]));
    }

    fn summary_of(batches: [&SearchAnswer; 2]) -> RunSummary {
        let mut summary = RunSummary::default();
        batches.into_iter().for_each(|batch| summary.add(batch));
        summary
    }

    #[test]
    fn retirements_out_of_order_do_not_make_a_run_uneven() {
        let mut batch = answer("complete", json!({"a": 3}), json!({}));
        batch.coverage.retired.insert("a".to_owned(), vec![3, 1]);
        assert!(!summary_of([&batch, &batch]).uneven_coverage);
    }

    #[test]
    fn a_retirement_during_a_run_is_noticed_though_the_list_is_omitted() {
        let [before, after] = [20_000, 20_001].map(|count| {
            let mut batch = answer("complete", json!({"a": 30_000}), json!({}));
            let list = api::OmittedList { count, version: count.to_string() };
            batch.coverage.retired_omitted.insert("a".to_owned(), list);
            batch
        });
        let is_noticed = |batches| {
            let summary = summary_of(batches);
            assert_eq!(summary.coverage, after.coverage);
            assert_eq!(summary.uneven_coverage, summary.to_string().contains("may have been"));
            summary.uneven_coverage
        };
        assert!(!is_noticed([&after, &after]));
        assert!(is_noticed([&before, &after]) && is_noticed([&after, &before]));
    }
}
