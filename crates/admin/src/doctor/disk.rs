//! What in a node's folders keeps it from starting, reading or writing.

use std::path::{Path, PathBuf};

use anyhow::Context;
use directory::Cause;
use net::Endpoint;
use node::config::{LabConfig, NodeConfig};
use rustix::fs::{Access, access};
use rustix::io::Errno;

use crate::diagnosis::Finding;

/// By the checks that the node itself makes.
pub(super) fn bars_to_a_start(
    config: &NodeConfig,
    lab: &LabConfig,
    endpoint: &Endpoint,
) -> Vec<Finding> {
    let data_dir = &config.data_dir;
    let name = endpoint.identity().lab.as_ref().map_or("", |(_, name)| name);
    let checks = [
        node::resume_level(data_dir, endpoint),
        lab::check_folder(data_dir, name)
            .with_context(|| format!("cannot use {}", data_dir.display())),
        lab::check_disk(lab, data_dir, &config.net.certificate),
    ];
    let finding = |error| {
        Finding::new(Cause::Configuration, format!("{error:#}")).advising(
            "Mend that, since the node cannot start otherwise. Run this command as the node's user.",
        )
    };
    checks.into_iter().filter_map(Result::err).map(finding).collect()
}

/// As after root has copied a backup into place.
pub(super) fn unreadable(data_dir: &Path) -> Option<Finding> {
    let mut all = entries(data_dir).flat_map(|outer| entries(&outer).chain([outer]));
    let path = all.find(|path| access(path, Access::READ_OK) == Err(Errno::ACCESS))?;
    let what = format!("this user cannot read {}", path.display());
    let advice = format!(
        "Give {} to the node's user with `chown -R`, let that user read all in it, and restart the \
         node. Run this command as that user.",
        data_dir.display()
    );
    Some(Finding::new(Cause::Configuration, what).advising(advice))
}

/// As after `join` was run as root, or when a failing disk has become read-only.
pub(super) fn unwritable(config: &NodeConfig, lab: &LabConfig) -> Option<Finding> {
    let folders = entries(&config.data_dir).filter(|path| path.is_dir());
    let of_policy = lab.policy_path(&config.net.certificate).parent().map(Path::to_owned);
    [config.data_dir.clone()].into_iter().chain(folders).chain(of_policy).find_map(|folder| {
        let error = access(&folder, Access::WRITE_OK).err().filter(|it| *it != Errno::NOENT)?;
        let what = format!("this user cannot write in {}: {error}", folder.display());
        let advice = "Give the folder to the node's user with `chown -R`, and run this command as \
            that user. If the disk has become read-only, have it checked.";
        Some(Finding::new(Cause::Configuration, what).advising(advice))
    })
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let all = std::fs::read_dir(folder).into_iter().flatten().flatten();
    all.map(|entry| entry.path()).filter(|path| !path.ends_with("lost+found"))
}
