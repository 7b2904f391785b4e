//! What a gateway does for its quota, apart from steering it.

use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const STEP: Duration = Duration::from_millis(10);

/// A gateway whose one aggregator has said for a second that its labs are far behind.
fn full_gateway() -> (Coordinator, Instant) {
    let (mut gateway, start) = (Coordinator::new(Tuning::default()), Instant::now());
    let (child, mut now) = (gateway.add_child(ChildKind::Aggregator, start), start);
    let routes = Up::Routes { version: 0, routes: vec![Route::new(LabId(0), 0)] };
    gateway.handle_child_message(child, routes, now);
    // A delay of 1,000 thousandths, at one lab.
    let behind =
        postcard::from_bytes(&postcard::to_allocvec(&[1000u16, 0, 1, 0]).unwrap()).unwrap();
    for _ in 0..100 {
        now += STEP;
        gateway.handle_child_message(child, Up::Pong((now - start).as_micros() as u64), now);
        gateway.handle_child_message(child, Up::Backlog(behind), now);
        gateway.poll(now);
    }
    (gateway, now)
}

#[test]
fn a_gateway_with_a_quota_asks_for_the_backlog_although_it_sends_no_work() {
    let (mut gateway, now) = full_gateway();
    let frames: usize = (1..=20).map(|step| gateway.poll(now + step * STEP).len()).sum();
    assert!(frames >= 3, "{frames} pings in 200 ms");
}

#[test]
fn a_cancelled_batch_gives_its_place_in_the_quota_back() {
    let (mut gateway, now) = full_gateway();
    let mut view = View::default();
    let (name, contact, retired, history) = Default::default();
    let id = LabId(0);
    view.set_member(Member {
        id,
        name,
        contact,
        deposits: 1,
        retired,
        history,
        is_confirmed: true,
    });
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let params =
        BatchParams { researcher: "ada".into(), require_lease: true, ..Default::default() };
    let batch = view.route(params, PackedBatch::new(&vec![query; 130]), &Selection::default());
    let batch = gateway.submit(batch, now + Duration::from_secs(60), now);

    let later = now + Duration::from_secs(3);
    assert_eq!(gateway.admit("ada", later), Err(AdmissionError::Busy));
    gateway.cancel(batch, later);
    assert!(gateway.admit("ada", later).is_ok());
}
