use crate::fixture::{Federation, hits, library, request, spectrum};

#[tokio::test]
async fn a_deposit_survives_kill_9_of_every_node() {
    let mut federation = Federation::of_labs(2).await;
    let held = spectrum(500.0, &[210.1, 320.2, 430.3]);
    let file = library("PEPTIDEK", held.clone()).to_mgf();
    assert_eq!(federation.deposit(1, file.clone()).await, 1);

    let names: Vec<_> = federation.mesh.file.nodes.iter().map(|node| node.name.clone()).collect();
    federation.mesh.restart_all(&names).unwrap();

    let answer = federation.search_through(&request(held.clone()), &[0, 1]).await;
    assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0001")]);
    assert_eq!(federation.deposit(1, file).await, 1);
    assert_eq!(federation.deposit(1, library("NEXTK", held).to_mgf()).await, 2);
}
