//! Any node can pass the administrator's retirements on, and none can make one up.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use net::{Identity, Revoked, Role};
use spectra::LabId;
use tokio::time::timeout;

use super::cluster::*;
use crate::*;

fn on(board: &NoticeBoard) -> Vec<Vec<u32>> {
    board.all().iter().map(|posted| retirements(posted).retired).collect()
}

fn notice(era: u64, revision: u64, retired: &[u32]) -> RetirementNotice {
    let (era, retired) = (Era::numbered(era), retired.to_vec());
    RetirementNotice { lab: LabId(0), era, revision, skipped: 0, retired, files: [0; 32] }
}

#[tokio::test]
async fn every_node_hears_once_of_the_administrators_retirement_and_all_but_labs_again_in_a_new_era()
 {
    let mut cluster = Cluster::start(1, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    let [gateway, leaf] = [Role::Gateway, Role::Aggregator].map(|role| Identity::node(role, "n"));
    let nodes = [gateway, leaf, lab_identity(1)].map(|identity| cluster.client(&identity));
    let news_at = async |node: &DirectoryClient, cursor| {
        persist(|| node.check_in(NodeStatus::default(), cursor, Duration::ZERO)).await
    };
    let listener = cluster.endpoint(&lab_identity(0));
    let heard_in = |news: &News| {
        let board = NoticeBoard::new(listener.clone());
        news.notices.iter().for_each(|signed| board.post(signed));
        Vec::from_iter(board.all().iter().map(|posted| retirements(posted)))
    };
    // Both of the retired are then in a volume.
    for seed in 1..=VOLUME + 1 {
        record(&lab, seed).await;
    }
    persist(|| lab.withdraw(2)).await;
    let before = news_at(&nodes[0], Cursor::default()).await;
    assert!(before.notices.is_empty());

    persist(|| admin.retire_deposit("lab-0", 1)).await;
    let files = RetirementNotice::hash_of([2, 1].map(|seed| deposit(seed).digest));
    let hears = async |node, cursor| {
        let news = news_at(node, cursor).await;
        assert!(news_at(node, news.cursor).await.notices.is_empty());
        let heard = heard_in(&news).pop().inspect(|heard| {
            let expected = notice(news.cursor.era.number(), heard.revision, &[2, 1]);
            assert_eq!(*heard, RetirementNotice { files, ..expected });
        });
        heard.is_some()
    };
    for node in &nodes {
        assert!(hears(node, before.cursor).await && hears(node, Cursor::default()).await);
    }

    let after = news_at(&nodes[0], before.cursor).await;
    cluster.restart(&[(0, None)]).await;
    cluster.healed().await;
    for (node, hears_again) in nodes.iter().zip([true, true, false]) {
        assert!(hears(node, before.cursor).await);
        assert_eq!(hears(node, after.cursor).await, hears_again);
    }
}

#[tokio::test]
async fn only_a_replica_of_this_mesh_that_is_not_revoked_can_make_a_notice() {
    let (cluster, strangers) = (Cluster::start(1, 1000).await, Cluster::start(1, 1000).await);
    let own = cluster.endpoint(&lab_identity(0));
    let board = NoticeBoard::new(own.clone());
    let [replica, stolen] = ["r", "s"].map(|name| Identity::node(Role::Directory, name));
    let others = [Role::Gateway, Role::Aggregator, Role::Guest].map(|it| Identity::node(it, "n"));
    let forgers = others.iter().map(|identity| cluster.endpoint(identity));
    for forger in forgers.chain([own.clone(), strangers.endpoint(&replica)]) {
        board.post(&notice(1, 9, &[3]).sign(&forger).unwrap());
    }
    let genuine = notice(1, 5, &[7]).sign(&cluster.endpoint(&replica)).unwrap();
    for place in 0..genuine.len() {
        let mut altered = genuine.clone();
        altered[place] ^= 1;
        board.post(&altered);
    }
    assert!(board.all().is_empty());

    let false_one = notice(1, u64::MAX, &[3]).sign(&cluster.endpoint(&stolen)).unwrap();
    board.post(&false_one);
    own.shut_out(Revoked { serials: [stolen.serial].into(), ..Revoked::default() });
    [genuine, false_one].iter().for_each(|signed| board.post(signed));
    assert_eq!(on(&board), [[7]]);
}

#[tokio::test]
async fn no_notice_is_passed_on_twice_or_after_a_later_one() {
    let cluster = Cluster::start(1, 1000).await;
    let replica = cluster.endpoint(&Identity::node(Role::Directory, "r"));
    let (board, mut seen) = (NoticeBoard::new(cluster.endpoint(&lab_identity(0))), 0);
    let mut is_passed_on = |era, revision, retired: &[u32]| {
        board.post(&notice(era, revision, retired).sign(&replica).unwrap());
        board.next(&mut seen).now_or_never().is_some()
    };
    assert!(is_passed_on(1, 5, &[7]) && is_passed_on(1, 8, &[7, 2]));
    assert!(!is_passed_on(1, 5, &[7]) && !is_passed_on(1, 8, &[7, 2]));
    assert!(is_passed_on(2, 3, &[4]), "a restored directory has a lower revision");
    assert_eq!(on(&board), [&[7, 2][..], &[4]]);

    let cursor = Cursor { era: Era::numbered(2), ..Cursor::default() };
    board.hear_directory(&News { cursor, ..News::default() });
    assert!(!is_passed_on(1, 8, &[7, 2]));
    assert_eq!(on(&board), [[4]]);
}

#[tokio::test]
async fn the_administrator_waits_until_every_gateway_or_the_lab_has_the_notice() {
    let cluster = Cluster::start(1, 1000).await;
    let (admin, lab) = (cluster.admin(), cluster.lab(0));
    let gateways = ["a", "b"].map(|name| cluster.client(&Identity::node(Role::Gateway, name)));
    let check_in = async |node: &DirectoryClient, cursor| {
        persist(|| node.check_in(NodeStatus::default(), cursor, Duration::ZERO)).await.cursor
    };
    for (number, hearers) in [(1, vec![&lab]), (2, Vec::from_iter(&gateways))] {
        record(&lab, number).await;
        persist(|| admin.retire_deposit("lab-0", number)).await;
        // A node has not heard what is only on its way to it.
        let cursor = check_in(&lab, Cursor::default()).await;
        let era = cursor.era;
        let mut wait = pin!(persist(|| admin.wait_until_heard(
            era,
            Some("lab-0"),
            &[],
            Duration::from_secs(600)
        )));
        for node in &hearers {
            check_in(node, Cursor::default()).await;
        }
        assert!(timeout(Duration::from_millis(500), &mut wait).await.is_err());
        for node in hearers {
            check_in(node, cursor).await;
        }
        assert!(wait.await.have_hits_stopped);
    }
}

#[tokio::test]
async fn a_silent_gateway_and_a_silent_node_of_the_lab_are_named_though_the_others_have_heard() {
    let cluster = Cluster::start(1, 1000).await;
    let (admin, lab) = (cluster.admin(), cluster.lab(0));
    let gateway = cluster.client(&Identity::node(Role::Gateway, "near"));
    record(&lab, 1).await;
    persist(|| admin.retire_deposit("lab-0", 1)).await;
    for node in [&lab, &gateway] {
        let check_in = |cursor| node.check_in(NodeStatus::default(), cursor, Duration::ZERO);
        check_in(persist(|| check_in(Cursor::default())).await.cursor).await.unwrap();
    }
    let silent = [Identity::node(Role::Gateway, "far"), Identity::lab("twin", LabId(0), "lab-0")];
    let era = persist(|| admin.era()).await;
    let unheard = async |silent| {
        admin.wait_until_heard(era, Some("lab-0"), silent, Duration::ZERO).await.unwrap()
    };
    let (gateways, lab_nodes) = (["far".to_owned()].into(), ["twin".to_owned()].into());
    assert_eq!(
        unheard(&silent).await,
        crate::Unheard { have_hits_stopped: false, gateways, lab_nodes, keepers: [].into() }
    );
    assert!(
        unheard(&silent[..1]).await.have_hits_stopped
            && unheard(&silent[1..]).await.have_hits_stopped
    );
}

#[tokio::test]
async fn a_labs_nodes_cannot_stand_in_for_the_gateways_once_it_has_had_a_key_revoked() {
    let far = Identity::node(Role::Gateway, "far");
    let old = Identity { serial: 7, ..Identity::lab("old", LabId(0), "lab-0") };
    let (new, no_serials) = (Identity { generation: 1, ..old.clone() }, [].into());
    for is_old_one_known in [true, false] {
        let cluster = Cluster::start(1, 1000).await;
        let (admin, lab) = (cluster.admin(), cluster.lab(0));
        record(&lab, 1).await;
        match is_old_one_known {
            true => persist(|| admin.revoke_certificate(old.serial)).await,
            false => persist(|| admin.revoke_keys_before(&new, &no_serials)).await,
        }
        persist(|| admin.retire_deposit("lab-0", 1)).await;
        let check_in = |cursor| lab.check_in(NodeStatus::default(), cursor, Duration::ZERO);
        check_in(persist(|| check_in(Cursor::default())).await.cursor).await.unwrap();
        let (era, known) = (persist(|| admin.era()).await, [far.clone(), old.clone()]);
        let known = &known[..1 + usize::from(is_old_one_known)];
        let unheard = admin.wait_until_heard(era, Some("lab-0"), known, Duration::ZERO).await;
        let unheard = unheard.unwrap();
        assert!(unheard.lab_nodes.is_empty() && !unheard.have_hits_stopped, "{unheard:?}");
    }
}

fn retirements(posted: &PostedNotice) -> RetirementNotice {
    let Notice::Retirements(notice) = &posted.notice else { panic!("{:?}", posted.notice) };
    notice.clone()
}
