//! What can go wrong for a client.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no address was given")]
    NoAddress,
    #[error("{0} is not an address; --url should look like https://mesh.example.org:7400")]
    BadAddress(String),
    #[error("{0} would send the token unencrypted; use https:// for any other machine")]
    Unencrypted(String),
    #[error(
        "the token contains invalid characters; copy it again into --token or SPECTRAMESH_TOKEN"
    )]
    BadToken,
    #[error("cannot set up TLS: {0}")]
    Tls(String),
    #[error("cannot trust {url}: {reason}; give the mesh's certificate authority with --ca")]
    Untrusted { url: String, reason: String },
    #[error("{0}")]
    Proxy(String),
    #[error("{0}")]
    Login(String),
    /// The node understood the request, and asking again would not help.
    #[error(transparent)]
    Rejected(#[from] api::Problem),
    #[error("{url} does not answer like a SpectraMesh node: {reason}")]
    Unintelligible { url: String, reason: String },
    #[error("gave up after {} s; the last error was: {last}", waited.as_secs())]
    GaveUp { waited: Duration, last: String },
    #[error("cannot read {0}")]
    File(PathBuf, #[source] std::io::Error),
}
