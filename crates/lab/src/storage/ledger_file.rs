//! `data_dir/ledger`: the node's own copy of what the directory has told it.
//!
//! It is needed only when the directory loses records. Each line is one fact and its checksum, so a
//! damaged or old file knows less, and nothing false. It holds no file name.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use directory::{RecordedDeposit, SealedName};
use library::{Digest, hex};

use crate::machine::Fact;

pub struct LedgerFile {
    path: PathBuf,
}

impl LedgerFile {
    pub fn in_folder(data_dir: &Path) -> LedgerFile {
        LedgerFile { path: data_dir.join("ledger") }
    }

    /// Says too whether the file is whole and durable, and so can be appended to.
    pub fn read(&self) -> (Vec<Fact>, bool) {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let facts: Vec<_> = text.lines().filter_map(parse).collect();
        // A process that was killed may have left lines that are written and not yet synced.
        let is_synced = File::open(&self.path).and_then(|file| file.sync_data()).is_ok();
        let is_whole = is_synced && text.ends_with('\n') && facts.len() == text.lines().count();
        (facts, is_whole)
    }

    /// Durable when it returns.
    pub fn append(&self, facts: &[Fact]) -> io::Result<()> {
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(lines(facts).as_bytes())?;
        file.sync_data()
    }

    /// Durable when it returns.
    pub fn replace(&self, facts: &[Fact]) -> io::Result<()> {
        net::replace_file(&self.path, &lines(facts), 0o644).map_err(io::Error::other)
    }
}

fn checksum(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..8].to_owned()
}

fn lines(facts: &[Fact]) -> String {
    let line = |fact: &Fact| {
        let text = match fact {
            Fact::Joined => "joined".to_owned(),
            Fact::Recorded(RecordedDeposit { number, digest, spectra, .. }) => {
                format!("deposit {number} {} {spectra}", hex(digest))
            }
            Fact::Retired(number) => format!("retired {number}"),
            Fact::Withdrawn(digest) => format!("withdrawn {}", hex(digest)),
            Fact::Left => "left".to_owned(),
        };
        format!("{text} {}\n", checksum(&text))
    };
    facts.iter().map(line).collect()
}

fn parse(line: &str) -> Option<Fact> {
    let (text, _) = line.rsplit_once(' ').filter(|(text, sum)| checksum(text) == *sum)?;
    let digest_of = |digits| blake3::Hash::from_hex(digits).ok().map(Digest::from);
    Some(match text.split(' ').collect::<Vec<_>>()[..] {
        ["joined"] => Fact::Joined,
        ["deposit", number, digest, spectra] => Fact::Recorded(RecordedDeposit {
            number: number.parse().ok()?,
            digest: digest_of(digest)?,
            name: SealedName::default(),
            spectra: spectra.parse().ok()?,
        }),
        ["retired", number] => Fact::Retired(number.parse().ok()?),
        ["withdrawn", digest] => Fact::Withdrawn(digest_of(digest)?),
        ["left"] => Fact::Left,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_cut_or_damaged_anywhere_knows_less_and_nothing_false() {
        let folder = tempfile::tempdir().unwrap();
        let name = SealedName::default();
        let record =
            Fact::Recorded(RecordedDeposit { number: 1, digest: [7; 32], name, spectra: 9 });
        let facts = [Fact::Joined, record, Fact::Retired(1), Fact::Withdrawn([7; 32]), Fact::Left];
        let file = LedgerFile::in_folder(folder.path());
        file.replace(&facts[..2]).unwrap();
        file.append(&facts[2..]).unwrap();
        assert_eq!(file.read(), (facts.to_vec(), true));

        let whole = fs::read(&file.path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped[..], &whole[..at]] {
                fs::write(&file.path, bytes).unwrap();
                let (known, is_whole) = file.read();
                assert!(known.iter().all(|fact| facts.contains(fact)));
                assert!(!is_whole || whole.starts_with(bytes) && bytes.ends_with(b"\n"));
            }
        }
    }
}
