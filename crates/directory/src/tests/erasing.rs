//! The names of withdrawn deposits leave every replica's files.

use std::net::TcpStream;

use super::cluster::*;

#[tokio::test]
async fn a_withdrawn_name_leaves_logs_and_snapshots_even_of_a_replica_that_was_down() {
    // The first names are in a snapshot, and the last in the log alone.
    let mut cluster = Cluster::start(3, 10).await;
    let lab = cluster.lab(0);
    for seed in 1..=12 {
        record(&lab, seed).await;
    }
    let away = (cluster.healed().await + 1) % 3;
    cluster.kill(away).await;
    assert!(cluster.copy_disk(away).names().contains(&1));
    for number in [1, 12] {
        persist(|| lab.withdraw(number)).await;
    }
    cluster.boot(away).await;
    let all_hold = |cluster: &Cluster, names: &[u32]| {
        (0..3).all(|slot| cluster.copy_disk(slot).names() == names).then_some(())
    };
    let kept: Vec<_> = (2..=11).collect();
    eventually("the two names are gone", || all_hold(&cluster, &kept)).await;

    persist(|| lab.leave()).await;
    eventually("the names of a lab that left are gone", || all_hold(&cluster, &[])).await;
}

#[tokio::test]
async fn a_replica_that_cannot_rewrite_its_log_stops_and_erases_the_name_at_its_next_start() {
    let mut cluster = Cluster::start(3, 1000).await;
    let lab = cluster.lab(0);
    record(&lab, 1).await;
    let faulty = (cluster.healed().await + 1) % 3;
    // Not even root can write to a folder. Appending still works, and nothing more is appended.
    let draft = cluster.data_dir(faulty).join("log.draft");
    std::fs::create_dir(&draft).unwrap();
    persist(|| lab.withdraw(1)).await;
    eventually("it has stopped", || TcpStream::connect(&cluster.addresses[faulty]).err()).await;

    cluster.kill(faulty).await;
    std::fs::remove_dir(&draft).unwrap();
    cluster.boot(faulty).await;
    eventually("the name is gone", || cluster.copy_disk(faulty).names().is_empty().then_some(()))
        .await;
}
