//! The reads of one round trip, with which a gateway renews its view for each batch.

use net::{Identity, Role};

use super::cluster::*;
use crate::*;

fn gateway(cluster: &Cluster) -> DirectoryClient {
    cluster.client(&Identity::node(Role::Gateway, "gateway"))
}

fn deposits_in(page: &Delta) -> u32 {
    page.labs[0].deposits
}

async fn glance(gateway: &DirectoryClient) -> Delta {
    let none = || DirectoryError::unavailable("no leader was confirmed");
    persist(|| async { gateway.glance(Cursor::default()).await.ok_or_else(none) }).await
}

#[tokio::test]
async fn a_glance_has_every_deposit_although_the_leader_was_cut_off_and_replaced() {
    let cluster = Cluster::start(3, 1000).await;
    let gateway = gateway(&cluster);
    for number in 1..=3 {
        let leader = cluster.healed().await;
        cluster.isolate(&[leader]);
        record(&cluster.lab_through(&[(leader + 1) % 3, (leader + 2) % 3]), number).await;
        assert_eq!(deposits_in(&glance(&gateway).await), number);
        cluster.isolate(&[]);
    }
}

#[tokio::test]
async fn one_replicas_word_is_not_enough_and_a_lab_may_not_glance() {
    let cluster = Cluster::start(3, 1000).await;
    let known = Census { cursor: glance(&gateway(&cluster)).await.cursor, labs: 1 };
    let leader_twice = vec![cluster.addresses[cluster.healed().await].clone(); 2];
    let endpoint = cluster.endpoint(&Identity::node(Role::Gateway, "gateway"));
    let gateway = DirectoryClient::new(endpoint, leader_twice);
    assert_eq!(gateway.glance(Cursor::default()).await, None);
    assert!(!gateway.has_no_labs_beyond(known).await);
    assert_eq!(cluster.lab(0).glance(Cursor::default()).await, None);
}

async fn agree(gateway: &DirectoryClient, known: Census) {
    let no = || DirectoryError::unavailable("no majority has agreed");
    persist(|| async { gateway.has_no_labs_beyond(known).await.then_some(()).ok_or_else(no) }).await
}

#[tokio::test]
async fn a_majority_says_whether_a_lab_has_joined_even_after_a_restart() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (gateway, admin) = (gateway(&cluster), cluster.admin());
    let before = Census { cursor: glance(&gateway).await.cursor, labs: 1 };
    agree(&gateway, before).await;
    let old_disks = [0, 1, 2].map(|slot| cluster.copy_disk(slot));
    persist(|| admin.add_labs(vec![new_lab(1)])).await;
    assert!(!gateway.has_no_labs_beyond(before).await);

    let known = Census { cursor: glance(&gateway).await.cursor, labs: 2 };
    cluster.restart(&[(0, None), (1, None), (2, None)]).await;
    agree(&gateway, known).await;

    // A restore loses the second lab, and another joins in its stead.
    cluster.restart(&[0, 1, 2].map(|slot| (slot, Some(&old_disks[slot])))).await;
    persist(|| admin.add_labs(vec![new_lab(2)])).await;
    assert!(!gateway.has_no_labs_beyond(known).await);

    let known = Census { cursor: glance(&gateway).await.cursor, labs: 2 };
    agree(&gateway, known).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    assert!(!gateway.has_no_labs_beyond(known).await);
}

#[tokio::test]
async fn a_majority_says_whether_anything_was_removed_or_reinstated_even_after_a_restart() {
    let mut cluster = Cluster::start(3, 1000).await;
    let (gateway, admin, lab) = (gateway(&cluster), cluster.admin(), cluster.lab(0));
    let read = || async { Census { cursor: glance(&gateway).await.cursor, labs: 1 } };
    let holds = |known| gateway.has_no_labs_or_removals_beyond(known, "ada");
    let no = || DirectoryError::unavailable("no majority has agreed");

    let known = read().await;
    record(&lab, 1).await;
    cluster.restart(&[(0, None), (1, None), (2, None)]).await;
    persist(|| async { holds(known).await.then_some(()).ok_or_else(no) }).await;

    persist(|| admin.retire_deposit("lab-0", 1)).await;
    assert!(!holds(known).await, "a deposit was retired");
    for suspended in [true, false] {
        let known = read().await;
        persist(|| admin.set_suspended("lab-0", suspended)).await;
        assert!(!holds(known).await, "suspended: {suspended}");
    }
    let known = read().await;
    persist(|| lab.leave()).await;
    assert!(!holds(known).await, "the lab has left");
    agree(&gateway, known).await;
}

#[tokio::test]
async fn a_new_researcher_or_member_of_a_group_outdates_a_census_for_nobody_else() {
    let cluster = Cluster::start(3, 1000).await;
    let (gateway, admin) = (gateway(&cluster), cluster.admin());
    let known = Census { cursor: glance(&gateway).await.cursor, labs: 1 };
    let holds_for = |name| gateway.has_no_labs_or_removals_beyond(known, name);
    let (researcher, bob) =
        (NewResearcher { name: "bob".into(), token_hash: [1; 32] }, ["bob".into()]);
    let admission = Admission { researcher, is_same_person: false, expires: Some(u32::MAX.into()) };

    persist(|| admin.admit_researcher(admission.clone())).await;
    assert!(holds_for("ada").await);
    persist(|| admin.set_group("clinic", &bob, true)).await;
    assert!(holds_for("ada").await);
    assert!(!holds_for("bob").await, "a lab may block that group");
    persist(|| admin.set_group("clinic", &bob, false)).await;
    assert!(!holds_for("ada").await, "a removal concerns everybody");
}
