//! The files that a deposit was made of, and when two deposits would hold the same run.

use std::fs::File;
use std::path::Path;

use anyhow::Context;
use flate2::read::MultiGzDecoder;
use formats::{FileError, NamedSpectrum};
use serde::{Deserialize, Serialize};

use super::folder::plain_name;

/// In hexadecimal.
pub type Digest = String;

fn digest_of(path: &Path, file: &File) -> anyhow::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(hasher.finalize().to_string())
}

pub fn run_of(spectra: &Path) -> String {
    formats::run_stem(&spectra.to_string_lossy())
}

/// Faulty entries show nothing, and are passed over. A fault of the disk is an error, since the
/// file may be sound.
pub fn spectra_in(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<NamedSpectrum>>> {
    let reader = match formats::read_queries(formats::open(path)?, &path.display().to_string()) {
        Err(error @ FileError::Disk { .. }) => return Err(error.into()),
        reader => reader.ok(),
    };
    Ok(reader.into_iter().flatten().filter_map(|entry| match entry {
        Ok(entry) => Some(Ok(entry)),
        Err(problem) => problem.of_disk.then(|| Err(problem.into())),
    }))
}

/// It is kept in the state's file, so it has only digests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    /// Of the run's name, which is the same in each of its formats.
    pub run: Digest,
    pub spectra: FileDigests,
    pub table: Option<FileDigests>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileDigests {
    pub name: Digest,
    pub bytes: Digest,
    /// Like the name, it stays the same when the file is gzipped.
    pub content: Digest,
}

impl Source {
    pub fn of(spectra: &Path, table: Option<&Path>) -> anyhow::Result<Source> {
        Ok(Source {
            run: digest_of_name(&run_of(spectra)),
            spectra: FileDigests::of(spectra)?,
            table: table.map(FileDigests::of).transpose()?,
        })
    }

    /// A run is known by its name, which outlasts a change to its file or its format, and by its
    /// file, which outlasts a new name.
    pub fn identity(&self) -> [&Digest; 3] {
        [&self.run, &self.spectra.bytes, &self.spectra.content]
    }

    /// Whether a deposit of this would hold the run of `earlier` a second time. Only a change to
    /// one of the files that were used before makes something new.
    pub fn repeats(&self, earlier: &Source) -> bool {
        if self.spectra.content != earlier.spectra.content {
            return self.is_other_format_of(earlier);
        }
        let tables = self.table.as_ref().zip(earlier.table.as_ref());
        !tables.is_some_and(|(now, then)| now.name == then.name && now.content != then.content)
    }

    /// As `x.mgf` is of `x.mzML`.
    pub fn is_other_format_of(&self, other: &Source) -> bool {
        self.run == other.run
            && self.spectra.name != other.spectra.name
            && self.spectra.content != other.spectra.content
    }

    /// Whether a file of this run that had the `name` was in another format than this one.
    pub fn is_other_format_than(&self, name: &str) -> bool {
        let was_gzipped = name.to_lowercase().ends_with(".gz");
        let is_gzipped = self.spectra.bytes != self.spectra.content;
        self.spectra.name != digest_of_name(&plain_name(Path::new(name)))
            || (was_gzipped && !is_gzipped)
    }

    /// Whatever the files are called now.
    pub fn has_files_of(&self, other: &Source) -> bool {
        let have_no_table = self.table.is_none() && other.table.is_none();
        self.spectra.content == other.spectra.content && (have_no_table || self.has_table_of(other))
    }

    pub fn has_table_of(&self, other: &Source) -> bool {
        let tables = self.table.as_ref().zip(other.table.as_ref());
        tables.is_some_and(|(ours, theirs)| ours.content == theirs.content)
    }
}

impl FileDigests {
    fn of(path: &Path) -> anyhow::Result<FileDigests> {
        let bytes = digest_of(path, &formats::open(path)?)?;
        let mut hasher = blake3::Hasher::new();
        let content = match hasher.update_reader(MultiGzDecoder::new(formats::open(path)?)) {
            Ok(gunzipped) => gunzipped.finalize().to_string(),
            // It is not gzipped, or its reader will say what is wrong.
            Err(error) if error.raw_os_error().is_none() => bytes.clone(),
            Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
        };
        Ok(FileDigests { name: digest_of_name(&plain_name(path)), bytes, content })
    }
}

pub fn digest_of_name(name: &str) -> Digest {
    blake3::hash(name.as_bytes()).to_string()
}

#[cfg(test)]
pub mod tests {
    use std::io::Write;

    use flate2::write::GzEncoder;

    use super::*;

    /// Of a run and perhaps its table, each as `NAME=CONTENT`.
    pub fn source(files: &str) -> Source {
        let folder = tempfile::tempdir().unwrap();
        let mut paths = files.split(' ').map(|file| {
            let (name, content) = file.split_once('=').unwrap();
            let path = folder.path().join(name);
            let mut out: Box<dyn Write> = Box::new(File::create(&path).unwrap());
            if name.ends_with(".gz") {
                out = Box::new(GzEncoder::new(out, Default::default()));
            }
            out.write_all(content.as_bytes()).unwrap();
            path
        });
        Source::of(&paths.next().unwrap(), paths.next().as_deref()).unwrap()
    }

    #[test]
    fn only_a_change_to_its_own_files_makes_a_run_new() {
        let repeats = |files| source(files).repeats(&source("x.mzML=peaks x.tsv=rows"));
        assert!(repeats("x.mzML=peaks x.tsv=rows"), "with other flags");
        assert!(repeats("x.mzML=peaks x.pep.xml=spare"));
        assert!(repeats("x.mgf=converted x.tsv=rows") && repeats("x.mgf=converted"));
        assert!(repeats("renamed.mzML=peaks renamed.tsv=others"));
        assert!(!repeats("x.mzML=peaks x.tsv=longer") && !repeats("x.mzML=longer x.tsv=rows"));
        assert!(!repeats("y.mzML=others x.tsv=rows") && !repeats("x.msp=library"));
        assert!(source("a.msp.gz=library").repeats(&source("a.msp=library")));
        assert!(!source("a.msp.gz=longer").repeats(&source("a.msp=library")));
    }
}
