//! `spectramesh._native`: the command's reader and client, for the Python package.
//!
//! Requests and answers cross as the JSON of the HTTP API, so a new field needs no code here.

mod coverage;
mod errors;
mod gateways;
mod hit_table;
mod reader;
mod run;
mod study;
mod variants;
mod waiting;

use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        coverage::repeat, coverage::sum_coverage, digest, gateways::Gateways,
        hit_table::hit_columns, reader::Reader, run::Run, saved_login, study::Study, study::merge,
        variants::Shifts,
    };
}

/// The answer to `POST /v1/digest`, made here, where no limit on a body holds.
#[pyfunction]
fn digest(py: Python, request: &str) -> PyResult<Vec<u8>> {
    let request = from_json(request)?;
    py.detach(|| identify::digest_for(&request).map(to_json)).map_err(errors::rejected)
}

/// The gateways, the token and the file of authorities of `spectramesh login`, if that is for these `urls`.
#[pyfunction]
fn saved_login(urls: Option<Vec<String>>) -> PyResult<Option<SavedFields>> {
    let saved = client::login::SavedLogin::find(urls).map_err(errors::raised)?;
    Ok(saved.map(|it| (it.urls, it.token, it.authority)))
}

type SavedFields = (Vec<String>, String, Option<std::path::PathBuf>);

/// Fails as a gateway would for the same text.
fn from_json<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json))
        .map_err(|error| errors::rejected(api::Problem::bad_request(error.to_string())))
}

fn to_json(value: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&value).expect("it is plain data")
}
