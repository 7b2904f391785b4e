//! A file of records that no replica has, after a restore from a backup that lacked it. It must keep
//! nothing else from working.

use std::time::Duration;

use net::{Identity, Role};
use spectra::LabId;

use super::cluster::*;
use super::sealed_records::{DEPOSITS, age, aged, file};
use crate::*;

async fn backup_without_a_file(cluster: &Cluster) -> Disk {
    let mut backup = cluster.copy_disk(cluster.healed().await);
    backup.1.remove(&file(1)).unwrap();
    backup
}

async fn restore(cluster: &mut Cluster, backup: &Disk) {
    cluster.restart(&Vec::from_iter(cluster.slots().map(|slot| (slot, Some(backup))))).await;
    for slot in cluster.slots() {
        answers(cluster, slot).await;
    }
}

async fn answers(cluster: &Cluster, slot: usize) {
    let lab = cluster.lab_through(&[slot]);
    assert_eq!(persist(|| lab.ledger_page(DEPOSITS)).await.count, DEPOSITS);
}

async fn give_file_back(lab: &DirectoryClient) {
    while persist(|| lab.lost_volumes()).await != [1] {}
    let records = [5, 6, 7, 8].map(|seed| (deposit(seed).digest, deposit(seed).reading));
    persist(|| lab.give_volume(1, records.to_vec())).await;
}

async fn revocations(gateway: &DirectoryClient) -> Vec<SealedRevocation> {
    persist(|| gateway.changes_since(Cursor::default())).await.revocations
}

#[tokio::test]
async fn a_retirement_that_waits_for_the_file_holds_up_no_other_revocation() {
    let mut cluster = aged().await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let other = cluster.lab(1);
    let number = record(&other, 9000).await;
    let backup = backup_without_a_file(&cluster).await;
    persist(|| admin.retire_deposit("lab-0", 5)).await;
    persist(|| admin.retire_deposit("lab-1", number)).await;
    persist(|| admin.revoke_lab("lab-1")).await;
    let heard = revocations(&gateway).await;
    let [level, _member, _other_member, waiting, others @ ..] = &heard[..] else { panic!() };
    assert!(matches!(level.revocation, Revocation::Level(_)));
    assert_eq!(waiting.revocation, Revocation::Retirement(LabId(0), deposit(5).digest));
    restore(&mut cluster, &backup).await;

    // More than one call takes, and those that cannot be recorded come first.
    let given = [&vec![waiting.clone(); 300], others].concat();
    let is_back = |all: &[SealedRevocation]| others.iter().all(|one| all.contains(one));
    for attempt in 0.. {
        assert!(gateway.give_back(&given).await.is_err());
        if is_back(&revocations(&gateway).await) {
            break;
        }
        assert!(attempt < 3, "the other revocations stay lost");
    }
}

#[tokio::test]
async fn a_gateway_reads_on_without_the_one_lab_whose_retirement_waits_for_the_file() {
    let mut cluster = aged().await;
    let (identity, folder) = (Identity::node(Role::Gateway, "g"), tempfile::tempdir().unwrap());
    let held = HeldRevocations::open(folder.path(), &cluster.endpoint(&identity), &[]).unwrap();
    let (admin, gateway) = (cluster.admin(), cluster.client(&identity));
    let number = record(&cluster.lab(1), 9000).await;
    let backup = backup_without_a_file(&cluster).await;
    persist(|| admin.retire_deposit("lab-0", 5)).await;
    persist(|| admin.retire_deposit("lab-1", number)).await;
    held.merge(&revocations(&gateway).await);
    restore(&mut cluster, &backup).await;

    let (mut feed, mut retired) = (ChangeFeed::new(gateway, held), [vec![], vec![]]);
    let mut read_until_unplaced = async |labs: &[LabId]| {
        for _ in 0..600 {
            if let Ok(page) = feed.next_page().await {
                page.labs.into_iter().for_each(|lab| retired[lab.id.0 as usize] = lab.retired);
                let unplaced = feed.unplaced_labs();
                assert!(unplaced.contains(&LabId(0)) || retired[0] == [5]);
                assert!(unplaced.contains(&LabId(1)) || retired[1] == [number]);
                if unplaced.iter().eq(labs) {
                    return;
                }
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        panic!("the unplaced labs never were {labs:?}");
    };
    read_until_unplaced(&[LabId(0)]).await;
    give_file_back(&cluster.lab(0)).await;
    read_until_unplaced(&[]).await;
}

#[tokio::test]
async fn a_retirement_comes_back_without_the_file_once_its_lab_is_no_member() {
    let mut cluster = aged().await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let backup = backup_without_a_file(&cluster).await;
    persist(|| admin.retire_deposit("lab-0", 5)).await;
    persist(|| admin.revoke_lab("lab-0")).await;
    let heard = revocations(&gateway).await;
    restore(&mut cluster, &backup).await;
    persist(|| gateway.give_back(&heard)).await;
}

#[tokio::test]
async fn five_replicas_that_lack_a_file_can_still_spare_two() {
    let mut cluster = age(Cluster::start(5, 10).await).await;
    let backup = backup_without_a_file(&cluster).await;
    restore(&mut cluster, &backup).await;
    cluster.kill(4).await;
    cluster.restart(&[(3, Some(&Disk::default()))]).await;
    answers(&cluster, 3).await;

    give_file_back(&cluster.lab_through(&[3])).await;
    cluster.healed().await;
}

#[tokio::test]
async fn replicas_that_lack_a_file_still_settle_who_is_revoked() {
    let mut cluster = aged().await;
    let backup = backup_without_a_file(&cluster).await;
    restore(&mut cluster, &backup).await;
    let leaf = cluster.endpoint(&Identity::node(Role::Aggregator, "leaf"));
    let hearing = Hearing::new(&leaf, &cluster.addresses);
    let settled = async {
        while !hearing.ask().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), settled).await.expect("suspicions never end");
}

#[tokio::test]
async fn a_file_that_cannot_be_read_goes_whole_when_a_name_in_it_is_erased() {
    let cluster = aged().await;
    let path = cluster.data_dir(0).join(file(1));
    std::fs::remove_file(&path).unwrap();
    // Unlike a file without permissions, this fails for root too.
    std::os::unix::fs::symlink(cluster.data_dir(0), &path).unwrap();
    let lab = cluster.lab_through(&[1]);
    persist(|| lab.withdraw(5)).await;
    eventually("the name is erased", || (!path.is_symlink()).then_some(())).await;
    let through_it = cluster.lab_through(&[0]);
    assert_eq!(persist(|| through_it.ledger(0)).await.deposits.len(), DEPOSITS as usize);
}
