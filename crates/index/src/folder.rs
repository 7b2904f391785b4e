//! The index's folder. A file there is either a finished segment or a draft, which is rubbish once
//! the process that was writing it has gone.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Error, Result};

const SEGMENT_ENDING: &str = "segment";
const DRAFT_ENDING: &str = "draft";

pub(crate) struct Folder {
    path: PathBuf,
    next_serial: AtomicU64,
}

impl Folder {
    /// Removes the drafts, and lists the segments.
    pub fn open(path: &Path) -> Result<(Folder, Vec<PathBuf>)> {
        fs::create_dir_all(path).map_err(Error::at(path))?;
        let (mut segments, mut next_serial) = (Vec::new(), 0);
        for entry in fs::read_dir(path).map_err(Error::at(path))? {
            let file = entry.map_err(Error::at(path))?.path();
            let serial = file.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
            let Some(serial) = serial else { continue };
            next_serial = next_serial.max(serial.saturating_add(1));
            match file.extension().and_then(|ending| ending.to_str()) {
                Some(SEGMENT_ENDING) => segments.push(file),
                Some(DRAFT_ENDING) => remove(&file),
                _ => {}
            }
        }
        Ok((Folder { path: path.to_owned(), next_serial: next_serial.into() }, segments))
    }

    pub fn draft(&self) -> Result<Draft> {
        let serial = self.next_serial.fetch_add(1, Ordering::Relaxed);
        let path = self.path.join(format!("{serial:08}.{DRAFT_ENDING}"));
        let file = File::create_new(&path).map_err(Error::at(&path))?;
        Ok(Draft { file, path, published: false })
    }
}

/// A file that removes itself unless it is published.
pub(crate) struct Draft {
    pub file: File,
    pub path: PathBuf,
    published: bool,
}

impl Draft {
    /// Makes the file a segment, in one atomic step, and returns its new path.
    pub fn publish(mut self) -> Result<PathBuf> {
        let path = self.path.with_extension(SEGMENT_ENDING);
        fs::rename(&self.path, &path).map_err(Error::at(&path))?;
        self.published = true;
        Ok(path)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.published {
            remove(&self.path);
        }
    }
}

/// A file that will not go costs only space: the next start finds it superseded and tries again.
pub(crate) fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove an index file");
    }
}
