//! Whose disk this is.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use library::{LOG_FOLDER, hex};

use crate::machine::Fact;

const MARK: &str = "belongs-to-";

/// Refuses another lab's disk, whose deposits would otherwise be recorded as this lab's own.
/// The log has a mark of its own, since a link, a mount or a restored backup can bring it alone.
pub fn check_folder(data_dir: &Path, lab: &str) -> anyhow::Result<()> {
    if let Some(owner) = other_owner(data_dir, lab)? {
        bail!("it belongs to {owner}, not {lab}; correct `data_dir`");
    }
    if let Some(owner) = other_owner(&data_dir.join(LOG_FOLDER), lab)? {
        bail!(
            "its {LOG_FOLDER}/ belongs to {owner}, not {lab}; correct the link or the mount, or move \
             that folder aside and restore this lab's own backup. If you know that all its files \
             are this lab's, delete {LOG_FOLDER}/{MARK}{owner}"
        );
    }
    Ok(())
}

/// The `ledger` is read only if the log has no mark.
pub fn claim_folder(
    data_dir: &Path,
    lab: &str,
    ledger: impl FnOnce() -> anyhow::Result<Vec<Fact>>,
) -> anyhow::Result<()> {
    check_folder(data_dir, lab)?;
    let log = data_dir.join(LOG_FOLDER);
    if log.try_exists()? && !log.join(format!("{MARK}{lab}")).try_exists()? {
        ensure!(
            !is_foreign(&log, &ledger()?)?,
            "its {LOG_FOLDER}/ has none of the deposits of {lab}, and others instead; correct the link \
             or the mount, or restore this lab's own backup. If you know that all its files are this \
             lab's, make an empty file {LOG_FOLDER}/{MARK}{lab}"
        );
    }
    mark(data_dir, lab).context("cannot mark it as this lab's")?;
    // Releases up to 0.3.0 did not mark the log, and a node must start on their full disks too.
    if let Err(error) = mark(&log, lab) {
        tracing::warn!(%error, "cannot mark the log as this lab's; the next start tries again");
    }
    Ok(())
}

/// Whether the `ledger` expects files, and the `log` has only files of which it has never heard.
fn is_foreign(log: &Path, ledger: &[Fact]) -> io::Result<bool> {
    let (mut recorded, mut withdrawn, mut retired) = (Vec::new(), HashSet::new(), HashSet::new());
    for fact in ledger {
        match fact {
            Fact::Recorded(deposit) => recorded.push(deposit),
            Fact::Withdrawn(digest) => _ = withdrawn.insert(digest),
            Fact::Retired(number) => _ = retired.insert(number),
            _ => {}
        }
    }
    let mut files = HashSet::new();
    for file in fs::read_dir(log)? {
        files.extend(
            file?.file_name().to_string_lossy().strip_suffix(".deposit").map(str::to_owned),
        );
    }
    let expects_files =
        recorded.iter().any(|it| !withdrawn.contains(&it.digest) && !retired.contains(&it.number));
    let mut known = recorded.iter().map(|it| &it.digest).chain(withdrawn);
    Ok(expects_files
        && !files.is_empty()
        && !known.any(|digest| files.contains(&hex(digest).to_string())))
}

/// The owner is a file's name and not its content, which corruption could turn into a false alarm.
fn other_owner(folder: &Path, lab: &str) -> io::Result<Option<String>> {
    if !folder.try_exists()? {
        return Ok(None);
    }
    for file in fs::read_dir(folder)? {
        match file?.file_name().to_string_lossy().strip_prefix(MARK) {
            Some(owner) if owner != lab => return Ok(Some(owner.to_owned())),
            _ => {}
        }
    }
    Ok(None)
}

fn mark(folder: &Path, lab: &str) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let mark = folder.join(format!("{MARK}{lab}"));
    // A disk that has its mark may be full or read-only. The first deposit's sync covers a new one.
    if mark.try_exists()? { Ok(()) } else { fs::write(mark, []) }
}

#[cfg(test)]
mod tests {
    use directory::{Reading, RecordedDeposit};

    use super::*;

    fn claim(data_dir: &Path, lab: &str) -> anyhow::Result<()> {
        claim_folder(data_dir, lab, || Ok(Vec::new()))
    }

    #[test]
    fn a_log_without_a_mark_is_not_claimed_against_the_ledger() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join(LOG_FOLDER);
        fs::create_dir(&log).unwrap();
        let [own, other] = [b"a", b"b"].map(|bytes| library::Digest::from(blake3::hash(bytes)));
        let claim_with = |file| {
            fs::write(log.join(format!("{}.deposit", hex(file))), []).unwrap();
            let (name, reading) = (Default::default(), Reading::new(1, Default::default()));
            let deposit = RecordedDeposit { number: 1, digest: own, name, reading };
            let claimed = claim_folder(folder.path(), "dale", || Ok(vec![Fact::Recorded(deposit)]));
            (claimed.is_ok(), log.join("belongs-to-dale").exists())
        };
        assert_eq!(claim_with(&other), (false, false));
        assert_eq!(claim_with(&own), (true, true));
    }

    #[test]
    fn a_folder_is_not_used_without_its_mark_and_need_not_be_written_if_it_has_one() {
        let folder = tempfile::tempdir().unwrap();
        // Not even root can make a file with so long a name, or write to a folder.
        assert!(claim(folder.path(), &"a".repeat(300)).is_err());
        fs::create_dir(folder.path().join("belongs-to-a")).unwrap();
        claim(folder.path(), "a").unwrap();
    }

    #[test]
    fn a_log_takes_its_owner_along_also_if_an_earlier_release_made_it() {
        let [hill, dale] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, astray] = [&hill, &dale].map(|folder| folder.path().join(LOG_FOLDER));
        fs::write(hill.path().join("belongs-to-hill"), []).unwrap();
        fs::create_dir(&own).unwrap();
        claim(hill.path(), "hill").unwrap();

        std::os::unix::fs::symlink(&own, &astray).unwrap();
        let refusal = claim(dale.path(), "dale").unwrap_err();
        assert!(refusal.to_string().contains("log/ belongs to hill"));
        claim(hill.path(), "hill").unwrap();
    }
}
