//! One day of the search log, and its file.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::Path;

use compact_str::CompactString;

use super::row::{Row, RowOfFormat1};
use crate::synced_file;

const VERSION: u8 = 2;
/// Of researchers, and of groups.
pub const MAX_ROWS: usize = 10_000;
const MAX_NAME_BYTES: usize = 128;
/// Stands for all researchers of a day beyond [`MAX_ROWS`].
const OTHERS: &str = "(others)";

#[derive(Default)]
pub struct Day {
    pub rows: HashMap<CompactString, Row>,
    /// Those of the day's researchers. They end the file, where 0.4.0 neither writes nor reads them.
    pub groups: BTreeSet<CompactString>,
}

impl Day {
    pub fn add(&mut self, researcher: &str, more: Row) {
        let researcher = shortened(researcher);
        let has_room = self.rows.len() < MAX_ROWS || researcher == OTHERS;
        match self.rows.get_mut(researcher) {
            Some(row) => row.add(more),
            None if has_room => drop(self.rows.insert(researcher.into(), more)),
            None => self.add(OTHERS, more),
        }
    }

    pub fn add_group(&mut self, group: &str) {
        if !self.groups.contains(group) && self.groups.len() < MAX_ROWS {
            self.groups.insert(shortened(group).into());
        }
    }

    pub fn merge(&mut self, more: &Day) {
        more.rows.iter().for_each(|(researcher, row)| self.add(researcher, row.clone()));
        more.groups.iter().for_each(|group| self.add_group(group));
    }

    pub fn to_bytes(&self) -> io::Result<Vec<u8>> {
        postcard::to_stdvec(&(VERSION, &self.rows, &self.groups)).map_err(io::Error::other)
    }

    /// An error may pass, so a day that gives one must not be replaced.
    pub fn read(path: &Path) -> io::Result<Day> {
        let Some(bytes) = synced_file::read(path)? else { return Ok(Day::default()) };
        Ok(Day::from_bytes(&bytes).unwrap_or_else(|| {
            tracing::warn!(?path, "a day of the search log is corrupt or of a later format");
            Day::default()
        }))
    }

    fn from_bytes(bytes: &[u8]) -> Option<Day> {
        match bytes.split_first()? {
            (&VERSION, body) => {
                let (rows, rest) = postcard::take_from_bytes(body).ok()?;
                Some(Day { rows, groups: postcard::from_bytes(rest).unwrap_or_default() })
            }
            (1, body) => {
                let rows: Vec<(CompactString, RowOfFormat1)> = postcard::from_bytes(body).ok()?;
                let rows = rows.into_iter().map(|(name, row)| (name, row.into())).collect();
                Some(Day { rows, ..Day::default() })
            }
            _ => None,
        }
    }
}

fn shortened(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}
