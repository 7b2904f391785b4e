//! What stands in for the readers of SQLite's files in a browser, which has no temporary files.

use std::path::Path;

use crate::Format;
use crate::lines::Lines;
use crate::problem::{FileError, Finding};
use crate::readers::Readers;
use crate::record::{Parser, Record};

pub(crate) enum Library {}

impl Library {
    pub fn open(_: Lines<'_>, file: &str, _: Option<&Path>, _: Readers) -> Result<Self, FileError> {
        let reason = "the page cannot read an SQLite library; use `spectramesh search`".to_owned();
        Err(FileError::Unreadable { file: file.to_owned(), reason })
    }

    pub fn format(&self) -> Format {
        match *self {}
    }
}

impl Parser for Library {
    fn next_record(&mut self, _: u32) -> Result<Option<Record>, Finding> {
        match *self {}
    }
}
