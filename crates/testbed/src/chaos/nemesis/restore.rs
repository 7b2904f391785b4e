//! Puts every directory replica back from a backup, so that the labs must record again what it
//! lost.
//!
//! A lab's own copy of its records is then the only one. So no lab's disk is spoilt from just
//! before the restore until every lab has confirmed its records. All other faults go on.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Nemesis;
use crate::chaos::disks;
use crate::chaos::history::Blow;
use crate::chaos::schedule::{Fault, Harm, Reach, Track};
use crate::chaos::stage::eventually;
use crate::mesh::Duty;

/// The time from a backup to the return to it, in milliseconds. It outlasts the 10 s of the
/// freshness promise, so that an answer from the backup is a stale one.
const BACKUP_AGE_MS: std::ops::Range<u64> = 11_000..25_000;

impl Nemesis<'_> {
    pub async fn restore_directory(&self, seed: u64, until: Duration) -> Result<()> {
        let (stage, mut random) = (self.stage, ChaCha8Rng::seed_from_u64(!seed));
        let nodes = stage.mesh.plan.nodes.iter();
        let replicas = nodes.filter(|node| matches!(node.duty, Duty::Directory { .. }));
        let replicas: Vec<_> = replicas.map(|node| node.name.clone()).collect();
        // The first comes early enough for a short run.
        let mut after = Duration::from_millis(BACKUP_AGE_MS.start);
        while stage.now() + after < until {
            let turn = self.directory_turn.lock().await;
            self.copy_replicas(&replicas, false).await?;
            drop(turn);
            sleep(after).await;

            let _labs_have_their_disks = self.lab_disks.write().await;
            let _turn = self.directory_turn.lock().await;
            let lasts = Duration::from_millis(random.random_range(50..3_000));
            let fault = Fault { after, harm: Harm::Restore, reach: Reach::All, lasts, seed };
            if !self.return_to_backup(&replicas, fault).await? {
                break;
            }
            after = Duration::from_millis(random.random_range(BACKUP_AGE_MS));
        }
        Ok(())
    }

    /// Returns whether the directory recovered.
    async fn return_to_backup(&self, replicas: &[String], fault: Fault) -> Result<bool> {
        let (stage, start) = (self.stage, self.stage.now());
        stage.note(format_args!("the directory: {:?} for {:?}", fault.harm, fault.lasts));
        self.kill(replicas).await;
        self.copy_replicas(replicas, true).await?;
        // As docs/design/directory.md asks: later backups belong to a history that has been given
        // up.
        self.backups.borrow_mut().retain(|node, _| !replicas.contains(node));
        sleep(fault.lasts).await;
        self.restart(replicas).await?;

        let (end, admin) = (stage.now(), stage.mesh.directory()?);
        let recovery = eventually(async || {
            for node in replicas {
                stage.complaint_of(node).await.map_or(Ok(()), Err)?;
            }
            let roster = admin.roster().await.map_err(|error| error.to_string())?;
            if let Some(lab) = roster.labs.iter().find(|lab| !lab.is_confirmed) {
                return Err(format!("{} has not confirmed its records", lab.name));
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
