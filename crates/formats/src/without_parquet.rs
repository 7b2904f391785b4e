//! What stands in for the reader of Parquet in a browser, which has no temporary files.

use crate::lines::Lines;
use crate::problem::FileError;

pub(crate) fn as_text(_: Lines<'_>, file: &str) -> Result<Lines<'static>, FileError> {
    let reason = "the page cannot read Parquet; use `spectramesh search`".to_owned();
    Err(FileError::Unreadable { file: file.to_owned(), reason })
}
