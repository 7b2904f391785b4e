//! Stalls, kills and cuts, applied to the nodes on this machine.

use std::ops::Range;
use std::time::Duration;

use net::wan::{Cut, Faults};
use rustix::process::Signal;

use super::workload::{Schedule, Stall, Workload};
use crate::checker::LabFaults;
use crate::load::Clock;
use crate::mesh::{Duty, LocalMesh, Plan, Stop, Stopper};

/// Each lab that a fault of the run touches, what befalls it, and when. A lab that is killed is
/// listed until the end, since only its own machine sees when it is back.
pub fn of_labs(
    plan: &Plan,
    workload: &Workload,
    schedule: &Schedule,
) -> Vec<(usize, &'static str, Range<Duration>)> {
    let stalls = schedule.stalls.iter().map(|stall| (stall.lab, "stalled", stall.during.clone()));
    let mut faults = Vec::from_iter(stalls);
    if let Some(time) = workload.kill_time() {
        faults.extend(schedule.killed_labs.iter().map(|&lab| (lab, "killed", time..Duration::MAX)));
    }
    if let Some((region, during)) = workload.cut() {
        let labs = (0..plan.labs.len()).filter(|&lab| plan.nodes_of(lab)[0].region == region);
        faults.extend(labs.map(|lab| (lab, "cut off", during.clone())));
    }
    faults
}

/// The same, for judging batches.
pub fn excuses(plan: &Plan, workload: &Workload, schedule: &Schedule) -> LabFaults {
    let mut excuses = LabFaults::default();
    for (lab, _, during) in of_labs(plan, workload, schedule) {
        excuses.insert(lab, during);
    }
    excuses
}

/// Cuts the workload's region off on the simulator, and heals it. A real network is cut from outside.
pub async fn cut_region(mesh: &LocalMesh, workload: &Workload, clock: Clock) -> net::Result<()> {
    let Some((region, during)) = workload.cut().filter(|_| !mesh.plan.options.real_network) else {
        return Ok(());
    };
    let side = |is_inside: bool| {
        let nodes = mesh.plan.nodes.iter().filter(|node| (node.region == region) == is_inside);
        Vec::from_iter(nodes.map(|node| node.name.clone()))
    };
    let cuts = [true, false].map(|inside| Cut { from: side(inside), to: side(!inside) }).to_vec();
    clock.sleep_until(during.start).await;
    Faults { cuts, ..Faults::default() }.save(&mesh.folder.faults())?;
    clock.sleep_until(during.end).await;
    Faults::default().save(&mesh.folder.faults())
}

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
pub async fn kill_at(
    mesh: &LocalMesh,
    clock: Clock,
    time: Duration,
    region: Option<u32>,
) -> Vec<String> {
    if let Some(region) = region {
        clock.sleep_until(time).await;
        let inside = mesh.plan.nodes.iter().filter(|node| node.region == region);
        let tiers = inside.filter(|node| !matches!(node.duty, Duty::Lab { .. }));
        return tiers
            .map(|node| node.name.clone())
            .filter(|name| mesh.signal(name, Signal::KILL))
            .collect();
    }
    clock.sleep_until(time.saturating_sub(Duration::from_secs(1))).await;
    let mut victims = ["gateway-0-0", "regional-0-0", "leaf-0-0"].map(str::to_owned).to_vec();
    if mesh.plan.local_nodes().any(|node| matches!(node.duty, Duty::Directory { .. })) {
        victims.extend(mesh.directory_leader().await);
    }
    clock.sleep_until(time).await;
    victims.retain(|victim| mesh.signal(victim, Signal::KILL));
    victims
}
