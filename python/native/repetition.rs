//! The command's own comparison of a repeated search with the earlier one.

use api::{Coverage, SearchRequest};
use client::RepeatedSearch;
use pyo3::prelude::*;

use crate::from_json;

/// Why the hits may differ. Each search is its request and its coverage.
#[pyfunction]
pub fn differences(earlier: &str, is_uneven: bool, later: &str) -> PyResult<Vec<String>> {
    let (options, coverage): (SearchRequest, Coverage) = from_json(earlier)?;
    let (request, now): (SearchRequest, Coverage) = from_json(later)?;
    let earlier = RepeatedSearch { options: Some(&options), coverage: &coverage, is_uneven };
    Ok(earlier.differences(&request, &now, "`as_of`", "it"))
}
