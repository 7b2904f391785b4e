//! The command's own account of a run's coverage, and of the earlier searches that it builds on.

use api::{Coverage, SearchRequest, Status};
use client::{EarlierSearch, RunSummary};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::{from_json, to_json};

/// `batches` each have a status and a coverage. Gives their summary, and the retired deposits that some have searched.
#[pyfunction]
pub fn sum_coverage(batches: &str) -> PyResult<Vec<u8>> {
    let (batches, mut run) =
        (from_json::<Vec<(Status, Coverage)>>(batches)?, RunSummary::default());
    batches.iter().for_each(|(status, coverage)| run.add_without_results(*status, coverage, 1));
    Ok(to_json((&run, run.searched_though_retired(batches.iter().map(|it| &it.1)))))
}

/// The request for that `endpoint` which repeats the `earlier` search, but for the options that it has.
#[pyfunction]
pub fn repeat(endpoint: &str, request: &str, earlier: Option<&str>) -> PyResult<Vec<u8>> {
    let given: SearchRequest = from_json(request)?;
    Ok(to_json(match (endpoint, earlier.map(from_json::<EarlierSearch>).transpose()?) {
        ("search" | "identify", None) => given,
        ("sightings", None) => given.for_sightings(),
        ("search", Some(earlier)) => earlier.repeat(given),
        ("identify", Some(earlier)) => earlier.repeat_to_identify(given),
        ("sightings", Some(earlier)) => earlier.repeat_for_sightings(given),
        _ => return Err(PyValueError::new_err(format!("there is no endpoint {endpoint}"))),
    }))
}
