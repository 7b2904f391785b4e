//! The file in which a node keeps the decisions that make its lab's policy.
//!
//! A decision that the file has seen and does not hold counts as replaced, at the node's peers too.
//! So damage would spread, and a file that fails its checksum is not read at all.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use search::{Decisions, Policy, PolicyVersion};
use serde::{Deserialize, Serialize};

use crate::config::LabConfig;
use crate::synced_file;

const HEADING: &str = "# Who may search this lab. Change it with `spectramesh policy`.\n\n";
const FORMAT: i64 = 3;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredPolicy {
    format: i64,
    /// Format 2 has none.
    checksum: Option<String>,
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

/// Of the decisions and not of the text, whose white space an editor or a backup may change.
fn checksum_of(decisions: &Decisions) -> anyhow::Result<String> {
    Ok(blake3::hash(&postcard::to_stdvec(decisions)?).to_hex().to_string())
}

/// Says too whether the file has a checksum.
fn parse(text: &str) -> anyhow::Result<(Decisions, bool)> {
    match text.parse::<toml::Table>()?.get("format") {
        None => Ok((toml::from_str::<Format1>(text)?.into(), false)),
        Some(toml::Value::Integer(2 | FORMAT)) => {
            let StoredPolicy { format, checksum, decisions } = toml::from_str(text)?;
            let due = (format == FORMAT).then(|| checksum_of(&decisions)).transpose()?;
            ensure!(
                checksum == due,
                "it is damaged, or was changed by hand: its checksum is wrong"
            );
            Ok((decisions, due.is_some()))
        }
        Some(format) => anyhow::bail!("it has format {format}, and this release reads {FORMAT}"),
    }
}

/// Where a node keeps its policy.
///
/// The file may be lost with the node's keys, or lie on a disk that is not mounted, and the node
/// then looks like a new one. When its place changes, it may be left behind, or an older copy may
/// lie at the new one. Two marks in `data_dir` tell.
pub struct PolicyFile {
    pub path: PathBuf,
    /// Beside the certificate an absent file is really lost, and only peers can replace it.
    is_replaced_by_peers: bool,
    /// Holds the path at which the node last had a policy.
    mark: PathBuf,
    /// Holds that policy's version, or an earlier one.
    version_mark: PathBuf,
}

impl PolicyFile {
    pub fn of(config: &LabConfig, certificate: &Path, data_dir: &Path) -> PolicyFile {
        PolicyFile {
            path: config.policy_path(certificate),
            is_replaced_by_peers: config.policy_file.is_none() && !config.peers.is_empty(),
            mark: data_dir.join("has-policy"),
            version_mark: data_dir.join("policy-version"),
        }
    }

    pub fn read(&self) -> anyhow::Result<Decisions> {
        let decisions = read(&self.path)?;
        self.check_marks(&decisions)?;
        if decisions != Decisions::default() {
            self.leave_marks(decisions.version());
        }
        Ok(decisions)
    }

    /// Fails where [`read`](Self::read) would, and writes nothing.
    pub fn check(&self) -> anyhow::Result<()> {
        self.check_marks(&load(&self.path)?.unwrap_or_default().0)
    }

    fn check_marks(&self, decisions: &Decisions) -> anyhow::Result<()> {
        if self.mark.try_exists()? {
            let has_stayed = self.is_marked();
            ensure!(
                has_stayed && self.is_replaced_by_peers || self.path.try_exists()?,
                "the lab's policy is missing from {}; mount its disk, or bring the file from its \
                 earlier place, a backup or another node of the lab. To start without it, \
                 remove {}, and then see `spectramesh policy accept-loss --help`",
                self.path.display(),
                self.mark.display()
            );
            // In its old place, an older file is a backup that the operator has restored.
            ensure!(
                has_stayed || decisions.version().includes(&self.marked_version()),
                "the lab's policy in {} lacks changes that this node has had; bring the file from \
                 its earlier place. To start without those changes, remove {}",
                self.path.display(),
                self.mark.display()
            );
        }
        Ok(())
    }

    /// Durable when it returns.
    pub fn write(&self, decisions: Decisions) -> anyhow::Result<()> {
        let version = decisions.version().clone();
        write(&self.path, decisions).inspect(|()| self.leave_marks(&version))
    }

    fn is_marked(&self) -> bool {
        std::fs::read_to_string(&self.mark).is_ok_and(|path| path == self.path.to_string_lossy())
    }

    fn marked_version(&self) -> PolicyVersion {
        let bytes = std::fs::read(&self.version_mark).unwrap_or_default();
        postcard::from_bytes(&bytes).unwrap_or_default()
    }

    /// A full or slow data disk must not stand in the way of a block, so the version is not synced.
    /// The next save or start tries again.
    fn leave_marks(&self, version: &PolicyVersion) {
        let leave = || {
            if !self.is_marked() {
                net::replace_file(&self.mark, &self.path.to_string_lossy(), 0o600)?;
            }
            anyhow::Ok(std::fs::write(&self.version_mark, postcard::to_stdvec(version)?)?)
        };
        if let Err(error) = leave() {
            tracing::warn!(%error, "cannot note in the node's data that it has a policy");
        }
    }
}

/// A file that is absent holds no decisions. One of an earlier format is given its checksum.
pub fn read(path: &Path) -> anyhow::Result<Decisions> {
    let Some((decisions, has_checksum)) = load(path)? else { return Ok(Decisions::default()) };
    if !has_checksum && let Err(error) = write(path, decisions.clone()) {
        tracing::warn!(%error, "cannot add a checksum to the lab's policy");
    }
    Ok(decisions)
}

/// As [`parse`], unless the file is absent.
fn load(path: &Path) -> anyhow::Result<Option<(Decisions, bool)>> {
    let failure = || {
        format!(
            "cannot read the lab's policy in {}; restore the file, or copy it from another node of \
             the lab. Without the file, the policy must be given again",
            path.display()
        )
    };
    let Some(bytes) = synced_file::read(path).with_context(failure)? else {
        return Ok(None);
    };
    // The last run may have ended just before this. A power cut must not undo what will be marked as saved.
    let folder = std::path::absolute(path)?.with_file_name(".");
    std::fs::File::open(folder).and_then(|it| it.sync_all()).with_context(failure)?;
    let text = str::from_utf8(&bytes).with_context(failure)?;
    parse(text).map(Some).with_context(failure)
}

fn write(path: &Path, decisions: Decisions) -> anyhow::Result<()> {
    let checksum = Some(checksum_of(&decisions)?);
    let text = toml::to_string(&StoredPolicy { format: FORMAT, checksum, decisions })?;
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
        parse(&text).unwrap().0
    }

    const FORMAT_2: &str = r#"
        format = 2

        [decisions]
        everyone = []
        daily_budget = [{ author = "0a", number = 2, value = 500 }]
        seen = { 0a = 2 }
        groups = {}

        [[decisions.researchers.ada]]
        author = "0a"
        number = 1
        value = "blocked"

        [[decisions.researchers.bo]]
        author = "0a"
        number = 2
    "#;

    #[test]
    fn a_file_of_format_2_gets_a_checksum_and_then_no_damage_changes_its_meaning() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("policy.toml");
        std::fs::write(&path, FORMAT_2).unwrap();
        let decisions = read(&path).unwrap();
        let policy = decisions.policy(Standard);
        assert_eq!(policy.researchers, [("ada".into(), Blocked)].into());
        assert_eq!((policy.daily_budget, decisions.names()), (Some(500), 2));
        assert_eq!(read(&path).unwrap(), decisions);

        let whole = std::fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let flipped =
                |bit| [&whole[..at], &[whole[at] ^ (1u8 << bit)], &whole[at + 1..]].concat();
            for bytes in (0..7).map(flipped).chain([whole[..at].to_vec()]) {
                let text = String::from_utf8(bytes).unwrap();
                assert!(parse(&text).ok().is_none_or(|(read, _)| read == decisions), "{text}");
            }
        }
    }

    #[test]
    fn a_link_to_a_disk_that_is_not_mounted_does_not_let_everybody_in() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("policy.toml");
        assert_eq!(read(&path).unwrap(), Decisions::default());
        std::os::unix::fs::symlink(folder.path().join("disk/policy.toml"), &path).unwrap();
        assert!(read(&path).is_err());
    }

    #[test]
    fn a_policy_whose_place_changes_may_be_neither_left_behind_nor_older() {
        let [data, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = [&first, &second].map(|folder| {
            let config: LabConfig =
                toml::from_str("http_listen = ''\nleaves = []\ncurator_token_hashes = []").unwrap();
            PolicyFile::of(&config, &folder.path().join("node.pem"), data.path())
        });
        let earlier = of_format_1(1, "bo = 'trusted'");
        let researchers = [("bo".into(), Some(Blocked))].into();
        let later = earlier.edited(&PolicyEdit { researchers, ..PolicyEdit::default() }, "a");
        old.write(later.clone()).unwrap();

        write(&new.path, earlier.clone()).unwrap();
        assert!(new.read().is_err_and(|error| error.to_string().contains("lacks changes")));
        std::fs::remove_file(&new.path).unwrap();
        assert!(new.read().is_err_and(|error| error.to_string().contains("is missing")));
        std::fs::rename(&old.path, &new.path).unwrap();
        assert_eq!(new.read().unwrap(), later);

        write(&new.path, earlier.clone()).unwrap();
        assert_eq!(new.read().unwrap(), earlier, "a backup can be restored");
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
