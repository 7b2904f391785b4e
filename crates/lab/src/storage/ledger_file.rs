//! `data_dir/ledger`: the node's own copy of what the directory has told it.
//!
//! It is needed only when the directory loses records. Each line is one fact and its checksum, so a
//! damaged or old file knows less, and nothing false. It holds no file name. It holds the deposits'
//! contexts, and is written anew within 8 s when a deposit that has one is withdrawn.
//!
//! The lab's departure is also kept outside `data_dir`, which its operator may well empty then.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use context::DepositContext;
use directory::{ContextVersion, Era, Reading, RecordedDeposit, SealedName};
use library::{Digest, hex, short_from_hex};
use spectra::{LabId, Month, Provenance, Revision};

use crate::machine::{Agreement, Fact, Mark, VersionedContext};
use crate::synced_file;

pub struct LedgerFile {
    path: PathBuf,
    /// An empty file, which exists once the lab has left.
    departure: PathBuf,
}

impl LedgerFile {
    /// The departure goes beside the `policy_file`, in a place that outlasts `data_dir`. It is named
    /// for the `lab`, since another may be set up in the same folder.
    pub fn of(lab: LabId, data_dir: &Path, policy_file: &Path) -> LedgerFile {
        let departure = policy_file.with_file_name(format!("lab-{}-has-left", lab.0));
        LedgerFile { path: data_dir.join("ledger"), departure }
    }

    /// Says too whether the file is whole and durable, and so can be appended to.
    pub fn read(&self) -> anyhow::Result<(Vec<Fact>, bool)> {
        let bytes = synced_file::read(&self.path).with_context(|| {
            format!(
                "cannot read {}, which may be the only record of a deposit's number or of a \
                 withdrawal; if it cannot be repaired, move it away",
                self.path.display()
            )
        })?;
        let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
        let mut facts: Vec<_> = text.lines().filter_map(parse).collect();
        // A process that was killed may have left lines, or a new file, that are not yet synced.
        let sync = |path| File::open(path).and_then(|file| file.sync_all()).is_ok();
        let is_synced = self.path.ancestors().take(2).all(sync);
        let is_whole = is_synced && text.ends_with('\n') && facts.len() == text.lines().count();
        // What is damaged may have been a number, unlike a last line that a power cut has torn.
        if facts.len() < text.matches('\n').count() {
            facts.retain(|fact| *fact != Fact::Joined);
        }
        let is_marked = self.departure.try_exists().with_context(|| {
            format!("cannot tell from {} whether the lab has left", self.departure.display())
        })?;
        let has_line = facts.contains(&Fact::Left);
        facts.extend((is_marked && !has_line).then_some(Fact::Left));
        Ok((facts, is_whole && is_marked == has_line))
    }

    /// Durable when it returns.
    pub fn append(&self, facts: &[Fact]) -> io::Result<()> {
        let mut file = File::options().append(true).open(&self.path)?;
        file.write_all(lines(facts).as_bytes())?;
        file.sync_data()?;
        self.mark_departure(facts)
    }

    /// Durable when it returns.
    pub fn replace(&self, facts: &[Fact]) -> io::Result<()> {
        let replaced = net::replace_file(&self.path, &lines(facts), 0o600);
        self.erase_unfinished_copies();
        replaced.map_err(io::Error::other)?;
        self.mark_departure(facts)
    }

    /// They may hold the contexts of withdrawn deposits. Only for the node that has locked `data_dir`.
    pub fn erase_unfinished_copies(&self) {
        if let Err(error) = files::remove_unfinished_copies(&self.path) {
            tracing::warn!(%error, "cannot delete the unfinished copies of the ledger, .ledger.*");
        }
    }

    fn mark_departure(&self, facts: &[Fact]) -> io::Result<()> {
        match facts.contains(&Fact::Left) {
            true => net::replace_file(&self.departure, "", 0o644).map_err(io::Error::other),
            false => Ok(()),
        }
    }
}

fn checksum(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..8].to_owned()
}

fn lines(facts: &[Fact]) -> String {
    let line = |fact: &Fact| {
        let text = match fact {
            Fact::Joined => "joined".to_owned(),
            Fact::Recorded(RecordedDeposit { number, digest, reading, .. }) => {
                let provenance = words_of(reading.provenance);
                let month = reading.month.map(|it| format!(" month={it}")).unwrap_or_default();
                format!("deposit {number} {} {}{provenance}{month}", hex(digest), reading.spectra())
            }
            Fact::Agreed(Agreement { era, earlier, through }) => {
                let eras = [era].into_iter().chain(earlier).map(|it| format!(" {:x}", it.number()));
                format!("agreed {through}{}", String::from_iter(eras))
            }
            Fact::Retired(number) => format!("retired {number}"),
            Fact::Withdrawn(digest) => format!("withdrawn {}", hex(digest)),
            Fact::Marked(mark) => {
                let (name, bytes) = mark.parts();
                format!("mark {name} {}", hex(&bytes))
            }
            Fact::Left => "left".to_owned(),
            Fact::Context(VersionedContext { digest, version, context }) => {
                let ContextVersion { counter, author } = version;
                format!("context {} {counter:x} {author:x} {}", hex(digest), context.encoded())
            }
        };
        format!("{text} {}\n", checksum(&text))
    };
    facts.iter().map(line).collect()
}

fn parse(line: &str) -> Option<Fact> {
    let (text, _) = line.rsplit_once(' ').filter(|(text, sum)| checksum(text) == *sum)?;
    let digest_of = |digits: &str| blake3::Hash::from_hex(digits).ok().map(Digest::from);
    let era_of = |digits| u64::from_str_radix(digits, 16).ok().map(Era::numbered);
    Some(match text.split(' ').collect::<Vec<_>>()[..] {
        ["joined"] => Fact::Joined,
        ["deposit", number, digest, spectra, ref words @ ..] => Fact::Recorded(RecordedDeposit {
            number: number.parse().ok()?,
            digest: digest_of(digest)?,
            name: SealedName::default(),
            reading: reading_in(spectra.parse().ok()?, words)?,
        }),
        ["agreed", through, era, ref earlier @ ..] => Fact::Agreed(Agreement {
            era: era_of(era)?,
            earlier: earlier.iter().copied().map(era_of).collect::<Option<_>>()?,
            through: through.parse().ok()?,
        }),
        ["retired", number] => Fact::Retired(number.parse().ok()?),
        ["withdrawn", digest] => Fact::Withdrawn(digest_of(digest)?),
        ["mark", name, digits] => {
            let padded = digest_of(format!("{digits:0<64}").as_str())?;
            Fact::Marked(Mark::from_parts(name, &padded)?)
        }
        ["left"] => Fact::Left,
        ["context", digest, counter, author, ref words @ ..] => Fact::Context(VersionedContext {
            digest: digest_of(digest)?,
            version: ContextVersion {
                counter: u64::from_str_radix(counter, 16).ok()?,
                author: u32::from_str_radix(author, 16).ok()?,
            },
            context: DepositContext::decode(&words.join(" ")).ok()?,
        }),
        _ => return None,
    })
}

/// Each begins with a blank. The first two revisions are written as their releases wrote them.
fn words_of(provenance: Provenance) -> String {
    let Provenance { revision, entries, converted, replaces } = provenance;
    let mut words = match revision {
        Revision::FIRST => String::new(),
        Revision::SECOND => " corrected".to_owned(),
        Revision(number) => format!(" revision={number}"),
    };
    for (key, digest) in [("entries", entries), ("converted", converted), ("replaces", replaces)] {
        words.extend(digest.map(|digest| format!(" {key}={}", hex(&digest))));
    }
    words
}

fn reading_in(spectra: u32, words: &[&str]) -> Option<Reading> {
    let mut reading = Reading::new(spectra.into(), Provenance::of(Revision::FIRST));
    let provenance = &mut reading.provenance;
    for word in words {
        match word.split_once('=').unwrap_or((word, "")) {
            ("corrected", "") => provenance.revision = Revision::SECOND,
            ("revision", number) => provenance.revision = Revision(number.parse().ok()?),
            ("entries", digits) => provenance.entries = Some(short_from_hex(digits)?),
            ("converted", digits) => provenance.converted = Some(short_from_hex(digits)?),
            ("replaces", digits) => provenance.replaces = Some(short_from_hex(digits)?),
            ("month", month) => reading.month = Some(Month::parse(month)?),
            _ => return None,
        }
    }
    Some(reading)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn file_of(lab: u32, folder: &Path) -> LedgerFile {
        LedgerFile::of(LabId(lab), folder, &folder.join("keys/policy.toml"))
    }

    #[test]
    fn a_departure_outlasts_the_ledger_and_binds_no_other_lab() {
        let folder = tempfile::tempdir().unwrap();
        let file = file_of(1, folder.path());
        file.replace(&[Fact::Joined]).unwrap();
        file.append(&[Fact::Left]).unwrap();
        fs::remove_file(&file.path).unwrap();
        assert_eq!(file.read().unwrap(), (vec![Fact::Left], false));
        assert_eq!(file_of(2, folder.path()).read().unwrap().0, []);
    }

    #[test]
    fn a_departure_that_only_the_ledger_has_is_saved_again() {
        let folder = tempfile::tempdir().unwrap();
        let file = file_of(1, folder.path());
        fs::write(&file.path, lines(&[Fact::Left])).unwrap();
        assert_eq!(file.read().unwrap(), (vec![Fact::Left], false));
        file.replace(&[Fact::Left]).unwrap();
        assert_eq!(file.read().unwrap(), (vec![Fact::Left], true));
    }

    #[test]
    fn only_a_file_that_is_not_found_is_empty() {
        let folder = tempfile::tempdir().unwrap();
        let file = file_of(1, folder.path());
        assert_eq!(file.read().unwrap(), (Vec::new(), false));
        // A link to itself gives an error even to root.
        std::os::unix::fs::symlink(&file.path, &file.path).unwrap();
        assert!(file.read().is_err());
    }

    #[test]
    fn a_line_of_an_earlier_release_names_the_first_revision() {
        let text = format!("deposit 1 {} 9", hex(&[7; 32]));
        let line = format!("{text} {}", checksum(&text));
        let Some(Fact::Recorded(record)) = parse(&line) else { panic!() };
        assert_eq!(record.reading, Reading::new(9, Provenance::of(Revision::FIRST)));
        assert_eq!(lines(&[Fact::Recorded(record)]), line + "\n");
    }

    #[test]
    fn a_file_cut_or_damaged_anywhere_knows_less_and_nothing_false() {
        let folder = tempfile::tempdir().unwrap();
        let name = SealedName::default();
        let [entries, converted, replaces] = [1, 2, 3].map(|byte| Some([byte; 16]));
        let provenance = Provenance { revision: Revision::CURRENT, entries, converted, replaces };
        let record = Fact::Recorded(RecordedDeposit {
            number: 1,
            digest: [7; 32],
            name,
            reading: Reading::new(9, provenance).dated(Month::new(2026, 11)),
        });
        let earlier = vec![Era::numbered(0), Era::numbered(u64::MAX)];
        let agreed = Fact::Agreed(Agreement { era: Era::numbered(11), earlier, through: 1 });
        let (withdrawn, marked) = (Fact::Withdrawn([7; 32]), Fact::Marked(Mark::Closed([7; 16])));
        let facts = [Fact::Joined, record, agreed, Fact::Retired(1), withdrawn, marked, Fact::Left];
        let file = file_of(1, folder.path());
        file.replace(&facts[..2]).unwrap();
        file.append(&facts[2..]).unwrap();
        assert_eq!(file.read().unwrap(), (facts.to_vec(), true));

        let whole = fs::read(&file.path).unwrap();
        fs::remove_file(&file.departure).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped[..], &whole[..at]] {
                fs::write(&file.path, bytes).unwrap();
                let (known, is_whole) = file.read().unwrap();
                assert!(known.iter().all(|fact| facts.contains(fact)));
                assert!(!is_whole || whole.starts_with(bytes) && bytes.ends_with(b"\n"));
            }
        }
    }
}
