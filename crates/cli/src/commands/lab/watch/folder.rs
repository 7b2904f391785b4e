//! What each file in the folder is, once it has stopped changing.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use formats::{FileError, Format, Identifications, Summary};

use super::state::FILE_PREFIX;

/// A name with another ending, such as `.mgf.part`, may be a copy that has stalled.
const SPECTRA_ENDINGS: [&str; 8] =
    [".mzml", ".mzxml", ".mgf", ".msp", ".sptxt", ".mzspeclib.txt", ".mzlib.txt", ".blib"];
const TABLE_ENDINGS: [&str; 10] = [
    ".xml",
    ".pepxml",
    ".mzid",
    ".mzidentml",
    ".mztab",
    ".tsv",
    ".psmtsv",
    ".txt",
    ".pin",
    ".pout",
];

/// A file's length and time of change.
pub type Stamp = (u64, SystemTime);

pub enum Content {
    /// It may still be growing.
    Unsettled,
    Spectra(Format),
    Identifications(Summary),
    /// With the reason why it is left.
    Other(String),
}

pub struct File {
    pub stamp: Stamp,
    pub content: Content,
    unchanged_since: Instant,
}

pub struct Folder {
    pub files: BTreeMap<PathBuf, File>,
    settle: Duration,
    max_q: Option<f64>,
}

impl Folder {
    pub fn new(settle: Duration, max_q: Option<f64>) -> Self {
        Self { files: BTreeMap::new(), settle, max_q }
    }

    pub fn look(&mut self, folder: &Path, now: Instant) -> io::Result<()> {
        let mut stamps = BTreeMap::new();
        for entry in folder.read_dir()? {
            let path = entry?.path();
            if plain_name(&path).starts_with(FILE_PREFIX) {
                continue;
            }
            // It may have been renamed since it was listed, or be a link that leads nowhere.
            let Ok(metadata) = path.metadata().or_else(|_| path.symlink_metadata()) else {
                continue;
            };
            // A subfolder is named once, however its files change.
            let stamp = (metadata.len(), metadata.modified()?);
            stamps
                .insert(path, if metadata.is_file() { stamp } else { (0, SystemTime::UNIX_EPOCH) });
        }
        self.files.retain(|path, file| stamps.get(path) == Some(&file.stamp));
        for (path, stamp) in stamps {
            let new = File { stamp, content: Content::Unsettled, unchanged_since: now };
            let file = self.files.entry(path.clone()).or_insert(new);
            if matches!(file.content, Content::Unsettled)
                && now - file.unchanged_since >= self.settle
            {
                file.content = examine(&path, self.max_q).unwrap_or_else(|error| {
                    let message = error.to_string();
                    let reason = message.strip_prefix(&format!("{}: ", path.display()));
                    Content::Other(reason.unwrap_or(&message).to_owned())
                });
            }
        }
        Ok(())
    }
}

/// In lower case, and without `.gz`.
pub fn plain_name(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    name.trim_end_matches(".gz").to_owned()
}

fn has_ending(path: &Path, endings: &[&str]) -> bool {
    let name = plain_name(path);
    !name.starts_with('.') && endings.iter().any(|ending| name.ends_with(ending))
}

pub fn is_named_like_a_table(path: &Path) -> bool {
    has_ending(path, &TABLE_ENDINGS) && !has_ending(path, &SPECTRA_ENDINGS)
}

fn examine(path: &Path, max_q: Option<f64>) -> Result<Content, FileError> {
    let name = path.display().to_string();
    if plain_name(path).starts_with('.') {
        return Ok(Content::Other("it is hidden".into()));
    }
    if !path.is_file() && !path.is_dir() {
        return Ok(Content::Other("it is not an ordinary file".into()));
    }
    let file = formats::open(path)?;
    if is_named_like_a_table(path) {
        let identifications = Identifications::read(file, &name, max_q)?;
        return Ok(Content::Identifications(identifications.summary().clone()));
    }
    let format = Format::of(file, &name)?;
    if has_ending(path, &SPECTRA_ENDINGS) {
        return Ok(Content::Spectra(format));
    }
    // Other databases look like a blib library until they are opened.
    formats::read_queries(formats::open(path)?, &name)?;
    Ok(Content::Other(format!("it holds {format}, but its name lacks that format's ending")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_examined_once_it_has_stopped_growing() {
        let place = tempfile::tempdir().unwrap();
        let (path, start) = (place.path().join("a.mgf"), Instant::now());
        let mut folder = Folder::new(Duration::from_secs(10), None);
        let mut is_settled = |second| {
            folder.look(place.path(), start + Duration::from_secs(second)).unwrap();
            matches!(folder.files[&path].content, Content::Spectra(Format::Mgf))
        };
        std::fs::write(&path, "BEGIN IONS\n").unwrap();
        assert!(!is_settled(0));
        std::fs::write(&path, "BEGIN IONS\nEND IONS\n").unwrap();
        assert_eq!([9, 18, 19, 20].map(is_settled), [false, false, true, true]);
    }
}
