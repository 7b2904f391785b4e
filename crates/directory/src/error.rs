//! Why the directory did not do what it was asked.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum DirectoryError {
    /// The only error worth a retry. A write that ends so may still take effect.
    #[error("the directory is unavailable ({0}); try again")]
    Unavailable(String),
    #[error("this certificate may not {0}")]
    Forbidden(String),
    #[error("the lab is not a member of the mesh; ask its administrator for an invitation")]
    NotAMember,
    #[error("the lab's membership has been revoked; ask the mesh's administrator")]
    Revoked,
    #[error("{0}")]
    Invalid(String),
    #[error(
        "the directory has gone back: it lacks changes that this node has seen, so it was restored \
         from a backup, emptied or forcibly recovered"
    )]
    Rewound,
    #[error("the directory has restarted, and the lab must check its records first; try again")]
    NewEra,
    #[error("the lab has left the mesh")]
    Left,
    #[error("no researcher is named {0}")]
    UnknownResearcher(String),
    #[error(
        "another command changed the same member while this one was on its way; repeat this one \
         if you still want it"
    )]
    Overtaken,
    #[error("another node of the lab has just recorded that file, read by other rules; try again")]
    OtherRules,
    #[error(
        "somebody has or had the name {0}, and labs may still trust it. For a new person, choose \
         another name. If it is the same person, repeat the command with --replace"
    )]
    TakenName(String),
    /// This and the next answer only a commit, and so no release before level 17.
    #[error("the lab's deposits have changed since the upload was judged; try again")]
    Outdated,
    #[error("the deposit that was to be replaced has been withdrawn or kept meanwhile")]
    CalledOff,
}

impl DirectoryError {
    pub fn is_transient(&self) -> bool {
        matches!(self, DirectoryError::Unavailable(_))
    }

    pub(crate) fn unavailable(reason: impl ToString) -> DirectoryError {
        DirectoryError::Unavailable(reason.to_string())
    }
}

impl From<net::NetError> for DirectoryError {
    fn from(error: net::NetError) -> DirectoryError {
        DirectoryError::unavailable(error)
    }
}
