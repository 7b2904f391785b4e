//! Why a deposit got no receipt.

use api::Problem;
use axum::http::StatusCode;
use directory::DirectoryError;

#[derive(Debug, thiserror::Error)]
pub enum DepositError {
    #[error("{0}")]
    Unreadable(String),
    #[error(
        "{0}. Nothing was deposited: correct the file, or leave such entries out with \
         --skip-invalid (skip_invalid=true)"
    )]
    FaultyEntry(String),
    #[error(
        "{name} has no spectrum to deposit ({decoys} decoys and {skipped} faulty entries were left out){first}"
    )]
    Empty { name: String, decoys: u64, skipped: u64, first: String },
    #[error(
        "this file is deposit {0}, which was retired permanently; to deposit the spectra again, \
         change the file, for instance by compressing it"
    )]
    Retired(u32),
    #[error(
        "this file was withdrawn permanently; to deposit the spectra again, change the file, for \
         instance by compressing it"
    )]
    Withdrawn,
    #[error("the lab has no deposit {0}; `spectramesh deposits` lists their numbers")]
    NoSuchDeposit(u32),
    #[error(
        "the removal is recorded, but no other node of the lab has saved it, and one that is cut off could still give its hits; reconnect a node and try again, or in a lab of two nodes, stop the other"
    )]
    PeersUntold,
    #[error(
        "the directory has recorded this, but the node cannot write it to its own disk; make room there, and try again"
    )]
    Unsaved,
    #[error("the lab has left the mesh; stop this node, and delete its `data_dir` if you wish")]
    Left,
    #[error("this is not confirmed, but may still take effect, and it is safe to try again: {0}")]
    NotRecorded(DirectoryError),
    #[error(
        "this file is deposit {number} of {recorded} spectra, but this release reads {found} in \
         it; restore it with the release that took it, or ask the administrator to run \
         `spectramesh admin retire`"
    )]
    ReadDifferently { number: u32, recorded: u64, found: u64 },
    #[error(
        "the lab has not yet caught up with the directory, or lacks a second node to do so; try again"
    )]
    NotReconciled,
    #[error("too many of the lab's deposits are waiting for the directory; try again")]
    Backlog,
    #[error(
        "a deposit needs two of the lab's nodes, and no other answers; try again, or start one"
    )]
    NoPeer,
    #[error("the deposit is not confirmed, but may still appear: {0}")]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Library(#[from] library::Error),
}

impl DepositError {
    pub fn of_withdrawal(self, number: u32) -> DepositError {
        match self {
            DepositError::Directory(DirectoryError::Invalid(_)) => {
                DepositError::NoSuchDeposit(number)
            }
            DepositError::Directory(error) => DepositError::NotRecorded(error),
            other => other,
        }
    }

    /// The node's log must hold neither a file's name nor its peptides, which may be withdrawn.
    pub fn for_the_log(&self) -> String {
        match self {
            DepositError::Unreadable(_)
            | DepositError::FaultyEntry(_)
            | DepositError::Empty { .. } => {
                "the file is faulty, and its curator was told how".to_owned()
            }
            other => other.to_string(),
        }
    }
}

impl From<DepositError> for Problem {
    fn from(refusal: DepositError) -> Problem {
        let status = match &refusal {
            DepositError::Unreadable(_)
            | DepositError::FaultyEntry(_)
            | DepositError::Empty { .. }
            | DepositError::Library(library::Error::Inadmissible(_)) => StatusCode::BAD_REQUEST,
            DepositError::Retired(_)
            | DepositError::Withdrawn
            | DepositError::ReadDifferently { .. } => StatusCode::CONFLICT,
            DepositError::NoSuchDeposit(_) => StatusCode::NOT_FOUND,
            DepositError::Left => StatusCode::FORBIDDEN,
            DepositError::Directory(error) | DepositError::NotRecorded(error)
                if !error.is_transient() =>
            {
                StatusCode::FORBIDDEN
            }
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Problem::new(status, refusal.to_string())
    }
}
