//! Backs up the disks of single nodes, and spoils them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Nemesis;
use crate::chaos::disks;
use crate::chaos::losses::SpoiltLedger;
use crate::chaos::schedule::Harm;
use crate::chaos::stage::Lab;

/// Lets deposits land between a backup and the return to it.
const BACKUP_AGE: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    pub(super) fn data_and_backup(&self, node: &str) -> (PathBuf, PathBuf) {
        let folder = &self.stage.mesh.folder;
        (folder.data(node), folder.path().join("backups").join(node))
    }

    /// Returns when the backup was begun.
    pub(super) async fn back_up(&self, node: &str, fresh: bool) -> Result<Duration> {
        if let Some(&begun) = self.backups.borrow().get(node).filter(|_| !fresh) {
            return Ok(begun);
        }
        let (begun, (data, backup)) = (self.stage.now(), self.data_and_backup(node));
        spawn_blocking(move || disks::copy(&data, &backup)).await??;
        self.backups.borrow_mut().insert(node.to_owned(), begun);
        sleep(BACKUP_AGE).await;
        Ok(begun)
    }

    /// Returns whether a lab's ledger would be among what it spoilt.
    pub(super) async fn spoil_disk(&self, node: &str, harm: Harm, seed: u64) -> Result<bool> {
        let (data, backup) = self.data_and_backup(node);
        let spoiling = spawn_blocking(move || match harm {
            Harm::OldDisk { .. } | Harm::Amnesia => disks::copy(&backup, &data).map(|()| None),
            Harm::EmptyDisk => disks::empty(&data).map(|()| None),
            Harm::CorruptDisk => {
                disks::corrupt(&data, &mut ChaCha8Rng::seed_from_u64(seed)).map(Some)
            }
            _ => Ok(None),
        });
        let Some(deeds) = spoiling.await?? else { return Ok(harm.spoils_disk()) };
        self.stage.note(format_args!("{node}: {}", deeds.join(", ")));
        Ok(deeds.iter().any(|deed| deed.starts_with("ledger")))
    }

    /// Finds out whether a lone node that has lost its ledger has read a restored directory, and puts
    /// such a loss on record. It fails until the node has read one or the other.
    pub(super) async fn look_for_loss(
        &self,
        lab: &Lab,
        crashed: Duration,
        intact_until: Duration,
    ) -> Result<bool, String> {
        let (stage, name) = (self.stage, &lab.listed.name);
        let Some(started) = lab.in_doubt_since.get() else { return Ok(false) };
        stage.curator(lab).list(0).await?;
        let ledger = SpoiltLedger { intact_until, down: crashed..started, reconciled: stage.now() };
        let Some(loss) = stage.history().loss_by(name, &ledger) else {
            lab.in_doubt_since.set(None);
            return Ok(false);
        };
        stage.note(format_args!("{name}: no record is left of {:.3?}", loss.forgotten));
        // Like the directory's, its backup may belong to a history that has been given up.
        self.backups.borrow_mut().remove(&lab.nodes[0]);
        stage.history().losses.push(loss);
        Ok(true)
    }
}
