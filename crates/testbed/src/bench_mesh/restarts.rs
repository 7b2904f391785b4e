//! Labs that are killed during a step and started again. Each counts as healthy 5 s after it is back.
//!
//! Only a lab's own machine sees when that is. So the researchers excuse these labs and keep a note of
//! each batch, and the batches are judged again when the shares are joined.

use std::time::Duration;

use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::Workload;
use super::coverage::Covered;
use super::tally::BatchTally;
use crate::checker::RECOVERY;
use crate::load::Clock;
use crate::mesh::{LaunchError, Mesh};

/// For how long a killed lab stays down.
const DOWN: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// Its place among the labs.
    pub lab: usize,
    pub spectra: u64,
    /// From the kill until its `/healthz` answered 200, if it did before the step ended.
    pub back_after_ms: Option<u64>,
}

/// A measured batch that was sent after the kill.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AfterKill {
    pub second: u64,
    pub sent_ms: u64,
    pub spectra: u64,
    /// With the killed labs excused.
    pub is_good: bool,
    /// The killed labs that its answer lacked, if one came in time.
    pub lacked: Option<Vec<usize>>,
}

/// Kills those of `labs` that are on this machine, starts them again, and watches until they are back.
pub async fn kill_and_restart(
    mesh: &mut Mesh,
    labs: &[usize],
    workload: &Workload,
    clock: Clock,
) -> Result<Vec<Restart>, LaunchError> {
    let nodes_here = |lab: usize| {
        let nodes = mesh.plan.nodes_of(lab).iter().filter(|node| mesh.plan.is_local(node));
        Vec::from_iter(nodes.map(|node| node.name.clone()))
    };
    let nodes = Vec::from_iter(labs.iter().flat_map(|&lab| nodes_here(lab)));
    let Some(killed_at) = workload.kill_time().filter(|_| !nodes.is_empty()) else {
        return Ok(Vec::new());
    };
    clock.sleep_until(killed_at).await;
    nodes.iter().for_each(|node| _ = mesh.signal(node, Signal::KILL));
    clock.sleep_until(killed_at + DOWN).await;
    mesh.restart_all(&nodes)?;

    let mesh = &*mesh;
    let watch = async |&lab: &usize| {
        let url = format!("{}/healthz", mesh.node(&mesh.plan.labs[lab].name)?.status_url.as_ref()?);
        let mut back_after_ms = None;
        while back_after_ms.is_none() && clock.now() < workload.measured().end {
            tokio::time::sleep(PERIOD).await;
            if mesh.http.get(&url, "", 10 * PERIOD).await.is_ok_and(|reply| reply.status == 200) {
                back_after_ms = Some((clock.now() - killed_at).as_millis() as u64);
            }
        }
        let spectra = mesh.plan.labs[lab].collection.prefilled_spectra;
        Some(Restart { lab, spectra, back_after_ms })
    };
    Ok(futures::future::join_all(labs.iter().map(watch)).await.into_iter().flatten().collect())
}

/// Holds the batches to the labs that were back. One that never came back is taken to be so from
/// when it was started, or it would be excused for good.
pub fn judge_again(tally: &mut BatchTally, restarts: &[Restart], killed_at: Duration) {
    let healthy_from = |restart: &Restart| {
        killed_at + restart.back_after_ms.map_or(DOWN, Duration::from_millis) + RECOVERY
    };
    for batch in std::mem::take(&mut tally.after_kill) {
        let sent = Duration::from_millis(batch.sent_ms);
        let healthy = restarts.iter().filter(|restart| healthy_from(restart) <= sent);
        let is_covered = |restart: &&Restart| {
            batch.lacked.as_ref().is_some_and(|lacked| !lacked.contains(&restart.lab))
        };
        let covered = healthy.clone().filter(is_covered).count() as u64;
        let healthy = healthy.count() as u64;
        tally.coverage.add_pairs(batch.second, Covered { healthy, covered });
        if batch.is_good && covered < healthy {
            tally.take_back(batch.second, batch.spectra, "a restarted lab was missing");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lab 7 is killed at 10 s. Each batch is given by when it was sent and what it lacked.
    fn not_good(back_after_ms: Option<u64>, batches: &[(u64, &[usize])]) -> u64 {
        let mut tally = BatchTally::default();
        for &(sent_ms, lacked) in batches {
            tally.count(0, 5, None);
            let lacked = Some(lacked.to_vec());
            tally.after_kill.push(AfterKill {
                second: 0,
                sent_ms,
                spectra: 5,
                is_good: true,
                lacked,
            });
        }
        let restart = Restart { lab: 7, spectra: 0, back_after_ms };
        judge_again(&mut tally, &[restart], Duration::from_secs(10));
        assert_eq!(tally.good_spectra, 5 * tally.good[&0]);
        assert_eq!(tally.good[&0] + tally.not_good(), batches.len() as u64);
        tally.not_good()
    }

    #[test]
    fn a_restarted_lab_is_excused_until_five_seconds_after_it_is_back() {
        assert_eq!(not_good(Some(20_000), &[(34_999, &[7]), (35_000, &[])]), 0);
        assert_eq!(not_good(Some(20_000), &[(34_999, &[7]), (35_000, &[7])]), 1);
        assert_eq!(not_good(None, &[(16_000, &[7]), (17_000, &[7]), (90_000, &[7])]), 2);
    }
}
