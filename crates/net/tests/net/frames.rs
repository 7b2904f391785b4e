use bytes::Bytes;
use net::{FrameReceiver, FrameSender, NetError, Role, SendError, Service};

use crate::members::{Members, connect};

type Halves = (FrameSender, FrameReceiver);

async fn lab_and_leaf(max_frame: usize) -> (Halves, Halves) {
    let members = Members::new();
    let (lab, leaf) = (members.lab("lab", 1), members.node(Role::Aggregator, "leaf"));
    let (lab, leaf) = connect(&lab, &leaf, Service::Search).await.unwrap();
    (lab.split(max_frame), leaf.split(max_frame))
}

fn pattern(length: usize) -> Bytes {
    (0..length).map(|at| (at * 31 + at / 251 + length) as u8).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_every_size_come_back_whole_and_in_order() {
    let ((to_leaf, mut from_leaf), (to_lab, mut from_lab)) = lab_and_leaf(8 << 20).await;
    let sizes = [0, 1, 16_379, 16_380, 16_381, 16_384, 32_764, 70_000, 262_144, 0, 5_000_000, 3];
    tokio::spawn(async move {
        while let Some(frame) = from_leaf.next().await.unwrap() {
            to_leaf.send(frame).await.unwrap();
        }
    });
    tokio::spawn(async move {
        for size in sizes.repeat(8) {
            to_lab.send(pattern(size)).await.unwrap();
        }
    });
    for size in sizes.repeat(8) {
        assert!(from_lab.next().await.unwrap().unwrap() == pattern(size));
    }
    assert_eq!(from_lab.next().await.unwrap(), None);
}

#[tokio::test]
async fn parts_arrive_as_one_frame() {
    let ((_to_leaf, mut from_leaf), (to_lab, _from_lab)) = lab_and_leaf(1 << 20).await;
    for parts in [
        vec![pattern(5), pattern(0), pattern(40_000), pattern(9)],
        vec![pattern(16_380), pattern(0)],
        vec![],
    ] {
        to_lab.try_send_parts(parts.clone()).unwrap();
        assert!(from_leaf.next().await.unwrap().unwrap() == parts.concat());
    }
}

#[tokio::test]
async fn an_oversized_frame_ends_the_connection() {
    let ((to_leaf, _from_leaf), (to_lab, mut from_lab)) = lab_and_leaf(100).await;
    to_leaf.try_send(pattern(100)).unwrap();
    to_leaf.try_send(pattern(101)).unwrap();
    assert_eq!(from_lab.next().await.unwrap(), Some(pattern(100)));
    assert!(matches!(
        from_lab.next().await,
        Err(NetError::FrameTooLarge { length: 101, limit: 100 })
    ));
    assert!(to_lab.is_closed());
}

#[tokio::test]
async fn a_peer_that_does_not_read_fills_a_bounded_queue_and_loses_nothing() {
    let ((_to_leaf, mut from_leaf), (to_lab, _from_lab)) = lab_and_leaf(1 << 20).await;
    to_lab.set_queue_limit(1 << 20);
    let (frame, mut queued) = (pattern(100_000), 0);
    while to_lab.try_send(frame.clone()) != Err(SendError::Full) {
        queued += 1;
        assert!(queued < 1000, "100 MB were taken");
        tokio::task::yield_now().await;
    }
    to_lab.close();
    assert_eq!(to_lab.try_send(frame.clone()), Err(SendError::Closed));
    for _ in 0..queued {
        assert!(from_leaf.next().await.unwrap().unwrap() == frame);
    }
    assert_eq!(from_leaf.next().await.unwrap(), None);
}
