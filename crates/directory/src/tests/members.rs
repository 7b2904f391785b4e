//! What each kind of member may do.

use std::time::Duration;

use net::{Identity, Role};
use spectra::LabId;

use super::cluster::*;
use crate::*;

#[tokio::test]
async fn deposits_are_numbered_once_each_and_reach_a_gateway() {
    let cluster = Cluster::start(3, 1000).await;
    let lab = cluster.lab(0);
    assert_eq!([record(&lab, 7).await, record(&lab, 8).await, record(&lab, 7).await], [1, 2, 1]);

    let ledger = persist(|| lab.ledger(1)).await;
    let chained = [7, 8]
        .iter()
        .fold([0; 32], |so_far, seed| extend_running_hash(&so_far, &deposit(*seed).digest));
    assert_eq!((ledger.count, ledger.deposits.len(), ledger.running_hash), (2, 1, chained));

    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    let delta = persist(|| gateway.changes_since(Cursor::default())).await;
    assert!(delta.complete);
    assert_eq!((delta.labs[0].deposits, delta.labs[0].new_bins.len()), (2, 2));
    assert_eq!(persist(|| gateway.changes_since(delta.cursor)).await.labs, []);
    let ahead = settled(|| {
        gateway.changes_since(Cursor { revision: delta.cursor.revision + 1, ..delta.cursor })
    })
    .await;
    assert!(matches!(ahead, Err(DirectoryError::Rewound)));
}

#[tokio::test]
async fn a_long_ledger_arrives_whole() {
    let cluster = Cluster::start(1, 1000).await;
    let lab = cluster.lab(0);
    for round in 0..5 {
        futures::future::join_all((0..16).map(|each| record(&lab, round * 16 + each))).await;
    }
    // In bulk, since each single deposit would be looked for in every volume.
    let mut rest = Restoration { first: 81, ..Restoration::default() };
    (80..1120).for_each(|seed| rest.push(deposit(seed)));
    persist(|| lab.restore(rest.clone(), 1120)).await;
    let numbers = persist(|| lab.ledger(3)).await.deposits.into_iter().map(|each| each.number);
    assert!(numbers.eq(4..=1120));
}

#[tokio::test]
async fn each_role_does_only_its_own_part() {
    let cluster = Cluster::start(3, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    let aggregator = cluster.client(&Identity::node(Role::Aggregator, "leaf"));
    let refusals = [
        settled(|| lab.add_labs(vec![new_lab(1)])).await.err(),
        settled(|| lab.changes_since(Cursor::default())).await.err(),
        settled(|| lab.force_recovery(vec![0])).await.err(),
        settled(|| aggregator.changes_since(Cursor::default())).await.err(),
        settled(|| gateway.record_deposit(deposit(1))).await.err(),
        settled(|| gateway.revoke_lab("lab-0")).await.err(),
        settled(|| gateway.roster()).await.err(),
        settled(|| admin.record_deposit(deposit(1))).await.err(),
    ];
    for refusal in refusals {
        assert!(matches!(refusal, Some(DirectoryError::Forbidden(_))), "{refusal:?}");
    }

    let stranger = cluster.lab(1);
    let refusal = settled(|| stranger.record_deposit(deposit(1))).await;
    assert_eq!(refusal, Err(DirectoryError::NotAMember));
    let hostile = NewDeposit { name: SealedName(vec![0; MAX_SEALED_NAME + 1]), ..deposit(1) };
    let refusal = settled(|| lab.record_deposit(hostile.clone())).await;
    assert!(matches!(refusal, Err(DirectoryError::Invalid(_))));

    let cursor = persist(|| gateway.changes_since(Cursor::default())).await.cursor;
    persist(|| admin.revoke_lab("lab-0")).await;
    assert!(lab.record_deposit(deposit(1)).await.is_err());
    let report = NodeStatus { problem: Some("no\u{1b} parent".into()), ..NodeStatus::default() };
    let revoked =
        persist(|| aggregator.check_in(report.clone(), cursor, Duration::from_secs(60))).await;
    let revoked = revoked.revocations.into_iter().map(|sealed| sealed.revocation);
    assert!(revoked.eq([Revocation::Lab(LabId(0))]));
    assert_eq!(admin.last_check_ins().await[0].report.problem.as_deref(), Some("no parent"));
    assert_eq!(gateway.last_check_ins().await, []);
}

#[tokio::test]
async fn the_last_follower_of_a_leader_without_a_majority_does_not_look_well() {
    let mut cluster = Cluster::start(5, 1000).await;
    let leader = cluster.healed().await;
    let (follower, others) = ((leader + 1) % 5, [2, 3, 4].map(|step| (leader + step) % 5));
    for slot in others {
        cluster.kill(slot).await;
    }
    let is_leaderless = || (cluster.status(follower).phase == Phase::Leaderless).then_some(());
    eventually("the follower owns to having no leader", is_leaderless).await;
    for slot in others {
        cluster.boot(slot).await;
    }
    cluster.healed().await;
}

#[tokio::test]
async fn a_revoked_token_wakes_no_lab() {
    let cluster = Cluster::start(3, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    let ada = NewResearcher { name: "ada".into(), token_hash: [1; 32] };
    persist(|| admin.add_researchers(vec![ada.clone()])).await;
    let cursor = persist(|| gateway.changes_since(Cursor::default())).await.cursor;
    let news = async |node: &DirectoryClient| {
        persist(|| node.check_in(NodeStatus::default(), cursor, Duration::from_secs(60))).await
    };
    // A replica that has only just started keeps nobody waiting.
    while tokio::time::timeout(Duration::from_secs(1), news(&lab)).await.is_ok() {}
    let revoking = async {
        persist(|| admin.revoke_researcher("ada")).await;
        assert_eq!(news(&gateway).await.revocations.len(), 1);
        persist(|| admin.revoke_certificate(7)).await;
    };
    let (first_news, ()) = tokio::join!(news(&lab), revoking);
    let revoked = first_news.revocations.into_iter().map(|sealed| sealed.revocation);
    assert_eq!(revoked.collect::<Vec<_>>(), [Revocation::Certificate(7)]);
}

#[tokio::test]
async fn a_labs_report_of_a_loss_is_only_its_word_and_hides_no_better_one() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    let gateway = cluster.client(&Identity::node(Role::Gateway, "gateway"));
    let warning_after = async |node: &DirectoryClient| {
        persist(|| node.report_loss()).await;
        loss_warning(&persist(|| admin.roster()).await.loss_reported_by.unwrap())
    };
    let claim = warning_after(&lab).await;
    assert!(claim.contains("lab-0 says") && !claim.contains(WENT_BACK), "{claim}");
    for node in [&gateway, &lab] {
        assert_eq!(warning_after(node).await, format!("gateway found that {WENT_BACK}."));
    }
}

#[tokio::test]
async fn a_directory_of_one_replica_goes_on_serving_while_it_is_idle() {
    let cluster = Cluster::start(1, 1000).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(cluster.status(0).phase, Phase::Leading);
}

#[tokio::test]
async fn a_lab_that_checks_in_hears_of_the_administrators_retirement() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, admin) = (cluster.lab(0), cluster.admin());
    record(&lab, 1).await;
    persist(|| admin.retire_deposit("lab-0", 1)).await;
    let (cursor, wait) = Default::default();
    let news = persist(|| lab.check_in(NodeStatus::default(), cursor, wait)).await;
    assert_eq!((news.retired, news.withdrawn), (1, 0));
}

#[tokio::test]
async fn a_certificate_with_another_labs_id_does_nothing() {
    let cluster = Cluster::start(1, 1000).await;
    let other = cluster.client(&Identity::lab("hill", LabId(0), "hill"));
    let refusals = [
        settled(|| other.record_deposit(deposit(1))).await.err(),
        settled(|| other.ledger(0)).await.err(),
    ];
    for refusal in refusals {
        assert!(matches!(refusal, Some(DirectoryError::Forbidden(_))), "{refusal:?}");
    }
}

#[tokio::test]
async fn a_roll_call_has_nothing_from_before_it_was_asked_for() {
    let cluster = Cluster::start(1, 1000).await;
    let (admin, gateway) = (cluster.admin(), cluster.client(&Identity::node(Role::Gateway, "g")));
    let covering = |labs: Vec<LabId>| NodeStatus {
        roll_call: Some(crate::RollCall { covered: labs, ..Default::default() }),
        ..NodeStatus::default()
    };
    let old = || gateway.check_in(covering(vec![LabId(0)]), Cursor::default(), Duration::ZERO);
    let cursor = persist(old).await.cursor;
    assert_eq!(admin.call_roll().await[0].report.roll_call, None);

    let heard_roll_call = persist(old).await.roll_call;
    let answer = async {
        let idle = NodeStatus { heard_roll_call, ..NodeStatus::default() };
        let news = gateway.check_in(idle, cursor, Duration::from_secs(60)).await.unwrap();
        assert_ne!(news.roll_call, heard_roll_call);
        gateway.check_in(covering(Vec::new()), cursor, Duration::ZERO).await.unwrap();
    };
    let (all, ()) = tokio::join!(admin.call_roll(), answer);
    assert_eq!(all[0].report.roll_call.as_ref().unwrap().covered, []);
}
