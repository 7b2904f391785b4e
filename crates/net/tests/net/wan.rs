//! Only lower bounds on time are asserted, which a busy machine cannot break.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::wan::{Cut, Faults, Reset, SlowLink};
use net::{Endpoint, FrameReceiver, FrameSender, Identity, Role, Service, WanConfig};
use tokio::time::timeout;

use crate::members::{Members, connect};

const A_WHILE: Duration = Duration::from_millis(200);

fn faults_file(members: &Members) -> PathBuf {
    members.dir.path().join("faults.toml")
}

fn placed(members: &Members, name: &str, profile: &str, region: u32) -> Endpoint {
    let mut config = members.config(&Identity::node(Role::Aggregator, name));
    let faults = Some(faults_file(members));
    config.wan = Some(WanConfig {
        profile: profile.into(),
        region,
        site: name.into(),
        mbit_per_s: 100.0,
        faults,
    });
    Endpoint::new(&config).unwrap()
}

async fn gets_through(sender: &FrameSender, receiver: &mut FrameReceiver) -> bool {
    sender.try_send(Bytes::from_static(b"probe")).unwrap();
    timeout(A_WHILE, receiver.next()).await.is_ok()
}

#[tokio::test]
async fn both_directions_take_their_latency_and_their_rate() {
    let members = Members::new();
    let (near, far) = (placed(&members, "near", "global", 2), placed(&members, "far", "global", 7));
    let (dialled, accepted) = connect(&near, &far, Service::Search).await.unwrap();
    let ((to_far, from_far), (to_near, from_near)) =
        (dialled.split(1 << 20), accepted.split(1 << 20));
    for (sender, mut receiver) in [(to_far, from_near), (to_near, from_far)] {
        let start = Instant::now();
        (0..10).for_each(|number| sender.try_send(vec![number; 100_000].into()).unwrap());
        drop(sender);
        for number in 0..10 {
            assert!(receiver.next().await.unwrap().unwrap() == vec![number; 100_000]);
        }
        assert!(start.elapsed() >= Duration::from_millis(125 + 80));
        assert_eq!(receiver.next().await.unwrap(), None);
    }
    assert!(far.traffic().simulator_lag.frames() >= 20);
    assert_eq!(near.traffic().simulator_lag.frames(), 0);
}

#[tokio::test]
async fn a_one_way_cut_holds_one_direction_until_it_heals() {
    for (from, to) in [("dialer", "acceptor"), ("acceptor", "dialer")] {
        let members = Members::new();
        let (dialer, acceptor) =
            (placed(&members, "dialer", "lan", 0), placed(&members, "acceptor", "lan", 0));
        let (dialled, accepted) = connect(&dialer, &acceptor, Service::Search).await.unwrap();
        let (mut mute, mut deaf) = (dialled.split(100), accepted.split(100));
        if from == "acceptor" {
            std::mem::swap(&mut mute, &mut deaf);
        }
        let cuts = vec![Cut { from: vec![from.into()], to: vec![to.into()] }];
        Faults { cuts, ..Faults::default() }.save(&faults_file(&members)).unwrap();
        tokio::time::sleep(A_WHILE).await;
        while gets_through(&mute.0, &mut deaf.1).await {}

        deaf.0.try_send(Bytes::from_static(b"back")).unwrap();
        assert_eq!(mute.1.next().await.unwrap().unwrap(), "back");
        assert!(timeout(A_WHILE, connect(&dialer, &acceptor, Service::Search)).await.is_err());
        assert!(timeout(A_WHILE, deaf.1.next()).await.is_err());

        Faults::default().save(&faults_file(&members)).unwrap();
        assert_eq!(deaf.1.next().await.unwrap().unwrap(), "probe");
    }
}

#[tokio::test]
async fn a_reset_breaks_open_connections_once() {
    let members = Members::new();
    let (dialer, acceptor) =
        (placed(&members, "dialer", "lan", 0), placed(&members, "acceptor", "lan", 0));
    let (dialled, accepted) = connect(&dialer, &acceptor, Service::Search).await.unwrap();
    let (mut dialled, mut accepted) = (dialled.split(100), accepted.split(100));
    let resets = vec![Reset { number: 1, nodes: vec!["dialer".into()] }];
    Faults { resets, ..Faults::default() }.save(&faults_file(&members)).unwrap();
    assert!(accepted.1.next().await.is_err());
    assert!(!matches!(dialled.1.next().await, Ok(Some(_))));

    let (_dialled, accepted) = connect(&dialer, &acceptor, Service::Search).await.unwrap();
    assert!(timeout(A_WHILE, accepted.split(100).0.closed()).await.is_err());
}

#[tokio::test]
async fn a_frame_that_a_slow_link_holds_up_arrives_soon_after_the_link_recovers() {
    let members = Members::new();
    let slow_links = vec![SlowLink { nodes: vec!["dialer".into()], mbit_per_s: 0.001 }];
    Faults { slow_links, ..Faults::default() }.save(&faults_file(&members)).unwrap();
    let (dialer, acceptor) =
        (placed(&members, "dialer", "lan", 0), placed(&members, "acceptor", "lan", 0));
    let (dialled, accepted) = connect(&dialer, &acceptor, Service::Search).await.unwrap();
    let (mut dialled, mut accepted) = (dialled.split(1 << 20), accepted.split(1 << 20));
    // At that rate, each would take over two hours.
    for sender in [&dialled.0, &accepted.0] {
        sender.try_send(vec![0; 1_000_000].into()).unwrap();
    }
    let mut both = std::pin::pin!(async { tokio::join!(dialled.1.next(), accepted.1.next()) });
    assert!(timeout(A_WHILE, &mut both).await.is_err());

    Faults::default().save(&faults_file(&members)).unwrap();
    let (there, back) = timeout(Duration::from_secs(60), both).await.unwrap();
    assert!(there.unwrap().is_some() && back.unwrap().is_some());
}
