//! What can go wrong between nodes.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T, E = NetError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("cannot use {}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("cannot listen on {address}: {problem}")]
    Listen { address: String, problem: String },
    #[error("cannot reach {address}: {problem}")]
    Dial { address: String, problem: String },
    /// The fault is on this side, and says nothing of the node that was dialled.
    #[error("cannot reach {address}: {problem}")]
    Proxy { address: String, problem: String },
    #[error("cannot reach {0}: the connection was refused, so nothing listens there")]
    NotListening(String),
    #[error("bad certificate: {0}")]
    Certificate(String),
    #[error("{0} has been revoked; ask the mesh's administrator for a new invitation")]
    Revoked(String),
    #[error("connection refused: {0}")]
    Refused(String),
    #[error(
        "the peer speaks wire version {theirs} and this node {ours}; upgrade the older one, as \
         docs/guide/upgrading.md says"
    )]
    Version { ours: crate::WireVersions, theirs: u16 },
    #[error("the peer sent a frame of {length} bytes, and at most {limit} are allowed")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("the connection was closed")]
    Closed,
    #[error("the peer did not answer in time")]
    TimedOut,
    #[error("this build has no WAN simulator; remove `[net.wan]` from the node's configuration")]
    NoSimulator,
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl NetError {
    /// How long ago the peer's certificate ended, by this machine's clock. It is negative for one that
    /// has not begun.
    pub fn seconds_out_of_date(&self) -> Option<i64> {
        use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
        let Self::Tls(rustls::Error::InvalidCertificate(
            ExpiredContext { time, not_after: limit }
            | NotValidYetContext { time, not_before: limit },
        )) = self
        else {
            return None;
        };
        Some(time.as_secs() as i64 - limit.as_secs() as i64)
    }

    pub(crate) fn file(path: &Path, problem: impl ToString) -> Self {
        Self::File { path: path.to_owned(), problem: problem.to_string() }
    }

    pub(crate) fn certificate(problem: impl ToString) -> Self {
        Self::Certificate(problem.to_string())
    }
}

impl From<rcgen::Error> for NetError {
    fn from(error: rcgen::Error) -> Self {
        Self::certificate(error)
    }
}
