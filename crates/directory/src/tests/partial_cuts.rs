//! Faults that leave the leader in touch with some replicas, or in one direction.

use std::time::Duration;

use tokio::time::sleep;

use super::cluster::*;
use crate::{Cursor, NodeStatus};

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
async fn a_leader_stays_while_its_members_keep_it_busy() {
    let cluster = Cluster::start(3, 1000).await;
    let leader = cluster.healed().await;
    let term = cluster.status(leader).term;
    cluster.occupy_the_members_thread(leader, Duration::from_secs(5)).await;
    assert_eq!(record(&cluster.lab(0), 1).await, 1);
    assert_eq!(cluster.status(leader).term, term);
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

#[tokio::test]
async fn the_last_follower_of_a_leader_without_a_majority_answers_no_check_in() {
    let cluster = Cluster::start(5, 1000).await;
    let leader = cluster.healed().await;
    let [follower, other] = [1, 2].map(|step| (leader + step) % 5);
    let check_in_at = async |slot| {
        let lab = cluster.lab_through(&[slot]);
        lab.check_in(NodeStatus::default(), Cursor::default(), Duration::ZERO).await
    };
    persist(|| check_in_at(follower)).await;
    let is_in_minority = |slot: &usize| [leader, follower].contains(slot);
    cluster.cut(|[from, to]| is_in_minority(from) != is_in_minority(to));
    sleep(Duration::from_secs(5)).await;
    for _ in 0..5 {
        assert!(check_in_at(follower).await.is_err_and(|error| error.is_transient()));
        sleep(Duration::from_millis(300)).await;
    }
    persist(|| check_in_at(other)).await;
}
