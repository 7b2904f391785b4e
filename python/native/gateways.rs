//! Single requests, at whichever gateway will take them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use client::{Credentials, EarlierSearch, FilterWatch};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::Serialize;

use crate::errors::raised;
use crate::waiting::{PerProcess, wait_for};
use crate::{from_json, to_json};

#[pyclass(frozen)]
pub struct Gateways {
    credentials: Credentials,
    connected: PerProcess<client::Gateways>,
}

impl Gateways {
    pub fn client(&self) -> PyResult<client::Gateways> {
        self.connected.get(|| client::Gateways::new(self.credentials.clone()).map_err(raised))
    }
}

#[pymethods]
impl Gateways {
    #[new]
    fn new(urls: Vec<String>, token: &str, ca: Option<PathBuf>, patience: f64) -> PyResult<Self> {
        let time_limit = Duration::try_from_secs_f64(patience.max(0.0)).unwrap_or(Duration::MAX);
        let credentials =
            Credentials { authority: ca, time_limit, ..Credentials::new(urls, token) };
        let gateways = Gateways { credentials, connected: PerProcess::new() };
        gateways.client().map(|_| gateways)
    }

    /// The answer of each batch. `request` may have any number of sequences.
    fn lookup_all(&self, py: Python, request: &str) -> PyResult<Vec<u8>> {
        let (client, mut options) = (self.client()?, from_json::<api::SequencesRequest>(request)?);
        let (sequences, mut answers) = (std::mem::take(&mut options.sequences), Vec::new());
        let asking = client.lookup_in_batches(&sequences, &options, |it| answers.push(it));
        wait_for(py, asking)?.map_err(raised)?;
        Ok(to_json(answers))
    }

    /// Call it before a run with the options of `request`. It gives the watch for `filter_warning`.
    fn watch_filter(&self, py: Python, request: &str) -> PyResult<String> {
        let (client, request) = (self.client()?, from_json(request)?);
        let mut watch = FilterWatch::default();
        wait_for(py, client.corrected_labs(&request, &mut watch))?.map_err(raised)?;
        Ok(serde_json::json!(watch).to_string())
    }

    /// If a corrected context may have made the run uneven that has `covered` these labs.
    fn filter_warning(
        &self,
        py: Python,
        request: &str,
        watch: &str,
        covered: BTreeMap<String, u32>,
    ) -> PyResult<Option<String>> {
        let (client, request, mut watch) = (self.client()?, from_json(request)?, from_json(watch)?);
        let uneven = wait_for(py, client.uneven_labs(&request, &mut watch, &covered))?;
        Ok(uneven.map_err(raised)?.warning())
    }

    /// The `request`, with only those counts of its `after` that still hold, and a warning if it has lost any.
    fn drop_outdated_counts(&self, py: Python, earlier: &str, request: &str) -> PyResult<Vec<u8>> {
        let (earlier, mut request) = (from_json::<EarlierSearch>(earlier)?, from_json(request)?);
        let warning = wait_for(py, earlier.drop_outdated_counts(&mut request, &self.client()?))?;
        Ok(to_json((request, warning.map_err(raised)?)))
    }

    /// Why a search after the `earlier` one is void, or null. `later` is its request and its coverage.
    fn check_counts(&self, py: Python, earlier: &str, later: &str) -> PyResult<Vec<u8>> {
        let (earlier, (request, now)) = (from_json::<EarlierSearch>(earlier)?, from_json(later)?);
        answer(py, earlier.check_counts(&request, &now, &self.client()?))
    }

    /// Why the hits of a repeated search may differ.
    fn differences(&self, py: Python, earlier: &str, later: &str) -> PyResult<Vec<String>> {
        let (earlier, (request, now)) = (from_json::<EarlierSearch>(earlier)?, from_json(later)?);
        wait_for(py, earlier.all_differences(&request, &now, &self.client()?))
    }

    /// `route` is a method, and the path after `/v1/`.
    fn call(&self, py: Python, route: &str, request: &str) -> PyResult<Vec<u8>> {
        let client = self.client()?;
        match route {
            "GET peptides" => answer(py, client.lookup(&from_json(request)?)),
            "POST peptides" => answer(py, client.lookup_sequences(&from_json(request)?)),
            "GET retired" => answer(py, client.retired_list(&from_json(request)?)),
            _ => Err(PyValueError::new_err(format!("there is no route {route}"))),
        }
    }
}

fn answer<T: Serialize + Send>(
    py: Python,
    call: impl Future<Output = Result<T, client::Error>> + Send,
) -> PyResult<Vec<u8>> {
    wait_for(py, call)?.map(to_json).map_err(raised)
}
