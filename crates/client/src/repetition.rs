//! Why a search that is repeated with `as_of` may not have the same hits.

use api::{Coverage, SearchRequest};
use context::ContextFilter;

/// What is known of the earlier search.
pub struct RepeatedSearch<'a> {
    pub options: Option<&'a SearchRequest>,
    pub coverage: &'a Coverage,
    /// Its batches did not all cover the same deposits.
    pub is_uneven: bool,
}

impl RepeatedSearch<'_> {
    /// The causes, in words.
    pub fn differences(&self, request: &SearchRequest, now: &Coverage) -> Vec<String> {
        let mut causes = Vec::new();
        let matching = |request: &SearchRequest| {
            let filter = ContextFilter::from_map(&request.filter.clone().unwrap_or_default());
            (request.options().ok(), request.min_matched_peaks, request.after.clone(), filter.ok())
        };
        match self.options {
            None => causes.push("its file does not say which options it had".to_owned()),
            Some(saved) if matching(saved) != matching(request) => {
                causes.push("the options are not those saved in its file".to_owned());
            }
            Some(_) => {}
        }
        if self.is_uneven {
            causes.push(String::from(
                "its batches did not all cover the same deposits, and --as-of searches only those \
                 that all of them covered",
            ));
        }
        let mut name_labs = |what: &str, is_named: &dyn Fn(&str) -> bool| {
            let labs = self.coverage.covered.keys().map(String::as_str).filter(|lab| is_named(lab));
            let labs = Vec::from_iter(labs).join(", ");
            causes.extend((!labs.is_empty()).then(|| format!("{what}: {labs}")));
        };
        // An answer lists only members, so it can be complete without a lab that `as_of` names.
        name_labs("--as-of names labs that are no longer members", &|lab| !now.lists(lab));
        name_labs("labs have retired deposits since", &|lab| {
            self.coverage.may_have_lost_deposits(lab, now)
        });
        causes
    }
}
