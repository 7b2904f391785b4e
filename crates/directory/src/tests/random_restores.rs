//! Seeded restores, after which disks and replicas from every earlier history come back.
//!
//! Each fault begins in a healthy directory and leaves a majority of the disks good, or is a
//! restore. So the outcome does not depend on timing, even if crashes interrupt the recovery: every
//! replica either shows exactly the acknowledged deposits or asks to be emptied.
//! `DIRECTORY_SEEDS=10..60` runs other seeds.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::abandoned_disks::{kept_out, restart_all, restart_leader};
use super::cluster::*;
use super::random_faults::seeds;

const FAULTS_PER_SEED: usize = 16;
const CRASHES_PER_FAULT: usize = 6;

/// A copy of a disk, and the deposits that it holds.
type Backup = (Disk, Vec<u32>);

struct Trial {
    random: StdRng,
    cluster: Cluster,
    /// Those acknowledged since the last restore, after those that its backup held.
    deposits: Vec<u32>,
    deposits_ever: u32,
    backups: Vec<Backup>,
}

impl Trial {
    async fn deposit_some(&mut self) {
        let lab = self.cluster.lab(0);
        for _ in 0..self.random.random_range(0..4_u32).pow(2) {
            self.deposits_ever += 1;
            self.deposits.push(self.deposits_ever);
            assert_eq!(record(&lab, self.deposits_ever).await as usize, self.deposits.len());
        }
    }

    /// Of a stopped replica, so that the copy has all that the replica had read.
    async fn back_up(&mut self) {
        let slot = self.random.random_range(self.cluster.slots());
        self.check(slot).await;
        self.cluster.kill(slot).await;
        self.backups.push((self.cluster.copy_disk(slot), self.deposits.clone()));
        self.cluster.boot(slot).await;
        self.cluster.healed().await;
    }

    async fn check(&self, slot: usize) {
        assert_ledger(&self.cluster.lab_through(&[slot]), self.deposits.clone()).await;
    }

    fn any_backup(&mut self) -> Backup {
        self.backups.choose(&mut self.random).unwrap().clone()
    }

    /// A minority of the slots, and the rest.
    fn split(&mut self) -> (Vec<usize>, Vec<usize>) {
        let mut slots: Vec<_> = self.cluster.slots().collect();
        slots.shuffle(&mut self.random);
        let rest = slots.split_off(self.random.random_range(1..=slots.len() / 2));
        (slots, rest)
    }

    async fn restore(&mut self) {
        let (disk, deposits) = self.any_backup();
        restart_all(&mut self.cluster, Some(&disk)).await;
        self.deposits = deposits;
    }

    /// The replicas that are given up go on running, and come back. Returns them.
    async fn restore_without_some(&mut self) -> Vec<usize> {
        let ((disk, deposits), (given_up, rest)) = (self.any_backup(), self.split());
        self.cluster.isolate(&given_up);
        let restored: Vec<_> = rest.iter().map(|slot| (*slot, Some(&disk))).collect();
        self.cluster.restart(&restored).await;
        let admin = self.cluster.admin();
        persist(|| admin.force_recovery(given_up.clone())).await;
        self.deposits = deposits;
        for slot in rest {
            self.check(slot).await;
        }
        let serves = |slot: &usize| self.cluster.status(*slot).phase.is_serving();
        eventually("they miss the others", || (!given_up.iter().any(serves)).then_some(())).await;
        self.cluster.isolate(&[]);
        given_up
    }

    /// Any of the other replicas may restart too, which calls for a recovery. Returns the old ones.
    async fn bring_back_old_disks(&mut self) -> Vec<usize> {
        let (old, mut rest) = self.split();
        rest.truncate(self.random.random_range(0..=rest.len()));
        let disks: Vec<_> = old.iter().map(|_| self.any_backup().0).collect();
        let on_old_disks = old.iter().copied().zip(disks.iter().map(Some));
        let all: Vec<_> = on_old_disks.chain(rest.into_iter().map(|slot| (slot, None))).collect();
        self.cluster.restart(&all).await;
        old
    }

    /// Returns the slots that may be kept out afterwards.
    async fn fault(&mut self) -> Vec<usize> {
        match self.random.random_range(0..10) {
            0 | 1 => restart_leader(&mut self.cluster).await,
            2 => restart_all(&mut self.cluster, None).await,
            3 | 4 => self.restore().await,
            5 => return self.restore_without_some().await,
            _ => return self.bring_back_old_disks().await,
        }
        Vec::new()
    }

    /// As `fault`, but replicas go on crashing while they recover, and a deposit is under way.
    async fn interrupted_fault(&mut self) -> Vec<usize> {
        let suspects = match self.random.random_range(0..5) {
            0 | 1 => {
                let (disk, deposits) = self.any_backup();
                let all: Vec<_> = self.cluster.slots().map(|slot| (slot, Some(&disk))).collect();
                self.cluster.restart(&all).await;
                self.deposits = deposits;
                Vec::new()
            }
            2 => self.restore_without_some().await,
            _ => self.bring_back_old_disks().await,
        };
        self.deposits_ever += 1;
        self.deposits.push(self.deposits_ever);
        let lab = self.cluster.lab(0);
        let (number, ()) = tokio::join!(record(&lab, self.deposits_ever), self.crash_repeatedly());
        assert_eq!(number as usize, self.deposits.len());
        suspects
    }

    async fn crash_repeatedly(&mut self) {
        for _ in 0..CRASHES_PER_FAULT {
            sleep(Duration::from_millis(self.random.random_range(0..20_u64).pow(2))).await;
            let (few, most) = self.split();
            let slots = if self.random.random() { few } else { most };
            let on_own_disks: Vec<_> = slots.into_iter().map(|slot| (slot, None)).collect();
            self.cluster.restart(&on_own_disks).await;
        }
    }
}

async fn run(seed: u64, fault: impl AsyncFn(&mut Trial) -> Vec<usize>) {
    let mut random = StdRng::seed_from_u64(seed);
    let slots = if seed % 3 == 2 { 5 } else { 3 };
    let cluster = Cluster::start(slots, *[8, 30, 1000].choose(&mut random).unwrap()).await;
    let mut trial =
        Trial { random, cluster, deposits: Vec::new(), deposits_ever: 0, backups: Vec::new() };
    for _ in 0..FAULTS_PER_SEED {
        trial.back_up().await;
        let suspects = fault(&mut trial).await;
        trial.deposit_some().await;
        let out = kept_out(&trial.cluster).await;
        assert!(out.iter().all(|slot| suspects.contains(slot)), "seed {seed}: {out:?} are out");
        for slot in trial.cluster.slots() {
            if out.contains(&slot) {
                trial.cluster.restart(&[(slot, Some(&Disk::default()))]).await;
            }
            trial.check(slot).await;
        }
    }
    println!("seed {seed}: {slots} replicas, {} deposits", trial.deposits_ever);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_disk_from_before_a_restore_changes_what_was_acknowledged_since() {
    for some in seeds().chunks(12) {
        futures::future::join_all(some.iter().map(|seed| run(*seed, Trial::fault))).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crashes_in_the_middle_of_a_recovery_lose_nothing_and_need_no_operator() {
    for some in seeds().chunks(12) {
        futures::future::join_all(some.iter().map(|seed| run(*seed, Trial::interrupted_fault)))
            .await;
    }
}
