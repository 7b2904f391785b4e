//! Deals the schedule's faults to real processes, and times their recovery.

mod restore;
mod slowness;
mod spoiling;
mod staged;

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use api::NodeRole;
use net::wan::{Cut, Faults, Reset};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::history::Blow;
use super::schedule::{Apart, Direction, Fault, Harm, LAB_TRACKS, Reach, Track};
use super::stage::{Lab, Stage};
use super::{curators, losses, withdrawals};
use crate::checker::Outcome;
use crate::mesh::Duty;

/// A lab with replicas mends itself. Its operator looks only if that has not happened by now.
const SELF_REPAIR: Duration = Duration::from_secs(15);
const HICCUP: Duration = Duration::from_millis(200);
const BETWEEN_HICCUPS: Duration = Duration::from_secs(1);

pub struct Nemesis<'a> {
    stage: &'a Stage,
    network: Mutex<Faults>,
    /// When each node's last backup was begun.
    backups: RefCell<HashMap<String, Duration>>,
    /// Held from a fault of the directory's until its recovery.
    directory_turn: Mutex<()>,
}

/// Whom a fault concerns.
struct Target<'a> {
    lab: Option<&'a Lab>,
    /// The victims, then the rest of their group.
    group: Vec<String>,
    victims: usize,
}

impl<'a> Nemesis<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        let (network, backups, directory_turn) = Default::default();
        Self { stage, network, backups, directory_turn }
    }

    /// Ends with the track's victims recovered, or with a failure on record.
    pub async fn follow(&self, track: Track, seed: u64, until: Duration) -> Result<()> {
        for mut fault in track.faults(seed) {
            sleep(fault.after).await;
            let _directory_turn = match track {
                Track::Directory => Some(self.directory_turn.lock().await),
                _ => None,
            };
            let Some(left) = until.checked_sub(self.stage.now()) else { break };
            fault.lasts = fault.lasts.min(left);
            let mut random = ChaCha8Rng::seed_from_u64(fault.seed);
            let Some(target) = self.aim(track, &fault, &mut random).await else { break };
            if !self.strike(track, fault, &target, &mut random).await? {
                break;
            }
        }
        Ok(())
    }

    /// Deals a lab a fault that is on no track's schedule. Returns whether it recovered.
    async fn strike_lab(&self, lab: &'a Lab, fault: Fault) -> Result<bool> {
        let (mut group, mut random) = (lab.nodes.clone(), ChaCha8Rng::seed_from_u64(fault.seed));
        // The first node is the one that is backed up with the directory.
        if !fault.harm.spoils_disk() {
            group.shuffle(&mut random);
        }
        let victims = if fault.reach == Reach::All { group.len() } else { 1 };
        let target = Target { lab: Some(lab), group, victims };
        self.strike(Track::Labs(lab.place % LAB_TRACKS), fault, &target, &mut random).await
    }

    /// Holds up an aggregator just long enough to be hedged, and a lab a little longer, so that both
    /// replies reach a batch that is still open. These are not counted, and excuse nothing.
    pub async fn hiccup(&self, seed: u64, until: Duration) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut held = |role: NodeRole| {
            let nodes = self.stage.mesh.file.nodes.iter().filter(|node| node.role == role);
            let node = Vec::from_iter(nodes.choose(&mut random).map(|node| node.name.clone()));
            cuts(&node, &["*".to_owned()], Direction::Outward)
        };
        while self.stage.now() < until {
            let (lab, aggregator) = (held(NodeRole::Lab), held(NodeRole::Aggregator));
            let both = async {
                self.cut_during(aggregator, sleep(HICCUP)).await?;
                sleep(HICCUP / 2).await;
                anyhow::Ok(())
            };
            self.cut_during(lab, both).await??;
            sleep(BETWEEN_HICCUPS).await;
        }
        Ok(())
    }

    async fn aim(
        &self,
        track: Track,
        fault: &Fault,
        random: &mut ChaCha8Rng,
    ) -> Option<Target<'a>> {
        let lab = match track {
            Track::Labs(first) => {
                Some(self.stage.labs.iter().skip(first).step_by(LAB_TRACKS).choose(random)?)
            }
            _ => None,
        };
        let nodes =
            self.stage.mesh.plan.nodes.iter().filter(|node| node.duty.name() == track.role());
        let mut group = lab
            .map_or_else(|| nodes.map(|node| node.name.clone()).collect(), |lab| lab.nodes.clone());
        group.shuffle(random);
        if fault.reach == Reach::Leader || fault.harm == Harm::Amnesia {
            let leader = self.stage.mesh.directory_leader().await;
            group.sort_by_key(|node| Some(node) != leader.as_ref());
        }
        let victims = match fault.reach {
            Reach::One | Reach::Leader => 1,
            Reach::Majority => group.len() / 2 + 1,
            Reach::All => group.len(),
        };
        Some(Target { lab, group, victims })
    }

    /// Returns whether the victims recovered.
    async fn strike(
        &self,
        track: Track,
        fault: Fault,
        target: &Target<'a>,
        random: &mut ChaCha8Rng,
    ) -> Result<bool> {
        let (stage, victims) = (self.stage, &target.group[..target.victims]);
        let _lab_turn = match target.lab {
            Some(lab) => Some(lab.turn.lock().await),
            None => None,
        };
        // What was acknowledged before this is on the disk that the victim comes back with.
        let intact_until = match fault.harm {
            Harm::OldDisk { fresh } => self.back_up(&victims[0], fresh).await?,
            Harm::EmptyDisk | Harm::CorruptDisk => Duration::ZERO,
            _ => Duration::MAX,
        };
        let (start, name) = (stage.now(), victims.join(" and "));
        stage.note(format_args!("{name}: {:?} for {:?}", fault.harm, fault.lasts));
        self.inflict(&fault, target, random).await?;

        let mut end = stage.now();
        stage.note(format_args!("{name}: let go"));
        let mut has_lost = false;
        let recovery = stage
            .eventually(async || {
                if let Some(lab) = target.lab {
                    has_lost = has_lost || self.look_for_loss(lab, start, intact_until).await?;
                    let is_alone = lab.nodes.len() == 1;
                    let safe_until = if is_alone { intact_until } else { Duration::MAX };
                    if (is_alone || stage.now() > end + SELF_REPAIR)
                        && curators::operate(stage, lab, safe_until).await > 0
                    {
                        end = stage.now();
                    }
                    if has_lost && lab.in_doubt_since.get().is_some() {
                        losses::repeat_forgotten(stage, lab).await?;
                        lab.in_doubt_since.set(None);
                        end = stage.now();
                    }
                }
                self.check_recovery(track, target, end).await
            })
            .await;
        match &recovery {
            Ok(()) => stage.note(format_args!("{name}: recovered in {:.3?}", stage.now() - end)),
            Err(lack) => stage
                .fail(format!("no recovery from {} of {name} at {start:.3?}: {lack}", fault.harm)),
        }
        let took = stage.now() - end;
        if let Some(lab) = target.lab.filter(|_| recovery.is_ok())
            && fault.harm.stops_process()
            && fault.harm != Harm::Pause
        {
            for node in victims {
                withdrawals::check_returned(stage, lab, node, start).await;
            }
        }
        stage.history().blows.push(Blow {
            track,
            fault,
            victims: victims.to_vec(),
            lab: target.lab.map(|lab| lab.place),
            is_outage: target.victims == target.group.len() || fault.reach == Reach::Majority,
            during: start..end,
            recovery: recovery.is_ok().then_some(took),
        });
        Ok(recovery.is_ok())
    }

    async fn inflict(
        &self,
        fault: &Fault,
        target: &Target<'a>,
        random: &mut ChaCha8Rng,
    ) -> Result<()> {
        let victims = &target.group[..target.victims];
        match fault.harm {
            Harm::Pause => {
                self.signal(victims, Signal::STOP).await;
                sleep(fault.lasts).await;
                self.signal(victims, Signal::CONT).await;
            }
            Harm::Cut(direction, apart) => {
                let cuts = cuts(victims, &self.others(apart, random), direction);
                self.cut_during(cuts, sleep(fault.lasts)).await?;
            }
            Harm::Reset => {
                let nodes = victims.to_vec();
                let reset = Reset { number: random.random(), nodes };
                self.change_network(|network| network.resets.push(reset)).await?;
            }
            Harm::SlowCpu => self.slow_cpu(victims, fault.lasts, random).await,
            Harm::SlowLink => self.slow_link(victims, fault.lasts, random).await?,
            Harm::CrashLoop => {
                for _ in 0..4 {
                    self.restart(victims).await?;
                    sleep(fault.lasts.mul_f64(random.random::<f64>().powi(3) / 4.0)).await;
                }
                self.restart(victims).await?;
            }
            Harm::Restore => unreachable!("it is on no track's schedule"),
            Harm::InTurns => self.run_in_turns(target, fault.lasts).await?,
            Harm::Amnesia => self.tempt_to_forget(target, fault.lasts).await?,
            Harm::Kill | Harm::OldDisk { .. } | Harm::EmptyDisk | Harm::CorruptDisk => {
                self.kill(victims).await;
                let lost_ledger = self.spoil_disk(&victims[0], fault.harm, random.random()).await?;
                if let Some(lab) = target.lab.filter(|lab| lost_ledger && lab.nodes.len() == 1) {
                    lab.in_doubt_since.set(Some(self.stage.now() + fault.lasts));
                }
                if let Some(lab) = target.lab.filter(|_| fault.harm == Harm::CorruptDisk) {
                    lab.was_corrupted.set(true);
                }
                sleep(fault.lasts).await;
                self.restart(victims).await?;
            }
        }
        Ok(())
    }

    /// The group is the leader, the follower that will forget, and then the followers that lag.
    async fn tempt_to_forget(&self, target: &Target<'a>, lasts: Duration) -> Result<()> {
        let everyone = ["*".to_owned()];
        let (up_to_date, lagging) = target.group.split_at(target.victims);
        let (forgetful, cut_off) = up_to_date.split_last().expect("a majority is not empty");
        let forgetful = std::slice::from_ref(forgetful);
        let lag = async {
            self.back_up(&forgetful[0], true).await?;
            self.kill(forgetful).await;
            self.spoil_disk(&forgetful[0], Harm::Amnesia, 0).await.map(drop)
        };
        self.cut_during(cuts(lagging, &everyone, Direction::Both), lag).await??;
        let relapse = async {
            self.restart(forgetful).await?;
            sleep(lasts).await;
            Ok(())
        };
        self.cut_during(cuts(cut_off, &everyone, Direction::Both), relapse).await?
    }

    /// Every node of the group is healthy, and searches show it.
    async fn check_recovery(
        &self,
        track: Track,
        target: &Target<'a>,
        since: Duration,
    ) -> Result<(), String> {
        for node in &target.group {
            self.stage.complaint_of(node).await.map_or(Ok(()), Err)?;
        }
        let history = self.stage.history();
        let recent =
            history.searches.iter().rev().take_while(|(_, search)| search.finished >= since);
        let serves = recent.filter(|(_, search)| search.sent >= since).any(|(gateway, search)| {
            let Outcome::Answer(answer) = &search.outcome else { return false };
            match target.lab {
                Some(lab) => answer.coverage.covered.contains_key(&lab.listed.name),
                None => track != Track::Gateways || *gateway == target.group[0],
            }
        });
        if serves { Ok(()) } else { Err("it says it is healthy, but no answer shows it".into()) }
    }

    fn others(&self, apart: Apart, random: &mut ChaCha8Rng) -> Vec<String> {
        let nodes = &self.stage.mesh.plan.nodes;
        let chosen: Vec<_> = match apart {
            Apart::Everyone => nodes.iter().collect(),
            Apart::Directory => {
                nodes.iter().filter(|node| matches!(node.duty, Duty::Directory { .. })).collect()
            }
            Apart::Half => nodes.choose_multiple(random, nodes.len() / 2).collect(),
        };
        chosen.into_iter().map(|node| node.name.clone()).collect()
    }

    async fn cut_during<T>(&self, cuts: Vec<Cut>, work: impl Future<Output = T>) -> Result<T> {
        self.change_network(|network| network.cuts.extend(cuts.iter().cloned())).await?;
        let outcome = work.await;
        self.change_network(|network| network.cuts.retain(|cut| !cuts.contains(cut))).await?;
        Ok(outcome)
    }

    async fn change_network(&self, change: impl FnOnce(&mut Faults)) -> Result<()> {
        let mut network = self.network.lock().await;
        change(&mut network);
        let (faults, file) = (network.clone(), self.stage.mesh.folder.faults());
        Ok(spawn_blocking(move || faults.save(&file)).await??)
    }

    async fn signal(&self, nodes: &[String], signal: Signal) {
        let nodes = nodes.to_vec();
        self.stage
            .with_processes(move |mesh| nodes.iter().for_each(|node| _ = mesh.signal(node, signal)))
            .await;
    }

    async fn kill(&self, nodes: &[String]) {
        let nodes = nodes.to_vec();
        self.stage.with_processes(move |mesh| nodes.iter().for_each(|node| mesh.kill(node))).await;
    }

    async fn restart(&self, nodes: &[String]) -> Result<()> {
        let nodes = nodes.to_vec();
        Ok(self
            .stage
            .with_processes(move |mesh| nodes.iter().try_for_each(|node| mesh.restart(node)))
            .await?)
    }
}

fn cuts(victims: &[String], others: &[String], direction: Direction) -> Vec<Cut> {
    let cut = |from: &[String], to: &[String]| Cut { from: from.to_vec(), to: to.to_vec() };
    match direction {
        Direction::Both => vec![cut(victims, others), cut(others, victims)],
        Direction::Outward => vec![cut(victims, others)],
        Direction::Inward => vec![cut(others, victims)],
    }
}
