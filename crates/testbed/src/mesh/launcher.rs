//! Starts this machine's nodes, and owns their processes.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Deref;
use std::path::Path;
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use api::MeshFile;
use directory::{NewLab, NewResearcher};
use rustix::process::Signal;
use spectra::LabId;

use super::folder::Launch;
use super::ports::Ports;
use super::prefill::{is_filling, prefill};
use super::readiness::{Progress, Readiness};
use super::setup::Setup;
use super::{Cores, Folder, LaunchError, LocalMesh, MeshOptions, Plan, packing, process};

const HAS_RUN: &str = "has-run";
const DEFAULT_PORT_ON_MANY_MACHINES: u16 = 7400;
/// How long a starting mesh may go without progress.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Other machines may still be filling their labs.
const TIMEOUT_FOR_OTHER_MACHINES: Duration = Duration::from_secs(1800);
/// A resumed mesh may have a lab that only its operator can mend.
const TIMEOUT_FOR_OLD_LABS: Duration = Duration::from_secs(30);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(5);

/// A running mesh. Dropping it kills its nodes. Methods that take a node's name panic if this
/// machine has no such node.
pub struct Mesh {
    local: LocalMesh,
    running: HashMap<String, Child>,
    /// Those that the launcher had at first. It may have moved since.
    cores: Cores,
    is_crowded: bool,
    _ports: Ports,
    lock: File,
}

impl Deref for Mesh {
    type Target = LocalMesh;

    fn deref(&self) -> &LocalMesh {
        &self.local
    }
}

/// Tells work on other threads that the future that waited for it is gone.
struct Abandonment(Arc<AtomicBool>);

impl Drop for Abandonment {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Mesh {
    /// Builds or resumes the mesh in `dir`, with `binary` as every node's program. Returns once it
    /// can answer and `mesh.json` is written.
    pub async fn start(
        dir: &Path,
        options: &MeshOptions,
        binary: &Path,
    ) -> Result<Mesh, LaunchError> {
        let mut mesh = Mesh::launch(dir, options, binary).await?;
        let has_run = mesh.folder.path().join(HAS_RUN);
        mesh.await_readiness(has_run.exists()).await?;
        fs::write(&has_run, "").map_err(LaunchError::at(&has_run))?;
        mesh.folder.replace(MeshFile::NAME, &mesh.file)?;
        Ok(mesh)
    }

    /// Like [`Mesh::start`], but returns as soon as this machine's processes run.
    pub async fn launch(
        dir: &Path,
        options: &MeshOptions,
        binary: &Path,
    ) -> Result<Mesh, LaunchError> {
        let mut mesh = Mesh::lay_out(dir, options, binary)?;
        let names = |mesh: &Mesh, labs: bool| -> Vec<String> {
            let nodes = mesh.file.nodes.iter().filter(|node| node.lab.is_some() == labs);
            nodes.map(|node| node.name.clone()).collect()
        };
        // Other machines may need these nodes long before this one has filled its labs.
        names(&mesh, false).iter().try_for_each(|name| mesh.spawn(name))?;
        let (local, abandoned) = (mesh.local.clone(), Abandonment(Arc::default()));
        let flag = abandoned.0.clone();
        let filling =
            tokio::task::spawn_blocking(move || prefill(&local.plan, &local.folder, &flag));
        filling.await.expect("filling labs does not panic")?;

        // On one machine labs go last, when the directory knows them. With several, they do not
        // wait for the other replicas' machines.
        let is_alone = mesh.plan.machines() == 1;
        if is_alone {
            mesh.enrol_members().await?;
        }
        names(&mesh, true).iter().try_for_each(|name| mesh.spawn(name))?;
        if !is_alone && mesh.plan.is_local(&mesh.plan.nodes[0]) {
            mesh.enrol_members().await?;
        }
        Ok(mesh)
    }

    fn lay_out(dir: &Path, options: &MeshOptions, binary: &Path) -> Result<Mesh, LaunchError> {
        process::allow_many_files();
        let (plan, folder) = (Plan::new(options)?, Folder::new(dir)?);
        let lock = folder.lock()?;
        let earlier = folder.last_launch()?;
        if let Some(flag) = earlier.as_ref().and_then(|last| options.conflict_with(&last.options)) {
            return Err(LaunchError::OtherMesh(dir.to_owned(), flag));
        }
        let _ = fs::remove_file(folder.path().join(MeshFile::NAME));

        let agreed_port = (!options.hosts.is_empty()).then_some(DEFAULT_PORT_ON_MANY_MACHINES);
        let ports = match options.base_port.or(agreed_port) {
            Some(base) => Ports::exactly(base, plan.local_ports())?,
            None => Ports::find(earlier.map(|last| last.base_port), plan.local_ports().end)?,
        };
        let base_port = ports.base;
        let setup = Setup::new(&plan, &folder, base_port)?;
        packing::use_second_disk(&plan, &folder)?;
        setup.write_files()?;
        folder.note_launch(&Launch { options: options.clone(), base_port })?;
        let file = setup.mesh_file(binary);
        let local = LocalMesh::new(folder, plan, file, base_port)?;
        Ok(Mesh {
            local,
            running: HashMap::new(),
            cores: Cores::ours(),
            is_crowded: options.crowding() > 0.0,
            _ports: ports,
            lock,
        })
    }

    fn spawn(&mut self, name: &str) -> Result<(), LaunchError> {
        let log = self.folder.log(name);
        let labs = self.file.nodes.iter().filter(|node| node.lab.is_some()).count();
        let node = self.local.file.nodes.iter_mut().find(|node| node.name == name);
        let node = node.unwrap_or_else(|| panic!("there is no node {name} here"));
        let (cores, has_hosts) = (self.cores.count(), !self.local.plan.options.hosts.is_empty());
        let niceness =
            node.lab.as_ref().map_or(0, |_| process::lab_niceness(labs, cores, has_hosts));
        // Random addresses are a defence, which a node keeps if other machines can reach it.
        let shares_addresses = self.is_crowded && !has_hosts;
        let child = process::spawn(&node.argv, &log, niceness, &self.cores, shares_addresses)
            .map_err(LaunchError::at(node.argv[0].as_ref()))?;
        node.pid = child.id();
        self.running.insert(name.to_owned(), child);
        Ok(())
    }

    fn time_limit(&self) -> Duration {
        if self.plan.machines() > 1 { TIMEOUT_FOR_OTHER_MACHINES } else { TIMEOUT }
    }

    /// Adding a member again changes nothing, so a revoked one stays revoked.
    async fn enrol_members(&mut self) -> Result<(), LaunchError> {
        let labs = (0..).zip(&self.plan.labs).map(|(id, lab)| NewLab {
            id: LabId(id),
            name: lab.name.clone(),
            contact: format!("curator@{}.example", lab.name),
        });
        let researchers = self.file.researchers.iter().map(|researcher| NewResearcher {
            name: researcher.name.clone(),
            token_hash: directory::token_hash(&researcher.token),
        });
        let (labs, researchers): (Vec<_>, Vec<_>) = (labs.collect(), researchers.collect());
        let (directory, began) = (self.directory()?, Instant::now());
        loop {
            let enrolment = async {
                directory.add_labs(labs.clone()).await?;
                directory.add_researchers(researchers.clone()).await
            };
            let Err(error) = enrolment.await else { return Ok(()) };
            self.ensure_all_running()?;
            if began.elapsed() > self.time_limit() {
                return Err(LaunchError::NotReady(error.to_string()));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Waits until every node is healthy and every gateway gives a complete answer.
    pub async fn await_complete(&mut self) -> Result<(), LaunchError> {
        self.await_readiness(false).await
    }

    async fn await_readiness(&mut self, partial_will_do: bool) -> Result<(), LaunchError> {
        let local = self.local.clone();
        let mut readiness = Readiness::new(&local, partial_will_do);
        if partial_will_do && let Ok(roster) = local.directory()?.roster().await {
            readiness.leave_out_revoked(roster);
        }
        let (mut progress, mut progressed, mut told) =
            (Progress::default(), Instant::now(), Instant::now());
        while let Some(lack) = readiness.lack().await {
            self.ensure_all_running()?;
            let mut entries = None;
            if told.elapsed() > Duration::from_secs(10) {
                eprintln!("Waiting: {}", lack.description);
                told = Instant::now();
                // Only labs that record their generated deposits write to a mesh that has never
                // run. In any other, curators could keep this waiting for ever.
                if !self.folder.path().join(HAS_RUN).exists() {
                    entries = readiness.directory_entries().await;
                }
            }
            if progress.advances(lack.amount, entries)
                || self.running.keys().any(|node| is_filling(&self.folder, node))
            {
                progressed = Instant::now();
            }
            if partial_will_do && lack.answering && progressed.elapsed() > TIMEOUT_FOR_OLD_LABS {
                eprintln!("Going on, though {}", lack.description);
                break;
            }
            if progressed.elapsed() > self.time_limit() {
                return Err(LaunchError::NotReady(lack.description));
            }
            tokio::time::sleep(Duration::from_millis(100 + self.running.len() as u64 / 2)).await;
        }
        Ok(())
    }

    fn ensure_all_running(&mut self) -> Result<(), LaunchError> {
        let Some((node, _)) = self.reap().pop() else { return Ok(()) };
        let log = fs::read_to_string(self.folder.log(&node)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let log = lines[lines.len().saturating_sub(10)..].join("\n");
        Err(LaunchError::NodeStopped { node, log })
    }

    /// The nodes that have ended since the last call, other than by [`Mesh::kill`].
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let ended: Vec<(String, ExitStatus)> = (self.running.iter_mut())
            .filter_map(|(name, child)| child.try_wait().ok()?.map(|status| (name.clone(), status)))
            .collect();
        ended.iter().for_each(|(name, _)| self.kill(name));
        ended
    }

    /// As `kill -9`. The process is gone when this returns.
    pub fn kill(&mut self, name: &str) {
        let node = self.local.file.nodes.iter_mut().find(|node| node.name == name);
        node.unwrap_or_else(|| panic!("there is no node {name} here")).pid = 0;
        if let Some(mut child) = self.running.remove(name) {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    /// Starts a node again, after killing it if it still runs. Does not wait for it.
    pub fn restart(&mut self, name: &str) -> Result<(), LaunchError> {
        self.restart_all(&[name.to_owned()])
    }

    /// Kills them all before it starts any.
    pub fn restart_all(&mut self, names: &[String]) -> Result<(), LaunchError> {
        names.iter().for_each(|name| self.kill(name));
        names.iter().try_for_each(|name| self.spawn(name))?;
        self.folder.replace(MeshFile::NAME, &self.file)
    }

    /// Returns once the node has stopped.
    pub fn pause(&self, name: &str) {
        assert!(self.signal(name, Signal::STOP), "{name} is not running here");
        self.node(name).inspect(|node| process::await_stop(node.pid));
    }

    pub fn resume(&self, name: &str) {
        assert!(self.signal(name, Signal::CONT), "{name} is not running here");
    }

    /// Asks every node to shut down, and kills those that do not.
    pub async fn stop(mut self) {
        for child in self.running.values() {
            process::signal(child.id(), Signal::TERM);
            process::signal(child.id(), Signal::CONT);
        }
        let began = Instant::now();
        while !self.running.is_empty() && began.elapsed() < SHUTDOWN_GRACE {
            tokio::time::sleep(Duration::from_millis(20)).await;
            self.reap();
        }
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.folder.path().join(MeshFile::NAME));
        self.running.values_mut().for_each(|child| drop(child.kill()));
        self.running.values_mut().for_each(|child| drop(child.wait()));
        // Closing is not enough while a child of another thread has a copy, between fork and exec.
        let _ = self.lock.unlock();
    }
}
