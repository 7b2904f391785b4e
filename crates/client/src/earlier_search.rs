//! An earlier search's JSON: repeating that search with `--as-of`, and going on from it with `--after`.

use std::collections::{BTreeMap, BTreeSet};

use api::{Coverage, SearchRequest};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::repetition::RepeatedSearch;
use crate::{Error, Gateways, RunSummary};

/// What is needed of the output of `search`, of `identify`'s summary, or of a gateway's answer.
#[derive(Deserialize)]
pub struct EarlierSearch {
    pub coverage: Coverage,
    /// A gateway's answer has none.
    #[serde(default, alias = "settings")]
    options: Option<SavedOptions>,
    #[serde(default)]
    uneven_coverage: bool,
    /// Files written before `uneven_coverage` existed show it only here.
    #[serde(default)]
    batches: Vec<EarlierBatch>,
    variants: Option<EarlierVariants>,
}

/// The second search of `identify --variants`.
#[derive(Deserialize)]
struct EarlierVariants {
    coverage: Coverage,
    spectra: usize,
}

#[derive(Deserialize)]
struct EarlierBatch {
    coverage: Coverage,
}

#[derive(Deserialize)]
#[serde(try_from = "Map<String, Value>")]
struct SavedOptions {
    /// Without spectra.
    request: SearchRequest,
    fdr: Option<f64>,
}

impl TryFrom<Map<String, Value>> for SavedOptions {
    type Error = serde_json::Error;

    /// An option that this version does not know is an error, since the search could not be repeated.
    fn try_from(mut saved: Map<String, Value>) -> Result<Self, Self::Error> {
        let fdr = saved.get("fdr").and_then(Value::as_f64);
        saved.retain(|name, _| !crate::identification::Settings::OWN_FIELDS.contains(&&**name));
        saved.insert("spectra".to_owned(), Value::Array(Vec::new()));
        Ok(SavedOptions { request: serde_json::from_value(saved.into())?, fdr })
    }
}

impl EarlierSearch {
    /// Its coverage is then what both searches covered.
    pub fn with_variants_as_a_batch(mut self) -> EarlierSearch {
        if let Some(variants) = self.coverage_of_variants() {
            self.coverage = RunSummary::common_coverage([&self.coverage, variants]);
        }
        self
    }

    fn coverage_of_variants(&self) -> Option<&Coverage> {
        self.variants.as_ref().filter(|it| it.spectra > 0).map(|it| &it.coverage)
    }

    /// The false discovery rate, if it was an identification.
    pub fn fdr(&self) -> Option<f64> {
        self.options.as_ref()?.fdr
    }

    /// The earlier search, but for the options that `given` has.
    pub fn repeat(&self, given: SearchRequest) -> SearchRequest {
        self.repeat_as(false, given)
    }

    /// A match is judged only against the usual ten peptides, whatever a search had.
    pub fn repeat_to_identify(&self, given: SearchRequest) -> SearchRequest {
        SearchRequest { k: None, distinct: None, min_score: None, ..self.repeat(given) }
    }

    pub fn repeat_for_sightings(&self, given: SearchRequest) -> SearchRequest {
        self.repeat_as(true, given).for_sightings()
    }

    /// Of the other kind of request, only the choice of deposits is taken over.
    fn repeat_as(&self, is_for_sightings: bool, given: SearchRequest) -> SearchRequest {
        let mut saved = self.options.as_ref().map(|it| it.request.clone()).unwrap_or_default();
        if saved.is_for_sightings() != is_for_sightings {
            saved =
                SearchRequest { after: saved.after, filter: saved.filter, ..Default::default() };
        }
        // A tolerance in either unit replaces the saved one.
        let either = |given, saved| if given == (None, None) { saved } else { given };
        let (precursor_ppm, precursor_da) = either(
            (given.precursor_ppm, given.precursor_da),
            (saved.precursor_ppm, saved.precursor_da),
        );
        let (fragment_ppm, fragment_da) = either(
            (given.fragment_ppm, given.fragment_da),
            (saved.fragment_ppm, saved.fragment_da),
        );
        SearchRequest {
            spectra: given.spectra,
            k: given.k.or(saved.k),
            distinct: given.distinct.or(saved.distinct),
            precursor_ppm,
            precursor_da,
            isotope_errors: given.isotope_errors.or(saved.isotope_errors),
            fragment_da,
            fragment_ppm,
            min_score: given.min_score.or(saved.min_score),
            min_matched_peaks: given.min_matched_peaks.or(saved.min_matched_peaks),
            deadline_ms: given.deadline_ms.or(saved.deadline_ms),
            // The earlier choice of labs is in its coverage.
            labs: given.labs,
            exclude_labs: given.exclude_labs,
            is_named_only: given.is_named_only,
            as_of: Some(self.coverage.covered.clone()),
            after: given.after.or(saved.after),
            filter: given.filter.or(saved.filter),
            context: given.context.or(saved.context),
        }
    }

    /// Takes out of `after` the labs whose counts may no longer mean the same deposits. That is all
    /// of them if this search's filter may have left out a deposit that `request` wants. Returns a
    /// warning if it takes out any.
    pub async fn drop_outdated_counts(
        &self,
        request: &mut SearchRequest,
        gateways: &Gateways,
    ) -> Result<Option<String>, Error> {
        if !self.has_searched_all_that_matches(request) {
            request.after = None;
            let cause = match self.options {
                Some(_) => {
                    "the earlier search's --where may have left out some that are wanted now"
                }
                None => {
                    "the earlier search's file does not say whether it had a --where; \
                     `search -o FILE.json` writes one that does"
                }
            };
            return Ok(Some(format!(
                "in spite of --after, all deposits are searched, because {cause}"
            )));
        }
        let now = gateways.current_coverage(request.deadline_ms).await?;
        let Some(after) = &mut request.after else { return Ok(None) };
        let labs = self.renumbered(after, &now, gateways).await?;
        after.retain(|lab, _| !labs.contains(lab));
        Ok(describe_restore(labs)
            .map(|it| format!("in spite of --after, all deposits are searched where {it}")))
    }

    /// Two spellings of one term count as different, which costs only a wider search.
    fn has_searched_all_that_matches(&self, request: &SearchRequest) -> bool {
        let Some(saved) = &self.options else { return self.has_bare_counts() };
        saved.request.filter.iter().flatten().all(|(field, allowed)| {
            let wanted = request.filter.as_ref().and_then(|filter| filter.get(field));
            wanted.is_some_and(|wanted| wanted.iter().all(|value| allowed.contains(value)))
        })
    }

    /// Why the new search is void, if numbers were given again while it searched the deposits after this one's.
    pub async fn check_counts(
        &self,
        request: &SearchRequest,
        coverage: &Coverage,
        gateways: &Gateways,
    ) -> Result<Option<String>, Error> {
        let Some(after) = &request.after else { return Ok(None) };
        let restore = describe_restore(self.renumbered(after, coverage, gateways).await?);
        Ok(restore
            .map(|it| format!("--after may have missed deposits, because {it}; search again")))
    }

    async fn renumbered(
        &self,
        counts: &BTreeMap<String, u32>,
        now: &Coverage,
        gateways: &Gateways,
    ) -> Result<BTreeSet<String>, Error> {
        if !self.is_of_other_era(now) {
            return Ok(BTreeSet::new());
        }
        gateways.renumbered(counts, self.coverage.era.as_deref(), now.era.as_deref()).await
    }

    /// They are taken on trust, as the API takes them.
    fn has_bare_counts(&self) -> bool {
        self.coverage.era.is_none() && self.options.is_none()
    }

    /// A search that an earlier release saved has no era, but an upgrade begins one.
    fn is_of_other_era(&self, now: &Coverage) -> bool {
        !self.has_bare_counts() && self.coverage.era != now.era
    }

    /// Why a repeated search may not have the same hits. Its coverage already names the labs that
    /// are missing.
    pub async fn all_differences(
        &self,
        request: &SearchRequest,
        coverage: &Coverage,
        gateways: &Gateways,
    ) -> Vec<String> {
        let restore = match self.renumbered(&self.coverage.covered, coverage, gateways).await {
            Ok(labs) => describe_restore(labs),
            Err(error) => Some(format!("no gateway said what a restart has kept: {error}")),
        };
        self.differences(request, coverage).into_iter().chain(restore).collect()
    }

    fn differences(&self, request: &SearchRequest, coverage: &Coverage) -> Vec<String> {
        let mut parts =
            self.batches.iter().map(|it| &it.coverage).chain(self.coverage_of_variants());
        let earlier = RepeatedSearch {
            options: self.options.as_ref().map(|saved| &saved.request),
            coverage: &self.coverage,
            is_uneven: self.uneven_coverage || parts.any(|it| it.covered != self.coverage.covered),
        };
        earlier.differences(request, coverage)
    }
}

fn describe_restore(labs: BTreeSet<String>) -> Option<String> {
    let labs = (!labs.is_empty()).then(|| Vec::from_iter(labs).join(", "))?;
    Some(format!(
        "the directory may have been restored since, and have given numbers again: {labs}"
    ))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn earlier(mut file: Value) -> EarlierSearch {
        file["coverage"] = json!({"covered": {"hill": 2}, "missing": {}});
        serde_json::from_value(file).unwrap()
    }

    #[test]
    fn a_flag_replaces_the_saved_option_and_is_a_difference() {
        let earlier = earlier(json!({"options": {"k": 3, "precursor_da": 2.0}}));
        let same = earlier.repeat(SearchRequest::default());
        assert!(earlier.differences(&same, &earlier.coverage).is_empty());
        let other =
            earlier.repeat(SearchRequest { precursor_ppm: Some(5.0), ..Default::default() });
        assert_eq!((other.k, other.precursor_ppm, other.precursor_da), (Some(3), Some(5.0), None));
        assert_eq!(earlier.differences(&other, &earlier.coverage).len(), 1);
    }

    #[test]
    fn uneven_batches_and_a_later_retirement_are_differences() {
        let earlier = earlier(json!({"settings": {"fdr": 0.05}, "uneven_coverage": true}));
        let retiring = |deposit| Coverage {
            covered: [("hill".to_owned(), 3)].into(),
            retired: [("hill".to_owned(), vec![deposit])].into(),
            ..Coverage::default()
        };
        let request = earlier.repeat(SearchRequest::default());
        assert_eq!(earlier.differences(&request, &retiring(3)).len(), 1);
        assert_eq!(earlier.differences(&request, &retiring(2)).len(), 2);
    }

    #[test]
    fn bare_counts_are_of_no_other_era() {
        let now = Coverage { era: Some("now".into()), ..Coverage::default() };
        assert!(!earlier(json!({})).is_of_other_era(&now));
        assert!(earlier(json!({"options": {}})).is_of_other_era(&now));
    }

    #[test]
    fn a_search_goes_on_from_what_the_variants_covered_too() {
        let counts = |spectra: usize, covered: Value, missing: Value| {
            let coverage = json!({"covered": covered, "missing": missing});
            let run = earlier(json!({"variants": {"spectra": spectra, "coverage": coverage}}));
            json!(run.with_variants_as_a_batch().coverage.covered)
        };
        assert_eq!(counts(5, json!({}), json!({"hill": "declined"})), json!({}));
        assert_eq!(counts(5, json!({"hill": 3}), json!({})), json!({"hill": 2}));
        assert_eq!(counts(0, json!({}), json!({})), json!({"hill": 2}));
    }
}
