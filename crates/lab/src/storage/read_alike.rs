//! Which deposits of earlier readers were sent again, and read alike by today's.
//!
//! This only ends a warning, so the file may be lost, and is not copied to the lab's other nodes.

use std::collections::HashSet;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};

use directory::RecordedDeposit;
use parking_lot::Mutex;
use spectra::Revision;

/// How many deposits the warning names.
const MAX_NAMED: usize = 5;

pub struct ReadAlike {
    path: PathBuf,
    lines: Mutex<HashSet<String>>,
}

impl ReadAlike {
    pub fn open(data_dir: &Path) -> Self {
        let path = data_dir.join("read-alike");
        let text = fs::read_to_string(&path).unwrap_or_default();
        Self { path, lines: Mutex::new(text.lines().map(String::from).collect()) }
    }

    /// Blocks.
    pub fn note(&self, record: &RecordedDeposit) {
        let line = line_of(record.number, &record.digest);
        if record.reading.provenance.revision < Revision::CURRENT
            && self.lines.lock().insert(line.clone())
        {
            let file = OpenOptions::new().create(true).append(true).open(&self.path);
            if let Err(error) = file.and_then(|mut it| it.write_all((line + "\n").as_bytes())) {
                tracing::warn!("cannot write {}: {error}", self.path.display());
            }
        }
    }

    /// About those of these numbers and digests that have not been noted.
    pub fn warning(&self, earlier: &[(u32, [u8; 32])]) -> Option<String> {
        let lines = self.lines.lock();
        let mut doubted = earlier.iter().filter(|it| !lines.contains(&line_of(it.0, &it.1)));
        let named = Vec::from_iter(doubted.by_ref().take(MAX_NAMED).map(|it| it.0.to_string()));
        let more = if doubted.next().is_some() { " and more" } else { "" };
        (!named.is_empty()).then(|| {
            format!(
                "{} ({}{more}); see `lab deposits`, and send their files again with --replace",
                Revision::WARNING,
                named.join(", ")
            )
        })
    }
}

/// After a restore, a number may stand for another file.
fn line_of(number: u32, digest: &[u8; 32]) -> String {
    format!("{} {number} {:.12}", Revision::CURRENT.0, library::hex(digest))
}

#[cfg(test)]
mod tests {
    use directory::Reading;
    use spectra::Provenance;

    use super::*;

    #[test]
    fn the_warning_names_a_deposit_until_it_has_been_read_alike() {
        let folder = tempfile::tempdir().unwrap();
        let (notes, earlier) = (ReadAlike::open(folder.path()), [(1, [1; 32]), (2, [2; 32])]);
        assert!(notes.warning(&earlier).unwrap().contains("(1, 2)"));
        let reading = Reading::new(9, Provenance::of(Revision::SECOND));
        let name = Default::default();
        notes.note(&RecordedDeposit { number: 1, digest: [1; 32], name, reading });
        let reopened = ReadAlike::open(folder.path());
        assert!(reopened.warning(&earlier).unwrap().contains("(2)"));
        assert_eq!(reopened.warning(&earlier[..1]), None);
        assert!(reopened.warning(&[(1, [3; 32])]).is_some());
    }
}
