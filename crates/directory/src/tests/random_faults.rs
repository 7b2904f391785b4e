//! Seeded kills, cuts, and old, empty and damaged disks, while labs deposit and read.
//!
//! `DIRECTORY_SEEDS=10..60` runs other seeds. A seed fixes the faults drawn, not the interleaving.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;

use super::cluster::*;
use crate::*;

const FAULTS_PER_SEED: usize = 40;
const LABS: u32 = 3;

/// Each deposit is retried until it is acknowledged, so the n-th must get number n, and every
/// read must show exactly those acknowledged so far.
async fn deposit_until_stopped(lab: DirectoryClient, stop: watch::Receiver<bool>) -> u32 {
    let mut count = 0;
    while !*stop.borrow() {
        count += 1;
        assert_eq!(record(&lab, count).await, count, "a deposit was lost");
        assert_eq!(persist(|| lab.ledger(count)).await.count, count, "a read was stale");
        sleep(Duration::from_millis(10)).await;
    }
    count
}

/// With `witnesses`, a replica may also go back to an earlier machine, and stays down more often.
async fn run(seed: u64, witnesses: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let slots = if seed % 3 == 2 { 5 } else { 3 };
    let mut cluster = Cluster::start(slots, 50).await;
    let mut further = witnesses.then(|| StdRng::seed_from_u64(!seed));
    if witnesses {
        cluster.give_witnesses().await;
    }
    let admin = cluster.admin();
    persist(|| admin.add_labs((0..LABS).map(new_lab).collect())).await;
    let stop = watch::Sender::new(false);
    let depositor = |id| tokio::spawn(deposit_until_stopped(cluster.lab(id), stop.subscribe()));
    let depositors: Vec<_> = (0..LABS).map(depositor).collect();

    let mut old_disks = vec![vec![Disk::default()]; slots];
    let mut unrepaired = BTreeSet::new();
    for fault in 1..=FAULTS_PER_SEED {
        unrepaired.retain(|slot| !cluster.status(*slot).phase.is_serving());
        let slot = random.random_range(0..slots);
        let (action, mut disk) =
            (random.random_range(0..10), old_disks[slot].choose(&mut random).unwrap().clone());
        let (damaged_at, pause) = (random.random::<u32>() as usize, random.random_range(0..10));
        old_disks[slot].push(cluster.copy_disk(slot));
        let mut is_left_down = false;
        if let Some(random) = &mut further {
            is_left_down = random.random_bool(0.7);
            if random.random_bool(0.15) {
                cluster.machines[slot] = random.random_range(1..4);
            }
        }
        match action {
            3 if is_left_down => {
                for each in 0..slots {
                    cluster.kill(each).await;
                }
                for each in (0..slots).filter(|each| *each != slot) {
                    cluster.boot(each).await;
                }
                // Long enough for them to go on without it, or to be in the middle of that.
                sleep(Duration::from_millis(2900)).await;
            }
            0 => cluster.kill(slot).await,
            1 => cluster.isolate(&[slot]),
            2 => cluster.isolate(&[]),
            3 => {
                for each in 0..slots {
                    cluster.kill(each).await;
                }
                boot_all(&mut cluster, slots).await;
            }
            _ => {
                cluster.kill(slot).await;
                let stays_a_minority = unrepaired.contains(&slot) || unrepaired.len() < slots / 2;
                if action >= 6 && stays_a_minority {
                    if let (9, Some(bytes)) = (action, disk.0.values_mut().last()) {
                        let at = damaged_at % bytes.len();
                        bytes[at] ^= 0x40;
                    }
                    cluster.swap_disk(slot, &disk);
                    unrepaired.insert(slot);
                }
                cluster.boot(slot).await;
            }
        }
        // From 2 ms, which lands inside a swap or a recovery, to a second.
        sleep(Duration::from_millis(2 << pause)).await;
        if fault % 8 == 0 {
            cluster.isolate(&[]);
            boot_all(&mut cluster, slots).await;
            cluster.healed().await;
            sleep(Duration::from_millis(500)).await;
        }
    }

    stop.send_replace(true);
    let mut acknowledged = 0;
    for (id, depositor) in (0..).zip(depositors) {
        let count = depositor.await.unwrap();
        assert_ledger(&cluster.lab(id), 1..=count).await;
        acknowledged += count;
    }
    println!("seed {seed}: {slots} replicas, {FAULTS_PER_SEED} faults, {acknowledged} deposits");
}

async fn boot_all(cluster: &mut Cluster, slots: usize) {
    for slot in 0..slots {
        if !cluster.is_up(slot) {
            cluster.boot(slot).await;
        }
    }
}

pub fn seeds() -> Vec<u64> {
    let seeds = std::env::var("DIRECTORY_SEEDS").unwrap_or_else(|_| "0..3".into());
    let (first, end) = seeds.split_once("..").expect("DIRECTORY_SEEDS is a range, such as 10..60");
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_acknowledged_deposit_is_lost_and_no_read_is_stale() {
    for some in seeds().chunks(6) {
        let runs = some.iter().flat_map(|&seed| [run(seed, false), run(seed, true)]);
        futures::future::join_all(runs).await;
    }
}
