//! Nodes that the rest of their lab has taken out of `peers`.

use std::fs;

use crate::lab::*;

/// Restarts the `node` without the `other` among its peers.
fn drop_from_peers(lab: &mut Lab, node: &str, other: &str) {
    let path = lab.mesh.folder.config(node);
    let read = |path| fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let (mut config, others) = (read(path.clone()), read(lab.mesh.folder.config(other)));
    let peers = config["role"]["lab"]["peers"].as_array_mut().unwrap();
    peers.retain(|it| *it != others["role"]["lab"]["peer_listen"]);
    lab.reboot(node, |_| fs::write(path, config.to_string()).unwrap());
}

/// For a stopped `node`: wherever its file has the `old` address, it gets the `new` one.
fn readdress(lab: &Lab, node: &str, old: &str, new: &str) {
    let path = lab.mesh.folder.config(node);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace(&format!("\"{old}\""), &format!("\"{new}\""))).unwrap();
}

fn address_of(lab: &Lab, node: &str) -> String {
    let text = fs::read_to_string(lab.mesh.folder.config(node)).unwrap();
    text.parse::<toml::Table>().unwrap()["role"]["lab"]["peer_listen"].as_str().unwrap().to_owned()
}

/// Each of its nodes has saved the addresses of both others.
async fn acquainted_lab() -> Lab {
    let lab = Lab::of_nodes(3).await;
    assert_eq!(lab.curator(LAB).deposit(1).await, 1);
    for node in NODES {
        eventually(async || {
            let text = fs::read_to_string(lab.data(node).join("peers.json")).unwrap_or_default();
            if text.matches(r#""address":""#).count() == 2 { Ok(()) } else { Err(text) }
        })
        .await;
    }
    lab
}

#[tokio::test]
async fn a_lab_whose_nodes_all_get_new_addresses_goes_on() {
    let mut lab = acquainted_lab().await;
    NODES.iter().for_each(|node| lab.mesh.kill(node));
    // A leading zero makes another address of a port that is the lab's own, and so is free.
    for old in NODES.map(|node| address_of(&lab, node)) {
        NODES.iter().for_each(|node| readdress(&lab, node, &old, &old.replace(':', ":0")));
    }
    NODES.iter().for_each(|node| lab.mesh.restart(node).unwrap());
    assert_eq!(lab.curator(LAB).deposit(2).await, 2);
}

#[tokio::test]
async fn two_nodes_go_on_before_the_successor_of_a_revoked_one_has_joined() {
    let ([a, b, c], mut lab) = (NODES, acquainted_lab().await);
    let old = address_of(&lab, c);
    NODES.iter().for_each(|node| lab.mesh.kill(node));
    for node in [a, b] {
        readdress(&lab, node, &old, &old.replace(':', ":0"));
        lab.mesh.restart(node).unwrap();
    }
    let curator = lab.curator(a);
    // By then it knows that no peer answers.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    eventually(async || match curator.get("/healthz").await {
        Ok(reply) if String::from_utf8_lossy(&reply.body).contains("leave out") => Ok(()),
        _ => Err("/healthz does not name the dropped node".to_owned()),
    })
    .await;
    assert!(curator.is_refused(2).await.contains("`peers`"));
    lab.mesh.directory().unwrap().revoke_name(c, 1, Vec::new()).await.unwrap();
    assert_eq!(lab.curator(a).deposit(2).await, 2);
}

#[tokio::test]
async fn a_dropped_node_finds_no_second_copy_and_the_other_two_go_on() {
    let ([a, b, c], mut lab) = (NODES, Lab::of_nodes(3).await);
    assert_eq!(lab.curator(c).deposit(1).await, 1);
    drop_from_peers(&mut lab, a, c);
    drop_from_peers(&mut lab, b, c);
    assert_eq!(lab.curator(a).deposit(2).await, 2);
    assert_eq!(lab.curator(b).deposit(3).await, 3);
    lab.curator(c).await_holding(3).await;
    assert!(lab.curator(c).is_refused(4).await.contains("`peers`"));
    assert_eq!(lab.curator(c).delete("deposits/1").await, 503);
}

#[tokio::test]
async fn a_change_of_policy_names_a_dropped_node_that_is_revoked_until_it_is_called_stopped() {
    let ([a, b, _], mut lab) = (NODES, Lab::of_nodes(2).await);
    assert_eq!(lab.curator(b).deposit(1).await, 1);
    let gateways =
        lab.mesh.nodes().map(|it| it.1.name.clone()).filter(|it| it.starts_with("gateway"));
    let gateway = gateways.last().unwrap();
    lab.mesh.kill(&gateway);
    lab.mesh.kill(b);
    lab.mesh.directory().unwrap().revoke_name(b, 1, Vec::new()).await.unwrap();
    drop_from_peers(&mut lab, a, b);
    let curator = lab.curator(a);
    let restrict = async |code, budget| {
        let output = curator.command(&format!("policy budget {budget}")).output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        if output.status.code() == Some(code) { Ok(said) } else { Err(said) }
    };
    eventually(async || curator.get("/v1/deposits").await.map_err(|it| format!("{it:?}"))).await;
    assert!(restrict(3, 20).await.unwrap().contains(b));
    assert_eq!(curator.delete("old-machines").await, 200);
    eventually(async || restrict(0, 10).await).await;
}
