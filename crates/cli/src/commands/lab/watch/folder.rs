//! What each file in the folder is, once it has stopped changing.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use formats::{FileError, Format, Identifications, Summary, TableRules};
use serde::{Deserialize, Serialize};

use super::marks::{Digest, content_of};
use super::state::FILE_PREFIX;

/// A name with another ending, such as `.mgf.part`, may be a copy that has stalled.
const SPECTRA_ENDINGS: [&str; 8] =
    [".mzml", ".mzxml", ".mgf", ".msp", ".sptxt", ".mzspeclib.txt", ".mzlib.txt", ".blib"];
const TABLE_ENDINGS: [&str; 11] = [
    ".xml",
    ".pepxml",
    ".mzid",
    ".mzidentml",
    ".mztab",
    ".tsv",
    ".csv",
    ".psmtsv",
    ".txt",
    ".pin",
    ".pout",
];

/// Of the vendors' files and folders.
const RAW_ENDINGS: [&str; 5] = [".raw", ".d", ".wiff", ".wiff2", ".lcd"];
/// Of the files that have the spectra of a `.wiff` or a `.wiff2`.
pub const SCIEX_ENDINGS: [&str; 2] = ["wiff.scan", "timeseries.data"];

/// How long a file that could not be read is left alone.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(5);

/// What differs once a file has been written to. A copying tool may set the length and the time of
/// modification in advance, but not the time of the last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    length: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Stamp {
    /// All but an ordinary file get the same stamp, so a subfolder is named once however it changes.
    pub fn of(path: &Path) -> Stamp {
        let file = path.metadata().ok().filter(Metadata::is_file);
        file.map_or_else(Stamp::default, |file| Stamp {
            length: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
            changed: (file.ctime(), file.ctime_nsec()),
        })
    }
}

impl Stamp {
    /// What of it outlasts a move to another disk, or a change of owner.
    pub fn length_and_time(&self) -> String {
        format!("{} bytes, modified at {}\n", self.length, self.modified.0)
    }

    pub fn of_all(parts: &[PathBuf]) -> Stamp {
        parts.iter().map(|it| Stamp::of(it)).fold(Stamp::default(), |all, one| Stamp {
            length: all.length + one.length,
            modified: all.modified.max(one.modified),
            changed: all.changed.max(one.changed),
        })
    }
}

/// All the files in a vendor's folder, or a file and those that SCIEX writes beside it, in order.
pub fn parts_of_raw_data(path: &Path) -> Vec<PathBuf> {
    let companions = SCIEX_ENDINGS.iter().filter(|_| has_ending(path, &[".wiff", ".wiff2"]));
    let mut parts = Vec::from_iter(companions.map(|it| path.with_extension(it)));
    let mut folders = vec![path.to_owned()];
    while let Some(folder) = folders.pop() {
        for part in folder.read_dir().into_iter().flatten().flatten() {
            let is_folder = part.file_type().is_ok_and(|it| it.is_dir());
            if is_folder { &mut folders } else { &mut parts }.push(part.path());
        }
    }
    parts.sort();
    [path.to_owned()].into_iter().chain(parts).filter(|it| it.is_file()).collect()
}

pub enum Content {
    /// It may still be growing.
    Unsettled,
    Spectra(Format),
    Identifications(Summary),
    /// With the error of its disk, which may pass.
    Unreadable(String),
    /// A file of spectra or a search engine's table that cannot be used, with the reason.
    Faulty(String),
    /// With the reason why it is left.
    Other(String),
}

pub struct File {
    pub stamp: Stamp,
    pub content: Content,
    /// Empty unless it holds spectra or identifications.
    pub digest: Digest,
    /// `None` once its content is known.
    examine_at: Option<Instant>,
}

pub struct Folder {
    pub files: BTreeMap<PathBuf, File>,
    /// A second folder, whose files count as this one's.
    pub output: Option<PathBuf>,
    /// A vendor's folder must have settled too.
    pub converts: bool,
    settle: Duration,
    rules: TableRules,
}

impl Folder {
    #[cfg(test)]
    pub fn new(settle: Duration, max_q: Option<f64>) -> Self {
        Self::with_rules(settle, TableRules { max_q, ..TableRules::default() })
    }

    pub fn with_rules(settle: Duration, rules: TableRules) -> Self {
        Self { files: BTreeMap::new(), output: None, converts: false, settle, rules }
    }

    pub fn stamp_of(&self, path: &Path) -> Stamp {
        match self.converts && is_named_like_raw_data(path) {
            true => Stamp::of_all(&parts_of_raw_data(path)),
            false => Stamp::of(path),
        }
    }

    pub fn has_settled(&self) -> bool {
        !self.files.values().any(|file| matches!(file.content, Content::Unsettled))
    }

    pub fn unreadable(&self) -> usize {
        self.files.values().filter(|file| matches!(file.content, Content::Unreadable(_))).count()
    }

    pub fn rules(&self) -> &TableRules {
        &self.rules
    }

    pub fn look(&mut self, folder: &Path, now: Instant) -> io::Result<()> {
        let mut stamps = BTreeMap::new();
        let made = self.output.as_deref().map(Path::read_dir).transpose()?;
        for entry in folder.read_dir()?.chain(made.into_iter().flatten()) {
            let path = entry?.path();
            if !plain_name(&path).starts_with(FILE_PREFIX) {
                stamps.insert(path.clone(), self.stamp_of(&path));
            }
        }
        self.files.retain(|path, file| stamps.get(path) == Some(&file.stamp));
        for (path, stamp) in stamps {
            let examine_at = now.checked_add(self.settle);
            let new =
                File { stamp, content: Content::Unsettled, digest: Digest::new(), examine_at };
            let file = self.files.entry(path.clone()).or_insert(new);
            if file.examine_at.is_some_and(|due| due <= now) {
                file.content = match namesake(&path, folder, self.output.as_deref()) {
                    Some(other) => unreadable(format_args!(
                        "{} has the same name, so rename or remove one of them",
                        other.display()
                    )),
                    None => examine(&path, &self.rules).unwrap_or_else(|it| left_for(&path, &it)),
                };
                if matches!(file.content, Content::Spectra(_) | Content::Identifications(_)) {
                    match content_of(&path) {
                        Ok(digest) => file.digest = digest,
                        Err(error) => file.content = unreadable(error),
                    }
                }
                let is_unknown = matches!(file.content, Content::Unreadable(_));
                file.examine_at = is_unknown.then(|| now + PAUSE_AFTER_ERROR);
            }
        }
        Ok(())
    }
}

/// Runs and questions go by their files' names, so the two folders must not share one.
fn namesake(path: &Path, folder: &Path, output: Option<&Path>) -> Option<PathBuf> {
    let name = path.file_name().filter(|_| is_named_like_spectra(path))?;
    let both = [output?, folder].map(|it| it.join(name));
    both.into_iter().find(|other| other != path && other.exists())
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

pub fn is_named_like_spectra(path: &Path) -> bool {
    has_ending(path, &SPECTRA_ENDINGS)
}

pub fn is_named_like_raw_data(path: &Path) -> bool {
    has_ending(path, &RAW_ENDINGS)
}

pub fn is_named_like_a_table(path: &Path) -> bool {
    has_ending(path, &TABLE_ENDINGS) && !has_ending(path, &SPECTRA_ENDINGS)
}

fn left_for(path: &Path, error: &FileError) -> Content {
    let message = error.to_string();
    let reason = message.strip_prefix(&format!("{}: ", path.display())).unwrap_or(&message);
    match error {
        FileError::Disk { .. } => unreadable(reason),
        FileError::Folder { .. } => Content::Other(reason.to_owned()),
        _ if is_named_like_spectra(path) || looks_like_a_table(path) => {
            Content::Faulty(reason.into())
        }
        _ => Content::Other(reason.to_owned()),
    }
}

/// Notes and logs have the same endings.
fn looks_like_a_table(path: &Path) -> bool {
    is_named_like_a_table(path)
        && matches!(
            formats::open(path).and_then(|file| Format::of(file, "")),
            Err(FileError::UnknownFormat { identifications: true, .. }
                | FileError::Unreadable { .. })
        )
}

fn unreadable(reason: impl std::fmt::Display) -> Content {
    Content::Unreadable(format!("{reason}; it will be tried again"))
}

fn examine(path: &Path, rules: &TableRules) -> Result<Content, FileError> {
    let name = path.display().to_string();
    if plain_name(path).starts_with('.') {
        return Ok(Content::Other("it is hidden".into()));
    }
    if path.exists() && !path.is_file() && !path.is_dir() {
        return Ok(Content::Other("it is not an ordinary file".into()));
    }
    let file = formats::open(path)?;
    if is_named_like_a_table(path) {
        let identifications = Identifications::read_with(file, &name, rules.clone())?;
        return Ok(Content::Identifications(identifications.summary().clone()));
    }
    let format = Format::of(file, &name)?;
    if has_ending(path, &SPECTRA_ENDINGS) {
        return Ok(Content::Spectra(format));
    }
    // Other databases look like a blib library until they are opened.
    if formats::read_library(formats::open(path)?, &name)?.format() == Format::Dlib {
        // EncyclopeDIA leaves one beside every run, so its being here is nobody's decision.
        return Ok(Content::Other("it is EncyclopeDIA's, so deposit it by hand".into()));
    }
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

    #[test]
    fn a_sciex_run_settles_with_the_files_that_have_its_spectra() {
        for ending in ["wiff.scan", "timeseries.data"] {
            let (place, start) = (tempfile::tempdir().unwrap(), Instant::now());
            let (path, mut folder) =
                (place.path().join("a.wiff2"), Folder::new(Duration::from_secs(10), None));
            folder.converts = true;
            std::fs::write(&path, "settings").unwrap();
            let mut is_settled = |(second, spectra)| {
                if let Some(spectra) = spectra {
                    std::fs::write(path.with_extension(ending), spectra).unwrap();
                }
                folder.look(place.path(), start + Duration::from_secs(second)).unwrap();
                !matches!(folder.files[&path].content, Content::Unsettled)
            };
            let looks = [(0, Some("one")), (10, Some("one, two")), (19, None), (20, None)];
            assert_eq!(looks.map(&mut is_settled), [false, false, false, true], "{ending}");
        }
    }

    #[test]
    fn a_file_that_could_not_be_read_is_examined_again() {
        let place = tempfile::tempdir().unwrap();
        let (path, start) = (place.path().join("a.mgf"), Instant::now());
        std::os::unix::fs::symlink("on a share that is away", &path).unwrap();
        let mut folder = Folder::new(Duration::ZERO, None);
        folder.look(place.path(), start).unwrap();
        assert!(matches!(folder.files[&path].content, Content::Unreadable(_)));

        // As after an error of the disk, the stamp is as it was.
        std::fs::write(place.path().join("on a share that is away"), "BEGIN IONS\n").unwrap();
        folder.files.get_mut(&path).unwrap().stamp = Stamp::of(&path);
        folder.look(place.path(), start + PAUSE_AFTER_ERROR).unwrap();
        assert!(matches!(folder.files[&path].content, Content::Spectra(Format::Mgf)));
    }
}
