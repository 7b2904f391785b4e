//! Noticing that a corrected context has changed which deposits a run's filter keeps.
//!
//! An answer's coverage does not show that. So a run asks the labs for their *marks* before it searches
//! and after, and a lab whose mark has changed is searched again.

use std::collections::{BTreeMap, BTreeSet};

use api::FilterMark;
use serde::{Deserialize, Serialize};

type Marks = BTreeMap<String, FilterMark>;

/// What the labs have said during one run, in all its tries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FilterWatch {
    marks: Marks,
    /// The run has searched deposits of these labs for which it had no mark.
    unmarked: BTreeSet<String>,
    /// These have given no mark since they were last searched.
    #[serde(skip)]
    unheard: BTreeSet<String>,
}

/// What the labs say now.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct FilterNews {
    latest: Marks,
    /// For the labs that have more deposits than at their last marks: the marks at those counts.
    as_before: Marks,
}

impl FilterWatch {
    /// `marks` are from before the search.
    pub fn since(marks: Marks) -> FilterWatch {
        FilterWatch { marks, ..FilterWatch::default() }
    }

    /// The latest of each lab.
    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    /// The `as_of` to ask with, for the labs that have more deposits in `latest` than at their last marks.
    pub fn grown(&self, latest: &Marks) -> BTreeMap<String, u32> {
        let counts = self.marks.iter().map(|(lab, then)| (lab.clone(), then.deposits));
        counts
            .filter(|(lab, then)| latest.get(lab).is_some_and(|now| now.deposits > *then))
            .collect()
    }

    /// `searched` has the most deposits that the earlier tries have covered of each lab.
    pub fn resume(&mut self, searched: BTreeMap<String, u32>) {
        for (lab, deposits) in searched {
            match self.marks.get(&lab).is_some_and(|it| it.deposits >= deposits) {
                true => self.unheard.insert(lab),
                false => self.unmarked.insert(lab),
            };
        }
    }

    /// The run has searched so many deposits of these labs. Each is in doubt unless it has given a
    /// mark before, and gives another now.
    pub fn expect(&mut self, covered: &BTreeMap<String, u32>) {
        // A deposit that has come since the mark is no correction.
        self.resume(covered.iter().filter(|it| *it.1 > 0).map(|it| (it.0.clone(), 0)).collect());
    }

    /// Returns the labs whose earlier answers no longer hold.
    pub fn note(&mut self, news: FilterNews) -> BTreeSet<String> {
        let mut corrected = BTreeSet::new();
        for (lab, latest) in news.latest {
            if let Some(then) = self.marks.get(&lab) {
                let now = news.as_before.get(&lab).unwrap_or(&latest);
                if now.deposits != then.deposits {
                    continue;
                }
                if now != then {
                    self.unmarked.remove(&lab);
                    corrected.insert(lab.clone());
                }
            }
            self.unheard.remove(&lab);
            self.marks.insert(lab, latest);
        }
        corrected
    }

    /// The labs at which a correction may have gone unnoticed.
    pub fn labs_in_doubt(&self) -> impl Iterator<Item = &String> {
        self.unmarked.union(&self.unheard)
    }
}

/// The labs at which a run's filter is not known to have kept the same deposits throughout.
#[derive(Clone, Debug, Default)]
pub struct UnevenLabs {
    corrected: Vec<String>,
    in_doubt: Vec<String>,
}

impl UnevenLabs {
    pub fn all(&self) -> Vec<String> {
        [&self.corrected[..], &self.in_doubt].concat()
    }

    /// For a run that cannot search them again.
    pub fn warning(&self) -> Option<String> {
        let named = |labs: &[String]| {
            (!labs.is_empty()).then(|| crate::printable(&labs.join(", ")).into_owned())
        };
        let corrected = named(&self.corrected).map(|labs| {
            format!(
                "The coverage is uneven: a context was corrected during the run, so --where has kept \
                 other deposits of {labs} for some spectra than for others."
            )
        });
        let in_doubt = named(&self.in_doubt).map(|labs| {
            format!(
                "The coverage may be uneven: {labs} could not say whether a context was corrected \
                 during the run, which changes what --where keeps. To be sure, repeat the run."
            )
        });
        corrected.into_iter().chain(in_doubt).reduce(|first, second| format!("{first} {second}"))
    }
}

#[cfg(feature = "native")]
fn has_filter(options: &api::SearchRequest) -> bool {
    options.filter.as_ref().is_some_and(|fields| !fields.is_empty())
}

#[cfg(feature = "native")]
impl crate::Gateways {
    /// The labs at which the filter of `options` keeps other deposits than at the last call with this
    /// `watch`. Without a filter, it asks nobody.
    pub async fn corrected_labs(
        &self,
        options: &api::SearchRequest,
        watch: &mut FilterWatch,
    ) -> Result<Vec<String>, crate::Error> {
        if !has_filter(options) {
            return Ok(Vec::new());
        }
        let api::SearchRequest { filter, labs, exclude_labs, as_of, after, deadline_ms, .. } =
            options.clone();
        let choice = api::SearchRequest {
            filter,
            labs,
            exclude_labs,
            as_of,
            after,
            deadline_ms,
            ..Default::default()
        };
        let news = self.filter_news(&choice, watch).await?;
        Ok(Vec::from_iter(watch.note(news)))
    }

    /// For a run that has `covered` these labs since the last call of [`Self::corrected_labs`].
    pub async fn uneven_labs(
        &self,
        options: &api::SearchRequest,
        watch: &mut FilterWatch,
        covered: &BTreeMap<String, u32>,
    ) -> Result<UnevenLabs, crate::Error> {
        if !has_filter(options) {
            return Ok(UnevenLabs::default());
        }
        watch.expect(covered);
        let corrected = self.corrected_labs(options, watch).await?;
        Ok(UnevenLabs { corrected, in_doubt: watch.labs_in_doubt().cloned().collect() })
    }

    /// It costs one spectrum of each lab's budget, or two if the lab has new deposits. `options` has a filter.
    pub async fn filter_news(
        &self,
        options: &api::SearchRequest,
        watch: &FilterWatch,
    ) -> Result<FilterNews, crate::Error> {
        let ask = async |request: &api::SearchRequest| {
            let timeout = request.deadline() + std::time::Duration::from_secs(5);
            self.post::<api::FilterMarks>("filter-marks", request, timeout).await.map(|it| it.labs)
        };
        let mut news = FilterNews { latest: ask(options).await?, as_before: Marks::new() };
        let grown = watch.grown(&news.latest);
        if !grown.is_empty() {
            news.as_before =
                ask(&api::SearchRequest { as_of: Some(grown), ..options.clone() }).await?;
        }
        Ok(news)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hill(deposits: u32, mark: &str) -> Marks {
        [("hill".to_owned(), FilterMark { deposits, mark: mark.to_owned() })].into()
    }

    fn is_corrected(watch: &mut FilterWatch, latest: Marks, as_before: Marks) -> bool {
        !watch.note(FilterNews { latest, as_before }).is_empty()
    }

    #[test]
    fn a_new_deposit_is_no_correction_and_hides_none() {
        let watch = &mut FilterWatch::default();
        assert!(!is_corrected(watch, hill(1, "a"), Marks::new()));
        assert!(!is_corrected(watch, hill(2, "b"), hill(1, "a")));
        assert!(!is_corrected(watch, hill(3, "c"), Marks::new()));
        assert!(is_corrected(watch, hill(3, "c"), hill(2, "a")));
    }

    #[test]
    fn a_covered_lab_that_misses_either_mark_is_in_doubt() {
        for (has_first, has_last) in [(true, true), (true, false), (false, true), (false, false)] {
            let marks = |is_given| if is_given { hill(1, "a") } else { Marks::new() };
            let watch = &mut FilterWatch::since(marks(has_first));
            watch.expect(&[("hill".to_owned(), 2), ("empty".to_owned(), 0)].into());
            assert!(!is_corrected(watch, marks(has_last), Marks::new()));
            assert_eq!(watch.labs_in_doubt().count(), usize::from(!(has_first && has_last)));
        }
    }

    #[test]
    fn a_resumed_run_doubts_a_lab_unless_it_has_its_marks_from_before_and_after() {
        for (searched, stays_in_doubt) in [(1, false), (2, true)] {
            let watch = &mut FilterWatch { marks: hill(1, "a"), ..FilterWatch::default() };
            watch.resume([("hill".to_owned(), searched)].into());
            assert_eq!(watch.labs_in_doubt().count(), 1);
            assert!(!is_corrected(watch, hill(2, "b"), hill(1, "a")));
            assert_eq!(watch.labs_in_doubt().count() == 1, stays_in_doubt);
        }
    }
}
