use api::NodeRole;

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
        let calls = metrics["roll_calls_total"];
        if calls >= 10.0 { Ok(()) } else { Err(format!("{calls} so far")) }
    })
    .await;

    let answer = federation.search(&request(held)).await.unwrap();
    assert!(answer.coverage.stale_members);
    assert!(answer.coverage.covered.values().eq(&[0, 1]), "{:?}", answer.coverage);
    assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0001")]);
}
