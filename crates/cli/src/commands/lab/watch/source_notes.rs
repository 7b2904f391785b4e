//! A hidden note beside a converted run tells its vendor's file from others of that name.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::folder::{Folder, SCIEX_ENDINGS, Stamp, parts_of_raw_data};
use super::marks::{Digest, digest_of, run_of};
use super::state::{self, FILE_PREFIX};

#[derive(Serialize, Deserialize)]
pub struct Note {
    /// While the file has this, it need not be read again.
    stamp: Stamp,
    content: Digest,
}

impl Note {
    /// Reads all of the vendor's file or folder.
    pub fn of(raw: &Path) -> io::Result<Note> {
        let (parts, mut hasher) = (parts_of_raw_data(raw), blake3::Hasher::new());
        let stamp = Stamp::of_all(&parts);
        for part in parts {
            hasher.update_reader(File::open(part)?)?;
        }
        Ok(Note { stamp, content: hasher.finalize().to_string() })
    }
}

pub struct SourceNotes {
    output: PathBuf,
    is_dry_run: bool,
    /// Whether a vendor's file agrees with its note, by the stamps of both. Few are read at every look.
    verdicts: HashMap<(PathBuf, [Stamp; 2]), bool>,
}

impl SourceNotes {
    pub fn new(output: PathBuf, is_dry_run: bool) -> SourceNotes {
        SourceNotes { output, is_dry_run, verdicts: HashMap::new() }
    }

    fn path_for(&self, raw: &Path) -> PathBuf {
        let run = digest_of(&run_of(&raw.with_extension("mgf")));
        self.output.join(format!("{FILE_PREFIX}source-{}", &run[..32]))
    }

    pub fn write(&self, raw: &Path, note: &Note) -> anyhow::Result<()> {
        state::write(&self.path_for(raw), &serde_json::to_string(note)?)
    }

    /// Why the `run` of its name cannot stand for `raw`.
    pub fn objection_to(&mut self, raw: &Path, run: &Path, folder: &Folder) -> Option<String> {
        let path = self.path_for(raw);
        let key = (raw.to_owned(), [folder.files[raw].stamp, Stamp::of(&path)]);
        let known = self.verdicts.get(&key).copied();
        match known.map_or_else(|| self.agrees(raw, run, folder), Ok) {
            Err(error) => Some(format!("cannot compare it with {}: {error}", path.display())),
            Ok(agrees) => {
                self.verdicts.insert(key, agrees);
                (!agrees).then(|| {
                    format!(
                        "{} may have been made from another file of this name, or before this one \
                         changed. If this is another run, rename it or name another --output. To \
                         convert it anew, delete that run and its tables. If it is the same, make {} \
                         an empty file",
                        run.display(),
                        path.display()
                    )
                })
            }
        }
    }

    /// If it does, its note is brought up to date.
    fn agrees(&self, raw: &Path, run: &Path, folder: &Folder) -> io::Result<bool> {
        // SCIEX writes both for one run.
        let twins = ["wiff", "wiff2"].map(|ending| raw.with_extension(ending));
        let is_twin = twins.iter().any(|it| it == raw);
        let twins =
            twins.iter().filter(|it| is_twin && *it != raw && folder.files.contains_key(*it));
        let files = Vec::from_iter([raw].into_iter().chain(twins.map(PathBuf::as_path)));
        let text = state::read(&self.path_for(raw))?;
        let noted = text.as_ref().and_then(|it| serde_json::from_str::<Note>(it).ok());
        if noted
            .as_ref()
            .is_some_and(|note| files.iter().any(|it| folder.files[*it].stamp == note.stamp))
        {
            return Ok(true);
        }
        for file in files {
            let may_agree = match text.as_deref().map(str::trim) {
                // The curator has converted it, and put the two side by side.
                None => raw.parent() == run.parent(),
                Some(text) => {
                    noted.is_some() || text.is_empty() || text == as_noted_by_050(file).trim()
                }
            };
            if may_agree && noted.is_none() && self.is_dry_run {
                return Ok(true);
            }
            let now = may_agree.then(|| Note::of(file)).transpose()?;
            if let Some(now) =
                now.filter(|now| noted.as_ref().is_none_or(|it| it.content == now.content))
            {
                // Where the folder is read-only, the file is compared again at the next start.
                let _ = (!self.is_dry_run).then(|| self.write(raw, &now));
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn as_noted_by_050(raw: &Path) -> String {
    let mut parts = parts_of_raw_data(raw);
    parts.retain(|it| *it != raw.with_extension(SCIEX_ENDINGS[1]));
    Stamp::of_all(&parts).length_and_time()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, Instant, SystemTime};

    use super::*;

    #[test]
    fn a_run_stands_only_for_the_file_that_it_was_made_from_or_put_beside() {
        let (archive, output) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (raw, made) = (archive.path().join("QC.raw"), output.path().join("QC.mgf"));
        let mut notes = SourceNotes::new(output.path().into(), false);
        let note = notes.path_for(&raw);
        let mut stands_for = |run: &Path, content: &str| {
            fs::write(&raw, content).unwrap();
            File::open(&raw).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            // Time stamps are coarse, and the next file must not have this one's.
            std::thread::sleep(Duration::from_millis(20));
            let mut folder = Folder::new(Duration::ZERO, None);
            folder.converts = true;
            folder.look(archive.path(), Instant::now()).unwrap();
            notes.objection_to(&raw, run, &folder).is_none()
        };
        assert!(!stands_for(&made, "first"), "it has no note, and lies in another folder");
        assert!(stands_for(&raw.with_extension("mgf"), "first"));
        assert!(stands_for(&made, "first") && !stands_for(&made, "other"));
        for answer in ["", "5 bytes, modified at 0\n"] {
            fs::write(&note, answer).unwrap();
            assert!(stands_for(&made, "other") && !stands_for(&made, "first"));
        }
    }
}
