use api::{NodeRole, SearchRequest};

use crate::fixture::{Federation, eventually, hits, library, request, spectrum};

#[tokio::test]
async fn the_first_search_without_a_directory_covers_a_deposit_that_the_view_lacks() {
    let mut federation = Federation::of_labs(2).await;
    let names = |role| {
        let nodes = federation.mesh.file.nodes.iter().filter(move |node| node.role == role);
        nodes.map(|node| node.name.clone()).collect::<Vec<_>>()
    };
    let (gateway, replicas) = (&names(NodeRole::Gateway)[0], names(NodeRole::Directory));
    let held = spectrum(500.0, &[210.1, 320.2, 430.3]);

    federation.mesh.pause(gateway);
    federation.deposit(1, library("PEPTIDEK", held.clone()).to_mgf()).await;
    replicas.iter().for_each(|replica| federation.mesh.kill(replica));
    federation.mesh.resume(gateway);
    // They are a second apart, so by then the view has expired.
    eventually("ten roll calls", async || {
        let metrics = federation.mesh.metrics(gateway).await.ok_or("no metrics")?;
        let calls = metrics["lease_refreshes_total"];
        if calls >= 10.0 { Ok(()) } else { Err(format!("{calls} so far")) }
    })
    .await;

    let answer = federation.search(&request(held)).await.unwrap();
    assert!(answer.coverage.stale_members);
    assert!(answer.coverage.covered.values().eq(&[0, 1]), "{:?}", answer.coverage);
    assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0001")]);
}

/// For all that it can tell by itself, its machine was frozen, and the lab has the spectrum by now.
#[tokio::test]
async fn a_gateway_that_hears_from_nobody_rules_no_lab_out() {
    let federation = Federation::of_labs(1).await;
    federation.deposit(0, library("HEAVYK", spectrum(900.0, &[210.1, 320.2])).to_mgf()).await;
    let light = request(spectrum(500.0, &[210.1, 320.2]));
    federation.search_through(&light, &[1]).await;

    let nodes = federation.mesh.file.nodes.iter();
    nodes
        .filter(|node| matches!(node.role, NodeRole::Aggregator | NodeRole::Directory))
        .for_each(|node| federation.mesh.pause(&node.name));
    let light = SearchRequest { deadline_ms: Some(3000), ..light };
    let answer = eventually("an answer", async || federation.search(&light).await).await;
    assert!(answer.coverage.covered.is_empty(), "{:?}", answer.coverage);
}

/// A mesh on one machine cannot tell a moment from a long freeze with its clocks, so it must not
/// leave out even the latest deposit.
#[tokio::test]
async fn a_mesh_on_one_machine_covers_no_lab_without_its_latest_deposit() {
    let mut federation = Federation::of_labs(1).await;
    let query = |count: u32| spectrum(500.0 + 50.0 * f64::from(count), &[210.1, 320.2]);
    federation.search_through(&request(query(0)), &[0]).await;
    let nodes = federation.mesh.file.nodes.clone();
    for count in 1..=4 {
        federation.deposit(0, library("PEPTIDEK", query(count)).to_mgf()).await;
        if count == 4 {
            let replicas = nodes.iter().filter(|node| node.role == NodeRole::Directory);
            replicas.for_each(|replica| federation.mesh.kill(&replica.name));
        }
        let request = SearchRequest { deadline_ms: Some(10_000), ..request(query(count)) };
        eventually("the lab is covered", async || {
            let answer = federation.search(&request).await?;
            let covered = answer.coverage.covered.values().next().ok_or("it is missing")?;
            assert_eq!((*covered, hits(&answer)), (count, vec![("PEPTIDEK", "lab-0000")]));
            Ok(())
        })
        .await;
    }
}
