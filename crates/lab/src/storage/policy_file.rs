//! The file in which a node keeps the decisions that make its lab's policy.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use search::{Decisions, Policy};
use serde::{Deserialize, Serialize};

const HEADING: &str = "# Who may search this lab. Change it with `spectramesh policy`.\n\n";
const FORMAT: i64 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredPolicy {
    format: i64,
    decisions: Decisions,
}

/// A whole policy, which replaced any with a lower version.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Format1 {
    version: Version,
    policy: Policy,
}

#[derive(Deserialize)]
struct Version {
    changed_at_ms: u64,
    /// Of 63 bits.
    node: u64,
}

impl From<Format1> for Decisions {
    /// Such a file does not say what was removed, so the latest of them still replaces the others.
    fn from(Format1 { version, policy }: Format1) -> Decisions {
        let number = (version.changed_at_ms << 16) | (version.node >> 47);
        Decisions::of_whole(policy, "format-1", number)
    }
}

fn parse(text: &str) -> anyhow::Result<Decisions> {
    match text.parse::<toml::Table>()?.get("format") {
        None => Ok(toml::from_str::<Format1>(text)?.into()),
        Some(toml::Value::Integer(FORMAT)) => Ok(toml::from_str::<StoredPolicy>(text)?.decisions),
        Some(format) => anyhow::bail!("it has format {format}, and this release reads {FORMAT}"),
    }
}

/// A file that is absent holds no decisions.
pub fn read(path: &Path) -> anyhow::Result<Decisions> {
    let failure = || {
        format!(
            "cannot read the lab's policy in {}; repair the file, or copy it from another node of \
             the lab. Without the file, every researcher may search the lab",
            path.display()
        )
    };
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Decisions::default()),
        text => parse(&text.with_context(failure)?).with_context(failure),
    }
}

/// Durable when it returns.
pub fn write(path: &Path, decisions: Decisions) -> anyhow::Result<()> {
    let text = toml::to_string(&StoredPolicy { format: FORMAT, decisions })?;
    Ok(net::replace_file(path, &format!("{HEADING}{text}"), 0o600)?)
}

#[cfg(test)]
mod tests {
    use search::Permission::{Blocked, Standard, Trusted};
    use search::PolicyEdit;

    use super::*;

    fn of_format_1(changed_at_ms: u64, researchers: &str) -> Decisions {
        let text = format!(
            "[version]\nchanged_at_ms = {changed_at_ms}\nnode = {}\n[policy]\n\
             everyone = 'blocked'\ndaily_budget = 9\n[policy.groups]\ncore = 'trusted'\n\
             [policy.researchers]\n{researchers}",
            i64::MAX
        );
        parse(&text).unwrap()
    }

    #[test]
    fn files_of_format_1_keep_their_meaning_and_yield_to_later_edits() {
        let older = of_format_1(1_800_000_000_000, "ada = 'trusted'");
        let newer = of_format_1(1_800_000_000_001, "bo = 'trusted'\ncy = 'trusted'");
        let researchers = [("bo".into(), Some(Blocked)), ("di".into(), None)].into();
        let edited = older.edited(&PolicyEdit { researchers, ..PolicyEdit::default() }, "a");

        let folder = tempfile::tempdir().unwrap();
        let (path, merged) = (folder.path().join("policy.toml"), edited.merged(&newer));
        for decisions in [Decisions::default(), merged.clone()] {
            write(&path, decisions.clone()).unwrap();
            assert_eq!(read(&path).unwrap(), decisions);
        }
        let expected = Policy {
            everyone: Blocked,
            daily_budget: Some(9),
            groups: [("core".into(), Trusted)].into(),
            researchers: [("bo".into(), Blocked), ("cy".into(), Trusted)].into(),
        };
        assert_eq!(merged.policy(Standard), expected);
    }
}
