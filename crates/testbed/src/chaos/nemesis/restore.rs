//! Puts every directory replica back from a backup, so that the labs must record again what it
//! lost.
//!
//! The faults of labs go on meanwhile, those of their disks too. Besides, one lab of one node and
//! one of several lose a disk at the very moment of each restore, and departed labs start again.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Nemesis;
use crate::chaos::disks;
use crate::chaos::history::{Blow, Restore};
use crate::chaos::schedule::{Fault, Harm, Reach, Track};
use crate::chaos::stage::Lab;
use crate::mesh::Duty;

/// The time from a backup to the return to it, in milliseconds. It outlasts the 10 s of the
/// freshness promise, so that an answer from the backup is a stale one.
const BACKUP_AGE_MS: std::ops::Range<u64> = 11_000..25_000;

impl<'a> Nemesis<'a> {
    pub async fn restore_directory(&self, seed: u64, until: Duration) -> Result<()> {
        let (stage, mut random) = (self.stage, ChaCha8Rng::seed_from_u64(!seed));
        let nodes = stage.mesh.plan.nodes.iter();
        let replicas = nodes.filter(|node| matches!(node.duty, Duty::Directory { .. }));
        let replicas: Vec<_> = replicas.map(|node| node.name.clone()).collect();
        let mut for_labs = random.clone();
        for_labs.set_stream(1);
        // The first comes early enough for a short run.
        let mut after = Duration::from_millis(BACKUP_AGE_MS.start);
        while stage.now() + after < until {
            let turn = self.directory_turn.lock().await;
            let backup_begun = stage.now();
            self.copy_replicas(&replicas, false).await?;
            drop(turn);
            let (labs, ()) = tokio::join!(self.back_up_two_labs(&mut for_labs), sleep(after));

            let turn = self.directory_turn.lock().await;
            let lasts = Duration::from_millis(random.random_range(50..3_000));
            let fault = Fault { after, harm: Harm::Restore, reach: Reach::All, lasts, seed };
            let of_directory = async {
                let _turn = turn;
                self.return_to_backup(&replicas, backup_begun, fault).await
            };
            let of_labs = labs?.into_iter().map(|lab| self.strike_lab(lab, draw(&mut for_labs)));
            let (has_recovered, labs) = tokio::try_join!(of_directory, try_join_all(of_labs))?;
            if !has_recovered || labs.contains(&false) {
                break;
            }
            after = Duration::from_millis(random.random_range(BACKUP_AGE_MS));
        }
        Ok(())
    }

    /// Chooses a lab of one node and a lab of several, among those that have no fault just now.
    async fn back_up_two_labs(&self, random: &mut ChaCha8Rng) -> Result<Vec<&'a Lab>> {
        let chosen = [true, false].into_iter().filter_map(|is_alone| {
            let labs = self.stage.labs.iter().filter(|lab| (lab.nodes.len() == 1) == is_alone);
            labs.filter_map(|lab| Some((lab, lab.turn.try_lock().ok()?))).choose(random)
        });
        let backups = Vec::from_iter(chosen)
            .into_iter()
            .map(async |(lab, _turn)| self.back_up(&lab.nodes[0], true).await.map(|_| lab));
        try_join_all(backups).await
    }

    /// Returns whether the directory recovered.
    async fn return_to_backup(
        &self,
        replicas: &[String],
        backup_begun: Duration,
        fault: Fault,
    ) -> Result<bool> {
        let (stage, start) = (self.stage, self.stage.now());
        stage.note(format_args!("the directory: {:?} for {:?}", fault.harm, fault.lasts));
        self.kill(replicas).await;
        self.copy_replicas(replicas, true).await?;
        // As docs/design/directory.md asks: later backups belong to a history that has been given
        // up.
        self.backups.borrow_mut().retain(|node, _| !replicas.contains(node));
        sleep(fault.lasts).await;
        let place = stage.history().restores.len();
        let (down, confirmed) = (start..stage.now(), Default::default());
        stage.history().restores.push(Restore { backup_begun, down, confirmed, recovered: None });
        self.restart(replicas).await?;

        let (end, admin) = (stage.now(), stage.mesh.directory()?);
        self.restart(&self.departed_nodes()).await?;
        let recovery = stage
            .eventually(async || {
                for node in replicas {
                    stage.complaint_of(node).await.map_or(Ok(()), Err)?;
                }
                let roster = admin.roster().await.map_err(|error| error.to_string())?;
                let confirmed = &mut stage.history().restores[place].confirmed;
                for lab in roster.labs.iter().filter(|lab| lab.is_confirmed) {
                    confirmed.entry(lab.name.clone()).or_insert(stage.now());
                }
                let mut names = stage.labs.iter().map(|lab| &lab.listed.name);
                if let Some(lab) = names.find(|&lab| !confirmed.contains_key(lab)) {
                    return Err(format!("{lab} has not confirmed its records"));
                }
                roster.loss_reported_by.map(drop).ok_or("nobody has told the administrator".into())
            })
            .await;
        match &recovery {
            Ok(()) => {
                stage.note(format_args!("the directory: recovered in {:.3?}", stage.now() - end))
            }
            Err(lack) => stage.fail(format!("no recovery from the restore at {start:.3?}: {lack}")),
        }
        stage.history().restores[place].recovered = recovery.is_ok().then(|| stage.now());
        stage.history().blows.push(Blow {
            track: Track::Directory,
            fault,
            victims: replicas.to_vec(),
            lab: None,
            is_outage: true,
            during: start..end,
            recovery: recovery.is_ok().then(|| stage.now() - end),
        });
        Ok(recovery.is_ok())
    }

    /// The nodes of the labs whose departure has been confirmed.
    fn departed_nodes(&self) -> Vec<String> {
        let history = self.stage.history();
        let confirmed = history.removals.iter().filter(|removal| !removal.commands.is_empty());
        let labs = confirmed.filter_map(|removal| removal.subject.departing_lab());
        labs.flat_map(|lab| self.stage.mesh.plan.nodes_of(lab))
            .map(|node| node.name.clone())
            .collect()
    }

    async fn copy_replicas(&self, replicas: &[String], is_restore: bool) -> Result<()> {
        for node in replicas {
            let (data, backup) = self.data_and_backup(node);
            let backup = backup.with_extension("with-the-others");
            let (from, to) = if is_restore { (backup, data) } else { (data, backup) };
            spawn_blocking(move || disks::copy(&from, &to)).await??;
        }
        Ok(())
    }
}

/// What befalls a lab as the directory is restored.
fn draw(random: &mut ChaCha8Rng) -> Fault {
    Fault {
        after: Duration::ZERO,
        harm: if random.random_bool(0.75) {
            Harm::OldDisk { fresh: false }
        } else {
            Harm::EmptyDisk
        },
        reach: if random.random() { Reach::All } else { Reach::One },
        lasts: Duration::from_millis(random.random_range(50..3_000)),
        seed: random.random(),
    }
}
