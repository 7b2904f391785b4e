//! Stalls and kills, applied to the nodes on this machine.

use std::time::Duration;

use rustix::process::Signal;

use super::workload::Stall;
use crate::load::Clock;
use crate::mesh::{Duty, LocalMesh, Stop, Stopper};

/// Every stalled lab is woken when this future is dropped, however the run ends.
pub async fn stall_labs(mesh: &LocalMesh, stopper: &Stopper, stalls: &[Stall], clock: Clock) {
    let stalling = stalls.iter().map(async |stall| {
        clock.sleep_until(stall.during.start).await;
        let _stops: Vec<Stop> = mesh.pids_of(stall.lab).map(|pid| stopper.stop(pid)).collect();
        clock.sleep_until(stall.during.end).await;
    });
    futures::future::join_all(stalling).await;
}

/// Kills those victims that run on this machine, and returns their names.
pub async fn kill_at(mesh: &LocalMesh, clock: Clock, time: Duration) -> Vec<String> {
    clock.sleep_until(time.saturating_sub(Duration::from_secs(1))).await;
    let mut victims = ["gateway-0-0", "regional-0-0", "leaf-0-0"].map(str::to_owned).to_vec();
    if mesh.plan.local_nodes().any(|node| matches!(node.duty, Duty::Directory { .. })) {
        victims.extend(mesh.directory_leader().await);
    }
    clock.sleep_until(time).await;
    victims.retain(|victim| mesh.signal(victim, Signal::KILL));
    victims
}
