//! `spectramesh chaos`: a real mesh under search and deposit load, struck by seeded random faults.
//! What its clients sent and got is then checked against every promise.

mod access;
mod curators;
mod disks;
mod history;
mod losses;
mod nemesis;
mod removals;
mod researchers;
mod schedule;
mod stage;
mod verdict;
mod withdrawals;

use std::path::Path;
use std::time::Duration;

use api::{MAX_BATCH_SPECTRA, QuerySpectrum, SearchRequest};
use curators::CURATORS_PER_LAB;
use futures::future::{join_all, try_join_all};
use nemesis::Nemesis;
use removals::{DEPARTING_LABS, Subject};
use schedule::Track;
use stage::{HEALING_LIMIT, Stage};
pub use verdict::Report;

use crate::checker::Promise;
use crate::hostile_lab::{Attack, HostileLab};
use crate::mesh::{Mesh, MeshOptions};

/// Each lab's first deposit. It goes through HTTP like the others, so that it can be sent again.
const FIRST_DEPOSIT: u32 = 2000;

#[derive(Clone, Debug, clap::Args)]
pub struct ChaosOptions {
    /// Decides the faults, the spectra and the load.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// For how long faults keep coming. Healing and checking follow.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// The labs that get deposits and faults. Two more leave the mesh during the run.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..=500))]
    pub labs: u32,
    /// Nodes for each of a third of the labs; the others have one. [default: 2 or 3, by the seed]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=16))]
    pub lab_replicas: Option<u32>,
    /// 3 or 5.
    #[arg(long, default_value_t = 3)]
    pub directory_replicas: u32,
    /// The simulated network: `lan`, `global`, `measured`, or a profile's file.
    #[arg(long, default_value = "lan")]
    pub wan: String,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub batches_per_s: u32,
    /// How long after its deadline an answer's last byte may reach the client's socket.
    #[arg(long, default_value_t = 0)]
    pub deadline_slack_ms: u64,
    /// Overrides a setting in the nodes' configuration files, as for `up`.
    #[arg(long, value_name = "WHO.KEY=VALUE")]
    pub set: Vec<String>,
}

impl ChaosOptions {
    fn mesh(&self) -> MeshOptions {
        MeshOptions {
            labs: self.labs + DEPARTING_LABS,
            researchers: removals::RESEARCHERS as u32,
            wan: self.wan.clone(),
            seed: self.seed,
            network_faults: true,
            hot_labs: self.labs.div_ceil(3),
            hot_lab_replicas: self.lab_replicas.unwrap_or(2 + self.seed as u32 % 2),
            directory_replicas: self.directory_replicas,
            gateways_per_region: if self.wan == "lan" { 3 } else { 1 },
            set: self.set.clone(),
            ..MeshOptions::default()
        }
    }
}

/// Builds a new mesh in `dir`, and leaves the nodes' logs and its own, `chaos.log` and `lost.log`, there.
pub async fn run(options: &ChaosOptions, dir: &Path, binary: &Path) -> anyhow::Result<Report> {
    let is_new = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
    anyhow::ensure!(is_new, "{} is not empty; a run needs a mesh with no history", dir.display());
    let stage =
        Stage::new(Mesh::start(dir, &options.mesh(), binary).await?, DEPARTING_LABS as usize)?;
    let first_deposits =
        stage.all_labs().map(|lab| curators::deposit_new(&stage, lab, 0, FIRST_DEPOSIT));
    let filled = tokio::time::timeout(HEALING_LIMIT, join_all(first_deposits)).await;
    anyhow::ensure!(filled.is_ok(), "the mesh takes no deposits even without faults");
    let guarded_labs = access::chosen_labs(&stage);
    try_join_all(guarded_labs.iter().map(|lab| access::set_budget(&stage, lab))).await?;

    let run = Duration::from_secs(options.seconds);
    let removals = removals::prepare(&stage, options.seed, run).await?;
    let blocking_lab = access::blocks::chosen_lab(&stage);

    // Two more nodes of the last lab, for the whole run. Like hiccups, they excuse nothing.
    let hostile = |attack| HostileLab::start(&stage.mesh, stage.labs.len() - 1, attack);
    let (flood, liar) = (hostile(Attack::Flood)?, hostile(Attack::ImpossibleHits)?);

    let (nemesis, until) = (Nemesis::new(&stage), stage.now() + run);
    let faults = async {
        let tracks = Track::all().map(|track| nemesis.follow(track, options.seed, until));
        let leaving = removals.iter().filter(|(_, who)| matches!(who, Subject::LeavingLab { .. }));
        let cuts = leaving.map(|&(after, _)| nemesis.hide_departure(options.seed, after, until));
        let turns = blocking_lab.map(|lab| nemesis.keep_nodes_apart(lab, options.seed, until));
        let outcome = tokio::try_join!(
            try_join_all(tracks),
            nemesis.restore_directory(options.seed, until),
            try_join_all(cuts),
            try_join_all(turns),
        );
        stage.close();
        outcome
    };
    let curators = stage.labs.iter().flat_map(|lab| (0..CURATORS_PER_LAB).map(move |_| lab));
    let deposits =
        curators.zip(options.seed << 32..).map(|(lab, seed)| curators::curate(&stage, lab, seed));
    let withdrawals = stage.labs.iter().map(|lab| withdrawals::withdraw(&stage, lab, options.seed));
    let searches = researchers::search(&stage, options.seed, options.batches_per_s.into());
    let counts = stage.gateways.iter().map(|gateway| researchers::count_guesses(&stage, gateway));
    let policies = guarded_labs.iter().map(|lab| access::exercise(&stage, lab, options.seed));
    let blocks = blocking_lab.map(|lab| access::blocks::keep_blocking(&stage, lab, options.seed));
    let removals = removals.iter().map(|&(after, who)| removals::exercise(&stage, after, who));
    let users = losses::accepting_during(&stage, async {
        let changes =
            async { tokio::join!(join_all(policies), join_all(blocks), join_all(removals)) };
        Ok(tokio::join!(
            searches,
            join_all(counts),
            join_all(deposits),
            join_all(withdrawals),
            changes
        ))
    });
    tokio::try_join!(faults, nemesis.hiccup(options.seed, until), users)?;

    let (bytes, lies) = (flood.flood_bytes_to_leaves(), liar.forged_replies());
    stage.note(format_args!("hostile nodes sent leaves {bytes} bytes and {lies} forged replies"));
    drop((flood, liar));

    if let Err(lack) = losses::accepting_during(&stage, check_healing(&stage)).await {
        stage.fail(format!("the mesh did not heal: {lack}"));
    }
    access::check_final_policies(&stage).await;
    withdrawals::check_erased(&stage).await;
    stage.with_processes(|_| ()).await;
    let history = std::mem::take(&mut *stage.history());
    let labs: Vec<_> =
        stage.all_labs().map(|lab| (lab.listed.name.clone(), lab.nodes.len())).collect();
    drop(stage);
    let (seed, slack) = (options.seed, Duration::from_millis(options.deadline_slack_ms));
    let judging = tokio::task::spawn_blocking(move || verdict::judge(seed, history, &labs, slack));
    let report = judging.await?;
    std::fs::write(dir.join("lost.log"), &report.lost_batches)?;
    Ok(report)
}

/// Every member's node is healthy and lists what was acknowledged, and every gateway finds all of it.
async fn check_healing(stage: &Stage) -> Result<(), String> {
    let has_departed =
        |lab: &String| stage.departing_labs.iter().any(|one| one.listed.name == *lab);
    stage
        .eventually(async || {
            for lab in &stage.labs {
                curators::operate(stage, lab, Duration::MAX).await;
            }
            for node in &stage.mesh.file.nodes {
                if !node.lab.as_ref().is_some_and(has_departed) {
                    stage.complaint_of(&node.name).await.map_or(Ok(()), Err)?;
                }
            }
            Ok(())
        })
        .await?;

    let audits =
        stage.labs.iter().flat_map(|lab| (0..lab.nodes.len()).map(move |node| (lab, node)));
    join_all(audits.map(async |(lab, node)| {
        if let Err(detail) =
            stage.eventually(async || curators::audit(stage, lab, node).await).await
        {
            let detail = format!("at the end, of {}: {detail}", lab.nodes[node]);
            stage.history().violations.push(Promise::Saved.broken(detail));
        }
    }))
    .await;

    let mut files = stage.history().files.clone();
    files.retain(|file| !has_departed(&file.lab));
    let last_entries = files.iter().map(|file| file.content.entry(file.content.spectra() - 1));
    let spectra: Vec<_> =
        last_entries.map(|entry| QuerySpectrum::new(entry.peptide, entry.spectrum)).collect();
    let batches = spectra.chunks(MAX_BATCH_SPECTRA / 4);
    let turns = batches.len().max(stage.gateways.len());
    for (batch, gateway) in batches.cycle().zip(stage.gateways.iter().cycle()).take(turns) {
        stage
            .eventually(async || {
                let request = SearchRequest { spectra: batch.to_vec(), ..SearchRequest::default() };
                let coverage = researchers::send(stage, gateway, request, stage.now()).await;
                let covered =
                    coverage.map(|coverage| coverage.covered.values().sum::<u32>() as usize);
                if covered == Some(files.len()) {
                    return Ok(());
                }
                // These answers count towards the floor, so a quick series must not outweigh the run.
                tokio::time::sleep(Duration::from_millis(500)).await;
                Err(format!(
                    "{} gives no complete answer over all {} deposits",
                    gateway.name,
                    files.len()
                ))
            })
            .await?;
    }
    Ok(())
}
