//! From one description of the machines to a folder for each of their nodes.
//!
//! It can be repeated, after a crash or with more machines. A node's key is recorded only once it
//! has been written, and no node whose latest key is for its host gets another.

mod description;
mod layout;
mod place;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use net::{Identity, Role};

use self::description::Job;
use self::layout::Layout;
use crate::files::{files_in, is_present, read_toml, write_node_config};
use crate::folder::Issued;
use crate::{AdminFolder, Settings};

pub struct Founding {
    /// Otherwise the mesh was there before.
    pub is_new: bool,
    pub nodes: Vec<FoundedNode>,
    pub gateways: Vec<String>,
    /// Where each machine must get its nodes' folders.
    pub home: PathBuf,
    pub warnings: Vec<String>,
}

pub struct FoundedNode {
    pub machine: String,
    pub name: String,
    pub address: String,
    pub has_new_key: bool,
    role: Role,
    /// The serial numbers of its earlier certificates that are not revoked.
    former_keys: Vec<u64>,
}

/// Writes `out/HOST/NODE` for each node. Nothing is written if the description is faulty.
pub async fn found(folder: &Path, description: &Path, out: &Path) -> anyhow::Result<Founding> {
    let unusable = || format!("cannot use {}", description.display());
    let layout = Layout::of(&read_toml(description)?).with_context(unusable)?;
    let settings = Settings {
        directory: layout.addresses_of(Job::Directory),
        registrar: Some(layout.registrar.to_string()),
        registrar_listen: Some(layout.registrar_listen.to_string()),
        leaves: Vec::new(),
    };
    let is_new = !is_present(&folder.join(Settings::FILE))?;
    let folder = if is_new {
        AdminFolder::found(folder, settings)?
    } else {
        let old = AdminFolder::open(folder)?;
        check_slots(&old.settings.directory, &settings.directory).with_context(unusable)?;
        let settings = Settings { leaves: old.settings.leaves.clone(), ..settings };
        old.write_toml(&folder.join(Settings::FILE), &settings)?;
        let changed = AdminFolder::open(folder)?;
        changed.hear_of_revocations(&changed.endpoint()?).await;
        changed
    };
    (DirBuilder::new().recursive(true).mode(0o700).create(out))
        .with_context(|| format!("cannot make {}", out.display()))?;
    let nodes = write_nodes(&folder, &layout, out)?;
    let (gateways, mut warnings) = (layout.gateway_urls(), layout.weak_points());
    warnings.extend(leftovers(&nodes, out)?);
    warnings.extend(undescribed(&nodes, &folder)?);
    Ok(Founding { is_new, nodes, gateways, home: layout.home, warnings })
}

fn write_nodes(
    folder: &AdminFolder,
    layout: &Layout,
    out: &Path,
) -> anyhow::Result<Vec<FoundedNode>> {
    let (authority, revoked) = (folder.authority()?, folder.known_revoked()?);
    let certified = folder.issued_with_hosts()?;
    let mut replaced = folder.lost_keys()?;
    replaced.extend(certified.iter().flat_map(|it| it.replaces.clone()));
    let write = |node: &layout::Node| {
        let (machine, name) = (node.machine.clone(), node.name.clone());
        let role = match node.job {
            Job::Directory => Role::Directory,
            Job::Regional | Job::Leaf => Role::Aggregator,
            Job::Gateway => Role::Gateway,
        };
        let home = out.join(&machine).join(&name);
        write_node_config(&home.join("node.toml"), &layout.config_of(node))?;
        let mut hosts = vec![node.address.host.clone(), machine.clone()];
        hosts.dedup();
        let own =
            certified.iter().filter(|it| it.identity.name == name && it.identity.role == role);
        let fits = |key: &Issued| {
            hosts.iter().all(|host| key.hosts.iter().any(|it| is_same_host(it, host)))
        };
        // The records may have been restored, or not say which keys were written over.
        let misfit = key_in(&home).filter(|it| it.identity.name == name && !fits(it));
        let (fitting, former): (Vec<_>, Vec<_>) =
            own.filter(|it| !revoked.covers(&it.identity)).partition(|it| {
                fits(it) && misfit.is_none() && !replaced.contains(&it.identity.serial)
            });
        let live_misfit = misfit.iter().filter(|it| !revoked.covers(&it.identity));
        let former = former.into_iter().chain(live_misfit).map(|it| it.identity.serial);
        let former_keys = Vec::from_iter(BTreeSet::from_iter(former));
        let has_new_key = fitting.is_empty();
        if has_new_key {
            let generation = revoked.generation_for(&name);
            let identity = Identity { generation, ..Identity::node(role, &name) };
            authority.issue(&identity, &hosts)?.save(&home)?;
            folder.note(&Issued { identity, hosts, replaces: former_keys.clone() })?;
        }
        Ok(FoundedNode {
            machine,
            name,
            address: node.address.to_string(),
            has_new_key,
            role,
            former_keys,
        })
    };
    layout.nodes.iter().map(write).collect()
}

/// A certificate has an IPv6 address as bytes, and so forgets how it was written.
fn is_same_host(one: &str, other: &str) -> bool {
    one == other || one.parse::<IpAddr>().is_ok_and(|it| other.parse() == Ok(it))
}

/// What the certificate in a node's folder says. The folder may have been taken away.
fn key_in(home: &Path) -> Option<Issued> {
    let certificate = std::fs::read_to_string(net::NetConfig::in_dir(home).certificate).ok()?;
    let (identity, hosts) = (Identity::from_pem(&certificate), net::hosts_in_pem(&certificate));
    Some(Issued { identity: identity.ok()?, hosts: hosts.ok()?, replaces: Vec::new() })
}

/// Warnings of the keys and folders that an earlier description has left behind.
fn leftovers(nodes: &[FoundedNode], out: &Path) -> anyhow::Result<Vec<String>> {
    let mut all = Vec::new();
    for FoundedNode { name, former_keys, .. } in nodes {
        all.extend(former_keys.iter().map(|serial| {
            format!(
                "{name} still has a key for another host, or one that is lost; once it runs with its \
                 new key, run `spectramesh admin revoke-certificate {serial}`"
            )
        }));
    }
    for machine in files_in(out)? {
        // Whatever else `out` holds may not be ours to read.
        for home in files_in(&machine).unwrap_or_default() {
            let is_described = nodes.iter().any(|it| home == out.join(&it.machine).join(&it.name));
            if !is_described && home.join("node.toml").exists() {
                all.push(format!("{} is not in the description; do not copy it", home.display()));
            }
        }
    }
    Ok(all)
}

/// Warnings of the live keys of nodes that the description lacks, as when a name has changed with its host.
fn undescribed(nodes: &[FoundedNode], folder: &AdminFolder) -> anyhow::Result<Vec<String>> {
    let (mut keys, revoked) = (folder.all_certified()?, folder.known_revoked()?);
    keys.retain(|key| {
        matches!(key.role, Role::Directory | Role::Aggregator | Role::Gateway)
            && !revoked.covers(key)
            && !nodes.iter().any(|node| node.name == key.name && node.role == key.role)
    });
    let warning = |Identity { name, serial, .. }| {
        format!(
            "the description lacks {name}, which still has a key; if that node is gone for good, run \
             `spectramesh admin revoke-certificate {serial}`"
        )
    };
    Ok(keys.into_iter().map(warning).collect())
}

/// A replica that started in another's slot, on its own disk, would vote twice.
fn check_slots(old: &[String], new: &[String]) -> anyhow::Result<()> {
    let kept = old.iter().zip(new).filter(|(old, new)| old == new).count();
    let still_listed = new.iter().filter(|address| old.contains(address)).count();
    ensure!(
        old.len() == new.len() && kept == still_listed && kept > old.len() / 2,
        "the mesh in this folder has the replicas {}, but the description gives {}. Their number \
         and order cannot change, and most must stay where they are, so add new machines at the \
         end. For another mesh, give --mesh a new folder",
        old.join(", "),
        new.join(", ")
    );
    Ok(())
}
