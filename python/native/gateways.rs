//! Single requests, at whichever gateway will take them.

use std::path::PathBuf;
use std::time::Duration;

use client::Credentials;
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

    /// `route` is a method, and the path after `/v1/`.
    fn call(&self, py: Python, route: &str, request: &str) -> PyResult<Vec<u8>> {
        let client = self.client()?;
        match route {
            "POST search" => answer(py, client.search(&from_json(request)?)),
            "GET peptides" => answer(py, client.lookup(&from_json(request)?)),
            "POST peptides" => answer(py, client.lookup_sequences(&from_json(request)?)),
            "GET retired" => answer(py, client.retired_list(&from_json(request)?)),
            "POST renumbered" => answer(py, client.ask_renumbered(&from_json(request)?)),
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
