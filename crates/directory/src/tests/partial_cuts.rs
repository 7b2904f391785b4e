//! Faults that leave the leader in touch with some replicas, or in one direction.

use super::cluster::*;

#[tokio::test]
async fn five_replicas_go_on_with_one_down_and_the_leader_cut_off_from_two() {
    let mut cluster = Cluster::start(5, 1000).await;
    let leader = cluster.healed().await;
    let [down, near, far, farther] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    cluster.kill(down).await;
    cluster.cut(|route| route.contains(&leader) && !route.contains(&near));
    assert_eq!(record(&cluster.lab_through(&[near, far, farther]), 1).await, 1);
}

#[tokio::test]
async fn a_leader_whose_port_is_closed_hands_over() {
    let cluster = Cluster::start(3, 1000).await;
    let leader = cluster.healed().await;
    cluster.cut(|[_, to]| *to == leader);
    let others = [1, 2].map(|step| (leader + step) % 3);
    assert_eq!(record(&cluster.lab_through(&others), 1).await, 1);
    let is_unwell = || (!cluster.status(leader).phase.is_serving()).then_some(());
    eventually("it no longer calls itself healthy", is_unwell).await;
}
