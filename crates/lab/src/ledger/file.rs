//! `data_dir/ledger`: the node's own copy of what the directory has told it.
//!
//! It is needed only when the directory loses records. Each line is one fact and its checksum, so a
//! damaged or old file knows less, and nothing false. It holds no file name.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use directory::{RecordedDeposit, SealedName};
use library::{Digest, hex};

use super::Fact;

pub struct LedgerFile {
    path: PathBuf,
    /// The file ends in a whole line, and has every fact that it was given.
    pub is_whole: bool,
}

impl LedgerFile {
    pub fn open(data_dir: &Path) -> (LedgerFile, Vec<Fact>) {
        let path = data_dir.join("ledger");
        let bytes = fs::read(&path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let facts: Vec<_> = text.lines().filter_map(parse).collect();
        let is_whole = text.ends_with('\n') && facts.len() == text.lines().count();
        (LedgerFile { path, is_whole }, facts)
    }

    /// A deposit's record is not synced: its file is, and the record can be made again from that.
    pub fn append(&mut self, facts: &[Fact]) -> io::Result<()> {
        self.is_whole = false;
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(lines(facts).as_bytes())?;
        if !facts.iter().all(|fact| matches!(fact, Fact::Recorded(_))) {
            file.sync_data()?;
        }
        self.is_whole = true;
        Ok(())
    }

    pub fn replace(&mut self, facts: &[Fact]) -> io::Result<()> {
        self.is_whole = false;
        let temp_file = self.path.with_extension("draft");
        let mut file = File::create(&temp_file)?;
        file.write_all(lines(facts).as_bytes())?;
        file.sync_data()?;
        fs::rename(&temp_file, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.is_whole = true;
        Ok(())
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
        let (mut file, _) = LedgerFile::open(folder.path());
        file.replace(&facts[..2]).unwrap();
        file.append(&facts[2..]).unwrap();
        assert_eq!(LedgerFile::open(folder.path()).1, facts);

        let whole = fs::read(&file.path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped[..], &whole[..at]] {
                fs::write(&file.path, bytes).unwrap();
                let (file, known) = LedgerFile::open(folder.path());
                assert!(known.iter().all(|fact| facts.contains(fact)));
                assert!(!file.is_whole || whole.starts_with(bytes) && bytes.ends_with(b"\n"));
            }
        }
    }
}
