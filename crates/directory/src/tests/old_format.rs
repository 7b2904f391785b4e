//! The files of earlier releases.

use super::cluster::*;
use crate::*;

/// The snapshot of release 0.1 holds deposits 1 to 4 of `lab-0`, of which 2 is retired; its log adds
/// 5 and 6, and `lab-1`, which it revokes.
#[tokio::test]
async fn a_folder_of_the_first_release_opens_and_goes_on() {
    let (log, snapshot) = (include_bytes!("format1/log"), include_bytes!("format1/snapshot"));
    let disk = Disk([("log", log.to_vec()), ("snapshot", snapshot.to_vec())].into(), [].into());
    let mut cluster = Cluster::start(1, 1000).await;
    cluster.kill(0).await;
    cluster.swap_disk(0, &disk);
    let (admin, lab) = (cluster.admin(), cluster.lab(0));
    for _first_and_converted in 0..2 {
        cluster.boot(0).await;
        assert!(persist(|| lab.ledger(0)).await.published >= 6);
        assert_eq!(record(&lab, 7).await, 7);
        let ledger = persist(|| lab.ledger(0)).await;
        assert_eq!(ledger.deposits[0].reading.provenance.revision, spectra::Revision::FIRST);
        let digests: Vec<_> = ledger.deposits.iter().map(|each| each.digest).collect();
        assert_eq!(digests, (1..=7).map(|seed| deposit(seed).digest).collect::<Vec<_>>());
        assert_eq!(ledger.retired, [2]);
        let Roster { labs, researchers, revoked_certificates, .. } =
            persist(|| admin.roster()).await;
        assert_eq!((labs[1].revoked, researchers, revoked_certificates), (true, 1, vec![77]));
        cluster.kill(0).await;
        assert_eq!(cluster.copy_disk(0).names(), [7], "the first release's names were plain text");
    }
}

/// In this snapshot of release 0.2, a token is revoked, lab 0 is suspended and lab 1 has left.
#[test]
fn the_removals_in_a_snapshot_of_the_second_format_are_handed_out() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("snapshot"), include_bytes!("format2/snapshot")).unwrap();
    let mut state = storage::open(folder.path()).unwrap().1.read().state.clone();
    state.apply(state::Command::SetSealKey(revocation::SealKey::fresh())).unwrap();
    let sealed = state.changes_since(0, usize::MAX).revocations;
    assert!(matches!(
        sealed.into_iter().map(|one| one.revocation).collect::<Vec<_>>()[..],
        [
            Revocation::Token(_),
            Revocation::Excluded(Exclusion::Suspension(spectra::LabId(0)), _),
            Revocation::Departure(spectra::LabId(1)),
        ]
    ));
}

/// The snapshot holds two deposits of lab 0, of which the first is withdrawn; the log adds a third.
/// It is the last format whose snapshots do not say which entries they were made from.
#[tokio::test]
async fn folders_of_the_fifth_format_recover_together_and_admit_a_replica() {
    let (log, snapshot) = (include_bytes!("format5/log"), include_bytes!("format5/snapshot"));
    let disk = Disk([("log", log.to_vec()), ("snapshot", snapshot.to_vec())].into(), [].into());
    let mut cluster = Cluster::start(3, 8).await;
    cluster.restart(&[(0, Some(&disk)), (1, Some(&disk)), (2, Some(&disk))]).await;
    let node = net::Identity::lab("lab-0000", spectra::LabId(0), "lab-0000");
    for seed in 4..=20 {
        assert_eq!(record(&cluster.client(&node), seed).await, seed);
    }
    cluster.healed().await;
    cluster.restart(&[(2, Some(&disk))]).await;
    let lab = DirectoryClient::new(cluster.endpoint(&node), vec![cluster.addresses[2].clone()]);
    let ledger = persist(|| lab.ledger(0)).await;
    assert_eq!((ledger.count, ledger.retired), (20, vec![1]));
}
