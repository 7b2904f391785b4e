//! What can go wrong with an index. None of it loses data: the deposit log holds everything.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the search was told to stop")]
pub struct Stopped;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path}: {source}; check the disk's free space and permissions")]
    Io { path: PathBuf, source: io::Error },
    #[error("the system gave no memory for the index: {0}")]
    Memory(io::Error),
    #[error("{0}")]
    NoRoom(String),
    #[error("a part of the index is damaged ({0}), and must be built again from the deposit log")]
    Damaged(&'static str),
    #[error("entry {index} cannot be indexed: {fault}")]
    InvalidEntry { index: u32, fault: &'static str },
    #[error("the index holds other content as deposit {0}; clear it and build it again")]
    NumberTaken(u32),
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + '_ {
        |source| Error::Io { path: path.to_owned(), source }
    }
}
