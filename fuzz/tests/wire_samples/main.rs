//! `testdata/wire/level-N.tsv` has sample bytes of every message of that level, each with its meaning.
//! While a release speaks that level, it must read them so, and write them so.

mod exploring;
mod kinds;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use net::WireVersions;
use serde_json::Value;

use crate::exploring::traits_of;

const SPOKEN: WireVersions = WireVersions::SPOKEN;
const ADVICE: &str = "If that level has been released, follow docs/design/levels.md. If not, run \
                      scripts/write-wire-samples";

struct Sample {
    kind: String,
    bytes: Vec<u8>,
    meaning: String,
}

impl Sample {
    fn line(&self) -> String {
        let hex = String::from_iter(self.bytes.iter().map(|byte| format!("{byte:02x}")));
        format!("{}\t{}\t{hex}\n", self.kind, self.meaning)
    }

    fn parse(line: &str) -> Sample {
        let [kind, meaning, hex] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let byte = |place| u8::from_str_radix(&hex[place..place + 2], 16).unwrap();
        let bytes = (0..hex.len()).step_by(2).map(byte).collect();
        Sample { kind: kind.into(), bytes, meaning: meaning.into() }
    }

    fn traits(&self) -> impl Iterator<Item = String> {
        let meaning: Value = serde_json::from_str(&self.meaning).unwrap();
        traits_of(&meaning).into_iter().map(|it| format!("{}: {it}", self.kind))
    }
}

fn name_of(level: u16) -> String {
    format!("testdata/wire/level-{level}.tsv")
}

fn path_of(level: u16) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "..", &name_of(level)])
}

fn kept(level: u16) -> Vec<Sample> {
    let text = fs::read_to_string(path_of(level)).expect(ADVICE);
    text.lines().map(Sample::parse).collect()
}

fn of_today() -> Vec<Sample> {
    let of_kind = |kind: kinds::Kind| {
        (kind.make)().into_iter().map(move |bytes| {
            let reading = (kind.read)(&bytes);
            let (meaning, _) = reading.unwrap_or_else(|| panic!("{}: {bytes:?}", kind.name));
            Sample { kind: kind.name.into(), bytes, meaning: meaning.to_string() }
        })
    };
    kinds::all().into_iter().flat_map(of_kind).collect()
}

#[test]
fn the_bytes_of_each_level_keep_their_meaning() {
    let kinds = kinds::all();
    for level in SPOKEN.oldest..=SPOKEN.newest {
        for Sample { kind, bytes, meaning } in kept(level) {
            let read = kinds.iter().find(|it| it.name == kind).unwrap().read;
            let today = read(&bytes).map(|(meaning, bytes)| (meaning.to_string(), bytes));
            assert_eq!(
                today,
                Some((meaning, bytes)),
                "`{kind}` of level {level} changed. {ADVICE}"
            );
        }
    }
}

#[test]
fn every_message_and_field_belongs_to_a_level() {
    let known = BTreeSet::from_iter(kept(SPOKEN.newest).iter().flat_map(Sample::traits));
    let today = BTreeSet::from_iter(of_today().iter().flat_map(Sample::traits));
    let new = Vec::from_iter(today.difference(&known));
    assert!(new.is_empty(), "level {} lacks {new:#?}. {ADVICE}", SPOKEN.newest);
}

/// Not under `#[ignore]`, since CI runs those too.
#[test]
fn the_samples_can_be_written_and_read_back() {
    let text = String::from_iter(of_today().iter().map(Sample::line));
    assert_eq!(String::from_iter(text.lines().map(|line| Sample::parse(line).line())), text);
    if std::env::var_os("WRITE_WIRE_SAMPLES").is_some() {
        let name = name_of(SPOKEN.newest);
        let tagged =
            Command::new("git").args(["rev-list", "--tags", "--", &format!(":/{name}")]).output();
        assert!(tagged.unwrap().stdout.is_empty(), "{name} has been released; add a level");
        fs::write(path_of(SPOKEN.newest), text).unwrap();
    }
}
