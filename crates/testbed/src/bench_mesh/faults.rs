//! Stalls and kills, applied to the nodes on this machine.

use std::time::Duration;

use rustix::process::Signal;

use super::Clock;
use super::workload::Stall;
use crate::mesh::LocalMesh;

/// Wakes every stalled lab when dropped, however the run ends.
pub struct Staller<'a> {
    mesh: &'a LocalMesh,
    stalls: &'a [Stall],
}

impl<'a> Staller<'a> {
    pub fn new(mesh: &'a LocalMesh, stalls: &'a [Stall]) -> Self {
        Staller { mesh, stalls }
    }

    pub async fn run(&self, clock: Clock) {
        let edges = |stall: &Stall| {
            [(stall.during.end, false, stall.lab), (stall.during.start, true, stall.lab)]
        };
        let mut edges: Vec<_> = self.stalls.iter().flat_map(edges).collect();
        edges.sort();
        for (time, stop, lab) in edges {
            clock.sleep_until(time).await;
            self.signal(lab, if stop { Signal::STOP } else { Signal::CONT });
        }
    }

    fn signal(&self, lab: usize, signal: Signal) {
        for node in self.mesh.plan.nodes_of(lab) {
            self.mesh.signal(&node.name, signal);
        }
    }
}

impl Drop for Staller<'_> {
    fn drop(&mut self) {
        self.stalls.iter().for_each(|stall| self.signal(stall.lab, Signal::CONT));
    }
}

/// Kills those victims that run on this machine, and returns their names.
pub async fn kill_at(mesh: &LocalMesh, clock: Clock, time: Duration) -> Vec<String> {
    clock.sleep_until(time.saturating_sub(Duration::from_secs(1))).await;
    let mut victims = ["gateway-0-0", "regional-0-0", "leaf-0-0"].map(str::to_owned).to_vec();
    victims.extend(mesh.directory_leader().await);
    clock.sleep_until(time).await;
    victims.retain(|victim| mesh.signal(victim, Signal::KILL));
    victims
}
