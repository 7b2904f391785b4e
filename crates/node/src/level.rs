//! A node's part in the mesh's [level](Level): marking its folder, and stopping if it is too old.
//!
//! `data_dir/level` names the highest level whose formats the folder may hold. It is written before
//! that level is in force, and read before any other file. Without it, the level is the first.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use net::{Endpoint, Level, Role};

const FILE: &str = "level";
/// A note has no checksum, since every release must read it. Damage can turn it into another number.
const NOTES: [&str; 2] = [FILE, "level.copy"];
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Fails, with the folder untouched, if a later release may have written in it. Such a release has
/// written both notes before its level was in force.
pub fn resume(data_dir: &Path, endpoint: &Endpoint) -> anyhow::Result<()> {
    let build = endpoint.build();
    let mut levels = Vec::new();
    for name in NOTES {
        levels.extend(read_note(&data_dir.join(name))?);
    }
    if let [level, copy] = levels[..] {
        ensure!(
            level != copy || build.supports(level),
            "{} says that this node has run at level {level}, and release {build} is too old for \
             that. Nothing was changed. Start the node with a later release",
            data_dir.join(FILE).display()
        );
    }
    // Without a note, each file still names its own format, and the directory names the level.
    if let Some(level) = levels.into_iter().filter(|level| build.supports(*level)).max() {
        endpoint.level().put_in_force(level);
    }
    Ok(())
}

fn read_note(path: &Path) -> anyhow::Result<Option<u16>> {
    let level = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if error.kind() == ErrorKind::InvalidData => None,
        text => {
            text.with_context(|| format!("cannot read {}", path.display()))?.trim().parse().ok()
        }
    };
    if level.is_none() {
        tracing::warn!("ignoring the node's damaged note of its level");
    }
    Ok(level)
}

/// Writes each note that does not name this level yet.
fn note(data_dir: &Path, level: u16) -> anyhow::Result<()> {
    let text = format!("{level}\n");
    for path in NOTES.map(|name| data_dir.join(name)) {
        if !std::fs::read(&path).is_ok_and(|held| held == text.as_bytes()) {
            net::replace_file(&path, &text, 0o600)?;
        }
    }
    Ok(())
}

/// Puts each level in force that the node hears of and supports. Never returns.
pub(crate) async fn follow(data_dir: PathBuf, endpoint: Endpoint) {
    let (level, newest) = (endpoint.level(), endpoint.build().versions.newest);
    // The level at the start is noted too, since one of its notes may be damaged.
    let mut noted = Level::FIRST;
    loop {
        let heard = level.heard();
        let (next, folder) = (heard.min(newest), data_dir.clone());
        if next <= noted {
            level.heard_above(heard).await;
            continue;
        }
        match tokio::task::spawn_blocking(move || note(&folder, next)).await {
            Ok(Ok(())) => {
                if next > level.in_force() {
                    tracing::info!(level = next, "a new level is in force");
                    level.put_in_force(next);
                }
                noted = next;
            }
            failure => {
                tracing::warn!(?failure, "cannot note the new level, and keeps to the old one");
                tokio::time::sleep(TRY_AGAIN_AFTER).await;
            }
        }
    }
}

/// Ready once this release cannot serve at the mesh's level.
pub(crate) async fn unsupported(endpoint: &Endpoint) -> anyhow::Error {
    tokio::select! {
        error = too_old(endpoint) => error,
        () = endpoint.level().found_dropped() => anyhow!(Level::DROPPED),
    }
}

/// Ready once the mesh's level is beyond this release, unless the node is a lab's. Labs may lag.
async fn too_old(endpoint: &Endpoint) -> anyhow::Error {
    let (build, role) = (endpoint.build(), endpoint.identity().role);
    endpoint.level().heard_above(build.versions.newest).await;
    let level = endpoint.level().heard();
    if role == Role::Lab {
        tracing::warn!(
            "the mesh is at level {level}, and this node runs {build}. It goes on, but searches \
             with newer options list it as `outdated`. Please upgrade it"
        );
        return std::future::pending().await;
    }
    anyhow!(
        "the mesh is at level {level}, and release {build} is too old for that. Start this {role} \
         with a later release, on the same folder"
    )
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use net::{Authority, Identity, WireVersions};
    use tempfile::tempdir;

    use super::*;

    const OLD: u16 = Level::SECOND;

    fn node(identity: Identity, newest: u16) -> Endpoint {
        let (keys, folder) =
            (Authority::generate().unwrap().issue(&identity, &[]), tempdir().unwrap());
        let config = keys.unwrap().save(folder.path()).unwrap();
        Endpoint::speaking(WireVersions { oldest: OLD, newest }, &config).unwrap()
    }

    fn lab(newest: u16) -> Endpoint {
        node(Identity::lab("n", spectra::LabId(0), "lab"), newest)
    }

    async fn comes_into_force(endpoint: &Endpoint, level: u16) {
        let wait = async {
            while endpoint.level().in_force() != level {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
    }

    #[tokio::test]
    async fn a_folder_can_go_back_until_a_level_is_in_force_that_the_release_lacks() {
        let (folder, newer) = (tempdir().unwrap(), lab(OLD + 1));
        resume(folder.path(), &newer).unwrap();
        tokio::spawn(follow(folder.path().into(), newer.clone()));
        tokio::task::yield_now().await;
        resume(folder.path(), &lab(OLD)).unwrap();

        // A lab that lags marks its folder only with what it can write.
        newer.level().hear(OLD + 2);
        comes_into_force(&newer, OLD + 1).await;
        let error = resume(folder.path(), &lab(OLD)).unwrap_err().to_string();
        assert!(error.contains("has run at level 17") && error.contains("(level 16)"), "{error}");
        let restarted = lab(OLD + 1);
        resume(folder.path(), &restarted).unwrap();
        assert_eq!(restarted.level().in_force(), OLD + 1);
    }

    #[tokio::test]
    async fn damage_to_one_file_neither_stops_a_node_nor_changes_its_level() {
        let (folder, node) = (tempdir().unwrap(), lab(OLD + 1));
        node.level().hear(OLD + 1);
        tokio::spawn(follow(folder.path().into(), node.clone()));
        comes_into_force(&node, OLD + 1).await;
        for file in std::fs::read_dir(folder.path()).unwrap() {
            let path = file.unwrap().path();
            let whole = std::fs::read(&path).unwrap();
            for damaged in [&b"56\n"[..], b"12\n", b"16\n", b"1", b"", b"1\xb6\n"] {
                std::fs::write(&path, damaged).unwrap();
                let restarted = lab(OLD + 1);
                resume(folder.path(), &restarted).unwrap();
                assert_eq!(restarted.level().in_force(), OLD + 1);
            }
            std::fs::write(&path, whole).unwrap();
        }
    }

    #[test]
    fn only_two_notes_that_agree_stop_a_node() {
        for (copy, starts) in [("56\n", false), ("1\0\n", true), ("18\n", true), ("", true)] {
            let folder = tempdir().unwrap();
            for (name, text) in NOTES.into_iter().zip(["56\n", copy]) {
                std::fs::write(folder.path().join(name), text).unwrap();
            }
            assert_eq!(resume(folder.path(), &lab(OLD + 1)).is_ok(), starts, "{copy:?}");
        }
    }

    #[tokio::test]
    async fn a_damaged_note_is_written_again_so_that_an_older_release_still_refuses() {
        let (folder, node) = (tempdir().unwrap(), lab(OLD + 1));
        note(folder.path(), OLD + 1).unwrap();
        std::fs::write(folder.path().join(FILE), "\0\0\0").unwrap();
        resume(folder.path(), &node).unwrap();
        tokio::spawn(follow(folder.path().into(), node));
        let mended = async {
            while read_note(&folder.path().join(FILE)).unwrap() != Some(OLD + 1) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), mended).await.unwrap();
    }

    #[tokio::test]
    async fn a_level_is_not_in_force_while_the_folder_cannot_be_marked() {
        let (folder, newer) = (tempdir().unwrap(), lab(OLD + 1));
        std::fs::create_dir(folder.path().join(FILE)).unwrap();
        newer.level().hear(OLD + 1);
        tokio::spawn(follow(folder.path().into(), newer.clone()));
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert_eq!(newer.level().in_force(), OLD);
        std::fs::remove_dir(folder.path().join(FILE)).unwrap();
        comes_into_force(&newer, OLD + 1).await;
    }

    #[tokio::test]
    async fn only_a_lab_goes_on_below_the_level() {
        let gateway = node(Identity::node(Role::Gateway, "g"), OLD);
        assert!(too_old(&gateway).now_or_never().is_none());
        let stops = [gateway, lab(OLD)].map(|endpoint| {
            endpoint.level().hear(OLD + 1);
            too_old(&endpoint).now_or_never().is_some()
        });
        assert_eq!(stops, [true, false]);
    }
}
