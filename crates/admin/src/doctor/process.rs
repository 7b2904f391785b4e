//! Whether the lab's node runs on this machine, and what it says of itself.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use client::{Health, ask_health};
use directory::Cause;
use node::config::{LabConfig, NodeConfig};

use crate::diagnosis::Finding;

pub(super) enum Process {
    Absent,
    /// It is absent, and could not start.
    PortTaken(String),
    /// It holds its folder, and does not answer.
    Mute,
    /// It holds its folder, and has no port where its file says.
    Elsewhere(String),
    /// With its complaint, if it has one.
    Running(Option<String>),
}

impl Process {
    pub async fn of(config: &NodeConfig, lab: &LabConfig) -> Process {
        let found = tokio::net::lookup_host(&lab.http_listen).await;
        let Some(mut address) = found.ok().and_then(|mut all| all.next()) else {
            return Process::Elsewhere(lab.http_listen.clone());
        };
        let authority = config.net.authority.as_path();
        let tls = (!address.ip().is_loopback()).then_some((net::MESH_HOST, authority));
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        // A file system without locks leaves only the port to go by.
        match (node::is_in_use(&config.data_dir), ask_health(address, tls).await) {
            (Some(true), Health::NotListening) => Process::Elsewhere(lab.http_listen.clone()),
            (_, Health::NotListening) => Process::Absent,
            (Some(false), _) => Process::PortTaken(lab.http_listen.clone()),
            (_, Health::Mute) => Process::Mute,
            (_, Health::Well) => Process::Running(None),
            (_, Health::Unwell(complaint)) => Process::Running(Some(complaint)),
        }
    }

    /// Corrects what the mesh `supposes` of this `node` by what can be seen here.
    pub fn weigh(self, node: &str, supposes: Vec<Finding>) -> Vec<Finding> {
        use Cause::*;
        let (guesses, mut all): (Vec<_>, Vec<_>) =
            supposes.into_iter().partition(Finding::is_of_silence);
        let guess = guesses.into_iter().next();
        let (since, for_seconds) =
            guess.as_ref().map(|it| (it.since.clone(), it.for_seconds)).unwrap_or_default();
        let seen = |cause, what: &str| Finding {
            since: since.clone(),
            for_seconds,
            ..Finding::new(cause, what).at(node)
        };
        if !matches!(self, Process::Running(None)) {
            all.retain(|it| it.cause != NoPath);
        }
        match (self, guess.map(|it| it.cause)) {
            (Process::Absent, Some(Stopped)) => {
                all.push(seen(Stopped, "it is not running, and it was last stopped on purpose"))
            }
            (Process::Absent, Some(Crashed | Frozen | Silent)) => all.push(
                seen(Crashed, "it is not running, and the directory got no goodbye from it")
                    .advising(
                        "Read the end of the node's log, look for a lack of memory with \
                     `journalctl -k`, and start the node.",
                    ),
            ),
            (Process::Absent, _) => all.push(seen(Stopped, "it is not running")),
            (Process::PortTaken(address), _) => all.push(seen(
                Configuration,
                &format!("it is not running, and another program has its `http_listen`, {address}"),
            )),
            (Process::Elsewhere(address), _) => all.push(seen(
                Configuration,
                &format!(
                    "it does not listen at its `http_listen`, {address}. That is no address of \
                     this machine, or the node is only just starting, or it ran with another file"
                ),
            )),
            (Process::Mute, _) => all.push(seen(
                Frozen,
                "its process is there, but does not answer. It is frozen, unless it has just \
                 started and is still reading its disk",
            )),
            (Process::Running(None), Some(_)) => all.push(
                seen(NoDirectory, "it runs, but the directory gets no report from it")
                    .advising(RESTART),
            ),
            (Process::Running(None), None) => {}
            (Process::Running(Some(complaint)), _) => {
                let is_about_it = |it: &&mut Finding| {
                    matches!(
                        it.cause,
                        Damaged
                            | Stuck
                            | Behind
                            | NoLeaf
                            | DiskHangs
                            | DiskFails
                            | LostContexts
                            | PolicyUnsaved
                    )
                };
                let what = format!("it says: {complaint}");
                match &mut Vec::from_iter(all.iter_mut().filter(is_about_it))[..] {
                    // Its own port says more than it tells the directory.
                    [finding] => finding.what = complaint,
                    [] => all.push(seen(Other, &what)),
                    [first, ..] => first.what += &format!("; at its own port {what}"),
                }
            }
        }
        // Their usual advice is to run this very command.
        for finding in &mut all {
            match finding.cause {
                Stuck | NoLeaf | Other => finding.advice = RESTART.to_owned(),
                Behind if finding.advice.contains("lab doctor") => {
                    finding.advice = "Wait, since the node catches up by itself.".to_owned()
                }
                _ => {}
            }
        }
        all
    }
}

const RESTART: &str = "Mend what it names, and any other finding. If it lasts, restart the node, \
    which may be running with an older file or with another HTTPS_PROXY than this command.";
