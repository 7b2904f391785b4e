//! A lab that runs out of time must say so. Its reply usually comes too late for any answer to
//! show it, so this test takes the place of the lab's leaf.

use std::sync::Arc;

use net::{Endpoint, FrameReceiver, FrameSender};
use node::config::{NodeConfig, RoleConfig};
use search::{
    BatchParams, Down, Outcome, PackedBatch, Pin, QuerySubset, Reason, Reply, Request, Target, Up,
    pieces, wire,
};
use spectra::{LabId, PrecursorTolerance, Query, SearchOptions};
use testbed::mesh::MeshOptions;

use crate::fixture::{Federation, spectrum};

/// Kills the lab's first leaf, and waits on its address for the lab to dial again.
async fn replace_leaf(federation: &mut Federation) -> (FrameSender, FrameReceiver) {
    let plan = &federation.mesh.plan;
    let name = plan.nodes[plan.nodes_of(0)[0].leaves[0]].name.clone();
    let node = NodeConfig::load(&federation.mesh.folder.config(&name)).unwrap();
    let RoleConfig::Aggregator(leaf) = &node.role else { panic!("not a leaf") };
    federation.mesh.kill(&name);
    let mut listener = Endpoint::new(&node.net).unwrap().listen(&leaf.listen).await.unwrap();
    listener.accept().await.split(wire::MAX_FRAME_BYTES)
}

async fn reply_to(
    request: Request,
    (sender, receiver): &mut (FrameSender, FrameReceiver),
) -> Reply {
    sender.try_send_parts(wire::encode_down(&[Down::Request(request)])).unwrap();
    let mut joiner = pieces::Joiner::default();
    loop {
        let mut frame = receiver.next().await.unwrap().unwrap();
        if pieces::is_piece(&frame) {
            sender.try_send(pieces::TAKEN.into()).unwrap();
            let pieces::Joined::Frame(whole) = joiner.add(&frame).unwrap() else { continue };
            frame = whole;
        }
        for message in wire::decode_up(&frame) {
            if let Up::Reply(reply) = message.unwrap() {
                return reply;
            }
        }
    }
}

#[tokio::test]
async fn a_lab_that_runs_out_of_time_never_claims_coverage() {
    let options = MeshOptions { labs: 1, lab_sizes: vec![20_000], ..Default::default() };
    let mut federation = Federation::with(options).await;
    let deposits = federation.mesh.directory().unwrap().roster().await.unwrap().labs[0].deposits;
    let researcher = federation.mesh.file.researchers[0].name.clone();
    let mut link = replace_leaf(&mut federation).await;
    let peaks: Vec<f64> = (0..50).map(|peak| 201.1 + 17.0 * f64::from(peak)).collect();
    let packed = Arc::new(PackedBatch::new(&vec![Query::prepare(&spectrum(700.0, &peaks)); 100]));
    let pin = Pin { deposits, ..Pin::default() };
    let request = |options: &SearchOptions, budget_ms| Request {
        id: 1,
        budget_ms,
        is_first_wave: false,
        word: Default::default(),
        params: BatchParams {
            options: options.clone(),
            researcher: (&researcher).into(),
            ..BatchParams::default()
        }
        .into(),
        targets: [Target::new(LabId(0), 0, pin)].into(),
        entries: QuerySubset::all(packed.clone()),
    };
    let out_of_time = [(0, Outcome::Missing(Reason::Deadline))];

    // Before the search begins.
    let ordinary = SearchOptions::default();
    assert_eq!(reply_to(request(&ordinary, 0), &mut link).await.outcomes[..], out_of_time);

    // In the middle of it. However fast the machine, some of these budgets are too short.
    let wide = SearchOptions { precursor: PrecursorTolerance::Da(500.0), ..ordinary };
    let whole = reply_to(request(&wide, 120_000), &mut link).await;
    assert_eq!((&whole.outcomes[..], whole.hits.len()), (&[(0, Outcome::Covered)][..], 1000));
    let mut refusals = 0;
    for budget_ms in [1, 2, 4, 8, 16, 32, 64] {
        let reply = reply_to(request(&wide, budget_ms), &mut link).await;
        if reply.outcomes[..] == out_of_time {
            refusals += 1;
        } else {
            assert_eq!(
                reply.hits.len(),
                whole.hits.len(),
                "{:?} in {budget_ms} ms",
                reply.outcomes
            );
        }
    }
    assert!(refusals > 0, "the search is too quick to test anything");
}
