//! The client's errors, as the package's exceptions.

use client::Error;
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, import_exception};

import_exception!(spectramesh.errors, MeshError);
import_exception!(spectramesh.errors, Rejected);
import_exception!(spectramesh.errors, SpectrumError);
import_exception!(spectramesh.errors, Unavailable);

pub fn rejected(problem: api::Problem) -> PyErr {
    Rejected::new_err((problem.status, problem.detail))
}

pub fn faulty(what: impl ToString) -> PyErr {
    SpectrumError::new_err(what.to_string())
}

/// Where the client's own words name a flag of the command, these name the argument.
pub fn raised(error: Error) -> PyErr {
    match error {
        Error::NoAddress => PyValueError::new_err("give at least one gateway's address"),
        Error::BadAddress(address) | Error::Unencrypted(address) => PyValueError::new_err(format!(
            "{address} must start with https://, or with http:// for this machine"
        )),
        Error::BadToken => PyValueError::new_err("the token has invalid characters; copy it again"),
        Error::Untrusted { url, reason } => MeshError::new_err(format!(
            "cannot trust {url}: {reason}; pass the mesh's authority as ca="
        )),
        Error::Unintelligible { url, reason } => MeshError::new_err(format!(
            "{url} does not answer like a SpectraMesh gateway: {reason}"
        )),
        Error::Rejected(problem) => rejected(problem),
        Error::GaveUp { .. } => Unavailable::new_err(error.to_string()),
        _ => MeshError::new_err(error.to_string()),
    }
}
