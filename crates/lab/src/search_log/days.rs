//! The files of the search log, in the order in which they were last written.
//!
//! Their dates do not give that order, because the clock may have been wrong. So the file `order`
//! lists them. A day that it lacks is older than all that it has.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::synced_file;

const ORDER: &str = "order";

pub struct Days<'a> {
    folder: &'a Path,
    /// The oldest comes first.
    names: Vec<String>,
    /// The last line of the file of their order.
    listed_last: Option<String>,
}

impl<'a> Days<'a> {
    pub fn in_folder(folder: &'a Path) -> io::Result<Days<'a>> {
        let files = match fs::read_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            files => files?.collect::<io::Result<_>>()?,
        };
        let names = files.iter().map(|file| file.file_name().to_string_lossy().into_owned());
        let by_date = BTreeSet::from_iter(names.filter(|name| name.starts_with("day-")));
        let order = synced_file::read(&folder.join(ORDER))?.unwrap_or_default();
        let order = String::from_utf8_lossy(&order);
        let mut names = Vec::from_iter(by_date);
        names.sort_by_cached_key(|name| order.lines().position(|line| line == name));
        Ok(Days { folder, names, listed_last: order.lines().last().map(String::from) })
    }

    pub fn path_of(&self, day: u64) -> PathBuf {
        self.folder.join(name_of(day))
    }

    pub fn latest_first(&self) -> impl Iterator<Item = PathBuf> {
        self.names.iter().rev().map(|name| self.folder.join(name))
    }

    /// To be called before the day's file is written.
    pub fn make_latest(mut self, day: u64) -> io::Result<()> {
        let latest = name_of(day);
        if self.listed_last.as_ref() == Some(&latest) {
            return Ok(());
        }
        self.names.retain(|name| *name != latest);
        self.names.push(latest);
        let (path, draft) = (self.folder.join(ORDER), self.folder.join("draft"));
        synced_file::replace(&path, &draft, self.names.join("\n").as_bytes())
    }
}

fn name_of(day: u64) -> String {
    format!("day-{day:06}")
}
